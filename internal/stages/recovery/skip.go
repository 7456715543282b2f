package recovery

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// A node that has been away may find that every peer has pruned its next block.
// If it has a checkpoint, whether above its head or below, it then skips ahead to a snapshot.
// It keeps its blocks, and its old state until the new one has been checked, so until then a
// restart takes it back to where it was. The blocks that it skips become a gap in its history.
// pace.go has it do the same if its blocks do come, but far too slowly.

const (
	// skipTimeout is how long the next block is waited for. What peers claim to
	// hold does not count, as it costs nothing to claim.
	skipTimeout = 30 * time.Second
	// seekTime into that wait, the next block's header is asked for before all others.
	seekTime = 10 * time.Second
	// A node that has passed its checkpoint, and is at most nearBlocks below finality, more
	// likely has a slow link than peers that have pruned so much. It waits for nearTimeout.
	nearBlocks  = 64
	nearTimeout = 10 * time.Minute
	// A snapshot that lacks more than nearBlocks must get leastBlocks of them in each wait.
	// That is more than are signed in skipTimeout, though not in a longer wait.
	leastBlocks = 16
	// Peers prune whole stretches, so if a snapshot lacks only lateBlocks between others, those
	// are more likely late. It waits twice as long.
	lateBlocks = 4
	// Giving up a snapshot, or a state that is past the checkpoint, loses work. So the node waits
	// for as long as fetching that again would take, and a wait does not count if no peer was heard
	// for outageTime, which is several polls of a quiet network. And each of a kind waits twice as
	// long as the last, so that a slow link finishes in the end, and a peer that withholds
	// blocks now and then gains ever less. Neither takes a wait beyond maxDoublings.
	outageTime   = 15 * time.Second
	maxDoublings = 7
)

// skipTimer times the wait for the next block.
type skipTimer struct {
	timer    machine.Timer // nil unless the node is waiting, and could skip
	whole    uint64        // the height up to which blocks were saved when it was set
	began    time.Time
	wait     time.Duration
	overdue  bool // seekTime has passed
	expired  bool
	hasRoom  bool // for a second state, since it expired
	heardAt  time.Time
	restarts int // snapshots that have been given up
	skips    int // states past the checkpoint that have been given up
}

func (k *skipTimer) stop() {
	if k.timer != nil {
		k.timer.Stop()
	}
	k.timer, k.overdue, k.expired, k.hasRoom = nil, false, false, false
}

// nextBlockOverdue reports that the node will soon skip ahead, unless its next block comes.
func (r *Recovery) nextBlockOverdue() bool { return r.skipTimer.overdue && r.head.HasState() }

// pastCheckpoint reports that the node has a state that a skip is not meant to replace.
func (r *Recovery) pastCheckpoint() bool {
	return r.head.HasState() && r.head.Height() >= max(r.finality.Checkpoint().Height, r.history.Applied())
}

// needsPeers reports that only time in which peers are heard counts towards a skip.
func (r *Recovery) needsPeers() bool { return r.snapshot.Active() || r.pastCheckpoint() }

// cutOff reports that no peer has been heard for outageTime.
func (r *Recovery) cutOff() bool { return r.loop.Now().Sub(r.skipTimer.heardAt) > outageTime }

// Heard notes that some peer has sent something, whatever it was.
func (r *Recovery) Heard() {
	k, outage := &r.skipTimer, r.cutOff()
	k.heardAt = r.loop.Now()
	waiting, pacing := k.timer != nil && r.needsPeers(), r.pace.phase == measuring
	repairing := r.snapshot.Refilling() || r.snapshot.AwaitsLaterChunks() // so watchRepair has a timer to set
	if !outage || (!waiting && !pacing && !repairing) {
		return
	}
	if waiting {
		k.stop()
	}
	if pacing {
		r.stopPacing()
	}
	r.loop.React()
}

// skipTarget is the index of the run in which a snapshot could be taken, or -1
// if the node may not skip.
func (r *Recovery) skipTarget() int {
	checkpoint, lost := r.finality.Checkpoint().Height, r.finality.Lost()
	hasState, head := r.head.HasState(), r.head.Height()
	linked := slices.IndexFunc(r.finality.Runs(), func(run blockstore.Run) bool { return run.First <= checkpoint && checkpoint <= run.Last })
	switch {
	case r.finality.Halted() || !r.head.Recovered() || !r.history.MayMoveBase():
		return -1
	case linked > 0, linked == 0 && hasState && head < checkpoint:
		return linked
	case !hasState && lost != nil && lost.Last < checkpoint:
		return linked
	case hasState && head < r.history.Applied():
		return 0 // it is building again a state that it has checked before
	case hasState && r.saver.WholeHeight() < r.saver.FinalRun().Last:
		return 0 // any final block above the checkpoint may be its base
	case r.head.Importing() && r.saver.WholeHeight() < r.snapshot.Height():
		return 0
	}
	return -1
}

