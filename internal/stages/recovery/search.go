package recovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sort"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/applier"
	"github.com/tessel-network/tessel/internal/stages/blocktree"
	"github.com/tessel-network/tessel/internal/stages/snapshot"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// scanHeights is how many entries are read at once.
const scanHeights = 1024

// search looks on disk for the recovery point. It runs in a job, and so holds nothing
// that the policies change.
type search struct {
	ctx      context.Context
	store    storage.Store
	state    storage.State
	genesis  *chain.Header
	check    func(*chain.Block) error
	progress blockstore.Progress
	log      *slog.Logger

	verdict       verdict   // act on this before searching
	checked       chain.Ref // for the verdict futile
	heardFrom     uint64    // likewise: listeners are owed the blocks from there up, if it is set
	wentOn        bool      // acting on that verdict has taken the state above the blocks that were checked
	stepBack      bool      // before searching, undo the state's last block, or all that finality has ruled out
	skippedFrom   *uint64   // before searching, set the state aside; see Recovery.skippedFrom
	needsSnapshot bool      // a snapshot has been begun, so replay is no longer an option
	takeBack      bool      // before all else, go back to the state that was kept; see kept.go
	resume        *int      // before all else, take up this former attempt of the download; see race.go
	replaced      bool      // this search has kept a state, and gone over to another
	waited        bool      // for finality to reach a damaged state

	mayMoveBase   bool // see history.History for both
	checkedHeight uint64
	applied       uint64           // as progress.Applied, but with what has not been saved yet
	gaps          blockstore.Spans // likewise

	keepsHistory bool // see settled

	// ready is, for stepBack, the blocks of whole chains at the last height of each page of the tree.
	ready []readyAt
}

type readyAt struct {
	height uint64
	blocks []chain.Ref
}

// point is what a search finds.
type point struct {
	at        chain.Ref       // the state's block
	base      chain.Ref       // the state's own record of its base
	refetches bool            // replay needs blocks that have been pruned
	root      *chain.Header   // the highest final block at or below that; nil for a new snapshot
	snapshot  *snapshot.Start // if replay cannot go on from there
	invalid   chain.Ref       // a final block that is marked so, and that the state has passed or the snapshot might
	ahead     bool            // the state cannot go back, and finality has not reached it
	// lacksFrom, if set, is the lowest block that the state has passed and the store never saved.
	lacksFrom uint64
	// plan is set if the node was amid a long replay, and its head cannot have fallen.
	plan *statedb.Plan
	// passed are the final headers from search.heardFrom to just below root, if the repair has applied some of those blocks.
	passed []*chain.Header
	// aside is the block of a snapshot that has been set aside for a replay, or nil.
	aside *chain.Header
	// awaitsHead, if set, is the only height at which a damaged state can be read, and is not final yet.
	awaitsHead   uint64
	lackingBytes int64 // of disk, for a replacement beside the kept state
	kept         keptState
	replayable   bool // with awaitsHead, the node needs no peer to build the state again
	damaged      bool // with ahead, the state is to be repaired once finality has reached it
	vouched      bool // a damaged state shows that the roots up to root have been checked, and up to at if that is set
}

func (s *search) run() (point, error) {
	p, err := s.find()
	if _, beside := s.state.Kept(); beside && err == nil {
		p.lackingBytes, err = s.state.MakeRoom()
	}
	if err != nil || p.ahead || p.awaitsHead > 0 {
		p.replayable = s.isArchive()
		return p, err
	}
	run := s.progress.Final[0]
	if s.wentOn && s.heardFrom > 0 && p.root != nil {
		p.passed = snapshot.ReadPassed(s.store, run, min(s.heardFrom, p.root.Height), p.root.Height)
	}
	if p.snapshot == nil {
		p.aside, run.Last = s.asideAbove(p.at.Height), min(run.Last, p.at.Height) // replay judges the rest
	} else if s.skippedFrom != nil {
		p.snapshot.Above = *s.skippedFrom
	}
	// Blocks below an invalid one may be missing, so that the applier would never meet it.
	p.invalid, err = storage.FirstInvalid(s.store, max(s.progress.Applied+1, run.First, s.progress.Checkpoint.Height+1), run.Last)
	return p, err
}

