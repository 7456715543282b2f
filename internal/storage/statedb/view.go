package statedb

import (
	"bytes"
	"fmt"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// View is the state at one block, whatever happens to the head or to finality meanwhile.
// Any number of goroutines may read it.
type View struct {
	Block chain.Ref
	Root  chain.Hash
	// InSteps lets Prove and Export fail with ErrUnfinished, for a caller whose time is limited. The view is then for one goroutine.
	InSteps bool
	// Waiter is for Get, and for Prove unless that has to work out the past. So little is left to compute after a wait.
	Waiter Waiter

	store *Store // nil once closed
	tree  *node  // of the version that it looks back from
	from  *version
	past  past
	links links
	pin   *pin
	read  *longRead // nil before the first read in steps
}

// View opens the state at a height from Oldest to Head. Until it is closed, the
// files and the pages that it needs cannot be given back.
func (s *Store) View(height uint64) (*View, error) {
	from, pin, err := s.versions.retain(height)
	if err != nil {
		return nil, err
	}
	v, err := s.lookBack(from, height)
	if err != nil {
		s.versions.release(pin)
		return nil, s.versions.note(err)
	}
	v.pin = pin
	return v, nil
}

// lookBack returns a view that holds no pin.
func (s *Store) lookBack(from *version, height uint64) (*View, error) {
	v := &View{Block: from.Block, Root: from.root.hash, store: s, tree: from.root, from: from, links: from.History.Links}
	if height >= from.Block.Height {
		return v, nil
	}
	r, err := s.disk.recordAfter(from, height)
	if err != nil {
		return nil, err
	}
	v.Block, v.Root = r.parent(height)
	v.links = r.links()
	v.past, err = s.summaries.wayBack(from.Block.Height, from.History.Links, height, spanLevels)
	return v, err
}

// Close releases the view.
func (v *View) Close() {
	if v.store != nil {
		v.store.versions.release(v.pin)
		v.store, v.tree = nil, nil
	}
}

// Get returns a key's value, or nil if it is absent.
func (v *View) Get(key []byte) ([]byte, error) {
	r := v.store.disk.newReader(v.past)
	defer r.release()
	r.space.waiter = v.Waiter
	entries, err := r.candidates(v.tree, 0, pathOf(key))
	if err != nil {
		return nil, v.store.versions.noteAt(err, v.Block.Height)
	}
	for w := range chain.WritesOf(entries) {
		if bytes.Equal(w.Key, key) {
			return bytes.Clone(w.Value), nil
		}
	}
	return nil, nil
}

// candidates returns a few entries, among which is that of a path if it has one.
func (r *reader) candidates(n *node, depth uint8, p *path) (_ []byte, err error) {
	for ; ; n, depth = n.child[p.side(int(depth))], depth+1 {
		if n.stored {
			if n, err = r.load(n, depth); err != nil {
				return nil, err
			}
		}
		if !n.isInner() {
			break
		}
	}
	base, _, _ := n.patch()
	pg, waiting := page(base.data), n.waitingIn(depth, p.bits(), p.bits(), &r.space)
	i, waits := findLeaf(waiting, p)
	for _, u := range r.past {
		if !waits && u.To >= pg.height() {
			break
		}
		if l, err := r.lookUp(u.Leaves, p); err != nil {
			return nil, err
		} else if l != nil {
			return r.entryOf(l)
		}
	}
	if waits {
		return r.entryOf(&waiting[i])
	}
	i, first := tileAlong(pg.buckets(), p.bits()&^lastOf(0, depth), p.bits())
	b, err := r.readBucket(pg, i, nil)
	if err != nil {
		return nil, lostAt(err, first)
	}
	i, _ = tileAlong(b.groups, first, p.bits())
	entries, err := r.group(&b, i)
	return entries, lostAt(err, first)
}

// Prove is Get with an encoded ICS-23 proof, for proof.Verify.
func (v *View) Prove(key []byte) (value, encoded []byte, err error) {
	r := v.store.disk.newReader(v.past)
	defer r.release()
	if len(v.past) == 0 {
		r.space.waiter = v.Waiter
	}
	p := pathOf(key)
	r.view, r.step = v, v.step(proof.Prefix{Bits: p.bits(), Len: proof.MaxPrefixBits})
	root := r.root(v.tree)
	var found [2]*neighbour
	found[0] = r.nearest(root, p, 0, true, make([]cell, 0, 48))
	present := found[0] != nil && bytes.Equal(found[0].key, key)
	if !present {
		found[1] = r.nearest(root, p, 1, true, make([]cell, 0, 48))
	}
	if err := r.finish(); err != nil {
		return nil, nil, v.store.versions.noteAt(err, v.Block.Height)
	}
	if present {
		encoded, err = proof.Presence(r.branchOf(found[0]))
		return bytes.Clone(found[0].value), encoded, err
	}
	encoded, err = proof.Absence(key, r.branchOf(found[0]), r.branchOf(found[1]))
	return nil, encoded, err
}

// neighbour is a key near another, with the siblings of its path from the root down.
type neighbour struct {
	key, value []byte
	siblings   []cell
}

func (r *reader) branchOf(n *neighbour) *proof.Branch {
	if n == nil {
		return nil
	}
	b := &proof.Branch{Key: n.key, Value: n.value, Siblings: make([]chain.Hash, len(n.siblings))}
	for i, c := range n.siblings {
		b.Siblings[i] = r.hashOf(c)
	}
	return b
}

// nearest finds the key of a subtree that is at a path, or next to it on the left (0) or right (1).
// If the path does not lead through the subtree, all of the subtree is on that side.
func (r *reader) nearest(c cell, p *path, side int, through bool, siblings []cell) *neighbour {
	switch c = r.open(c); c.keys {
	case none:
		return nil
	case one:
		raw, err := r.partOf(c).bytes, error(nil)
		if raw == nil {
			raw, err = r.entryOf(&r.partOf(c).leaves[0])
		}
		if r.failed(err) {
			return nil
		}
		key, value, _ := splitEntry(raw)
		if through && pathOf(key).compare(p) == 1-2*side {
			return nil
		}
		return &neighbour{key, value, siblings}
	}
	half, near := r.halves[c.gate], 1-side
	if through {
		near = p.side(len(siblings))
	}
	if n := r.nearest(half[near], p, side, through, append(siblings, half[1-near])); n != nil || near == side {
		return n
	}
	return r.nearest(half[side], p, side, false, append(siblings, half[near]))
}

// Export returns the chunk for a prefix or, if that would have more than maxBytes of entries, for its largest
// leftmost part that does not. A chunk of one entry, or of the longest prefix, may have more.
func (v *View) Export(prefix proof.Prefix, maxBytes int) (*proof.Chunk, error) {
	if !prefix.Valid() {
		return nil, fmt.Errorf("malformed prefix %s", prefix)
	}
	cutters := &v.store.cutters
	r := v.store.disk.reuse(cutters.take(), v.past)
	defer cutters.put(r, v.store.writer.budget.cutterBytes())
	r.view, r.step = v, v.step(prefix)
	e := exporter{reader: r, prefix: prefix, maxBytes: min(maxBytes, proof.MaxChunkBytes)}
	c, first := r.root(v.tree), pathAt(prefix.Bits)
	for len(e.siblings) < int(prefix.Len) && c.keys == many {
		half, side := r.halvesOf(c), first.side(len(e.siblings))
		c, e.siblings = half[side], append(e.siblings, half[1-side])
	}
	r.scanning = true
	e.listing.entries = r.listed[:0]
	e.leftmost(c)
	r.listed = e.listing.entries
	r.fill(&e.listing)
	if err := r.finish(); err != nil {
		return nil, v.store.versions.noteAt(err, v.Block.Height)
	}
	if len(e.listing.entries) > proof.MaxChunkBytes {
		return nil, fmt.Errorf("the keys under %s cannot be cut into chunks", prefix)
	}
	siblings := r.branchOf(&neighbour{siblings: e.siblings}).Siblings
	return &proof.Chunk{Height: v.Block.Height, Prefix: e.prefix, Siblings: siblings, Entries: append([]byte(nil), e.listing.entries...)}, nil
}

// halvesOf opens a subtree of many keys. After an error both are empty.
func (r *reader) halvesOf(c cell) [2]cell {
	if c = r.open(c); c.keys != many {
		return [2]cell{}
	}
	return r.halves[c.gate]
}

type exporter struct {
	*reader
	listing  listing
	prefix   proof.Prefix
	siblings []cell
	maxBytes int
}

// leftmost lists the subtree at the prefix, or narrows the prefix to the part that fits. It says whether all did.
func (e *exporter) leftmost(c cell) bool {
	if c.keys != many || e.prefix.Len == proof.MaxPrefixBits {
		return e.list(&e.listing, c, proof.MaxChunkBytes, false)
	}
	half := e.halvesOf(c)
	e.prefix.Len, e.siblings = e.prefix.Len+1, append(e.siblings, half[1])
	if !e.leftmost(half[0]) {
		return false
	}
	if size := len(e.listing.entries); !e.list(&e.listing, half[1], e.maxBytes, false) {
		e.listing.truncate(size)
		return false
	}
	e.prefix.Len, e.siblings = e.prefix.Len-1, e.siblings[:len(e.siblings)-1]
	return true
}
