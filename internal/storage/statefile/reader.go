package statefile

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sort"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/redact"
	"github.com/tessel-network/tessel/proof"
)

const (
	// maxIndexBytes is enough for tens of terabytes.
	maxIndexBytes = 1 << 29
	// maxMarks of an index are kept in memory, evenly spaced. A chunk without one is found from the last before it.
	maxMarks = 1 << 19
)

// Reader reads a file that nobody vouches for. It is for one goroutine at a time.
type Reader struct {
	Head
	// Name is the path, or the URL without its secrets.
	Name string

	in    *stream
	index []mark // nil if the stream can only go forward
	next  mark   // of the chunk after the last that was read
	first int64  // the offset of the first chunk
}

// Open reads the head of the file at a path, which may be a pipe's, or at an HTTP URL. Unless it can only be
// read in order, it also makes sure that the file is not cut short. Reading ends with ctx. Client may be nil.
func Open(ctx context.Context, location string, client *http.Client) (_ *Reader, err error) {
	r := &Reader{Name: location}
	if IsURL(location) {
		r.Name = redact.URL(location)
	}
	if r.in, err = openStream(ctx, location, client); err != nil {
		return nil, r.explain(err)
	}
	err = r.readHead()
	if r.first = r.in.offset; err == nil && r.in.canSeek() {
		err = r.readIndex()
	}
	if err != nil {
		r.Close()
		return nil, r.explain(err)
	}
	return r, nil
}

// Close releases the file or the connection.
func (r *Reader) Close() { r.in.close() }

var errCut = errors.New("it is cut short; copy or download it again")

func damaged(what any) error {
	return fmt.Errorf("it is damaged (%v); copy or download it again", what)
}

func (r *Reader) explain(err error) error {
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		err = errCut
	}
	return fmt.Errorf("the state file %s: %w", r.Name, err)
}

func (r *Reader) readHead() error {
	const versionAt = len(magic) - 1
	var found [len(magic)]byte
	switch n, err := io.ReadFull(r.in, found[:]); {
	case string(found[:min(n, versionAt)]) != magic[:min(n, versionAt)]:
		return errors.New("it was not written by `tessel snapshot build` or `tessel snapshot save`")
	case err != nil:
		return err
	case found[versionAt] != magic[versionAt]:
		return fmt.Errorf("it has format %d, and this version reads format %d", found[versionAt], magic[versionAt])
	}
	if _, err := io.ReadFull(r.in, r.Root[:]); err != nil {
		return err
	}
	record, err := r.readRecord()
	if err != nil || len(record) == 0 {
		return err
	}
	if r.Header, err = chain.DecodeHeader(record); err != nil {
		return damaged(err)
	}
	if r.Header.StateRoot != r.Root {
		return damaged("its block has another root")
	}
	return nil
}

func (r *Reader) readRecord() ([]byte, error) {
	var length uint32
	if err := binary.Read(r.in, binary.BigEndian, &length); err != nil {
		return nil, err
	}
	if length > maxRecord {
		return nil, damaged(fmt.Sprintf("a record at byte %d is too long", r.in.offset))
	}
	record := make([]byte, length)
	_, err := io.ReadFull(r.in, record)
	return record, err
}

func (r *Reader) readIndex() error {
	firstChunk, end := r.in.offset, r.in.size-tailBytes
	var tail struct {
		Index int64
		Magic [len(magic)]byte
	}
	r.in.seek(max(end, firstChunk))
	if err := binary.Read(r.in, binary.BigEndian, &tail); err != nil {
		return err
	}
	if string(tail.Magic[:]) != magic {
		return errCut
	}
	if tail.Index < firstChunk || tail.Index >= end || end-tail.Index > maxIndexBytes {
		return damaged("its index is not where it says")
	}
	r.in.seek(tail.Index)
	defer r.in.seek(firstChunk)
	in, count := bufio.NewReader(r.in), (end-tail.Index)/markBytes
	step := count/maxMarks + 1
	var b [markBytes]byte
	for i, began := int64(0), time.Now(); i < count && time.Since(began) < patience.index; i++ {
		if _, err := io.ReadFull(in, b[:]); err != nil {
			return err
		}
		m := mark{binary.BigEndian.Uint64(b[:]), binary.BigEndian.Uint64(b[8:])}
		if m.Offset >= uint64(tail.Index) {
			return damaged("its index points outside of its chunks")
		}
		if i%step == 0 {
			r.index = append(r.index, m)
		}
	}
	return nil
}

// ErrPassed means that a part is wanted again from a pipe. It says nothing against the file.
var ErrPassed = errors.New("a part that has been read is needed again, and a pipe can be read only once")

// ChunkAt returns the chunk in which a subtree begins. The caller must verify it. Reading is
// quickest in path order, and any other order fails with ErrPassed for a pipe.
func (r *Reader) ChunkAt(p proof.Prefix) (*proof.Chunk, error) {
	if i := sort.Search(len(r.index), func(i int) bool { return r.index[i].Bits > p.Bits }); i > 0 {
		from := r.index[i-1]
		if from.Bits < r.next.Bits && r.next.Bits <= p.Bits {
			from = r.next
		}
		r.in.seek(int64(from.Offset))
	} else if r.in.offset > r.first && (p.Bits < r.next.Bits || r.next.Bits == 0) { // which is zero after the last chunk
		if r.in.isPipe() {
			return nil, r.explain(ErrPassed)
		}
		r.in.seek(r.first)
	}
	for first := p.First(); ; {
		record, err := r.readRecord()
		if err != nil {
			return nil, r.explain(err)
		}
		c, err := proof.DecodeChunk(record)
		if err != nil || c.Prefix.Bits > p.Bits {
			return nil, r.Damaged(p)
		}
		if c.Prefix.Holds(&first) {
			after, _ := c.Prefix.Next()
			r.next = mark{after.Bits, uint64(r.in.offset)}
			return c, nil
		}
	}
}

// Verify reads every chunk, checks it against Root, and goes back to the first. It reports false with no error
// if wanted does so before the end, and for a pipe, which could not be read again.
func (r *Reader) Verify(wanted func() bool) (whole bool, _ error) {
	if r.in.isPipe() {
		return false, nil
	}
	rewind := func() { r.in.seek(r.first); r.next = mark{} }
	rewind()
	defer rewind()
	for next, more := (proof.Prefix{}), true; more; {
		if !wanted() {
			return false, nil
		}
		c, err := r.ChunkAt(next)
		if err != nil {
			return false, err
		}
		if c.Verify(r.Root) != nil {
			return false, r.Damaged(c.Prefix)
		}
		next, more = c.Prefix.Next()
	}
	return true, nil
}

// Damaged is the error for a part that is missing, or that fails to verify.
func (r *Reader) Damaged(p proof.Prefix) error {
	return r.explain(damaged(fmt.Sprintf("the keys under %s are not those of its root", p)))
}
