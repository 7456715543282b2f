package state

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// Checksums are checked on every read. The tree's own hashes cost too much for
// that, and are checked where it matters or where there is time: before a block
// is called invalid, and by the scrub. They also cover the pages in memory, which
// have no checksum.

const (
	// A step takes about 1.5 ms of one core and 40 reads, which is 0.04 reads for
	// each write of full blocks. A pass takes 7 hours for 3 GB and a month for 300.
	scrubStepBytes = 64 << 10
	scrubInterval  = 500 * time.Millisecond
	// scrubBytesPerKey stands for the hashing above a key, so that a step of tiny
	// entries takes no longer than another.
	scrubBytesPerKey = 32
)

// rehash checks the parts of a subtree that are wanted against their parents'
// hashes. It asks in path order, and never about part of a bucket.
func (w *walker) rehash(n *node, wanted func(position) bool) {
	if !wanted(n.at) {
		return
	}
	if len(n.then) == 1 && !n.then[0].isPage {
		wanted = func(position) bool { return true }
	}
	if w.unfold(n).children[0] != nil {
		w.rehash(n.children[0], wanted)
		w.rehash(n.children[1], wanted)
	} else if len(n.entries) == 1 {
		w.rehashedBytes += n.entries[0].size() + scrubBytesPerKey
	}
	*n = node{}
}

// walkerOf is for a version that the caller keeps readable.
func (d *disk) walkerOf(v *version) *walker {
	view := &View{Block: v.block, Root: v.root.hash, disk: d, now: v.root, then: v.root, mark: unchanged}
	return view.walker()
}

// blame returns the error for a block whose writes to some paths did not lead
// from a version to the block's root. That is a *WrongRootError only if all that
// the writes touched hashes up to the version's root, which an earlier block signed.
func (d *disk) blame(parent *version, paths []chain.Hash, verdict *WrongRootError) error {
	slices.SortFunc(paths, func(a, b chain.Hash) int { return bytes.Compare(a[:], b[:]) })
	w := d.walkerOf(parent)
	defer w.close()
	w.rehash(w.root(), func(at position) bool {
		if at.depth == 0 {
			return true // an empty diff rests on the root alone
		}
		i := sort.Search(len(paths), func(i int) bool { return bytes.Compare(paths[i][:], at.path[:]) >= 0 })
		return i < len(paths) && at.holds(&paths[i])
	})
	if w.err != nil {
		return w.err
	}
	return verdict
}

// blameBase is blame for the base of a snapshot, whose state has no parent to
// rest on. So all of it is hashed again.
func (d *disk) blameBase(ctx context.Context, v *version, verdict *WrongRootError) error {
	return cmp.Or(d.rehashAll(ctx, v), error(verdict))
}

func (d *disk) rehashAll(ctx context.Context, v *version) error {
	w := d.walkerOf(v)
	defer w.close()
	w.rehash(w.root(), func(position) bool { return ctx.Err() == nil })
	return cmp.Or(w.err, ctx.Err())
}

func pathsOf(diff *chain.Diff) []chain.Hash {
	paths := make([]chain.Hash, 0, diff.Len())
	for w := range diff.Writes() {
		paths = append(paths, proof.PathOf(w.Key))
	}
	return paths
}

// scrubber is a place in a pass over the head's tree and then its undo log. It
// holds nothing between steps, and each step takes the head as it then is.
type scrubber struct {
	disk          *disk
	versions      *versions
	scrubbedBytes *atomic.Int64

	path chain.Hash // the tree before this is done
	// Once the whole tree is, these are the part of the undo log that is left.
	undoFrom, undoTo uint64
}

func (s *Store) newScrubber() *scrubber {
	return &scrubber{disk: s.disk, versions: s.versions, scrubbedBytes: &s.scrubbedBytes}
}

// startAt begins a pass at a path.
func (c *scrubber) startAt(path chain.Hash) { c.path, c.undoFrom, c.undoTo = path, 0, 0 }

// step checks about so many bytes, and reports whether that ended the pass.
func (c *scrubber) step(stepBytes int) (done bool, err error) {
	v, p, err := c.versions.retain(Latest)
	if err != nil {
		return false, err
	}
	defer c.versions.release(p)
	if c.undoTo == 0 {
		return false, c.stepInTree(v, stepBytes)
	}
	_, final, _ := c.versions.current()
	_, oldest, err := v.ancestor(c.disk.undo, v.oldestGiven(final))
	if err != nil {
		return false, err
	}
	c.undoFrom = max(c.undoFrom, oldest.from)
	if c.undoFrom >= c.undoTo {
		c.startAt(chain.Hash{})
		return true, nil
	}
	c.undoFrom, err = c.disk.undo.verify(c.undoFrom, stepBytes)
	return false, err
}

func (c *scrubber) stepInTree(v *version, stepBytes int) error {
	w := c.disk.walkerOf(v)
	defer w.close()
	from, stopped := c.path, false
	w.rehash(w.root(), func(at position) bool {
		if !stopped && w.rehashedBytes >= stepBytes {
			c.path, stopped = at.path, true
		}
		isBehind := !at.holds(&from) && bytes.Compare(at.path[:], from[:]) < 0
		return !stopped && !isBehind
	})
	c.scrubbedBytes.Add(int64(w.rehashedBytes))
	if !stopped {
		c.undoTo = max(v.undoEnd, 1)
	}
	return w.err
}

// Scrub checks the whole state now: every hash of the head's tree, and the
// checksum of every undo record. The store also does so by itself, slowly.
func (s *Store) Scrub(ctx context.Context) error {
	const stepBytes = 1 << 20
	if _, importing := s.Importing(); importing {
		defer s.versions.pinAll()()
		return s.disk.rehashAll(ctx, s.versions.latest())
	}
	c := s.newScrubber()
	for ctx.Err() == nil {
		done, err := c.step(stepBytes)
		if done || err != nil {
			return err
		}
	}
	return ctx.Err()
}

// runSlowly scrubs whenever the store is not busy, until it is stopped or finds damage.
// Every later change then fails with ErrCorrupt.
func (c *scrubber) runSlowly(stop <-chan struct{}, busy func() bool, logger *slog.Logger) {
	// Starting anywhere covers the whole state of a node that restarts often.
	c.startAt(randomPath())
	ticker := time.NewTicker(scrubInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-stop:
			return
		}
		if busy() {
			continue
		}
		_, err := c.step(scrubStepBytes)
		switch {
		case err == nil, errors.Is(err, ErrNotRetained):
		case errors.Is(err, ErrCorrupt):
			c.versions.fail(err)
			logger.Error("the scrub found the state on disk damaged; it will be built again when the next block comes", "err", err)
			return
		default:
			logger.Warn("the scrub could not read part of the state and has moved on; check the disk", "err", err)
			c.startAt(randomPath())
		}
	}
}

func randomPath() (path chain.Hash) {
	le.PutUint64(path[:], rand.Uint64())
	return path
}
