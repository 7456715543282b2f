package statedb

import (
	"cmp"
	"slices"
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

// planPrefetch is for the extents below an address, and as many of some more bytes of them as fit its memory.
// The reading needs no tree. It stops at an error, and the sweep reads what is left out.
func (d *disk) planPrefetch(root *node, needed uint64, moreBytes int64, memoryBytes int) (read func() *prefetched) {
	end, size, extentFloor := d.logs[valueLog].end.Load(), 0, uint64(0)
	var places []uint64 // how far each is from the log's end, and its size
	isFull := func() bool { return size+len(places)*prefetchOverheadBytes > memoryBytes }
	var collect func(*node)
	add := func(leaves []leaf) {
		for i := range leaves {
			if l := &leaves[i]; l.size() > 0 {
				places, size = append(places, (end-l.address(end))<<sizeBits|uint64(l.size())), size+l.size()
			}
		}
	}
	collect = func(n *node) {
		switch {
		case n.stored || n.oldest[extentLog] >= extentFloor || isFull():
		case n.isInner():
			collect(n.child[0])
			collect(n.child[1])
		default:
			base, more, _ := n.patch()
			add(page(base.data).waiting())
			add(more)
		}
	}
	for ; ; moreBytes = moreBytes / 3 * 2 {
		places, size, extentFloor = places[:0], 0, needed+uint64(moreBytes)
		if collect(root); !isFull() || moreBytes < d.limits.minSweepBytes {
			break
		}
	}
	return func() *prefetched { return d.prefetch(places, end, size, extentFloor) }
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
		if d.readAll(valueLog, wants, &space) != nil {
			break
		}
		for _, w := range wants {
			p.offsets[w.at], p.data = uint32(len(p.data)), append(p.data, w.data...)
		}
	}
	return p
}
