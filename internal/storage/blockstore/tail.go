package blockstore

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The manifest has no length for the active segment, so losing the end of that would look
// like a crash in mid-write. The tail file has it. It is overwritten after each commit and
// never synced, so it may say less than is durable, or nothing, but never more.
const tailName = "TAIL"

// readTail returns the place after the last commit that it knows of, or the zero place.
func (s *Store) readTail() (place, error) {
	data, err := s.logs.readChecked(tailName)
	if errors.Is(err, ErrDamaged) {
		return place{}, nil
	} else if err != nil {
		return place{}, err
	}
	return place{segment: segment(binary.BigEndian.Uint32(data)), offset: binary.BigEndian.Uint32(data[4:])}, nil
}

// checkTail reports a segment whose sound batches end before the tail does.
func (s *Store) checkTail(tail place, soundBytes uint32) {
	if soundBytes < tail.offset {
		name := s.logs.join(tail.segment.name())
		s.report(fmt.Errorf("%s is missing, cut short or %w: %d bytes were saved, and %d are sound", name, ErrDamaged, tail.offset, soundBytes))
	}
}

func (s *Store) createTail() (err error) {
	s.tail, err = s.logs.fs.Create(s.logs.join(tailName), vfs.WriteCategoryUnspecified)
	return err
}

// removeTail is called after a checkpoint that leaves no active segment.
func (s *Store) removeTail() error { return s.logs.fs.RemoveAll(s.logs.join(tailName)) }

// writeTail is called after each commit.
func (s *Store) writeTail() error {
	be := binary.BigEndian
	data := be.AppendUint32(be.AppendUint32(nil, uint32(s.active.segment)), s.active.size)
	_, err := s.tail.WriteAt(be.AppendUint32(data, s.logs.fileSum(tailName, data)), 0)
	return err
}
