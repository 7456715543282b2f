package state

import (
	"errors"
	"sync"
	"sync/atomic"
)

const (
	// maxTaskWrites keeps a task's hashes in a core's own cache, and gives a
	// block enough tasks to keep every core busy to the end.
	maxTaskWrites = 160
	// minTaskWrites is the least work that is worth waking a core for.
	minTaskWrites = 32
	// maxTaskMoves is how many buckets the cleaner moves in one task, however scattered they are.
	maxTaskMoves = 64
	// maxTaskBytes is what a task is planned to hold before it writes; see divide.go.
	maxTaskBytes = 1 << 20
)

// update is one pass over the tree that makes a new tree beside the old one.
// It visits the subtrees that the window writes to, those with records to move
// out of old epochs, and those with blocks to undo.
type update struct {
	*disk
	window   *window
	resident residency
	writes   int    // the update's size: the number of writes that would copy as many pages
	height   uint64 // see bucketHeader

	cold       bool   // see memoryBudget.isCold
	keepUndo   bool   // write undo records
	importing  bool   // the window is chunks of a snapshot
	alone      bool   // leave the other cores to queries
	cleanBelow uint64 // an offset; the whole epochs before it are cleaned
	rewindTo   *mark  // nil unless blocks are to be undone
	rewindFrom *ref   // the root of the tree that they are undone in

	// sweepDepth is where subtrees become small enough for one task, if the
	// update visits much that the window does not.
	sweepDepth int
	taskWrites int
	writeBytes float64    // what each write adds to workedBytes
	scan       *readAhead // nil unless the window writes to much of the tree

	*totals
}

type totals struct {
	buckets, liveBytes atomic.Int64 // what the new tree has more of
	movedBytes         atomic.Int64 // written only to clean
}

func (t *totals) grow(g growth) {
	t.buckets.Add(g.buckets)
	t.liveBytes.Add(g.liveBytes)
}

// outcome is a subtree after an update.
type outcome struct {
	refs    []ref
	history []hashedMoment
	changes []hashedChange // for the page above
}

// run returns the new tree, and its root after each block of the window.
func (u *update) run(root ref, handles []handle) (ref, []hashedMoment, error) {
	u.sizeTasks(len(handles))
	var out outcome
	var err error
	if u.atTip() {
		out, err = u.byWorkerPool(root, handles)
	} else {
		out, err = u.subtree([]ref{root}, position{}, handles)()
	}
	if err != nil {
		return ref{}, nil, err
	}
	return out.refs[0], rootsOf(out.history, len(u.window.diffs)), nil
}

// atTip says whether the window is a lone block above finality.
func (u *update) atTip() bool { return u.keepUndo && len(u.window.diffs) == 1 }

func (u *update) sizeTasks(writes int) {
	u.taskWrites = maxTaskWrites
	if writes > 0 {
		u.taskWrites = min(maxTaskWrites, 1+maxTaskBytes*writes/u.window.bytes)
	}
	if u.atTip() { // tasks are smaller, since the other cores are idle during the last one
		u.taskWrites = min(u.taskWrites, maxTaskWrites/2, max(writes/(8*u.workers), minTaskWrites))
	}
}

// sweeps says whether the update visits a subtree even without writes to it: to clean it, or to undo blocks.
func (u *update) sweeps(r *ref) bool { return r.epoch.below(u.cleanBelow) || u.rewinds(r) }

func (u *update) sweepsAny(refs []ref) bool {
	for i := 0; (u.cleanBelow != 0 || u.rewindTo != nil) && i < len(refs); i++ {
		if u.sweeps(&refs[i]) {
			return true
		}
	}
	return false
}

func (u *update) rewinds(r *ref) bool { return u.rewindTo != nil && u.rewindTo.precedes(r.undo) }

func (u *update) worthSplitting(refs []ref, depth, writes int) bool {
	if depth+pageBits > handleBits {
		return false
	}
	if len(refs) == 1 && !refs[0].isPage { // a bucket is one task, unless a snapshot's chunk is sure to split it
		return u.importing && refs[0].keys == none && writes > max(u.taskWrites, u.limits.bucketEntries)
	}
	if writes > u.taskWrites {
		return true
	}
	if depth >= u.sweepDepth {
		return false
	}
	if u.rewindTo != nil {
		return u.sweepsAny(refs)
	}
	return u.countToClean(refs, maxTaskMoves) >= maxTaskMoves
}

// countToClean counts the buckets of a subtree that cleaning moves, and stops at a
// limit. A page that is not in memory might have any number.
func (u *update) countToClean(refs []ref, limit int) (n int) {
	for i := 0; i < len(refs) && n < limit; i++ {
		switch r := &refs[i]; {
		case !r.epoch.below(u.cleanBelow):
		case !r.isPage:
			n++
		case r.first == nil:
			return limit
		default:
			n += u.countToClean(r.held(), limit-n)
		}
	}
	return n
}

