package statedb_test

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

func pathBits(key []byte) uint64 {
	path := proof.PathOf(key)
	return binary.BigEndian.Uint64(path[:])
}

// Each block adds one new key of 11 bytes beside each large value, a level deeper than
// the block before. Nothing is overwritten or deleted. Finding the keys takes seconds.
func TestNewKeysBesideLargeValuesDoNotFillTheDiskWithUndo(t *testing.T) {
	testmark.Long(t)
	const values, firstDepth, lastDepth = 500, 11, 23
	a, keys := author{Rand: rand.New(rand.NewPCG(1, 1))}, plainKeys(0, values, 32)
	var paths []uint64
	for _, key := range keys {
		paths = append(paths, pathBits(key))
	}
	slices.Sort(paths)
	var neighbours [65][values][]byte // by the bits that they share, and with which value
	for i := range uint32(1 << (lastDepth + 2)) {
		key := binary.BigEndian.AppendUint32(nil, i)
		path := pathBits(key)
		j, _ := slices.BinarySearch(paths, path)
		if j == values || (j > 0 && path^paths[j-1] < path^paths[j]) {
			j--
		}
		neighbours[bits.LeadingZeros64(path^paths[j])][j] = key
	}

	s, err := statedb.Open(statedb.Options{FS: newMeter(), Dir: t.TempDir(), Genesis: genesis.Ref, Inline: true})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	b := genesis.extend(a.writes(keys, chain.MaxValueBytes))
	s.Finalize(b.Ref.Height)
	if err := s.Apply(t.Context(), statedb.Each(b.since(genesis)...)); err != nil {
		t.Fatal(err)
	}
	diffBytes := 0
	for depth := firstDepth; depth <= lastDepth; depth++ {
		b = b.child(a.writes(slices.DeleteFunc(neighbours[depth][:], func(key []byte) bool { return key == nil }), 1))
		diffBytes += len(b.Diff.Bytes())
		if err := s.Apply(t.Context(), statedb.Each(b.Block)); err != nil {
			t.Fatal(err)
		}
	}
	if stats := s.Stats(); stats.UndoBytes > stats.LiveBytes {
		t.Errorf("%d blocks with %d kB of diffs have left %d MB of undo beside a state of %d MB",
			lastDepth-firstDepth+1, diffBytes/1e3, stats.UndoBytes/1e6, stats.LiveBytes/1e6)
	}
}
