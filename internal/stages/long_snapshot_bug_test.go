package stages_test

import (
	"testing"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// Config.WindowHeaders "bounds, within a small factor, the headers held in memory during
// catch-up". But a snapshot keeps every header from its oldest chunk to its newest, at about
// 500 bytes each. The first chunk is old if the node was stopped in mid-snapshot for some weeks,
// or if the first peer that it met showed it an old certificate and state to go with that.
func TestBugASnapshotWithAnOldFirstChunkLoadsEveryHeaderSinceIntoMemory(t *testing.T) {
	testmark.KnownBug(t, "B20")
	const window, length = 16, 1500
	for _, restarts := range []bool{true, false} {
		name := map[bool]string{true: "stopped in mid-snapshot", false: "the first peer is far behind"}[restarts]
		t.Run(name, func(t *testing.T) {
			w := newWorld()
			tip := w.grow(w.genesis, length)
			from, blocks := source(t, w, tip), tip.after(0)
			n := start(t, w, stages.Config{Checkpoint: tip.at(20).ref(), WindowHeaders: window})
			most := 0
			count := func() {
				held := 0
				for _, b := range blocks {
					if n.Header(b.ref()) != nil {
						held++
					}
				}
				most = max(most, held)
			}
			n.certify(tip.at(30))
			n.serveChunk(from)
			if restarts {
				n.stop()
				n.mustBoot()
			}
			n.certify(tip.at(length - 10))
			n.announce(tip)
			count()
			t.Logf("%d headers in memory once the certificate is linked", most)
			for range 8 {
				n.serveChunk(from)
				count()
			}
			n.wantHead(tip)
			if most > 10*window {
				t.Fatalf("%d of the chain's %d headers were in memory at once, with a window of %d", most, length, window)
			}
		})
	}
}

// An operator starts a node from genesis, sees how long that takes, and adds a --checkpoint. The
// run of final headers that the node has linked so far is then dropped from its progress, so at
// the start all of them above the checkpoint are read into memory, as if they were not final.
func TestBugAddingACheckpointToANewNodeLoadsEveryHeaderAboveItIntoMemory(t *testing.T) {
	testmark.KnownBug(t, "B20")
	const window, length = 16, 1000
	w := newWorld()
	tip := w.grow(w.genesis, length)
	n := start(t, w, stages.Config{WindowHeaders: window})
	n.firstHeader = 50 // it is stopped before it has linked them all
	n.certify(tip.at(length - 10))
	n.stop()

	n.config.Checkpoint = tip.at(100).ref()
	n.mustBoot()
	held := 0
	for _, b := range tip.after(0) {
		if n.Header(b.ref()) != nil {
			held++
		}
	}
	if held > 10*window {
		t.Fatalf("%d of the chain's %d headers are in memory, with a window of %d", held, length, window)
	}
}
