package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"syscall"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/units"
)

// No state is deleted before its replacement's root is checked. One that cannot go on is kept, whatever the reason, and
// another is replayed or fetched beside it. Without room for both the node waits. Every start tries the kept state
// first, and one that only waits for its head to become final also goes back into use as soon as that happens.

// replace keeps the state, and finds where its replacement begins. The reason may be nil if it has been logged.
func (s *search) replace(why error) (point, error) {
	if why != nil {
		s.log.Warn("the state cannot go on, and is kept until another has been built or fetched beside it", "because", why)
	}
	if err := s.state.Replace(); err != nil {
		return point{}, err
	}
	s.verdict, s.stepBack, s.takeBack, s.replaced = sound, false, false, true
	return s.find()
}

// replayCounts reports that a replay has checked the root of the kept state's block, or of a final block that is as high.
// A longer branch is not enough, since it may lose. If that block is not known, the replay must have caught up with the chain.
func (r *Recovery) replayCounts(old chain.Ref) bool {
	head, same := r.head.Node(), r.tree.Get(old)
	if old.Height == 0 {
		return head.Height > 0 && head == r.tree.Best() && head.Height >= r.finality.Top().Height && !r.liveness.NeedsProof() && !r.offline
	}
	return r.head.Final().Height >= old.Height || (same != nil && same.Attached() && r.tree.Fork(head, same) == same)
}

// watchReplay lets a replay that counts take the kept state's place.
func (r *Recovery) watchReplay() {
	old, kept := r.state.Kept()
	if !kept || !r.head.HasState() || r.room.resting || r.loop.StateBusy() || r.finality.Halted() || !r.replayCounts(old) {
		return
	}
	r.applier.DropBranch()
	var err error
	r.loop.DoState(machine.Cost{}, func() { err = r.state.TakeOver() }, func() { r.loop.Succeeded(err) })
}

// room is the wait for enough disk to hold two states.
type room struct {
	lackingBytes int64
	resting      bool // until the next try
}

func (r *Recovery) rest() {
	r.room.resting = true
	r.loop.After(seekTime, func() { r.room.resting = false })
}

// awaitRoom notes how much disk is lacking, and reports whether any is.
func (r *Recovery) awaitRoom(lackingBytes int64) bool {
	isNews := r.room.lackingBytes == 0
	if r.room.lackingBytes = lackingBytes; lackingBytes == 0 {
		return false
	}
	if r.rest(); isNews {
		r.loop.Log.Error(r.describeRoom())
	}
	return true
}

// OutOfRoom leaves a replacement as it is. The next search waits for room, and then takes it up again.
func (r *Recovery) OutOfRoom() {
	r.snapshot.Abandon()
	r.head.LoseState()
	r.head.Unroot()
}

func (r *Recovery) describeRoom() string {
	return fmt.Sprintf("it needs %s more free disk to get a new state beside the old one, which it keeps until then; "+
		"free that, or stop the node and give up the old state with `tessel db reset`", units.Bytes(r.room.lackingBytes))
}

// Explain adds to the error of a full disk, if a kept state takes up some of that.
func (r *Recovery) Explain(err error) error {
	if _, kept := r.state.Kept(); kept && errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("%w; the old state is kept beside the new one, and `tessel db reset` gives up both", err)
	}
	return err
}

// keptState is a kept state that waits for its head to become final.
type keptState struct {
	height uint64 // at which it can be read; zero if none is kept
	head   chain.Ref

	fetching bool // its replacement is a download
	unlinked bool // only missing headers of its branch stand in the way of a download

	// The store's record of checked roots may lag. If set, these are what the state shows: a final height up
	// to which they have been checked, the lowest of those blocks that was never saved, and the last one checked.
	applied, lacksFrom uint64
	checked            chain.Ref
}

// replayIsBelowKeptState has the node refuse queries. A branch that has won may be shorter than the kept state's, and need not reach its height.
func (r *Recovery) replayIsBelowKeptState() bool {
	k := &r.repair.kept
	if k.fetching || k.height <= r.head.Height() {
		return false
	}
	switch former := r.tree.Get(k.head); {
	case !r.head.HasState():
		return true
	case r.liveness.Live(): // or it would refuse for a moment as the chain reaches that height
		return false
	case former != nil:
		return !former.Dead() && !r.head.Node().Beats(former.Header)
	}
	return r.tree.Best().Height >= k.height // or else the head record decides, as for a state that is lost
}

