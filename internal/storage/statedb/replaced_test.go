package statedb

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestReadingThePastKeepsNoKeysThatCameAndWent(t *testing.T) {
	testmark.Long(t)
	const blocks, keysPerBlock = 64, 2000
	s, first := openReal(t, Options{Workers: 1, Inline: true}, defaultLimits), genesis.grow(seeded(1), 3, modelKeys, 0)
	must(t, resume(t, s, first))
	for block := range blocks {
		writes := randomWrites(seeded(uint64(block)), 20, 0.5)
		for i := range keysPerBlock {
			writes = append(writes, chain.Write{Key: fmt.Append(nil, block, i), Value: []byte{1}}, chain.Write{Key: fmt.Append(nil, block-1, i)})
		}
		produce(t, s, chain.NewDiff(writes))
	}
	v, err := s.View(first.Ref.Height)
	must(t, err)
	defer v.Close()

	// A reader holds all that it has opened, as it does for a proof or a chunk.
	before, r := heapBytes(), s.disk.newReader(v.past)
	r.list(new(listing), r.root(v.tree), math.MaxInt, false)
	s.disk.cache.clear()
	if held, history := heapBytes()-before, int64(blocks*keysPerBlock*leafBytes); held > history/4 {
		t.Errorf("a state of %d keys took %d bytes to read, under %d bytes of history", len(first.values), held, history)
	}
	must(t, r.finish())
	must(t, compareView(t, v, first, append(someKeys(seeded(1), 5), fmt.Append(nil, 7, 7), fmt.Append(nil, blocks-1, 7))...))
	_, err = repair(t, s, first, first.Ref.Height, false)
	must(t, errors.Join(err, compare(t, s, first)))
}
