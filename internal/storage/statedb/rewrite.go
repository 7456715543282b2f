package statedb

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"sort"

	"github.com/tessel-network/tessel/internal/util/prefetch"
	"github.com/tessel-network/tessel/proof"
)

// rewriter writes a page's extent again with its waiting leaves and some edits merged in.
// It hashes only the groups that change, and cuts groups, buckets and pages that have grown too large.
type rewriter struct {
	circuit
	pass    *pass
	limits  limits
	in      *trees
	space   arena
	values  valueReader
	old     []oldGroup
	entries []entry
	leaves  []leaf // the waiting ones and the edits
	raws    [][]byte
	items   []item
	keyed   []keyed
	groups  []newGroup
	pieces  [][]byte
	page    page
	out     []byte
}

type oldGroup struct {
	*tile
	first    uint64
	bytes    []byte
	sum      uint32
	from, to int // in entries, if it has leaves
	leaves   int
}

// item is an entry of a group that changes.
type item struct {
	keyed
	raw []byte
}

type newGroup struct {
	first    uint64
	cell     cell
	depth    uint8
	size     int32  // of its entries
	sum      uint32 // likewise
	from, to int32  // in pieces
	end      int    // the bytes of all groups up to this one, with their tiles
}

// rewrite reads the extent unless it is given.
func (r *rewriter) rewrite(p *pass, s *step, extent []byte) (*node, error) {
	n, at, edits := s.node, s.at, s.edits
	r.pass, r.limits, r.in = p, p.limits, s.in
	p.rewrote.Store(true)
	r.limits.bucketBytes = cmp.Or(p.bucketBytes, r.limits.bucketBytes)
	r.circuit.reset()
	r.space.reset()
	defer func() {
		r.pass, r.raws, r.pieces, r.items = nil, emptied(r.raws), emptied(r.pieces), emptied(r.items[:cap(r.items)])
	}()
	if err := r.gatherLeaves(page(n.data).waiting(), edits); err != nil {
		return nil, err
	}
	replaced := p.replaces(at)
	if replaced {
		r.entries = appendEntries(r.entries[:0], p.replacement.entries)
		r.hashEntries(r.entries)
		r.old = append(r.old[:0], oldGroup{tile: &tile{depth: at.Len}, first: at.Bits, to: len(r.entries), leaves: len(r.leaves)})
	} else if err := r.readGroups(n.data, at, extent); err != nil {
		return nil, lostAt(err, at.Bits)
	}
	r.groups = r.groups[:0]
	leaves, raws := r.leaves, r.raws
	for i := range r.old {
		g := &r.old[i]
		if g.leaves == 0 && !replaced {
			r.pieces = append(r.pieces, g.bytes)
			r.addGroup(proof.Prefix{Bits: g.first, Len: g.depth}, r.given(&g.hash, g.keys), 1, len(g.bytes), g.sum, at.Len)
			continue
		}
		r.mergeGroup(g, leaves[:g.leaves], raws)
		r.cutGroups(r.items, proof.Prefix{Bits: g.first, Len: g.depth}, at.Len)
		leaves, raws = leaves[g.leaves:], raws[g.leaves:]
	}
	r.run()
	next := r.cutPages(r.groups, at)
	if len(edits) == 0 && next.hash != n.hash {
		return nil, wrongHash(at)
	}
	return next, nil
}

func wrongHash(at proof.Prefix) error {
	return fmt.Errorf("%w: the keys under %s do not have the hash that is recorded for them", ErrCorrupt, at)
}

// gatherLeaves finds the newest leaf of each key that has one, and its bytes.
func (r *rewriter) gatherLeaves(waiting []leaf, edits []edit) error {
	r.leaves = r.leaves[:0]
	for all := (layers{waiting: waiting, edits: edits}); ; {
		path, _, newest, edits := all.next()
		if path == nil {
			return r.values.read(r.pass.disk, &r.circuit, &r.space, r.pass.prefetched, r.leaves, r.raws)
		}
		var raw []byte
		if len(edits) > 0 {
			e := &edits[len(edits)-1]
			if newest = &e.leaf; e.source != logged {
				raw = r.pass.bytesOf(e)
			}
		}
		r.leaves, r.raws = append(r.leaves, *newest), append(r.raws, raw)
	}
}

