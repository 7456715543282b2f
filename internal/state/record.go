package state

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

const (
	frameBytes = 4 + 4 // checksum, length of the whole record
	// maxRecordBytes keeps a damaged length from driving an allocation. The
	// largest real record is the undo of one block's writes to one bucket.
	maxRecordBytes = 8 << 20

	hintBits = 12
	hintUnit = 16
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// address is a record's offset in a log, above a hint of its size that lets
// one read fetch it. Addresses sort as offsets do, and zero is no record. The
// 52 bits of offset last for decades of full blocks.
type address uint64

func addressOf(offset uint64, size int) address {
	return address(offset<<hintBits | uint64(min((size+hintUnit-1)/hintUnit, 1<<hintBits-1)))
}

func (a address) offset() uint64 { return uint64(a >> hintBits) }
func (a address) sizeHint() int  { return int(a&(1<<hintBits-1)) * hintUnit }

// from turns an address within some records into one in the log that took them.
func (a address) from(base uint64) address { return a + address(base<<hintBits) }

// records is a run of framed records on their way to disk.
type records struct {
	b     []byte
	start int
}

func (r *records) begin() {
	r.start = len(r.b)
	r.b = le.AppendUint64(r.b, 0)
}

// end returns the record's address within the run.
func (r *records) end() address {
	size := len(r.b) - r.start
	le.PutUint32(r.b[r.start+4:], uint32(size))
	return addressOf(uint64(r.start), size)
}

// sum fills in the checksums, after which the contents must not change.
func (r *records) sum() {
	for rest := r.b; len(rest) > 0; rest = rest[recordSize(rest):] {
		le.PutUint32(rest, crc32.Checksum(rest[4:recordSize(rest)], castagnoli))
	}
}

// place mixes each record's offset into its checksum, so that good bytes in the
// wrong place fail too.
func (r *records) place(base uint64) {
	for at := 0; at < len(r.b); at += recordSize(r.b[at:]) {
		le.PutUint32(r.b[at:], le.Uint32(r.b[at:])^uint32(base+uint64(at)))
	}
}

func recordSize(frame []byte) int { return int(le.Uint32(frame[4:])) }

func plausible(size int) bool { return size >= frameBytes && size <= maxRecordBytes }

// contentsOf checks the record at the start of bytes that were read at an offset.
func contentsOf(b []byte, offset uint64) (body []byte, intact bool) {
	if len(b) < frameBytes || !plausible(recordSize(b)) || recordSize(b) > len(b) {
		return nil, false
	}
	b = b[:recordSize(b)]
	return b[frameBytes:], le.Uint32(b)^uint32(offset) == crc32.Checksum(b[4:], castagnoli)
}

func corrupt(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, args...))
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
