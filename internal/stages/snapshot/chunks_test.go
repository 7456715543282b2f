package snapshot_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

// A chunk of this size is verified by the code that lays it out, and not by package proof's. The fuzzer splices it.
func FuzzOnlyTheTrueEntriesOfALargeChunkVerify(f *testing.F) {
	state := map[string][]byte{}
	for i := range 400 {
		state[fmt.Sprint("key", i)] = bytes.Repeat([]byte{byte(i)}, 1+i*i%700)
	}
	var whole []byte
	for _, key := range slices.SortedFunc(maps.Keys(state), func(a, b string) int {
		x, y := proof.PathOf([]byte(a)), proof.PathOf([]byte(b))
		return bytes.Compare(x[:], y[:])
	}) {
		whole = proof.AppendEntry(whole, []byte(key), state[key])
	}
	root, first := proof.Root(state), 0
	for w := range (&proof.Chunk{Entries: whole}).Writes() {
		first = w.EncodedBytes()
		break
	}
	f.Add(uint32(0), uint32(0), []byte{})
	f.Add(uint32(0), uint32(first), []byte{})
	f.Add(uint32(0), uint32(0), whole[:first])
	f.Add(uint32(len(whole)), uint32(0), whole[:first])
	f.Add(uint32(len(whole)), uint32(0), []byte{0})
	f.Add(uint32(first), uint32(0), proof.AppendEntry(nil, []byte("deleted"), nil))
	f.Add(uint32(first-1), uint32(1), []byte{0xff})
	f.Fuzz(func(t *testing.T, at, removed uint32, added []byte) {
		from := int(at) % (len(whole) + 1)
		chunk := &proof.Chunk{Entries: slices.Concat(whole[:from], added, whole[min(from+int(removed), len(whole)):])}
		if _, err := statedb.Verify(chunk, root); (err == nil) != bytes.Equal(chunk.Entries, whole) {
			t.Fatal("the verdict is", err)
		}
	})
}
