package statedb

import (
	"encoding/binary"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// redo is what one pass did to the pages, kept in memory until a checkpoint writes it to the page log as
// deltas (checkpointer.go). Loading a delta repeats those changes without reading a bucket (replay.go).
//
// Invariants: versions that share a redo and its root have the same pages, in memory or stored. Once a version
// has it, only the checkpointer uses parent, pieces and saved.
type redo struct {
	parent *redo // nil if the pass was too large to record, and once saved is set
	pieces []piece
	total  int64 // the bytes of this and all that came before
	logged bool
	root   chain.Hash // that it leads to
	saved  *savedTree // nil unless a checkpoint was of this pass's version
}

// piece is some changes within one shard: a subtree at residentLevels, which has its own chain of deltas.
//
//	a write  its bucket's count of keys, 1 byte; the bucket's hash; the leaf
//	a page   pageChange; its prefix, 9 bytes; its size, 4 bytes; the page
type piece struct {
	shard   proof.Prefix
	changes []byte
}

const (
	pageChange      = byte(many) + 1
	pageChangeBytes = 1 + 9 + 4
	writeBytes      = 1 + len(chain.Hash{}) + leafBytes

	// redoOverheadBytes is about the memory for a redo, or a piece, beside its changes.
	redoOverheadBytes = 64
)

func (r *redo) bytes() int64 {
	if r == nil {
		return 0
	}
	return r.total
}

// ownRedo is nil if a version's keys were changed other than by a pass.
func (v *version) ownRedo() *redo {
	if v.redo == nil || v.redo.root != v.root.hash {
		return nil
	}
	return v.redo
}

// redoOf describes a pass that has made a tree of a version's.
func redoOf(p *pass, from *version, root *node) *redo {
	next := &redo{total: from.redo.bytes() + redoOverheadBytes, root: root.hash}
	if p.keepRedo {
		next.parent, next.pieces, next.logged = from.ownRedo(), p.pieces, true
		for _, each := range p.pieces {
			next.total += int64(redoOverheadBytes + len(each.changes))
		}
	}
	return next
}

// sinceSaved finds the latest checkpoint of an ancestor, and each shard's changes since, the last first.
func (r *redo) sinceSaved() (*savedTree, map[proof.Prefix][][]byte) {
	changes := map[proof.Prefix][][]byte{}
	for ; r != nil; r = r.parent {
		if r.saved != nil {
			return r.saved, changes
		}
		for i := range r.pieces {
			each := &r.pieces[len(r.pieces)-1-i]
			changes[each.shard] = append(changes[each.shard], each.changes)
		}
	}
	return &savedTree{}, nil
}

// recordRedo describes a task's new pages, once they have their hashes.
func (w *worker) recordRedo() {
	levels, changes := w.pass.limits.residentLevels, w.rewriter.out[:0]
	var pieces []piece
	for i := range w.steps {
		s, start := &w.steps[i], len(changes)
		switch {
		case s.at.Len < levels || s.swept == partOfSwept:
			continue
		case s.action == rewritePage || s.swept == wholeSwept:
			changes = w.pass.appendPages(changes, s.node, s.at)
		case s.action == addLeaves:
			changes = appendWrites(changes, s)
		}
		if len(changes) == start {
			continue
		}
		if shard, last := s.at.Truncate(levels), len(pieces)-1; last >= 0 && pieces[last].shard == shard {
			pieces[last].changes = changes[start-len(pieces[last].changes):]
		} else {
			pieces = append(pieces, piece{shard, changes[start:]})
		}
	}
	w.rewriter.out, changes = changes, append([]byte(nil), changes...)
	for i := range pieces {
		size := len(pieces[i].changes)
		pieces[i].changes, changes = changes[:size], changes[size:]
	}
	w.pass.mu.Lock()
	defer w.pass.mu.Unlock()
	w.pass.pieces = append(w.pass.pieces, pieces...)
}

func appendWrites(b []byte, s *step) []byte {
	for i := range s.edits {
		if e := &s.edits[i]; isLast(s.edits, i) {
			bucket := &s.page.buckets()[e.bucket]
			b = append(append(b, byte(bucket.keys)), bucket.hash[:]...)
			b = append(append(append(b, e.path[:]...), e.hash[:]...), e.place[:]...)
		}
	}
	return b
}

func (d *disk) appendPages(b []byte, n *node, at proof.Prefix) []byte {
	if n.isInner() {
		return d.appendPages(d.appendPages(b, n.child[0], at.Child(0)), n.child[1], at.Child(1))
	}
	if n.isPatch() {
		n = d.aside().unpatch(n)
	}
	b = append(binary.BigEndian.AppendUint64(append(b, pageChange), at.Bits), at.Len)
	return append(binary.BigEndian.AppendUint32(b, uint32(len(n.data))), n.data...)
}
