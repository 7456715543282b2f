// Package stages is the one owner of a node's head. The relay, the fetcher and the RPC
// all hand it signed data, which then goes through four stages, each checked against
// the one before:
//
//	stage    package   checked against       resumes from             unwinds by
//	headers  headers   its parent, finality  the saved headers        moving its cursor
//	bodies   payloads  its header            the saved headers' parts moving its cursor
//	diffs    payloads  its body and header   the same                 moving its cursor
//	state    applier   the state root        recovery, or a snapshot  undoing diffs
//
// This package holds no state. It joins the ones below it, each of which owns some,
// and imports only those before it in this list:
//
//	forkchoice which chain is best
//	loop       jobs, timers and listeners
//	blocktree  the blocks in memory, and which is the head
//	saver      how a block is saved, and the first three stages' cursors
//	window     how far ahead of the head to download
//	finality   which headers are final
//	history    pruning, scrubbing and repair of the blocks up to the head
//	headers    the first stage
//	payloads   the second and third
//	liveness   when the node goes live
//	view       what other goroutines see
//	applier    the last stage
//	snapshot   fetching the state
//	recovery   finding the state after a crash or damage
//	reader     reading for peers
//
// Stages is a policy: its methods are called on the policies' goroutine and never
// block. Each event changes some facts, and work then starts whatever those facts now
// allow. Other goroutines use the View.
package stages

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/applier"
	"github.com/tessel-network/tessel/internal/stages/blocktree"
	"github.com/tessel-network/tessel/internal/stages/finality"
	"github.com/tessel-network/tessel/internal/stages/headers"
	"github.com/tessel-network/tessel/internal/stages/history"
	"github.com/tessel-network/tessel/internal/stages/liveness"
	"github.com/tessel-network/tessel/internal/stages/loop"
	"github.com/tessel-network/tessel/internal/stages/payloads"
	"github.com/tessel-network/tessel/internal/stages/reader"
	"github.com/tessel-network/tessel/internal/stages/recovery"
	"github.com/tessel-network/tessel/internal/stages/saver"
	"github.com/tessel-network/tessel/internal/stages/snapshot"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/stages/window"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// Stages takes blocks from arrival to the head.
type Stages struct {
	*reader.Reader

	genesis  *chain.Header
	first    *chain.Block // nil unless the chain has moved here; see moved.go
	state    storage.State
	loop     *loop.Loop
	tree     *blocktree.Tree
	head     *blocktree.Head
	saver    *saver.Saver
	window   *window.Window
	finality *finality.Tracker
	history  *history.History
	repairer *history.Repairer
	scrubber *history.Scrubber
	headers  *headers.Stage
	payloads *payloads.Stage
	liveness *liveness.Monitor
	view     *view.Writer
	applier  *applier.Applier
	snapshot *snapshot.Syncer
	recovery *recovery.Recovery

	startedDamaged bool // only for reports
}

// New recovers from the store and the state, blocking while it reads them, and
// starts work through env, whose Now must be safe for concurrent use.
func New(env machine.Env, store storage.Store, st storage.State, log *slog.Logger, config Config) (*Stages, error) {
	config.MaxHeadAge = cmp.Or(config.MaxHeadAge, time.Minute)
	config.MemoryBytes = cmp.Or(config.MemoryBytes, 64<<20)
	genesis := config.Genesis.Origin()
	startedDamaged := reportMissingState(store.Progress(), st, log)
	plan, err := finality.Inspect(store, st, finality.Config{
		Genesis: config.Genesis, Checkpoint: config.Checkpoint, Rule: config.Rule, RuleName: config.RuleName, Slice: config.Slice, Log: log,
	})
	if err == nil {
		err = plan.Apply()
	}
	if err != nil {
		return nil, err
	}

	s := &Stages{genesis: genesis.Header, state: st, startedDamaged: startedDamaged}
	if config.Genesis.Moved() {
		s.first = config.Genesis.Block()
	}
	s.loop = loop.New(env, log, loop.Hooks{Work: s.work, Error: s.handleError, Failed: s.markRecovered})
	s.tree = blocktree.New(s.genesis, window.Config{Headers: config.WindowHeaders}.PageHeights())
	s.head = blocktree.NewHead(s.loop, s.tree)
	s.saver = saver.New(s.loop, store, s.tree, plan.Progress, config.MemoryBytes)
	s.window = window.New(s.loop, st, s.tree, s.head, s.saver,
		window.Config{Bytes: config.WindowBytes, Headers: config.WindowHeaders, Unfinal: config.UnfinalHeaders,
			SnapshotHeight: func() uint64 { return s.snapshot.Height() }})
	s.finality = finality.New(s.loop, store, s.tree, s.head, s.saver, s.window, s.genesis.Hash())
	s.history, s.repairer, s.scrubber = history.New(s.loop, store, st, s.tree, s.head, s.saver, s.finality,
		history.Config{Blocks: config.History, ScrubBytesPerSecond: config.ScrubBytesPerSecond})
	s.headers = headers.New(s.loop, store, st, s.tree, s.head, s.saver, s.window, s.finality, s.repairer)
	s.payloads = payloads.New(s.loop, s.tree, s.head, s.saver, s.window, s.finality, s.repairer, s.headers, config.Rule)
	s.repairer.JudgeWith(s.payloads.Check)
	s.liveness = liveness.New(s.loop, s.tree, s.head, s.saver, s.finality, s.headers,
		liveness.Config{Genesis: config.Genesis, MaxHeadAge: config.MaxHeadAge, AllowStaleStart: config.AllowStaleStart})
	s.view = view.NewWriter(view.Config{Store: store, State: st, Genesis: genesis, First: s.first, Start: s.loop.Start, Now: env.Now, MaxHeadAge: config.MaxHeadAge, Timeout: config.ReaderTimeout,
		Check: s.payloads.Check, StateHistory: config.StateHistory})
	s.history.KeepAbove(s.view.LowestHeld)
	s.applier = applier.New(s.loop, store, st, s.tree, s.head, s.saver, s.window, s.history, s.headers, s.payloads, s.liveness, s.view, config.Readers)
	s.applier.KeepForksFor(config.ForkTime)
	s.applier.KeepHistory(config.StateHistory)
	s.snapshot = snapshot.New(s.loop, store, st, s.tree, s.head, s.saver, s.finality, s.history, s.view, s.applier,
		snapshot.Config{Genesis: s.genesis, Seed: config.Seed})
	s.recovery = recovery.New(s.loop, store, st, s.tree, s.head, s.saver, s.window, s.finality, s.history, s.repairer, s.headers, s.view, s.applier, s.snapshot, s.genesis)
	s.Reader = reader.New(env, s.loop, store, st, s.tree, s.head, s.saver, s.window, s.history, s.payloads, s.view, s.snapshot)

	if err := s.resume(); err != nil {
		s.loop.Stop()
		return nil, err
	}
	s.loop.React()
	s.liveness.WatchAge()
	return s, nil
}

