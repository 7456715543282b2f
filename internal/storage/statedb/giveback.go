package statedb

import (
	"context"
	"math"
	"runtime/debug"
	"time"
)

// This file returns memory to the system when the grant falls, and after a deep reorg. Storing pages is not enough for that, since a slab
// goes only when it is empty, and every slab has some nodes that stay. See journal/default-memory.md.

// grantInterval is how often the grant is asked for while no block comes.
const grantInterval = 500 * time.Millisecond

func (u *upkeep) watchGrant(ctx context.Context) {
	ticker := time.NewTicker(grantInterval)
	defer ticker.Stop()
	repeat(ctx, u, ticker.C, func(context.Context) error {
		defer ticker.Reset(grantInterval) // so that blocks have a turn, however long this took
		return u.store.writer.giveBack()
	})
}

// giveBack cuts a heap that has outgrown a fallen grant to a part of that. What others have pinned is left for the next call.
// One that a branch has swollen gets a single try, since patches keep its last slabs in use for a long time.
func (w *writer) giveBack() error {
	if w.mu.TryLock() { // or else the change under way will ask
		w.budget.follow(w.tip().totals, w.heap)
		w.mu.Unlock()
	}
	held, granted := w.heap.bytes(), w.budget.bytes()
	if swollen := w.branchEnded.Swap(false) && held > granted+granted/8; !swollen && !w.budget.hasFallenBelow(held) {
		return nil
	}
	fitted := func(head *version) (*version, error) {
		p := w.newPass(head, head.Block.Height, nil)
		p.keepSplits, p.keepRedo = true, true
		return w.conclude(head, p, head.root, 0)
	}
	// Blocks have their turns between the steps. They also take steps themselves, so these end when one gains nothing.
	for last := int64(math.MaxInt64); w.tip().memoryBytes < last && w.tip().memoryBytes > w.budget.mostTreeBytes()+w.limits.storeStepBytes; {
		last = w.tip().memoryBytes
		if err := w.locked(func(head *version, final uint64) error { return w.replaceHead(head, final, fitted) }); err != nil {
			return err
		}
	}
	err := w.rehouse(fitted)
	if err != nil || w.heap.liveBytes.Load() > w.budget.bytes() {
		return err
	}
	err = w.rehouse(func(head *version) (*version, error) {
		return head.withRoot(w.movedBelow(head.root, w.heap.unitAfter(w.budget.keptBytes()))), nil
	})
	debug.FreeOSMemory()
	w.budget.settle(w.heap.bytes())
	return err
}

// rehouse replaces the head with one that holds the same pages differently, lets go of its ancestors, and collects.
func (w *writer) rehouse(next change) error {
	var finish func()
	err := w.locked(func(head *version, final uint64) error {
		err := w.replaceHead(head, final, next)
		if err == nil {
			w.heap.forgoSpare()
			finish = w.heap.beginCollection(w.roots())
		}
		return err
	})
	if finish != nil {
		finish()
	}
	return err
}

// replaceHead is the part of that which holds the lock.
func (w *writer) replaceHead(head *version, final uint64, next change) error {
	v, err := next(head)
	if err == nil {
		w.speculation = nil
		w.publish(v, final, true)
	}
	return err
}

// movedBelow copies the nodes of a tree that lie at or beyond a unit. The heap puts the copies in its first free runs.
func (t trees) movedBelow(n *node, unit uint32) *node {
	if n == nil {
		return nil
	}
	child := [2]*node{t.movedBelow(n.child[0], unit), t.movedBelow(n.child[1], unit)}
	if child == n.child && n.unit < unit {
		return n
	}
	moved := t.newNode(len(n.data))
	copy(moved.data, n.data)
	moved.child, moved.marked, moved.totals, moved.hash = child, n.marked, n.totals, n.hash
	return moved
}

// unitAfter is the first unit beyond the slabs that hold the heap's first so many bytes.
func (h *heap) unitAfter(bytes int64) uint32 {
	h.mu.Lock()
	defer h.mu.Unlock()
	i := 0
	for ; i < len(h.slabs) && bytes > 0; i++ {
		bytes -= int64(len(h.slabs[i].bytes))
	}
	return uint32(i << h.slabBits)
}

// forgoSpare has the next collection keep no empty slabs for new nodes.
func (h *heap) forgoSpare() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.newUnits = 0
}
