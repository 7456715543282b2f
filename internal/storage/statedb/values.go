package statedb

import (
	"cmp"
	"math/bits"
	"slices"
	"sort"

	"github.com/tessel-network/tessel/internal/util/prefetch"
	"github.com/tessel-network/tessel/proof"
)

// valueReader reads the entries of leaves from the value log. They have no checksum
// there, as a leaf's hash is a better one.
type valueReader struct {
	order   []int
	wants   []want
	entries []entry
}

// read fills in each of raws that is nil, unless its leaf says that the key is absent.
func (r *valueReader) read(d *disk, c *circuit, space *arena, ahead *prefetched, leaves []leaf, raws [][]byte) error {
	placed := d.copies.follow(leaves, d.logs[valueLog].end.Load())
	err := r.readInPlace(d, c, space, ahead, placed, raws)
	if !isUnreadable(err) {
		return err
	}
	lost := &lostError{error: err}
	for _, i := range slices.Clone(r.order) {
		switch err := r.readInPlace(d, c, space, nil, placed[i:i+1], make([][]byte, 1)); {
		case isUnreadable(err):
			lost.paths, lost.values = append(lost.paths, leaves[i].path), append(lost.values, leaves[i])
		case err != nil:
			return err
		}
	}
	return lost
}

// readInPlace does not say which are lost. It leaves in order those that it was to read.
func (r *valueReader) readInPlace(d *disk, c *circuit, space *arena, ahead *prefetched, leaves []leaf, raws [][]byte) error {
	log, unread := d.logs[valueLog], 0
	end := log.end.Load()
	r.order, r.wants = r.order[:0], r.wants[:0]
	defer func() { r.entries = emptied(r.entries) }()
	for i := range leaves {
		if l := &leaves[i]; raws[i] == nil && l.size() > 0 {
			r.order = append(r.order, i)
		}
	}
	ahead.fill(leaves, raws)
	for n, i := range r.order {
		if raws[i] == nil {
			r.order[unread], r.order[n] = i, r.order[unread]
			unread++
		}
	}
	slices.SortFunc(r.order[:unread], func(a, b int) int { return cmp.Compare(leaves[a].address(end), leaves[b].address(end)) })
	for _, i := range r.order[:unread] {
		r.wants = append(r.wants, want{at: leaves[i].address(end), size: leaves[i].size()})
	}
	if err := d.readAll(valueLog, r.wants, space); err != nil {
		return err
	}
	for n, i := range r.order {
		if n < unread {
			raws[i] = r.wants[n].data
		}
		if !isEntry(raws[i]) {
			return log.mismatch(leaves[i].address(end))
		}
		r.entries = append(r.entries, entry{raw: raws[i]})
	}
	c.hashEntries(r.entries)
	for n, i := range r.order {
		if r.entries[n].leafSum != leaves[i].hash {
			return log.mismatch(leaves[i].address(end))
		}
	}
	return nil
}

// prefetched has the waiting entries of the pages that the sweep comes to next. One page's are each
// in another block's part of the value log, but a block's part is in path order. So the entries of
// a thousand neighbouring pages take one read for each block, and not one for each entry.
type prefetched struct {
	extentFloor uint64       // it is for the pages below this
	values      []aheadValue // in path order, as the sweep wants them
	data        []byte       // likewise
}

// aheadValue is a leaf without its hash.
type aheadValue struct {
	bits   uint64
	place  [8]byte
	offset uint32 // in data
	read   bool
}

// fill sets the raws of those of some sorted leaves that it has. It may be nil.
func (p *prefetched) fill(leaves []leaf, raws [][]byte) {
	if p == nil || len(leaves) == 0 {
		return
	}
	rest := p.values[sort.Search(len(p.values), func(i int) bool { return p.values[i].bits >= leaves[0].path.bits() }):]
	for i := range leaves {
		l := &leaves[i]
		for len(rest) > 0 && rest[0].bits < l.path.bits() {
			rest = rest[1:]
		}
		for j := 0; j < len(rest) && rest[j].bits == l.path.bits() && raws[i] == nil; j++ {
			if rest[j].place == l.place && rest[j].read {
				raws[i] = p.data[rest[j].offset:][:l.size()]
				prefetch.Bytes(raws[i])
			}
		}
	}
}

// prefetchOverheadBytes is the memory for an entry beside its bytes.
const prefetchOverheadBytes = 48

// usualEntryBytes stand for those of a leaf whose page has yet to be read.
const usualEntryBytes = 128

