package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// losesADraft deletes the first file that is to be renamed.
type losesADraft struct {
	vfs.FS
	lost bool
}

func (fs *losesADraft) Rename(from, to string) error {
	if !fs.lost {
		fs.lost = fs.Remove(from) == nil
	}
	return fs.FS.Rename(from, to)
}

func TestTheIdentityIsSavedThoughItsDraftIsDeleted(t *testing.T) {
	f := file{fs: &losesADraft{FS: vfs.NewMem()}, dir: "/", name: keyFile}
	if err := f.Save([]byte("key")); err != nil {
		t.Fatal(err)
	}
	if saved, err := f.Load(); string(saved) != "key" {
		t.Errorf("it has %q: %v", saved, err)
	}
}
