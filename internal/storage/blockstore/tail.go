package blockstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
)

// The manifest has no length for the active segment, so losing the end of that would look
// like a crash in mid-write. The tail file has it, and the progress's Tip, which would be lost
// with it. It is overwritten and synced after each commit's own fsync and before the commit
// returns. So it never says more than is durable, nor less than was reported as saved.
const tailName = "TAIL"

// tailBytes is the file's length but for its checksum: a segment, an offset, the length of the
// Tip, and room for that. It is within one sector, so a power cut does not tear it.
const tailBytes = 4 + 4 + 2 + chain.HeaderBytes

// tail is where the last commit ended, and the Tip then.
type tail struct {
	place
	tip *chain.Header
}

// readTail returns the zero tail if the file says nothing.
func (s *Store) readTail() (t tail, _ error) {
	data, err := s.logs.readChecked(tailName)
	if errors.Is(err, ErrDamaged) {
		return t, nil
	} else if err != nil {
		return t, err
	}
	be := binary.BigEndian
	t.segment, t.offset = segment(be.Uint32(data)), be.Uint32(data[4:])
	t.tip, err = decodeTip(data[10:][:be.Uint16(data[8:])])
	return t, err
}

// checkTail reports a segment whose sound batches end before the tail does. Unless
// they go on beyond it, the tail's Tip is the newest.
func (s *Store) checkTail(t tail, soundBytes uint32) {
	if soundBytes < t.offset {
		name := s.logs.join(t.segment.name())
		s.report(fmt.Errorf("%s is missing, cut short or %w: %d bytes were saved, and %d are sound", name, ErrDamaged, t.offset, soundBytes))
	}
	if soundBytes <= t.offset {
		progress := s.Progress()
		progress.Tip = t.tip
		s.progress.Store(&progress)
	}
}

func (s *Store) createTail() (err error) {
	s.tail, err = s.logs.fs.Create(s.logs.join(tailName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return s.logs.sync()
}

// removeTail is called after a checkpoint that leaves no active segment.
func (s *Store) removeTail() error { return s.logs.fs.RemoveAll(s.logs.join(tailName)) }

// writeTail is called after each commit.
func (s *Store) writeTail() error {
	be, tip := binary.BigEndian, encodeTip(s.Progress().Tip)
	data := make([]byte, tailBytes, tailBytes+crc32.Size)
	be.PutUint32(data, uint32(s.active.segment))
	be.PutUint32(data[4:], s.active.size)
	be.PutUint16(data[8:], uint16(len(tip)))
	copy(data[10:], tip)
	if _, err := s.tail.WriteAt(be.AppendUint32(data, s.logs.fileSum(tailName, data)), 0); err != nil {
		return err
	}
	return s.tail.SyncData()
}
