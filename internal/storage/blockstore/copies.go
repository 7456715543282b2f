package blockstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// A copy has two slots, which are overwritten in turn. A power cut may tear one between any two sectors.
// So each sector has the sequence number and a checksum, which tells a torn slot from a damaged one.
// A store that has been closed leaves copies of one slot, which are all that release 28fb20fa knows.
const (
	slotSectors     = 8
	copySlotBytes   = slotSectors * sectorBytes
	sequenceBytes   = 8
	sectorDataBytes = sectorBytes - sequenceBytes - crc32.Size
)

// RecordPaths are where the store in a directory has the two copies of its head record.
func RecordPaths(dir string) [2]string {
	return [2]string{beside(dir, ".record0"), beside(dir, ".record1")}
}

// PathsBeside lists all that the store in a directory may have outside of it.
func PathsBeside(dir string) []string {
	copies, rules := RecordPaths(dir), RulesPaths(dir)
	return slices.Concat(copies[:], rules[:], []string{UncomparedPath(dir)}, releasedPaths(dir))
}

func beside(dir, suffix string) string { return filepath.Clean(dir) + suffix }

// copies keeps a few kilobytes twice.
//
// Invariants: a slot is overwritten only while the other slot of its file is durable and at least as new, so
// the copies may be written at once. Once save has returned, both are durable. No sequence number on disk is used again.
type copies struct {
	fs       vfs.FS
	genesis  chain.Hash
	parallel bool         // see Options.ParallelSyncs
	files    [2]*copyFile // after load, the newer is last
	sequence uint64       // the highest in use
	saved    []byte       // last, with its first line
	report   func(damage error)
}

// copyFile is one of the two.
type copyFile struct {
	path string
	file vfs.File // nil until it is first written
	next int      // where the slot begins that is written next

	// What load has found. The sequence is zero unless a slot was whole, and none damaged.
	sequence         uint64
	missing, damaged bool
	foreign          bool // it is whole, but of another chain or format, which counts as damage
}

func newCopies(o Options) copies {
	paths := RecordPaths(o.Dir)
	return copies{fs: o.FS, genesis: o.Genesis, parallel: o.ParallelSyncs, files: [2]*copyFile{{path: paths[0]}, {path: paths[1]}}}
}

// A copy that is cut down to its first slot does not pass for one of the earlier format.
const recordFormat, oneSlotFormat = "tessel-head-record 2", "tessel-head-record 1"

// firstLine begins what a copy holds.
func (c *copies) firstLine() []byte {
	return fmt.Appendf(nil, "%s chain %s\n", recordFormat, c.genesis)
}

// encode makes the slot that begins at an offset.
func (c *copies) encode(data []byte, offset int) (slot []byte) {
	padded := make([]byte, slotSectors*sectorDataBytes)
	copy(padded, data)
	for part := range slices.Chunk(padded, sectorDataBytes) {
		start := len(slot)
		slot = append(binary.BigEndian.AppendUint64(slot, c.sequence), part...)
		slot = binary.BigEndian.AppendUint32(slot, checksum(slot[start:])^uint32(offset+start))
	}
	return slot
}

// load returns what the newest whole copy holds, or nil if there is none.
func (c *copies) load() ([]byte, error) {
	first, firstErr := c.loadOne(c.files[0])
	second, secondErr := c.loadOne(c.files[1])
	if c.files[0].sequence > c.files[1].sequence {
		c.files[0], c.files[1], second = c.files[1], c.files[0], first
	}
	return second, errors.Join(firstErr, secondErr)
}

func (c *copies) loadOne(f *copyFile) (data []byte, _ error) {
	file, err := readFile(c.fs, f.path)
	f.missing = errors.Is(err, fs.ErrNotExist)
	if err != nil && !f.missing && !isUnreadable(err) {
		return nil, err
	}
	if err != nil || len(file) != 2*copySlotBytes && (len(file) != copySlotBytes || !bytes.HasPrefix(file[sequenceBytes:], []byte(oneSlotFormat))) {
		f.damaged = !f.missing
		return nil, nil
	}
	var newest uint64
	for offset := 0; offset < len(file); offset += copySlotBytes {
		if sequence, held := c.decode(f, file, offset); sequence > newest {
			newest, data = sequence, held
		}
	}
	if newest == 0 || f.damaged { // a damaged slot may have been the newer
		return nil, nil
	}
	if len(file) == copySlotBytes {
		data = bytes.Replace(data, []byte(oneSlotFormat), []byte(recordFormat), 1)
	}
	data, own := bytes.CutPrefix(data, c.firstLine())
	if !own {
		f.damaged, f.foreign = true, true
		return nil, nil
	}
	f.sequence = newest
	return bytes.TrimRight(data, "\x00"), nil
}

