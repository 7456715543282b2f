package stages_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/offline"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/stages/view"
)

func TestNoCheckpointEndsAHaltOnConflictingCertificates(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 80)
	rival := w.grow(tip.at(11), 1, heavier(1))
	offer := func(n *node, blocks ...*block) {
		for _, b := range blocks {
			n.OfferCertificate(b.certificate())
			n.pass(0)
		}
	}
	conflicts := map[string]func(*node){
		"for one height": func(n *node) { offer(n, tip.at(12), tip.at(20), rival) },
		"for a rival of a linked header": func(n *node) {
			offer(n, tip.at(20))
			n.offerHeaders(tip.at(20).after(0))
			offer(n, rival)
		},
		"whose runs meet": func(n *node) {
			offer(n, rival, tip.at(20))
			n.offerHeaders(tip.at(20).after(12))
		},
		"whose runs both have headers": func(n *node) {
			n.offerHeaders(append(tip.at(20).after(0), rival))
			offer(n, rival, tip.at(20))
		},
	}
	checkpoint := func(height uint64) chain.Ref {
		if height == 0 {
			return chain.Ref{}
		}
		return tip.at(height).ref()
	}
	for name, conflict := range conflicts {
		for _, first := range []uint64{0, 5, 12, 20} {
			if first > 5 && name != "for one height" {
				continue // the node need not link the headers below its checkpoint
			}
			t.Run(fmt.Sprint(name, " under ", first), func(t *testing.T) {
				n := start(t, w, stages.Config{Checkpoint: checkpoint(first)})
				conflict(n)
				n.pass(0)
				n.wantMode(stages.Halted)
				for _, height := range []uint64{70, 3, 0, 72} {
					n.stop()
					n.headers = 0 // they are counted from the new start
					n.config.Checkpoint, n.config.AllowStaleStart = checkpoint(height), true
					n.mustBoot()
					n.neverLive()
					n.OfferCertificate(tip.certificate())
					n.pass(time.Second)
					n.wantMode(stages.Halted)
				}
			})
		}
	}
}

func TestACertificateWhoseRunAHigherCheckpointDropsIsStillCompared(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 80)
	for _, order := range [][]uint64{{12, 20}, {20, 12}} {
		n := start(t, w, stages.Config{})
		for _, height := range order {
			n.OfferCertificate(tip.at(height).certificate())
		}
		n.restartWith(tip.at(70).ref())
		n.certify(w.grow(tip.at(11), 1, heavier(1)))
		n.wantMode(stages.Halted)
	}
}

func TestAHaltThatOnlyAWrongCheckpointCausedEndsWithIt(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 30)
	wrong := w.grow(tip.at(11), 5, heavier(1))
	for _, certified := range []uint64{14, 16, 20} {
		n := start(t, w, stages.Config{})
		n.announce(tip.at(10))
		n.certify(tip.at(8))
		n.firstBlock = 100
		n.restartWith(wrong.ref())
		n.serve()
		n.certify(tip.at(certified))
		n.wantMode(stages.Halted)
		n.firstBlock = 0
		n.restartWith(chain.Ref{})
		n.announce(tip)
		n.wantHead(tip)
		n.wantMode(stages.Live)
	}
}

type notAtHeights map[uint64]bool

func (r notAtHeights) Check(b *chain.Block) error {
	if r[b.Header.Height] {
		return errors.New("it breaks the embedder's rule")
	}
	return nil
}

func TestEveryInvalidBlockOfOneStepOfARepairKeepsItsVerdict(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{Rule: notAtHeights{40: true, 60: true}, RuleName: "first"})
	n.fillGap(tip)
	n.stop()
	n.spoil("blocks", tip.at(40).Body.Bytes())
	n.withheld[tip.at(40).ref()] = true
	n.config.Rule, n.config.RuleName, n.config.Checkpoint = notAtHeight(40), "second", tip.at(30).ref()
	n.mustBoot()
	n.serve()
	n.wantMode(stages.Halted)
}

