package state

import (
	"errors"
	"fmt"
	"hash/crc32"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/batchhash"
)

const (
	// spillName is never synced, and Open removes it: saved diffs are the only
	// record of a window until it has been applied.
	spillName = "window.spill"
	// A spill is sorted into parts, the subtrees at depth partBits. That is enough for a window
	// some hundreds of times its memory, with an index of 12 KB for each run.
	partBits = 10
	parts    = 1 << partBits
	// tagBytes precede each write in a spill, and give its block.
	tagBytes = 4
	// loadedBytesPerWrite is the memory that a write takes besides its bytes: its
	// place in a window, and its moment in the timelines that wait to be merged.
	loadedBytesPerWrite = windowBytesPerWrite + 40
)

// ErrSpillDamaged is not an ErrCorrupt, which would cost the whole state. The same
// blocks can be given to ApplySpilled again.
var ErrSpillDamaged = errors.New("the file " + spillName + " did not read back as it was written; the state is unharmed, but check the disk")

// spill is a window on disk. It is a sequence of runs, each holding the writes
// of some consecutive blocks sorted by part, so that a subtree's writes are one
// stretch of each run.
type spill struct {
	fs   vfs.FS
	path string
	file vfs.File
	size *atomic.Int64
	runs []*run
}

type run struct {
	offset int64
	first  int // block, counted from the window's first
	edges  [parts + 1]edge
}

// edge is how much of a run lies before a part. The checksum continues from one
// edge to the next, so any stretch of parts can be checked in one go.
type edge struct{ bytes, writes, checksum uint32 }

// stretch is the parts of one subtree.
type stretch struct{ from, to int }

func stretchOf(at position) stretch {
	from := int(at.path[0])<<(partBits-8) | int(at.path[1])>>(16-partBits)
	return stretch{from, from + parts>>at.depth}
}

func (r *run) within(s stretch) (bytes, writes int) {
	from, to := r.edges[s.from], r.edges[s.to]
	return int(to.bytes - from.bytes), int(to.writes - from.writes)
}

// fitting says how many of the leading runs have a stretch that fits in memory
// together. It is at least one.
func fitting(runs []*run, s stretch, memoryBytes int) int {
	for i, r := range runs {
		bytes, writes := r.within(s)
		memoryBytes -= bytes + writes*loadedBytesPerWrite
		if memoryBytes < 0 {
			return max(i, 1)
		}
	}
	return len(runs)
}

func createSpill(fs vfs.FS, dir string, size *atomic.Int64) (*spill, error) {
	s := &spill{fs: fs, path: fs.PathJoin(dir, spillName), size: size}
	var err error
	s.file, err = fs.Create(s.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("spilling a window of blocks: %w", err)
	}
	vfs.RandomReadsOption.Apply(s.file)
	return s, nil
}

func (s *spill) remove() error {
	defer s.size.Store(0)
	return errors.Join(s.file.Close(), s.fs.RemoveAll(s.path))
}

// sorter turns diffs into runs, and keeps its buffers from one to the next.
type sorter struct {
	batch batchhash.Batch
	paths [][32]byte
	out   []byte
}

// sort lays out the diffs of the blocks from first on.
func (s *sorter) sort(diffs []*chain.Diff, first int) (*run, []byte) {
	r := &run{first: first}
	s.hash(diffs)
	s.each(diffs, func(_, part int, write []byte) {
		r.edges[part+1].bytes += uint32(tagBytes + len(write))
		r.edges[part+1].writes++
	})
	var next [parts]uint32
	for part := range parts {
		next[part] = r.edges[part].bytes
		r.edges[part+1].bytes += r.edges[part].bytes
		r.edges[part+1].writes += r.edges[part].writes
	}
	s.out = resized(s.out, int(r.edges[parts].bytes))
	s.each(diffs, func(block, part int, write []byte) {
		le.PutUint32(s.out[next[part]:], uint32(first+block))
		next[part] += uint32(tagBytes + copy(s.out[next[part]+tagBytes:], write))
	})
	for part := range parts {
		from, to := r.edges[part], &r.edges[part+1]
		to.checksum = crc32.Update(from.checksum, castagnoli, s.out[from.bytes:to.bytes])
	}
	return r, s.out
}

