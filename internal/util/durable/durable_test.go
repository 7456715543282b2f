package durable

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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

func TestARestoreWhoseDraftIsDeletedWritesItAgain(t *testing.T) {
	disk, renames := vfs.NewMem(), 0
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename {
			if renames++; renames == 1 {
				return disk.Remove(op.Path)
			}
		}
		return nil
	}))
	f, err := Restore(fs, "file", strings.NewReader("contents"), 7)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if data, _ := disk.UnsafeGetFileDataBuffer("file"); string(data) != "content" || renames != 2 {
		t.Fatalf("after %d tries the file has %q", renames, data)
	}
}