// promise waits for an outcome.
type promise func() (outcome, error)

func settled(out outcome, err error) promise { return func() (outcome, error) { return out, err } }

// inBackground does some work on a goroutine that the promise owns.
func inBackground(work promise) promise {
	var done sync.WaitGroup
	var out outcome
	var err error
	done.Go(func() { out, err = work() })
	return func() (outcome, error) { done.Wait(); return out, err }
}

// later does some work in the background, or at once if the update has one core.
func (u *update) later(work promise) promise {
	if u.workers > 1 && !u.alone {
		return inBackground(work)
	}
	return settled(work())
}

// subtree updates the subtree that refs tile: as one task if that is little
// work, and otherwise by halves. It starts the tasks in path order, as the pool
// has room, and returns once the last has started.
func (u *update) subtree(refs []ref, at position, handles []handle) promise {
	if !u.worthSplitting(refs, at.depth, len(handles)) {
		u.tasks.wait()
		return u.later(func() (outcome, error) {
			out, _, err := u.asTask(refs, at, handles)
			return out, err
		})
	}
	refs, inner, err := u.unfold(refs, at)
	if err != nil {
		return settled(outcome{}, err)
	}
	leftRefs, rightRefs := halves(inner, at.depth)
	leftHandles, rightHandles := partition(handles, at.depth)
	left := u.subtree(leftRefs, at.child(0), leftHandles)
	return u.both(refs, at, left, u.subtree(rightRefs, at.child(1), rightHandles))
}

// asTask updates a subtree as one task, after pool.wait, and says whether that
// waited for the disk.
func (u *update) asTask(refs []ref, at position, handles []handle) (out outcome, waited bool, err error) {
	t := u.tasks.take(u)
	defer u.tasks.put(t)
	defer u.workedBytes.Add(int64(u.writeBytes * float64(len(handles))))
	if u.scan != nil {
		// What a long window leaves unwritten delays its checkpoint, and until then
		// the disk holds the garbage of this window beside that of the next.
		wake(u.wakeSaver)
	}
	out, err = t.do(refs, at, handles)
	return out, t.waited, err
}

// unfold opens a subtree so that it can be halved. Inner is two or more refs that tile
// it. Outer is the one ref of their page if they have a page to themselves, and otherwise inner.
func (u *update) unfold(refs []ref, at position) (outer, inner []ref, err error) {
	switch {
	case len(refs) > 1:
		return refs, refs, nil
	case refs[0].isPage:
		p, err := u.openPage(&refs[0], new(scratch))
		u.grow(p.lost)
		outer := refs[0]
		outer.undo = p.undo
		return []ref{outer}, p.refs, err
	}
	u.buckets.Add(1) // an empty bucket becomes two
	half := ref{depth: uint8(at.depth + 1), epoch: noEpoch}
	inner = []ref{half, half}
	if at.depth%pageBits != 0 {
		return inner, inner, nil
	}
	return refs, inner, nil
}

// both promises the parent of two halves.
func (u *update) both(refs []ref, at position, left, right promise) promise {
	return u.later(func() (outcome, error) {
		l, leftErr := left()
		r, err := right()
		if err = worse(leftErr, err); err != nil {
			return outcome{}, err
		}
		return u.parent(refs, at, l, r)
	})
}

// parent joins the outcomes of a subtree's halves.
func (u *update) parent(refs []ref, at position, left, right outcome) (outcome, error) {
	u.tasks.wait()
	t := u.tasks.take(u)
	defer u.tasks.put(t)
	return t.joinHalves(refs, at, left, right)
}

func (t *task) joinHalves(refs []ref, at position, left, right outcome) (outcome, error) {
	var long []hashedMoment
	// Undo needs every moment in the circuit, and its windows are short.
	if !t.keepUndo && len(left.history)+len(right.history) > longHistory {
		long = mergeHistories(&t.batch, left.history, right.history)
		left.history, right.history = ends(left.history), ends(right.history)
	}
	t.adopt(left)
	t.adopt(right)
	t.merge()
	if len(refs) == 1 {
		t.replacePage(&refs[0], refs[0].undo, at, stackMark{}, nil)
	}
	out, err := t.finish()
	if long != nil {
		out.history = long
	}
	return out, err
}

// worse chooses between two errors. It prefers corruption, for which the state must be rebuilt.
func worse(a, b error) error {
	if a == nil || errors.Is(b, ErrCorrupt) {
		return b
	}
	return a
}
