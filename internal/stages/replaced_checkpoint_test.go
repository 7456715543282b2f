package stages_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// linkedToALostBranch is a node at block 30, whose headers have been linked to a checkpoint
// on a branch that lost at block 50. The operator took it from the head, and not from finality.
func linkedToALostBranch(t *testing.T) (n, from *node, tip *block) {
	w := newWorld()
	tip = w.grow(w.genesis, 90)
	n = start(t, w, stages.Config{})
	n.announce(tip.at(20))
	n.certify(tip.at(15))
	wrong := w.grow(tip.at(50), 2)
	n.withheld[tip.at(31).ref()], n.withheld[wrong.ref()] = true, true
	n.restartWith(wrong.ref())
	n.serve()
	n.pass(stages.GatherTime)
	n.wantHead(tip.at(30))
	n.certify(tip.at(80))
	n.wantMode(stages.Halted)
	clear(n.withheld)
	return n, source(t, w, tip), tip
}

func TestAWrongCheckpointThatWasLinkedButNeverReachedCanBeTakenBack(t *testing.T) {
	testmark.Slow(t)
	for _, height := range []uint64{0, 10, 40, 52, 70} {
		t.Run(fmt.Sprint(height), func(t *testing.T) {
			first, from, tip := linkedToALostBranch(t)
			first.stop()
			first.config.Checkpoint = chain.Ref{}
			if height > 0 {
				first.config.Checkpoint = tip.at(height).ref()
			}
			finish := func(n *node) {
				n.mustBoot()
				n.certify(tip.at(80))
				n.sync(from, tip, 10*time.Second)
				n.wantHead(tip)
				n.wantMode(stages.Live)
				n.wantBaseZero()
				n.wantBlocks(tip, 1, 90)
				if c := n.Status().Counters; c.Damaged > 0 {
					t.Fatalf("%+v", c)
				}
			}
			var cuts []cut
			cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
			finish(first)
			for _, c := range cuts[:min(len(cuts), 16)] {
				n := newNode(t, first.world, c.fs, first.config)
				n.promises = c.promises
				finish(n)
			}
		})
	}
}

func TestNothingIsMadeFinalByACheckpointThatACertificateHasContradicted(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90)
	n := start(t, w, stages.Config{})
	n.announce(tip.at(20))
	n.restartWith(w.grow(tip.at(50), 2).ref())
	n.OfferCertificate(tip.at(80).certificate())
	n.OfferHeaders(headersOf(tip.after(52))...)
	n.serve()
	n.pass(stages.GatherTime)
	n.cutPower()
	n.serve()
	n.wantMode(stages.Halted)

	n.damaged = true // a wrong checkpoint rules out what was promised
	n.restartWith(tip.at(52).ref())
	n.announce(tip)
	n.pass(stages.GatherTime)
	n.wantHead(tip)
	n.wantMode(stages.Live)
}

func TestAWrongCheckpointCanBeTakenBackBeforeTheFirstBlock(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 60)
	n := start(t, w, stages.Config{})
	n.firstBlock = 100
	n.certify(tip.at(20))
	n.restartWith(w.grow(tip.at(30), 2).ref())
	n.serve()
	n.firstBlock, n.promises.headers = 0, 0
	n.restartWith(chain.Ref{})
	n.certify(tip.at(50))
	n.announce(tip)
	n.wantHead(tip)
}

func TestAWrongCheckpointThatWasGivenInMidSnapshotIsNotKeptWhenNoneIsGiven(t *testing.T) {
	for _, finished := range []bool{true, false} {
		w := newWorld()
		tip := w.grow(w.genesis, 60)
		from, wrong := source(t, w, tip), w.grow(tip.at(40), 1).ref()
		n := start(t, w, stages.Config{Checkpoint: tip.at(20).ref()})
		n.certify(tip.at(30))
		n.serveChunk(from)
		n.withheld[wrong] = true
		n.restartWith(wrong)
		n.serve()
		if finished {
			n.sync(from, tip.at(40), 20*time.Second)
			n.wantHead(tip.at(40))
		}
		n.promises.headers = 0 // those that only the wrong checkpoint made final
		n.restartWith(chain.Ref{})
		n.certify(tip.at(50))
		n.sync(from, tip, 20*time.Second)
		n.wantHead(tip)
		n.wantMode(stages.Live)
	}
}

