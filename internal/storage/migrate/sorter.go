package migrate

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
)

// sorter groups writes by height, in a file, since a long stall of finality leaves more than fit in memory.
// The file is sorted runs, and is of no use after a restart.
type sorter struct {
	dir      directory
	file     vfs.File
	runBytes int

	mu      sync.Mutex
	pending map[uint64][]byte
	bytes   int // of those
	written int64
	runs    []*sortedRun
}

const sorterName = "diffs.tmp"

// batchHeader comes before the writes that one run has for one height.
type batchHeader struct {
	Height     uint64
	Bytes, Sum uint32
}

type sortedRun struct {
	in   *bufio.Reader
	left int         // batches
	next batchHeader // zero unless it has been read
}

func newSorter(dir directory, runBytes int) (*sorter, error) {
	file, err := dir.fs.Create(dir.join(sorterName), vfs.WriteCategoryUnspecified)
	return &sorter{dir: dir, file: file, runBytes: runBytes, pending: map[uint64][]byte{}}, err
}

// add may be called by many goroutines, until the first take.
func (s *sorter) add(height uint64, w chain.Write) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pending[height] = w.Append(s.pending[height])
	if s.bytes += w.EncodedBytes(); s.bytes < s.runBytes {
		return nil
	}
	return s.writeRun()
}

func (s *sorter) writeRun() error {
	var b []byte
	for _, height := range slices.Sorted(maps.Keys(s.pending)) {
		writes := s.pending[height]
		b, _ = binary.Append(b, binary.BigEndian, batchHeader{height, uint32(len(writes)), crc32.ChecksumIEEE(writes)}) // its size is fixed
		b = append(b, writes...)
	}
	s.runs = append(s.runs, &sortedRun{in: bufio.NewReader(io.NewSectionReader(s.file, s.written, int64(len(b)))), left: len(s.pending)})
	s.pending, s.bytes, s.written = map[uint64][]byte{}, 0, s.written+int64(len(b))
	_, err := s.file.Write(b)
	return err
}

// take returns the encoded writes of each height in turn.
func (s *sorter) take(height uint64) ([]byte, error) {
	writes := s.pending[height]
	delete(s.pending, height)
	for _, r := range s.runs {
		if r.next.Height == 0 && r.left > 0 {
			if err := binary.Read(r.in, binary.BigEndian, &r.next); err != nil {
				return nil, err
			}
			r.left--
		}
		if r.next.Height != height {
			continue
		}
		batch, err := io.ReadAll(io.LimitReader(r.in, int64(r.next.Bytes)))
		if err != nil {
			return nil, err
		} else if crc32.ChecksumIEEE(batch) != r.next.Sum {
			return nil, fmt.Errorf("%s does not read back; nothing is lost, so check the disk and start again", s.dir.join(sorterName))
		}
		writes, r.next = append(writes, batch...), batchHeader{}
	}
	return writes, nil
}

func (s *sorter) remove() error {
	return errors.Join(s.file.Close(), s.dir.fs.Remove(s.dir.join(sorterName)))
}
