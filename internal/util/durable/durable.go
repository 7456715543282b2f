// Package durable makes changes to a directory survive a power cut.
package durable

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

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

// Restore is for a file that has lost its name while it was open. It durably puts a copy of
// its first size bytes at the path, and returns the copy, open for writing on at its end.
// As in Replace, a draft that is deleted meanwhile is written again.
func Restore(fs vfs.FS, path string, nameless io.ReaderAt, size int64) (vfs.File, error) {
	for try := 1; ; try++ {
		f, err := restoreOnce(fs, path, nameless, size)
		if !errors.Is(err, os.ErrNotExist) || try == replaceTries {
			return f, err
		}
	}
}

func restoreOnce(fs vfs.FS, path string, nameless io.ReaderAt, size int64) (vfs.File, error) {
	draft := path + ".tmp"
	f, err := fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	_, err = io.CopyN(f, io.NewSectionReader(nameless, 0, size), size)
	if err == nil {
		err = f.SyncData()
	}
	if err == nil {
		err = fs.Rename(draft, path)
	}
	if err == nil {
		err = SyncDir(fs, fs.PathDir(path))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("writing %s again: %w", path, err), f.Close(), fs.RemoveAll(draft))
	}
	return f, nil
}

// MakeDir makes a directory, and any above it, whose names survive a power cut.
func MakeDir(fs vfs.FS, dir string) error {
	if info, err := fs.Stat(dir); err == nil && !info.IsDir() {
		return errors.New("it is not a directory")
	} else if err == nil || fs.PathDir(dir) == dir {
		return nil
	}
	parent := fs.PathDir(dir)
	if err := MakeDir(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return SyncDir(fs, parent)
}

// LinkOrCopy gives a file a second name, or else a synced copy. Unlike vfs.LinkOrCopy it
// also copies after EPERM, which is what Linux says if a file system has no hard links.
func LinkOrCopy(fs vfs.FS, from, to string) error {
	err := fs.Link(from, to)
	if err == nil || errors.Is(err, os.ErrExist) || errors.Is(err, os.ErrNotExist) {
		return err
	}
	return vfs.Copy(fs, from, to)
}

// LinkFiles is LinkOrCopy for the wanted files of a directory, and makes their names in the other durable.
func LinkFiles(fs vfs.FS, from, to string, wanted func(name string) bool) error {
	names, err := fs.List(from)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if !wanted(name) {
			continue
		}
		if err := LinkOrCopy(fs, fs.PathJoin(from, name), fs.PathJoin(to, name)); err != nil {
			return err
		}
	}
	return SyncDir(fs, to)
}

// Exists reports whether anything has a path.
func Exists(fs vfs.FS, path string) (bool, error) {
	_, err := fs.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// Rename gives a file or a directory another name in the same directory, which survives a power cut.
func Rename(fs vfs.FS, from, to string) error {
	if err := fs.Rename(from, to); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(to))
}

// RemoveDir deletes a directory, if it exists. A power cut leaves all of it, or else a part
// under the path trash, which is beside it and should be deleted at the next start.
func RemoveDir(fs vfs.FS, dir, trash string) error {
	if exists, err := Exists(fs, dir); !exists {
		return err
	}
	if err := RemoveAll(fs, trash); err != nil {
		return err
	}
	if err := Rename(fs, dir, trash); err != nil {
		return err
	}
	return RemoveAll(fs, trash)
}

// RemoveAll deletes a path and all below it, if it exists. A power cut meanwhile may leave any part.
func RemoveAll(fs vfs.FS, path string) error {
	if _, err := fs.Stat(path); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err := fs.RemoveAll(path); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(path))
}
