package finality

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// The runs on disk were saved under the checkpoint of an earlier start. Four rules fit them to the present one:
//
//   - a state that was, or is being, fetched under a checkpoint keeps that one if none is given;
//   - a state that was replayed from block 0 keeps none, whatever the store says;
//   - what rests on a replaced checkpoint is forgotten, with any snapshot of it, unless the head has been built on it;
//   - a directory on which nothing is built begins at the present checkpoint, or at block 0.
//
// The Tracker then checks the checkpoint against the chain, wherever that begins.

// forgetHeights is how many headers are deleted with one commit, and the most that a
// forgotten run leaves on disk. Those are read into memory like any that are not final.
const forgetHeights = 4096

// givenCheckpoint lets the first block of a moved chain stand for none, unless the state was, or is being, fetched under a later one.
func givenCheckpoint(config Config, saved blockstore.Progress, st storage.State) (chain.Ref, error) {
	under := uint64(0)
	if _, importing := st.Importing(); saved.Base.Height > 0 {
		under = saved.FetchedUnder.Height
	} else if importing && len(saved.Final) > 0 {
		under = saved.Final[0].First
	}
	if config.Checkpoint == (chain.Ref{}) && under > config.Genesis.Block0.Height {
		return chain.Ref{}, nil
	}
	return config.Genesis.Checkpoint(config.Checkpoint)
}

func (p *Plan) fitCheckpoint() error {
	checkpoint := p.config.Checkpoint
	if len(p.Final) == 0 { // the store is new, or has been lost
		p.Checkpoint, p.urgent = checkpoint, checkpoint != chain.Ref{}
		p.Final = []blockstore.Run{p.firstRun()}
		return nil
	}
	if err := p.dropOrigin(); err != nil {
		return err
	}
	_, importing := p.state.Importing()
	hasState := p.state.Head().Height > 0 && !importing
	if hasState || (!importing && !p.nothingBuilt()) {
		p.undoSkip()
	}
	switch {
	case checkpoint != chain.Ref{}:
	case hasState && p.state.Base().Height == 0 && (p.Base.Height > 0 || p.Final[0].First > 0):
		if err := p.disownBase(); err != nil {
			return err
		}
	default:
		checkpoint = p.keptCheckpoint()
	}
	if checkpoint == p.Checkpoint {
		return nil
	}
	fromGenesis := p.Final[0].First == 0
	if err := p.cutOffFormer(checkpoint); err != nil {
		return err
	}
	p.Checkpoint, p.urgent = checkpoint, true
	importing = importing && (p.forgotten == nil || !p.forgotten.imported)
	if p.nothingBuilt() && !importing && (!fromGenesis || p.Final[0].Last == 0) {
		return p.beginWith(p.firstRun())
	}
	return nil
}

// dropOrigin repairs a store in which release 3a3940b7 has begun a moved chain at the placeholder of height 0.
// No block follows that, so a conflict with it is none.
func (p *Plan) dropOrigin() error {
	isOrigin := func(r blockstore.Run) bool { return r.Last == 0 }
	if !p.config.Genesis.Moved() || !slices.ContainsFunc(storage.LinkedRuns(p.Progress), isOrigin) {
		return nil
	}
	if p.Finding.Cause == blockstore.ChainsConflict && p.Finding.Block.Height == 0 {
		p.Finding = blockstore.Finding{}
	}
	p.urgent, p.Earlier = true, slices.DeleteFunc(slices.Clone(p.Earlier), isOrigin)
	if !isOrigin(p.Final[0]) {
		return nil
	}
	p.Final = p.Final[1:]
	return p.beginWith(p.genesisRun())
}

// addFirstHeader plans to save a moved chain's first header, if the runs have come to begin with it. A checkpoint's is saved when it is first needed.
func (p *Plan) addFirstHeader() error {
	first, saved := p.config.Genesis.Block().Header, p.store.Progress().Final
	begins := func(runs []blockstore.Run) bool { return len(runs) > 0 && runs[0].First == first.Height }
	if first.Height > 0 && p.Checkpoint != first.Ref() && begins(p.Final) && !begins(saved) {
		p.batch.Puts = append(p.batch.Puts, blockstore.Put{Header: first, Parts: blockstore.Header | blockstore.Final})
	}
	return nil
}

