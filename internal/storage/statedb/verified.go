package statedb

import (
	"slices"
	"sort"
	"sync"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// Verified is a chunk that has been proved, and laid out as the store keeps it by the same hashing.
// So any number of cores do that work, once, and an import only has to write it down.
type Verified struct {
	*proof.Chunk
	pages   []laidPage // in path order; none if the chunk is too small to have pages of its own
	extents []byte
}

// laidPage is a page whose extent has yet to get its address.
type laidPage struct {
	page
	at   proof.Prefix
	hash chain.Hash
	keys count
}

// layout is a rewriter for one chunk, whose entries lie in order, and so need no list of their own.
type layout struct {
	rewriter
	leaves []proof.Leaf
	starts []int32 // of each one's entry, and the end of the last
}

var (
	layouts = sync.Pool{New: func() any { return new(layout) }}
	// spareExtents are those of chunks that have been imported.
	spareExtents = sync.Pool{New: func() any { return new([]byte) }}
)

// Verify is Chunk.Verify for a chunk that is to be imported.
func Verify(c *proof.Chunk, root chain.Hash) (*Verified, error) {
	return verify(c, root, &defaultLimits)
}

func verify(c *proof.Chunk, root chain.Hash, l *limits) (*Verified, error) {
	v := &Verified{Chunk: c}
	if len(c.Entries) < l.extentBytes/4 || len(c.Siblings) != int(c.Prefix.Len) {
		return v, c.Verify(root)
	}
	return v, c.VerifyWith(root, func(leaves []proof.Leaf) chain.Hash {
		r := layouts.Get().(*layout)
		defer layouts.Put(r)
		r.limits = *l
		v.extents = slices.Grow((*spareExtents.Get().(*[]byte))[:0], len(c.Entries)+len(leaves)*indexedBytes/2)
		r.starts = append(r.starts[:0], 0)
		for start := 0; start < len(c.Entries); {
			_, _, size := splitEntry(c.Entries[start:])
			start += size
			r.starts = append(r.starts, int32(start))
		}
		r.leaves = leaves
		whole := r.layOut(v, 0, len(leaves), c.Prefix)
		r.leaves, r.pieces = nil, emptied(r.pieces[:cap(r.pieces)])
		return whole.hash
	})
}

// layOut appends the pages and extents for a subtree of a chunk. It takes about a page at a time, which keeps its scratch memory small.
func (r *layout) layOut(v *Verified, from, to int, at proof.Prefix) digest {
	if int(r.starts[to]-r.starts[from]) > r.limits.extentBytes && to-from > 1 && at.Len < proof.MaxPrefixBits {
		middle := r.middle(from, to, int(at.Len))
		left, right := r.layOut(v, from, middle, at.Child(0)), r.layOut(v, middle, to, at.Child(1))
		return r.digestOf(r.pair(r.given(&left.hash, left.keys), r.given(&right.hash, right.keys)))
	}
	r.circuit.reset()
	r.groups, r.pieces = r.groups[:0], r.pieces[:0]
	r.layGroups(v.Entries, from, to, at, at.Len)
	r.run()
	return r.digestOf(r.layPages(v, r.groups, at))
}

// middle is the first of some leaves that is in the right half of their subtree.
func (r *layout) middle(from, to, depth int) int {
	leaves, index, shift := r.leaves[from:to], depth>>3, 7-depth&7
	if len(leaves) > 16 {
		return from + sort.Search(len(leaves), func(i int) bool { return leaves[i].Path[index]>>shift&1 == 1 })
	}
	for i := range leaves { // with no branch to mispredict
		to -= int(leaves[i].Path[index] >> shift & 1)
	}
	return to
}

func (r *layout) layGroups(entries []byte, from, to int, at proof.Prefix, pageDepth uint8) {
	own := entries[r.starts[from]:r.starts[to]]
	if !r.limits.isGroup(to-from, len(own), at) {
		middle := r.middle(from, to, int(at.Len))
		r.layGroups(entries, from, middle, at.Child(0), pageDepth)
		r.layGroups(entries, middle, to, at.Child(1), pageDepth)
		return
	}
	r.pieces = append(r.pieces, own)
	r.addGroup(at, r.cellOf(from, to, int(at.Len)), 1, len(own), checksum(own), pageDepth)
}

func (r *layout) cellOf(from, to, depth int) cell {
	switch to - from {
	case 0:
		return cell{}
	case 1:
		return r.given(&r.leaves[from].Hash, one)
	}
	middle := r.middle(from, to, depth)
	return r.pair(r.cellOf(from, middle, depth+1), r.cellOf(middle, to, depth+1))
}

// isGroup reports that so many entries are not to be cut any further.
func (l *limits) isGroup(count, bytes int, at proof.Prefix) bool {
	return at.Len == proof.MaxPrefixBits || count <= l.groupEntries && (count <= 1 || bytes <= l.groupBytes)
}

func (c *circuit) digestOf(x cell) digest {
	c.run()
	return digest{hash: c.hashOf(x), keys: x.keys}
}

func (r *rewriter) layPages(v *Verified, groups []newGroup, at proof.Prefix) cell {
	if n := halve(groups, at, r.limits.extentBytes); n > 0 {
		return r.pair(r.layPages(v, groups[:n], at.Child(0)), r.layPages(v, groups[n:], at.Child(1)))
	}
	p, extents, whole := r.encodePage(nil, v.extents, groups, at, 0)
	v.pages, v.extents = append(v.pages, laidPage{p, at, r.hashOf(whole), whole.keys}), extents
	return r.given(&v.pages[len(v.pages)-1].hash, whole.keys)
}

// withPages returns a version with a chunk's pages, or nil if there are none or they would share a page with other keys.
func (w *writer) withPages(v *version, c *Verified, progress *Progress) (*version, error) {
	if c == nil || len(c.pages) == 0 {
		return nil, nil
	}
	w.collect(false, v.root)
	r := w.newReader(nil)
	defer r.release()
	root, err := (&splicer{w.trees, &r.circuit, c, progress.Highest, v.Supplied == nil}).splice(v.root, proof.Prefix{})
	if root == nil || err != nil {
		return nil, err
	}
	spareExtents.Put(new(c.extents))
	c.pages, c.extents = nil, nil
	next, err := w.conclude(v, w.newPass(v, progress.Highest, nil), root, 0)
	if err == nil {
		next.Importing = progress
	}
	return next, err
}

type splicer struct {
	trees
	*circuit
	chunk    *Verified
	height   uint64
	replaces bool // what is under the chunk's prefix
}

// splice puts the chunk in its place in a subtree. It returns nil if a page above that has keys, or if it may not replace those that are there.
func (s *splicer) splice(n *node, at proof.Prefix) (*node, error) {
	n, err := s.load(n, at.Len)
	switch {
	case err != nil:
		return nil, err
	case at == s.chunk.Prefix && (s.replaces || isEmptyPage(n)):
		address, pages := s.logs[extentLog].append(s.chunk.extents), s.chunk.pages
		return s.subtreeOf(&pages, &address, at), nil
	case at == s.chunk.Prefix || !n.isInner() && !isEmptyPage(n):
		return nil, nil
	}
	child := n.child
	if !n.isInner() {
		child = [2]*node{s.emptyNode(at.Len + 1), s.emptyNode(at.Len + 1)}
	}
	first := pathAt(s.chunk.Prefix.Bits)
	side := first.side(int(at.Len))
	if child[side], err = s.splice(child[side], at.Child(side)); child[side] == nil {
		return nil, err
	}
	return s.hashedInner(s.trees, child[0], child[1], at.Len), nil
}

func isEmptyPage(n *node) bool { return !n.isInner() && n.extentBytes == 0 && n.waiting == 0 }

// subtreeOf uses up the first of some pages, whose extents begin at an address.
func (s *splicer) subtreeOf(pages *[]laidPage, address *uint64, at proof.Prefix) *node {
	laid := (*pages)[0]
	if laid.at != at {
		return s.hashedInner(s.trees, s.subtreeOf(pages, address, at.Child(0)), s.subtreeOf(pages, address, at.Child(1)), at.Len)
	}
	p := slices.Clone(laid.page)
	p.setExtent(*address)
	p.setHeight(s.height)
	*pages, *address = (*pages)[1:], *address+uint64(p.wantExtent().size)
	n := s.newPageNode(p, nil)
	n.hash, n.keys = laid.hash, laid.keys
	return n
}
