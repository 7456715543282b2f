package recovery

import (
	"fmt"
	"log/slog"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/snapshot"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// search carries out orders on disk, and finds out how the node can go on. It runs
// in a job, and so holds nothing that the policies change.
type search struct {
	disk
	log *slog.Logger

	// What the node knew when it began.
	mayMoveBase   bool // see history.History for these three
	checkedHeight uint64
	gaps          blockstore.Spans
	keepsHistory  bool    // see settled
	needsSnapshot bool    // a snapshot has been begun, so replay is no longer an option
	waited        bool    // for finality to reach a damaged state
	skippedFrom   *uint64 // see orders

	// What it has done.
	tookBack bool      // the state that was kept
	replaced bool      // it has kept a state, and gone over to another
	kept     keptState // that one, if it waits for finality
	owedFrom uint64    // if set, listeners have yet to hear of the blocks from there that it has applied
}

// A step is what a search does first to the state. Unless it returns an outcome, the search then locates what it has left.
type step func(*search) (outcome, error)

// result is what a search finds.
type result struct {
	outcome
	kept         keptState
	lackingBytes int64 // of disk, for a replacement beside a kept state
}

// outcome is how the node goes on: one of the four types below.
type outcome interface{ begin(*Recovery) }

// replay applies the blocks above the state's.
type replay struct {
	at, base chain.Ref     // the state's block, and its own record of its base
	root     *chain.Header // the highest final block at or below that
	plan     *statedb.Plan // if the node was amid a long replay, and its head cannot have fallen

	refetches     bool            // it needs blocks that have been pruned
	lacksFrom     uint64          // if set, the lowest block that the state has passed and the store never saved
	passedInvalid bool            // the state has passed a final block that is marked so
	passed        []*chain.Header // the final headers from search.owedFrom to just below root
	aside         *chain.Header   // the block of a snapshot that has been set aside for it, or nil
}

// download begins or resumes a snapshot, which may start with the sound parts of a damaged state.
type download struct {
	start   snapshot.Start
	root    *chain.Header // nil for a new one
	plan    *statedb.Plan // as for a replay
	checked checkedRoots  // by the damaged state
	invalid chain.Ref     // a final block that is marked so, and that the snapshot might pass
}

// ahead waits for certificates, as the state cannot go back to those that are saved.
type ahead struct {
	at      chain.Ref
	damaged bool // and is to be repaired then
}

// unfinalHead waits for the only height at which a damaged state can be read to become final; see finalhead.go.
type unfinalHead struct {
	height     uint64
	replayable bool // the node needs no peer to build the state again
}

func (s *search) run(back *way, first step) (found result, err error) {
	if back != nil {
		s.tookBack = back.attempt == nil
		err = back.take(s.state)
	}
	if err == nil {
		found.outcome, err = s.find(first)
	}
	if _, beside := s.state.Kept(); beside && err == nil {
		found.lackingBytes, err = s.state.MakeRoom()
	}
	if found.kept = s.kept; err != nil {
		return found, err
	}
	switch o := found.outcome.(type) {
	case *replay:
		if s.owedFrom > 0 {
			o.passed = snapshot.ReadPassed(s.store, s.final(), min(s.owedFrom, o.root.Height), o.root.Height)
		}
		var invalid chain.Ref
		invalid, err = s.firstInvalid(min(s.final().Last, o.at.Height)) // replay judges the rest
		o.aside, o.passedInvalid = s.asideAbove(o.at.Height), invalid.Height > 0
	case *download:
		if s.skippedFrom != nil {
			o.start.Above = *s.skippedFrom
		}
		o.invalid, err = s.firstInvalid(s.final().Last)
	}
	return found, err
}

// firstInvalid looks for such a final block up to a height. Blocks below it may be missing, so that the applier would never meet it.
func (s *search) firstInvalid(height uint64) (chain.Ref, error) {
	return storage.FirstInvalid(s.store, max(s.progress.Applied+1, s.final().First, s.progress.Checkpoint.Height+1), height)
}

// find takes a step, and then locates what is left.
func (s *search) find(first step) (outcome, error) {
	if found, err := first(s); found != nil || err != nil {
		return found, err
	}
	if s.skippedFrom != nil {
		if err := s.clearForSnapshot(*s.skippedFrom); err != nil {
			return nil, err
		}
	}
	if err := s.undoUnsaved(); err != nil {
		return nil, err
	}
	return s.locate()
}

// replaceIfUnchecked is the step for a state that nothing is known against. It may be another node's.
func replaceIfUnchecked(s *search) (outcome, error) {
	if base := s.state.Base().Height; !s.mayMoveBase && base > s.progress.Applied {
		return s.replace(unchecked(base))
	}
	return nil, nil
}

func unchecked(height uint64) error {
	return fmt.Errorf("it rests on blocks up to %d that this node has not checked, and that no checkpoint of this directory lets it skip", height)
}

// locate decides between replay and a snapshot. An import that is in use goes on in any case.
func (s *search) locate() (_ outcome, err error) {
	run, at, base := s.final(), s.state.Head(), s.state.Base()
	height := min(at.Height, run.Last)
	lacksBlocks := s.needsSnapshot || s.skippedFrom != nil || height < run.First || s.lacksBlocksAbove(height) || s.asideAbove(height) != nil
	fetches := lacksBlocks && s.maySnapshot()
	if fetches {
		err = s.state.KeepAside()
	} else if base.Height > run.Last {
		return &ahead{at: base}, nil
	}
	if imported, importing := s.state.Importing(); err == nil && importing && imported.Lowest < run.First { // it began before a skip
		fetches, err = true, s.leaveImport(run.First-1)
	}
	switch imported, importing := s.state.Importing(); {
	case err != nil:
		return nil, err
	case importing:
		return s.resumeImport(imported)
	case fetches:
		if run.First == s.progress.Checkpoint.Height {
			_, err = s.finalHeader(run.First) // a checkpoint's own header is fetched as if lost
		}
		return &download{}, err
	}
	p := &replay{at: at, base: base, refetches: lacksBlocks, plan: s.planFrom(height)}
	if p.root, err = s.finalHeader(height); err == nil {
		p.lacksFrom, err = s.firstUnsaved(base.Height, height)
	}
	return p, err
}

func (s *search) resumeImport(imported statedb.Progress) (_ outcome, err error) {
	run, checked := s.final(), imported.Highest <= s.checkedHeight
	if !s.replaced && run.Last < imported.Highest && (checked || s.tookBack) { // a tool has salvaged the state at its head; see SalvageOffline
		return s.awaitOrReplace(imported.Highest)
	}
	if _, certified := storage.RunAt(s.progress.Final[1:], imported.Lowest); certified && s.mayMoveBase && !imported.Salvaged {
		return &download{start: snapshot.Start{Unlinked: true, Imported: imported}}, nil
	}
	refilling, height := imported.Lowest == 0 && s.keepsEveryBlock(), min(imported.Lowest, run.Last)
	start := snapshot.Start{Rooted: true, Imported: imported, Damaged: s.state.Damage() != nil, Replayable: (refilling || s.isArchive()) && checked}
	d := &download{start: start, plan: s.planFrom(height)}
	d.root, err = s.finalHeader(height)
	return d, err
}

// planFrom is nil unless a long replay was under way at a height.
func (s *search) planFrom(height uint64) *statedb.Plan {
	if ceiling, last := s.progress.Ceiling, s.final().Last; ceiling > 0 && height >= ceiling && height+stage.TipBlocks < last {
		return new(s.state.Plan(last))
	}
	return nil
}

// maySnapshot reports whether the node may move its base, or else whether it has lost its
// state and can hope to get it back from peers, at a block that it checked.
func (s *search) maySnapshot() bool {
	return s.mayMoveBase || (s.state.Head().Height == 0 && s.final().Last <= s.checkedHeight)
}

// isArchive reports that the node could replay its own blocks from block 1, and has not given that up.
// Gaps are read, since they also list blocks that are saved and have yet to be read back or judged.
func (s *search) isArchive() bool {
	return s.keepsEveryBlock() && !slices.ContainsFunc(s.progress.Gaps, func(gap blockstore.Span) bool {
		return storage.CheckFinalBlocks(s.ctx, s.store, s.final(), gap.First, min(gap.Last, s.final().Last)) != nil
	})
}

// keepsEveryBlock is isArchive for a node that may have lost some.
func (s *search) keepsEveryBlock() bool {
	p := s.progress
	return p.Base.Height == 0 && s.final().First == 0 && p.Kept.From <= 1 && !s.needsSnapshot && s.skippedFrom == nil
}

// asideAbove is the block of a snapshot that was set aside, if a replay from a height needs pruned or lost blocks to get there.
func (s *search) asideAbove(height uint64) *chain.Header {
	aside, kept := s.state.Aside()
	lost := slices.ContainsFunc(s.gaps, func(gap blockstore.Span) bool { return gap.Last > height && gap.First <= aside.Lowest })
	if !kept || aside.Lowest <= height || aside.Highest > s.final().Last || (!lost && !s.hasDeletedAbove(height)) {
		return nil
	}
	h, _ := s.finalHeader(aside.Highest) // if it is lost, peers have it all
	return h
}

// hasDeletedAbove reports that a pruned block above a height has left the disk. Those that a restart replays stay, though they count as pruned.
func (s *search) hasDeletedAbove(height uint64) bool {
	first, err := s.firstWithout(height, max(s.progress.Kept.From, 1)-1, func(e blockstore.Entry) bool { return e.Parts.Has(blockstore.Whole) })
	return first > 0 || err != nil
}
