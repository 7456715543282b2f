package faultfs_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tessel-network/tessel/lab/faultfs"
)

func TestAColdCopyOfASharedDirectoryHasFilesOfItsOwn(t *testing.T) {
	from, to := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	if err := os.WriteFile(filepath.Join(from, "file"), []byte("data"), 0o644); err != nil {
		t.Fatal(err)
	}
	if err := faultfs.Share(from); err != nil {
		t.Fatal(err)
	}
	if err := faultfs.CopyCold(to, from); err != nil {
		t.Fatal(err)
	}
	data, _ := os.ReadFile(filepath.Join(to, "file"))
	original, _ := os.Stat(filepath.Join(from, "file"))
	copied, err := os.Stat(filepath.Join(to, "file"))
	if err != nil || string(data) != "data" || os.SameFile(original, copied) || copied.Mode()&0o200 == 0 {
		t.Fatalf("the copy holds %q, and is %+v: %v", data, copied, err)
	}
}
