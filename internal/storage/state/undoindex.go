package state

import (
	"math"

	"github.com/tessel-network/tessel/chain"
)

// mark divides the undo records of a block and its ancestors from those of its
// descendants. Between two windows that is one offset. Within one, the records
// of all its blocks are mixed, and their links tell them apart.
type mark struct {
	from, to uint64 // the offsets of the mixed records
	place    int32  // of the block among them
}

// unchanged is the mark of the head: no record lies beyond it.
var unchanged = mark{from: math.MaxUint64, to: math.MaxUint64}

// precedes reports whether a record is of a later block than the mark's.
func (m mark) precedes(l link) bool {
	return l.offset() >= m.to || (l.offset() >= m.from && l.place() > m.place)
}

// Undo index entries form a skip list, in which any height is a few dozen reads away.
const (
	skipLevels = 5
	skipBits   = 4

	undoIndexBytes = 8 + 32 + refBytes + 8*skipLevels
)

// undoIndex describes the tree at a block. It is written to the undo log just
// before the child's records, and its offset is then the block's mark. If the
// child is in the same window it is written afterwards, followed by the mark.
type undoIndex struct {
	block chain.Ref
	root  ref // of an ancestor's, only the hash and the shape still mean anything
	// back[i] is the undo index entry of the nearest ancestor whose height is a
	// multiple of 16^i.
	back [skipLevels]address
}

func (l *undoIndex) append(b []byte) []byte {
	b = appendRef(append(le.AppendUint64(b, l.block.Height), l.block.Hash[:]...), &l.root)
	for _, a := range l.back {
		b = le.AppendUint64(b, uint64(a))
	}
	return b
}

func decodeUndoIndex(b []byte) undoIndex {
	l := undoIndex{block: chain.Ref{Height: le.Uint64(b), Hash: chain.Hash(b[8:])}, root: decodeRef(b[40:])}
	for i := range l.back {
		l.back[i] = address(le.Uint64(b[40+refBytes+8*i:]))
	}
	return l
}

// writeIndex writes the undo index entry, with its mark if that is within a window, and
// returns the links that its child needs.
func (l *undoIndex) writeIndex(undo *log, within *mark) ([skipLevels]address, error) {
	var out records
	out.begin()
	out.b = l.append(out.b)
	if within != nil {
		out.b = le.AppendUint64(le.AppendUint64(out.b, within.from), uint64(linkTo(within.to, within.place)))
	}
	at := out.end()
	base, err := undo.append(&out)
	back := l.back
	for i := range back {
		if l.block.Height%(1<<(i*skipBits)) == 0 {
			back[i] = at.from(base)
		}
	}
	return back, err
}

// indexWithin writes the undo index entries of all but the last of the blocks of the
// window that made a version.
func (v *version) indexWithin(undo *log, blocks []Block, roots []hashedMoment) (err error) {
	within := mark{from: v.back[0].offset(), to: v.undoEnd}
	for i := 0; err == nil && i < len(blocks)-1; i++ {
		within.place = int32(i)
		l := undoIndex{blocks[i].Ref, ref{hash: roots[i].hash, keys: roots[i].keys, isPage: true}, v.back}
		v.back, err = l.writeIndex(undo, &within)
	}
	v.undoEnd = undo.end.Load()
	return err
}

// ancestor finds the undo index entry and the mark of a retained height.
func (l undoIndex) ancestor(undo *log, height uint64) (_ undoIndex, m mark, err error) {
	var space scratch
	m = unchanged
	for l.block.Height > height {
		space.reset()
		i := skipLevels - 1
		for (l.block.Height-1)>>(i*skipBits)<<(i*skipBits) < height {
			i--
		}
		at := l.back[i]
		record, err := undo.read(at, &space)
		if err != nil {
			return l, m, err
		}
		l, m = decodeUndoIndex(record), (mark{from: at.offset(), to: at.offset()})
		if len(record) > undoIndexBytes {
			end := link(le.Uint64(record[undoIndexBytes+8:]))
			m = mark{le.Uint64(record[undoIndexBytes:]), end.offset(), end.place()}
		}
	}
	return l, m, nil
}
