package statedb

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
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

// node is a subtree: an inner node, a page, or a pointer to either in the page log.
// It is never changed once it is in a version. Pages split but never merge, so a position
// that has a node has one in every version that is derived from it.
type node struct {
	child  [2]*node // nil unless it is an inner node
	data   []byte   // the page, or the pointer
	stored bool
	keys   count
	// marked has a bit for each position that has a node, at the next marked depth below; see markEvery.
	marked uint32
	hash   chain.Hash

	oldest      [treeLogs]uint64 // the lowest address that it needs in each log
	extentBytes int64
	waiting     int64 // leaves
	memoryBytes int64
}

func (n *node) isInner() bool { return n.child[0] != nil }

// newInner leaves the hash to its caller.
func newInner(left, right *node, depth uint8) *node {
	n := &node{
		child: [2]*node{left, right}, keys: min(left.keys+right.keys, many), marked: 0b11,
		extentBytes: left.extentBytes + right.extentBytes, waiting: left.waiting + right.waiting,
		memoryBytes: nodeBytes + left.memoryBytes + right.memoryBytes,
	}
	if below := markEvery - 1 - depth%markEvery; below > 0 {
		n.marked = left.marked | right.marked<<(1<<below)
	}
	for i := range n.oldest {
		n.oldest[i] = min(left.oldest[i], right.oldest[i])
	}
	return n
}

// withChildren is an inner node with the same keys, held differently.
func (n *node) withChildren(child [2]*node, depth uint8) *node {
	if child == n.child {
		return n
	}
	next := newInner(child[0], child[1], depth)
	next.hash = n.hash
	return next
}

// newPageNode leaves the hash and the count of keys to its caller.
func newPageNode(p page, valueLogEnd uint64) *node {
	waiting := p.waiting()
	n := &node{
		data: p, oldest: [treeLogs]uint64{noAddress, noAddress, noAddress},
		extentBytes: int64(p.wantExtent().size), waiting: int64(len(waiting)),
		memoryBytes: nodeBytes + int64(len(p)+len(p)/16), // the allocator rounds up
	}
	if n.extentBytes > 0 || n.waiting > 0 {
		n.oldest[extentLog] = p.extent()
	}
	for i := range waiting {
		if waiting[i].size() > 0 {
			n.oldest[valueLog] = min(n.oldest[valueLog], waiting[i].address(valueLogEnd))
		}
	}
	return n
}

func emptyNode(depth uint8) *node {
	p := newPage(0, 1)
	p.buckets()[0].depth = depth
	return newPageNode(p, 0)
}

// store writes a subtree to the page log, and returns what stands for it.
func (d *disk) store(n *node, depth uint8) *node {
	if n.stored {
		return n
	}
	stub := *n
	stub.oldest[pageLog] = min(n.oldest[pageLog], d.logs[pageLog].end.Load())
	record := n.data
	if n.isInner() {
		record = d.encode(make([]byte, 0, 2048), n, depth, depth-depth%recordLevels+recordLevels)
	}
	stub.child, stub.data, stub.stored, stub.memoryBytes = [2]*node{}, make([]byte, pointerBytes), true, nodeBytes+pointerBytes
	d.logs[pageLog].appendRecord(record).put(stub.data)
	return &stub
}

const (
	innerTag  = 0xff // in place of a stored node's count of keys
	stubBytes = pointerBytes + 4 + 8*(treeLogs+2)
)

// encode appends the inner nodes above a depth in preorder, and stores what hangs from them.
func (d *disk) encode(b []byte, n *node, depth, limit uint8) []byte {
	if n.isInner() && depth < limit {
		b = append(append(b, innerTag), n.hash[:]...)
		return d.encode(d.encode(b, n.child[0], depth+1, limit), n.child[1], depth+1, limit)
	}
	n = d.store(n, depth)
	b = append(append(append(b, byte(n.keys)), n.hash[:]...), n.data...)
	b = binary.BigEndian.AppendUint32(b, n.marked)
	for _, word := range [...]uint64{n.oldest[0], n.oldest[1], n.oldest[2], uint64(n.extentBytes), uint64(n.waiting)} {
		b = binary.BigEndian.AppendUint64(b, word)
	}
	return b
}

