package statedb

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// maxRemoved branches are remembered, in about 400 bytes each. There are so many only in a long stall of finality.
const maxRemoved = 4096

// removed is the history of a branch that the head has left, from the fork at History.Oldest up to Block. It has no tree.
// It is kept for as long as the state at the fork is, and not across a restart.
type removed struct {
	version
	floors floors
}

// keepRemoved is called before the head leaves a branch, so that its history never goes unpinned.
func (w *writer) keepRemoved(head *version, fork uint64) {
	if fork >= head.Block.Height {
		return
	}
	above, _ := w.forget(head, fork) // after an error it keeps more files
	r := &removed{version: version{position: position{Block: head.Block, History: above.History}}}
	for i := range r.floors {
		r.floors[i] = noAddress
	}
	r.floors[valueLog], r.floors[undoLog] = above.History.ValueFloor, above.History.UndoFloor

	vs := w.versions
	vs.mu.Lock()
	defer vs.mu.Unlock()
	vs.removed = append(vs.removed[max(len(vs.removed)+1-maxRemoved, 0):], r)
}

// forgetRemoved drops the branches whose forks finality has passed. The caller holds the lock.
func (vs *versions) forgetRemoved() {
	vs.removed = slices.DeleteFunc(vs.removed, func(r *removed) bool { return r.History.Oldest < vs.final })
}

// retainRemoved pins the branches that have a block at a height, and lists them, the newest first.
func (vs *versions) retainRemoved(height uint64) (branches []*removed, p *pin) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	p = &pin{floors: vs.head.floors()}
	for _, r := range slices.Backward(vs.removed) {
		if r.History.Oldest < height && height <= r.Block.Height {
			branches, p.floors = append(branches, r), lower(p.floors, r.floors)
		}
	}
	vs.pins[p] = struct{}{}
	return branches, p
}

// Overwritten reads what some keys held before a block that wrote them, and that a reorg has removed. It stops after the value with
// which it has read maxBytes. It is quickest for keys in the order of their paths. Fork is the height at which the head left that branch.
//
// It fails with ErrNotRetained also if that history is damaged, since the head does not need it.
func (s *Store) Overwritten(block chain.Ref, keys [][]byte, maxBytes int, waiter Waiter) (values [][]byte, fork uint64, _ error) {
	branches, pin := s.versions.retainRemoved(block.Height)
	defer s.versions.release(pin)
	for _, branch := range branches {
		values, err := s.disk.overwritten(&branch.version, block, keys, maxBytes, waiter)
		if !errors.Is(err, ErrNotRetained) && !errors.Is(err, ErrCorrupt) {
			return values, branch.History.Oldest, err
		}
	}
	return nil, 0, fmt.Errorf("%w: what block %s overwrote", ErrNotRetained, block)
}

// Up to fewValues are read one by one as a query's are, through the page cache: many narrow filters want the same ones.
const fewValues = 8

func (d *disk) overwritten(tip *version, block chain.Ref, keys [][]byte, maxBytes int, waiter Waiter) ([][]byte, error) {
	there := tip.Block
	if block.Height < there.Height {
		child, err := d.recordAfter(tip, block.Height)
		if err != nil {
			return nil, err
		}
		there, _ = child.parent(block.Height)
	}
	if there != block {
		return nil, ErrNotRetained
	}
	record, err := d.recordAfter(tip, block.Height-1)
	if err != nil {
		return nil, err
	}
	leaves, err := d.leavesOf(record.undo(block.Height-1).Leaves, keys, maxBytes)
	if err != nil {
		return nil, err
	}
	r, values := d.newReader(nil), make([][]byte, len(leaves))
	defer r.release()
	together := len(leaves)
	if together <= fewValues {
		together, r.space.waiter = 1, waiter
	}
	for i := 0; i < len(leaves); i += together {
		if err := r.values.read(d, &r.circuit, &r.space, nil, leaves[i:i+together], values[i:i+together]); err != nil {
			return nil, err
		}
	}
	for i, entry := range values {
		if entry != nil {
			_, value, _ := splitEntry(entry)
			values[i] = bytes.Clone(value)
		}
	}
	return values, nil
}

// leavesOf finds the leaves of some keys in a table, up to that with which their entries reach maxBytes.
func (d *disk) leavesOf(t table, keys [][]byte, maxBytes int) (_ []leaf, err error) {
	leaves, c := make([]leaf, 0, len(keys)), cursor{}
	for i := 0; i < len(keys) && maxBytes > 0; i++ {
		p, l := pathOf(keys[i]), c.current()
		if l == nil || l.path != *p { // or else the keys are neighbours, as when all are asked for
			if c, err = d.seek(t, p.bits(), false); err != nil {
				return nil, err
			}
		}
		for l = nil; l == nil || l.path != *p; {
			if l = c.current(); l == nil || l.path.bits() != p.bits() {
				return nil, ErrNotRetained
			}
			if err := c.advance(); err != nil {
				return nil, err
			}
		}
		leaves, maxBytes = append(leaves, *l), maxBytes-l.size()
	}
	return leaves, nil
}