// nothingBuilt reports that the store knows of no snapshot that was completed, and of no replay that has
// begun. After a crash the state alone may not show that, and neither may Applied.
func (p *Plan) nothingBuilt() bool {
	if p.Base != (chain.Ref{}) || p.Applied > 0 {
		return false
	}
	entries, _ := p.store.Entries(1, 1) // recovery will meet any error again
	return !slices.ContainsFunc(entries, func(e blockstore.Entry) bool { return e.Parts.Has(blockstore.Whole) })
}

// builtOn reports whether the node's state is, or was, at a block of its first run.
func (p *Plan) builtOn() bool { return p.Final[0].First == 0 || !p.nothingBuilt() }

// genesisRun is that of the chain's first block. On a moved chain nothing is ever linked below that.
func (p *Plan) genesisRun() blockstore.Run { return runOf(p.config.Genesis.First()) }

// firstRun is where a store on which nothing is built begins: at the checkpoint, unless
// the node has a state that was replayed from the first block, or that is below the checkpoint.
func (p *Plan) firstRun() blockstore.Run {
	at, head := p.Checkpoint, p.state.Head().Height
	fetched := p.state.Base().Height > p.config.Genesis.Block0.Height && head >= at.Height
	if at.Height > 0 && p.nothingBuilt() && (fetched || head == 0) {
		return blockstore.Run{First: at.Height, Last: at.Height, Hash: at.Hash}
	}
	return p.genesisRun()
}

// undoSkip takes the progress back to before a skip that did not reach its base.
func (p *Plan) undoSkip() {
	if len(p.Earlier) == 0 || p.Base.Height >= p.Final[0].First {
		return
	}
	i := slices.IndexFunc(p.Earlier, func(r blockstore.Run) bool { return r.Last >= p.Applied })
	if i >= 0 {
		p.Earlier, p.Final = p.Earlier[:i], slices.Concat(p.Earlier[i:], p.Final)
	}
}

// disownBase takes the start back to block 0, for a state that was replayed from there. The store
// is then another directory's, or newer than the state, or has noted a skip that was never completed.
// Its headers stay final, but it no longer vouches for any root that the state has yet to reach.
func (p *Plan) disownBase() error {
	if p.Start > 0 { // the blocks below were not pruned, but never there
		p.Start, p.Kept.From = 0, 0
	}
	p.Applied = min(p.Applied, p.state.Head().Height, max(p.Kept.From, 1)-1)
	if head := p.state.Head().Height; head < p.Base.Height { // those are fetched as any new block is
		p.Gaps = p.Gaps.Without(head+1, p.Base.Height)
	}
	p.Base, p.FetchedUnder, p.Checked = chain.Ref{}, chain.Ref{}, chain.Ref{}
	p.urgent = true
	return p.beginWith(p.genesisRun())
}

// keptCheckpoint is the one that stands if none is given, or zero. It is never one that
// was given at a later start and did not fit.
func (p *Plan) keptCheckpoint() chain.Ref {
	run := p.Final[0]
	imported, importing := p.state.Importing()
	switch {
	case p.Base.Height > 0:
		return cmp.Or(p.FetchedUnder, p.Base)
	case run.First == 0 || (p.nothingBuilt() && p.state.Head().Height == 0 && !importing):
		return chain.Ref{}
	}
	// The first chunk is never below the checkpoint of its time, so a higher one came later.
	if importing && run.Has(imported.Lowest) && imported.Lowest < p.Checkpoint.Height {
		if h, err := storage.ReadFinalHeader(p.store, nil, run, imported.Lowest); err == nil {
			return h.Ref()
		}
	}
	if p.heightIn(run, p.Checkpoint) > 0 {
		return p.Checkpoint
	}
	return run.End()
}

