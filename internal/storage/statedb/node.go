package statedb

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-network/tessel/chain"
)

const (
	nodeBytes = int64(unsafe.Sizeof(node{}))
	// recordLevels of inner nodes share a record when they are stored.
	recordLevels = 4
	// parallelLoadLevels at the top of the tree load their halves side by side.
	parallelLoadLevels = 4
	noAddress          = math.MaxUint64
)

// node is a subtree: an inner node, a page, a pointer to either in the page log, or a patch.
// It is never changed once it is in a version. Pages split but never merge, so a position
// that has a node has one in every version that is derived from it.
type node struct {
	child  [2]*node // the first is nil unless it is an inner node
	data   []byte   // the page, or the pointer
	unit   uint32   // its place in the heap
	marked uint32   // a bit for each position that has a node, at the next marked depth below; see markEvery
	totals
	hash chain.Hash
}

// totals describe a whole subtree.
type totals struct {
	oldest      [treeLogs]uint64 // the lowest address that it needs in each log
	extentBytes int64
	memoryBytes int64
	waiting     uint32 // leaves
	keys        count
	stored      bool  // its top is not in memory
	innerStored bool  // some of its inner nodes are not in memory
	load        uint8 // of a page or a patch; see loadOf
}

func (n *node) isInner() bool { return n.child[0] != nil }

// detached copies a page or a stored node out of the heap.
func (n *node) detached() *node {
	return &node{data: slices.Clone(n.data), totals: n.totals, hash: n.hash}
}

// trees makes nodes in a heap, and moves them between that and the disk.
type trees struct {
	*disk
	heap      *heap
	preloaded []want    // records of the page log, by address
	stretch   *want     // of the page log, with many records that may be wanted; may be nil
	kept      *keptRuns // lists what is taken from the heap; may be nil
	stock     *stock    // nil if several goroutines use it
	scratch   *arena    // for the pages of nodes outside the heap; may be nil
}

// aside is for nodes that no version will have.
func (d *disk) aside() trees { return trees{disk: d} }

// newInner leaves the hash to its caller.
func (t trees) newInner(left, right *node, depth uint8) *node {
	if t.heap != nil && min(left.unit, right.unit) == 0 {
		panic("a node of a version would point outside the heap")
	}
	n := t.newNode(0)
	n.child, n.keys, n.marked = [2]*node{left, right}, min(left.keys+right.keys, many), 0b11
	n.extentBytes, n.waiting = left.extentBytes+right.extentBytes, left.waiting+right.waiting
	n.memoryBytes += left.memoryBytes + right.memoryBytes
	n.innerStored = left.innerStored || right.innerStored
	if below := markEvery - 1 - depth%markEvery; below > 0 {
		n.marked = left.marked | right.marked<<(1<<below)
	}
	for i := range n.oldest {
		n.oldest[i] = min(left.oldest[i], right.oldest[i])
	}
	return n
}

// withChildren is an inner node with the same keys, held differently.
func (t trees) withChildren(n *node, child [2]*node, depth uint8) *node {
	if child == n.child {
		return n
	}
	next := t.newInner(child[0], child[1], depth)
	next.hash = n.hash
	return next
}

// newPageNode copies a page, with more leaves over those that wait. It leaves the hash and the count of keys to its caller.
func (t trees) newPageNode(old page, leaves []leaf) *node {
	waiting, fixed, size := old.waiting(), old.fixedBytes(), len(old)
	for i := range leaves {
		if _, replaces := findLeaf(waiting, &leaves[i].path); !replaces {
			size += leafBytes
		}
	}
	n := t.newNode(size)
	copy(n.data, old[:fixed])
	waiting = overlay(recordsIn[leaf](n.data[fixed:])[:0], waiting, leaves)
	n.oldest, n.extentBytes, n.waiting = [treeLogs]uint64{noAddress, noAddress, noAddress}, int64(old.wantExtent().size), uint32(len(waiting))
	if n.extentBytes > 0 || n.waiting > 0 {
		n.oldest[extentLog] = old.extent()
	}
	oldest, valueBytes, end := uint64(noAddress), 0, t.logs[valueLog].end.Load()
	for i := range waiting {
		if valueBytes += waiting[i].size(); waiting[i].size() > 0 {
			oldest = min(oldest, waiting[i].address(end))
		}
	}
	n.oldest[valueLog], n.load = oldest, uint8(min(t.limits.loadOf(valueBytes), fullLoad+1))
	return n
}

