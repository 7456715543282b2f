// Package recovery resumes the state stage: at the start, after damage to the state,
// and when the next block is not to be had (skip.go).
//
// The store and the state are never written in step. The store is the truth, and
// after a crash the state may be behind it, on a branch that has lost, or on a
// block whose fsync never ended. Recovery takes the state back to a recovery point, a
// block that the store vouches for, and the applier then replays the rest. If there is
// no such point, it keeps the state, and has another replayed or fetched beside it (kept.go).
package recovery

import (
	"fmt"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/applier"
	"github.com/tessel-network/tessel/internal/stages/blocktree"
	"github.com/tessel-network/tessel/internal/stages/finality"
	"github.com/tessel-network/tessel/internal/stages/headers"
	"github.com/tessel-network/tessel/internal/stages/history"
	"github.com/tessel-network/tessel/internal/stages/liveness"
	"github.com/tessel-network/tessel/internal/stages/loop"
	"github.com/tessel-network/tessel/internal/stages/saver"
	"github.com/tessel-network/tessel/internal/stages/snapshot"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/stages/window"
	"github.com/tessel-network/tessel/internal/storage"
)

// Recovery finds out where the state is, whenever the node does not know.
//
// Invariant: the head is placed only at a block that is attached to a final header
// through saved blocks, or at the final header itself.
type Recovery struct {
	stage.Defaults
	loop     *loop.Loop
	store    storage.Store
	state    storage.State
	tree     *blocktree.Tree
	head     *blocktree.Head
	saver    *saver.Saver
	window   *window.Window
	finality *finality.Tracker
	history  *history.History
	repairer *history.Repairer
	headers  *headers.Stage
	view     *view.Writer
	applier  *applier.Applier
	snapshot *snapshot.Syncer
	liveness *liveness.Monitor
	genesis  *chain.Header
	check    func(*chain.Block) error // all but its root
	offline  bool                     // no peer will ever be heard

	allHavePruned func(height uint64) bool // see AskPeersWith; may be nil

	wasMissing bool    // the state, at the start
	unvouched  bool    // the state is at a block that the store cannot vouch for
	verdict    verdict // on the state, until a search has acted on it
	// awaited is the height of a state that is ahead of the saved certificates, and
	// cannot go back. It is kept, and waits until finality has reached it again.
	awaited uint64
	// unsalvagedAt is the height of a salvage, if its failure is the last damage that was met.
	unsalvagedAt *uint64
	// skippedFrom is the height whose next block never came. An import that
	// needs that block is of no use. It is nil unless the node has just skipped.
	skippedFrom *uint64
	skipTimer   skipTimer
	skipRest    skipRest
	pace        pace
	race        race
	repair      repair
	room        room
	newFinality saver.Barrier // what the last search had not seen
	cleanedUp   bool          // any replacement that is not in use is gone
}

// verdict is why a state has been given up.
type verdict uint8

const (
	sound        verdict = iota
	damaged              // what verifies is kept; see damage.go
	unfit                // it cannot go on, and is replaced; see kept.go
	futile               // it is a snapshot that only a checkpoint would let the node finish at its highest block
	unrefillable         // its lost parts were being built from the blocks, of which one is not to be had
)

// New makes a Recovery. Call Resume once the saved headers are in the tree.
func New(s *stage.Shared, f *finality.Tracker, h *history.History, hs *headers.Stage, a *applier.Applier, snap *snapshot.Syncer, l *liveness.Monitor, offline bool) *Recovery {
	return &Recovery{
		loop: s.Loop, store: s.Store, state: s.State, tree: s.Tree, head: s.Head, saver: s.Saver, window: s.Window, view: s.View,
		finality: f, history: h, repairer: h.Repairer(), headers: hs, applier: a, snapshot: snap, liveness: l, genesis: s.Genesis.Origin().Header, offline: offline, check: s.Check,
	}
}

// Resume looks for the recovery point at the start, and blocks while it does.
func (r *Recovery) Resume() {
	r.reportMissingState(r.saver.Durable())
	r.findLeftDamage()
	r.discardLosingBlocks()
	if err := r.state.Damage(); err != nil && r.state.Oldest() > r.saver.FinalRun().Last {
		r.StateDamaged(err) // now, or the search would undo the blocks at which peers can still supply what is lost
	}
	for r.due() && r.loop.Err() == nil {
		run, done := r.attempt()
		run()
		done()
		r.loop.Succeeded(r.headers.UnfoldNow())
	}
}