func TestAHaltOnAConflictBelowASkipOutlastsPruningAndTwoCheckpoints(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{})
	n.OfferCertificate(w.grow(tip.at(11), 1, heavier(1)).certificate())
	n.pass(time.Second)
	n.wantMode(stages.Halted)
	n.config.History = 5
	for _, checkpoint := range []uint64{72, 70} {
		t.Log("under the checkpoint at", checkpoint)
		n.restartWith(tip.at(checkpoint).ref())
		n.announce(tip)
		n.wantMode(stages.Halted)
	}
}

func TestABlockThatAddsNoWeightIsNotServedOnceItsParentIsDamaged(t *testing.T) {
	w := newWorld()
	invalid := w.grow(w.grow(w.genesis, 39, everyTwoSeconds), 1, everyTwoSeconds, weightless)
	tip := w.grow(invalid, 50, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{})
	n.fillGap(tip)
	n.wantBlocks(tip, 1, 39)
	n.spoil("blocks", tip.at(39).Header.Encode())
	n.wantNotServed(40)
}

func TestALoweredCheckpointNoLongerVouchesForAnInvalidBlock(t *testing.T) {
	t.Run("a header that has yet to come", func(t *testing.T) {
		w := newWorld()
		invalid := w.grow(w.grow(w.genesis, 39, everyTwoSeconds), 1, everyTwoSeconds, weightless)
		tip := w.grow(invalid, 50, everyTwoSeconds)
		n := skipped(t, w, tip, stages.Config{})
		n.restartWith(tip.at(30).ref())
		n.fillGap(tip)
		n.wantMode(stages.Halted)
	})
	t.Run("a payload that has filled its gap", func(t *testing.T) {
		w := newWorld()
		tip := w.grow(w.genesis, 90, everyTwoSeconds)
		n := skipped(t, w, tip, stages.Config{Rule: notAtHeight(40)})
		n.fillGap(tip)
		n.restartWith(tip.at(30).ref())
		n.fillGap(tip)
		n.wantMode(stages.Halted)
	})
}

func TestAVerdictOnABlockInAGapOutlastsAnOlderCopyOfTheBlocks(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{Rule: notAtHeight(75)})
	older := n.snapshotOfDisk()
	n.fillGap(tip)
	n.wantMode(stages.Halted)
	n.config.History = 5
	n.restartWith(tip.at(75).ref())
	n.fillGap(tip)
	n.stop()
	n.lose("blocks")
	n.putBack(older, "blocks")
	n.config.Checkpoint = tip.at(70).ref()
	n.mustBoot()
	n.fillGap(tip)
	n.wantMode(stages.Halted)
}

func weightless(f *chain.Fields) { f.Weight-- }

func TestAHaltOnAContradictionInAGapOutlastsARestart(t *testing.T) {
	for _, checkpoint := range []uint64{70, 0, 75} {
		t.Run(fmt.Sprint("checkpoint ", checkpoint), func(t *testing.T) {
			n, _, tip := returning(t, stages.Config{}, false)
			other := n.world.grow(tip.at(10), 80, everyTwoSeconds)
			n.restartWith(other.at(70).ref())
			from := source(t, n.world, other)
			n.sync(from, other, 90*time.Second)
			n.firstHeader, n.damaged = 0, true
			n.sync(from, other, time.Minute)
			n.wantMode(stages.Halted)
			n.config.Checkpoint = chain.Ref{}
			if checkpoint > 0 {
				n.config.Checkpoint = other.at(checkpoint).ref()
			}
			n.cutPower()
			n.wantMode(stages.Halted)
		})
	}
}