// queued copies a page that needs nothing of the extent log, so that it joins the sweep's queue at the back.
func (d *disk) queued(p page) page {
	p = slices.Clone(p)
	p.setExtent(d.logs[extentLog].end.Load())
	return p
}

func (t trees) emptyNode(depth uint8) *node {
	p := newPage(nil, 0, 1)
	p.buckets()[0].depth = depth
	return t.newPageNode(p, nil)
}

// store writes a subtree to the page log, and returns what stands for it.
func (t trees) store(n *node, depth uint8) *node {
	if !n.stored {
		var space [1 + len(n.hash) + stubBytes]byte
		n, _ = t.decode(t.encode(space[:0], n, depth, depth), depth)
	}
	return n
}

const (
	innerTag  = 0xff // in place of a stored node's count of keys
	stubBytes = pointerBytes + 4 + 4 + 8*(treeLogs+1)
)

// encode appends the inner nodes above a depth in preorder, and stores what hangs from them.
func (d *disk) encode(b []byte, n *node, depth, limit uint8) []byte {
	if n.isInner() && depth < limit {
		return d.encode(d.encode(appendInner(b, n), n.child[0], depth+1, limit), n.child[1], depth+1, limit)
	}
	b = append(append(b, byte(n.keys)), n.hash[:]...)
	oldest := n.oldest
	if n.stored {
		b = append(b, n.data...)
	} else {
		record := n.data
		if n.isPatch() {
			record = d.aside().unpatch(n).data
		}
		if oldest[pageLog] = min(oldest[pageLog], d.logs[pageLog].end.Load()); n.isInner() {
			record = d.encode(make([]byte, 0, 2048), n, depth, depth-depth%recordLevels+recordLevels)
		}
		b = append(b, make([]byte, pointerBytes)...)
		d.logs[pageLog].appendRecord(record).put(b[len(b)-pointerBytes:])
	}
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, n.marked), n.waiting)
	for _, word := range [...]uint64{oldest[0], oldest[1], oldest[2], uint64(n.extentBytes)} {
		b = binary.BigEndian.AppendUint64(b, word)
	}
	return b
}

func appendInner(b []byte, n *node) []byte { return append(append(b, innerTag), n.hash[:]...) }

// decode reads what encode wrote, once that has passed its checksum.
func (t trees) decode(b []byte, depth uint8) (n *node, rest []byte) {
	tag, hash, b := b[0], chain.Hash(b[1:]), b[1+len(chain.Hash{}):]
	if tag == innerTag {
		left, b := t.decode(b, depth+1)
		right, b := t.decode(b, depth+1)
		n = t.newInner(left, right, depth)
		n.hash = hash
		return n, b
	}
	n = t.newNode(pointerBytes)
	n.stored, n.keys, n.hash, rest = true, count(tag), hash, b[stubBytes:]
	b = b[copy(n.data, b):]
	word := func(i int) uint64 { return binary.BigEndian.Uint64(b[8+8*i:]) }
	n.marked, n.waiting = binary.BigEndian.Uint32(b), binary.BigEndian.Uint32(b[4:])
	n.innerStored = n.marked != 0
	n.oldest, n.extentBytes = [treeLogs]uint64{word(0), word(1), word(2)}, int64(word(3))
	return n, rest
}

