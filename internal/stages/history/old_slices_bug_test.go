package history_test

import (
	"fmt"
	"testing"

	"github.com/tessel-network/tessel/internal/stages/history"
	"github.com/tessel-network/tessel/internal/stages/saver"
	"github.com/tessel-network/tessel/internal/stages/stagetest"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// docs/storage.md: among nodes that replayed from genesis, "each block then has about 15 holders
// without any archive". A fetcher asks a peer only for heights that its status lists, and so does
// the search for holders. Here there is a pruned node for each of the 256 slices, with the progress
// that it has at some height, so every block is on some node's disk.
func TestBugPrunedNodesStopOfferingTheirSlicesAfterTwelveMillionBlocks(t *testing.T) {
	testmark.KnownBug(t, "B52")
	const day = 43_200
	p := stagetest.New(t, stagetest.Config{})
	for _, head := range []uint64{9_000_000, 12_000_000, 12_200_000, 13_000_000, 25_000_000} {
		t.Run(fmt.Sprint(head), func(t *testing.T) {
			slice := history.SliceFor(wire.PeerID{})
			offered := make([]bool, head/slice.Blocks+1) // of each stretch
			for slice.Index = 0; slice.Index < slice.Every; slice.Index++ {
				progress := blockstore.Progress{Final: []blockstore.Run{{Last: head}}, Applied: head, Kept: blockstore.Retention{From: head - day + 1, Slice: slice}}
				h, _, _ := history.New(p.Loop, p.Store, p.Tree, p.Head, saver.New(p.Loop, p.Store, p.Tree, progress, 1<<20), p.Finality, history.Config{Blocks: day})
				for _, span := range h.Promised(head) {
					for i := span.First / slice.Blocks; i <= span.Last/slice.Blocks; i++ {
						offered[i] = true
					}
				}
			}
			var hidden blockstore.Spans
			for i, ok := range offered {
				if first := uint64(i) * slice.Blocks; !ok {
					hidden = hidden.With(max(first, 1), first+slice.Blocks-1)
				}
			}
			if len(hidden) > 0 {
				t.Fatalf("blocks %v are kept, but no pruned node offers them", hidden)
			}
		})
	}
}
