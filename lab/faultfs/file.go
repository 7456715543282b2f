package faultfs

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const pageBytes = 4096

// unsynced is how to return a file to what was last synced.
type unsynced struct {
	mu          sync.Mutex
	size        int64
	overwritten []extent // oldest first
}

type extent struct {
	offset int64
	data   []byte
}

func (u *unsynced) takeBack(path string, size int64, rng *rand.Rand) error {
	if size == u.size && len(u.overwritten) == 0 {
		return nil
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for _, e := range slices.Backward(u.overwritten) {
		if _, err := f.WriteAt(e.data, e.offset); err != nil {
			return errors.Join(err, f.Close())
		}
	}
	keep := u.size
	if size > keep && rng.IntN(2) == 0 {
		keep = max(keep, (keep+rng.Int64N(size-keep))/pageBytes*pageBytes)
	}
	return errors.Join(f.Truncate(keep), f.Close())
}

type file struct {
	vfs.File
	fs       *FS
	name     string
	dir      bool
	position int64
	unsynced *unsynced // nil if nothing is remembered
}

// open opens a file for writing. If that makes the file, its name is in made.
func (f *FS) open(name string, open func() (vfs.File, error), made ...string) (vfs.File, error) {
	if err := f.space(name); err != nil && len(made) > 0 {
		return nil, err
	}
	opened := &file{fs: f, name: name}
	err := f.rename(func() (err error) {
		opened.File, err = open()
		if err != nil || f.opts.Root == "" {
			return err
		}
		info, err := os.Stat(name)
		if err != nil {
			return errors.Join(err, opened.Close())
		}
		if len(made) > 0 || f.files[inode(info)] == nil {
			f.files[inode(info)] = &unsynced{size: info.Size()}
		}
		opened.unsynced = f.files[inode(info)]
		return nil
	}, made...)
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.File.ReadAt(p, f.position)
	f.position += int64(n)
	if n > 0 && err == io.EOF {
		err = nil
	}
	return n, err
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.position)
	f.position += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	f.fs.power.RLock()
	defer f.fs.power.RUnlock()
	if err := f.fs.space(f.name); err != nil {
		return 0, err
	}
	if u := f.unsynced; u != nil {
		u.mu.Lock()
		defer u.mu.Unlock()
		if offset < u.size {
			old := make([]byte, min(int64(len(p)), u.size-offset))
			if _, err := f.File.ReadAt(old, offset); err != nil {
				return 0, err
			}
			u.overwritten = append(u.overwritten, extent{offset, old})
		}
	}
	return f.File.WriteAt(p, offset)
}

func (f *file) Sync() error     { return f.sync(f.File.Sync) }
func (f *file) SyncData() error { return f.sync(f.File.SyncData) }

// SyncTo is a hint that makes nothing durable.
func (f *file) SyncTo(int64) (bool, error) { return false, nil }

// sync lets the power fail at any time until the real sync has returned.
func (f *file) sync(real func() error) error {
	defer func(began time.Time) { f.fs.Syncing.Add(int64(time.Since(began))) }(time.Now())
	time.Sleep(f.fs.opts.SyncDelay)
	if f.fs.FailSync.Load() {
		return &fs.PathError{Op: "sync", Path: f.name, Err: syscall.EIO}
	}
	if err := real(); err != nil {
		return err
	}
	f.fs.power.RLock()
	defer f.fs.power.RUnlock()
	if f.dir {
		f.fs.syncedDir(f.name)
	} else if u := f.unsynced; u != nil {
		u.mu.Lock()
		defer u.mu.Unlock()
		info, err := f.Stat()
		if err != nil {
			return err
		}
		u.size, u.overwritten = info.Size(), nil
	}
	return nil
}