// forgottenRun is the headers that only a replaced checkpoint or finality key made final, and that nothing was built on.
type forgottenRun struct {
	earlier, final []blockstore.Run // all the runs, before it was cut off
	index          int              // of it in final
	imported       bool             // the state is a snapshot with chunks of it
	keepsAside     bool             // a snapshot beside the state has none
}

// cutOffFormer takes out of the runs what rests on the saved checkpoint, and not on the next.
func (p *Plan) cutOffFormer(next chain.Ref) error {
	rests := func(r blockstore.Run) bool { return restsOn(p.Checkpoint, r, r.Last) }
	i := slices.IndexFunc(p.Final, rests)
	if i < 0 || (p.Certificate != nil && p.Certificate.Block == p.Checkpoint) {
		return nil
	}
	if i == 0 && !p.nothingBuilt() {
		p.undoSkip() // even amid a snapshot, or the checkpoint's run would count as built on
		i = slices.IndexFunc(p.Final, rests)
	}
	run := p.Final[i]
	end, err := p.lastStanding(run, i == 0 && p.builtOn(), next)
	if err != nil || end == run.End() {
		return err
	}
	if end != (chain.Ref{}) {
		p.Final[i].Last, p.Final[i].Hash = end.Height, end.Hash
		i++
		p.Final = slices.Insert(p.Final, i, blockstore.Run{First: end.Height + 1, Last: run.Last, Parent: end.Hash, Hash: run.Hash})
	}
	imported, importing := p.state.Importing()
	p.forgotten = &forgottenRun{p.Earlier, p.Final, i, importing && (i == 0 || imported.Highest > p.Final[0].Last), false}
	p.Final = slices.Delete(slices.Clone(p.Final), i, i+1)
	return nil
}

// lastStanding is the highest block of the saved checkpoint's run that stays final without it, or zero.
func (p *Plan) lastStanding(run blockstore.Run, builtOn bool, next chain.Ref) (_ chain.Ref, err error) {
	height := uint64(0)
	if builtOn {
		height = max(p.Applied, run.First, p.heightIn(run, p.state.Head()))
		if height, err = p.wholeUpTo(run, height); err != nil { // the head may have been there before a crash
			return chain.Ref{}, err
		}
	}
	height = max(height, run.Certified, p.heightIn(run, next))
	if c := p.Certificate; c != nil { // it is saved before it is compared
		height = max(height, p.heightIn(run, c.Block))
	}
	switch {
	case height >= run.Last:
		return run.End(), nil
	case height < run.First:
		return chain.Ref{}, nil
	case height == 0:
		return p.genesisRun().End(), nil
	}
	// If headers are lost, this names a higher block. That is safe only where the head may have been.
	end, err := readFinal(p.store, run, height)
	if lost := storage.IsDamage(err); lost && (builtOn || end.Height == height) {
		return end, nil
	} else if lost {
		return chain.Ref{}, nil
	}
	return end, err
}