func TestALostStateThatIsBeingFetchedAtAWrongCheckpointGoesWithIt(t *testing.T) {
	n, from, tip := checkpointedAt20(t)
	n.stop()
	n.loseState()
	wrong := n.world.grow(tip.at(57), 2)
	n.config.Checkpoint, n.firstBlock, n.damaged = wrong.ref(), 100, true
	n.mustBoot()
	n.serve()
	n.serveChunk(source(t, n.world, wrong))
	if n.Status().SnapshotShare == 0 {
		t.Fatal("it has fetched nothing")
	}
	n.firstBlock = 0
	n.restartWith(tip.at(20).ref())
	if n.Status().SnapshotShare > 0 {
		t.Fatal("it has kept the snapshot")
	}
	n.certify(tip)
	n.sync(from, tip, 20*time.Second)
	n.wantHead(tip)
	n.wantMode(stages.Live)
}

func TestWhatACheckpointHasFinalizedStaysSoWithoutIt(t *testing.T) {
	for _, clean := range []bool{true, false} {
		_, n, tip := following(t, 30)
		n.restartWith(tip.at(25).ref())
		n.serve()
		n.config.Checkpoint = chain.Ref{}
		if clean {
			n.stop()
		}
		n.cutPower()
		if final := n.Finalized().Height; final != 25 {
			t.Fatal(final)
		}
	}
}

func TestARemovedCheckpointTakesNoSavedBlockWithIt(t *testing.T) {
	w := newWorld()
	w.transactionBytes = 32
	tip := w.grow(w.genesis, 5000)
	n := newNode(t, w, vfs.NewCrashableMem(), stages.Config{WindowHeaders: 16})
	n.bootWithOwnPlan()
	n.push(tip.at(1))
	n.stop()
	n.config.Checkpoint = tip.ref()
	n.bootWithOwnPlan()
	for height := uint64(5000); height > 0; height -= 1000 {
		n.OfferHeaders(headersOf(tip.at(height).after(height - 1000))...)
	}
	n.pass(time.Second)
	n.push(tip.at(5))
	n.stop()
	n.config.Checkpoint = chain.Ref{}
	n.bootWithOwnPlan()
	if _, err := n.store.Body(tip.at(5).ref()); err != nil {
		t.Fatal(err)
	}
	if held := n.inMemory(tip.after(10)); held > 4096 {
		t.Fatalf("%d headers are in memory", held)
	}
}

// Chunks that were found on disk may be to blame for a wrong root, but only once.
func TestAFinalBlockWithAWrongRootStillHaltsANodeThatRestartedInItsSnapshot(t *testing.T) {
	w := newWorld()
	good := w.grow(w.genesis, 30)
	// Its root is that of a state which its diff does not lead to.
	rival := w.grow(good, 1)
	bad := w.grow(good, 1, func(f *chain.Fields) { f.StateRoot = rival.Header.StateRoot })
	old, forged := source(t, w, good), source(t, w, rival)
	n := start(t, w, stages.Config{Checkpoint: good.at(20).ref()})
	n.certify(good)
	serve := func(from *node, at *block, quarters ...uint64) {
		for _, quarter := range quarters {
			_, chunk := from.chunk(at.Header.Height, proof.Prefix{Bits: quarter << 62, Len: 2})
			n.OfferChunk(at.ref(), chunk, func(error) {})
			n.serve()
		}
	}
	serve(old, good, 0, 1, 2)
	n.restartWith(n.config.Checkpoint)
	n.certify(bad)
	serve(forged, bad, 3)
	n.wantMode(stages.Syncing)
	serve(old, good, 0, 1, 2)
	serve(forged, bad, 3)
	n.wantMode(stages.Halted)
}

func TestCheckpointsFarUpLostBranchesLeaveANodeThatReachesTheTip(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	keepChangingCheckpoints(t, func(n *node, at *block) chain.Ref {
		b := at.parent
		for range 1 + at.Header.Height%40 {
			b = n.world.grow(b, 1)
			n.withheld[b.ref()] = true
		}
		return b.ref()
	})
}
