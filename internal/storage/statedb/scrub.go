package statedb

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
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
	for _, b := range bucketsOf(nil, n, at) {
		if page(n.data).buckets()[b.index].keys == none {
			r.openBucketPart(b)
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
			return s.versions.noteAt(err, height-1)
		}
		p = blockRecord(data).links()[0]
	}
	return nil
}

func (d *disk) checkUndo(u undo, withValues bool) error {
	var leaves []leaf
	for i, tables := 0, []table{u.Leaves, u.Marks}; i < len(tables); i++ {
		t := tables[i]
		for l, err := range d.merge([]table{t}, 0, math.MaxUint64) {
			if err != nil {
				return err
			}
			if withValues && t == u.Leaves {
				leaves = append(leaves, *l)
			} else if split, _ := l.split(); withValues && t == u.Marks && split.Levels > 0 {
				tables = append(tables, split)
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

// CompareCopies reads both copies of the pages, from the oldest that the last checkpoint needs. Other reads use only one, so
// they do not show that the state is one fault away from a loss. A salvage writes both again.
func (s *Store) CompareCopies(ctx context.Context) error {
	s.checkpointer.mu.Lock()
	defer s.checkpointer.mu.Unlock()
	end := s.disk.logs[pageLog].end.Load()
	if err := s.disk.flush(); err != nil {
		return err
	}
	for at := s.checkpointer.last.Load().needs[pageLog]; at < end; {
		size := min(end-at, maxReadBytes)
		pages, err := s.disk.logs[pageLog].readUpTo(at, size)
		mirror, mirrorErr := s.disk.logs[mirrorLog].readUpTo(at, size)
		if err = cmp.Or(err, mirrorErr, ctx.Err()); err != nil {
			return s.versions.note(err)
		}
		size = uint64(min(len(pages), len(mirror)))
		if !bytes.Equal(pages[:size], mirror[:size]) {
			one, _ := s.disk.logs[pageLog].find(at)
			other, _ := s.disk.logs[mirrorLog].find(at)
			return s.versions.note(fmt.Errorf("%w: %s differs from %s", ErrCorrupt, one.name, other.name))
		}
		at += size
	}
	return nil
}

// readUpTo reads from an address, but not beyond the end of its file.
func (l *log) readUpTo(at, size uint64) ([]byte, error) {
	s, err := l.find(at)
	if err != nil {
		return nil, err
	}
	if end := s.end.Load(); at < end {
		size = min(size, end-at)
	} else {
		return nil, readError(s.name, io.ErrUnexpectedEOF)
	}
	r := read{segment: s, file: s.file, offset: int64(at - s.start), need: int(size), into: make([]byte, size)}
	return r.into, r.do()
}
