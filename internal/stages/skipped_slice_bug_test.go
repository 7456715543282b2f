package stages_test

import (
	"testing"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// wantSliceAfterSkip has a node whose slice is blocks 8 to 11 skip from block 20 to 80, and reach 90.
func wantSliceAfterSkip(t *testing.T, history uint64) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{History: history, Slice: blockstore.Slice{Blocks: 4, Every: 25, Index: 2}})
	height := uint64(9)
	if _, err := n.View().Block(stages.Selector{Height: &height}); err != nil {
		t.Errorf("block %d of the slice: %v", height, err)
	}
}

func TestASkipKeepsTheSliceWhileHistoryReachesBelowTheCheckpoint(t *testing.T) {
	wantSliceAfterSkip(t, 30)
}

func TestBugASkipGivesUpTheSlice(t *testing.T) {
	testmark.KnownBug(t, "B941")
	wantSliceAfterSkip(t, 5)
}