// find acts on what the search has been told about the state, and then locates what is left.
func (s *search) find() (p point, err error) {
	if s.takeBack {
		if err := s.state.TakeBack(); err != nil {
			return p, err
		}
	}
	_, importing := s.state.Importing()
	if importing && s.resume != nil && !s.takeBack {
		if err := s.state.ResumeImport(*s.resume); err != nil {
			return p, err
		}
	}
	switch {
	case s.verdict == unfit:
		return s.replace(nil)
	case s.verdict == futile:
		err = s.finishOrSetAside()
	case s.verdict == unrefillable:
		err = s.state.UndoRefill(s.ctx)
	case s.verdict == damaged && (importing || s.skippedFrom != nil): // locate resumes it, or the skip sets it aside
	case s.verdict == damaged:
		return s.planSalvage()
	case !s.mayMoveBase && s.state.Base().Height > s.progress.Applied:
		return s.replace(unchecked(s.state.Base().Height))
	case s.stepBack:
		if p, err = s.undoUnvouched(); errors.Is(err, storage.ErrUnfit) {
			return s.replace(err)
		}
	}
	if err == nil && s.skippedFrom != nil {
		err = s.clearForSnapshot(*s.skippedFrom)
	}
	if err != nil || p.ahead {
		return p, err
	}
	if err := s.undoUnsaved(); err != nil {
		return p, err
	}
	return s.locate()
}

func unchecked(height uint64) error {
	return fmt.Errorf("it rests on blocks up to %d that this node has not checked, and that no checkpoint of this directory lets it skip", height)
}

// undoUnvouched takes a state that has left the final chain back to the fork, and any other by whole pages or else by one block.
// A search reads all the final headers that are yet to be applied, so one for each block could take an hour.
func (s *search) undoUnvouched() (point, error) {
	at, run := s.state.Head(), s.progress.Final[0]
	if at.Height > run.First {
		// The steps of one block will meet any error that is in their way.
		if fork, err := s.lastFinalAncestor(at); err == nil && fork < min(at.Height, run.Last) {
			if err := s.state.Unwind(fork); !errors.Is(err, statedb.ErrNotRetained) {
				return point{}, err
			}
		}
	}
	page := sort.Search(len(s.ready), func(i int) bool {
		own, err := s.state.Ancestor(at, s.ready[i].height)
		return err == nil && !slices.Contains(s.ready[i].blocks, own)
	})
	if page < len(s.ready) && s.ready[page].height > s.settled() {
		return point{}, s.state.Unwind(s.ready[page].height)
	}
	return s.undoLastBlock()
}

// lastFinalAncestor is the highest height at which the state's chain is the final one. Damage to the history below that does not hide it.
// After any higher up, the result may be a height at which the state cannot be read.
func (s *search) lastFinalAncestor(at chain.Ref) (_ uint64, err error) {
	run := s.progress.Final[0]
	differs := func(height uint64) bool {
		own, stateErr := s.state.Ancestor(at, height)
		if errors.Is(stateErr, statedb.ErrNotRetained) || errors.Is(stateErr, statedb.ErrCorrupt) { // it forgets only what is final
			return false
		}
		final, storeErr := s.finalHeader(height)
		if err == nil {
			err = errors.Join(stateErr, storeErr)
		}
		return err == nil && own != final.Ref()
	}
	top := min(at.Height, run.Last)
	if !differs(top) {
		return top, err
	}
	agreeing := sort.Search(int(top-run.First), func(i int) bool { return differs(run.First + 1 + uint64(i)) })
	return run.First + uint64(agreeing), err
}

// settled is a height up to which the head's blocks were once saved and final, if the state keeps history. It could
// undo those, but is kept as one without history would be: peers may have pruned the blocks that lead back.
func (s *search) settled() uint64 {
	if w := s.progress.HighWater; s.keepsHistory && w.Head != nil {
		return min(w.Final, w.Head.Height)
	}
	return 0
}

