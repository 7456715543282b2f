package recovery

import (
	"cmp"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// A state that has lost its history may be on a branch that loses. It then differs from
// the state at the fork only in the keys that the branch wrote, and its diffs name those.

// maxWrittenBytes bounds the memory for those keys, each of which takes keyOverheadBytes more than its length.
const maxWrittenBytes, keyOverheadBytes = 8 << 20, 64

// keepLosingBlocks has the store keep the blocks that finality rules out, for as long as a state may need them to leave their branch.
func (r *Recovery) keepLosingBlocks() {
	tip, kept := r.State.Kept()
	if !kept && (!r.Head.HasState() || r.Head.Applied().Dead()) {
		tip = r.State.Head()
	}
	if tip.Hash == (chain.Hash{}) || tip.Height == 0 {
		r.Saver.Spare(nil)
		return
	}
	r.Saver.Spare(func(discards []chain.Ref) (spared []chain.Ref) {
		lowest, doomed := tip.Height, map[chain.Ref]bool{}
		for _, block := range discards {
			lowest, doomed[block] = min(lowest, block.Height), true
		}
		_, _ = walkDown(r.Loop.Context(), r.Store, tip, lowest-1, func(e blockstore.Entry) error { // beyond a lost header they are of no use
			if doomed[e.Header.Ref()] {
				spared = append(spared, e.Header.Ref())
			}
			return nil
		})
		return spared
	})
}

// discardLosingBlocks takes up the deletions that an earlier run had put off.
func (r *Recovery) discardLosingBlocks() {
	run := r.Saver.FinalRun()
	at, err := walkDown(r.Loop.Context(), r.Store, r.State.Head(), run.Last, func(blockstore.Entry) error { return nil })
	for err == nil && at.Height > run.First && at != run.End() {
		var own, final []blockstore.Entry
		if final, err = storage.ReadFinal(r.Store, run, at.Height, at.Height); err != nil || final[0].Header.Ref() == at {
			return
		}
		if own, err = storage.ReadLine(r.Store, at, at.Height); err == nil {
			r.Saver.Discard(at)
			r.Saver.SaveProgress() // as deletions alone wait for some other commit
			at = own[0].Header.ParentRef()
		}
	}
}

// findFork walks from the state's head down to the final chain. It returns nil unless finality has
// ruled that head out, and also if a block on the way is gone, or they have written too much.
func (d *disk) findFork() (*chain.Header, *statedb.Fork, error) {
	written, bytes, run := map[string]bool{}, 0, d.final()
	if below, err := d.belowUnfinal(); err == nil && below.Hash == run.Hash {
		return nil, nil, nil // without reading any diff
	}
	for at := d.state.Head(); at.Hash != run.Hash && at.Height >= max(d.state.Oldest(), run.First, 1) && bytes <= maxWrittenBytes; {
		if at.Height < run.Last {
			final, err := d.finalHeader(at.Height)
			if err != nil {
				return nil, nil, err
			}
			if final.Ref() == at {
				return final, &statedb.Fork{Height: at.Height, Root: final.StateRoot, Written: written}, nil
			}
		}
		b, err := d.losingBlock(at)
		if err = cmp.Or(err, d.ctx.Err()); b == nil || err != nil {
			return nil, nil, err
		}
		for w := range b.Diff.Writes() {
			if !written[string(w.Key)] {
				written[string(w.Key)], bytes = true, bytes+len(w.Key)+keyOverheadBytes
			}
		}
		at = b.Header.ParentRef()
	}
	return nil, nil, nil
}

// losingBlock reads the header and the diff of a block that finality may have discarded. It returns nil if either is gone.
func (d *disk) losingBlock(at chain.Ref) (b *chain.Block, _ error) {
	line, err := storage.ReadLine(d.store, at, at.Height)
	if err == nil {
		b, err = storage.ReadBlock(d.store, line[0].Header, blockstore.Diff)
	}
	if storage.IsDamage(err) {
		b = new(chain.Block)
		if b.Header, err = d.store.DiscardedHeader(at); err == nil {
			b.Diff, err = d.store.DiscardedDiff(at)
		}
	}
	switch {
	case err != nil && !storage.IsGone(err):
		return nil, err
	case err != nil || b.Header.Ref() != at || b.Diff.Hash() != b.Header.DiffHash:
		return nil, nil
	}
	return b, nil
}
