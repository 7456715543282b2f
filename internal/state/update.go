package state

import (
	"errors"
	"sync/atomic"

	"github.com/tessel-network/tessel/chain"
)

const (
	// maxTaskWrites keeps a task's hashes in a core's own cache, and gives a
	// block enough tasks to keep every core busy to the end.
	maxTaskWrites = 160
	// maxTaskBytes bounds, roughly, what a task holds before it writes.
	maxTaskBytes = 1 << 20
)

// update is one pass over the tree that makes a new tree beside the old one.
// It visits the subtrees that the window writes to, those with records to move
// out of old eras, and those with blocks to undo.
type update struct {
	*disk
	window   *window
	resident residency

	keepUndo   bool    // write undo records; the window is then one block
	dry        bool    // only compute the roots
	importing  bool    // the window is chunks of a snapshot
	dense      bool    // the window writes to most buckets
	alone      bool    // leave the other cores to queries
	cleanBelow uint32  // an era
	rewindTo   address // a block's mark, or zero

	// sweepDepth is where subtrees become small enough for one task, if the
	// update visits much that the window does not.
	sweepDepth int
	taskWrites int
	running    chan struct{}

	*totals
}

type totals struct {
	buckets, liveBytes atomic.Int64 // what the new tree has more of
	movedBytes         atomic.Int64 // written only to clean
}

// outcome is a subtree after an update.
type outcome struct {
	refs    []ref
	history []snapshot
}

// run returns the new tree, and its root after each block of the window.
func (u *update) run(root ref, handles []handle) (ref, []chain.Hash, error) {
	u.sizeTasks(len(handles))
	u.allowGoroutines()
	out, err := u.subtree([]ref{root}, position{}, handles)
	if err != nil {
		return ref{}, nil, err
	}
	return out.refs[0], rootsOf(out.history, len(u.window.diffs)), nil
}

func (u *update) sizeTasks(writes int) {
	if u.taskWrites = maxTaskWrites; writes > 0 {
		u.taskWrites = min(maxTaskWrites, 1+maxTaskBytes*writes/u.window.bytes)
	}
}

func (u *update) allowGoroutines() {
	if u.workers > 1 && !u.alone {
		u.running = make(chan struct{}, 2*maxTasks)
	}
}

// sweeps says whether the update visits a subtree even without writes to it.
func (u *update) sweeps(r *ref) bool { return r.era < u.cleanBelow || u.rewinds(r) }

func (u *update) sweepsAny(refs []ref) bool {
	for i := 0; (u.cleanBelow != 0 || u.rewindTo != 0) && i < len(refs); i++ {
		if u.sweeps(&refs[i]) {
			return true
		}
	}
	return false
}

func (u *update) rewinds(r *ref) bool { return u.rewindTo != 0 && r.undo >= u.rewindTo }

func (u *update) worthSplitting(refs []ref, depth, writes int) bool {
	if depth+pageBits > handleBits {
		return false
	}
	if len(refs) == 1 && !refs[0].isPage { // which a chunk is sure to split
		return u.importing && refs[0].keys == none && writes > max(u.taskWrites, u.limits.bucketEntries)
	}
	return writes > u.taskWrites || depth < u.sweepDepth && u.sweepsAny(refs)
}

// subtree updates the subtree that refs tile: as one task if that is little
// work, and otherwise by halves.
func (u *update) subtree(refs []ref, at position, handles []handle) (outcome, error) {
	if !u.worthSplitting(refs, at.depth, len(handles)) {
		t := u.tasks.take(u)
		defer u.tasks.put(t)
		t.writes = u.window.gather(t.writes, handles)
		if err := t.work(refs, at, t.writes); err != nil {
			return outcome{}, err
		}
		return t.finish()
	}
	inner := refs
	if len(refs) == 1 && !refs[0].isPage {
		half := ref{depth: uint8(at.depth + 1), era: noEra}
		if inner = []ref{half, half}; at.depth%pageBits != 0 {
			refs = inner // they lie in the bucket's own page
		}
		u.buckets.Add(1)
	} else if len(refs) == 1 {
		var err error
		if inner, err = refs[0].open(u.tree, new(scratch)); err != nil {
			return outcome{}, err
		}
	}
	left, right, err := u.both(inner, at, handles)
	if err != nil {
		return outcome{}, err
	}
	written := 0
	for i := 0; u.keepUndo && len(refs) == 1 && i < len(handles); i++ {
		written |= 1 << handles[i].bitsAt(at.depth, pageBits)
	}
	return u.parent(refs, inner, at, left, right, written)
}

// parent joins the outcomes of a subtree's halves, which inner tiled. written
// has a bit for each slot of a page that needs undo.
func (u *update) parent(refs, inner []ref, at position, left, right outcome, written int) (outcome, error) {
	t := u.tasks.take(u)
	defer u.tasks.put(t)
	var long []snapshot
	if len(left.history)+len(right.history) > longHistory {
		long = mergeHistories(&t.batch, left.history, right.history)
		left.history, right.history = ends(left.history), ends(right.history)
	}
	t.adopt(left)
	t.adopt(right)
	t.merge()
	if len(refs) == 1 {
		if err := t.replacePage(&refs[0], inner, at, 0, written, nil); err != nil {
			return outcome{}, err
		}
	}
	out, err := t.finish()
	if long != nil {
		out.history = long
	}
	return out, err
}

// both updates the two halves of a subtree, at once if there is room.
func (u *update) both(refs []ref, at position, handles []handle) (left, right outcome, err error) {
	leftRefs, rightRefs := halves(refs, at.depth)
	leftHandles, rightHandles := partition(handles, at.depth)
	select {
	case u.running <- struct{}{}:
		done := make(chan error)
		go func() {
			var err error
			right, err = u.subtree(rightRefs, at.child(1), rightHandles)
			<-u.running
			done <- err
		}()
		left, err = u.subtree(leftRefs, at.child(0), leftHandles)
		err = worse(err, <-done)
	default:
		if left, err = u.subtree(leftRefs, at.child(0), leftHandles); err == nil {
			right, err = u.subtree(rightRefs, at.child(1), rightHandles)
		}
	}
	return left, right, err
}

// worse prefers corruption, which calls for more than other errors do.
func worse(a, b error) error {
	if a == nil || errors.Is(b, ErrCorrupt) {
		return b
	}
	return a
}