func (s *sorter) hash(diffs []*chain.Diff) {
	n := 0
	for _, d := range diffs {
		n += d.Len()
	}
	s.paths, n = resized(s.paths, n), 0
	for _, d := range diffs {
		for w := range d.Writes() {
			s.batch.Add(&s.paths[n], w.Key)
			n++
		}
	}
	s.batch.Flush()
}

// each visits the encoded writes of diffs that have been hashed.
func (s *sorter) each(diffs []*chain.Diff, visit func(block, part int, write []byte)) {
	n := 0
	for block, d := range diffs {
		for rest := d.Bytes(); len(rest) > 0; n++ {
			size := encodedBytes(decodeWrite(rest))
			visit(block, stretchOf(position{path: s.paths[n]}).from, rest[:size])
			rest = rest[size:]
		}
	}
}

func encodedBytes(e entry) int { return chain.WriteOverheadBytes + len(e.key) + len(e.value) }

// resized reuses a buffer whose contents no longer matter. The slack saves
// making another for the next, slightly larger, use.
func resized[T any](s []T, n int) []T {
	if cap(s) < n {
		return make([]T, n, n+n/16)
	}
	return s[:n]
}

// add appends a run. It waits for the disk to take the one before, so that
// unwritten pages never crowd the cache.
func (s *spill) add(r *run, data []byte) error {
	r.offset = s.size.Load()
	s.runs = append(s.runs, r)
	_, err := s.file.Write(data)
	if err == nil {
		_, err = s.file.SyncTo(s.size.Add(int64(len(data))))
	}
	if err != nil {
		return fmt.Errorf("spilling a window of blocks: %w", err)
	}
	return nil
}

// loader brings stretches of a spill back as windows, one at a time.
type loader struct {
	window
	handles []handle
	data    []byte
	batch   batchhash.Batch
}

// load reads a stretch of some runs, without the blocks from end on. In the window that
// it makes, each block's "diff" is all the bytes of its run, and its places point into those.
func (l *loader) load(s *spill, runs []*run, part stretch, end int) error {
	bytes, writes := 0, 0
	for _, r := range runs {
		size, n := r.within(part)
		bytes, writes = bytes+size, writes+n
		if size > 0 {
			_ = s.file.Prefetch(r.offset+int64(r.edges[part.from].bytes), int64(size)) // only a hint
		}
	}
	l.data, l.bytes = resized(l.data, bytes), bytes
	l.diffs = resized(l.diffs, end)
	l.places, l.handles = resized(l.places, writes)[:0], resized(l.handles, writes)[:0]
	clear(l.diffs)
	rest := l.data
	for _, r := range runs {
		size, _ := r.within(part)
		if err := s.read(r, part, rest[:size]); err != nil {
			return err
		}
		l.index(rest[:size], end)
		rest = rest[size:]
	}
	l.batch.Flush()
	for i := range l.places {
		l.handles = append(l.handles, handleOf(&l.places[i].path, i))
	}
	return nil
}

func (l *loader) index(data []byte, end int) {
	for offset := 0; offset < len(data); {
		block, e := le.Uint32(data[offset:]), decodeWrite(data[offset+tagBytes:])
		if int(block) < end {
			l.diffs[block] = data
			l.places = append(l.places, place{block: block, offset: uint32(offset + tagBytes)})
			l.batch.Add((*[32]byte)(&l.places[len(l.places)-1].path), e.key)
		}
		offset += tagBytes + encodedBytes(e)
	}
}

func (s *spill) read(r *run, part stretch, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	from, to := r.edges[part.from], r.edges[part.to]
	n, err := s.file.ReadAt(data, r.offset+int64(from.bytes))
	if err != nil && !isShortRead(err) {
		return fmt.Errorf("reading a spilled window: %w", err)
	}
	if n < len(data) || crc32.Update(from.checksum, castagnoli, data) != to.checksum {
		return withDiskError(ErrSpillDamaged, err)
	}
	return nil
}
