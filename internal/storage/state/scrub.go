package state

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sort"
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
func (s *Store) walkerOf(v *version) *walker {
	view := &View{Block: v.block, Root: v.root.hash, store: s, now: v.root, then: v.root, mark: unchanged}
	return view.walker()
}

// blame returns the error for a block whose writes to some paths did not lead
// from a version to the block's root. That is a *WrongRootError only if all that
// the writes touched hashes up to the version's root, which an earlier block signed.
func (s *Store) blame(parent *version, paths []chain.Hash, verdict *WrongRootError) error {
	slices.SortFunc(paths, func(a, b chain.Hash) int { return bytes.Compare(a[:], b[:]) })
	w := s.walkerOf(parent)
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
func (s *Store) blameBase(ctx context.Context, v *version, verdict *WrongRootError) error {
	w := s.walkerOf(v)
	defer w.close()
	w.rehash(w.root(), func(position) bool { return ctx.Err() == nil })
	return cmp.Or(w.err, ctx.Err(), error(verdict))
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
	store *Store
	path  chain.Hash // the tree before this is done
	// Once the whole tree is, these are the part of the undo log that is left.
	undoFrom, undoTo uint64
}

// step checks about so many bytes, and reports whether that ended the pass.
func (c *scrubber) step(stepBytes int) (done bool, err error) {
	v, p, err := c.store.retain(Latest)
	if err != nil {
		return false, err
	}
	defer c.store.release(p)
	if c.undoTo == 0 {
		return false, c.stepInTree(v, stepBytes)
	}
	_, final, _ := c.store.current()
	_, oldest, err := v.ancestor(c.store.undo, v.oldestGiven(final))
	if err != nil {
		return false, err
	}
	c.undoFrom = max(c.undoFrom, oldest.from)
	if c.undoFrom >= c.undoTo {
		*c = scrubber{store: c.store}
		return true, nil
	}
	c.undoFrom, err = c.store.undo.verify(c.undoFrom, stepBytes)
	return false, err
}

func (c *scrubber) stepInTree(v *version, stepBytes int) error {
	w := c.store.walkerOf(v)
	defer w.close()
	from, stopped := c.path, false
	w.rehash(w.root(), func(at position) bool {
		if !stopped && w.rehashedBytes >= stepBytes {
			c.path, stopped = at.path, true
		}
		isBehind := !at.holds(&from) && bytes.Compare(at.path[:], from[:]) < 0
		return !stopped && !isBehind
	})
	c.store.scrubbedBytes.Add(int64(w.rehashedBytes))
	if !stopped {
		c.undoTo = max(v.undoEnd, 1)
	}
	return w.err
}

// Scrub checks the whole state now: every hash of the head's tree, and the
// checksum of every undo record. The store also does so by itself, slowly.
func (s *Store) Scrub(ctx context.Context) error {
	const stepBytes = 1 << 20
	c := scrubber{store: s}
	for ctx.Err() == nil {
		done, err := c.step(stepBytes)
		if done || err != nil {
			return err
		}
	}
	return ctx.Err()
}

// scrubSlowly scrubs until the store is closed or found damaged. Every later
// change then fails with ErrCorrupt.
func (s *Store) scrubSlowly() {
	// Starting anywhere covers the whole state of a node that restarts often.
	c := scrubber{store: s, path: randomPath()}
	ticker := time.NewTicker(scrubInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-s.stop:
			return
		}
		if s.isChanging() {
			continue
		}
		_, err := c.step(scrubStepBytes)
		switch {
		case err == nil, errors.Is(err, ErrNotRetained):
		case errors.Is(err, ErrCorrupt):
			s.fail(err)
			s.options.Log.Error("the scrub found the state on disk damaged; it will be built again when the next block comes", "err", err)
			return
		default:
			s.options.Log.Warn("the scrub could not read part of the state and has moved on; check the disk", "err", err)
			c = scrubber{store: s, path: randomPath()}
		}
	}
}

// isChanging says whether a block is being applied, or the log cleaned.
func (s *Store) isChanging() bool {
	if !s.writing.TryLock() {
		return true
	}
	s.writing.Unlock()
	return false
}

func randomPath() (path chain.Hash) {
	le.PutUint64(path[:], rand.Uint64())
	return path
}
