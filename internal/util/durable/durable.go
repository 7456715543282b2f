// Package durable makes changes to a directory survive a power cut.
package durable

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDir saves a directory's names. Syncing a file saves its contents, but not
// that it was made, renamed or removed.
func SyncDir(fs vfs.FS, dir string) error {
	d, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// replaceTries bounds the work if something deletes every draft.
const replaceTries = 3

// Replace has write fill and sync a draft, and then renames that over a file. The change
// is durable after the next SyncDir. A draft that is deleted meanwhile is written again,
// since nothing has been lost.
func Replace(fs vfs.FS, draft, path string, write func(vfs.File) error) error {
	for try := 1; ; try++ {
		f, err := fs.Create(draft, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(write(f), f.Close()); err != nil {
			return err
		}
		err = fs.Rename(draft, path)
		if !errors.Is(err, os.ErrNotExist) || try == replaceTries {
			return err
		}
	}
}
