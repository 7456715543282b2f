package statedb

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/tessel-network/tessel/proof"
)

// lostError is damage to buckets or to logged values. Their hashes are in the pages or the history, so it can be
// replaced where it is (replace.go).
type lostError struct {
	error
	paths  []path // of each value, or any in each page that has lost buckets
	values []leaf
}

func (e *lostError) Unwrap() error { return e.error }

// isUnreadable is true of bytes that fail their check, or that the disk refuses. It is not of a file that
// is missing or short: the manifest would go on listing that, so only a salvage ends it.
func isUnreadable(err error) bool {
	return errors.Is(err, ErrCorrupt) && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF)
}

// lostAt takes any error from reading the buckets of the page that holds some bits.
func lostAt(err error, bits uint64) error {
	if !isUnreadable(err) {
		return err
	}
	return &lostError{error: err, paths: []path{pathAt(bits)}}
}

// firstOf is the first of two errors that is not nil. If both say what is lost, it has all of that.
func firstOf(first, second error) error {
	a, aLost := first.(*lostError)
	b, bLost := second.(*lostError)
	switch {
	case first == nil:
		return second
	case aLost && bLost && len(a.paths) <= maxLosses:
		return &lostError{a.error, slices.Concat(a.paths, b.paths), slices.Concat(a.values, b.values)}
	}
	return first
}

// locate is for a task that has failed to read its buckets. It reads each again, so that one round of requests replaces them all.
func (w *worker) locate(err error) error {
	if !isUnreadable(err) {
		return err
	}
	var found error
	r := w.pass.newReader(nil)
	defer r.release()
	check := func(pg page, index int, bits uint64) {
		r.space.reset()
		found = firstOf(found, r.checkBucket(pg, index, bits))
	}
	for _, b := range w.buckets {
		check(b.page, b.index, b.first)
	}
	for _, s := range w.steps {
		if s.extent > 0 {
			for _, b := range bucketsOf(nil, s.node, s.at) {
				check(s.node.data, int(b.index), b.at.Bits)
			}
		}
	}
	if found == nil { // the error has passed
		return &lostError{error: err}
	}
	return found
}

// maxWritesAhead are two full blocks' worth, and take about as long to look into as one to apply.
const maxWritesAhead = 8192

// locateAhead notes the damage that the blocks after a failed one would meet. Each would otherwise wait for its own round of
// requests, and a reorg would begin again each time.
func (w *writer) locateAhead(blocks Blocks) {
	head, pin := w.versions.retainHead()
	defer w.versions.release(pin)
	r, writes := w.newReader(nil), 0
	defer r.release()
	for b, err := range blocks {
		if err != nil || writes >= maxWritesAhead {
			return
		}
		for write := range b.Diff.Writes() {
			r.space.reset()
			p := pathOf(write.Key)
			n, at, err := r.aside().pageAlong(head.root, p)
			if err == nil {
				i, first := tileAlong(page(n.data).buckets(), at.Bits, p.bits())
				err = r.checkBucket(n.data, i, first)
			}
			_ = w.versions.note(err)
			writes++
		}
	}
}

// pageAlong finds the page that holds a path.
func (t trees) pageAlong(n *node, p *path) (_ *node, at proof.Prefix, err error) {
	for ; ; n, at = n.child[p.side(int(at.Len))], at.Child(p.side(int(at.Len))) {
		if n, err = t.load(n, at.Len); err != nil || !n.isInner() {
			return n, at, err
		}
	}
}

// checkBucket reads all of one that starts at some bits.
func (r *reader) checkBucket(pg page, index int, first uint64) error {
	_, _, err := r.readSound(pg, index, proof.Prefix{Bits: first, Len: pg.buckets()[index].depth})
	return lostAt(err, first)
}

// loss is a place where a read has failed, and the height that it was at.
type loss struct {
	path   path
	height uint64
}

// maxLosses at once are more than some bad sectors, and a salvage is then the better way. It reads all that the disk has left.
const maxLosses = 4096

// valueCopy says where a value that cannot be read in the value log has been written again. The leaves
// of every version and of history go on pointing to the first place. A copy lies later in the log, and so outlives it.
type valueCopy struct{ Of, At uint64 }

// maxCopies take about 600 KB of the manifest.
const maxCopies = 1 << 14

// valueCopies is nil on a sound disk. Only the holder of the lock on changes adds to it.
type valueCopies struct {
	atomic.Pointer[map[uint64]uint64]
}

func (c *valueCopies) all() map[uint64]uint64 {
	if all := c.Load(); all != nil {
		return *all
	}
	return nil
}

// follow returns some leaves with the places of their copies.
func (c *valueCopies) follow(leaves []leaf, logEnd uint64) []leaf {
	all := c.all()
	if len(all) == 0 {
		return leaves
	}
	leaves = slices.Clone(leaves)
	for i := range leaves {
		if at, ok := all[leaves[i].address(logEnd)]; ok {
			leaves[i].setPlace(at, leaves[i].size())
		}
	}
	return leaves
}

// add also forgets the copies of what lay below an address.
func (c *valueCopies) add(more []valueCopy, floor uint64) {
	all := map[uint64]uint64{}
	for _, each := range append(c.above(floor), more...) {
		all[each.Of] = each.At
	}
	c.Store(&all)
}

func (c *valueCopies) above(floor uint64) (list []valueCopy) {
	all := c.all()
	for _, of := range slices.Sorted(maps.Keys(all)) {
		if of >= floor {
			list = append(list, valueCopy{of, all[of]})
		}
	}
	return list
}
