package statedb

import (
	"cmp"
	"context"
	"math"

	"github.com/tessel-network/tessel/proof"
)

// Scrub reads all that the head and its history need, and hashes every entry up to the root. It may be
// called beside any other method.
func (s *Store) Scrub(ctx context.Context) error {
	for next := uint64(0); ; {
		at, err := s.scrubPageAt(next)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return s.versions.note(err)
		}
		if next = lastOf(at.Bits, at.Len) + 1; next == 0 {
			return s.versions.note(s.scrubHistory(ctx))
		}
	}
}

// scrubPageAt checks the head's page that holds a path, and the inner nodes that begin with it. It says where it was.
func (s *Store) scrubPageAt(bits uint64) (at proof.Prefix, err error) {
	v, pin := s.versions.retainHead()
	defer s.versions.release(pin)
	for n, p := v.root, pathAt(bits); ; n, at = n.child[p.side(int(at.Len))], at.Child(p.side(int(at.Len))) {
		if at.Bits == bits {
			r := s.disk.newReader(nil)
			if c := r.marked(n, at, nil); c.keys != none {
				r.openOnce(c)
			}
			err = r.finish()
			r.release()
		}
		if err == nil {
			n, err = s.disk.aside().load(n, at.Len)
		}
		if err != nil {
			return at, err
		}
		if !n.isInner() {
			s.scrubbedBytes.Add(n.extentBytes)
			return at, s.disk.checkPage(n, at)
		}
	}
}

func (d *disk) checkPage(n *node, at proof.Prefix) error {
	r := d.newReader(nil)
	defer r.release()
	r.scanning = true
	var all listing
	r.list(&all, r.marked(n, at, nil), math.MaxInt, true)
	r.fill(&all)
	// Listing passes over a bucket whose keys all wait to be deleted, but the next write to it will not.
	for i, b := range page(n.data).buckets() {
		if b.keys == none {
			_, err := r.readBucket(n.data, i, nil)
			r.failed(err)
		}
	}
	return r.finish()
}

// scrubHistory reads each block's tables and the values that they point to, and each summary.
func (s *Store) scrubHistory(ctx context.Context) error {
	v, pin := s.versions.retainHistory()
	defer s.versions.release(pin)
	for height, p := v.Block.Height, v.History.Links[0]; height > v.History.Oldest; height-- {
		data, err := s.disk.record(undoLog, p)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		err = s.disk.checkUndo(blockRecord(data).undo(height-1), true)
		for level := 1; level < spanLevels && err == nil; level++ {
			u, _ := s.summaries.find(spanID{p, level})
			err = s.disk.checkUndo(u, false)
		}
		if err != nil {
			return err
		}
		p = blockRecord(data).links()[0]
	}
	return nil
}

func (d *disk) checkUndo(u undo, withValues bool) error {
	var leaves []leaf
	for _, t := range []table{u.Leaves, u.Marks} {
		for l, err := range d.merge([]table{t}, 0, math.MaxUint64) {
			if err != nil {
				return err
			}
			if withValues && t == u.Leaves {
				leaves = append(leaves, *l)
			}
		}
	}
	return d.checkValues(leaves)
}

func (d *disk) checkValues(leaves []leaf) error {
	r := d.newReader(nil)
	defer r.release()
	return r.values.read(d, &r.circuit, &r.space, nil, leaves, make([][]byte, len(leaves)))
}
