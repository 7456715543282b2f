package storage

import (
	"cmp"
	"context"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/outage"
)

// CheckHistory implements State.
func (d *OnDisk) CheckHistory(height uint64) error { return d.Store().CheckHistory(height) }

// Salvage implements State.
func (d *OnDisk) Salvage(ctx context.Context, height uint64, saved statedb.Blocks) (_ statedb.Progress, err error) {
	if d.salvage != nil {
		d.salvage.Discard()
	}
	if d.salvage, err = d.Store().Salvage(ctx, height, saved); err != nil {
		return statedb.Progress{}, err
	}
	return d.salvage.Progress, nil
}

// UndoSalvage implements State.
func (d *OnDisk) UndoSalvage(ctx context.Context, fork statedb.Fork, saved statedb.Blocks) error {
	if err := d.salvage.Undo(ctx, fork, saved); err != nil {
		return err
	}
	return d.CommitSalvage()
}

// CommitSalvage gives up the damaged state for what Salvage has kept of it, if that is still to be done.
func (d *OnDisk) CommitSalvage() error {
	salvage := d.salvage
	if salvage == nil {
		return nil
	}
	d.salvage = nil
	return salvage.Commit()
}

// MetReadError reports whether some of the state could not be read, which may pass.
func (d *OnDisk) MetReadError() bool {
	files, watched := d.options.FS.(*outage.FS)
	return watched && files.MetBadSector()
}

// Refill implements State.
func (d *OnDisk) Refill() error {
	if err := d.CommitSalvage(); err != nil {
		return err
	}
	return d.Store().Refill()
}

// UndoRefill implements State.
func (d *OnDisk) UndoRefill(ctx context.Context) error { return d.Store().UndoRefill(ctx) }

// savedDiffsPage is how many headers DiffsDownFrom reads at once.
const savedDiffsPage = 256

// DiffsDownFrom yields the final blocks from one height down to another, for State.Salvage. It passes
// over those that cannot be read, since each is only a place to look.
func DiffsDownFrom(store Store, run blockstore.Run, highest, lowest uint64) statedb.Blocks {
	return func(yield func(statedb.Block, error) bool) {
		lowest := max(lowest, run.First, 1)
		for last := min(highest, run.Last); last >= lowest; last -= min(last, savedDiffsPage) {
			line, _ := ReadFinal(store, run, last-min(last-lowest, savedDiffsPage-1), last)
			for _, e := range slices.Backward(line) {
				b, err := ReadBlock(store, e.Header, blockstore.Diff)
				if err == nil && !yield(statedb.BlockOf(e.Header, b.Diff), nil) {
					return
				}
			}
		}
	}
}

// diffsBelow is DiffsDownFrom for a block that need not be final, and all its ancestors that are kept.
func diffsBelow(store Store, p blockstore.Progress, tip chain.Ref) statedb.Blocks {
	return func(yield func(statedb.Block, error) bool) {
		for at := tip; at.Height > p.Final[0].Last; {
			line, err := ReadLine(store, at, at.Height)
			if err != nil {
				break
			}
			h := line[0].Header
			if b, err := ReadBlock(store, h, blockstore.Diff); err == nil && !yield(statedb.BlockOf(h, b.Diff), nil) {
				return
			}
			at = h.ParentRef()
		}
		DiffsDownFrom(store, p.Final[0], tip.Height, p.Kept.From)(yield)
	}
}

// FinalBlocks yields the final blocks from first to last, and fails at the first that is not whole.
func FinalBlocks(store Store, run blockstore.Run, first, last uint64) statedb.Blocks {
	return func(yield func(statedb.Block, error) bool) {
		for first := first; first <= last; first += savedDiffsPage {
			line, err := ReadFinal(store, run, first, min(first+savedDiffsPage-1, last))
			for i := 0; i < len(line) && err == nil; i++ {
				var b *chain.Block
				if b, err = ReadBlock(store, line[i].Header, blockstore.Payload); err == nil && !yield(statedb.BlockOf(b.Header, b.Diff), nil) {
					return
				}
			}
			if err != nil {
				yield(statedb.Block{}, err)
				return
			}
		}
	}
}

// CheckFinalBlocks reads all of FinalBlocks.
func CheckFinalBlocks(ctx context.Context, store Store, run blockstore.Run, first, last uint64) error {
	for _, err := range FinalBlocks(store, run, first, last) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}
