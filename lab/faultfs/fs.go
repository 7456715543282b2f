// Package faultfs is a real disk that can lose power, fill up, or fail to sync.
//
// Killing a process drops none of its writes, because the kernel still holds
// them. So every write goes to the real disk, and until it is synced the FS
// remembers how to take it back. CutPower takes back what is left.
//
// What an earlier process wrote counts as synced.
package faultfs

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Options configure an FS.
type Options struct {
	// Root is the directory under which a power cut acts. If it is empty the
	// power cannot be cut, and nothing is remembered.
	Root      string
	SyncDelay time.Duration // added to each sync
}

// FS is a vfs.FS with faults.
type FS struct {
	vfs.FS
	Full, FailSync atomic.Bool
	// Syncing sums the nanoseconds that syncs have taken.
	Syncing atomic.Int64

	opts  Options
	power sync.RWMutex // held for reading by every change

	mu    sync.Mutex
	names map[string]map[string]string // directory, unsynced name: a link to what it named, or ""
	files map[uint64]*unsynced         // by inode
	links int
}

// New wraps the real disk.
func New(opts Options) (*FS, error) {
	f := &FS{FS: vfs.Default, opts: opts, names: make(map[string]map[string]string), files: make(map[uint64]*unsynced)}
	if opts.Root == "" {
		return f, nil
	}
	return f, errors.Join(os.RemoveAll(f.attic()), os.MkdirAll(f.attic(), 0o755))
}

// attic keeps the files whose removal is not synced yet.
func (f *FS) attic() string { return filepath.Clean(f.opts.Root) + ".unsynced" }

// Unwrap implements vfs.FS.
func (f *FS) Unwrap() vfs.FS { return f.FS }

// CutPower takes back all that was not synced, except that some files keep the
// first few pages of what was appended. Every later change blocks for ever, so
// the caller should end the process.
func (f *FS) CutPower(rng *rand.Rand) error {
	f.power.Lock()
	var errs []error
	for _, names := range f.names {
		for name, old := range names {
			errs = append(errs, os.RemoveAll(name))
			if old != "" {
				if err := os.Rename(old, name); !errors.Is(err, fs.ErrNotExist) { // or its directory was lost
					errs = append(errs, err)
				}
			}
		}
	}
	errs = append(errs, filepath.Walk(f.opts.Root, func(path string, info fs.FileInfo, err error) error {
		if err != nil || !info.Mode().IsRegular() || f.files[inode(info)] == nil {
			return nil
		}
		return f.files[inode(info)].takeBack(path, info.Size(), rng)
	}))
	return errors.Join(errs...)
}

func inode(info fs.FileInfo) uint64 { return uint64(info.Sys().(*syscall.Stat_t).Ino) }

// rename runs an operation that changes what some names refer to.
func (f *FS) rename(op func() error, names ...string) error {
	f.power.RLock()
	defer f.power.RUnlock()
	if f.opts.Root == "" {
		return op()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, name := range names {
		name = filepath.Clean(name)
		dir := filepath.Dir(name)
		if _, remembered := f.names[dir][name]; remembered {
			continue
		}
		old := ""
		if info, err := os.Lstat(name); err == nil && info.IsDir() {
			continue // a directory that goes is gone at once
		} else if err == nil {
			f.links++
			old = filepath.Join(f.attic(), strconv.Itoa(f.links))
			if err := os.Link(name, old); err != nil {
				return err
			}
		}
		if f.names[dir] == nil {
			f.names[dir] = make(map[string]string)
		}
		f.names[dir][name] = old
	}
	return op()
}

func (f *FS) syncedDir(dir string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, old := range f.names[dir] {
		if old != "" {
			os.Remove(old)
		}
	}
	delete(f.names, dir)
}

func (f *FS) space(name string) error {
	if f.Full.Load() {
		return &fs.PathError{Op: "write", Path: name, Err: syscall.ENOSPC}
	}
	return nil
}

// GetDiskUsage implements vfs.FS.
func (f *FS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if f.Full.Load() {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}

// Create implements vfs.FS.
func (f *FS) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return f.open(name, func() (vfs.File, error) { return f.FS.Create(name, c) }, name)
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(name string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	if err := unshare(name); errors.Is(err, fs.ErrNotExist) {
		return f.open(name, func() (vfs.File, error) { return f.FS.OpenReadWrite(name, c, opts...) }, name)
	} else if err != nil {
		return nil, err
	}
	return f.open(name, func() (vfs.File, error) { return f.FS.OpenReadWrite(name, c, opts...) })
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(oldname, newname string, c vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldname, newname); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(newname, c)
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(name string) (vfs.File, error) {
	dir, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &file{File: dir, fs: f, name: filepath.Clean(name), dir: true}, nil
}

// MkdirAll implements vfs.FS.
func (f *FS) MkdirAll(dir string, perm os.FileMode) error {
	return f.rename(func() error { return f.FS.MkdirAll(dir, perm) }, dir)
}

// Link implements vfs.FS.
func (f *FS) Link(oldname, newname string) error {
	return f.rename(func() error { return f.FS.Link(oldname, newname) }, newname)
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldname, newname string) error {
	return f.rename(func() error { return f.FS.Rename(oldname, newname) }, oldname, newname)
}

// Remove implements vfs.FS.
func (f *FS) Remove(name string) error {
	return f.rename(func() error { return f.FS.Remove(name) }, name)
}

// RemoveAll implements vfs.FS.
func (f *FS) RemoveAll(name string) error {
	return f.rename(func() error { return f.FS.RemoveAll(name) }, name)
}