// findState looks for it again in a job, if the node has lost its state.
func (r *Recovery) findState() {
	r.watchKeptState()
	r.watchRepair()
	r.retryReads()
	r.watchSources()
	if r.due() {
		run, done := r.attempt()
		r.loop.DoState(machine.Cost{}, run, done)
	}
}

// StateDamaged leaves a state that has failed a check. The next Step has it repaired.
//
// A salvage may meet damage that has come since it was planned, and another block may then do. So one
// that fails is planned again, and is given up only if it fails twice in a row at one height.
func (r *Recovery) StateDamaged(err error) {
	last := r.unsalvagedAt
	if r.unsalvagedAt = nil; r.snapshot.SalvageFailed() {
		r.unsalvagedAt = new(r.snapshot.Floor())
	}
	switch {
	case last != nil && r.unsalvagedAt != nil && *last == *r.unsalvagedAt:
		r.leaveState(unfit, err)
	case r.state.Damage() != nil:
		r.leaveState(damaged, err)
	default:
		r.loop.Fail(unexplained(err))
	}
}

// StateUnfit leaves a state that cannot go on, and the next Step has it replaced. If it is
// damaged too, that may be what has misled the caller, and so it is repaired first.
func (r *Recovery) StateUnfit(why error) {
	if r.state.Damage() != nil {
		r.StateDamaged(why)
		return
	}
	r.leaveState(unfit, why)
}

// unexplained stops a node that can neither use its state nor show that it is of no use. It wraps nothing, so that no repair is tried again.
func unexplained(why error) error {
	return fmt.Errorf("the state on disk cannot be used, and has been left as it is: %v; "+
		"if another start fails too, run `tessel db reset`, and the node will build or fetch it again", why)
}

func (r *Recovery) leaveState(v verdict, why error) {
	r.repairer.Report(why)
	r.verdict = v
	r.repair.waited = r.repair.waited && !r.head.HasState()
	r.head.LoseState()
	r.saver.SaveProgress() // with the last block that was checked
}

// corrupt reports that the state has been given up, and nothing has been done about it yet.
func (r *Recovery) corrupt() bool { return r.verdict != sound }

// UsesState reports that the node is building on the state as it is, so that damage to it is news.
func (r *Recovery) UsesState() bool {
	return !r.corrupt() && (r.head.HasState() || (r.head.Importing() && !r.snapshot.Salvaging()))
}

func (r *Recovery) due() bool {
	run := r.saver.FinalRun()
	lost := r.corrupt() || (!r.head.HasState() && !r.snapshot.Active())
	finalityIsSaved := run.First == r.finality.Runs()[0].First && run.Last >= max(r.awaited, r.repair.awaited) && r.saver.Passed(r.newFinality)
	return lost && finalityIsSaved && !r.loop.StateBusy() && !r.finality.Unreadable() && !r.tree.Unfolding() && !r.room.resting
}

// attempt is one search for the recovery point, as a job and what follows it.
func (r *Recovery) attempt() (run, done func()) {
	s := search{
		ctx: r.loop.Context(), store: r.store, state: r.state, genesis: r.genesis, progress: r.saver.Durable(),
		log: r.loop.Log, verdict: r.verdict, stepBack: r.unvouched, skippedFrom: r.skippedFrom, needsSnapshot: r.snapshot.Unfinished(),
		mayMoveBase: r.history.MayMoveBase(), checkedHeight: r.history.CheckedHeight(), applied: r.history.Applied(), gaps: r.repairer.Gaps(),
		check:        r.check,
		waited:       r.repair.waited,
		checked:      r.repair.checked,
		keepsHistory: r.applier.KeepsHistory(),
	}
	if s.takeBack = r.keptStateIsDue(); s.takeBack { // any other verdict was on its replacement
		s.verdict, s.stepBack, r.repair.kept = damaged, false, keptState{}
	}
	if won := r.race.won; won != nil {
		s.takeBack, s.resume, r.race.won = s.takeBack || won.attempt == nil, won.attempt, nil
	}
	if s.verdict == futile && r.head.Rebuilding() {
		s.heardFrom = max(r.head.FormerBottom(), 1)
	}
	if s.stepBack {
		s.ready = r.readyBelow(r.state.Head().Height)
	}
	r.stopWaiting()
	r.repair.aside = nil
	r.verdict, r.unvouched, r.cleanedUp = sound, false, false
	r.head.Unroot()
	r.snapshot.Abandon()
	r.applier.DropBranch()
	var found point
	var err error
	var from, to, durable uint64
	run = func() {
		from = r.state.Head().Height
		found, err = s.run()
		to, durable = r.state.Head().Height, r.state.Durable().Height
	}
	return run, func() {
		// However a search ends, the disk may still have the blocks that it has undone.
		// A state that it has gone over to has none.
		if to < from && !(to == durable && s.replaced || to == 0 && durable == 0) {
			r.applier.NoteUnwind(from, to)
		}
		if r.loop.Succeeded(err) {
			r.resumeFrom(found)
		}
	}
}

