package group

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/util/durable"
)

// blank is the file of the log's next entry, made and named while the member has nothing to save. That
// save then takes one fsync, on one thread. A start finds it as a torn entry at the log's end, and drops it.
type blank struct {
	index uint64
	file  vfs.File      // nil if it could not be made; it may be read once made is closed
	made  chan struct{} // is closed then
	named chan error    // gets the outcome
}

func (s *store) newBlank(index uint64) *blank {
	b := &blank{index: index, made: make(chan struct{}), named: make(chan error, 1)}
	go func() {
		file, err := s.fs.Create(s.entryPath(index), vfs.WriteCategoryUnspecified)
		if err == nil {
			b.file = file
		}
		if close(b.made); err == nil {
			err = durable.SyncDir(s.fs, s.dir)
		}
		b.named <- err
	}()
	return b
}

// takeBlank returns the blank if it has been made for an index, and otherwise drops it. The caller holds logWriter.
func (s *store) takeBlank(index uint64) (*blank, error) {
	b := s.blank
	if s.blank = nil; b == nil {
		return nil, nil
	} else if <-b.made; b.file == nil {
		return nil, <-b.named
	} else if b.index == index {
		return b, nil
	}
	return nil, errors.Join(<-b.named, b.file.Close(), s.fs.Remove(s.entryPath(b.index)))
}
