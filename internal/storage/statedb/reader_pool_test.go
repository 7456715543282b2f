package statedb

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

func TestReadersOfChunksAreKeptOnlyWithinTheBudget(t *testing.T) {
	var writes []chain.Write
	for key := range byte(8) {
		writes = append(writes, chain.Write{Key: []byte{key}, Value: make([]byte, chain.MaxValueBytes)})
	}
	b := genesis.child(seeded(1), writes)
	for memory, kept := range map[int]int{1 << 20: 0, 1 << 30: 1} {
		s := openTiny(t, vfs.NewMem(), memory)
		must(t, resume(t, s, b))
		view, err := s.View(1)
		must(t, err)
		for range 20 { // a pool may drop any one
			chunk, err := view.Export(proof.Prefix{}, proof.MaxChunkBytes)
			must(t, err)
			must(t, chunk.Verify(view.Root))
			if r := readers.Get().(*reader); cap(r.listed) >= len(chunk.Entries) {
				t.Fatalf("the pool keeps %d bytes of a chunk", cap(r.listed))
			}
		}
		view.Close()
		if c := &s.cutters; len(c.idle) != kept || c.bytes > int64(memory)/32 {
			t.Errorf("with %d bytes of memory, %d readers of %d bytes are kept, want %d", memory, len(c.idle), c.bytes, kept)
		}
	}
}
