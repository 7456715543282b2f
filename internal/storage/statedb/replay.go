package statedb

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/prefetch"
	"github.com/tessel-network/tessel/proof"
)

// A delta is a record of the page log that stands for a shard: deltaTag, a pointer to what stood for it
// before, and the changes since, in the order in which they were made.
const (
	deltaTag         = innerTag - 1
	deltaHeaderBytes = 1 + pointerBytes
)

// redone is one change of a delta.
type redone struct {
	bits  uint64
	bytes []byte // from its first
}

func (c *redone) isPage() bool    { return c.bytes[0] == pageChange }
func (c *redone) pageDepth() byte { return c.bytes[9] }
func (c *redone) leaf() *leaf     { return &recordsIn[leaf](c.bytes[writeBytes-leafBytes:])[0] }

// replayer makes a shard of its last whole copy and all the changes since. It copies each page once.
// It keeps its scratch memory for the next shard.
type replayer struct {
	*reader
	loadAll bool // or else the parts that have not changed stay stored

	deltaSpace       arena
	stretchSpace     arena
	spaces           [proof.MaxPrefixBits/recordLevels + 1]arena
	changes, scratch []redone
	owed             []owed
	writes           []*leaf
	leaves           []leaf
}

// replay loads a stored node whose record is a delta.
func (r *replayer) replay(t trees, n *node, depth uint8, record []byte) (_ *node, err error) {
	var deltas [][]byte
	whole, size := &node{totals: n.totals}, 0
	for r.deltaSpace.reset(); record[0] == deltaTag; {
		deltas, whole.data, size = append(deltas, record[deltaHeaderBytes:]), record[1:deltaHeaderBytes], size+len(record)
		if record, err = t.preload([]*node{whole}, &r.deltaSpace).recordOf(whole); err != nil {
			return nil, err
		}
	}
	writes, pages := slices.Grow(r.changes[:0], size/writeBytes), []redone(nil)
	for _, rest := range slices.Backward(deltas) {
		for len(rest) > 0 {
			c := redone{bytes: rest[:min(writeBytes, len(rest))]}
			if c.isPage() {
				c = redone{binary.BigEndian.Uint64(rest[1:]), rest[:pageChangeBytes+binary.BigEndian.Uint32(rest[10:])]}
				pages = append(pages, c)
			} else {
				c.bits = c.leaf().path.bits()
			}
			writes, rest = append(writes, c), rest[len(c.bytes):]
		}
	}
	r.reader, r.changes, r.scratch, r.owed = t.newReader(nil), writes, slices.Grow(r.scratch[:0], len(writes))[:len(writes)], r.owed[:0]
	defer r.release()
	at := proof.Prefix{Bits: writes[0].bits, Len: proof.MaxPrefixBits}.Truncate(depth)
	next, _ := r.subtree(t, whole, at, writes, r.scratch, pages)
	if err := r.finish(); err != nil {
		return nil, err
	}
	for _, o := range r.owed {
		*o.to = r.hashOf(o.cell)
	}
	if next.hash != n.hash {
		return nil, wrongHash(at)
	}
	return next, nil
}

// subtree applies changes, among which are some pages, to a node. That is nil where there was only part of a page.
func (r *replayer) subtree(t trees, old *node, at proof.Prefix, changes, scratch, pages []redone) (*node, cell) {
	if len(changes) == 0 || r.err != nil {
		if old == nil { // only after an error
			old = t.emptyNode(at.Len)
		} else if r.loadAll && r.err == nil {
			old, _ = t.grow(old, at.Len, math.MaxInt64, growth{}) // what cannot be read is tried again, and reported then
		}
		return old, r.given(&old.hash, old.keys)
	}
	var oldPage page
	if old != nil && old.stored {
		if r.loadAll {
			t = t.readAhead(old, &r.stretchSpace)
		}
		record, err := t.recordOf(old)
		if r.failed(err) {
			return t.emptyNode(at.Len), cell{}
		}
		if old, oldPage = nil, record; record[0] == innerTag {
			old, _ = t.decode(record, at.Len)
			if t.preloaded = nil; r.loadAll || len(changes) >= 1<<recordLevels {
				t = t.preload(appendBelow(nil, old, recordLevels), r.spaceAt(at.Len))
			}
		}
	}
	// Pages never merge, so one that has been written below this depth comes after any that was not.
	pages = slices.DeleteFunc(pages, func(c redone) bool { return c.pageDepth() <= at.Len })
	if old == nil && len(pages) == 0 {
		return r.page(t, oldPage, at, changes)
	}
	var child [2]*node
	var cells [2]cell
	if old != nil {
		child = old.child
	}
	halves, pageHalves := partitioned(changes, scratch, at.Len), partitioned(pages, scratch, at.Len)
	for side := range child {
		child[side], cells[side] = r.subtree(t, child[side], at.Child(side), halves[side], scratch, pageHalves[side])
	}
	return r.owe(t.newInner(child[0], child[1], at.Len), r.pair(cells[0], cells[1]))
}

