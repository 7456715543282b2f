package statedb

import (
	"encoding/binary"
	"unsafe"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/prefetch"
)

// A patch is a node that stands for a page with a few more leaves. Its second child is the page without them, and its
// data is the leaves in path order, and then what each one's bucket has become.
//
// A page is mostly waiting leaves, of which a write needs two or three. So a write makes a new patch, and only about
// every eighth copies the page. Every version stays a pointer. See journal/patched-pages.md.

type patchedBucket struct {
	hash  chain.Hash
	keys  count
	index [2]byte
}

const patchBytesPerLeaf = leafBytes + int(unsafe.Sizeof(patchedBucket{}))

func (n *node) isPatch() bool { return n.child[0] == nil && n.child[1] != nil }

// patch takes a page for one with no leaves.
func (n *node) patch() (base *node, leaves []leaf, buckets []patchedBucket) {
	if !n.isPatch() {
		return n, nil, nil
	}
	end := len(n.data) / patchBytesPerLeaf * leafBytes
	return n.child[1], recordsIn[leaf](n.data[:end]), recordsIn[patchedBucket](n.data[end:])
}

// patching says when a write makes a patch.
type patching uint8

const (
	// noPatches is for a tree that hardly fits, since they take a twelfth more memory.
	noPatches patching = iota
	// shortPatches make the fewest bytes to copy.
	shortPatches
	// longPatches take the least memory beside the head's pages. They are for a branch, which may write to most of those.
	longPatches
)

func (p patching) allows(leaves, pageBytes int) bool {
	size := leaves * patchBytesPerLeaf
	return p != noPatches && 2*size < pageBytes && (p == longPatches || leaves*size < 2*pageBytes)
}

// fullLoad is the load of a page whose waiting values are as large as an extent.
const fullLoad = 200

// loadOf rounds up, so a patch's sum of them is never too low.
func (l *limits) loadOf(valueBytes int) int {
	return (min(valueBytes, 2*l.extentBytes)*fullLoad + l.extentBytes - 1) / l.extentBytes
}

// newPatch is old with some edits, which make so many leaves in the patch, and so many more wait. It is complete after finishPage.
func (t trees) newPatch(old *node, edits []edit, leaves, added int) *node {
	base, earlier, buckets := old.patch()
	n, end := t.newNode(leaves*patchBytesPerLeaf), t.logs[valueLog].end.Load()
	own := n.memoryBytes
	n.child[1], n.totals = base, old.totals
	n.memoryBytes, n.waiting = base.memoryBytes+own, old.waiting+uint32(added)
	_, to, toBuckets := n.patch()
	keep := func(count int) {
		to, toBuckets = to[copy(to, earlier[:count]):], toBuckets[copy(toBuckets, buckets[:count]):]
		earlier, buckets = earlier[count:], buckets[count:]
	}
	for i := range edits {
		if e := &edits[i]; isLast(edits, i) {
			at, replaces := findLeaf(earlier, &e.path)
			if keep(at); replaces {
				earlier, buckets = earlier[1:], buckets[1:]
			}
			to[0] = e.leaf
			binary.LittleEndian.PutUint16(toBuckets[0].index[:], e.bucket)
			to, toBuckets = to[1:], toBuckets[1:]
			if n.load += uint8(t.limits.loadOf(e.size())); e.size() > 0 {
				n.oldest[valueLog] = min(n.oldest[valueLog], e.address(end))
			}
		}
	}
	keep(len(earlier))
	return n
}

// finishPage gives a page or a patch the hashes of its buckets.
func (n *node) finishPage(tiles []tile) {
	if !n.isPatch() {
		copy(page(n.data).buckets(), tiles)
	}
	_, _, buckets := n.patch()
	for i := range buckets {
		b := &buckets[i]
		t := &tiles[binary.LittleEndian.Uint16(b.index[:])]
		b.hash, b.keys = t.hash, t.keys
	}
}

// patchTiles brings the tiles of a node's base up to date.
func (n *node) patchTiles(tiles []tile) {
	_, _, buckets := n.patch()
	for i := range buckets {
		b := &buckets[i]
		t := &tiles[binary.LittleEndian.Uint16(b.index[:])]
		t.hash, t.keys = b.hash, b.keys
	}
}

// fixedPart copies a page or a patch without its waiting leaves.
func (n *node) fixedPart(space *arena) page {
	base, _, _ := n.patch()
	p := page(space.take(page(base.data).fixedBytes(), 1))
	copy(p, base.data)
	n.patchTiles(p.buckets())
	return p
}

// unpatch returns a copy of a page, or of the one that a patch stands for.
func (t trees) unpatch(n *node) *node {
	base, leaves, _ := n.patch()
	whole := t.newPageNode(base.data, leaves)
	whole.hash, whole.keys = n.hash, n.keys
	n.patchTiles(page(whole.data).buckets())
	return whole
}

// guessLeaf is where a path would be among the leaves of a page at some depth, if they were spread evenly.
func guessLeaf(leaves []leaf, depth uint8, bits uint64) int {
	return int(bits << depth >> 32 * uint64(len(leaves)) >> 32)
}

// prefetchFor asks for what a write needs of a page.
func (p page) prefetchFor(waiting uint32, depth uint8, bits uint64) {
	fixed := len(p) - int(waiting)*leafBytes
	leaves := recordsIn[leaf](p[fixed:])
	i := guessLeaf(leaves, depth, bits)
	prefetch.Bytes(p[:fixed])
	prefetch.Bytes(bytesOf(leaves[max(i-4, 0):min(i+5, len(leaves))]))
}

// waitingIn returns the leaves of a page or a patch, at some depth, whose paths begin with first to last.
// It looks at few others, since each is a miss of the processor's cache.
func (n *node) waitingIn(depth uint8, first, last uint64, space *arena) []leaf {
	base, more, _ := n.patch()
	leaves := page(base.data).waiting()
	i := guessLeaf(leaves, depth, first+(last-first)/2)
	for i < len(leaves) && leaves[i].path.bits() < first {
		i++
	}
	for i > 0 && leaves[i-1].path.bits() >= first {
		i--
	}
	leaves, _ = cutLeaves(leaves[i:], last)
	more, _ = cutLeaves(more[leavesBelow(more, first):], last)
	if len(more) == 0 {
		return leaves
	}
	return overlay(recordsIn[leaf](space.take((len(leaves)+len(more))*leafBytes, 1))[:0], leaves, more)
}