// prefetchPlan lists the waiting entries of the pages whose extents lie below an address.
type prefetchPlan struct {
	extentFloor     uint64
	roomBytes, size int
	values          []aheadValue
	merged          []leaf
	stored          []shard // that have more
}

func (p *prefetchPlan) collect(n *node, at proof.Prefix) {
	switch {
	case n.oldest[extentLog] >= p.extentFloor || p.roomBytes < 0 || n.waiting == 0:
	case n.stored:
		p.stored = append(p.stored, shard{n.detached(), at})
		p.roomBytes -= int(n.waiting) * (usualEntryBytes + prefetchOverheadBytes)
	case n.isInner():
		p.collect(n.child[0], at.Child(0))
		p.collect(n.child[1], at.Child(1))
	default:
		base, more, _ := n.patch()
		p.merged = overlay(p.merged[:0], page(base.data).waiting(), more)
		p.add(p.merged)
	}
}

func (p *prefetchPlan) add(leaves []leaf) {
	for i := range leaves {
		if l := &leaves[i]; l.size() > 0 {
			p.values = append(p.values, aheadValue{bits: l.path.bits(), place: l.place, offset: uint32(p.size)})
			p.size, p.roomBytes = p.size+l.size(), p.roomBytes-l.size()-prefetchOverheadBytes
		}
	}
}

// loadAll reads a list of stored nodes in batches, between blocks, and passes over errors. A visit may add to
// the list, and must copy what it keeps.
func (d *disk) loadAll(list *[]shard, visit func(*node, proof.Prefix)) {
	var space arena
	for len(*list) > 0 {
		batch, nodes := (*list)[:min(len(*list), queueReads)], []*node(nil)
		for _, s := range batch {
			nodes = append(nodes, s.node)
		}
		space.reset()
		d.precedence.yield()
		t := d.aside().preload(nodes, &space)
		t.scratch, *list = &space, (*list)[len(batch):]
		for _, s := range batch {
			if n, err := t.load(s.node, s.at.Len); err == nil {
				visit(n, s.at)
			}
		}
	}
}

// planPrefetch is for the extents below an address, and as many of some more bytes of them as fit its memory.
// The reading needs no tree. It passes over errors, and the sweep reads what is left out.
func (d *disk) planPrefetch(root *node, at proof.Prefix, needed uint64, moreBytes int64, memoryBytes int) (read func() *prefetched) {
	var p prefetchPlan
	for ; ; moreBytes = moreBytes / 3 * 2 {
		p = prefetchPlan{extentFloor: needed + uint64(moreBytes), roomBytes: memoryBytes, values: p.values[:0]}
		if p.collect(root, at); p.roomBytes >= 0 || moreBytes < d.limits.minSweepBytes {
			break
		}
	}
	return func() *prefetched {
		d.loadAll(&p.stored, func(n *node, at proof.Prefix) {
			p.roomBytes += int(n.waiting) * (usualEntryBytes + prefetchOverheadBytes) // as it was counted while it was stored
			p.collect(n, at)
		})
		return d.prefetch(&prefetched{p.extentFloor, p.values, make([]byte, p.size)})
	}
}

// prefetch reads the values in the order of the log.
func (d *disk) prefetch(p *prefetched) *prefetched {
	slices.SortFunc(p.values, func(a, b aheadValue) int { return cmp.Compare(a.bits, b.bits) }) // those of stored pages came last
	end := d.logs[valueLog].end.Load()
	wantOf := func(i uint32) want {
		l := leaf{place: p.values[i].place}
		return want{at: l.address(end), size: l.size()}
	}
	order, oldest := make([]uint64, len(p.values)), end // the top 32 bits of how far each is from the oldest, and its index
	for i := range order {
		oldest = min(oldest, wantOf(uint32(i)).at)
	}
	for i, cut := 0, max(bits.Len64(end-oldest)-32, 0); i < len(order); i++ {
		order[i] = (wantOf(uint32(i)).at-oldest)>>cut<<32 | uint64(i)
	}
	slices.Sort(order)
	var space arena
	var wants []want
	for batch := range slices.Chunk(order, 1024) {
		space.reset()
		wants = wants[:0]
		for _, i := range batch {
			wants = append(wants, wantOf(uint32(i)))
		}
		if d.precedence.yield(); d.readAll(valueLog, wants, &space) != nil {
			break
		}
		for n, i := range batch {
			v := &p.values[uint32(i)]
			copy(p.data[v.offset:], wants[n].data)
			v.read = true
		}
	}
	return p
}
