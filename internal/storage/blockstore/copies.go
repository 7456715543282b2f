package blockstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// A copy is overwritten in place, and a power cut may tear it between any two sectors. So each
// sector has the sequence number and a checksum, which tells a torn copy from a damaged one.
const (
	copySectors     = 8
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
// Invariants: a copy is overwritten only while the other is durable and at least as new.
// Once save has returned, both are durable. No sequence number on disk is used again.
type copies struct {
	fs       vfs.FS
	genesis  chain.Hash
	files    [2]*copyFile // in the order of writing, so the newer is last
	sequence uint64       // the highest in use
	report   func(damage error)
}

// copyFile is one of the two.
type copyFile struct {
	path string
	file vfs.File // nil until it is first written

	// What load has found. The sequence is zero unless the copy was whole.
	sequence         uint64
	missing, damaged bool
	foreign          bool // it is whole, but of another chain or format, which counts as damage
}

func newCopies(o Options) copies {
	paths := RecordPaths(o.Dir)
	return copies{fs: o.FS, genesis: o.Genesis, files: [2]*copyFile{{path: paths[0]}, {path: paths[1]}}}
}

// firstLine begins what a copy holds.
func (c *copies) firstLine() []byte {
	return fmt.Appendf(nil, "tessel-head-record 1 chain %s\n", c.genesis)
}

func (c *copies) encode(data []byte) (file []byte) {
	padded := make([]byte, copySectors*sectorDataBytes)
	copy(padded, data)
	for part := range slices.Chunk(padded, sectorDataBytes) {
		start := len(file)
		file = append(binary.BigEndian.AppendUint64(file, c.sequence), part...)
		file = binary.BigEndian.AppendUint32(file, checksum(file[start:])^uint32(start))
	}
	return file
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
	if err != nil || len(file) != copySectors*sectorBytes {
		f.damaged = !f.missing
		return nil, nil
	}
	sequence, torn := binary.BigEndian.Uint64(file), false
	for start := 0; start < len(file); start += sectorBytes {
		end := start + sectorBytes - crc32.Size
		sector := file[start:end]
		if checksum(sector)^uint32(start) != binary.BigEndian.Uint32(file[end:]) {
			f.damaged = true
			continue
		}
		own := binary.BigEndian.Uint64(sector)
		c.sequence, torn = max(c.sequence, own), torn || own != sequence
		data = append(data, sector[sequenceBytes:]...)
	}
	if torn || f.damaged {
		return nil, nil
	}
	data, own := bytes.CutPrefix(data, c.firstLine())
	if !own {
		f.damaged, f.foreign = true, true
		return nil, nil
	}
	f.sequence = sequence
	return bytes.TrimRight(data, "\x00"), nil
}

// save replaces what both copies hold. The data must not end in a zero.
func (c *copies) save(data []byte) error {
	data = append(c.firstLine(), data...)
	if len(data) > copySectors*sectorDataBytes {
		return fmt.Errorf("%d bytes do not fit in %s", len(data), c.files[0].path)
	}
	c.sequence++
	encoded := c.encode(data)
	for _, f := range c.files {
		if err := c.write(f, encoded); err != nil {
			return err
		}
	}
	return nil
}

// write returns once the copy is durable. An fsync also succeeds on a file that has been deleted or
// replaced, so it then reads the file by its name, and makes a new one if that differs.
func (c *copies) write(f *copyFile, data []byte) error {
	if f.file != nil {
		if _, err := f.file.WriteAt(slices.Clone(data), 0); err != nil {
			return err
		}
		if err := f.file.SyncData(); err != nil {
			return err
		}
		if found, err := readFile(c.fs, f.path); err == nil && bytes.Equal(found, data) {
			return nil
		}
		c.report(fmt.Errorf("%s was deleted, replaced or made unreadable while in use, and is being written again: %w", f.path, ErrDamaged))
	}
	file, err := durable.Restore(c.fs, f.path, bytes.NewReader(data), int64(len(data)))
	if err == nil {
		f.close()
		f.file = file
	}
	return err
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
