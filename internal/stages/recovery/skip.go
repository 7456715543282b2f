package recovery

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// A node that has been away may find that every peer has pruned its next block.
// If it has a checkpoint, whether above its head or below, it then skips ahead to a snapshot.
// It keeps its blocks, and its old state until the new one has been checked, so until then a
// restart takes it back to where it was. So do the blocks, if they come after all: see race.go. Otherwise
// they become a gap in its history. pace.go has it skip too if its blocks do come, but the state would be quicker.
//
// A download that lacks a block is skipped by the same rule, and is restarted in place. A slow link is told from a missing block by a sample of the state, and
// peers that cause skip after skip are held back by a rest. See journal/coming-back.md.

const (
	// skipTimeout is how long the next block is waited for, whatever peers claim to hold.
	skipTimeout = 30 * time.Second
	// seekTime into that wait, the next block's header is asked for before all others. The search
	// for other peers has had a few rounds by then, so a snapshot's wait may end if all say that they have pruned the block.
	seekTime = 10 * time.Second
	// A snapshot that lacks more than nearBlocks must get leastBlocks of them in each wait.
	nearBlocks  = 64
	leastBlocks = 16
	// A wait does not count if no peer was heard for outageTime, which is several polls of a quiet network.
	outageTime = 15 * time.Second
	// proofBytes of state, for the awaited block and each that has come meanwhile, show that the link has room
	// for it. A state that is no larger needs no such proof, as fetching it costs no more.
	proofBytes = linkFactor * chain.MaxPayloadBytes
)

// skipTimer times the wait for the next block.
type skipTimer struct {
	timer        machine.Timer // nil unless the node is waiting, and could skip
	whole        uint64        // the height up to which blocks were saved when it was set
	overdue      bool          // seekTime has passed
	fetchedEarly bool          // in this wait
	expired      bool
	sampledFrom  *uint64 // the same height when the sample began; nil unless one is being taken
	hasRoom      bool    // for a second state, since the skip became due
	heardAt      time.Time
}

// stopSkipTimer ends the wait.
func (r *Recovery) stopSkipTimer() {
	k := &r.skipTimer
	if k.timer != nil {
		k.timer.Stop()
	}
	if k.sampledFrom != nil {
		r.snapshot.EndSample()
	}
	*k = skipTimer{heardAt: k.heardAt}
}

// skipRest keeps peers from having a node fetch states without end. Two in a row are free. Before each
// further one, the node goes without for as long as all but the last have taken together. So the share of
// its time that they take tends to nothing, and a node that is seldom away never waits.
type skipRest struct {
	began, ended time.Time // the last attempt, and its last chunk
	imported     uint64    // bytes, at that chunk
	fetching     bool      // no state has come of it yet
	owed         time.Duration
	timer        machine.Timer
}

// charge notes that an attempt begins. Each counts as at least seekTime.
func (k *skipRest) charge(now time.Time) {
	if !k.began.IsZero() {
		k.owed += max(k.ended.Sub(k.began), seekTime)
	}
	k.began, k.ended = now, now
}

// watchRest follows the download of the last attempt.
func (r *Recovery) watchRest() {
	k := &r.skipRest
	if imported := r.snapshot.BytesImported(); imported != k.imported {
		if k.imported = imported; k.fetching {
			k.ended = r.loop.Now()
		}
	}
	k.fetching = k.fetching && !r.head.HasState()
}

// rested reports that the node may make another attempt. If not, it has a step follow when it may.
func (r *Recovery) rested() bool {
	k := &r.skipRest
	left := k.ended.Add(k.owed).Sub(r.loop.Now())
	if left > 0 && k.timer == nil {
		k.timer = r.loop.After(left, func() { k.timer = nil })
	}
	// Defence: peers that withhold blocks cause ever fewer downloads of the state.
	return left <= 0
}

// AskPeersWith sets the function that says whether all peers claim to have pruned the block at a height.
func (r *Recovery) AskPeersWith(pruned func(height uint64) bool) { r.allHavePruned = pruned }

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
	waiting, pacing := k.timer != nil && r.needsPeers(), r.pace.phase == measuring || r.pace.phase == sampling
	repairing := r.snapshot.Refilling() || r.snapshot.AwaitsLaterChunks() // so watchRepair has a timer to set
	if !outage || (!waiting && !pacing && !repairing) {
		return
	}
	if waiting {
		r.stopSkipTimer()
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
	if r.holdsState() && !r.mayNeedRoom() {
		r.room.lackingBytes = 0
	}
	r.watchRest()
	target := r.skipTarget()
	r.watchPace(target)
	ownDelay := r.loop.StateBusy() || r.applier.Gathering() || r.saver.StalledFor(outageTime)
	r.applier.Yield(r.pace.outrun && k.hasRoom)
	if r.pace.outrun {
		r.skipOnceIdle(target, "the next blocks come too slowly to catch up with, or are too many, and peers deliver the state much sooner, so the node will fetch that")
		return
	}
	if target < 0 || ownDelay || (r.pace.crowdsOutBlocks() && r.isSmall()) { // a large one has stateComes for that
		r.stopSkipTimer()
		r.dropUnusedImport()
		return
	}
	whole := r.saver.WholeHeight()
	switch {
	case k.timer == nil || whole < k.whole || whole >= k.whole+r.blocksAwaited(whole):
		if k.sampledFrom != nil { // in vain, and on a link that had little to spare
			r.skipRest.charge(r.loop.Now())
		}
		r.awaitNextBlock(whole)
	case k.sampledFrom != nil && r.snapshot.Sampled().Unkept:
		r.snapshot.EndSample()
		k.sampledFrom = nil
	case k.overdue && !k.fetchedEarly && r.mayFetchEarly(target, whole):
		k.sampledFrom, k.fetchedEarly, r.cleanedUp = &whole, true, false
		r.snapshot.BeginEarly(r.saver.FinalRun().Last, whole)
	case !k.expired && !(k.overdue && r.heedsClaims() && r.allHavePruned(whole+1)):
	case r.pace.phase == sampling:
	case r.needsPeers() && r.cutOff():
		// The node is cut off, so no other snapshot would do better.
	case target > 0 && r.awaited > 0 && r.state.Head().Height >= r.finality.Checkpoint().Height:
		// The state has outlived the blocks, and needs no header below the checkpoint.
		r.stopSkipTimer()
		r.finality.SkipTo(target)
	case r.holdsState() && !k.hasRoom:
		r.checkRoomToSkip()
	case r.needsPeers() && !r.snapshot.Refilling() && !(r.rested() && r.stateComes(target)):
	default:
		r.skipTo(target, "no peer has sent the next block, so the node will fetch the state at a later one")
	}
}