// decode reads what encode wrote, once that has passed its checksum.
func decode(b []byte, depth uint8) (n *node, rest []byte) {
	tag, hash, b := b[0], chain.Hash(b[1:]), b[1+len(chain.Hash{}):]
	if tag == innerTag {
		left, b := decode(b, depth+1)
		right, b := decode(b, depth+1)
		n = newInner(left, right, depth)
		n.hash = hash
		return n, b
	}
	word := func(i int) uint64 { return binary.BigEndian.Uint64(b[pointerBytes+4+8*i:]) }
	return &node{
		data: bytes.Clone(b[:pointerBytes]), stored: true, keys: count(tag), hash: hash, marked: binary.BigEndian.Uint32(b[pointerBytes:]),
		oldest: [treeLogs]uint64{word(0), word(1), word(2)}, extentBytes: int64(word(3)), waiting: int64(word(4)), memoryBytes: nodeBytes + pointerBytes,
	}, b[stubBytes:]
}

// load returns an inner node or a page.
func (d *disk) load(n *node, depth uint8) (*node, error) {
	if !n.stored {
		return n, nil
	}
	record, err := d.pageRecord(pointerIn(n.data))
	if err != nil {
		return nil, err
	}
	if record[0] == innerTag { // a page starts with the high byte of an address
		loaded, _ := decode(record, depth)
		return loaded, nil
	}
	loaded := newPageNode(record, d.logs[valueLog].end.Load())
	loaded.hash, loaded.keys = n.hash, n.keys
	return loaded, nil
}

// shrink stores the rightmost parts of a subtree until the rest fits some memory, or only the top is left.
func (d *disk) shrink(n *node, depth uint8, bytes int64) *node {
	if n.memoryBytes <= bytes {
		return n
	}
	if !n.isInner() || depth >= d.limits.residentLevels && depth%recordLevels == 0 && bytes < n.memoryBytes/2 {
		return d.store(n, depth)
	}
	right := d.shrink(n.child[1], depth+1, bytes-nodeBytes-n.child[0].memoryBytes)
	left := d.shrink(n.child[0], depth+1, bytes-nodeBytes-right.memoryBytes)
	return n.withChildren([2]*node{left, right}, depth)
}

// indexBytes estimates the memory that a subtree would take if none of it were stored.
func (l *limits) indexBytes(n *node) int64 {
	return l.fixedBytes(n) + n.waiting*int64(leafBytes+leafBytes/16)
}

// fixedBytes is the part of indexBytes that no sweep can lower. Buckets and pages are about two thirds full.
func (l *limits) fixedBytes(n *node) int64 {
	return (n.extentBytes*int64(tileBytes+4)/int64(l.bucketBytes) + n.extentBytes*2*nodeBytes/int64(l.extentBytes)) * 3 / 2
}

// grow loads the leftmost stored parts of a subtree, until it takes about so much more memory.
// What cannot be read stays stored, and the error is returned beside the result.
func (d *disk) grow(n *node, depth uint8, bytes int64, parallel bool) (*node, error) {
	if bytes <= 0 || n.oldest[pageLog] == noAddress {
		return n, nil
	}
	loaded, err := d.load(n, depth)
	if err != nil {
		return n, err
	}
	if !loaded.isInner() {
		return loaded, nil
	}
	bytes -= loaded.memoryBytes - n.memoryBytes
	left, child := loaded.child[0], loaded.child
	var leftHalf errgroup.Group
	var leftErr error
	if all := bytes; parallel && depth < parallelLoadLevels {
		bytes -= max(d.limits.indexBytes(left)-left.memoryBytes, 0)
		if left.oldest[pageLog] == noAddress {
			bytes = all
		}
		leftHalf.Go(func() (err error) {
			child[0], err = d.grow(left, depth+1, all, true)
			return err
		})
	} else {
		child[0], leftErr = d.grow(left, depth+1, bytes, false)
		bytes -= child[0].memoryBytes - left.memoryBytes
	}
	child[1], err = d.grow(child[1], depth+1, bytes, parallel)
	err = cmp.Or(leftHalf.Wait(), leftErr, err)
	return loaded.withChildren(child, depth), err
}
