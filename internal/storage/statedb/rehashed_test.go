package statedb

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// grownWithoutSplits has history as an earlier release wrote it. It returns the root of block 1, which has 50 keys.
func grownWithoutSplits(t *testing.T, l limits) (*Store, chain.Hash) {
	s, random := openReal(t, Options{Workers: 1, Inline: true}, l), seeded(1)
	var roots []chain.Hash
	var diffs []*chain.Diff
	for block, count := range []int{50, 1, 1000, 1000, 1000, 1000, 1000, 1000} {
		writes := make([]chain.Write, count)
		for i := range writes {
			writes[i] = chain.Write{Key: fmt.Append(nil, block, i), Value: randomBytes(random, 1000)}
		}
		diffs = append(diffs, chain.NewDiff(writes))
		roots = append(roots, produce(t, s, diffs[block]))
	}
	must(t, s.Unwind(2))
	s.versions.latest().splits = nil // so that history does not have the splits of the pages
	produce(t, s, diffs[2:]...)
	return s, roots[0]
}

func TestOnlyTheFirstProofAtAHeightWhenTheStateWasFarSmallerReadsAllOfIt(t *testing.T) {
	s, root := grownWithoutSplits(t, defaultLimits)
	readsFor := func(proofs int) int64 {
		before := s.Stats().Reads
		for i := range proofs {
			v, err := s.View(1)
			must(t, err)
			key := fmt.Append(nil, i%2, i)
			value, encoded, err := v.Prove(key)
			v.Close()
			must(t, err)
			must(t, proof.Verify(root, key, value, encoded))
		}
		return s.Stats().Reads - before
	}
	if first, later := readsFor(1), readsFor(20); later > 2*first {
		t.Errorf("the first proof took %d reads, and twenty more %d", first, later)
	}
}

func TestALongReadInThePastIsDoneInShortSteps(t *testing.T) {
	testmark.Slow(t)
	l, key := defaultLimits, fmt.Append(nil, 0, 0)
	l.bucketBytes, l.extentBytes = 2<<10, 4<<10
	s, root := grownWithoutSplits(t, l)
	for name, read := range map[string]func(*View) error{
		"a proof": func(v *View) error {
			value, encoded, err := v.Prove(key)
			if err != nil {
				return err
			}
			return proof.Verify(root, key, value, encoded)
		},
		"a chunk": func(v *View) error {
			chunk, err := v.Export(proof.Prefix{}, proof.MaxChunkBytes)
			if err != nil {
				return err
			}
			return chunk.Verify(root)
		},
	} {
		clear(s.disk.rehashed[:])
		var all, longest int64
		for steps, err := 0, ErrUnfinished; err != nil; steps++ {
			if !errors.Is(err, ErrUnfinished) || steps == 100 {
				t.Fatal(name, steps, err)
			}
			v, viewErr := s.View(1)
			must(t, viewErr)
			before := s.Stats().Reads
			v.InSteps = true
			err = read(v)
			v.Close()
			all, longest = all+s.Stats().Reads-before, max(longest, s.Stats().Reads-before)
		}
		if t.Logf("%s took %d reads, and at most %d in a step", name, all, longest); longest > all/4 {
			t.Fail()
		}
	}
}

func TestLongReadsAtDifferentBlocksDoNotUndoEachOthersSteps(t *testing.T) {
	testmark.Slow(t)
	l, key := defaultLimits, fmt.Append(nil, 0, 0)
	l.bucketBytes, l.extentBytes = 2<<10, 4<<10
	s, _ := grownWithoutSplits(t, l)
	finishes := func(height uint64) bool {
		v, err := s.View(height)
		must(t, err)
		defer v.Close()
		v.InSteps = true
		value, encoded, err := v.Prove(key)
		if errors.Is(err, ErrUnfinished) {
			return false
		}
		must(t, errors.Join(err, proof.Verify(v.Root, key, value, encoded)))
		return true
	}
	for steps, heights := 0, []uint64{1, 2}; len(heights) > 0; steps++ {
		if steps == 30 {
			t.Fatalf("the proofs at %v are unfinished after %d steps", heights, steps)
		}
		heights = slices.DeleteFunc(heights, finishes)
		clear(s.disk.rehashed[:]) // as reads at many more blocks would
	}
}
