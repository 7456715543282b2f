package statedb_test

import (
	"encoding/binary"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// A node catches up with much memory, as the operator's guide advises, and is then
// started with little. The state has 40 million small keys.
func TestAStateOpensWithinASmallerBudgetThanItWasSavedWith(t *testing.T) {
	testmark.Long(t)
	const keys, keysPerBlock, smallBytes = 40_000_000, 100_000, 20 << 20
	options := statedb.Options{FS: newMeter(), Dir: t.TempDir(), Genesis: genesis.Ref, MemoryBytes: 2 << 30, Inline: true}
	func() {
		s, err := statedb.Open(options)
		if err != nil {
			t.Fatal(err)
		}
		var diffs []*chain.Diff
		for first := uint32(0); first < keys; first += keysPerBlock {
			writes := make([]chain.Write, keysPerBlock)
			for i := range writes {
				writes[i] = chain.Write{Key: binary.BigEndian.AppendUint32(nil, first+uint32(i)), Value: []byte{1}}
			}
			diffs = append(diffs, chain.NewDiff(writes))
		}
		s.Finalize(uint64(len(diffs)))
		err = s.Produce(t.Context(), diffs, func(i int, root chain.Hash) (chain.Ref, error) {
			return chain.Ref{Height: uint64(i + 1), Hash: root}, nil
		})
		if err != nil || s.Close() != nil {
			t.Fatal(err)
		}
	}()

	liveHeap() // which empties the pools
	before := liveHeap()
	options.MemoryBytes = smallBytes
	s, err := statedb.Open(options)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if held := liveHeap() - before; held > smallBytes {
		t.Errorf("with a budget of %d MB it holds %d MB of pages, for a state of %d MB", int(smallBytes/1_000_000), held/1e6, s.Stats().LiveBytes/1e6)
	}
}