// readGroups lists the groups of an extent, and hashes the entries of those that have leaves.
func (r *rewriter) readGroups(p page, at proof.Prefix, extent []byte) error {
	if extent == nil {
		wants := [1]want{p.wantExtent()}
		if err := r.pass.readAll(extentLog, wants[:], &r.space); err != nil {
			return err
		}
		extent = wants[0].data
	}
	r.old, r.entries = r.old[:0], r.entries[:0]
	tiles, first, leaves := p.buckets(), at.Bits, r.leaves
	for i := range tiles {
		start, end := bounds(tiles, i)
		prefetch.Bytes(extent[end:min(end+prefetchBytes, len(extent))])
		b, err := r.pass.openBucket(p, i, extent[start:end])
		if err != nil {
			return err
		}
		for j := range b.groups {
			bytes, err := r.pass.group(&b, j)
			if err != nil {
				return err
			}
			last, from := lastOf(first, b.groups[j].depth), len(r.entries)
			var own []leaf
			if own, leaves = cutLeaves(leaves, last); len(own) > 0 {
				r.entries = appendEntries(r.entries, bytes)
			}
			r.old = append(r.old, oldGroup{&b.groups[j], first, bytes, b.sumOf(j), from, len(r.entries), len(own)})
			first = last + 1
		}
	}
	r.hashEntries(r.entries)
	return nil
}

// mergeGroup sets items to a group's entries with its leaves over them.
func (r *rewriter) mergeGroup(g *oldGroup, leaves []leaf, raws [][]byte) {
	r.items = r.items[:0]
	all := layers{stored: r.entries[g.from:g.to], waiting: leaves}
	for path, stored, newer, _ := all.next(); path != nil; path, stored, newer, _ = all.next() {
		it := item{keyed: keyed{path: path}}
		if newer != nil {
			it.first, it.raw, raws = r.givenLeaf(newer), raws[0], raws[1:]
		} else {
			it.first, it.raw = r.given(&stored.leafSum, one), stored.raw
		}
		if it.first.keys != none {
			r.items = append(r.items, it)
		}
	}
}

func (r *rewriter) cutGroups(items []item, at proof.Prefix, pageDepth uint8) {
	size := 0
	for i := 0; i < len(items) && r.limits.isGroup(len(items), 0, at); i++ {
		size += len(items[i].raw)
	}
	if !r.limits.isGroup(len(items), size, at) {
		n := sort.Search(len(items), func(i int) bool { return items[i].path.side(int(at.Len)) == 1 })
		r.cutGroups(items[:n], at.Child(0), pageDepth)
		r.cutGroups(items[n:], at.Child(1), pageDepth)
		return
	}
	r.keyed = r.keyed[:0]
	from, sum := len(r.pieces), uint32(0)
	for i := range items {
		r.keyed = append(r.keyed, items[i].keyed)
		if raw := items[i].raw; i == 0 || !extend(&r.pieces[len(r.pieces)-1], raw) {
			r.pieces = append(r.pieces, raw)
		}
	}
	for _, piece := range r.pieces[from:] {
		sum = crc32.Update(sum, castagnoli, piece)
	}
	r.addGroup(at, r.subtree(r.keyed, int(at.Len)).first, len(r.pieces)-from, size, sum, pageDepth)
}

// extend lengthens a piece if some bytes follow it in memory.
func extend(piece *[]byte, next []byte) bool {
	end := len(*piece)
	if end+len(next) > cap(*piece) || &(*piece)[:end+1][end] != &next[0] {
		return false
	}
	*piece = (*piece)[:end+len(next)]
	return true
}

// addGroup makes a group of the last pieces. An empty group is merged with its sibling.
func (r *rewriter) addGroup(at proof.Prefix, c cell, pieces, size int, sum uint32, pageDepth uint8) {
	g := newGroup{first: at.Bits, depth: at.Len, cell: c, size: int32(size), sum: sum, from: int32(len(r.pieces) - pieces), to: int32(len(r.pieces))}
	n := len(r.groups)
	for ; g.depth > pageDepth && g.first>>(64-g.depth)&1 == 1; n-- {
		left := &r.groups[n-1]
		if left.depth != g.depth || left.size > 0 && g.size > 0 {
			break
		}
		g.first, g.depth, g.cell, g.size, g.from = left.first, g.depth-1, r.pair(left.cell, g.cell), left.size+g.size, left.from
		g.sum |= left.sum // that of no bytes is zero
	}
	if g.end = indexedBytes + int(g.size); n > 0 {
		g.end += r.groups[n-1].end
	}
	r.groups = append(r.groups[:n], g)
}

