package proof_test

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"testing"

	ics23 "github.com/cosmos/ics23/go"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

func TestAProofOfEmptyEntriesTakesLittleMemory(t *testing.T) {
	batch := &ics23.CompressedBatchProof{Entries: slices.Repeat([]*ics23.CompressedBatchEntry{{}}, 1<<20)}
	encoded, err := (&ics23.CommitmentProof{Proof: &ics23.CommitmentProof_Compressed{Compressed: batch}}).Marshal()
	if err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err = proof.Verify(chain.Hash{1}, []byte("k"), nil, encoded)
	runtime.ReadMemStats(&after)
	if taken := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, proof.ErrUnproved) || taken > 8<<20 {
		t.Errorf("it took %d bytes, and gave %v", taken, err)
	}
}

func TestAnAbsenceBetweenTheLargestEntriesVerifies(t *testing.T) {
	var keys [][]byte
	for i := range 64 {
		keys = append(keys, bytes.Repeat([]byte{byte(i)}, chain.MaxKeyBytes))
	}
	slices.SortFunc(keys, func(a, b []byte) int {
		x, y := proof.PathOf(a), proof.PathOf(b)
		return bytes.Compare(x[:], y[:])
	})
	left, absent, right, value := keys[0], keys[32], keys[63], make([]byte, chain.MaxValueBytes)
	beside := func(key []byte) []chain.Hash { return []chain.Hash{proof.Root(map[string][]byte{string(key): value})} }
	encoded, err := proof.Absence(absent, &proof.Branch{Key: left, Value: value, Siblings: beside(right)}, &proof.Branch{Key: right, Value: value, Siblings: beside(left)})
	root := proof.Root(map[string][]byte{string(left): value, string(right): value})
	if err := errors.Join(err, proof.Verify(root, absent, nil, encoded)); err != nil {
		t.Error(err)
	}
}
