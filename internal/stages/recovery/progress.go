package recovery

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// The progress on disk was saved under the checkpoint of an earlier start. Four rules
// fit it to the present one:
//
//   - a state that was, or is being, fetched under a checkpoint keeps that one if none is given;
//   - a state that was replayed from block 0 keeps none, whatever the store says;
//   - what only a replaced checkpoint made final is forgotten, with any snapshot of it,
//     as far down as the head has not been built on it. The rest is noted as unbacked;
//   - a directory on which nothing is built begins at the present checkpoint, or at block 0.
//
// Package finality then checks the checkpoint against the chain, wherever that begins.

// forgetHeights is how many headers are deleted with one commit, and the most that a
// forgotten run leaves on disk. Those are read into memory like any that are not final.
const forgetHeights = 4096

// ReadProgress reads the saved progress and fits it to the configuration. It says whether
// the result has yet to be saved, with the first commit.
func ReadProgress(store storage.Store, st storage.State, genesis chain.Hash, checkpoint chain.Ref, slice blockstore.Slice) (p blockstore.Progress, unsaved bool, err error) {
	f := fitting{Progress: store.Progress(), store: store, state: st, genesis: genesis}
	f.Final = slices.Clone(f.Final)
	if f.Kept.From <= 1 {
		f.Kept.Slice = slice // once anything is pruned, it is too late to choose another
	}
	if len(f.Final) == 0 { // the store is new, or has been lost
		f.Checkpoint = checkpoint
		f.Final = []blockstore.Run{f.firstRun()}
		return f.Progress, checkpoint != chain.Ref{}, nil
	}
	hasState := st.Head().Height > 0 && !f.importing()
	// A state that was never flushed is found at block 0, and the saved blocks bring it back.
	if hasState || (!f.importing() && f.Base.Height == 0 && hasFirstBlock(store)) {
		f.undoSkip()
	}
	replayed := hasState && st.Base().Height == 0
	disowns := checkpoint == chain.Ref{} && replayed && (f.Base.Height > 0 || f.Final[0].First > 0)
	if disowns {
		if err := f.disownBase(); err != nil {
			return p, false, err
		}
	} else if checkpoint == (chain.Ref{}) {
		checkpoint = f.keptCheckpoint()
	}
	if checkpoint == f.Checkpoint && !disowns {
		return f.Progress, false, f.markStart()
	}
	f.Halt = "" // it may rest on the old checkpoint, so its evidence is judged again
	if err := f.replaceCheckpoint(checkpoint); err != nil {
		return p, false, err
	}
	// Nothing may be built beside the progress of a checkpoint that has been taken back.
	if err := f.commit(nil); err != nil {
		return p, false, err
	}
	return f.Progress, false, f.markStart()
}

// fitting is the progress while it is being fitted.
type fitting struct {
	blockstore.Progress
	store   storage.Store
	state   storage.State
	genesis chain.Hash
}

func (f *fitting) importing() bool {
	_, importing := f.state.Importing()
	return importing
}

// nothingBuilt reports that the store knows of no block that was applied, and no snapshot that was completed.
func (f *fitting) nothingBuilt() bool {
	return f.Base == chain.Ref{} && f.Applied == 0 && !hasFirstBlock(f.store)
}

// hasFirstBlock reports whether a replay from genesis has begun. After a crash, the
// state alone may not show that.
func hasFirstBlock(store storage.Store) bool {
	entries, _ := store.Entries(1, 1) // recovery will meet any error again
	return slices.ContainsFunc(entries, func(e blockstore.Entry) bool { return e.Parts.Has(blockstore.Whole) })
}

