package state6

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"os"
	"sort"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/storage/statedb"
)

const (
	frameBytes     = 4 + 4 // a record begins with its checksum and its whole length
	maxRecordBytes = 1 << 20
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// address is a record's offset in a log, above a byte that hints at its size. Zero is no record.
type address uint64

func (a address) offset() uint64 { return uint64(a >> 8) }
func (a address) sizeHint() int  { return (16 + int(a&15)) << (a >> 4 & 15) }

// salt is a random number that names a file. It and a record's offset are mixed into the
// checksum, so a record that is intact but stale, misplaced or another node's fails like a damaged one.
type salt uint64

// mask is the output function of SplitMix64.
func (s salt) mask(offset uint64) uint32 {
	x := uint64(s) + offset
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return uint32(x ^ x>>31)
}

// segment is a file that holds the offsets from start on. Bytes beyond size were never saved.
type segment struct {
	start, size uint64
	salt        salt
	path        string
	file        vfs.File // nil if it is missing
}

// open takes the first of some paths that exists.
func (s *segment) open(fs vfs.FS, paths ...string) error {
	s.path = paths[0]
	for _, path := range paths {
		if file, err := fs.Open(path, vfs.RandomReadsOption); err == nil {
			s.path, s.file = path, file
			return nil
		} else if !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (s *segment) close() {
	if s.file != nil {
		_ = s.file.Close() // it was only read
	}
}

// read returns the body of the record at an offset. It fails with ErrCorrupt, which is
// also EIO at a bad sector, unless the error says nothing about the file.
func (s *segment) read(offset uint64, sizeHint int) ([]byte, error) {
	if s.file == nil {
		return nil, corrupt("%s is missing", s.path)
	}
	at := offset - s.start
	b := make([]byte, min(uint64(max(sizeHint, frameBytes)), s.size-min(at, s.size)))
	n, err := s.file.ReadAt(b, int64(at))
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("reading %s: %w", s.path, err)
	}
	if n >= frameBytes {
		switch size := int(le.Uint32(b[4:])); {
		case size < frameBytes || size > maxRecordBytes:
		case size > sizeHint:
			return s.read(offset, size)
		case size <= n && s.wasWritten(b[:size], offset):
			return b[frameBytes:size], nil
		}
	}
	if errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", corrupt("byte %d of %s cannot be read", at, s.path), syscall.EIO)
	}
	return nil, corrupt("the record at byte %d of %s is not the one that was written there", at, s.path)
}

func (s *segment) wasWritten(record []byte, offset uint64) bool {
	return le.Uint32(record)^s.salt.mask(offset) == crc32.Checksum(record[4:], castagnoli)
}

// bucketRecords yields the bodies of all buckets and patches that are sound, in order. Each lasts until the next.
func (s *segment) bucketRecords(ctx context.Context) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		buffer, size := make([]byte, min(s.size, 8*maxRecordBytes)), 0
		for at := uint64(0); s.file != nil && at < s.size && ctx.Err() == nil; {
			data := buffer[:min(uint64(len(buffer)), s.size-at)]
			s.readAroundDamage(data, at)
			spare := maxRecordBytes // a record that begins in these may be cut off
			if at+uint64(len(data)) == s.size {
				spare = 0
			}
			for len(data) > spare {
				size = s.recordBytes(data, s.start+at, size > 0)
				if size > 0 && isBucket(data[frameBytes:size]) && !yield(data[frameBytes:size]) {
					return
				}
				data, at = data[max(size, 1):], at+uint64(max(size, 1))
			}
		}
	}
}

// recordBytes is the size of the sound record with which some bytes begin, or zero. Unless they
// follow a sound one, it looks only for a bucket, since a checksum at every offset would take too long.
func (s *segment) recordBytes(data []byte, offset uint64, followsRecord bool) int {
	if len(data) <= frameBytes {
		return 0
	}
	size := int(le.Uint32(data[4:]))
	fits := size > frameBytes && size <= min(len(data), maxRecordBytes)
	if fits && (followsRecord || isBucket(data[frameBytes:size])) && s.wasWritten(data[:size], offset) {
		return size
	}
	return 0
}

// readAroundDamage leaves zeros for the sectors that cannot be read.
func (s *segment) readAroundDamage(data []byte, at uint64) {
	for len(data) > 0 {
		n, _ := s.file.ReadAt(data, int64(at))
		end := min(len(data), n+int(sectorBytes-(at+uint64(n))%sectorBytes))
		clear(data[n:end])
		data, at = data[end:], at+uint64(end)
	}
}

// log is one address space of records, by offset.
type log []segment

func (l log) read(offset uint64, sizeHint int) ([]byte, error) {
	i := sort.Search(len(l), func(i int) bool { return l[i].start > offset })
	if i == 0 {
		return nil, corrupt("no file holds offset %016x", offset)
	}
	return l[i-1].read(offset, sizeHint)
}

func corrupt(format string, args ...any) error {
	return fmt.Errorf("%w: %s", statedb.ErrCorrupt, fmt.Sprintf(format, args...))
}

func isDamage(err error) bool { return errors.Is(err, statedb.ErrCorrupt) }
