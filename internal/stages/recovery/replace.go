package recovery

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/snapshot"
	"github.com/tessel-network/tessel/internal/util/units"
)

// No state is deleted before its replacement's root is checked. One that cannot go on is kept, whatever the reason, and
// another is replayed or fetched beside it. Without room for both the node waits. Every start tries the kept state
// first, and one that only waits for its head to become final also goes back into use as soon as that happens; see kept.go.

// replacement watches the two states.
type replacement struct {
	*node
	kept      keptState
	regain    regain
	room      room
	aside     *chain.Header // see replay
	cleanedUp bool          // any replacement that is not in use is gone
}

// replaceState is the step for a state that cannot go on, for a reason that has been logged.
func replaceState(s *search) (outcome, error) {
	if err := s.state.Replace(); err != nil {
		return nil, err
	}
	s.replaced = true
	return s.find(replaceIfUnchecked)
}

// replace is that step for a reason that the search has found.
func (s *search) replace(why error) (outcome, error) {
	s.log.Warn("the state cannot go on, and is kept until another has been built or fetched beside it", "because", why)
	return replaceState(s)
}

// watchReplay lets a replay that counts take the kept state's place. A download does so by itself as it ends.
func (r *replacement) watchReplay() {
	old, kept := r.State.Kept()
	if !kept || !r.Head.HasState() || r.room.resting || r.Loop.StateBusy() || r.finality.Halted() || !r.replayCounts(old) {
		return
	}
	r.applier.DropBranch()
	var err error
	r.Loop.DoState(machine.Cost{}, func() { err = r.State.TakeOver() }, func() { r.Loop.Succeeded(err) })
}

// replayCounts reports that a replay has checked the root of the kept state's block, or of a final block that is as high.
// A longer branch is not enough, since it may lose. If that block is not known, the replay must have caught up with the chain.
func (r *replacement) replayCounts(old chain.Ref) bool {
	head, same := r.Head.Node(), r.Tree.Get(old)
	if old.Height == 0 {
		return head.Height > 0 && head == r.Tree.Best() && head.Height >= r.finality.Top().Height && !r.liveness.NeedsProof() && !r.offline
	}
	return r.Head.Final().Height >= old.Height || (same != nil && same.Attached() && r.Tree.Fork(head, same) == same)
}

// describeReplay tells an operator what would spare a replay. It is empty if nothing.
func (r *replacement) describeReplay() string {
	const building = "building its state again from old blocks"
	switch _, setAside := r.State.Aside(); {
	case r.replayIsBelowKept():
		return fmt.Sprintf(building+"; a certificate at height %d would let it repair the damaged one instead", r.kept.height)
	case setAside && r.aside != nil && r.Head.Height() < r.aside.Height:
		return fmt.Sprintf(building+", which it must fetch; with --checkpoint %d:%s it would finish at once from the damaged state", r.aside.Height, r.aside.Hash())
	case r.Head.HasState() && r.Head.Recovered() && !r.history.MayMoveBase() && r.Head.Height()+1 < r.history.Kept().From:
		return building + ", which it must fetch" + snapshot.CheckpointAdvice(r.Saver.FinalRun())
	}
	return ""
}

// dropUnused deletes an unfinished replacement, once the node has done without it.
func (r *replacement) dropUnused() {
	maySkip := r.history.MayMoveBase() && r.Head.Height() < r.Saver.FinalRun().Last
	aside, _ := r.State.Aside()
	if r.cleanedUp || maySkip || !r.pastCheckpoint() || (aside.Salvaged && r.Head.Height() < aside.Lowest) {
		return
	}
	r.cleanedUp = true
	var err error
	r.Loop.Do(machine.Chore, machine.Cost{}, func() { err = r.State.DropIncoming() }, func() {
		if _, kept := r.State.Kept(); r.Loop.Succeeded(err) && !kept && r.State.ReplayBegun() { // which the state has yet to pass
			r.Loop.After(skipTimeout, func() { r.cleanedUp = false })
		}
	})
}

// room is the wait for enough disk to hold two states.
type room struct {
	lackingBytes int64
	resting      bool // until the next try
}

func (k room) describe() string {
	return fmt.Sprintf("it needs %s more free disk to get a new state beside the old one, which it keeps until then; "+
		"free that, or stop the node and give up the old state with `tessel db reset`", units.Bytes(k.lackingBytes))
}

// awaitRoom notes how much disk is lacking, and reports whether any is.
func (r *replacement) awaitRoom(lackingBytes int64) bool {
	isNews := r.room.lackingBytes == 0
	if r.room.lackingBytes = lackingBytes; lackingBytes == 0 {
		return false
	}
	r.room.resting = true
	r.Loop.After(seekTime, func() { r.room.resting = false })
	if isNews {
		r.Loop.Log.Error(r.room.describe())
	}
	return true
}

// OutOfRoom leaves a replacement as it is. The next search waits for room, and then takes it up again.
func (r *Recovery) OutOfRoom() { r.leaveState() }

// leaveState stops building on the state or the snapshot in use, so that a search is due.
func (n *node) leaveState() {
	n.snapshot.Abandon()
	n.Head.LoseState()
	n.Head.Unroot()
}

// Explain adds to the error of a full disk, if a kept state takes up some of that.
func (r *Recovery) Explain(err error) error {
	if _, kept := r.State.Kept(); kept && errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("%w; the old state is kept beside the new one, and `tessel db reset` gives up both", err)
	}
	return err
}
