package durable

import (
	"errors"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Lock takes a lock file, which keeps every other user out of its directory. An error that
// is no *fs.PathError means that the directory is in use.
//
// The file's own lock lets one process in twice if it spells the path in two ways, and
// then closing either frees both. So the directory is locked first, in a way that does not.
func Lock(fs vfs.FS, path string) (io.Closer, error) {
	dir, err := fs.OpenDir(fs.PathDir(path))
	if err != nil {
		return nil, err
	}
	l := lock{dir: dir}
	// Any other failure is of a file system that has no such locks.
	if err := l.flock(syscall.LOCK_EX | syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, errors.Join(err, dir.Close())
	}
	l.file, err = fs.Lock(path)
	if err != nil {
		l.releaseDir()
		return nil, err
	}
	return l, nil
}

type lock struct {
	dir  vfs.File
	file io.Closer
}

func (l lock) flock(how int) error {
	fd := l.dir.Fd()
	if fd == vfs.InvalidFd {
		return nil
	}
	return syscall.Flock(int(fd), how)
}

// releaseDir unlocks before it closes, as a child that is being started shares the descriptor.
func (l lock) releaseDir() {
	_ = l.flock(syscall.LOCK_UN) // closing does the same, a moment later
	_ = l.dir.Close()            // nothing was written
}

func (l lock) Close() error {
	defer l.releaseDir()
	return l.file.Close()
}
