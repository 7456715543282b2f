package statedb

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

func TestNoReaderOfAChunkIsKept(t *testing.T) {
	var writes []chain.Write
	for key := range byte(8) {
		writes = append(writes, chain.Write{Key: []byte{key}, Value: make([]byte, chain.MaxValueBytes)})
	}
	b := genesis.child(seeded(1), writes)
	s := openTiny(t, vfs.NewMem(), 1<<20)
	must(t, resume(t, s, b))
	view, err := s.View(1)
	must(t, err)
	defer view.Close()
	for range 20 { // a pool may drop any one
		chunk, err := view.Export(proof.Prefix{}, proof.MaxChunkBytes)
		must(t, err)
		if r := readers.Get().(*reader); cap(r.listed) >= len(chunk.Entries) {
			t.Fatalf("the pool keeps %d bytes of a chunk", cap(r.listed))
		}
	}
}
