package statedb

import (
	"encoding/binary"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// markEvery so many levels, history records the old hashes of nodes. A proof of the past hashes
// the levels between again, and below the lowest mark it reads up to half of 2^markEvery pages.
const markEvery = 5

func isMarked(at proof.Prefix) bool { return at.Len%markEvery == 0 }

// markIndex numbers the positions a level at a time, so that neighbours are together in a table.
func markIndex(at proof.Prefix) uint64 { return 1<<at.Len | at.Bits>>(64-at.Len) }

// markOf records a node in the shape of a leaf. It also says which positions at the next marked depth
// had nodes. Only of those does history have every later change.
func markOf(n *node, at proof.Prefix) leaf {
	l := leaf{path: pathAt(markIndex(at)), hash: n.hash, place: [8]byte{4: byte(n.keys)}}
	binary.BigEndian.PutUint32(l.place[:], n.marked)
	return l
}

func (l *leaf) mark() (keys count, marked uint32) {
	return count(l.place[4]), binary.BigEndian.Uint32(l.place[:])
}

// reverseDiff is what some writes have replaced.
type reverseDiff struct {
	leaves, marks []leaf
	hints         hints
}

// then adds what later writes have replaced.
func (r reverseDiff) then(later reverseDiff) reverseDiff {
	if len(r.leaves) == 0 {
		return later
	}
	both := func(newer, older []leaf) []leaf { return overlay(make([]leaf, 0, len(newer)+len(older)), newer, older) }
	return reverseDiff{both(later.leaves, r.leaves), both(later.marks, r.marks), slices.Concat(r.hints, later.hints)}
}

// undo is a reverseDiff on disk, of one block or several.
type undo struct {
	To            uint64 // the height that it leads back to
	Leaves, Marks table
}

// History is a skip list. A span of level n is 16^n blocks, and ends at a multiple of that.
const (
	spanBits   = 4
	spanLevels = 5
)

func spanBlocks(level int) uint64 { return 1 << (spanBits * level) }

// links point to the blocks that end the latest whole span of each level, up to some height.
type links [spanLevels]pointer

func linkedHeight(height uint64, level int) uint64 { return height &^ (spanBlocks(level) - 1) }

// history is a version's way back.
type history struct {
	Oldest uint64
	Links  links
	// The blocks after Oldest need nothing below these addresses.
	ValueFloor, UndoFloor uint64
}

func noHistory(height uint64) history {
	return history{Oldest: height, ValueFloor: noAddress, UndoFloor: noAddress}
}

// blockRecord leads from a block to its parent.
//
//	the parent's links, hash and state root
//	the block's two tables
//	the floors of a history whose oldest height is the parent's
type blockRecord []byte

const (
	parentOffset = spanLevels * pointerBytes
	tablesOffset = parentOffset + 2*len(chain.Hash{})
	floorsOffset = tablesOffset + 2*(pointerBytes+1)
)

func (r blockRecord) links() (l links) {
	for i := range l {
		l[i] = pointerIn(r[i*pointerBytes:])
	}
	return l
}

func (r blockRecord) parent(height uint64) (block chain.Ref, root chain.Hash) {
	return chain.Ref{Height: height, Hash: chain.Hash(r[parentOffset:])}, chain.Hash(r[parentOffset+len(root):])
}

func (r blockRecord) undo(to uint64) undo {
	tableIn := func(b []byte) table { return table{pointerIn(b), b[pointerBytes]} }
	return undo{to, tableIn(r[tablesOffset:]), tableIn(r[tablesOffset+pointerBytes+1:])}
}

func (r blockRecord) floors() (values, undo uint64) {
	return binary.BigEndian.Uint64(r[floorsOffset:]), binary.BigEndian.Uint64(r[floorsOffset+8:])
}

// extend returns the history of a version's child.
func (d *disk) extend(parent *version, replaced reverseDiff, splits []split, floor uint64) history {
	valueFloor, undoFloor := min(parent.root.oldest[valueLog], parent.ends[valueLog]), min(d.logs[undoLog].end.Load(), splitFloor(splits), floor)
	r := make(blockRecord, floorsOffset+16)
	for i, link := range parent.History.Links {
		link.put(r[i*pointerBytes:])
	}
	copy(r[parentOffset+copy(r[parentOffset:], parent.Block.Hash[:]):], parent.root.hash[:])
	for i, leaves := range [][]leaf{replaced.leaves, withSplits(replaced.marks, splits, parent.Block.Height+1)} {
		t, to := d.writeTable(leaves), r[tablesOffset+i*(pointerBytes+1):]
		t.Root.put(to)
		to[pointerBytes] = t.Levels
	}
	binary.BigEndian.PutUint64(r[floorsOffset:], valueFloor)
	binary.BigEndian.PutUint64(r[floorsOffset+8:], undoFloor)

	h, height, p := parent.History, parent.Block.Height+1, d.logs[undoLog].appendRecord(r)
	for level := 0; level < spanLevels && linkedHeight(height, level) == height; level++ {
		h.Links[level] = p
	}
	h.ValueFloor, h.UndoFloor = min(h.ValueFloor, valueFloor), min(h.UndoFloor, undoFloor)
	return h
}

// recordAfter finds the record that leads to a height, from Oldest up to the version's parent.
func (d *disk) recordAfter(v *version, height uint64) (blockRecord, error) {
	for at, l := v.Block.Height, v.History.Links; ; {
		level := spanLevels - 1
		for linkedHeight(at, level) <= height {
			level--
		}
		r, err := d.cached(l[level])
		if at = linkedHeight(at, level) - 1; err != nil || at == height {
			return r, err
		}
		l = blockRecord(r).links()
	}
}

// forget returns a version without its history below a final height. After an error that keeps more files than it needs.
func (d *disk) forget(v *version, final uint64) (*version, error) {
	oldest := v.oldestGiven(final)
	if oldest == v.History.Oldest {
		return v, nil
	}
	next := *v
	if oldest == v.Block.Height {
		next.History = noHistory(oldest)
		return &next, nil
	}
	next.History.Oldest = oldest
	r, err := d.recordAfter(v, oldest)
	if err == nil {
		next.History.ValueFloor, next.History.UndoFloor = r.floors()
	}
	return &next, err
}

// past leads from a version to an earlier height. The earliest undo comes first, and overrules the others.
type past []undo

func (p past) leaves() (tables []table) {
	for i := range p {
		tables = append(tables, p[i].Leaves)
	}
	return tables
}

func (p past) marks() (tables []table) {
	for i := range p {
		tables = append(tables, p[i].Marks)
	}
	return tables
}

// wayBack lists the longest spans, below some level, that lead from one height to another.
func (s *summaries) wayBack(from uint64, l links, to uint64, levels int) (p past, err error) {
	for from > to {
		r, err := s.cached(l[0])
		if err != nil {
			return nil, err
		}
		u, level := s.longest(l[0], from, to, levels)
		if level == 0 {
			u = blockRecord(r).undo(from - 1)
		}
		p, from, l[0] = append(p, u), u.To, blockRecord(r).links()[level]
	}
	slices.Reverse(p)
	return p, nil
}

// marksUnder finds the marks of some positions at the next marked depth. One without a mark has not changed.
func (d *disk) marksUnder(p past, at proof.Prefix, wanted uint32) (marks [1 << markEvery]*leaf, err error) {
	for i := 0; i < len(p) && wanted != 0; i++ {
		first := markIndex(proof.Prefix{Bits: at.Bits, Len: at.Len + markEvery})
		for l, err := range d.merge([]table{p[i].Marks}, first, first+uint64(len(marks))-1) {
			if err != nil {
				return marks, err
			}
			if n := l.path.bits() - first; wanted>>n&1 == 1 {
				marks[n], wanted = l, wanted&^(1<<n)
			}
		}
	}
	return marks, nil
}
