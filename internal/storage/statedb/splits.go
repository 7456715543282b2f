package statedb

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// A page may grow into a subtree of any size, among whose keys it would be costly to find those that it once had. So when
// a page splits across a marked depth, its leaves are logged as a table, and the next block's marks point to that.
// Any of these may be missing, as after a restart, or in the history of an earlier release. A reader then looks five levels further down.

// split is such a table. Its leaves have hashes, but no addresses.
type split struct {
	at     proof.Prefix
	leaves table
	floor  uint64 // of the undo log, before it was written
}

// splitBit puts a path beyond every markIndex of a marked depth.
const splitBit = 1 << 63

func splitPath(at proof.Prefix) path { return pathAt(splitBit | markIndex(at)) }

// splitAt is the inverse of splitPath.
func (l *leaf) splitAt() proof.Prefix {
	index := l.path.bits() &^ splitBit
	depth := bits.Len64(index) - 1
	return proof.Prefix{Bits: index << (64 - depth), Len: uint8(depth)}
}

// markFor records a split in the shape of a leaf. Its table has any of a block's writes, and none of a later one's.
func (s split) markFor(height uint64) leaf {
	l := leaf{path: splitPath(s.at)}
	s.leaves.Root.put(l.hash[:])
	l.hash[pointerBytes] = s.leaves.Levels
	binary.BigEndian.PutUint64(l.place[:], height)
	return l
}

// split is empty unless a mark is one.
func (l *leaf) split() (leaves table, height uint64) {
	if l.path.side(0) == 0 {
		return table{}, 0
	}
	return table{pointerIn(l.hash[:]), l.hash[pointerBytes]}, binary.BigEndian.Uint64(l.place[:])
}

// splitFloor is the lowest address of the undo log that some splits need.
func splitFloor(splits []split) uint64 {
	floor := uint64(noAddress)
	for _, s := range splits {
		floor = min(floor, s.floor)
	}
	return floor
}

// withSplits returns a block's marks and splits as one sorted list.
func withSplits(marks []leaf, splits []split, height uint64) []leaf {
	all := slices.Clip(marks)
	for _, s := range splits {
		all = append(all, s.markFor(height))
	}
	slices.SortFunc(all[len(marks):], func(a, b leaf) int { return a.path.compare(&b.path) })
	return all
}

// logSplit is for groups that no longer fit one page.
func (r *rewriter) logSplit(groups []newGroup, at proof.Prefix) {
	p := r.pass
	w, floor := tableWriter{disk: p.disk}, p.logs[undoLog].end.Load()
	for _, piece := range r.pieces[groups[0].from:groups[len(groups)-1].to] {
		for write := range chain.WritesOf(piece) {
			hashed := proof.LeafOf(write.Key, write.Value)
			w.add(0, &leaf{path: path(hashed.Path[:]), hash: hashed.Hash})
		}
	}
	s := split{at, w.finish(), floor}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.splits = append(p.splits, s)
}

// splitWorthPages is the size up to which reading a subtree costs no more than looking its keys up one by one.
const splitWorthPages = 4

// openSplit is openPast for a subtree that was then within a page. It reports false unless history has that page's split.
func (r *reader) openSplit(n *node, at proof.Prefix) (_ cell, found bool) {
	if r.view == nil || n.extentBytes <= splitWorthPages*int64(r.limits.extentBytes) {
		return cell{}, false
	}
	mark := r.earliestMark(splitPath(at))
	if mark == nil {
		return cell{}, r.err != nil
	}
	var leaves []leaf
	if r.failed(r.view.leavesBefore(mark, func(l *leaf) { leaves = append(leaves, *l) })) {
		return cell{}, true
	}
	r.keyed = r.keyed[:0]
	for i := range leaves {
		c := r.add(&leaves[i].hash, one, part{kind: formerKey, node: n, at: at, leaves: leaves[i : i+1]})
		r.keyed = append(r.keyed, keyed{&leaves[i].path, timeline{first: c}})
	}
	return r.subtree(r.keyed, int(at.Len)).first, true
}

// leavesBefore takes the leaves of a split back to the view's block, and hands them over in order.
func (v *View) leavesBefore(mark *leaf, take func(*leaf)) error {
	atSplit, height := mark.split()
	then, err := v.store.lookBack(v.from, height)
	if err != nil {
		return err
	}
	between, err := v.store.summaries.wayBack(height, then.links, v.Block.Height, spanLevels)
	if err != nil {
		return err
	}
	at := mark.splitAt()
	for l, err := range v.store.disk.merge(append(between.leaves(), atSplit), at.Bits, lastOf(at.Bits, at.Len)) {
		if err != nil {
			return err
		}
		if l.hash != (chain.Hash{}) {
			take(l)
		}
	}
	return nil
}

// undoneSplits logs again, as of the view's block, the splits that have come since. A reorg to that
// block leaves the pages split, and the history that had the tables goes with the blocks that it undoes.
func (v *View) undoneSplits() (splits []split, _ error) {
	d, logged := v.store.disk, map[proof.Prefix]bool{}
	logAgain := func(mark *leaf) error {
		at, w, floor := mark.splitAt(), tableWriter{disk: d}, d.logs[undoLog].end.Load()
		if logged[at] {
			return nil
		}
		err := v.leavesBefore(mark, func(l *leaf) { w.add(0, &leaf{path: l.path, hash: l.hash}) })
		if err == nil {
			splits, logged[at] = append(splits, split{at, w.finish(), floor}), true
		}
		return err
	}
	var err error
	for mark, readErr := range d.merge(v.past.marks(), splitBit, math.MaxUint64) {
		if err = readErr; err == nil {
			err = logAgain(mark)
		}
		if err != nil {
			break
		}
	}
	for i := 0; i < len(v.from.splits) && err == nil; i++ {
		err = logAgain(new(v.from.splits[i].markFor(v.from.Block.Height)))
	}
	if errors.Is(err, ErrCorrupt) { // the reorg needs none of them
		err = nil
	}
	return splits, err
}

// openFormerKey finds the entry of such a leaf. Another reader does that, and keeps nothing else of its bucket.
func (r *reader) openFormerKey(p part) cell {
	other, wanted := r.newReader(r.past), &p.leaves[0].path
	defer other.release()
	entries, err := other.candidates(p.node, p.at.Len, wanted)
	r.failed(err)
	for w := range chain.WritesOf(entries) {
		if hashed := proof.LeafOf(w.Key, w.Value); path(hashed.Path[:]) == *wanted {
			return r.add(&hashed.Hash, one, part{kind: keyPart, bytes: w.Append(nil)})
		}
	}
	return cell{}
}
