package statedb

import (
	"cmp"
	"maps"
	"sync"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// reader unfolds the tree at one height into a circuit, as far as it is asked to. A cell is then either a
// pair, or a part: a subtree that is known by its hash until it is opened. Whatever has been opened is hashed
// again in finish, so nothing is returned that does not follow from the hash at the top.
type reader struct {
	circuit
	*disk
	past     past
	view     *View      // of that height; may be nil
	step     readStep   // of a read of that view, with what its helpers have done
	rootHash chain.Hash // at that height, once root has found it in the past
	scanning bool       // a page's buckets will all be wanted
	err      error

	parts   []part
	checks  []check
	entries []entry
	keyed   []keyed
	space   arena
	values  valueReader
	listed  []byte // room for a chunk
}

type part struct {
	kind   partKind
	isOpen bool
	marked uint32 // of a pastNode
	index  int32  // of a bucket in its page
	inside cell   // once it is open
	at     proof.Prefix
	node   *node
	bytes  []byte
	leaves []leaf // of a bucket, those that wait; of a key, its own unless it has bytes
}

type partKind uint8

const (
	presentNode partKind = iota
	pastNode
	formerKey // of a split
	bucketPart
	groupPart
	keyPart
)

type check struct {
	outside, inside cell
	at              proof.Prefix
}

var readers = sync.Pool{New: func() any { return new(reader) }}

func (d *disk) newReader(p past) *reader { return d.reuse(readers.Get().(*reader), p) }

func (d *disk) reuse(r *reader, p past) *reader {
	r.disk, r.past, r.rootHash, r.scanning, r.err = d, p, chain.Hash{}, false, nil
	r.circuit.reset()
	r.space.reset()
	return r
}

// A reader gives its memory back if it has needed more than maxPooledParts. The pool keeps one for each thread, outside any budget.
const maxPooledParts = 1 << 14

func (r *reader) release() {
	if cap(r.parts) <= maxPooledParts {
		r.forget()
		readers.Put(r)
	}
}

func (r *reader) forget() {
	r.disk, r.past, r.view, r.step, r.parts, r.checks = nil, nil, nil, readStep{}, emptied(r.parts), r.checks[:0]
	r.space.waiter = nil
}

// failed keeps the first error. What could not be read looks empty.
func (r *reader) failed(err error) bool {
	r.err = cmp.Or(r.err, err)
	return r.err != nil
}

func (r *reader) finish() error {
	if r.err != nil {
		return r.err
	}
	r.run()
	for _, c := range r.checks {
		if c.outside.keys != c.inside.keys || r.hashOf(c.outside) != r.hashOf(c.inside) {
			return wrongHash(c.at)
		}
	}
	return nil
}

func (r *reader) add(hash *chain.Hash, keys count, p part) cell {
	c := r.given(hash, keys)
	if keys != none {
		r.halves[c.gate][0].gate = uint32(len(r.parts))
		r.parts = append(r.parts, p)
	}
	return c
}

func (r *reader) partOf(c cell) *part { return &r.parts[r.halves[c.gate][0].gate] }

func (r *reader) root(n *node) cell {
	mark := r.earliestMark(pathAt(markIndex(proof.Prefix{})))
	if mark != nil {
		r.rootHash = mark.hash
	}
	return r.marked(n, proof.Prefix{}, mark)
}

// earliestMark is nil if the past has none at a path.
func (r *reader) earliestMark(at path) *leaf {
	for _, u := range r.past {
		if mark, err := r.lookUp(u.Marks, &at); r.failed(err) || mark != nil {
			return mark
		}
	}
	return nil
}

// marked is a node as its mark has it, or as it is now if that is nil.
func (r *reader) marked(n *node, at proof.Prefix, mark *leaf) cell {
	if mark == nil {
		return r.add(&n.hash, n.keys, part{kind: presentNode, node: n, at: at})
	}
	keys, marked := mark.mark()
	return r.add(&mark.hash, keys, part{kind: pastNode, node: n, at: at, marked: marked})
}

// open returns the same subtree as a pair, a keyPart or nothing.
func (r *reader) open(c cell) cell {
	for c.keys != none && c.level == 0 && r.partOf(c).kind != keyPart {
		c = r.openOnce(c)
	}
	return c
}

func (r *reader) openOnce(c cell) (inside cell) {
	p := *r.partOf(c)
	switch {
	case p.isOpen || r.err != nil:
		return p.inside
	case p.kind == presentNode:
		inside = r.openPresent(p.node, p.at)
	case p.kind == pastNode:
		inside = r.openPast(p.node, p.at, p.marked)
	case p.kind == formerKey:
		inside = r.openFormerKey(p)
	case p.kind == bucketPart:
		inside = r.openBucketPart(p)
	default:
		r.entries = appendEntries(r.entries[:0], p.bytes)
		r.hashEntries(r.entries)
		inside = r.openGroup(layers{stored: r.entries}, p.at.Len)
	}
	opened := r.partOf(c)
	opened.isOpen, opened.inside = true, inside
	r.checks = append(r.checks, check{c, inside, p.at})
	return inside
}

func (r *reader) openPresent(n *node, at proof.Prefix) cell {
	n, err := r.load(n, at.Len)
	if r.failed(err) {
		return cell{}
	}
	if !n.isInner() {
		return r.openPage(n, at, nil)
	}
	return r.pair(r.marked(n.child[0], at.Child(0), nil), r.marked(n.child[1], at.Child(1), nil))
}

// openPast unfolds a node at a marked depth down to the next one.
func (r *reader) openPast(top *node, topAt proof.Prefix, marked uint32) cell {
	if marked == 0 {
		if c, found := r.openSplit(top, topAt); found {
			return c
		}
	}
	marks, err := r.marksUnder(r.past, topAt, marked)
	r.failed(err)
	var unfold func(n *node, at proof.Prefix) cell
	unfold = func(n *node, at proof.Prefix) cell {
		if at.Len == topAt.Len+markEvery {
			if i := markIndex(at) % uint64(len(marks)); marked>>i&1 == 1 {
				return r.marked(n, at, marks[i])
			}
			return r.unmarked(n, at)
		}
		n, err := r.aside().load(n, at.Len)
		if r.failed(err) {
			return cell{}
		}
		if n.isInner() {
			return r.pair(unfold(n.child[0], at.Child(0)), unfold(n.child[1], at.Child(1)))
		}
		r.step.pages++
		replaced, err := r.replacedIn(r.past, n, at, func(_ proof.Prefix, damage error) { r.failed(damage) })
		r.failed(err)
		return r.openPage(n, at, replaced)
	}
	return unfold(top, topAt)
}

// unmarked is a node that was then part of a page. It may have grown to any size, so another reader works out
// its hash, and keeps nothing else.
func (r *reader) unmarked(n *node, at proof.Prefix) cell {
	if r.err != nil {
		return cell{}
	}
	known := cmp.Or(r.step.read.find(at), r.rehashed.find(r.rootHash, at))
	if known == nil {
		if r.step.over && r.step.read.mayPause() {
			r.paused.Put(r.step.read.id, maps.Clone(r.step.read.done))
			r.failed(ErrUnfinished)
			return cell{}
		}
		other := r.newReader(r.past)
		defer other.release()
		other.view, other.step = r.view, r.step
		c := other.openPast(n, at, 0)
		if r.step = other.step; r.failed(other.finish()) {
			return cell{}
		}
		known = &rehashed{root: r.rootHash, at: at, hash: other.hashes[c.gate], keys: c.keys}
		r.rehashed.keep(known)
		r.step.read.forgetBelow(at)
		r.step.over = r.step.pages >= stepPages
	}
	r.step.read.keep(known)
	return r.add(&known.hash, known.keys, part{kind: pastNode, node: n, at: at})
}

// bucketsOf lists a page's buckets, each with its waiting leaves.
func bucketsOf(list []part, n *node, at proof.Prefix) []part {
	first, waiting := at.Bits, page(n.data).waiting()
	for i, tiles := 0, page(n.data).buckets(); i < len(tiles); i++ {
		p := part{kind: bucketPart, node: n, index: int32(i), at: proof.Prefix{Bits: first, Len: tiles[i].depth}}
		last := lastOf(first, p.at.Len)
		p.leaves, waiting = cutLeaves(waiting, last)
		list, first = append(list, p), last+1
	}
	return list
}

// openPage puts some leaves over a page. The buckets that they change are opened too, as their hashes are not known.
func (r *reader) openPage(n *node, at proof.Prefix, replaced []leaf) cell {
	pg, buckets := page(n.data), bucketsOf(make([]part, 0, 32), n, at)
	var wants []want
	for i := 0; i < len(buckets) && (r.scanning || len(replaced) > 0); i++ {
		b, w := &buckets[i], want{}
		var own []leaf
		if own, replaced = cutLeaves(replaced, lastOf(b.at.Bits, b.at.Len)); len(own) > 0 {
			b.leaves, b.isOpen = overlay(make([]leaf, 0, len(b.leaves)+len(own)), b.leaves, own), true
		}
		if b.isOpen || r.scanning {
			w = pg.wantBucket(i)
		}
		wants = append(wants, w)
	}
	if len(wants) > 0 && r.failed(lostAt(r.readAll(extentLog, wants, &r.space), at.Bits)) {
		return cell{}
	}
	for i := range wants {
		buckets[i].bytes = wants[i].data
	}
	f, tiles := r.newFold(), pg.buckets()
	for i, b := range buckets {
		if b.isOpen {
			f.add(timeline{first: r.openBucketPart(b)}, b.at.Len)
		} else {
			f.add(timeline{first: r.add(&tiles[i].hash, tiles[i].keys, b)}, b.at.Len)
		}
	}
	return f.result().first
}

// readBucket checks a bucket's bytes, and first reads them if there are none.
func (r *reader) readBucket(pg page, index int, data []byte) (bucket, error) {
	if len(data) == 0 {
		wants := [1]want{pg.wantBucket(index)}
		if err := r.readAll(extentLog, wants[:], &r.space); err != nil {
			return bucket{}, err
		}
		data = wants[0].data
	}
	return r.openBucket(pg, index, data)
}

func (r *reader) openBucketPart(p part) cell {
	b, err := r.readBucket(p.node.data, int(p.index), p.bytes)
	if r.failed(lostAt(err, p.at.Bits)) {
		return cell{}
	}
	touched := b.touchedGroups(make([]touchedGroup, 0, 8), p.at.Bits, p.leaves, nil)
	if r.entries, err = r.appendTouched(r.entries[:0], &b, touched); r.failed(lostAt(err, p.at.Bits)) {
		return cell{}
	}
	r.hashEntries(r.entries)
	f, first := r.newFold(), p.at.Bits
	for i := range b.groups {
		t, c := &b.groups[i], cell{}
		if len(touched) > 0 && touched[0].index == i {
			c = r.openGroup(layers{stored: r.entries[touched[0].from:touched[0].to], waiting: touched[0].waiting}, t.depth)
			touched = touched[1:]
		} else {
			bytes, err := r.group(&b, i)
			r.failed(lostAt(err, p.at.Bits))
			c = r.add(&t.hash, t.keys, part{kind: groupPart, bytes: bytes, at: proof.Prefix{Bits: first, Len: t.depth}})
		}
		f.add(timeline{first: c}, t.depth)
		first = lastOf(first, t.depth) + 1
	}
	return f.result().first
}

func (r *reader) openGroup(all layers, depth uint8) cell {
	r.keyed = r.keyed[:0]
	for {
		before := all.waiting
		path, stored, waiting, _ := all.next()
		if path == nil {
			return r.subtree(r.keyed, int(depth)).first
		}
		k := keyed{path: path}
		if waiting != nil {
			k.first = r.add(&waiting.hash, waiting.keys(), part{kind: keyPart, leaves: before[:1]})
		} else {
			k.first = r.add(&stored.leafSum, one, part{kind: keyPart, bytes: stored.raw})
		}
		r.keyed = append(r.keyed, k)
	}
}

// entryOf reads a leaf's entry, which is nil if the key is absent.
func (r *reader) entryOf(l *leaf) ([]byte, error) {
	var raws [1][]byte
	err := r.values.read(r.disk, &r.circuit, &r.space, nil, []leaf{*l}, raws[:])
	return raws[0], err
}

// listing is the entries of some subtrees. Those that are in the value log are gaps until fill.
type listing struct {
	entries []byte
	leaves  []leaf
	gaps    []int
}

// list adds a subtree's entries, and stops as soon as there are more than maxBytes. With deep set it hashes
// every entry, and otherwise it takes a group on its bucket's checksum.
func (r *reader) list(out *listing, c cell, maxBytes int, deep bool) bool {
	switch {
	case c.keys == none:
	case c.level > 0:
		half := r.halves[c.gate]
		return r.list(out, half[0], maxBytes, deep) && r.list(out, half[1], maxBytes, deep)
	default:
		p := r.partOf(c)
		if p.kind < groupPart || p.kind == groupPart && deep {
			return r.list(out, r.openOnce(c), maxBytes, deep)
		}
		out.entries = append(out.entries, p.bytes...)
		if p.leaves != nil {
			out.leaves, out.gaps = append(out.leaves, p.leaves[0]), append(out.gaps, len(out.entries))
			out.entries = append(out.entries, make([]byte, p.leaves[0].size())...)
		}
	}
	return len(out.entries) <= maxBytes
}

func (l *listing) truncate(size int) {
	n := len(l.gaps)
	for n > 0 && l.gaps[n-1] >= size {
		n--
	}
	l.entries, l.leaves, l.gaps = l.entries[:size], l.leaves[:n], l.gaps[:n]
}

func (r *reader) fill(l *listing) {
	raws := make([][]byte, len(l.leaves))
	if r.err == nil && !r.failed(r.values.read(r.disk, &r.circuit, &r.space, nil, l.leaves, raws)) {
		for i, at := range l.gaps {
			copy(l.entries[at:], raws[i])
		}
	}
}
