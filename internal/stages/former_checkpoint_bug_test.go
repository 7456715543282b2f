package stages_test

import (
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// skipTo80 restarts the node with a checkpoint at 70, beside peers that have nothing older, until it is at the tip.
func (n *node) skipTo80(tip *block) {
	n.t.Helper()
	n.firstBlock, n.firstHeader = 81, 70
	n.restartWith(tip.at(70).ref())
	n.certify(tip.at(80))
	for range 30 {
		n.announce(tip)
		n.OfferChunk(tip.at(80).ref(), wholeChunk(tip.at(80)), func(error) {})
	}
	n.wantHead(tip)
	n.wantMode(stages.Live)
}

// wantCertifiedBlocksAfterSkip has a node apply blocks under a checkpoint at 20, get the certificate for that
// block under another checkpoint or the same, and skip.
func wantCertifiedBlocksAfterSkip(t *testing.T, replaced bool) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := start(t, w, stages.Config{})
	n.certify(tip.at(5))
	n.restartWith(tip.at(20).ref())
	n.announce(tip.at(20))
	if replaced {
		n.restartWith(chain.Ref{})
	}
	n.makeFinal(tip.at(20))
	n.skipTo80(tip)
	n.wantBlocks(tip, 1, 20)
}

func TestTheBlocksOfACheckpointThatWasCertifiedAreServedAfterASkip(t *testing.T) {
	wantCertifiedBlocksAfterSkip(t, false)
}

func TestBugACertificateForTheBlocksOfAFormerCheckpointDoesNotBackThem(t *testing.T) {
	testmark.KnownBug(t, "B961")
	wantCertifiedBlocksAfterSkip(t, true)
}

// wantUnusedCheckpointForgotten has a node with a fetched state begin to skip to a block that has lost.
// It gets only that header, and is then given a right checkpoint.
func wantUnusedCheckpointForgotten(t *testing.T, stateLost bool) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	rival := w.grow(tip.at(49), 1, heavier(1))
	n := start(t, w, stages.Config{Checkpoint: tip.at(10).ref(), History: 5})
	n.certify(tip.at(10))
	n.OfferChunk(tip.at(10).ref(), wholeChunk(tip.at(10)), func(error) {})
	n.announce(tip.at(20))
	n.certify(tip.at(20))
	n.wantHead(tip.at(20))
	n.stop()
	if stateLost {
		n.loseState()
	}
	n.firstBlock, n.firstHeader = 81, 70
	n.config.Checkpoint = rival.ref()
	n.mustBoot()
	n.OfferHeaders(rival.Header)
	n.certify(tip.at(80))
	for range 30 {
		n.announce(tip)
	}
	n.skipTo80(tip)
	n.fillGap(tip)
	n.wantMode(stages.Live)
}

func TestAWrongCheckpointOfAnUnfinishedSkipIsForgotten(t *testing.T) {
	wantUnusedCheckpointForgotten(t, false)
}

func TestBugAWrongCheckpointOfAnUnfinishedSkipStaysFinalIfTheStateWasLost(t *testing.T) {
	testmark.KnownBug(t, "B962")
	wantUnusedCheckpointForgotten(t, true)
}