// firstRun is where a store on which nothing is built begins: at the checkpoint, unless
// the node has a state that was replayed from block 0, or that is below the checkpoint.
func (f *fitting) firstRun() blockstore.Run {
	at, head := f.Checkpoint, f.state.Head().Height
	fetched := f.state.Base().Height > 0 && head >= at.Height
	if at.Height > 0 && f.nothingBuilt() && (fetched || head == 0) {
		return blockstore.Run{First: at.Height, Last: at.Height, Hash: at.Hash}
	}
	return blockstore.Run{Hash: f.genesis}
}

// markStart marks as final the checkpoint at which a snapshot is to begin, if its header was saved
// before it was given. Every other header of a run is marked when it is linked or fetched.
func (f *fitting) markStart() error {
	run := f.Final[0]
	if run.First == 0 || run.First != f.Checkpoint.Height || f.Base.Height >= run.First {
		return nil
	}
	entries, _ := f.store.Entries(run.First, run.First) // recovery will meet any error again
	var batch blockstore.Batch
	var misnamed []chain.Ref
	for _, e := range entries {
		if e.Header.Ref() != f.Checkpoint {
			batch.Discards = append(batch.Discards, e.Header.Ref())
			if e.Parts.Has(blockstore.Final) {
				misnamed = append(misnamed, e.Header.Ref())
			}
		} else if !e.Parts.Has(blockstore.Final) {
			batch.Puts = append(batch.Puts, blockstore.Put{Header: e.Header, Parts: blockstore.Final})
		}
	}
	switch {
	case len(batch.Puts) > 0 && f.holds(run, f.Checkpoint):
		return f.store.Commit(&batch)
	case len(misnamed) > 0 && f.Checkpoint == chain.Ref{Height: run.Last, Hash: run.Hash}:
		// A former checkpoint has left its mark on a rival, which would be believed once the run had grown.
		return f.store.Commit(&blockstore.Batch{Discards: misnamed})
	}
	return nil
}

// undoSkip takes the progress back to before a skip that did not reach its base.
func (f *fitting) undoSkip() {
	if len(f.Earlier) == 0 || f.Base.Height >= f.Final[0].First {
		return
	}
	i := slices.IndexFunc(f.Earlier, func(r blockstore.Run) bool { return r.Last >= f.Applied })
	if i >= 0 {
		f.Earlier, f.Final = f.Earlier[:i], slices.Concat(f.Earlier[i:], f.Final)
	}
}

// disownBase takes the start back to block 0, for a state that was replayed from there. The store
// is then another directory's, or newer than the state, or has noted a skip that was never completed.
// Its headers stay final, but it no longer vouches for any root that the state has yet to reach.
func (f *fitting) disownBase() error {
	if f.Start > 0 { // the blocks below were not pruned, but never there
		f.Start, f.Kept.From = 0, 0
	}
	f.Applied = min(f.Applied, f.state.Head().Height, max(f.Kept.From, 1)-1)
	if head := f.state.Head().Height; head < f.Base.Height { // those are fetched as any new block is
		f.Gaps = f.Gaps.Without(head+1, f.Base.Height)
	}
	f.Base, f.FetchedUnder, f.Checked = chain.Ref{}, chain.Ref{}, chain.Ref{}
	return f.beginWith(blockstore.Run{Hash: f.genesis})
}

// keptCheckpoint is the one that stands if none is given, or zero. It is never one that
// was given at a later start and did not fit.
func (f *fitting) keptCheckpoint() chain.Ref {
	run := f.Final[0]
	switch {
	case f.Base.Height > 0:
		return cmp.Or(f.FetchedUnder, f.Base)
	case run.First == 0 || (f.nothingBuilt() && f.state.Head().Height == 0 && !f.importing()):
		return chain.Ref{}
	}
	// The first chunk is never below the checkpoint of its time, so a higher one came later.
	if imported, importing := f.state.Importing(); importing && run.First <= imported.Lowest && imported.Lowest <= run.Last && imported.Lowest < f.Checkpoint.Height {
		if h, err := storage.ReadFinalHeader(f.store, nil, run, imported.Lowest); err == nil {
			return h.Ref()
		}
	}
	if f.holds(run, f.Checkpoint) {
		return f.Checkpoint
	}
	return chain.Ref{Height: run.Last, Hash: run.Hash}
}

