// Package outage tells a bad sector from a disk that has dropped out. Both fail reads with EIO,
// but only the first is damage, which the stores repair by giving up what they cannot read.
//
// An FS passes on EIO only if the read fails, another read of the disk then succeeds, and the first
// fails again. No single outage of the disk gives that order, whenever it begins and ends.
package outage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Err means that nothing could be read, which says nothing about any file. It is not EIO.
var Err = errors.New("the disk has stopped answering reads")

// AsEIO makes any other error with which a disk fails match EIO too. It is for the errors of files, and not of sockets.
func AsEIO(err error) error {
	if err != nil && !errors.Is(err, syscall.EIO) && slices.ContainsFunc(deviceErrors, func(e error) bool { return errors.Is(err, e) }) {
		return fmt.Errorf("%w (%w)", err, syscall.EIO)
	}
	return err
}

// maxControls is how many files must fail before the disk counts as out. It is more than bad sectors take at once.
const maxControls = 16

// FS is the files of one store.
type FS struct {
	vfs.FS
	dir     string
	fences  bool
	control atomic.Pointer[string] // the file that last showed the disk to answer
	met     atomic.Pointer[error]  // the first outage
	bad     atomic.Bool            // see MetBadSector
}

// Watch has reads fail with Err while none of the files in a directory can be read.
func Watch(files vfs.FS, dir string) *FS { return &FS{FS: files, dir: dir} }

// Fence is Watch for a store that takes any failed read for a loss. After
// the first outage no file can be made, renamed or removed, so that mistake never lasts.
func Fence(files vfs.FS, dir string) *FS { return &FS{FS: files, dir: dir, fences: true} }

// confirm runs a read, and runs it again if it fails with EIO while the disk answers.
func confirm[T any](f *FS, read func() (T, error)) (T, error) {
	result, err := read()
	if !errors.Is(AsEIO(err), syscall.EIO) {
		return result, err
	}
	if f.answers() {
		result, err = read()
		if err = AsEIO(err); errors.Is(err, syscall.EIO) {
			f.bad.Store(true)
		}
		return result, err
	}
	out := fmt.Errorf("%w in %s (%v); nothing has been given up for that", Err, f.dir, err)
	f.met.CompareAndSwap(nil, &out)
	return result, out
}

// answers reports whether some file can be read, or there is none to try.
func (f *FS) answers() bool {
	if path := f.control.Load(); path != nil && f.canRead(*path) {
		return true
	}
	names, err := f.FS.List(f.dir)
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	slices.Sort(names)
	failed := 0
	for _, name := range slices.Backward(names) {
		path := f.PathJoin(f.dir, name)
		info, err := f.FS.Stat(path)
		if errors.Is(err, fs.ErrNotExist) || (err == nil && (info.IsDir() || info.Size() == 0)) {
			continue // also a lock file, which closing would release
		}
		if err == nil && f.canRead(path) {
			f.control.Store(&path)
			return true
		}
		failed++
		if failed == maxControls {
			break
		}
	}
	return failed == 0
}

func (f *FS) canRead(path string) bool {
	file, err := f.FS.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	uncache(file)
	n, _ := file.ReadAt(make([]byte, 1), 0)
	return n == 1
}

// Stat implements vfs.FS.
func (f *FS) Stat(name string) (vfs.FileInfo, error) {
	return confirm(f, func() (vfs.FileInfo, error) { return f.FS.Stat(name) })
}

// Open implements vfs.FS.
func (f *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	open := func() (vfs.File, error) { return f.FS.Open(name, options...) }
	return f.watched(confirm(f, func() (vfs.File, error) { return withDescriptor(open) }))
}

// Create implements vfs.FS.
func (f *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.fence(); err != nil {
		return nil, err
	}
	return f.watched(withDescriptor(func() (vfs.File, error) { return f.FS.Create(name, category) }))
}

// Rename implements vfs.FS.
func (f *FS) Rename(from, to string) error {
	if err := f.fence(); err != nil {
		return err
	}
	return f.FS.Rename(from, to)
}

// Remove implements vfs.FS.
func (f *FS) Remove(name string) error {
	if err := f.fence(); err != nil {
		return err
	}
	return f.FS.Remove(name)
}

// RemoveAll implements vfs.FS.
func (f *FS) RemoveAll(name string) error {
	if err := f.fence(); err != nil {
		return err
	}
	return f.FS.RemoveAll(name)
}

// Met is the first outage that a read has met, or nil.
func (f *FS) Met() error {
	if err := f.met.Load(); err != nil {
		return *err
	}
	return nil
}

// MetBadSector reports whether any read has failed with EIO.
func (f *FS) MetBadSector() bool { return f.bad.Load() }

func (f *FS) fence() error {
	if !f.fences {
		return nil
	}
	return f.Met()
}

func (f *FS) watched(opened vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return file{opened, f}, nil
}

type file struct {
	vfs.File
	fs *FS
}

func (f file) Stat() (vfs.FileInfo, error) { return confirm(f.fs, f.File.Stat) }

func (f file) ReadAt(p []byte, offset int64) (int, error) {
	return confirm(f.fs, func() (int, error) { return f.File.ReadAt(p, offset) })
}

func (f file) Read(p []byte) (int, error) {
	return confirm(f.fs, func() (int, error) {
		n, err := f.File.Read(p)
		if n > 0 && errors.Is(AsEIO(err), syscall.EIO) {
			err = nil // the position has moved, and the next read meets it again
		}
		return n, err
	})
}