// halve returns how many of a subtree's groups are in its left half, or 0 if they fit a limit or cannot be cut.
func halve(groups []newGroup, at proof.Prefix, limit int) int {
	if len(groups) == 1 || groups[len(groups)-1].end-groups[0].end+indexedBytes+int(groups[0].size) <= limit {
		return 0
	}
	right := at.Child(1).Bits
	return sort.Search(len(groups), func(i int) bool { return groups[i].first >= right })
}

func (r *rewriter) cutPages(groups []newGroup, at proof.Prefix) *node {
	n := halve(groups, at, r.limits.extentBytes)
	if n == 0 {
		return r.writePage(groups, at)
	}
	if r.pass.keepSplits && isMarked(at) {
		r.logSplit(groups, at)
	}
	return r.hashedInner(*r.in, r.cutPages(groups[:n], at.Child(0)), r.cutPages(groups[n:], at.Child(1)), at.Len)
}

func (c *circuit) hashedInner(t trees, left, right *node, depth uint8) *node {
	n, both := t.newInner(left, right, depth), c.pair(c.given(&left.hash, left.keys), c.given(&right.hash, right.keys))
	c.run()
	n.hash = c.hashOf(both)
	return n
}

type newBucket struct {
	groups []newGroup
	depth  uint8
	cell   cell
}

func (r *rewriter) cutBuckets(list []newBucket, groups []newGroup, at proof.Prefix) ([]newBucket, cell) {
	if n := halve(groups, at, r.limits.bucketBytes); n > 0 {
		list, left := r.cutBuckets(list, groups[:n], at.Child(0))
		list, right := r.cutBuckets(list, groups[n:], at.Child(1))
		return list, r.pair(left, right)
	}
	f := r.newFold()
	for i := range groups {
		f.add(timeline{first: cell{gate: groups[i].cell.gate, keys: groups[i].cell.keys}}, groups[i].depth)
	}
	c := f.result().first
	return append(list, newBucket{groups, at.Len, c}), c
}

func (r *rewriter) writePage(groups []newGroup, at proof.Prefix) *node {
	var whole cell
	r.page, r.out, whole = r.encodePage(r.page, r.out[:0], groups, at, r.pass.height)
	r.page.setExtent(r.pass.logs[extentLog].append(r.out))
	n := r.in.newPageNode(r.page, nil)
	n.hash, n.keys = r.hashOf(whole), whole.keys
	return n
}

// encodePage makes a page in some space, and appends its extent. The cell has been hashed.
func (r *rewriter) encodePage(space page, out []byte, groups []newGroup, at proof.Prefix, height uint64) (page, []byte, cell) {
	buckets, whole := r.cutBuckets(make([]newBucket, 0, 32), groups, at)
	r.run()
	p, extent := newPage(space, height, len(buckets)), len(out)
	for i, b := range buckets {
		if start := len(out); b.cell.keys != none {
			out = r.appendBucket(out, b.groups)
			binary.BigEndian.PutUint32(p.sumOf(i), checksum(out[start:][:2+len(b.groups)*indexedBytes]))
		}
		p.buckets()[i] = r.tileOf(b.cell, b.depth, len(out)-extent)
	}
	return p, out, whole
}

func (r *rewriter) appendBucket(out []byte, groups []newGroup) []byte {
	out = binary.BigEndian.AppendUint16(out, uint16(len(groups)))
	start, end := len(out), 0
	out = append(out, make([]byte, len(groups)*indexedBytes)...)
	tiles, sums := recordsIn[tile](out[start:]), out[start+len(groups)*tileBytes:]
	for i := range groups {
		end += int(groups[i].size)
		tiles[i] = r.tileOf(groups[i].cell, groups[i].depth, end)
		binary.BigEndian.PutUint32(sums[crc32.Size*i:], groups[i].sum)
	}
	for _, piece := range r.pieces[groups[0].from:groups[len(groups)-1].to] {
		out = append(out, piece...)
	}
	return out
}

func (c *circuit) tileOf(x cell, depth uint8, end int) tile {
	t := tile{hash: c.hashOf(x), depth: depth, keys: x.keys}
	binary.BigEndian.PutUint32(t.end[:], uint32(end))
	return t
}
