package durable

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Lock takes a lock file, which keeps every other user out of its directory. An error that
// is no *fs.PathError means that the directory is in use.
//
// The file's own lock lets one process in twice if it spells the path in two ways, and
// then closing either frees both. So the directory is locked first, in a way that does not.
// Nor can that lock be ended by deleting a file.
//
// It also covers those of some other directories that exist, which may be links to a volume that is in use under another name.
func Lock(fs vfs.FS, path string, others ...string) (io.Closer, error) {
	l, err := lockDirs(fs, append([]string{fs.PathDir(path)}, others...))
	if err != nil {
		return nil, err
	}
	if l.file, err = fs.Lock(path); err != nil {
		l.releaseDirs()
		return nil, err
	}
	return l, nil
}

// LockDirs is Lock for the other directories alone.
func LockDirs(fs vfs.FS, dirs ...string) (io.Closer, error) { return lockDirs(fs, dirs) }

type lock struct {
	dirs []vfs.File
	file io.Closer // may be nil
}

func lockDirs(fs vfs.FS, paths []string) (l lock, _ error) {
	for _, path := range paths {
		dir, err := fs.OpenDir(path)
		if errors.Is(err, os.ErrNotExist) {
			continue
		}
		// Any other failure is of a file system that has no such locks.
		if err == nil && errors.Is(flock(dir, syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
			err = errors.Join(fmt.Errorf("%s is in use: %w", path, syscall.EWOULDBLOCK), dir.Close())
		}
		if err != nil {
			l.releaseDirs()
			return lock{}, err
		}
		l.dirs = append(l.dirs, dir)
	}
	return l, nil
}

func flock(dir vfs.File, how int) error {
	fd := dir.Fd()
	if fd == vfs.InvalidFd {
		return nil
	}
	return syscall.Flock(int(fd), how)
}

// releaseDirs unlocks before it closes, as a child that is being started shares the descriptor.
func (l lock) releaseDirs() {
	for _, dir := range l.dirs {
		_ = flock(dir, syscall.LOCK_UN) // closing does the same, a moment later
		_ = dir.Close()                 // nothing was written
	}
}

func (l lock) Close() error {
	defer l.releaseDirs()
	if l.file == nil {
		return nil
	}
	return l.file.Close()
}
