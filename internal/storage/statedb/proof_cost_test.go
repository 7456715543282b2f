package statedb

import (
	"fmt"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

const deepestLevels = 256 // of any tree

// readsOfAnEarlyProof counts the reads for one proof at a block with 50 keys, after so many more with 1,000 each, which may be undone and applied again.
func readsOfAnEarlyProof(t *testing.T, later int, undone bool) int64 {
	s, random := openReal(t, Options{Workers: 1, Inline: true}, defaultLimits), seeded(1)
	var diffs []*chain.Diff
	for block, count := 0, 50; block <= later; block, count = block+1, 1000 {
		if undone && block == 1 { // the fork
			count = 1
		}
		writes := make([]chain.Write, count)
		for i := range writes {
			writes[i] = chain.Write{Key: fmt.Append(nil, block, i), Value: randomBytes(random, 1000)}
		}
		diffs = append(diffs, chain.NewDiff(writes))
		produce(t, s, diffs[block])
	}
	if undone {
		must(t, s.Flush())
		must(t, s.Unwind(2))
		produce(t, s, diffs[2:]...)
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
	for _, megabytes := range []int{12, 24} {
		if reads := readsOfAnEarlyProof(t, megabytes, false); reads > deepestLevels {
			t.Errorf("one proof took %d reads in a state of %d MB", reads, megabytes)
		}
	}
}

func TestTheCostOfOneProofDoesNotGrowWithWhatAReorgHasUndone(t *testing.T) {
	testmark.Slow(t)
	if reads := readsOfAnEarlyProof(t, 24, true); reads > deepestLevels {
		t.Errorf("one proof took %d reads", reads)
	}
}
