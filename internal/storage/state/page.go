package state

import (
	"bytes"
	"encoding/binary"
	"unsafe"

	"github.com/tessel-network/tessel/chain"
)

const (
	// pageBits is how many levels of the binary tree a page spans. A change
	// copies the page and hashes all its levels, so more would cost the tip
	// time, and fewer would cost memory.
	pageBits  = 4
	pageSlots = 1 << pageBits

	refBytes       = 3 + 32 + 8 + 8 + 4 // on disk
	refMemoryBytes = 64
)

// population is the number of keys in a subtree, as far as hashing needs to know it.
type population uint8

const (
	none population = iota
	one
	many
)

func (p population) plus(q population) population { return min(p+q, many) }

// ref stands for a subtree: a bucket of entries, or a page of further refs.
type ref struct {
	hash   chain.Hash
	first  *ref    // of the page's refs, if they are held in memory
	at     address // otherwise its record, or the bucket's newest; zero for an empty bucket
	undo   link    // the newest undo record of a block that wrote to the subtree
	epoch  epoch   // of the oldest record that the subtree needs
	depth  uint8
	keys   population
	isPage bool
	count  uint8 // of the refs at first, and hasQuarters
}

// emptyTree is a page over two empty buckets. So the root is a page at every
// height, and only refs within a page ever change their kind.
func emptyTree() ref {
	half := ref{depth: 1, epoch: noEpoch}
	root := ref{isPage: true, epoch: noEpoch}
	root.hold(page{half, half})
	return root
}

// page is the refs that tile a subtree, from left to right. They lie 1 to
// pageBits levels below it, and only those at the bottom can be pages. Once a
// version of the tree holds a page, it never changes.
type page []ref

// held returns the ref's page if it is in memory, and otherwise nil. A slice
// in the ref would push it past one cache line.
func (r *ref) held() page { return unsafe.Slice(r.first, r.count&^hasQuarters) }

func (r *ref) hold(p page) { r.first, r.count = unsafe.SliceData(p), uint8(len(p)) }

// slots is how many of a page's slots a ref covers.
func (r *ref) slots() int { return 1 << (-r.depth % pageBits) }

// halves splits two or more refs that tile a subtree between its children.
func halves(refs []ref, depth int) (left, right []ref) {
	n, want := 0, pageSlots/2>>(depth%pageBits)
	if len(refs) == 2*want {
		return refs[:want], refs[want:]
	}
	for ; want > 0; n++ {
		want -= refs[n].slots()
	}
	return refs[:n], refs[n:]
}

// refAlong finds the one that a path leads to among refs that tile a subtree.
func refAlong(refs []ref, depth int, path *chain.Hash) *ref {
	if len(refs) == 1 {
		return &refs[0]
	}
	slot := bitsAt(path, depth, pageBits-depth%pageBits)
	if len(refs) == pageSlots {
		return &refs[slot]
	}
	for ; slot >= refs[0].slots(); refs = refs[1:] {
		slot -= refs[0].slots()
	}
	return &refs[0]
}

func appendRef(b []byte, r *ref) []byte {
	isPage := byte(0)
	if r.isPage {
		isPage = 1
	}
	b = append(append(b, r.depth, byte(r.keys), isPage), r.hash[:]...)
	return le.AppendUint32(le.AppendUint64(le.AppendUint64(b, uint64(r.at)), uint64(r.undo)), uint32(r.epoch))
}

func decodeRef(b []byte) ref {
	return ref{
		depth: b[0], keys: population(b[1]), isPage: b[2] == 1, hash: chain.Hash(b[3:]),
		at: address(le.Uint64(b[35:])), undo: link(le.Uint64(b[43:])), epoch: epoch(le.Uint32(b[51:])),
	}
}

func (p page) encode(out *records) address {
	out.begin()
	for i := range p {
		out.b = appendRef(out.b, &p[i])
	}
	return out.end()
}

func decodePage(b []byte) page {
	p := make(page, 0, len(b)/refBytes)
	for ; len(b) > 0; b = b[refBytes:] {
		p = append(p, decodeRef(b))
	}
	return p
}

// open returns the refs of a page, from memory or from the log.
func (r *ref) open(tree *log, space *scratch) ([]ref, error) {
	if r.first != nil {
		return r.held(), nil
	}
	b, err := tree.read(r.at, space)
	if err != nil {
		return nil, err
	}
	p := decodePage(b)
	tree.saved.locate(r.at, p)
	return p, nil
}

// bucketAlong finds the bucket that a path leads to in a subtree.
func bucketAlong(tree *log, r *ref, path *chain.Hash, space *scratch) (*ref, error) {
	for r.isPage {
		refs, err := r.open(tree, space)
		if err != nil {
			return nil, err
		}
		r = refAlong(refs, int(r.depth), path)
	}
	return r, nil
}

// position names a subtree. The path's bits from depth on are zero.
type position struct {
	path  chain.Hash
	depth int
}

const maxPositionDepth = 255

// positionOf is the subtree at a depth that a path leads through.
func positionOf(path chain.Hash, depth int) position {
	path[depth>>3] &^= 0xff >> (depth & 7)
	clear(path[depth>>3+1:])
	return position{path, depth}
}

// overlaps reports whether one of two subtrees lies within the other.
func (p position) overlaps(q position) bool {
	if p.depth > q.depth {
		p, q = q, p
	}
	return p.holds(&q.path)
}

func (p position) child(side int) position {
	p.path[p.depth>>3] |= byte(side) << (7 - p.depth&7)
	p.depth++
	return p
}

// slot is the position of one of the slots of the page at p.
func (p position) slot(slot int) position {
	for bit := pageBits - 1; bit >= 0; bit-- {
		p = p.child(slot >> bit & 1)
	}
	return p
}

func (p position) holds(path *chain.Hash) bool {
	whole := p.depth >> 3
	return bytes.Equal(p.path[:whole], path[:whole]) && (p.path[whole]^path[whole])>>(8-p.depth&7) == 0
}

// bitsAt returns up to 8 bits of a path. Nothing lies deep enough to run off
// its end, short of a near collision in SHA-256.
func bitsAt(path *chain.Hash, depth, n int) int {
	return int(binary.BigEndian.Uint16(path[depth>>3:])<<(depth&7)) >> (16 - n)
}