// restsOnCheckpoint reports whether nothing but the saved checkpoint is known to make a run final.
func (f *fitting) restsOnCheckpoint(r blockstore.Run) bool {
	end := chain.Ref{Height: r.Last, Hash: r.Hash}
	return end == f.Checkpoint && (f.Certificate == nil || f.Certificate.Block != end)
}

// replaceCheckpoint forgets what rests on the saved checkpoint, and takes up another.
func (f *fitting) replaceCheckpoint(checkpoint chain.Ref) error {
	if f.restsOnCheckpoint(f.Final[0]) && !f.nothingBuilt() {
		f.undoSkip() // even with no state to go back to, or the checkpoint's run would count as built on
	}
	unbacked := f.unbackedFrom()
	if err := f.splitOffUnbuilt(checkpoint); err != nil {
		return err
	}
	first := f.Final[0]
	f.Unbacked = f.Unbacked.With(unbacked, first.Last)
	i := slices.IndexFunc(f.Final, f.restsOnCheckpoint)
	switch {
	case i > 0:
		// The snapshot goes first, so that a crash cannot leave it without its checkpoint.
		if err := f.dropSnapshotAbove(first.Last); err != nil {
			return err
		}
	case i == 0 && first.First > 0 && f.nothingBuilt():
		if f.importing() {
			if err := f.state.Reset(); err != nil {
				return err
			}
		}
	default:
		i = -1
	}
	movable := f.nothingBuilt() && !f.importing() && (first.First > 0 || first.Last == 0)
	if i >= 0 {
		if err := f.forget(i); err != nil {
			return err
		}
	}
	f.Checkpoint, f.Backed = checkpoint, 0
	if movable {
		return f.beginWith(f.firstRun())
	}
	return nil
}

// unbackedFrom is the height from which only the saved checkpoint makes the first run final, however far that
// is yet extended down. It is above the run if something else does, or if the run is to be forgotten.
func (f *fitting) unbackedFrom() uint64 {
	run, backed := f.Final[0], f.Backed
	if !f.restsOnCheckpoint(run) || (run.First > 0 && f.nothingBuilt()) {
		return run.Last + 1
	}
	if c := f.Certificate; c != nil && f.holds(run, c.Block) {
		backed = max(backed, c.Block.Height)
	}
	if n := len(f.Earlier); n > 0 {
		backed = max(backed, f.Earlier[n-1].Last)
	}
	return backed + 1
}

// dropSnapshotAbove deletes the snapshot of a skip, and any other that has a chunk above a height.
func (f *fitting) dropSnapshotAbove(height uint64) error {
	if imported, importing := f.state.Importing(); importing && imported.Highest > height {
		if err := f.state.Reset(); err != nil {
			return err
		}
	}
	return f.state.DropIncoming()
}

// splitOffUnbuilt undoes the linking of the saved checkpoint to the node's own chain.
// The headers that the head has not reached, and that nothing else makes final, are a run of their own again.
func (f *fitting) splitOffUnbuilt(checkpoint chain.Ref) error {
	run := f.Final[0]
	if !f.restsOnCheckpoint(run) || (run.First > 0 && f.nothingBuilt()) {
		return nil
	}
	kept := max(f.Applied, run.First)
	if head := f.state.Head(); f.holds(run, head) {
		kept = max(kept, head.Height)
	}
	kept, err := f.wholeUpTo(run, kept) // the head may have been there before a crash
	if err != nil {
		return err
	}
	if f.holds(run, checkpoint) {
		kept = max(kept, checkpoint.Height)
	}
	if c := f.Certificate; c != nil && f.holds(run, c.Block) {
		kept = max(kept, c.Block.Height)
	}
	if kept >= run.Last {
		return nil
	}
	upper, err := f.withParent(blockstore.Run{First: kept + 1, Last: run.Last, Hash: run.Hash})
	if err != nil || upper.Empty() {
		return err
	}
	f.Final[0].Last, f.Final[0].Hash = upper.First-1, upper.Parent
	f.Final = slices.Insert(f.Final, 1, upper)
	return nil
}

