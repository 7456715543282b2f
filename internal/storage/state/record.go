package state

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"syscall"
)

const (
	frameBytes = 4 + 4 // checksum, length of the whole record
	// maxRecordBytes keeps a damaged length from driving an allocation. A bucket
	// is within its limits at every height, so its records and undo records have
	// at most one largest entry, or bucketBytes of smaller ones. A page's undo
	// record has 544 bytes for each turn of a block (divide.go), and a block is a
	// few hundred turns at most.
	maxRecordBytes = 1 << 20

	// A hint is a small floating-point number, at most a sixteenth above the size.
	hintBits         = 8
	hintFractionBits = 4
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// address is a record's offset in a log. Its low bits are a hint of the size, so that
// one read can fetch it. Addresses sort as offsets do, and zero is no record. The
// 56 bits of offset last for a century of full blocks on a cold state.
type address uint64

func addressOf(offset uint64, size int) address {
	const one = 1 << hintFractionBits
	size = max(size, one+1) - 1
	exponent := bits.Len(uint(size)) - 1 - hintFractionBits
	hint := exponent<<hintFractionBits + size>>exponent - one + 1
	return address(offset<<hintBits | uint64(min(hint, 1<<hintBits-1)))
}

func (a address) offset() uint64 { return uint64(a >> hintBits) }

func (a address) sizeHint() int {
	const one = 1 << hintFractionBits
	hint := int(a & (1<<hintBits - 1))
	return (one + hint%one) << (hint / one)
}

// from turns an address within a run of records into one in the log, once the run has been appended at base.
func (a address) from(base uint64) address { return a + address(base<<hintBits) }

// records is a run of framed records on their way to disk.
type records struct {
	b       []byte
	start   int
	largest int // of any record so far
}

func (r *records) begin() {
	r.start = len(r.b)
	r.b = le.AppendUint64(r.b, 0)
}

// end returns the record's address within the run.
func (r *records) end() address {
	size := len(r.b) - r.start
	r.largest = max(r.largest, size)
	le.PutUint32(r.b[r.start+4:], uint32(size))
	return addressOf(uint64(r.start), size)
}

// sum fills in the checksums, after which the contents must not change.
func (r *records) sum() {
	for rest := r.b; len(rest) > 0; rest = rest[recordSize(rest):] {
		le.PutUint32(rest, crc32.Checksum(rest[4:recordSize(rest)], castagnoli))
	}
}

// salt is a random number that names one file for as long as it exists. A file
// is written once, from start to end, so a salt and an offset name exactly one
// record of all that any node has ever written. Both are mixed into the record's
// checksum, and the reader knows both beforehand: the offset from the record's
// parent, and the salt from the checkpoint. So a record that is intact but stale,
// misplaced or another node's fails like a damaged one.
type salt uint64

func newSalt() salt {
	var b [8]byte
	rand.Read(b[:])
	return salt(le.Uint64(b[:]))
}

// mask is what the checksum of the record at an offset is XORed with. It is the
// output function of SplitMix64, in which every bit depends on all of the input.
func (s salt) mask(offset uint64) uint32 {
	x := uint64(s) + offset
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return uint32(x ^ x>>31)
}

// place binds each record's checksum to its file and its offset.
func (r *records) place(s salt, base uint64) {
	for at := 0; at < len(r.b); at += recordSize(r.b[at:]) {
		le.PutUint32(r.b[at:], le.Uint32(r.b[at:])^s.mask(base+uint64(at)))
	}
}

func recordSize(frame []byte) int { return int(le.Uint32(frame[4:])) }

func plausible(size int) bool { return size >= frameBytes && size <= maxRecordBytes }

// contentsOf checks the record at the start of bytes that were read at an offset.
func (s salt) contentsOf(b []byte, offset uint64) (body []byte, intact bool) {
	if len(b) < frameBytes || recordSize(b) < frameBytes || recordSize(b) > len(b) {
		return nil, false
	}
	b = b[:recordSize(b)]
	return b[frameBytes:], le.Uint32(b)^s.mask(offset) == crc32.Checksum(b[4:], castagnoli)
}

func corrupt(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, args...))
}

// badRecordAt takes the error of reading the record, which may be nil.
func badRecordAt(path string, offset uint64, readErr error) error {
	return withDiskError(corrupt("the record at byte %d of %s cannot be read, or is not the one that was written there", offset, path), readErr)
}

// withDiskError adds the error of a read to the damage that it showed, if the disk reported it. Whoever
// cannot repair the damage then fails as on any failing disk.
func withDiskError(damage, readErr error) error {
	if errors.Is(readErr, syscall.EIO) {
		return fmt.Errorf("%w: %w", damage, syscall.EIO)
	}
	return damage
}

// scratch hands out buffers that all stay valid until reset.
type scratch struct{ b []byte }

func (s *scratch) take(n int) []byte {
	if n > cap(s.b)-len(s.b) {
		s.b = make([]byte, 0, max(n, min(2*cap(s.b), maxRecordBytes), 8<<10))
	}
	s.b = s.b[:len(s.b)+n]
	return s.b[len(s.b)-n:]
}

func (s *scratch) reset() { s.b = s.b[:0] }