// resume takes up each stage where the disk has it. The state is placed before
// finality is, so that a certificate that rules out the head is seen to do so.
func (s *Stages) resume() error {
	if err := s.headers.Resume(); err != nil {
		return err
	}
	s.recovery.Resume()
	s.finality.Resume()
	s.saver.FindDetachedHeaders()
	return s.loop.Err()
}

// work starts whatever can be started, and publishes the outcome.
func (s *Stages) work() {
	if s.loop.Stopped() {
		s.publish()
		return
	}

	// The state has one job at a time, so these are in order of priority: nothing is
	// built on a state that is damaged or not yet found.
	if err := cmp.Or(s.view.TakeDamage(), s.state.Damage()); err != nil && s.recovery.UsesState() {
		s.handleError(err)
	}
	s.recovery.Step()
	s.snapshot.Advance(s.window.BaseHeaders() / 2)
	s.snapshot.Finish()
	s.applier.Step()

	// These follow from where the head now is.
	s.head.EndRebuild(s.finality.Top().Height)
	s.finality.Load()
	s.finality.Check()
	s.recovery.WatchNextBlock()
	s.headers.SeekNext(s.recovery.NextBlockOverdue())
	s.repairer.Step()
	s.supplyFirstBlock()
	s.snapshot.CheckEarly()
	s.liveness.Step()
	s.headers.Step() // once all have said which pages they need

	// One commit saves what this event, and all of the above, have changed.
	if !s.finality.HoldsCommits() && s.saver.Due() {
		s.payloads.StartChecks()
		s.saver.Commit(s.progress(), s.finality.Evict)
	}

	// The rest takes the time that is left.
	s.scrubber.Step()
	s.saver.Compact(s.replayFloor)
	s.payloads.WatchStall()
	reading := s.finality.Reading() || s.tree.Unfolding() || s.repairer.JudgingBase()
	if !s.loop.StateBusy() && !reading && !s.saver.Awaited() {
		s.markRecovered()
	}
	if !s.recovery.Corrupt() {
		s.snapshot.Salvage() // last, as it keeps the others waiting for the state
	}
	s.publish()
}

// progress gathers what is saved besides the blocks.
func (s *Stages) progress() blockstore.Progress {
	p := blockstore.Progress{Scrubbed: s.scrubber.Position()}
	s.finality.Record(&p)
	s.history.Record(&p)
	p.HighWater = s.liveness.HighWater()
	s.applier.Record(&p)
	return p
}

// replayFloor is the height above which a recovery could need the diffs.
func (s *Stages) replayFloor() uint64 {
	if s.snapshot.Active() {
		return max(s.snapshot.Floor(), 1) - 1 // that block may be the base
	}
	if base := s.history.Base(); s.history.KeepsBase() || (base.Height > 0 && base == s.head.Final().Ref()) {
		return min(s.applier.ReplayFloor(), base.Height-1) // the next start will judge it
	}
	return s.applier.ReplayFloor()
}

// handleError has damage repaired, and stops the stages for anything else.
func (s *Stages) handleError(err error) {
	var lostHeaders *storage.LostHeaders
	var lostPayload *storage.LostPayload
	switch {
	case errors.As(err, &lostHeaders):
		s.repairer.LoseHeaders(lostHeaders)
	case errors.As(err, &lostPayload):
		s.repairer.LosePayload(*lostPayload)
	case errors.Is(err, statedb.ErrCorrupt), errors.Is(err, statedb.ErrNotRetained):
		// The state forgets only what is final, so the second means lost certificates.
		s.recovery.StateDamaged(err)
	default:
		s.loop.Fail(err)
	}
}

// markRecovered announces, once, that the node has replayed all that it had saved before its start.
func (s *Stages) markRecovered() {
	if !s.head.Recovered() {
		s.head.MarkRecovered()
		if s.saver.Durable().Pardoned {
			s.saver.SaveProgress()
		}
		s.publish()
		s.view.MarkRecovered()
		s.loop.After(0, func() {}) // for the steps that have waited for this
	}
}
