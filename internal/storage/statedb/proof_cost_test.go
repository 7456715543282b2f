package statedb

import (
	"fmt"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// readsOfAnEarlyProof counts the reads for one proof at a block with 50 keys, after so many more with 1,000 each.
func readsOfAnEarlyProof(t *testing.T, later int) int64 {
	s, random := openReal(t, Options{Workers: 1, Inline: true}, defaultLimits), seeded(1)
	for block, count := 0, 50; block <= later; block, count = block+1, 1000 {
		writes := make([]chain.Write, count)
		for i := range writes {
			writes[i] = chain.Write{Key: fmt.Append(nil, block, i), Value: randomBytes(random, 1000)}
		}
		produce(t, s, chain.NewDiff(writes))
	}
	v, err := s.View(1)
	must(t, err)
	defer v.Close()
	before := s.Stats().Reads
	_, _, err = v.Prove(fmt.Append(nil, 0, 0))
	must(t, err)
	return s.Stats().Reads - before
}

func TestTheCostOfOneProofDoesNotGrowWithTheWholeState(t *testing.T) {
	testmark.Slow(t)
	const levels = 256 // of the deepest tree
	for _, megabytes := range []int{12, 24} {
		if reads := readsOfAnEarlyProof(t, megabytes); reads > levels {
			t.Errorf("one proof took %d reads in a state of %d MB", reads, megabytes)
		}
	}
}