func (r *Recovery) readyBelow(height uint64) (pages []readyAt) {
	for _, last := r.tree.Page(r.tree.Root().Height + 1); last < height && r.tree.HasFolds(); _, last = r.tree.Page(last + 1) {
		if r.tree.Joined(last) {
			continue
		}
		page := readyAt{height: last}
		for n := range r.tree.At(last) {
			if n.Ready() {
				page.blocks = append(page.blocks, n.Ref())
			}
		}
		pages = append(pages, page)
	}
	return pages
}

// resumeFrom builds on what a search has found, or leaves another due.
func (r *Recovery) resumeFrom(p point) {
	if p.kept.height > 0 {
		r.noteKept(p.kept)
	}
	if r.awaitRoom(p.lackingBytes) {
		return
	}
	r.skippedFrom = nil
	if p.ahead {
		r.repairer.Report(fmt.Errorf("the state is at the final block %s, but the saved blocks and certificates end below it", p.at))
		r.awaited = p.at.Height
		if p.damaged {
			r.verdict = damaged
		}
		return
	}
	if p.awaitsHead > 0 {
		r.awaitFinalHead(p.awaitsHead, p.replayable)
		return
	}
	if p.snapshot == nil && p.invalid.Height > 0 { // the state had left that block only in memory
		r.unvouched = true
		return
	}
	r.repair.aside = p.aside
	r.window.Resume(p.plan)
	if p.root != nil {
		r.head.Reroot(p.root)
	}
	if p.snapshot != nil {
		r.awaited = 0
		if p.vouched {
			r.history.NoteApplied(p.root.Height)
			r.history.RecallChecked(p.at)
			r.saver.SaveProgress()
		}
		if p.lacksFrom > 0 {
			r.repairer.AddGap(p.lacksFrom, p.root.Height)
		}
		r.snapshot.Begin(*p.snapshot)
		r.snapshot.HoldFor(r.repair.kept.height)
		if p.invalid.Height > 0 {
			r.finality.HaltOnInvalid(p.invalid)
		}
		return
	}
	at := r.tree.Root()
	if p.at.Height > 0 {
		at = r.tree.Get(p.at)
		if at == nil || !at.Ready() {
			r.unvouched = r.tree.Need(p.root.Height+1) && r.tree.Need(p.at.Height) // or else it only has to look again
			return
		}
	}
	if len(p.passed) > 0 {
		r.head.NotePassed(p.passed, true)
	}
	r.head.ResumeAt(at)
	r.view.Thaw()
	first := r.finality.Runs()[0].First
	switch {
	case !r.history.MayMoveBase(): // the search has seen that the node itself checked the roots up to the state's base
	case p.base.Height > r.history.Base().Height && p.base.Height >= first: // the store has lost the record of a snapshot
		r.history.SetBase(p.base, first == 0 || r.finality.HasEarlier())
	case r.history.Base().Height < first: // the state is older than the store's headers
		if r.history.Applied() == 0 && p.base.Height > 0 && !r.finality.HasEarlier() {
			r.history.RecallStart(p.base)
		}
		r.history.SetBase(p.root.Ref(), r.finality.HasEarlier())
	}
	if why := r.describeRepair(); why != "" {
		r.loop.Log.Warn(why, "from", p.at.Height+1)
	} else if p.refetches {
		r.loop.Log.Warn("the state will be built again from blocks that were pruned and must be fetched; with a --checkpoint the node would fetch the state instead", "from", p.at.Height+1)
	}
	r.awaited = 0
	if p.lacksFrom > 0 {
		r.repairer.AddGap(p.lacksFrom, p.root.Height)
	}
	r.history.NoteApplied(p.root.Height)
}