// spaceAt is for the records below a node. Those of its last sibling are no longer needed.
func (r *replayer) spaceAt(depth uint8) *arena {
	space := &r.spaces[depth/recordLevels]
	space.reset()
	return space
}

// partitioned divides changes by a bit of their paths, in place and keeping their order.
func partitioned(changes, scratch []redone, depth uint8) [2][]redone {
	left, right := 0, 0
	for _, c := range changes {
		changes[left], scratch[right] = c, c
		side := int(c.bits >> (63 - depth) & 1)
		left, right = left+1-side, right+side
	}
	copy(changes[left:], scratch[:right])
	return [2][]redone{changes[:left], changes[left:]}
}

func (r *replayer) page(t trees, old page, at proof.Prefix, changes []redone) (*node, cell) {
	for i := range changes {
		prefetch.Bytes(changes[i].bytes) // each is in another delta
	}
	for i, c := range slices.Backward(changes) {
		if c.isPage() {
			old, changes = c.bytes[pageChangeBytes:], changes[i+1:]
			break
		}
	}
	if old.wantExtent().size == 0 && len(old.waiting()) == 0 {
		old = t.queued(old)
	}
	r.writes, r.leaves = r.writes[:0], r.leaves[:0]
	for i := range changes {
		r.writes = append(r.writes, changes[i].leaf())
	}
	slices.SortStableFunc(r.writes, func(a, b *leaf) int { return a.path.compare(&b.path) })
	for i, l := range r.writes {
		if i+1 == len(r.writes) || !l.path.equals(&r.writes[i+1].path) {
			r.leaves = append(r.leaves, *l)
		}
	}
	n, f := t.newPageNode(old, r.leaves), r.newFold()
	tiles := page(n.data).buckets()
	for _, c := range changes {
		i, _ := tileAlong(tiles, at.Bits, c.bits)
		tiles[i].keys, tiles[i].hash = count(c.bytes[0]), chain.Hash(c.bytes[1:])
	}
	f.addTiles(tiles)
	return r.owe(n, f.result().first)
}

func (r *replayer) owe(n *node, c cell) (*node, cell) {
	n.keys, r.owed = c.keys, append(r.owed, owed{&n.hash, c})
	return n, c
}

// replayed returns a tree that has just been opened, without deltas. The shards that do not fit some memory are
// stored again whole. One that cannot be read stays as it is, and the error is returned beside the result.
// It asks for the memory before each shard, since that may change with what this node and others have loaded.
func (t trees) replayed(root *node, memoryBytes func() int64, goroutines int) (*node, error) {
	shards := shardsOf(nil, root, proof.Prefix{}, t.limits.residentLevels)
	next := make(map[*node]**node, len(shards))
	var all errgroup.Group
	var first error
	all.SetLimit(goroutines)
	var room atomic.Int64
	room.Store(-t.limits.skeletonBytes(root.totals))
	var allowed int64
	replayers := make(chan *replayer, goroutines)
	for range goroutines {
		replayers <- new(replayer)
	}
	for i := range shards {
		s, before := &shards[i], allowed
		allowed = memoryBytes()
		room.Add(allowed - before)
		next[s.node] = &s.node
		replay := func() error {
			r := <-replayers
			defer func() { replayers <- r }()
			n, err := r.replayWithin(t, *s, &room)
			s.node = cmp.Or(n, s.node)
			return err
		}
		if goroutines == 1 {
			first = cmp.Or(first, replay())
		} else {
			all.Go(replay)
		}
	}
	first = cmp.Or(first, all.Wait())
	var rebuild func(n *node, depth uint8) *node
	rebuild = func(n *node, depth uint8) *node {
		if !n.isInner() {
			return *next[n]
		}
		return t.withChildren(n, [2]*node{rebuild(n.child[0], depth+1), rebuild(n.child[1], depth+1)}, depth)
	}
	return rebuild(root, 0), cmp.Or(t.flush(), first)
}

// replayWithin returns nil for a shard that has no deltas. It takes from some room what the shard has beyond its skeleton.
func (r *replayer) replayWithin(t trees, s shard, room *atomic.Int64) (*node, error) {
	skeleton, estimate := t.limits.skeletonBytes(s.totals), t.limits.indexBytes(s.totals)
	r.loadAll = room.Add(skeleton-estimate) >= 0
	record, err := t.recordOf(s.node)
	if err != nil || record[0] != deltaTag {
		return nil, err
	}
	if !r.loadAll {
		room.Add(estimate - skeleton)
		n, err := r.replay(t.aside(), s.node, s.at.Len, record)
		if err == nil {
			n, _ = t.decode(t.encode(nil, n, s.at.Len, s.at.Len), s.at.Len)
		}
		return n, err
	}
	n, err := r.replay(t, s.node, s.at.Len, record)
	if err == nil {
		room.Add(estimate - n.memoryBytes) // the estimate is high once buckets have grown
	}
	return n, err
}
