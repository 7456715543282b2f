package durable

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestADraftThatIsDeletedIsWrittenAgainButNotForEver(t *testing.T) {
	for deletions, want := range map[int]error{1: nil, 100: os.ErrNotExist} {
		path := filepath.Join(t.TempDir(), "file")
		err := Replace(vfs.Default, path+".new", path, func(f vfs.File) error {
			_, err := f.Write([]byte("contents"))
			if deletions > 0 {
				deletions--
				return os.Remove(path + ".new")
			}
			return err
		})
		got, _ := os.ReadFile(path)
		if !errors.Is(err, want) || (err == nil && string(got) != "contents") {
			t.Errorf("the file has %q, and the error is %v and not %v", got, err, want)
		}
	}
}
