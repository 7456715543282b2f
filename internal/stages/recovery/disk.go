package recovery

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// scanHeights is how many entries are read at once.
const scanHeights = 1024

// disk answers questions about the store and the state together. It changes neither, and a job may use it.
type disk struct {
	ctx      context.Context
	store    storage.Store
	state    storage.State
	genesis  *chain.Header
	progress blockstore.Progress
	applied  uint64 // as progress.Applied, but with what has not been saved yet
}

func (n *node) disk() disk {
	return disk{n.Loop.Context(), n.Store, n.State, n.Genesis.Origin().Header, n.Saver.Durable(), n.history.Applied()}
}

// final is the run of final headers that the state is in.
func (d *disk) final() blockstore.Run { return d.progress.Final[0] }

func (d *disk) finalHeader(height uint64) (*chain.Header, error) {
	return storage.ReadFinalHeader(d.store, d.genesis, d.final(), height)
}

// isAhead reports that the state has forgotten blocks which the store does not know to be final. So the store has lost certificates.
func (d *disk) isAhead() bool { return d.state.Oldest() > d.final().Last }

// lastFinalAncestor is the highest height at which the state's chain is the final one. Damage to the history below that does not hide it.
// After any higher up, the result may be a height at which the state cannot be read.
func (d *disk) lastFinalAncestor(at chain.Ref) (_ uint64, err error) {
	run := d.final()
	differs := func(height uint64) bool {
		own, stateErr := d.state.Ancestor(at, height)
		if errors.Is(stateErr, statedb.ErrNotRetained) || errors.Is(stateErr, statedb.ErrCorrupt) { // it forgets only what is final
			return false
		}
		final, storeErr := d.finalHeader(height)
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

// lacksBlocksAbove reports that the blocks which lead up from a height have been pruned or skipped. A state below the base
// has them only if it came from an older snapshot, and the node has neither pruned nor skipped a block between.
func (d *disk) lacksBlocksAbove(height uint64) bool {
	p := d.progress
	replays := d.state.Base().Height > 0 && height+1 >= view.FirstKept(p.Start, p.Kept, p.Gaps, p.Base.Height)
	if height < p.Base.Height && !replays {
		return true
	}
	for _, next := range []uint64{height + 1, height + 1 + p.Kept.Slice.Blocks} { // the first may be in the slice
		if next < p.Kept.From {
			line, err := storage.ReadFinal(d.store, d.final(), next, next)
			if err == nil && !line[0].Parts.Has(blockstore.Diff) {
				return true
			}
		}
	}
	return false
}

// checkedRoots is how far a damaged state shows that every root from the node's base has been checked. The store's own record of that may lag.
type checkedRoots struct {
	final     uint64    // up to this final height; zero if it shows nothing
	head      chain.Ref // and up to this block, if it is set
	lacksFrom uint64    // if set, the lowest of those final blocks that was never saved
}

func (d *disk) checkedByState(height uint64) (c checkedRoots, err error) {
	if vouches, err := d.stateVouchesFor(height); !vouches || err != nil {
		return c, err
	}
	if c.final = height; d.progress.Rule == "" {
		c.head = d.state.Head()
	}
	c.lacksFrom, err = d.firstUnsaved(d.state.Base().Height, height)
	return c, err
}

// stateVouchesFor reports that the state shows that up to a final height. A block that is not saved may have been spared
// an embedder's rule, so under one the state is trusted only as far as a sound one is: for the blocks that it cannot undo.
func (d *disk) stateVouchesFor(height uint64) (bool, error) {
	if d.state.Base().Height > d.progress.Base.Height {
		return false, nil
	}
	oldest := d.state.Oldest()
	lacking, err := d.firstWithout(max(d.applied, d.progress.Applied), height, func(e blockstore.Entry) bool {
		return (e.Parts.Has(blockstore.Whole) || e.Header.Height <= oldest || d.progress.Rule == "") && !e.Parts.Has(blockstore.Invalid)
	})
	return lacking == 0, err
}

// firstUnsaved is the lowest final block up to a height that the store lacks, or zero. Up to the
// state's base, a header is enough. Above Applied, the state may have got there with another store.
func (d *disk) firstUnsaved(base, height uint64) (uint64, error) {
	return d.firstWithout(d.progress.Applied, height, func(e blockstore.Entry) bool { return e.Header.Height <= base || e.Parts.Has(blockstore.Whole) })
}

// firstWithout is the lowest height above one, and up to another, that has no final block which will do, or zero.
func (d *disk) firstWithout(above, height uint64, willDo func(blockstore.Entry) bool) (uint64, error) {
	for next := max(above+1, d.final().First); next <= height; {
		last := min(next+scanHeights, height)
		entries, err := d.store.Entries(next, last)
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

// belowUnfinal follows the saved headers from the state's head down to the last final height, and names the block that it meets there.
func (d *disk) belowUnfinal() (chain.Ref, error) {
	return walkDown(d.ctx, d.store, d.state.Head(), d.final().Last, func(blockstore.Entry) error { return nil })
}

// CheckAppliedBlocks reads every block from block 1 to the last head, final or not, and fails at one that is not whole.
// The saved record of that head may lag behind the state's own, which counts if the store knows its block.
// The final blocks below the state count in any case, as the record may have been lost with them.
func CheckAppliedBlocks(ctx context.Context, store storage.Store, p blockstore.Progress, stateHead chain.Ref) error {
	final, tip := min(max(p.Applied, stateHead.Height), p.Final[0].Last), p.Checked
	if stateHead.Height > final && stateHead.Height >= tip.Height {
		entries, err := store.Entries(stateHead.Height, stateHead.Height)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(entries, func(e blockstore.Entry) bool { return e.Header.Ref() == stateHead }) {
			tip = stateHead
		}
	}
	if err := checkBlocksAbove(ctx, store, tip, final); err != nil {
		return err
	}
	return storage.CheckFinalBlocks(ctx, store, p.Final[0], 1, final)
}

// checkBlocksAbove reads the blocks of a tip's chain that are above a height, and fails at one that is not whole.
func checkBlocksAbove(ctx context.Context, store storage.Store, tip chain.Ref, height uint64) error {
	_, err := walkDown(ctx, store, tip, height, func(e blockstore.Entry) error {
		_, err := storage.ReadBlock(store, e.Header, blockstore.Payload)
		return err
	})
	return err
}

// walkDown visits the saved headers of a tip's chain that are above a height, and names the block below them.
func walkDown(ctx context.Context, store storage.Store, tip chain.Ref, height uint64, visit func(blockstore.Entry) error) (chain.Ref, error) {
	for tip.Height > height {
		line, err := storage.ReadLine(store, tip, max(height, tip.Height-min(tip.Height, scanHeights))+1)
		for i := 0; i < len(line) && err == nil; i++ {
			err = visit(line[i])
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return tip, err
		}
		tip = line[0].Header.ParentRef()
	}
	return tip, nil
}
