package statedb

import (
	"fmt"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

func TestOnlyTheFirstProofAtAHeightWhenTheStateWasFarSmallerReadsAllOfIt(t *testing.T) {
	s, random := openReal(t, Options{Workers: 1, Inline: true}, defaultLimits), seeded(1)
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
	readsFor := func(proofs int) int64 {
		before := s.Stats().Reads
		for i := range proofs {
			v, err := s.View(1)
			must(t, err)
			key := fmt.Append(nil, i%2, i)
			value, encoded, err := v.Prove(key)
			v.Close()
			must(t, err)
			must(t, proof.Verify(roots[0], key, value, encoded))
		}
		return s.Stats().Reads - before
	}
	if first, later := readsFor(1), readsFor(20); later > 2*first {
		t.Errorf("the first proof took %d reads, and twenty more %d", first, later)
	}
}
