package recovery

import (
	"fmt"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/proof"
)

// orders are what the paths have asked of the next search, which carries them out in this order.
type orders struct {
	back     *way // to what the node had before a download; see race.go
	first    step // nil unless the state has been given up
	stepBack bool // the state is at a block that the store cannot vouch for; see undo.go
	// skippedFrom is the height whose next block never came. An import that
	// needs that block is of no use. It is nil unless the node has just skipped.
	skippedFrom *uint64
	// aheadAt is the height of a state that is ahead of the saved certificates, and
	// cannot go back. It is kept, and no search is made until finality has reached it again.
	aheadAt uint64
}

// givenUp reports that the state has been given up, and nothing has been done about it yet.
func (n *node) givenUp() bool { return n.next.first != nil }

// Resume searches at the start, and blocks while it does.
func (r *Recovery) Resume() {
	saved := r.Saver.Durable()
	reached := max(saved.Applied, saved.Checked.Height)
	opened := r.View.Latest() == nil // or else the stages have been made again for a rules record, and the state has been built since
	// Neither the store nor the state can see this loss by itself.
	if r.wasMissing = opened && r.State.WasAbsent() && reached > 0; r.wasMissing {
		r.Loop.Log.Error("the state on disk is missing, and will be built again; unless it was deleted, check the disk", "reached", reached)
	}
	if part := saved.LeftDamage; part != nil { // the state records what it meets there, and is then repaired as usual
		_ = r.State.CheckHistory(r.State.Oldest())
		_, _ = r.State.Export(r.State.Head(), *part, proof.MaxChunkBytes)
	}
	r.discardLosingBlocks()
	if err := r.State.Damage(); err != nil && r.State.Oldest() > r.Saver.FinalRun().Last {
		r.StateDamaged(err) // now, or the search would undo the blocks at which peers can still supply what is lost
	}
	for r.searchIsDue() && r.Loop.Err() == nil {
		run, done := r.newSearch()
		run()
		done()
		r.Loop.Succeeded(r.headers.UnfoldNow())
	}
}

func (r *Recovery) searchIfDue() {
	if r.searchIsDue() {
		run, done := r.newSearch()
		r.Loop.DoState(machine.Cost{}, run, done)
	}
}

func (r *Recovery) searchIsDue() bool {
	run := r.Saver.FinalRun()
	lost := r.givenUp() || (!r.Head.HasState() && !r.snapshot.Active())
	finalityIsSaved := run.First == r.finality.Runs()[0].First && run.Last >= max(r.next.aheadAt, r.headWait.height)
	return lost && finalityIsSaved && !r.Loop.StateBusy() && !r.finality.Unreadable() && !r.Tree.Unfolding() && !r.replacement.room.resting
}

// newSearch takes the orders, stops all work on the state, and returns a job and what follows it.
func (r *Recovery) newSearch() (run, done func()) {
	s := &search{
		disk: r.disk(), log: r.Loop.Log, mayMoveBase: r.history.MayMoveBase(), checkedHeight: r.history.CheckedHeight(), gaps: r.history.Repairer().Gaps(),
		keepsHistory: r.applier.KeepsHistory(), needsSnapshot: r.snapshot.Unfinished(), waited: r.headWait.spent, skippedFrom: r.next.skippedFrom,
	}
	back, first := r.next.back, r.next.first
	switch {
	case r.replacement.keptIsDue(): // any other orders were for its replacement
		back, first, r.replacement.kept = &way{}, repairState, keptState{}
	case first == nil && r.next.stepBack:
		first = undoUnvouched(r.readyBelow(r.State.Head().Height))
	case first == nil:
		first = replaceIfUnchecked
	}
	r.next.back, r.next.first, r.next.stepBack = nil, nil, false
	r.headWait.stop()
	r.repair.stopRereading()
	r.replacement.aside, r.replacement.cleanedUp = nil, false
	r.Head.Unroot()
	r.snapshot.Abandon()
	r.applier.DropBranch()

	var found result
	var err error
	var from, to, durable uint64
	run = func() {
		from = r.State.Head().Height
		found, err = s.run(back, first)
		to, durable = r.State.Head().Height, r.State.Durable().Height
	}
	return run, func() {
		// However a search ends, the disk may still have the blocks that it has undone.
		// A state that it has gone over to has none.
		if to < from && !(to == durable && s.replaced || to == 0 && durable == 0) {
			r.applier.NoteUnwind(from, to)
		}
		if r.Loop.Succeeded(err) {
			r.takeUp(found)
		}
	}
}

