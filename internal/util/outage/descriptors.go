package outage

import (
	"errors"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A call that finds no free descriptor is tried again every descriptorPause. It fails after
// descriptorPatience, so that a node can still be stopped.
const (
	descriptorPause    = 20 * time.Millisecond
	descriptorPatience = time.Minute
)

// withDescriptor waits out a shortage of descriptors, in the process or the machine, which says nothing about the disk.
func withDescriptor[T any](open func() (T, error)) (T, error) {
	for waited := time.Duration(0); ; waited += descriptorPause {
		result, err := open()
		if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) || waited >= descriptorPatience {
			return result, err
		}
		time.Sleep(descriptorPause)
	}
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(name string) (vfs.File, error) {
	return withDescriptor(func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

// List implements vfs.FS.
func (f *FS) List(dir string) ([]string, error) {
	return withDescriptor(func() ([]string, error) { return f.FS.List(dir) })
}