func TestAHaltOnAnInvalidBlockThatIsNotLinkedOutlastsARestart(t *testing.T) {
	for name, order := range map[string][]uint64{"parent first": {19, 20, 0}, "parent last": {0, 20, 19}} {
		for _, checkpoint := range []uint64{0, 5} {
			t.Run(fmt.Sprint(name, ", checkpoint ", checkpoint), func(t *testing.T) {
				w, n, head := following(t, 10)
				tip := w.grow(w.grow(head, 9), 1, weightless)
				for _, height := range order {
					if height == 0 {
						n.OfferCertificate(tip.certificate())
					} else {
						n.OfferHeaders(tip.at(height).Header)
					}
					n.pass(time.Second)
				}
				n.wantMode(stages.Halted)
				if checkpoint > 0 {
					n.config.Checkpoint = tip.at(checkpoint).ref()
				}
				n.cutPower()
				n.wantMode(stages.Halted)
			})
		}
	}
}

// The checkpoint vouches for block 20, so that only the saved halt shows it after the restart.
func TestAHaltOutlastsARestartThatWouldNotFindItAgain(t *testing.T) {
	w, n, head := following(t, 10)
	tip := w.grow(w.grow(head, 9), 1, weightless)
	n.restartWith(tip.ref())
	n.OfferHeaders(tip.parent.Header, tip.Header)
	n.pass(time.Second)
	n.wantMode(stages.Halted)
	reason := n.Status().Reason
	n.cutPower()
	n.wantMode(stages.Halted)
	if n.Status().Reason != reason {
		t.Fatalf("the reason was %q, and is now %q", reason, n.Status().Reason)
	}
	n.restartWith(head.ref())
	n.pass(time.Second)
	if status := n.Status(); status.Mode == stages.Halted {
		t.Fatal("the halt has outlasted the checkpoint that caused it:", status.Reason)
	}
}

func TestASnapshotDoesNotPassAFinalHeaderThatBreaksARule(t *testing.T) {
	for _, window := range []int{0, 12} {
		for _, height := range []int{40, 41, 42, 43, 44, 45} { // some are at the edge of an answer
			t.Run(fmt.Sprint("window ", window, ", block ", height), func(t *testing.T) {
				w := newWorld()
				tip := w.grow(w.grow(w.grow(w.genesis, height-1), 1, weightless), 80-height)
				n := start(t, w, stages.Config{Checkpoint: tip.at(10).ref(), WindowHeaders: window})
				n.OfferCertificate(tip.certificate())
				for last := uint64(80); last >= 10; last -= 5 {
					n.offerHeaders(tip.at(last).after(last - 5))
					n.pass(time.Second)
				}
				for _, checkpoint := range []uint64{10, 10, 11} {
					n.OfferChunk(tip.ref(), wholeChunk(tip), func(error) {})
					n.serve()
					n.wantMode(stages.Halted)
					n.restartWith(tip.at(checkpoint).ref())
				}
				n.wantMode(stages.Halted)
			})
		}
	}
}

func TestACertificateThatContradictsTheBlocksBelowAGapHalts(t *testing.T) {
	for _, height := range []uint64{12, 15} {
		t.Run(fmt.Sprint(height), func(t *testing.T) {
			n, from, tip := returning(t, stages.Config{}, false)
			n.certify(tip.at(80))
			n.sync(from, tip, 90*time.Second)
			n.certify(tip.at(height))
			n.wantMode(stages.Live)
			n.certify(n.world.grow(tip.at(height-1), 1))
			n.wantMode(stages.Halted)
			n.restartWith(tip.at(75).ref())
			n.wantMode(stages.Halted)
		})
	}
}

// Block 41 has come and left memory before the certificate that leads to block 42.
func TestASnapshotJudgesHeadersThatWereNeverInMemoryTogether(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.grow(w.grow(w.genesis, 41), 1, weightless), 38)
	n := start(t, w, stages.Config{Checkpoint: tip.at(10).ref(), WindowHeaders: 12})
	n.certify(tip.at(41))
	n.cutPower()
	n.certify(tip)
	n.OfferChunk(tip.ref(), wholeChunk(tip), func(error) {})
	n.serve()
	n.wantMode(stages.Halted)
	if base := n.Status().Base; base.Height > 0 {
		t.Fatal("the base is", base)
	}
}