// skipOnceIdle skips when there is room, and the job that is moving the state has ended.
func (r *Recovery) skipOnceIdle(target int, why string) {
	switch {
	case r.holdsState() && !r.skipTimer.hasRoom:
		r.checkRoomToSkip()
	case !r.loop.StateBusy():
		r.skipTo(target, why)
	}
}

// mayFetchEarly reports that the link would idle for the rest of the wait, as all peers say that they have pruned the next block.
// The state stays in use meanwhile, so their word costs only a download, for which the node then rests as for any.
func (r *Recovery) mayFetchEarly(target int, whole uint64) bool {
	_, begun := r.state.Aside()
	_, kept := r.state.Kept()
	return target == 0 && r.pastCheckpoint() && !begun && !kept && !r.skipTimer.expired && r.pace.phase != sampling &&
		r.allHavePruned != nil && r.allHavePruned(whole+1) && !r.isSmall() && r.rested()
}

// heedsClaims reports that the wait may end early on the peers' word. That is so only for a snapshot that has no part of
// the node's own state. A node with a state would check fewer roots for it, so it always waits for the whole skipTimeout.
func (r *Recovery) heedsClaims() bool {
	return r.allHavePruned != nil && r.skipTarget() == 0 && r.head.Importing() && r.history.CheckedHeight() < r.snapshot.Floor()
}

func (r *Recovery) isSmall() bool {
	_, bytes := r.state.Work()
	return bytes <= proofBytes
}

// stateComes reports that peers deliver the state, and faster than the awaited blocks. The first call begins to find that out.
func (r *Recovery) stateComes(target int) bool {
	if r.isSmall() {
		return true
	}
	k, whole := &r.skipTimer, r.saver.WholeHeight()
	if k.sampledFrom == nil {
		k.sampledFrom = &whole
		r.snapshot.BeginSample(r.finality.Runs()[target].Last)
	}
	s := r.snapshot.Sampled()
	return s.Share == 1 || uint64(s.Bytes) >= proofBytes*(1+whole-min(whole, *k.sampledFrom))
}

// holdsState reports that a skip would keep what the node has, and so needs room beside it.
func (r *Recovery) holdsState() bool {
	return r.head.HasState() || (r.snapshot.HoldsState() && !r.snapshot.Refilling())
}

func (r *Recovery) mayNeedRoom() bool { return r.skipTimer.overdue || r.pace.outrun }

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
		r.skipTimer.hasRoom = r.loop.Succeeded(err) && r.mayNeedRoom() && !r.awaitRoom(lacking)
		if r.room.lackingBytes > 0 {
			r.history.GiveWay(r.room.lackingBytes)
		}
	})
}

// awaitNextBlock begins the wait for the block above a height.
func (r *Recovery) awaitNextBlock(whole uint64) {
	k := &r.skipTimer
	r.stopSkipTimer()
	k.whole = whole
	k.timer = r.loop.After(seekTime, func() {
		k.overdue = true
		k.timer = r.loop.After(skipTimeout-seekTime, func() { k.expired = true })
	})
}

// blocksAwaited is how many must come above a height for the wait to begin again.
func (r *Recovery) blocksAwaited(whole uint64) uint64 {
	if r.head.Importing() && r.snapshot.Height() > whole+nearBlocks {
		return leastBlocks
	}
	return 1
}

// skipTo gives up the state or snapshot in hand, for a snapshot in a run.
func (r *Recovery) skipTo(target int, why string) {
	whole := r.saver.WholeHeight()
	r.stopPacing()
	r.stopSkipTimer()
	r.applier.Yield(false)
	if r.snapshot.Refilling() { // its sound parts do not need that block
		r.giveUpRefill()
		r.loop.React()
		return
	}
	r.loop.Log.Warn(why, "height", whole+1)
	r.skipRest.charge(r.loop.Now())
	r.skipRest.fetching = true
	_, kept := r.state.Kept()
	_, begunBeside := r.state.Aside() // and is to be resumed
	if target == 0 && r.head.Importing() && r.finality.Lost() == nil && (kept || !begunBeside) && r.snapshot.Restart(whole) {
		r.loop.React()
		return
	}
	r.beginRace(target, whole)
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