// wholeUpTo is how far a run's blocks are saved without a gap, going on from a height.
func (f *fitting) wholeUpTo(run blockstore.Run, height uint64) (uint64, error) {
	for height < run.Last {
		last := min(height+forgetHeights, run.Last)
		entries, err := f.store.Entries(height+1, last)
		if err != nil {
			return 0, err
		}
		for _, e := range entries {
			if e.Header.Height == height+1 && e.Parts.Has(blockstore.Final|blockstore.Whole) {
				height++
			}
		}
		if height < last {
			break
		}
	}
	return height, nil
}

// holds reports whether a block can be read back from a run.
func (f *fitting) holds(run blockstore.Run, block chain.Ref) bool {
	if block.Height < max(run.First, 1) || block.Height > run.Last {
		return false
	}
	line, err := storage.ReadFinal(f.store, run, block.Height, block.Height)
	return err == nil && line[0].Header.Ref() == block
}

// forget removes a run. Its headers may be far more than fit in memory, so all but the highest
// and those with a payload are deleted, and at every commit the progress lists those that are left.
func (f *fitting) forget(i int) error {
	for run := &f.Final[i]; !run.Empty() && run.Last-run.First >= forgetHeights; {
		next := run.First + forgetHeights
		entries, err := f.store.Entries(run.First, next)
		if err != nil {
			return err
		}
		var discards []chain.Ref
		for _, e := range entries {
			if e.Header.Height < next && e.Parts&blockstore.Payload == 0 {
				discards = append(discards, e.Header.Ref())
			}
		}
		run.First, run.Parent = next, chain.Hash{}
		if *run, err = f.withParent(*run); err != nil {
			return err
		}
		if err := f.commit(discards); err != nil {
			return err
		}
	}
	f.Final = slices.Delete(f.Final, i, i+1)
	return nil
}

// beginWith makes the first run the one that holds the node's new start. All the others stay
// final, so their headers are neither fetched again nor read into memory.
func (f *fitting) beginWith(first blockstore.Run) error {
	start := first.First
	runs := slices.Concat(f.Earlier, f.Final)
	f.Earlier, f.Final = nil, nil
	for _, run := range runs {
		run, err := f.withParent(run)
		switch {
		case err != nil:
			return err
		case run.Last > start, run.Last == start && !run.Empty():
			f.Final = append(f.Final, run)
		case run.Last > 0 && !run.Empty():
			f.Earlier = append(f.Earlier, run)
		}
	}
	if len(f.Final) == 0 || f.Final[0].First > start {
		f.Final = slices.Insert(f.Final, 0, first)
	}
	return nil
}

// withParent fills in the parent of a run that lacks it, as one that began with a
// checkpoint does. If its lowest header is not on disk, the run starts above that.
func (f *fitting) withParent(run blockstore.Run) (blockstore.Run, error) {
	if run.First == 0 || run.Parent != (chain.Hash{}) {
		return run, nil
	}
	line, err := storage.ReadFinal(f.store, run, run.First, run.First)
	var lost *storage.LostHeaders
	if errors.As(err, &lost) {
		run.First, run.Parent = lost.Last+1, lost.Tip.Hash
		return run, nil
	}
	if err == nil {
		run.Parent = line[0].Header.Parent
	}
	return run, err
}

func (f *fitting) commit(discards []chain.Ref) error {
	p := f.Progress
	p.Final = slices.Clone(p.Final) // the store keeps it
	return f.store.Commit(&blockstore.Batch{Discards: discards, Progress: &p})
}
