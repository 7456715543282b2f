package storage

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// Disowned is what a store holds under keys that a genesis does not list for those heights. A node has such
// blocks if it was late to learn of a rotation. A hash does not cover the signature, so they include any true block
// that the holder of the retired key has signed again, and that may since have become final.
type Disowned struct {
	// Unfinal is the blocks that are not known to be final, lowest first.
	Unfinal []chain.Ref
	// Final is a final block, or zero if none was found.
	Final chain.Ref
	// Rekeyed is the final heights whose key has changed. Their headers have not all been read.
	Rekeyed blockstore.Spans
}

// First is one of the blocks, or zero if there is none.
func (d Disowned) First() chain.Ref { return cmp.Or(d.Final, cmp.Or(d.Unfinal...)) }

// FindDisowned compares a store with the keys of a genesis. If the store's headers were verified under the same keys,
// it leaves out those that HideVoid hides, and reads only where blocks have been dropped before.
//
// If a genesis with no rules record merely lacks a rotation that the store has seen, it is the genesis
// that is wrong, and the error wraps blockstore.ErrIncompatible.
func FindDisowned(store Store, genesis *chain.Genesis) (d Disowned, err error) {
	p := store.Progress()
	runs := slices.Concat(p.Earlier, p.Final)
	if p.HasKeysOf(genesis) {
		d.Unfinal, err = retiredUpTo(HideVoid(store, p), genesis, runs, p.RetiredUpTo)
		return d, err
	}
	if err := d.compareFinal(store, genesis, runs, p.Keys); err != nil {
		return Disowned{}, err
	}
	if d.Unfinal, err = retiredUpTo(store, genesis, runs, math.MaxUint64); err != nil {
		return Disowned{}, err
	}
	earlier := blockstore.Terms{Keys: p.Keys[:min(len(p.Keys), len(genesis.Sequencers))]}
	if block := d.First(); block.Height > 0 && earlier.HasKeysOf(genesis) && genesis.Record() == nil {
		return Disowned{}, fmt.Errorf("%w: the genesis lacks the rotation at height %d, under which block %s was saved; "+
			"use the newer --genesis, or to take the rotation back, list the earlier key again from that height",
			blockstore.ErrIncompatible, p.Keys[len(earlier.Keys)].FromHeight, block)
	}
	return d, nil
}

// compareFinal sets Final and Rekeyed. The final headers were verified under the former keys, which may not be known.
// Within a stretch neither the old key nor the new one changes, so its two ends stand for the rest.
func (d *Disowned) compareFinal(store Store, genesis *chain.Genesis, runs []blockstore.Run, former []chain.Sequencer) error {
	before := &chain.Genesis{Sequencers: former}
	for _, stretch := range stretchesOfOneKey(runs, slices.Concat(former, genesis.Sequencers), genesis.Block0.Height) {
		changed := len(former) > 0 && !before.SequencerKey(stretch.First).Equal(genesis.SequencerKey(stretch.First))
		for _, height := range []uint64{stretch.First, stretch.Last} {
			entries, err := store.Entries(height, height)
			if err != nil {
				return err
			}
			final, marked := markedAt(entries, height)
			for _, e := range entries {
				if (!marked || e.Header.Ref() == final) && genesis.VerifyHeader(e.Header) != nil {
					d.Final, changed = cmp.Or(d.Final, e.Header.Ref()), true
				}
			}
		}
		if changed {
			d.Rekeyed = d.Rekeyed.With(stretch.First, stretch.Last)
		}
	}
	return nil
}

// retiredUpTo checks every header up to a height that is not in a run.
func retiredUpTo(store Store, genesis *chain.Genesis, runs []blockstore.Run, height uint64) (retired []chain.Ref, _ error) {
	for _, span := range Unsettled(store, runs) {
		if span.First > height {
			break
		}
		entries, err := store.Entries(span.First, min(span.Last, height))
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			if genesis.VerifyHeader(e.Header) != nil {
				retired = append(retired, e.Header.Ref())
			}
		}
	}
	return retired, nil
}

// stretchesOfOneKey cuts the runs wherever one of some keys begins. It leaves out the heights up to the first block's, which is not signed.
func stretchesOfOneKey(runs []blockstore.Run, keys []chain.Sequencer, firstBlock uint64) (stretches []blockstore.Span) {
	for _, run := range runs {
		for first := max(run.First, firstBlock+1); first <= run.Last; {
			last := run.Last
			for _, key := range keys {
				if key.FromHeight > first {
					last = min(last, key.FromHeight-1)
				}
			}
			stretches, first = append(stretches, blockstore.Span{First: first, Last: last}), last+1
		}
	}
	return stretches
}

// Unsettled lists the heights between the runs, and above the last, at which anything may be
// saved. Each span is short enough to be read at once.
func Unsettled(store Store, runs []blockstore.Run) (spans []blockstore.Span) {
	saved := store.Stretches()
	if len(runs) == 0 {
		runs = []blockstore.Run{{}}
	}
	for i, run := range runs {
		last := uint64(math.MaxUint64)
		if i+1 < len(runs) {
			last = runs[i+1].First - 1
		}
		for _, span := range saved {
			if run.Last < min(span.Last, last) && span.First <= last {
				spans = append(spans, blockstore.Span{First: max(span.First, run.Last+1), Last: min(span.Last, last)})
			}
		}
	}
	return spans
}