// load returns an inner node or a page.
func (t trees) load(n *node, depth uint8) (*node, error) {
	if n.isPatch() {
		return t.unpatch(n), nil
	}
	if !n.stored {
		return n, nil
	}
	record, err := t.recordOf(n)
	if err != nil {
		return nil, err
	}
	switch record[0] { // a page starts with the high byte of an address
	case deltaTag:
		return new(replayer).replay(t, n, depth, record)
	case innerTag:
		loaded, _ := t.decode(record, depth)
		return loaded, nil
	}
	loaded := t.newPageNode(record, nil)
	loaded.hash, loaded.keys = n.hash, n.keys
	return loaded, nil
}

func (t trees) recordOf(stored *node) ([]byte, error) {
	if record := t.preloadedRecord(pointerIn(stored.data)); record != nil {
		return record, nil
	}
	return t.pageRecord(pointerIn(stored.data))
}

// preload reads, in one batch, the records of those of some nodes that are stored. If that fails, load will say why.
func (t trees) preload(nodes []*node, space *arena) trees {
	var wants []want
	for i, n := range nodes {
		if n.stored && (i == 0 || n != nodes[i-1]) && !t.inStretch(pointerIn(n.data)) {
			wants = append(wants, want{at: pointerIn(n.data).At, size: int(pointerIn(n.data).Size)})
		}
	}
	byAddress := func(a, b want) int { return cmp.Compare(a.at, b.at) }
	if slices.SortFunc(wants, byAddress); len(wants) > 0 && t.readAll(pageLog, wants, space) == nil {
		t.preloaded = append(wants, t.preloaded...)
		slices.SortFunc(t.preloaded, byAddress)
	}
	return t
}

// maxStretchBytes is more than enough for a disk's sequential rate.
const maxStretchBytes = 2 << 20

// readAhead reads all of a stored subtree at once, if it lies together, as a checkpoint leaves it, and is not part of
// one that has been read so. It takes all of some space. If it fails, load will say why.
func (t trees) readAhead(n *node, space *arena) trees {
	top := pointerIn(n.data)
	start, end := n.oldest[pageLog], top.At+uint64(top.Size)
	if t.stretch != nil || start >= top.At || end-start > uint64(min(2*t.limits.indexBytes(n.totals), maxStretchBytes)) {
		return t
	}
	space.reset()
	wants := []want{{at: start, size: int(end - start)}}
	if file, err := t.logs[pageLog].find(top.At); err == nil && file.start <= start {
		if t.stretch = &wants[0]; t.readAll(pageLog, wants, space) != nil {
			t.stretch = new(want) // or each part would meet the bad sector again, and a disk may take seconds over that
		}
	}
	return t
}

func (t trees) inStretch(p pointer) bool {
	return t.stretch != nil && t.stretch.at <= p.At && p.At+uint64(p.Size) <= t.stretch.at+uint64(t.stretch.size)
}

func (t trees) preloadedRecord(p pointer) []byte {
	if t.inStretch(p) {
		if record := t.stretch.data[p.At-t.stretch.at:][:p.Size]; checksum(record) == p.Sum {
			return record
		}
	}
	i, found := slices.BinarySearchFunc(t.preloaded, p.At, func(w want, at uint64) int { return cmp.Compare(w.at, at) })
	if found && checksum(t.preloaded[i].data) == p.Sum {
		return t.preloaded[i].data
	}
	return nil
}

// appendBelow appends what hangs from the first levels of a subtree.
func appendBelow(list []*node, n *node, levels int) []*node {
	if levels == 0 || !n.isInner() {
		return append(list, n)
	}
	return appendBelow(appendBelow(list, n.child[0], levels-1), n.child[1], levels-1)
}

// storePages is shrink for pages alone. They are most of the memory, and a write to one then takes only one more read.
func (t trees) storePages(n *node, depth uint8, bytes int64) *node {
	switch {
	case n.memoryBytes <= max(bytes, stubMemoryBytes):
		return n
	case !n.isInner():
		return t.store(n, depth)
	}
	return t.rightFirst(n, depth, bytes, t.storePages)
}

// stubMemoryBytes are those of a stored node.
const stubMemoryBytes = 2 * nodeBytes