// WatchNextBlock skips ahead once the next block has been awaited for long enough.
func (r *Recovery) WatchNextBlock() {
	k := &r.skipTimer
	if r.head.HasState() && !k.expired {
		r.room.lackingBytes = 0
	}
	target := r.skipTarget()
	r.watchPace(target)
	ownDelay := r.loop.StateBusy() || r.applier.Gathering() || r.saver.StalledFor(outageTime)
	if r.pace.outrun && !r.loop.StateBusy() {
		k.stop()
		r.skipTo(target, r.saver.WholeHeight(), "the next blocks come too slowly to catch up with, and peers deliver the state much sooner, so the node will fetch that")
		return
	}
	if target < 0 || ownDelay || r.pace.crowdsOutBlocks() {
		k.stop()
		r.dropUnusedImport()
		return
	}
	whole := r.saver.WholeHeight()
	wait, least := r.patience(whole)
	switch {
	case k.timer == nil || whole < k.whole || whole >= k.whole+least:
		k.whole, k.began = whole, r.loop.Now()
		r.awaitNextBlock(wait)
	case wait != k.wait: // as a snapshot grows, or finality moves away. The time that has passed still counts
		r.awaitNextBlock(wait)
	case k.expired && r.needsPeers() && r.cutOff():
		// The node is cut off, so no other snapshot would do better.
	case k.expired && target > 0 && r.awaited > 0 && r.state.Head().Height >= r.finality.Checkpoint().Height:
		// The state has outlived the blocks, and needs no header below the checkpoint.
		k.stop()
		r.finality.SkipTo(target)
	case k.expired && r.head.HasState() && !k.hasRoom:
		r.checkRoomToSkip()
	case k.expired:
		k.stop()
		r.skipTo(target, whole, "no peer has sent the next block, so the node will fetch the state at a later one")
	}
}

// checkRoomToSkip keeps a state in use for as long as no other would fit beside it.
func (r *Recovery) checkRoomToSkip() {
	if r.room.resting {
		return
	}
	r.room.resting = true
	var lacking int64
	var err error
	r.loop.Do(machine.Chore, machine.Cost{}, func() { lacking, err = r.state.MakeRoom() }, func() {
		r.room.resting = false
		r.skipTimer.hasRoom = r.loop.Succeeded(err) && r.skipTimer.expired && !r.awaitRoom(lacking)
	})
}

// awaitNextBlock sets the timer for a wait that has begun.
func (r *Recovery) awaitNextBlock(wait time.Duration) {
	k := &r.skipTimer
	k.stop()
	k.wait = wait
	until := func(d time.Duration) time.Duration { return max(k.began.Add(d).Sub(r.loop.Now()), 0) }
	k.timer = r.loop.After(until(seekTime), func() {
		k.overdue = true
		k.timer = r.loop.After(until(wait), func() { k.expired = true })
	})
}

// patience is how long to wait, and for how many blocks above a height.
func (r *Recovery) patience(whole uint64) (wait time.Duration, blocks uint64) {
	doublings := r.skipTimer.restarts
	if r.pastCheckpoint() {
		doublings = r.skipTimer.skips
	}
	wait = skipTimeout << min(doublings, maxDoublings)
	if r.head.Importing() || r.pastCheckpoint() {
		wait = max(wait, min(r.patienceForState(), skipTimeout<<maxDoublings))
	}
	switch {
	case r.head.Importing() && r.snapshot.Height() > whole+nearBlocks:
		return wait, leastBlocks
	case r.head.Importing() && r.lacksFewBlocks(whole):
		return 2 * wait, 1
	case r.pastCheckpoint() && r.saver.FinalRun().Last <= whole+nearBlocks:
		return max(wait, nearTimeout), 1
	}
	return wait, 1
}

// lacksFewBlocks reports whether the snapshot lacks from one to lateBlocks of the blocks
// that it needs above a height, and has the last of them.
func (r *Recovery) lacksFewBlocks(whole uint64) bool {
	lacking, last := 0, r.snapshot.Height()
	if r.tree.Best().Height < last {
		return false
	}
	for n := r.tree.BestAt(last); n != nil && n.Height > whole; n = n.Previous() {
		if !n.Notes.Saved().Has(blockstore.Whole) {
			lacking++
		}
		if lacking > lateBlocks || (lacking > 0 && n.Height == last) {
			return false
		}
	}
	return lacking > 0
}

// skipTo gives up the state or snapshot in hand, for a snapshot in a run.
func (r *Recovery) skipTo(target int, whole uint64, why string) {
	r.stopPacing()
	if r.snapshot.Refilling() { // its sound parts do not need that block
		r.giveUpRefill()
		r.loop.React()
		return
	}
	r.loop.Log.Warn(why, "height", whole+1)
	if r.head.Importing() {
		r.skipTimer.restarts++
	} else if r.pastCheckpoint() {
		r.skipTimer.skips++
	}
	if lost := r.finality.Lost(); lost != nil {
		whole = max(whole, lost.Last)
	}
	r.view.Freeze()
	r.head.LoseState()
	r.head.Unroot()
	r.snapshot.Abandon()
	r.finality.SkipTo(target)
	r.repairer.StopWaiting()
	r.unvouched = false
	r.awaited = 0
	r.skippedFrom = &whole
}

// dropUnusedImport deletes an unfinished replacement, once the node has done without it.
func (r *Recovery) dropUnusedImport() {
	maySkip := r.history.MayMoveBase() && r.head.Height() < r.saver.FinalRun().Last
	aside, _ := r.state.Aside()
	if r.cleanedUp || maySkip || !r.pastCheckpoint() || (aside.Salvaged && r.head.Height() < aside.Lowest) {
		return
	}
	r.cleanedUp = true
	var err error
	r.loop.Do(machine.Chore, machine.Cost{}, func() { err = r.state.DropIncoming() }, func() {
		if _, kept := r.state.Kept(); r.loop.Succeeded(err) && !kept && r.state.ReplayBegun() { // which the state has yet to pass
			r.loop.After(skipTimeout, func() { r.cleanedUp = false })
		}
	})
}
