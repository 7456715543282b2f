package statedb

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/tessel-network/tessel/internal/util/hugepages"
)

// heap holds the nodes and pages of versions, where Go's collector does not look. They fill most of the memory, and
// a block copies 15 MB of them, so that collector would trace them all every few blocks. This one does the same
// in a twentieth of the time, since it knows that they are trees. See journal/swept-state.md.
//
// Invariants: a node in the heap points only to nodes in the heap. Whoever reads one holds a pin on
// its tree, or the lock on changes. The nil heap is Go's own, and is for nodes that no version will have.
type heap struct {
	slabBits int // a slab has 1<<slabBits units, each the size of a node

	mu    sync.Mutex
	slabs []slab
	swept int // the free runs of these slabs have been listed
	// free lists runs by their length. The last list has all the longer ones too.
	free [longRun + 1][]run
	// filled has a bit for each list that is not empty.
	filled [longRun/64 + 1]uint64

	liveUnits, newUnits int64 // at the last collection, and since
	liveBytes           atomic.Int64
}

type slab struct {
	bytes  []byte // nil once it has been given back
	marked []uint64
}

type run struct{ unit, length uint32 }

const (
	longRun = 255
	// A page has at most 64 empty buckets for each full one, and few full ones fit an extent, so it is under 100 KiB.
	minSlabBits, maxSlabBits = 11, 16
)

func newHeap(budgetBytes int64) *heap {
	// Slab 0 is never used, so that unit 0 can mean Go's heap.
	return &heap{slabBits: min(max(bits.Len64(uint64(budgetBytes/nodeBytes/64)), minSlabBits), maxSlabBits), slabs: make([]slab, 1)}
}

func unitsFor(dataBytes int) uint32 { return uint32((2*nodeBytes - 1 + int64(dataBytes)) / nodeBytes) }

// newNode returns a node with room for some data, which may have anything in it.
func (t trees) newNode(dataBytes int) *node {
	length := unitsFor(dataBytes)
	if t.heap == nil {
		return &node{data: make([]byte, dataBytes), totals: totals{memoryBytes: int64(length) * nodeBytes}}
	}
	from := t.stock
	if from == nil || dataBytes > 0 {
		from = &stock{}
		from.fill(t.heap, length, length)
	} else if len(from.bytes) == 0 {
		from.fill(t.heap, minStock, maxStock)
	}
	b := from.bytes
	clear(b[:nodeBytes]) // as bytes, since Go's collector looks at any pointer that is overwritten
	n := (*node)(unsafe.Pointer(&b[0]))
	if n.unit, n.memoryBytes = from.unit, int64(length)*nodeBytes; dataBytes > 0 {
		n.data = b[nodeBytes:][:dataBytes:dataBytes]
	}
	from.unit, from.bytes = from.unit+length, b[n.memoryBytes:]
	return n
}

// stock is room for a few inner nodes, so that a task need not take the heap's lock for each. A collection voids it.
type stock struct {
	unit  uint32
	bytes []byte
}

const minStock, maxStock = 4, 16

func (s *stock) fill(h *heap, least, most uint32) {
	h.mu.Lock()
	defer h.mu.Unlock()
	r := h.take(least, most)
	s.unit, s.bytes = r.unit, h.slabs[r.unit>>h.slabBits].bytes[int64(r.unit&(1<<h.slabBits-1))*nodeBytes:][:int64(r.length)*nodeBytes]
}

// take uses the shortest run that will do. Later slabs are used only when the earlier have none, and so they empty.
func (h *heap) take(least, most uint32) run {
	if least > 1<<h.slabBits {
		panic("a page is larger than a slab")
	}
	for {
		list := nextBit(h.filled[:], int(min(least, longRun)), 0)
		if list > longRun {
			h.sweepNext()
			continue
		}
		last := len(h.free[list]) - 1
		r := h.free[list][last]
		if h.free[list] = h.free[list][:last]; last == 0 {
			h.filled[list/64] &^= 1 << (list % 64)
		}
		if length := min(r.length, most); length >= least {
			h.addFree(run{r.unit + length, r.length - length})
			h.newUnits += int64(length)
			return run{r.unit, length}
		}
	}
}

func (h *heap) addFree(r run) {
	if list := min(r.length, longRun); list > 0 {
		h.free[list] = append(h.free[list], r)
		h.filled[list/64] |= 1 << (list % 64)
	}
}