func (s *search) undoLastBlock() (point, error) {
	at := s.state.Head()
	if s.progress.Final[0].Last < at.Height && at.Height <= s.settled() {
		return point{at: at, ahead: true}, nil
	}
	err := s.state.Unwind(at.Height - 1)
	switch {
	case !errors.Is(err, statedb.ErrNotRetained):
		return point{}, err
	case at.Height > s.progress.Final[0].Last:
		return point{at: at, ahead: true}, nil
	}
	return point{}, s.unfitIfRuledOut(at)
}

// unfitIfRuledOut is for a state that cannot leave a block at a final height, for which the store does not vouch.
func (s *search) unfitIfRuledOut(at chain.Ref) error {
	invalid, err := storage.FirstInvalid(s.store, s.progress.Final[0].First, at.Height)
	if err != nil {
		return err
	}
	if invalid.Height == 0 {
		final, err := s.finalHeader(at.Height)
		if err != nil || final.Ref() == at { // finality may have reached it since the last search
			return err
		}
	}
	return storage.RuledOut(at)
}

// undoUnsaved takes the state back below any final block whose payload is not saved. A block
// is applied while it is being saved, so the state's last batch can reach the disk without it.
// If the state cannot go back that far, the block had been saved, and its loss is damage.
func (s *search) undoUnsaved() error {
	at := s.state.Head().Height
	first, last := max(s.progress.Applied, s.settled(), at-min(at, applier.MaxBatch))+1, min(at, s.progress.Final[0].Last)
	if first > last {
		return nil
	}
	entries, err := s.store.Entries(first, last)
	for _, e := range entries {
		if e.Parts.Has(blockstore.Final) && !e.Parts.Has(blockstore.Payload) {
			if err := s.state.Unwind(e.Header.Height - 1); !errors.Is(err, statedb.ErrNotRetained) {
				return err
			}
		}
	}
	return err
}

// clearForSnapshot sets the state aside, and leaves an import that could not be
// finished without the block above a height.
func (s *search) clearForSnapshot(height uint64) error {
	leave := s.state.KeepAside
	imported, importing := s.state.Importing()
	_, kept := s.state.Kept()
	_, begunBeside := s.state.Aside()
	if importing && !kept && s.progress.Final[0].First <= imported.Lowest && imported.Lowest <= height && (begunBeside || imported.Salvaged) {
		leave = s.state.FetchBeside
	}
	if err := leave(); err != nil {
		return err
	}
	return s.leaveImport(height)
}

// leaveImport goes over to a new download, if the import in use needs the block above a height.
func (s *search) leaveImport(height uint64) error {
	for {
		if imported, importing := s.state.Importing(); !importing || imported.Lowest > height {
			return nil
		}
		if err := s.state.Replace(); err != nil {
			return err
		}
		if err := s.state.KeepAside(); err != nil { // which may find another such import
			return err
		}
	}
}

