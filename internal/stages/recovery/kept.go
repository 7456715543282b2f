package recovery

import (
	"cmp"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// A state that only waits for its head to become final is not given up for a download. The node fetches the new
// one beside it, and uses whichever is ready first. Going back to the old one is what a restart would do.

// keptState is such a state, while a download is in use.
type keptState struct {
	height uint64 // at which it can be read; zero if none is kept
	head   chain.Ref

	unlinked bool // the saved headers do not show whether that head is on the final chain

	// The store's record of checked roots may lag. If set, these are what the state shows: a final height up
	// to which they have been checked, the lowest of those blocks that was never saved, and the last one checked.
	applied, lacksFrom uint64
	checked            chain.Ref
}

// keptStateIsDue reports that finality has reached the kept state, or has passed the blocks at which the download may end.
func (r *Recovery) keptStateIsDue() bool {
	kept, run := r.repair.kept, r.saver.FinalRun()
	overtaken := !r.history.MayMoveBase() && run.Last > r.history.CheckedHeight()
	return kept > 0 && r.skippedFrom == nil && (run.Has(kept) || overtaken)
}

// watchKeptState stops the download if the next search is to go back to the kept state.
func (r *Recovery) watchKeptState() {
	if r.head.HasState() {
		r.repair.kept = 0
	}
	if r.repair.kept == 0 || !r.snapshot.Active() || r.loop.StateBusy() {
		return
	}
	if !r.keptStateIsDue() && r.snapshot.Futile() { // its former head has lost
		r.history.ForgetChecked()
	}
	if r.keptStateIsDue() {
		r.snapshot.Abandon()
		r.head.Unroot()
		return
	}
	r.checkWayBack()
	if r.repair.regain.passed {
		r.snapshot.HoldFor(0)
	}
}

// noteKept takes up what a search has found out about the state that it has kept.
func (r *Recovery) noteKept(k keptState) {
	r.repair.kept, r.repair.regain, r.cleanedUp = k.height, regain{head: k.head}, false
	r.loop.Log.Warn("the state will be fetched, and the damaged one is kept until that is done or its head is final", "height", k.height)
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

// fetchBeside has a snapshot begin beside a state that can be read only at a height above finality. Without room
// for both, that state waits on. It reports false, and changes nothing, if the node could use no peer's state.
// If only missing headers stand in the way of that, the state waits for them or for finality.
func (s *search) fetchBeside(height uint64) (_ point, ok bool, err error) {
	if !s.needsSnapshot || s.beside { // it has read all its blocks or is offline, or this is itself the download
		return point{}, false, nil
	}
	kept, err := s.describeKept(height)
	s.checkedHeight = max(s.checkedHeight, kept.applied)
	if err != nil || (!s.mayMoveBase && s.progress.Final[0].Last > s.checkedHeight) {
		return point{awaitsHead: height}, kept.unlinked, err
	}
	if lacking, err := s.state.KeepIfRoom(); err != nil || lacking > 0 {
		return point{awaitsHead: height, lackingBytes: lacking}, true, err
	}
	s.takeBack, s.beside = false, true
	p, err := s.locate()
	p.kept = kept
	return p, true, err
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