func TestABlockThatFillsAGapIsNotServedIfItBreaksARule(t *testing.T) {
	n, from, tip := returning(t, stages.Config{Rule: notAtHeight(40)}, true)
	n.certify(tip.at(80))
	n.sync(from, tip, 90*time.Second)
	n.firstBlock = 0
	n.sync(from, tip, 2*time.Minute)
	n.wantBlocks(tip, 1, 39)
	n.wantBlocks(tip, 41, 90)
	invalid := tip.at(40).Header
	if _, err := n.View().Block(stages.Selector{Height: &invalid.Height}); !errors.Is(err, stages.ErrPruned) {
		t.Error("its block:", err)
	}
	if _, err := (view.Applied{View: n.View()}).Diff(invalid); !errors.Is(err, stages.ErrPruned) {
		t.Error("its diff:", err)
	}
}

// restartWithoutBlocks stops the node, deletes its blocks, and starts it with a checkpoint.
func (n *node) restartWithoutBlocks(checkpoint chain.Ref) {
	n.t.Helper()
	n.stop()
	if err := n.fs.RemoveAll("blocks"); err != nil {
		n.t.Fatal(err)
	}
	n.config.Checkpoint, n.damaged = checkpoint, true
	n.mustBoot()
	n.pass(time.Second)
}

func TestAHaltOutlastsTheLossOfTheBlocks(t *testing.T) {
	for _, checkpoint := range []uint64{0, 3} {
		t.Run(fmt.Sprint("checkpoint ", checkpoint), func(t *testing.T) {
			w, n, head := following(t, 20)
			n.certify(head.at(10))
			rival := w.grow(head.at(5), 25, heavier(1))
			n.certify(rival.at(25))
			n.wantMode(stages.Halted)
			n.restartWithoutBlocks(chain.Ref{})
			n.wantMode(stages.Halted)
			if checkpoint > 0 {
				n.config.Checkpoint = head.at(checkpoint).ref()
			}
			n.cutPower()
			n.wantMode(stages.Halted)
			n.restartWithoutBlocks(n.config.Checkpoint)
			n.wantMode(stages.Halted)
		})
	}
}

func TestAHaltWhoseEvidenceIsLostOutlastsAnyCheckpoint(t *testing.T) {
	w, n, head := following(t, 20)
	n.certify(head.at(10))
	under := head.at(3).ref()
	n.restartWith(under)
	n.pass(time.Second)
	rival := w.grow(head.at(7), 25, heavier(1))
	n.certify(rival.at(25))
	n.wantMode(stages.Halted)
	n.restartWithoutBlocks(under)
	n.wantMode(stages.Halted)
	for _, checkpoint := range []chain.Ref{{}, {}, head.at(5).ref(), under} {
		n.restartWith(checkpoint)
		n.announce(rival)
		n.wantMode(stages.Halted)
	}
}

// Another checkpoint would have the block judged again, but its mark is gone, and a snapshot could pass it.
func TestAHaltOnAnInvalidBlockIsPermanentOnceTheBlocksAreLost(t *testing.T) {
	w, n, head := following(t, 20)
	n.certify(w.grow(head, 1, wrongRoot))
	n.wantMode(stages.Halted)
	n.restartWithoutBlocks(head.at(5).ref())
	n.wantMode(stages.Halted)
	n.restartWith(head.at(6).ref())
	n.wantMode(stages.Halted)
}

func TestTwoCertificatesForOneHeightBelowTheStartHalt(t *testing.T) {
	for name, given := range map[string]bool{"checkpoint from the start": true, "checkpoint later": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld()
			tip := w.grow(w.genesis, 80)
			n := start(t, w, stages.Config{})
			if given {
				n.restartWith(tip.at(70).ref())
			}
			n.OfferCertificate(tip.at(12).certificate())
			n.OfferCertificate(w.grow(tip.at(11), 1, heavier(1)).certificate())
			n.pass(time.Second)
			n.wantMode(stages.Halted)
			n.restartWith(tip.at(75).ref())
			n.pass(time.Second)
			n.wantMode(stages.Halted)
		})
	}
}