// shrink stores the rightmost parts of a subtree until the rest fits some memory, or only the top is left.
func (t trees) shrink(n *node, depth uint8, bytes int64) *node {
	if n.memoryBytes <= bytes {
		return n
	}
	if !n.isInner() || depth >= t.limits.residentLevels && depth%recordLevels == 0 && bytes < n.memoryBytes/2 {
		return t.store(n, depth)
	}
	return t.rightFirst(n, depth, bytes, t.shrink)
}

// rightFirst fits an inner node into some memory.
func (t trees) rightFirst(n *node, depth uint8, bytes int64, fit func(*node, uint8, int64) *node) *node {
	right := fit(n.child[1], depth+1, bytes-nodeBytes-n.child[0].memoryBytes)
	left := fit(n.child[0], depth+1, bytes-nodeBytes-right.memoryBytes)
	return t.withChildren(n, [2]*node{left, right}, depth)
}

// indexBytes estimates the memory that a subtree would take if none of it were stored.
func (l *limits) indexBytes(n totals) int64 {
	return l.fixedBytes(n) + int64(n.waiting)*int64(leafBytes)
}

// fixedBytes is the part of indexBytes that no sweep can lower.
func (l *limits) fixedBytes(n totals) int64 {
	if n.oldest[pageLog] == noAddress {
		return n.memoryBytes - int64(n.waiting)*int64(leafBytes)
	}
	// Buckets and pages are about two thirds full.
	return (n.extentBytes*int64(indexedBytes)/int64(l.bucketBytes) + n.extentBytes*(5*nodeBytes/2)/int64(l.extentBytes)) * 3 / 2
}

// skeletonBytes estimates the memory that a subtree would take if its pages were stored, and nothing else.
func (l *limits) skeletonBytes(n totals) int64 {
	return min(n.extentBytes*(nodeBytes+stubMemoryBytes)/int64(l.extentBytes)*3/2, l.indexBytes(n))
}

// growth says how a tree is loaded.
type growth struct{ innerOnly, parallel bool }

func (g growth) isDone(n *node) bool {
	return n.oldest[pageLog] == noAddress || g.innerOnly && !n.innerStored
}

// grow loads the leftmost stored parts of a subtree, until it takes about so much more memory.
// What cannot be read stays stored, and the error is returned beside the result.
func (t trees) grow(n *node, depth uint8, bytes int64, g growth) (*node, error) {
	if bytes <= 0 || g.isDone(n) {
		return n, nil
	}
	if n.stored && depth%recordLevels == 0 && !g.innerOnly && bytes >= t.limits.indexBytes(n.totals) {
		r := t.newReader(nil)
		defer r.release()
		t = t.readAhead(n, &r.space)
	}
	loaded, err := t.load(n, depth)
	if err != nil {
		return n, err
	}
	if !loaded.isInner() {
		return loaded, nil
	}
	if depth%recordLevels == 0 {
		r := t.newReader(nil)
		defer r.release()
		t = t.preload(slices.DeleteFunc(appendBelow(nil, loaded, recordLevels), g.isDone), &r.space)
	}
	bytes -= loaded.memoryBytes - n.memoryBytes
	left, child := loaded.child[0], loaded.child
	var leftHalf errgroup.Group
	var leftErr error
	if all := bytes; g.parallel && depth < parallelLoadLevels {
		leftBytes := t.limits.indexBytes(left.totals)
		if g.innerOnly {
			leftBytes = t.limits.skeletonBytes(left.totals)
		}
		if !g.isDone(left) {
			bytes -= max(leftBytes-left.memoryBytes, 0)
		}
		leftHalf.Go(func() (err error) {
			child[0], err = t.grow(left, depth+1, all, g)
			return err
		})
	} else {
		child[0], leftErr = t.grow(left, depth+1, bytes, g)
		bytes -= child[0].memoryBytes - left.memoryBytes
	}
	child[1], err = t.grow(child[1], depth+1, bytes, g)
	err = cmp.Or(leftHalf.Wait(), leftErr, err)
	return t.withChildren(loaded, child, depth), err
}
