package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/model"
	"github.com/tessel-network/tessel/lab/scenario"
)

// Each holder has a tenth of the node's link. One after another, they would take 64 s.
func TestSlicesAreFetchedSideBySideFromHoldersThatANeighbourNames(t *testing.T) {
	testmark.Slow(t)
	const slices = 4
	w := newWorld(t, slices+2)
	blocks := w.grow(nil, slices*stages.SliceBlocks+40, 10*kb)
	start := model.Start{Head: tip(blocks), Certificate: w.certify(blocks[len(blocks)-10]), History: 50}
	n, neighbour := w.holder(nil), w.add(start)
	for i := range uint64(slices) {
		start.Slice = blockstore.Slice{Blocks: stages.SliceBlocks, Every: 256, Index: i}
		holder := w.add(start)
		holder.host.SetLink(scenario.Link{Down: 10e6, Up: 10e6})
		neighbour.dial(holder)
	}
	n.dial(neighbour)
	w.reach(tip(blocks), 32*time.Second, n)
}