// skipped is a node that has left block 20 for the state at block 80, and has none of the blocks between.
func skipped(t *testing.T, w *world, tip *block, config stages.Config) *node {
	return skippedUnder(t, w, tip, 70, config)
}

func skippedUnder(t *testing.T, w *world, tip *block, checkpoint uint64, config stages.Config) *node {
	n := start(t, w, config)
	n.announce(tip.at(20))
	n.certify(tip.at(15))
	n.firstBlock, n.firstHeader = 80, checkpoint
	n.restartWith(tip.at(checkpoint).ref())
	n.certify(tip.at(80))
	for range 30 {
		n.announce(tip)
		n.OfferChunk(tip.at(80).ref(), wholeChunk(tip.at(80)), func(error) {})
	}
	n.wantHead(tip)
	n.wantMode(stages.Live)
	return n
}

// fillGap gives the node a peer that has every block, for two minutes.
func (n *node) fillGap(tip *block) {
	n.firstBlock, n.firstHeader, n.damaged = 0, 0, true
	for range 40 {
		n.announce(tip)
	}
}

func TestAnInvalidBlockThatFillsAGapAboveTheCheckpointHalts(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{Rule: notAtHeight(75)})
	n.fillGap(tip)
	n.wantMode(stages.Halted)
	n.cutPower()
	n.wantMode(stages.Halted)
	n.restartWith(tip.at(71).ref())
	n.fillGap(tip)
	n.wantMode(stages.Halted)
	n.restartWith(tip.at(75).ref())
	n.fillGap(tip)
	n.wantBlocks(tip, 1, 74)
}

func TestAHaltOnABlockInAGapOutlastsThePruningOfTheGap(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{Rule: notAtHeight(75)})
	n.fillGap(tip)
	n.wantMode(stages.Halted)
	n.config.History = 5
	for _, checkpoint := range []uint64{71, 75, 74} {
		n.restartWith(tip.at(checkpoint).ref())
		if halted := n.Status().Mode == stages.Halted; halted && checkpoint == 75 {
			t.Fatal("halted on a block that the checkpoint vouches for")
		}
		n.fillGap(tip)
		if checkpoint < 75 {
			n.wantMode(stages.Halted)
		}
	}
}

func TestAHaltOnABlockInAGapEndsOnlyWithARuleThatItMeets(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{Rule: notAtHeight(75), RuleName: "first"})
	n.fillGap(tip)
	n.config.RuleName = "second"
	n.cutPower()
	n.wantMode(stages.Halted)
	n.config.Rule, n.config.RuleName = notAtHeight(1000), "third"
	n.cutPower()
	n.fillGap(tip)
	n.wantBlocks(tip, 1, 90)
}

func (n *node) wantNotServed(height uint64) {
	n.t.Helper()
	at := stages.Selector{Height: &height}
	if _, err := n.View().Block(at); !errors.Is(err, stages.ErrPruned) {
		n.t.Error("its block:", err)
	}
	if _, err := n.View().Header(at); !errors.Is(err, stages.ErrPruned) {
		n.t.Error("its header:", err)
	}
}

func TestABlockInAGapIsNotServedBeforeItsParentIsKnown(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{})
	n.firstBlock, n.firstHeader, n.damaged = 40, 40, true
	for range 200 {
		n.announce(tip)
	}
	n.wantBlocks(tip, 41, 90)
	n.wantNotServed(40)
	n.fillGap(tip)
	n.wantBlocks(tip, 1, 90)
}

