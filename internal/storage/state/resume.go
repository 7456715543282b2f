package state

import (
	"errors"
	"os"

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
func (s *Store) Resuming() bool { return s.spilling.Load() }

func (s *Store) loadSpilling() error {
	fs, dir := s.options.FS, s.options.Dir
	_, err := fs.Stat(fs.PathJoin(dir, spillingName))
	s.spilling.Store(err == nil)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return fs.RemoveAll(fs.PathJoin(dir, spillName))
}

// beginSpilling and endSpilling are called with writing held.
func (s *Store) beginSpilling() error {
	if err := s.Flush(); err != nil || s.spilling.Load() {
		return err
	}
	fs, dir := s.options.FS, s.options.Dir
	s.spilling.Store(true) // the file may be there even after an error
	file, err := fs.Create(fs.PathJoin(dir, spillingName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), durable.SyncDir(fs, dir))
}

func (s *Store) endSpilling() error {
	if !s.spilling.Load() {
		return nil
	}
	err := removeDurably(s.options.FS, s.options.Dir, spillingName)
	s.spilling.Store(err != nil)
	return err
}

func removeDurably(fs vfs.FS, dir, name string) error {
	if err := fs.RemoveAll(fs.PathJoin(dir, name)); err != nil {
		return err
	}
	return durable.SyncDir(fs, dir)
}
