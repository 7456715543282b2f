package statedb

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// scrubInterval between two pages takes about a thousandth of a core, and checks 20 GB a day. The sweep
// of a busy chain checks everything far sooner, and the scrub then rests.
const scrubInterval = 500 * time.Millisecond

// upkeepDelay after a block leaves the cores and the disk to relaying and saving it, here and
// in other nodes on this machine. The next block ends it, so that a fast chain starves nothing.
const upkeepDelay = 500 * time.Millisecond

// upkeep says when the sweep, the summaries, checkpoints and the scrub run.
type upkeep struct {
	store  *Store
	inline bool

	jobs    []func(context.Context) error
	wake    []chan struct{}
	delay   *time.Timer // nil if it is inline
	cancel  context.CancelFunc
	running sync.WaitGroup

	reclaimedAt atomic.Uint64 // the end of the extent log at the last reclaimExtents
}

func (u *upkeep) start() {
	u.jobs = []func(context.Context) error{u.sweep, u.summarize, u.checkpoint, u.writeBack}
	var ctx context.Context
	if ctx, u.cancel = context.WithCancel(context.Background()); u.inline {
		return
	}
	for _, job := range u.jobs {
		wake := make(chan struct{}, 1)
		u.wake = append(u.wake, wake)
		u.running.Go(func() { repeat(ctx, u, wake, job) })
	}
	u.delay = time.AfterFunc(upkeepDelay, u.wakeAll)
	u.delay.Stop()
	if u.store.writer.budget.grant != nil {
		u.running.Go(func() { u.watchGrant(ctx) })
	}
	u.running.Go(func() {
		ticker, next := time.NewTicker(scrubInterval), uint64(0)
		defer ticker.Stop()
		sweepIsAhead := u.watchSweep()
		repeat(ctx, u, ticker.C, func(context.Context) error {
			if u.store.disk.oneCopy.Load() { // a quiet chain would never make a checkpoint due
				u.wakeAll()
			}
			if sweepIsAhead() {
				return nil
			}
			at, err := u.store.scrubPageAt(next)
			next = lastOf(at.Bits, at.Len) + 1
			return err
		})
	})
}

// maxSweepLead is how many turns of the scrub a burst of the sweep may stand for.
const maxSweepLead = 16

// watchSweep returns a function for each turn of the scrub. It says whether the sweep has checked a page in its place.
func (u *upkeep) watchSweep() func() bool {
	pageBytes, lead := uint64(u.store.disk.limits.extentBytes), uint64(0)
	last := u.store.versions.latest().oldest[extentLog]
	return func() bool {
		now := u.store.versions.latest().oldest[extentLog]
		lead, last = min(lead+min(now-min(last, now), math.MaxInt64), maxSweepLead*pageBytes), now
		if lead < pageBytes {
			return false
		}
		lead -= pageBytes
		return true
	}
}

// repeat logs the first of a run of failures. One that stops the store is also returned by the next change.
func repeat[T any](ctx context.Context, u *upkeep, wake <-chan T, job func(context.Context) error) {
	for failing := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-wake:
		}
		err := u.store.versions.note(job(ctx))
		switch {
		case err == nil || ctx.Err() != nil || failing:
		case errors.Is(err, ErrCorrupt):
			u.store.disk.log.Error("the state on disk is damaged; check the disk", "err", err)
		default:
			u.store.disk.log.Warn("upkeep of the state failed", "error", err)
		}
		failing = err != nil || failing && u.store.Damage() != nil
	}
}

func (u *upkeep) stop() {
	u.cancel()
	u.running.Wait()
}

// Blocks wait once mostOverdue checkpoints' worth of work is not durable. From pressingOverdue upkeep no longer
// yields to them or paces its writes, which leaves a slow disk time for the syncs.
const pressingOverdue, mostOverdue = 2, 3

// holdBack makes the writer wait if the sweep or checkpoints have fallen behind, or if there is no room to copy
// more of the tree that one holds, as there never is for a window.
func (u *upkeep) holdBack(window bool) error {
	w, c := u.store.writer, u.store.checkpointer
	if !u.inline && (window || w.late(w.tip()) > 0) { // a step from before a window would keep all the old files
		w.awaitSweep()
	}
	overdue := c.overdue()
	if w.precedence.press(overdue >= pressingOverdue || w.lags(w.tip())); overdue >= mostOverdue && !window {
		c.await() // the one that is under way may be enough
		overdue = c.overdue()
	}
	if overdue >= mostOverdue || overdue >= 1 && window {
		if err := u.store.Flush(); err != nil {
			return err
		}
	}
	if w.heap.liveBytes.Load() > w.budget.versionBytes() {
		done := w.precedence.hurry()
		c.awaitTree()
		done()
	}
	return nil
}

// headWillMove is where a block waits for upkeep. After the move, that would keep it from its readers, though the next may be far off.
func (u *upkeep) headWillMove() error {
	if u.inline {
		return nil
	}
	return u.holdBack(false)
}

func (u *upkeep) headMoved(window bool) error {
	if window || u.inline {
		if err := u.holdBack(window); err != nil || window {
			return err
		}
	}
	// What is swept in a block that has been begun is lost with it, so a chain that streams is swept at once.
	if late := u.store.writer.tidiedDraft.Swap(false); !u.inline && (u.delay.Reset(upkeepDelay) || late) {
		u.wakeAll()
	}
	if u.inline {
		for _, job := range u.jobs {
			if err := u.store.versions.note(job(context.Background())); err != nil && !errors.Is(err, ErrCorrupt) {
				return err
			}
		}
	}
	return nil
}

// branchMoved gives back disk as often as checkpoints would. They can give none while there is a branch,
// since they cut the logs from the front, which the head still needs.
func (u *upkeep) branchMoved() error {
	c, w := u.store.checkpointer, u.store.writer
	defer w.measureRoom()
	end := c.logs[extentLog].end.Load()
	written := int64(end - min(max(u.reclaimedAt.Load(), c.last.Load().listed[extentLog]), end))
	if written < c.dueBytes(w.tip(), written) {
		return nil
	}
	u.reclaimedAt.Store(end)
	if err := u.store.reclaimExtents(); !errors.Is(err, ErrCorrupt) { // the branch may not need what is damaged
		return err
	}
	return nil
}

func (u *upkeep) wakeAll() {
	for _, wake := range u.wake {
		select {
		case wake <- struct{}{}:
		default:
		}
	}
}

func (u *upkeep) sweep(ctx context.Context) error {
	w := u.store.writer
	s, err := w.tidy(nil)
	for ; s != nil && ctx.Err() == nil; s, err = w.tidy(s) {
		w.runSweep(s)
	}
	w.endSweep(s)
	return err
}

func (u *upkeep) writeBack(context.Context) error {
	u.store.disk.catchUp(extentLog, valueLog, pageLog, undoLog, mirrorLog)
	return nil
}

func (u *upkeep) summarize(ctx context.Context) error {
	v, pin := u.store.versions.retainHistory()
	defer u.store.versions.release(pin)
	return u.store.summaries.catchUp(ctx, v.Block.Height, v.History)
}

func (u *upkeep) checkpoint(context.Context) error {
	if u.store.checkpointer.overdue() == 0 && !u.store.disk.oneCopy.Load() && !u.store.disk.replaced.Load() {
		return nil
	}
	return u.store.flush()
}