func TestABaseThatIsTheCheckpointIsNotServedIfItAddsNoWeight(t *testing.T) {
	w := newWorld()
	base := w.grow(w.grow(w.genesis, 79, everyTwoSeconds), 1, everyTwoSeconds, weightless)
	tip := w.grow(base, 10, everyTwoSeconds)
	n := skippedUnder(t, w, tip, 80, stages.Config{})
	n.fillGap(tip)
	n.wantBlocks(tip, 1, 79)
	n.wantNotServed(80)
}

func TestABlockThatFillsAGapIsNotServedIfItAddsNoWeight(t *testing.T) {
	w := newWorld()
	invalid := w.grow(w.grow(w.genesis, 39, everyTwoSeconds), 1, everyTwoSeconds, weightless)
	tip := w.grow(invalid, 50, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{})
	n.fillGap(tip)
	n.wantBlocks(tip, 1, 39)
	n.wantBlocks(tip, 41, 90)
	at := stages.Selector{Height: &invalid.Header.Height}
	if _, err := n.View().Block(at); !errors.Is(err, stages.ErrPruned) {
		t.Error("its block:", err)
	}
	if _, err := n.View().Header(at); !errors.Is(err, stages.ErrPruned) {
		t.Error("its header:", err)
	}
}

// Block 11 is final, and breaks the node's rule. The node loses its state, and the chain goes on without it.
func TestARepairDoesNotEndATrueHaltOfANodeThatWillFetchItsState(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90)
	n := start(t, w, stages.Config{Checkpoint: tip.at(5).ref(), History: 20, Rule: notAtHeight(11), AllowStaleStart: true})
	n.certify(tip.at(5))
	n.OfferChunk(tip.at(5).ref(), wholeChunk(tip.at(5)), func(error) {})
	n.announce(tip.at(15))
	n.certify(tip.at(13))
	n.wantMode(stages.Halted)
	n.stop()
	if err := n.fs.RemoveAll("state"); err != nil {
		t.Fatal(err)
	}

	data, err := offline.Open(offline.Options{FS: n.fs, BlocksDir: "blocks", StateDir: "state", Genesis: network.Genesis})
	if err != nil {
		t.Fatal(err)
	}
	report, err := data.Check(t.Context())
	if err := errors.Join(err, data.Repair(t.Context(), report), data.Close()); err != nil {
		t.Fatal(err)
	}

	n.damaged, n.firstBlock = true, 70
	n.mustBoot()
	n.certify(tip)
	n.OfferChunk(tip.ref(), wholeChunk(tip), func(error) {})
	n.announce(tip)
	n.pass(time.Minute)
	n.wantMode(stages.Halted)
}

// weightlessAt is a chain of 90 blocks, of which one adds no weight.
func weightlessAt(w *world, height int) *block {
	invalid := w.grow(w.grow(w.genesis, height-1, everyTwoSeconds), 1, everyTwoSeconds, weightless)
	return w.grow(invalid, 90-height, everyTwoSeconds)
}

func TestAHeaderThatWasLinkedUnderAHigherCheckpointHaltsUnderALowerOne(t *testing.T) {
	// The lowest that it never had, one inside it, and the old checkpoint, whose parent came last.
	for _, height := range []int{21, 40, 70} {
		w := newWorld()
		tip := weightlessAt(w, height)
		n := skipped(t, w, tip, stages.Config{})
		n.fillGap(tip)
		n.wantMode(stages.Live)
		n.restartWith(tip.at(20).ref())
		n.wantMode(stages.Halted)
		n.restartWith(tip.at(70).ref())
		n.fillGap(tip)
		n.wantMode(stages.Live)
	}
}

func TestAHeaderBelowACheckpointThatWasRaisedHaltsOnceThatIsTakenBack(t *testing.T) {
	w := newWorld()
	tip := weightlessAt(w, 40)
	n := start(t, w, stages.Config{Checkpoint: tip.at(30).ref()})
	n.certify(tip.at(80))
	n.restartWith(tip.at(70).ref())
	n.certify(tip.at(80))
	n.OfferChunk(tip.at(80).ref(), wholeChunk(tip.at(80)), func(error) {})
	n.announce(tip)
	n.wantMode(stages.Live)
	n.restartWith(tip.at(30).ref())
	n.wantMode(stages.Halted)
}

