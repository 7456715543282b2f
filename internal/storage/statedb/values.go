package statedb

import (
	"cmp"
	"slices"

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
			if raws[i] = ahead.find(l.address(end), l.size()); raws[i] == nil {
				r.order[unread], r.order[len(r.order)-1] = i, r.order[unread]
				unread++
			}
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
	extentFloor uint64 // it is for the pages below this
	offsets     map[uint64]uint32
	data        []byte
}

func (p *prefetched) find(address uint64, size int) []byte {
	if p != nil {
		if at, ok := p.offsets[address]; ok {
			return p.data[at:][:size]
		}
	}
	return nil
}

// prefetchOverheadBytes is the memory for an entry beside its bytes.
const prefetchOverheadBytes = 48

// usualEntryBytes stand for those of a leaf whose page has yet to be read.
const usualEntryBytes = 128

// prefetchPlan lists the waiting entries of the pages whose extents lie below an address.
type prefetchPlan struct {
	extentFloor, logEnd uint64
	roomBytes, size     int
	places              []uint64 // how far each is from the log's end, and its size
	stored              []shard  // that have more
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
		p.add(page(base.data).waiting())
		p.add(more)
	}
}

func (p *prefetchPlan) add(leaves []leaf) {
	for i := range leaves {
		if l := &leaves[i]; l.size() > 0 {
			p.places = append(p.places, (p.logEnd-l.address(p.logEnd))<<sizeBits|uint64(l.size()))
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
		p = prefetchPlan{extentFloor: needed + uint64(moreBytes), logEnd: d.logs[valueLog].end.Load(), roomBytes: memoryBytes, places: p.places[:0]}
		if p.collect(root, at); p.roomBytes >= 0 || moreBytes < d.limits.minSweepBytes {
			break
		}
	}
	return func() *prefetched {
		d.loadAll(&p.stored, func(n *node, at proof.Prefix) {
			p.roomBytes += int(n.waiting) * (usualEntryBytes + prefetchOverheadBytes) // as it was counted while it was stored
			p.collect(n, at)
		})
		return d.prefetch(p.places, p.logEnd, p.size, p.extentFloor)
	}
}

func (d *disk) prefetch(places []uint64, end uint64, size int, extentFloor uint64) *prefetched {
	slices.Sort(places)
	slices.Reverse(places)
	p := &prefetched{extentFloor, make(map[uint64]uint32, len(places)), make([]byte, 0, size)}
	var space arena
	var wants []want
	for batch := range slices.Chunk(places, 1024) {
		space.reset()
		wants = wants[:0]
		for _, place := range batch {
			wants = append(wants, want{at: end - place>>sizeBits, size: int(place & (1<<sizeBits - 1))})
		}
		if d.precedence.yield(); d.readAll(valueLog, wants, &space) != nil {
			break
		}
		for _, w := range wants {
			p.offsets[w.at], p.data = uint32(len(p.data)), append(p.data, w.data...)
		}
	}
	return p
}
