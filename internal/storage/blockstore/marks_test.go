package blockstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// That is how a certificate is linked after a long stall of finality.
func TestMarkingALongChainFinalKeepsOnlySoManyPagesInMemory(t *testing.T) {
	s := open(t, vfs.NewMem())
	defer s.Close()
	s.segmentBytes = 32 << 10
	var blocks Batch
	for number := range uint64(400) {
		blocks.Puts = append(blocks.Puts, put(number*pageHeights+1, 0, 1))
	}
	must(t, s.Commit(&blocks))
	must(t, s.Compact(Retention{}))
	s.segmentBytes = 64 << 10
	for _, p := range blocks.Puts {
		must(t, s.Commit(&Batch{Puts: []Put{{Header: p.Header, Parts: Final}}}))
		must(t, s.Compact(Retention{}))
		if pages := s.index.dirtyPages(); pages > maxDirtyPages {
			t.Fatalf("%d pages must stay in memory", pages)
		}
	}
}