// decode reads the slot at an offset, and notes any damage. The sequence is zero if the slot is torn.
func (c *copies) decode(f *copyFile, file []byte, offset int) (sequence uint64, data []byte) {
	sequence = binary.BigEndian.Uint64(file[offset:])
	for start := offset; start < offset+copySlotBytes; start += sectorBytes {
		end := start + sectorBytes - crc32.Size
		sector := file[start:end]
		if checksum(sector)^uint32(start) != binary.BigEndian.Uint32(file[end:]) {
			f.damaged = true
			continue
		}
		own := binary.BigEndian.Uint64(sector)
		if c.sequence = max(c.sequence, own); own != sequence {
			sequence = 0
		}
		data = append(data, sector[sequenceBytes:]...)
	}
	return sequence, data
}

// save replaces what both copies hold. The data must not end in a zero.
func (c *copies) save(data []byte) error {
	data = append(c.firstLine(), data...)
	if len(data) > slotSectors*sectorDataBytes {
		return fmt.Errorf("%d bytes do not fit in %s", len(data), c.files[0].path)
	}
	c.sequence, c.saved = c.sequence+1, data
	var syncs []func() error
	for _, f := range c.files {
		if f.file == nil {
			continue
		}
		if _, err := f.file.WriteAt(c.encode(data, f.next), int64(f.next)); err != nil {
			return err
		}
		syncs = append(syncs, f.file.SyncData)
	}
	if err := c.await(syncs); err != nil {
		return err
	}
	for _, f := range c.files {
		if err := c.restoreIfLost(f); err != nil {
			return err
		}
		f.next ^= copySlotBytes
	}
	return nil
}

// await runs fsyncs, the last on this goroutine.
func (c *copies) await(syncs []func() error) error {
	if !c.parallel || len(syncs) == 0 {
		return inOrder(syncs...)
	}
	var others errgroup.Group
	for _, sync := range syncs[:len(syncs)-1] {
		others.Go(sync)
	}
	err := syncs[len(syncs)-1]()
	return cmp.Or(err, others.Wait())
}

// restoreIfLost makes a copy that was not open. An fsync also succeeds on a file that has been
// deleted or replaced, so it reads any other by its name, and makes a new one if that differs.
func (c *copies) restoreIfLost(f *copyFile) error {
	if f.file != nil {
		if c.holds(f, f.next) {
			return nil
		}
		c.report(fmt.Errorf("%s was deleted, replaced or made unreadable while in use, and is being written again: %w", f.path, ErrDamaged))
	}
	return c.replace(f, append(c.encode(c.saved, 0), c.encode(c.saved, copySlotBytes)...))
}

func (c *copies) replace(f *copyFile, slots []byte) error {
	file, err := durable.Restore(c.fs, f.path, bytes.NewReader(slots), int64(len(slots)))
	if err == nil {
		f.close()
		f.file = file
	}
	return err
}

// holds reports whether the file of a copy's name is sound, and has the last save in the slot at an offset.
func (c *copies) holds(f *copyFile, offset int) bool {
	file, err := readFile(c.fs, f.path)
	if err != nil || len(file) != 2*copySlotBytes {
		return false
	}
	var other copyFile
	c.decode(&other, file, offset^copySlotBytes)
	return !other.damaged && bytes.Equal(file[offset:][:copySlotBytes], c.encode(c.saved, offset))
}

// shrink leaves each copy one slot, after the last save. One that has been harmed stays, for the next start to report.
func (c *copies) shrink() error {
	slot := c.encode(bytes.Replace(c.saved, []byte(recordFormat), []byte(oneSlotFormat), 1), 0)
	for _, f := range c.files {
		if !c.holds(f, f.next^copySlotBytes) {
			continue
		}
		if err := c.replace(f, slot); err != nil {
			return err
		}
	}
	return nil
}

func (f *copyFile) close() {
	if f.file != nil {
		f.file.Close() // already synced
	}
}

func (c *copies) close() {
	for _, f := range c.files {
		f.close()
	}
}
