package state

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/batchhash"
)

// windowBytesPerWrite is the memory that a window takes besides its diffs.
const windowBytesPerWrite = 40 + 8

// window is the writes of consecutive blocks, indexed by path.
type window struct {
	diffs  [][]byte
	bytes  int
	places []place // in block order
}

// place finds one write in a window.
type place struct {
	path          chain.Hash
	block, offset uint32
}

// handle is the first 32 bits of a write's path, followed by its index in places. So
// handles sort by path, except where those bits are equal, and then by block.
type handle uint64

const handleBits = 32

func handleOf(path *chain.Hash, index int) handle {
	return handle(binary.BigEndian.Uint32(path[:]))<<handleBits | handle(index)
}

func (h handle) bitsAt(depth, n int) int { return int(h << depth >> (64 - n)) }

func (w *window) placeOf(h handle) *place { return &w.places[uint32(h)] }

// write is one write, decoded.
type write struct {
	path  chain.Hash
	block int32
	entry
}

// newWindow indexes diffs, of which diff i has counts[i] writes.
func newWindow(diffs [][]byte, counts []int, workers int) (*window, []handle) {
	w, total := &window{diffs: diffs}, 0
	for i, diff := range diffs {
		w.bytes += len(diff)
		total += counts[i]
	}
	w.places = make([]place, total)
	handles := make([]handle, total)
	var wg sync.WaitGroup
	from, first, next := 0, 0, 0
	for i := range diffs {
		next += counts[i]
		if i == len(diffs)-1 {
			w.index(handles, from, i+1, first)
		} else if next-first > max(total/workers, 4096) {
			blocks, place := from, first
			wg.Go(func() { w.index(handles, blocks, i+1, place) })
			from, first = i+1, next
		}
	}
	wg.Wait()
	return w, handles
}

// index fills in the places and handles of some blocks, from the first on.
func (w *window) index(handles []handle, from, to, first int) {
	var batch batchhash.Batch
	next := first
	for block := from; block < to; block++ {
		offset := 0
		for change := range chain.WritesOf(w.diffs[block]) {
			p := &w.places[next]
			p.block, p.offset = uint32(block), uint32(offset)
			batch.Add((*[32]byte)(&p.path), change.Key)
			offset += chain.WriteOverheadBytes + len(change.Key) + len(change.Value)
			next++
		}
	}
	batch.Flush()
	for i := first; i < next; i++ {
		handles[i] = handleOf(&w.places[i].path, i)
	}
}

// partition moves the handles that turn left at a depth to the front.
func partition(handles []handle, depth int) (left, right []handle) {
	n := 0
	for i, h := range handles {
		handles[i], handles[n] = handles[n], h
		n += 1 - h.bitsAt(depth, 1)
	}
	return handles[:n], handles[n:]
}

// gather returns the writes that handles stand for, by path and then by block.
func (w *window) gather(writes []write, handles []handle) []write {
	slices.Sort(handles)
	writes = slices.Grow(writes[:0], len(handles))[:len(handles)]
	// Both loops miss the cache on every iteration. Being short and free of
	// branches, they have many misses in flight at once.
	for i, h := range handles {
		p := w.placeOf(h)
		writes[i].path = p.path
		writes[i].block = int32(p.block)
		writes[i].key = w.diffs[p.block][p.offset:]
	}
	for i := range writes {
		writes[i].entry = decodeWrite(writes[i].key)
	}
	for i := 1; i < len(handles); i++ {
		if handles[i]>>handleBits == handles[i-1]>>handleBits && writes[i].path != writes[i-1].path {
			sortWrites(writes)
			break
		}
	}
	return writes
}

// decodeWrite reads a write of a diff that is known to be well formed.
func decodeWrite(b []byte) (e entry) {
	keyLen, valueLen := int(binary.BigEndian.Uint16(b)), int(binary.BigEndian.Uint32(b[2:]))
	b = b[chain.WriteOverheadBytes:]
	e.key = b[:keyLen]
	if valueLen > 0 {
		e.value = b[keyLen:][:valueLen]
	}
	return e
}

func sortWrites(writes []write) {
	slices.SortStableFunc(writes, func(a, b write) int { return bytes.Compare(a.path[:], b.path[:]) })
}
