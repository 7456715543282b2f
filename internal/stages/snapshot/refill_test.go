package snapshot

import (
	"fmt"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

func TestSoundPartsAreSparedOnlyTheWritesThatTheyReflect(t *testing.T) {
	var writes []chain.Write
	for i := range 1000 {
		writes = append(writes, chain.Write{Key: fmt.Append(nil, i)})
	}
	var narrow proof.Prefix
	for path := proof.PathOf(writes[0].Key); narrow.Len < 40; {
		narrow = narrow.Child(proof.Bit(&path, int(narrow.Len)))
	}
	wide := proof.Prefix{Bits: 5 << 61, Len: 3}
	f := newRefill(7)
	f.add(narrow)
	f.add(wide)
	lost := 0
	for _, w := range writes {
		if path := proof.PathOf(w.Key); narrow.Holds(&path) || wide.Holds(&path) {
			lost++
		}
	}
	at := func(height uint64) statedb.Block {
		return statedb.Block{Ref: chain.Ref{Height: height}, Diff: chain.NewDiff(writes)}
	}
	want := map[uint64]int{7: lost, 8: len(writes)}
	for b := range f.narrow(statedb.Each(at(7), at(8))) {
		got := 0
		for range b.Diff.Writes() {
			got++
		}
		if got != want[b.Ref.Height] {
			t.Errorf("block %d keeps %d writes, not %d", b.Ref.Height, got, want[b.Ref.Height])
		}
	}
}
