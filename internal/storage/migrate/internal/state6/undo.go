package state6

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// link is an undo record's offset, above 12 bits for the place of its block among those that
// were applied together. Zero ends a list. Within a record, the top bit says that it counts backwards.
type link uint64

const (
	placeBits          = 12
	backwards     link = 1 << 63
	undoHintBytes      = 640
)

func (l link) offset() uint64 { return uint64(l &^ backwards >> placeBits) }
func (l link) place() link    { return l & (1<<placeBits - 1) }

// mark divides the undo records of a block and its ancestors from those of its descendants.
// Between two offsets the records of several blocks are mixed.
type mark struct {
	from, to uint64
	place    link
}

var unchanged = mark{from: math.MaxUint64, to: math.MaxUint64}

// precedes reports whether a record is of a later block than the mark's.
func (m mark) precedes(l link) bool {
	return l != 0 && (l.offset() >= m.to || l.offset() >= m.from && l.place() > m.place)
}

// ErrUndoLost is added to damage that leaves the head readable.
var ErrUndoLost = errors.New("the state's past is lost")

func undoError(err error) error {
	if isDamage(err) {
		return fmt.Errorf("%w; %w", err, ErrUndoLost)
	}
	return err
}

// Version is the state at one block.
type Version struct {
	Block chain.Ref
	Root  chain.Hash
	mark  mark
}

const (
	skipLevels, skipBits = 5, 4
	undoIndexBytes       = 8 + 32 + refBytes + 8*skipLevels
)

// undoIndex is a block's entry in a skip list.
type undoIndex struct {
	Version
	root ref
	back [skipLevels]address // of the nearest ancestor whose height is a multiple of 16^i
}

func decodeUndoIndex(b []byte) (x undoIndex) {
	x.root = decodeRef(b[40:])
	x.Version = Version{chain.Ref{Height: le.Uint64(b), Hash: chain.Hash(b[8:])}, x.root.hash, unchanged}
	for i := range x.back {
		x.back[i] = address(le.Uint64(b[40+refBytes+8*i:]))
	}
	return x
}

func (s *State) ancestor(x undoIndex, height uint64) (undoIndex, error) {
	for x.Block.Height > height {
		i := skipLevels - 1
		for (x.Block.Height-1)>>(i*skipBits)<<(i*skipBits) < height {
			i--
		}
		at := x.back[i]
		record, err := s.undo.read(at.offset(), at.sizeHint())
		if err != nil {
			return x, undoError(err)
		}
		x = decodeUndoIndex(record)
		if x.mark = (mark{from: at.offset(), to: at.offset()}); len(record) > undoIndexBytes {
			end := link(le.Uint64(record[undoIndexBytes+8:]))
			x.mark = mark{le.Uint64(record[undoIndexBytes:]), end.offset(), end.place()}
		}
	}
	return x, nil
}

// Version finds a height from Oldest to Head.
func (s *State) Version(height uint64) (Version, error) {
	x, err := s.ancestor(s.index, height)
	return x.Version, err
}

// Versions lists all from a height to the head, lowest first.
func (s *State) Versions(from uint64) (_ []Version, err error) {
	all := make([]Version, s.Head.Height-from+1)
	for i, x := len(all)-1, s.index; i >= 0; i-- {
		if x, err = s.ancestor(x, from+uint64(i)); err != nil {
			return nil, err
		}
		all[i] = x.Version
	}
	return all, nil
}

// rewind takes a bucket back to a mark, and tells undone of each write that it takes back, newest first.
//
// The parts of a bucket that has split all inherit its list, so each heeds only the keys that are its own.
func (s *State) rewind(b bucket, l leaf, to mark, undone func(link, entry) error) (bucket, error) {
	for at := l.undo; to.precedes(at); {
		record, err := s.undo.read(at.offset(), undoHintBytes)
		if err != nil {
			return nil, undoError(err)
		}
		for _, before := range b.overwritten(record[8:], l.position) {
			i, found := b.find(&before.path)
			if !found {
				b = slices.Insert(b, i, entry{chain.Write{Key: before.Key}, before.path})
			}
			if !bytes.Equal(b[i].Value, before.Value) {
				if err := undone(at, b[i]); err != nil {
					return nil, err
				}
			}
			b[i] = before
		}
		b = b.withoutAbsent()
		older := link(le.Uint64(record))
		if older&backwards != 0 {
			older = link(at.offset()-older.offset())<<placeBits | older.place()
		}
		at = older
	}
	return b, nil
}

// overwritten lists the entries that an undo record brings back. If its first byte is not zero the block split the
// bucket, and it lists all that the bucket had: a count, so many paths of entries that were left alone, and the other entries.
func (b bucket) overwritten(body []byte, at position) (before []entry) {
	split, body := body[0] != 0, body[1:]
	var kept []chain.Hash
	if split {
		kept, body = make([]chain.Hash, body[0]), body[1:]
		for i := range kept {
			kept[i], body = chain.Hash(body), body[len(kept[i]):]
		}
	}
	for e := range entriesIn(body) {
		if at.holds(&e.path) {
			before, kept = append(before, e), append(kept, e.path)
		}
	}
	for _, e := range b {
		if split && !slices.Contains(kept, e.path) {
			before = append(before, entry{chain.Write{Key: e.Key}, e.path})
		}
	}
	return before
}