// takeUp builds on what a search has found, or leaves another due.
func (r *Recovery) takeUp(found result) {
	if found.kept.height > 0 {
		r.replacement.keep(found.kept)
	}
	if r.replacement.awaitRoom(found.lackingBytes) {
		return
	}
	r.next.skippedFrom = nil
	found.begin(r)
}

func (h *unfinalHead) begin(r *Recovery) { r.headWait.start(*h) }

func (a *ahead) begin(r *Recovery) {
	r.history.Repairer().Report(fmt.Errorf("the state is at the final block %s, but the saved blocks and certificates end below it", a.at))
	if r.next.aheadAt = a.at.Height; a.damaged {
		r.next.first = repairState
	}
}

func (d *download) begin(r *Recovery) {
	r.Window.Resume(d.plan)
	if d.root != nil {
		r.Head.Reroot(d.root)
	}
	r.next.aheadAt = 0
	r.noteChecked(d.checked)
	r.snapshot.Begin(d.start)
	r.snapshot.HoldFor(r.replacement.kept.height)
	if d.invalid.Height > 0 {
		r.finality.HaltOnInvalid(d.invalid)
	}
}

func (p *replay) begin(r *Recovery) {
	if p.passedInvalid { // the state had left that block only in memory
		r.next.stepBack = true
		return
	}
	r.replacement.aside = p.aside
	r.Window.Resume(p.plan)
	r.Head.Reroot(p.root)
	at := r.Tree.Root()
	if p.at.Height > 0 {
		at = r.Tree.Get(p.at)
		if at == nil || !at.Ready() {
			r.next.stepBack = r.Tree.Need(p.root.Height+1) && r.Tree.Need(p.at.Height) // or else it only has to look again
			return
		}
	}
	if len(p.passed) > 0 {
		r.Head.NotePassed(p.passed, true)
	}
	r.Head.ResumeAt(at)
	r.View.Thaw()
	r.settleBase(p)
	if why := r.describe(); why != "" {
		r.Loop.Log.Warn(why, "from", p.at.Height+1)
	} else if p.refetches {
		r.Loop.Log.Warn("the state will be built again from blocks that were pruned and must be fetched; with a --checkpoint the node would fetch the state instead", "from", p.at.Height+1)
	}
	r.next.aheadAt = 0
	if p.lacksFrom > 0 {
		r.history.Repairer().AddGap(p.lacksFrom, p.root.Height)
	}
	r.history.NoteApplied(p.root.Height)
}

// settleBase brings the store's record of the base into line with a state that has been resumed.
func (r *Recovery) settleBase(p *replay) {
	switch h, first := r.history, r.finality.Runs()[0].First; {
	case !h.MayMoveBase(): // the search has seen that the node itself checked the roots up to the state's base
	case p.base.Height > h.Base().Height && p.base.Height >= first: // the store has lost the record of a snapshot
		h.SetBase(p.base, first == 0 || r.finality.HasEarlier())
	case h.Base().Height < first: // the state is older than the store's headers
		if h.Applied() == 0 && p.base.Height > 0 && !r.finality.HasEarlier() {
			h.RecallStart(p.base)
		}
		h.SetBase(p.root.Ref(), r.finality.HasEarlier())
	}
}

// noteChecked saves what a damaged state has shown, before that is lost with it.
func (n *node) noteChecked(c checkedRoots) {
	if c.final == 0 {
		return
	}
	n.history.NoteApplied(c.final)
	n.history.RecallChecked(c.head)
	if c.lacksFrom > 0 {
		n.history.Repairer().AddGap(c.lacksFrom, c.final)
	}
	n.Saver.SaveProgress()
}