func TestBlocksThatFilledAGapWithoutTheRuleAreJudgedByIt(t *testing.T) {
	for name, filler := range map[string]stages.Config{
		"under none":    {},
		"under another": {Rule: notAtHeight(1000), RuleName: "lax"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld()
			tip := w.grow(w.genesis, 90, everyTwoSeconds)
			n := skipped(t, w, tip, stages.Config{Rule: notAtHeight(75), RuleName: "strict"})
			n.config.Rule, n.config.RuleName = filler.Rule, filler.RuleName
			n.cutPower()
			n.fillGap(tip)
			n.wantBlocks(tip, 1, 90)
			n.config.Rule, n.config.RuleName = notAtHeight(75), "strict"
			n.cutPower()
			n.fillGap(tip)
			n.wantMode(stages.Halted)
		})
	}
}

func TestAVerdictOnABlockThatIsGoneOutlastsAChangeOfRule(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{Rule: notAtHeight(75), RuleName: "first"})
	n.fillGap(tip)
	n.wantMode(stages.Halted)
	n.config.History, n.config.RuleName = 5, "second"
	n.stop()
	n.spoil("blocks", tip.at(75).Body.Bytes())
	n.mustBoot()
	n.fillGap(tip)
	n.wantMode(stages.Halted)
}

func TestAVerdictOnAHeaderOutlastsAChangeOfRule(t *testing.T) {
	w := newWorld()
	tip := weightlessAt(w, 40)
	n := skipped(t, w, tip, stages.Config{Rule: notAtHeight(1000), RuleName: "first"})
	n.fillGap(tip)
	n.config.RuleName = "second"
	n.restartWith(tip.at(30).ref())
	n.wantMode(stages.Halted)
}

func TestALowerVerdictOutlastsARuleThatPassesTheHighest(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{Rule: notAtHeight(40), RuleName: "first"})
	n.fillGap(tip)
	n.stop()
	n.spoil("blocks", tip.at(40).Body.Bytes())
	n.withheld[tip.at(40).ref()] = true
	n.config.Rule, n.config.RuleName = notAtHeight(60), "second"
	n.mustBoot()
	n.fillGap(tip)
	if highest := n.store.Progress().Verdicts.Highest(); highest.Height != 60 {
		t.Fatal("the highest verdict is on", highest)
	}
	n.config.Rule, n.config.RuleName = notAtHeight(1000), "third"
	n.restartWith(tip.at(30).ref())
	n.serve()
	n.wantMode(stages.Halted)
}

// B848. The node has the headers of both blocks, and a snapshot passes them under a checkpoint that was raised.
func TestEveryInvalidHeaderThatASnapshotPassesKeepsItsVerdict(t *testing.T) {
	w := newWorld()
	lower := w.grow(w.grow(w.genesis, 39, everyTwoSeconds), 1, everyTwoSeconds, weightless)
	higher := w.grow(w.grow(lower, 19, everyTwoSeconds), 1, everyTwoSeconds, weightless)
	tip := w.grow(higher, 30, everyTwoSeconds)
	n := start(t, w, stages.Config{Checkpoint: tip.at(30).ref()})
	n.certify(tip.at(80))
	n.restartWith(tip.at(70).ref())
	n.certify(tip.at(80))
	n.OfferChunk(tip.at(80).ref(), wholeChunk(tip.at(80)), func(error) {})
	n.announce(tip)
	n.wantMode(stages.Live)
	n.cutPower()
	if p := n.store.Progress(); p.Verdicts.Highest() != higher.ref() || !slices.Contains(p.Verdicts, lower.ref()) {
		t.Fatalf("the saved verdicts are on %s and %v", p.Verdicts.Highest(), p.Verdicts)
	}
}