// locate decides between replay and a snapshot, and finds the final block to start from.
func (s *search) locate() (p point, err error) {
	run := s.progress.Final[0]
	p.at, p.base = s.state.Head(), s.state.Base()
	height := min(p.at.Height, run.Last)
	belowStart := height < run.First || s.cutOffFromBase(height)
	cannotReplay := s.needsSnapshot || s.skippedFrom != nil || belowStart || s.prunedAbove(height) || s.asideAbove(height) != nil
	switch {
	case cannotReplay && s.maySnapshot():
		p.snapshot = &snapshot.Start{}
		if err := s.state.KeepAside(); err != nil {
			return p, err
		}
	case p.base.Height > run.Last:
		return point{at: p.base, ahead: true}, nil
	default:
		p.refetches = cannotReplay
	}
	imported, importing := s.state.Importing()
	if importing && imported.Lowest < run.First { // it began before a skip
		p.snapshot = &snapshot.Start{}
		if err := s.leaveImport(run.First - 1); err != nil {
			return p, err
		}
		imported, importing = s.state.Importing()
	}
	if importing && !s.replaced && run.Last < imported.Highest && (imported.Highest <= s.checkedHeight || s.takeBack) { // see SalvageOffline; an earlier release's did so for any lost history
		if !s.waited {
			return point{awaitsHead: imported.Highest}, nil
		}
		return s.replaceUntilFinal(imported.Highest)
	}
	if _, certified := storage.RunAt(s.progress.Final[1:], imported.Lowest); importing && certified && s.mayMoveBase && !imported.Salvaged {
		return point{snapshot: &snapshot.Start{Unlinked: true, Imported: imported}}, nil
	}
	if importing {
		refilling := imported.Lowest == 0 && s.keepsEveryBlock()
		p.snapshot = &snapshot.Start{
			Rooted: true, Imported: imported, Damaged: s.state.Damage() != nil,
			Replayable: (refilling || s.isArchive()) && imported.Highest <= s.checkedHeight,
		}
		height = min(imported.Lowest, run.Last)
	} else if p.snapshot != nil {
		if run.First == s.progress.Checkpoint.Height {
			_, err = s.finalHeader(run.First) // a checkpoint's own header is fetched as if lost
		}
		return p, err
	}
	if ceiling := s.progress.Ceiling; ceiling > 0 && height >= ceiling && height+blocktree.TipBlocks < run.Last {
		p.plan = new(s.state.Plan(run.Last))
	}
	p.root, err = s.finalHeader(height)
	if err == nil && p.snapshot == nil {
		p.lacksFrom, err = s.firstUnsaved(p.base.Height, height)
	}
	return p, err
}

// firstUnsaved is the lowest final block up to a height that the store lacks, or zero. Up to the
// state's base, a header is enough. Above Applied, the state may have got there with another store.
func (s *search) firstUnsaved(base, height uint64) (uint64, error) {
	return s.firstWithout(s.progress.Applied, height, func(e blockstore.Entry) bool { return e.Header.Height <= base || e.Parts.Has(blockstore.Whole) })
}

// firstWithout is the lowest height above one, and up to another, that has no final block which will do, or zero.
func (s *search) firstWithout(above, height uint64, willDo func(blockstore.Entry) bool) (uint64, error) {
	for next := max(above+1, s.progress.Final[0].First); next <= height; {
		last := min(next+scanHeights, height)
		entries, err := s.store.Entries(next, last)
		if err != nil {
			return 0, err
		}
		for _, e := range entries {
			if e.Header.Height == next && e.Parts.Has(blockstore.Final) && willDo(e) {
				next++
			}
		}
		if next <= last {
			return next, nil
		}
	}
	return 0, nil
}

// maySnapshot reports whether the node may move its base, or else whether it has lost its
// state and can hope to get it back from peers, at a block that it checked.
func (s *search) maySnapshot() bool {
	if s.mayMoveBase || s.state.Head().Height > 0 {
		return s.mayMoveBase
	}
	return s.progress.Final[0].Last <= s.checkedHeight
}

func (s *search) finalHeader(height uint64) (*chain.Header, error) {
	return storage.ReadFinalHeader(s.store, s.genesis, s.progress.Final[0], height)
}

// cutOffFromBase reports that the state, at a height, is below the base and is not to be replayed up to it.
// One that came from an older snapshot is, if the node has neither pruned nor skipped a block between.
func (s *search) cutOffFromBase(height uint64) bool {
	p := s.progress
	replays := s.state.Base().Height > 0 && height+1 >= view.FirstKept(p.Start, p.Kept, p.Gaps, p.Base.Height)
	return height < p.Base.Height && !replays
}

// prunedAbove reports whether the block after a height has been pruned.
func (s *search) prunedAbove(height uint64) bool {
	kept := s.progress.Kept
	for _, next := range []uint64{height + 1, height + 1 + kept.Slice.Blocks} { // the first may be in the slice
		if next < kept.From {
			line, err := storage.ReadFinal(s.store, s.progress.Final[0], next, next)
			if err == nil && !line[0].Parts.Has(blockstore.Diff) {
				return true
			}
		}
	}
	return false
}