// nextBit finds the first bit from one on that differs from those of skip, or returns the number of bits.
func nextBit(words []uint64, from int, skip uint64) int {
	for ; from < 64*len(words); from = from&^63 + 64 {
		if rest := (words[from/64] ^ skip) >> (from % 64); rest != 0 {
			return from + bits.TrailingZeros64(rest)
		}
	}
	return 64 * len(words)
}

// sweepNext lists the free runs of one more slab, or of a new one.
func (h *heap) sweepNext() {
	units := 1 << h.slabBits
	if h.swept == len(h.slabs) {
		i := 1 + slices.IndexFunc(h.slabs[1:], func(s slab) bool { return s.bytes == nil })
		if i == 0 {
			i, h.slabs, h.swept = len(h.slabs), append(h.slabs, slab{}), h.swept+1
		}
		h.slabs[i] = slab{make([]byte, int64(units)*nodeBytes), make([]uint64, units/64)}
		hugepages.Advise(h.slabs[i].bytes)
		h.addFree(run{uint32(i * units), uint32(units)})
		return
	}
	for start, end := range h.slabs[h.swept].freeRuns {
		h.addFree(run{uint32(h.swept*units + start), uint32(end - start)})
	}
	h.swept++
}

// isDue allows from an eighth of the live bytes to all of them again in garbage, as far as there is room.
func (h *heap) isDue(roomBytes int64) bool {
	return h.newUnits > min(max(roomBytes/nodeBytes-h.liveUnits, h.liveUnits/8), h.liveUnits)
}

// collect frees all but some trees. Nothing may be allocated meanwhile.
func (h *heap) collect(roots []*node) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for i := range h.free {
		h.free[i] = h.free[i][:0]
	}
	for _, s := range h.slabs {
		clear(s.marked)
	}
	spare := h.newUnits + h.newUnits/2
	h.filled, h.swept, h.liveUnits, h.newUnits = [len(h.filled)]uint64{}, 0, 0, 0
	for stack := slices.Clone(roots); len(stack) > 0; {
		// It loads from many nodes before it looks at any, so that the waits for memory overlap.
		var batch [128]*node
		var units [len(batch)]uint32
		count := copy(batch[:], stack[max(len(stack)-len(batch), 0):])
		stack = stack[:len(stack)-count]
		for i, n := range batch[:count] {
			units[i] = n.unit
		}
		for i, n := range batch[:count] {
			if h.mark(units[i], unitsFor(len(n.data))) && n.isInner() {
				stack = append(stack, n.child[0], n.child[1])
			}
		}
	}
	h.liveBytes.Store(h.liveUnits * nodeBytes)
	if poisonFreed {
		h.poison()
	}

	wanted := h.liveUnits + spare
	for i, s := range h.slabs {
		if wanted < 0 && nextBit(s.marked, 0, 0) == 64*len(s.marked) {
			h.slabs[i] = slab{}
		}
		wanted -= int64(64 * len(s.marked))
	}
}

// poisonFreed is for tests, as the race detector cannot see a node being read after it has been freed.
var poisonFreed bool

func (h *heap) poison() {
	for _, s := range h.slabs {
		for start, end := range s.freeRuns {
			clear(s.bytes[int64(start)*nodeBytes : int64(end)*nodeBytes])
		}
	}
}

func (s slab) freeRuns(yield func(start, end int) bool) {
	for start, end := 0, 0; end < 64*len(s.marked); {
		start = nextBit(s.marked, end, ^uint64(0))
		if end = nextBit(s.marked, start, 0); !yield(start, end) {
			return
		}
	}
}

// mark says whether a node had not been marked yet.
func (h *heap) mark(unit, length uint32) bool {
	marked, at := h.slabs[unit>>h.slabBits].marked, unit&(1<<h.slabBits-1)
	if marked[at/64]>>(at%64)&1 == 1 {
		return false
	}
	h.liveUnits += int64(length)
	for end := at + length; at < end; at = at&^63 + 64 {
		marked[at/64] |= (1<<(end-at) - 1) << (at % 64)
	}
	return true
}

func (h *heap) bytes() (total int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, s := range h.slabs {
		total += int64(len(s.bytes))
	}
	return total
}
