package storage

import (
	"fmt"
	"math"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// Retired lists the saved blocks that are signed with a key which the genesis does not list
// for their height. A node has such blocks if it was late to learn of a rotation. If the store's
// headers were verified under the same keys, it reads only where such blocks have been before.
//
// If such a block is final, or the genesis merely lacks a rotation that the store has seen,
// it is the genesis that is wrong, and the error wraps blockstore.ErrIncompatible.
func Retired(store Store, genesis *chain.Genesis) ([]chain.Ref, error) {
	p := store.Progress()
	runs := slices.Concat(p.Earlier, p.Final)
	if p.HasKeysOf(genesis) {
		return retiredUpTo(store, genesis, runs, p.RetiredUpTo)
	}
	if err := checkFinalKeys(store, genesis, runs, p.Keys); err != nil {
		return nil, err
	}
	retired, err := retiredUpTo(store, genesis, runs, math.MaxUint64)
	earlier := blockstore.Terms{Keys: p.Keys[:min(len(p.Keys), len(genesis.Sequencers))]}
	if len(retired) > 0 && earlier.HasKeysOf(genesis) {
		return nil, fmt.Errorf("%w: the genesis lacks the rotation at height %d, under which block %s was saved; "+
			"use the newer --genesis, or to take the rotation back, list the earlier key again from that height",
			blockstore.ErrIncompatible, p.Keys[len(earlier.Keys)].FromHeight, retired[0])
	}
	return retired, err
}

// checkFinalKeys fails if the genesis disowns a final header, which was verified under the former keys.
func checkFinalKeys(store Store, genesis *chain.Genesis, runs []blockstore.Run, former []chain.Sequencer) error {
	for _, height := range keyBoundaries(runs, slices.Concat(former, genesis.Sequencers)) {
		entries, err := store.Entries(height, height)
		if err != nil {
			return err
		}
		if final, ok := markedAt(entries, height); ok {
			entries = slices.DeleteFunc(entries, func(e blockstore.Entry) bool { return e.Header.Ref() != final })
		}
		for _, e := range entries {
			if genesis.VerifyHeader(e.Header) != nil {
				return fmt.Errorf("%w: block %s is final in the data directory, but is signed with a key that the genesis does not list for its height; "+
					"check --genesis, or sync again into an empty --datadir", blockstore.ErrIncompatible, e.Header.Ref())
			}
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

// keyBoundaries lists the final heights at which a run or a key begins or ends. Between two
// of them neither the old key nor the new one changes, so they stand for all the rest.
func keyBoundaries(runs []blockstore.Run, keys []chain.Sequencer) (heights []uint64) {
	for _, run := range runs {
		heights = append(heights, max(run.First, 1), run.Last)
	}
	for _, key := range keys {
		heights = append(heights, key.FromHeight-1, key.FromHeight)
	}
	slices.Sort(heights)
	return slices.DeleteFunc(slices.Compact(heights), func(height uint64) bool {
		_, final := RunAt(runs, height)
		return !final || height == 0
	})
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