// wholeUpTo is how far a run's blocks are saved without a gap, going on from a height.
func (p *Plan) wholeUpTo(run blockstore.Run, height uint64) (uint64, error) {
	for height < run.Last {
		last := min(height+forgetHeights, run.Last)
		entries, err := p.store.Entries(height+1, last)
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

// heightIn is a block's height if it can be read back from a run, and otherwise zero.
func (p *Plan) heightIn(run blockstore.Run, block chain.Ref) uint64 {
	if block.Height > 0 && run.Has(block.Height) {
		if final, err := readFinal(p.store, run, block.Height); err == nil && final == block {
			return block.Height
		}
	}
	return 0
}

// beginWith makes the first run the one that holds the node's new start. All the others stay
// final, so their headers are neither fetched again nor read into memory.
func (p *Plan) beginWith(first blockstore.Run) error {
	start := first.First
	runs := slices.Concat(p.Earlier, p.Final)
	p.Earlier, p.Final = nil, nil
	for _, run := range runs {
		run, err := p.withParent(run)
		switch {
		case err != nil:
			return err
		case run.Last > start, run.Last == start && !run.Empty():
			p.Final = append(p.Final, run)
		case run.Last > 0 && !run.Empty():
			p.Earlier = append(p.Earlier, run)
		}
	}
	if len(p.Final) == 0 || p.Final[0].First > start {
		p.Final = slices.Insert(p.Final, 0, first)
	}
	return nil
}

// withParent fills in the parent of a run that lacks it, as one that began with a
// checkpoint does. If its lowest header is not on disk, the run starts above that.
func (p *Plan) withParent(run blockstore.Run) (blockstore.Run, error) {
	if run.First == 0 || run.Parent != (chain.Hash{}) {
		return run, nil
	}
	line, err := storage.ReadFinal(p.store, run, run.First, run.First)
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

// forget deletes what cutOffFormer or cutOffCertified has left out. Snapshots go first, so that a crash cannot leave one without its
// checkpoint. The headers may be far more than fit in memory, so all but the highest and those with a
// payload are deleted. Each of those commits is under the old terms, and lists the headers that are left.
func (p *Plan) forget(f *forgottenRun) (err error) {
	if f == nil {
		return nil
	}
	if f.imported {
		p.config.Log.Warn("the unfinished snapshot rests on a checkpoint or a certificate that has been taken back, and will not be used")
		err = p.state.MarkUnfit()
	}
	if err == nil && !f.keepsAside {
		err = p.state.DropIncoming()
	}
	for run := f.final[f.index]; err == nil && !run.Empty() && run.Last-run.First >= forgetHeights; {
		run, err = p.shorten(f, run)
	}
	return err
}

// shorten deletes the lowest headers of the forgotten run.
func (p *Plan) shorten(f *forgottenRun, run blockstore.Run) (blockstore.Run, error) {
	entries, err := p.store.Entries(run.First, run.First+forgetHeights-1)
	if err != nil {
		return run, err
	}
	run.First, run.Parent = run.First+forgetHeights, chain.Hash{}
	if run, err = p.withParent(run); err != nil {
		return run, err
	}
	saved := p.store.Progress()
	f.final[f.index] = run
	saved.Earlier, saved.Final = f.earlier, slices.Clone(f.final)
	batch := blockstore.Batch{Progress: &saved}
	for _, e := range entries {
		if e.Parts&blockstore.Payload == 0 {
			batch.Discards = append(batch.Discards, e.Header.Ref())
		}
	}
	return run, p.store.Commit(&batch)
}

// markStart marks as final the checkpoint at which a snapshot is to begin, if its header was saved
// before it was given. Every other header of a run is marked when it is linked or fetched.
func (p *Plan) markStart() error {
	run := p.Final[0]
	if run.First == 0 || run.First != p.Checkpoint.Height || p.Base.Height >= run.First {
		return nil
	}
	entries, _ := p.store.Entries(run.First, run.First) // recovery will meet any error again
	var batch blockstore.Batch
	var misnamed []chain.Ref
	for _, e := range entries {
		if e.Header.Ref() != p.Checkpoint {
			batch.Discards = append(batch.Discards, e.Header.Ref())
			if e.Parts.Has(blockstore.Final) {
				misnamed = append(misnamed, e.Header.Ref())
			}
		} else if !e.Parts.Has(blockstore.Final) {
			batch.Puts = append(batch.Puts, blockstore.Put{Header: e.Header, Parts: blockstore.Final})
		}
	}
	switch {
	case len(batch.Puts) > 0 && p.heightIn(run, p.Checkpoint) > 0:
		return p.store.Commit(&batch)
	case len(misnamed) > 0 && p.Checkpoint == run.End():
		// A former checkpoint has left its mark on a rival, which would be believed once the run had grown.
		return p.store.Commit(&blockstore.Batch{Discards: misnamed})
	}
	return nil
}
