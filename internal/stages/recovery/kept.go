package recovery

import (
	"cmp"
	"errors"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage"
)

// keptState is a damaged state that is being replaced, but that can still be repaired if its head becomes final.
type keptState struct {
	height  uint64 // at which it can be read; zero if none is kept
	head    chain.Ref
	checked checkedRoots

	fetching bool // its replacement is a download
	unlinked bool // only missing headers of its branch stand in the way of a download
}

// replaceUntilFinal is replace for such a state. It fetches the replacement if a peer or a file has one that the node may use.
func (s *search) replaceUntilFinal(height uint64) (found outcome, err error) {
	if _, isReplacement := s.state.Kept(); isReplacement {
		return s.replace(errUnreadable)
	}
	kept, err := s.describeKept(height)
	if err != nil {
		return nil, err
	}
	s.checkedHeight, s.replaced = max(s.checkedHeight, kept.checked.final), true
	_, importing := s.state.Importing()
	switch {
	case (s.needsSnapshot || s.tookBack) && (s.mayMoveBase || s.final().Last <= s.checkedHeight): // if it was taken back, a peer has shown a state before
		if s.needsSnapshot, err = true, s.state.FetchBeside(); err == nil {
			found, err = s.locate()
		}
	case importing: // a salvage by the tool of release 3a3940b7 looks like a download
		if err = s.state.SetAside(); err == nil {
			found, err = s.locate()
		}
	default:
		found, err = replaceState(s)
	}
	_, kept.fetching = found.(*download)
	// The headers are awaited only once, as the tree may have one that the disk lacks.
	kept.unlinked = kept.unlinked && s.needsSnapshot && !s.tookBack
	s.kept = kept
	return found, err
}

func (s *search) describeKept(height uint64) (keptState, error) {
	k, head := keptState{height: height}, s.state.Head()
	k.head = cmp.Or(head, s.progress.Checked) // an import has no head
	if head.Height <= s.checkedHeight {
		return k, nil
	}
	below, err := s.belowUnfinal()
	if k.unlinked = storage.IsDamage(err); k.unlinked {
		return k, nil
	}
	if err == nil && below.Hash == s.final().Hash {
		k.checked, err = s.checkedByState(s.final().Last)
	}
	return k, err
}

// keep takes up what a search has found out about the state that it has kept.
func (r *replacement) keep(k keptState) {
	r.kept, r.regain = k, regain{}
	if !k.fetching {
		r.snapshot.GiveUp()
	}
	r.Loop.Log.Warn("the state will be built or fetched again, and the damaged one is kept until that is done or its head is final", "height", k.height)
	r.noteChecked(k.checked)
}

// watchKept stops the replacement if the next search is to go back to the kept state.
func (r *replacement) watchKept() {
	if r.Loop.StateBusy() {
		return
	}
	if _, kept := r.State.Kept(); !kept || r.kept.height == 0 {
		r.kept = keptState{}
		return
	}
	if !r.keptIsDue() && r.snapshot.Futile() { // its former head has lost
		r.history.ForgetChecked()
	}
	if r.keptIsDue() {
		r.leaveState()
	} else if r.snapshot.Active() {
		if r.checkWayBack(); r.regain.passed {
			r.snapshot.HoldFor(0)
		}
	}
}

// keptIsDue reports that the kept state is worth another look before a replay has reached it. Finality has
// reached it, or has passed the blocks at which the download may end, or the headers of its branch have returned.
func (r *replacement) keptIsDue() bool {
	k, run := r.kept, r.Saver.FinalRun()
	if k.height == 0 || r.next.skippedFrom != nil || (r.Head.HasState() && r.Head.Height() >= k.height) {
		return false
	}
	overtaken := k.fetching && !r.history.MayMoveBase() && run.Last > r.history.CheckedHeight()
	own := r.Tree.Get(k.head)
	returned := k.unlinked && !k.fetching && own != nil && own.Attached() && own.Notes.Saved() != 0
	return run.Has(k.height) || overtaken || returned
}

// replayIsBelowKept has the node refuse queries. A branch that has won may be shorter than the kept state's, and need not reach its height.
func (r *replacement) replayIsBelowKept() bool {
	k := &r.kept
	if k.fetching || k.height <= r.Head.Height() {
		return false
	}
	switch former := r.Tree.Get(k.head); {
	case !r.Head.HasState():
		return true
	case r.liveness.Live(): // or it would refuse for a moment as the chain reaches that height
		return false
	case former != nil:
		return !former.Dead() && !r.Head.Node().Beats(former.Header)
	}
	return r.Tree.Best().Height >= k.height // or else the head record decides, as for a state that is lost
}

// A download ends at a final block, below the head of the kept state. So it replaces that
// state only once the blocks that lead back there, or to a better head, have all been read.

// rereadGap spaces those readings, should one fail for a block that the tree goes on taking for whole.
const rereadGap = 5 * time.Second

// regain is the check of those blocks.
type regain struct {
	lost            *storage.LostPayload
	passed, resting bool
}

// checkWayBack reads them if they are all saved, and has any that is damaged fetched again.
func (r *replacement) checkWayBack() {
	g, tip := &r.regain, r.Tree.BestReady()
	if g.lost != nil && r.Tree.Need(g.lost.Header.Height) {
		r.history.Repairer().LosePayload(*g.lost)
		g.lost = nil
		return
	}
	former := r.Tree.Get(r.kept.head)
	reaches := tip.Height >= r.kept.height || (former != nil && (former.Dead() || tip.Beats(former.Header)))
	if g.passed || g.resting || g.lost != nil || !reaches || !r.snapshot.Fetched() {
		return
	}
	top, end := tip.Ref(), r.snapshot.Height()
	var err error
	r.Loop.DoState(machine.Cost{}, func() { err = checkBlocksAbove(r.Loop.Context(), r.Store, top, end) }, func() {
		if g.lost, g.resting = errors.AsType[*storage.LostPayload](err); g.resting {
			r.Loop.After(rereadGap, func() { g.resting = false })
			return
		}
		g.passed = storage.IsDamage(err) || r.Loop.Succeeded(err) // the tree has a header that only the disk has lost
	})
}
