package state

import (
	"errors"
	"os"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/util/durable"
)

// After a crash the head may be lower than it was, and the caller must replay
// all its saved blocks to be sure of regaining it. Amid spilled windows that is
// an hour's work, and needless: each is durable before the caller hears of it.
// An empty file says so, from the first of them until any other change.
const spillingName = "spilling"

// Resuming reports whether the last change was a spilled window. Just after Open,
// that means that the head is no lower than it was after any call that returned.
func (s *Store) Resuming() bool { return s.writer.marker.present.Load() }

// spillMarker owns that file. It is set and cleared under the writer's lock.
//
// Invariant: present is true whenever the file may exist, even after an error.
type spillMarker struct {
	fs      vfs.FS
	dir     string
	present atomic.Bool
}

// load looks for the marker, and removes the spill of a window that a crash cut short.
func (m *spillMarker) load() error {
	_, err := m.fs.Stat(m.fs.PathJoin(m.dir, spillingName))
	m.present.Store(err == nil)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return m.fs.RemoveAll(m.fs.PathJoin(m.dir, spillName))
}

// set may be called only while the head is durable.
func (m *spillMarker) set() error {
	if m.present.Load() {
		return nil
	}
	m.present.Store(true)
	file, err := m.fs.Create(m.fs.PathJoin(m.dir, spillingName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), durable.SyncDir(m.fs, m.dir))
}

func (m *spillMarker) clear() error {
	if !m.present.Load() {
		return nil
	}
	err := removeDurably(m.fs, m.dir, spillingName)
	m.present.Store(err != nil)
	return err
}

func removeDurably(fs vfs.FS, dir, name string) error {
	if err := fs.RemoveAll(fs.PathJoin(dir, name)); err != nil {
		return err
	}
	return durable.SyncDir(fs, dir)
}