// keptStateIsDue reports that the kept state is worth another look before a replay has reached it. Finality has
// reached it, or has passed the blocks at which the download may end, or the headers of its branch have returned.
func (r *Recovery) keptStateIsDue() bool {
	k, run := r.repair.kept, r.saver.FinalRun()
	if k.height == 0 || r.skippedFrom != nil || (r.head.HasState() && r.head.Height() >= k.height) {
		return false
	}
	overtaken := k.fetching && !r.history.MayMoveBase() && run.Last > r.history.CheckedHeight()
	own := r.tree.Get(k.head)
	returned := k.unlinked && !k.fetching && own != nil && own.Attached() && own.Notes.Saved() != 0
	return run.Has(k.height) || overtaken || returned
}

// watchKeptState stops the replacement if the next search is to go back to the kept state.
func (r *Recovery) watchKeptState() {
	if _, kept := r.state.Kept(); !kept && !r.loop.StateBusy() {
		r.repair.kept = keptState{}
	}
	if r.repair.kept.height == 0 || r.loop.StateBusy() {
		return
	}
	if !r.keptStateIsDue() && r.snapshot.Futile() { // its former head has lost
		r.history.ForgetChecked()
	}
	if r.keptStateIsDue() {
		r.snapshot.Abandon()
		r.head.LoseState()
		r.head.Unroot()
	} else if r.snapshot.Active() {
		if r.checkWayBack(); r.repair.regain.passed {
			r.snapshot.HoldFor(0)
		}
	}
}

// noteKept takes up what a search has found out about the state that it has kept.
func (r *Recovery) noteKept(k keptState) {
	r.repair.kept, r.repair.regain = k, regain{}
	if !k.fetching {
		r.snapshot.GiveUp()
	}
	r.loop.Log.Warn("the state will be built or fetched again, and the damaged one is kept until that is done or its head is final", "height", k.height)
	if k.applied == 0 {
		return
	}
	r.history.NoteApplied(k.applied)
	r.history.RecallChecked(k.checked)
	if k.lacksFrom > 0 {
		r.repairer.AddGap(k.lacksFrom, k.applied)
	}
	r.saver.SaveProgress()
}

// replaceUntilFinal is replace for a state that can be read only at a height above finality.
// It fetches the replacement if a peer or a file has one that the node may use.
func (s *search) replaceUntilFinal(height uint64) (p point, err error) {
	if _, isReplacement := s.state.Kept(); isReplacement {
		return s.replace(errors.New("it is damaged, and can be read at no final block"))
	}
	again := s.takeBack // a peer has shown a state before. The headers are awaited only once, as the tree may have one that the disk lacks
	kept, err := s.describeKept(height)
	if err != nil {
		return p, err
	}
	s.checkedHeight = max(s.checkedHeight, kept.applied)
	if (s.needsSnapshot || again) && (s.mayMoveBase || s.progress.Final[0].Last <= s.checkedHeight) {
		s.takeBack, s.replaced, s.needsSnapshot = false, true, true
		if err = s.state.FetchBeside(); err == nil {
			p, err = s.locate()
		}
	} else if _, importing := s.state.Importing(); !importing {
		p, err = s.replace(nil)
	} else if err = s.state.SetAside(); err == nil { // an earlier release's salvage looks like a download
		s.takeBack, s.replaced = false, true
		p, err = s.locate()
	}
	kept.fetching, kept.unlinked = p.snapshot != nil, kept.unlinked && s.needsSnapshot && !again
	p.kept = kept
	return p, err
}

func (s *search) describeKept(height uint64) (keptState, error) {
	k, head, run := keptState{height: height}, s.state.Head(), s.progress.Final[0]
	k.head = cmp.Or(head, s.progress.Checked) // an import has no head
	if head.Height <= s.checkedHeight {
		return k, nil
	}
	below, err := walkDown(s.ctx, s.store, head, run.Last, func(blockstore.Entry) error { return nil })
	if k.unlinked = storage.IsDamage(err); k.unlinked {
		return k, nil
	} else if err != nil || below.Hash != run.Hash {
		return k, err
	}
	if vouches, err := s.stateVouchesFor(run.Last); !vouches || err != nil {
		return k, err
	}
	if k.applied = run.Last; s.progress.Rule == "" {
		k.checked = head
	}
	k.lacksFrom, err = s.firstUnsaved(s.state.Base().Height, run.Last)
	return k, err
}
