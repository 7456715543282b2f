package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

// The state is at block 20, below the checkpoint, and so shows nothing that the node could have lost.
func TestBugADamagedStateBelowTheCheckpointDoesNotMakeANodeWaitForAFreshBlock(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, signedAt(-time.Hour))
	from := source(t, w, tip)
	n := start(t, w, stages.Config{AllowStaleStart: true})
	n.announce(tip.at(20))
	n.certify(tip.at(15))
	n.stop()
	n.config.Checkpoint, n.firstBlock, n.firstHeader = tip.at(70).ref(), 70, 70
	n.mustBoot()
	n.certify(tip.at(80))
	n.pass(31 * time.Second)
	n.serveChunk(from)
	n.certify(tip.at(81))
	n.pass(time.Second)
	n.stop()
	n.remove(repairBugFiles(n, "state", ".values")[0])
	n.mustBoot()
	n.certify(tip.at(85))
	n.supply(from, tip, time.Minute)
	n.wantHead(tip)
	n.wantMode(stages.Live)
}
