package stages_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/proof"
)

// skipTo80 restarts the node with a checkpoint at 70, beside peers that have nothing older, until it is at the tip.
func (n *node) skipTo80(tip *block) {
	n.t.Helper()
	n.firstBlock, n.firstHeader = 80, 70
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

func TestACertificateForTheBlocksOfAFormerCheckpointBacksThem(t *testing.T) {
	wantCertifiedBlocksAfterSkip(t, true)
}

// B961: the former checkpoint is on a branch that forks above block 12.
func TestALateCertificateBacksNoBlockAboveItself(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	rival := w.grow(tip.at(12), 8, heavier(1))
	for _, afterSkip := range []bool{false, true} {
		n := start(t, w, stages.Config{})
		n.certify(tip.at(5))
		n.restartWith(rival.ref())
		n.announce(rival)
		n.restartWith(chain.Ref{})
		if afterSkip {
			n.skipTo80(tip)
			n.certify(tip.at(40)) // in the gap, so it shows nothing about the blocks below
			n.wantNotServed(6)
			n.certify(tip.at(10))
		} else {
			n.certify(tip.at(10))
			n.skipTo80(tip)
		}
		n.wantBlocks(tip, 1, 10)
		n.restartWith(tip.at(70).ref())
		n.wantBlocks(tip, 1, 10)
		for height := uint64(11); height <= 20; height++ {
			n.wantNotServed(height)
		}
	}
}

func TestACertificateForARivalBacksNoBlockOfAFormerCheckpoint(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	rival := w.grow(tip.at(5), 15, heavier(1))
	for _, height := range []uint64{10, 20} {
		n := skippedFromCheckpoints(t, w, tip, 0, rival)
		before := storage.Unconfirmed(n.store.Progress().Earlier)
		n.certify(tip.at(height))
		n.wantMode(stages.Halted)
		if after := storage.Unconfirmed(n.store.Progress().Earlier); len(before) == 0 || !slices.Equal(before, after) {
			t.Fatalf("the unbacked heights were %v, and are %v", before, after)
		}
	}
}

// skippingToARival is a node with a fetched state that has begun to skip to a block that has lost. It has only that header.
func skippingToARival(t *testing.T, stateLost bool) (n *node, tip, rival *block) {
	w := newWorld()
	tip = w.grow(w.genesis, 90, everyTwoSeconds)
	rival = w.grow(tip.at(49), 1, heavier(1))
	n = start(t, w, stages.Config{Checkpoint: tip.at(10).ref(), History: 5})
	n.certify(tip.at(10))
	n.OfferChunk(tip.at(10).ref(), wholeChunk(tip.at(10)), func(error) {})
	n.announce(tip.at(20))
	n.certify(tip.at(20))
	n.wantHead(tip.at(20))
	n.stop()
	if stateLost {
		n.loseState()
	}
	n.firstBlock, n.firstHeader = 80, 70
	n.config.Checkpoint = rival.ref()
	n.mustBoot()
	n.OfferHeaders(rival.Header)
	n.certify(tip.at(80))
	for range 30 {
		n.announce(tip)
	}
	return n, tip, rival
}

func wantUnusedCheckpointForgotten(t *testing.T, stateLost bool) {
	n, tip, _ := skippingToARival(t, stateLost)
	n.skipTo80(tip)
	n.fillGap(tip)
	n.wantMode(stages.Live)
}

func TestAWrongCheckpointOfAnUnfinishedSkipIsForgotten(t *testing.T) {
	wantUnusedCheckpointForgotten(t, false)
}

func TestAWrongCheckpointOfAnUnfinishedSkipIsForgottenIfTheStateWasLost(t *testing.T) {
	wantUnusedCheckpointForgotten(t, true)
}

// B962.
func TestAWrongCheckpointOfAnUnfinishedSkipIsForgottenIfTheFlagIsLeftOut(t *testing.T) {
	n, tip, _ := skippingToARival(t, true)
	n.restartWith(chain.Ref{})
	n.cutPower()
	n.skipTo80(tip)
	n.fillGap(tip)
	n.wantMode(stages.Live)
}

func TestTheCertificateOfAnUnfinishedSkipOutlastsItsCheckpoint(t *testing.T) {
	n, tip, rival := skippingToARival(t, true)
	n.certify(rival)
	n.skipTo80(tip)
	n.fillGap(tip)
	n.wantMode(stages.Halted)
}

func TestAWrongCheckpointOfAnUnfinishedSkipIsForgottenWithItsSnapshot(t *testing.T) {
	n, tip, rival := skippingToARival(t, true)
	_, half := source(t, n.world, rival).chunk(rival.Header.Height, proof.Prefix{Len: 1})
	n.OfferChunk(rival.ref(), half, func(error) {})
	n.pass(time.Second)
	if _, importing := n.state.Importing(); !importing {
		t.Fatal("the node has not taken the chunk")
	}
	n.restartWith(tip.at(70).ref())
	n.cutPower()
	if _, importing := n.state.Importing(); importing {
		t.Fatal("the node has kept the chunk")
	}
	n.skipTo80(tip)
	n.fillGap(tip)
	n.wantHead(tip)
	n.wantMode(stages.Live)
}

// The certificate for block 20 has been applied and overtaken before that block is made the checkpoint.
func TestABlockStaysCertifiedWhenItIsMadeTheCheckpoint(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := start(t, w, stages.Config{})
	n.announce(tip.at(20))
	n.makeFinal(tip.at(20))
	n.firstBlock, n.firstHeader = 80, 70
	n.certify(tip.at(80))
	n.restartWith(chain.Ref{})
	n.restartWith(tip.at(20).ref())
	n.skipTo80(tip)
	n.wantBlocks(tip, 1, 20)
}

// wantLiveWithoutTheFlag has a node that began at block 0, and has pruned, lose its state. It runs for a
// while under a checkpoint that has lost, and then without the flag, beside peers that have everything.
func wantLiveWithoutTheFlag(t *testing.T, skips bool) {
	w := newWorld()
	w.ballast = 4 // so that whole logs are pruned
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	rival := w.grow(tip.at(59), 1, heavier(1))
	n := start(t, w, stages.Config{History: 5, MemoryBytes: 8 << 10})
	for height := uint64(1); height <= 40; height++ {
		n.announce(tip.at(height))
		n.makeFinal(tip.at(height))
		if err := n.state.Flush(); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := n.store.Body(tip.at(1).ref()); err == nil {
		t.Fatal("block 1 is still on disk")
	}
	n.stop()
	n.loseState()
	n.firstBlock, n.firstHeader = 80, 70
	n.config.Checkpoint = rival.ref()
	n.mustBoot()
	n.OfferHeaders(rival.Header)
	n.certify(tip.at(80))
	for i := 0; skips && i < 30; i++ {
		n.announce(tip)
	}
	n.restartWith(chain.Ref{})
	n.fillGap(tip)
	n.wantMode(stages.Live)
	n.wantHead(tip)
}

func TestAPrunedNodeWithoutItsStateForgetsACheckpointThatIsLeftOutBeforeASkip(t *testing.T) {
	wantLiveWithoutTheFlag(t, false)
}

func TestAPrunedNodeWithoutItsStateForgetsTheCheckpointOfAnUnfinishedSkip(t *testing.T) {
	wantLiveWithoutTheFlag(t, true)
}
