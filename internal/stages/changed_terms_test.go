package stages_test

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/stages/finality"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// An operator tries checkpoints and rules at random, while the node loses its state, skips and replays. Some
// checkpoints are on branches that lost, of which peers have only headers. So nothing can be built on those.
func TestNoMixOfCheckpointsRulesAndSkipsKeepsANodeFromTheTip(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seeds, testmark.Seeds(40)); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, r := newWorld(), seeded(seed)
			tip := w.grow(w.genesis, 90, everyTwoSeconds)
			from, n := source(t, w, tip), start(t, w, stages.Config{History: r.Uint64N(2) * 5, AllowStaleStart: true})
			n.damaged = true // a wrong checkpoint rules out what was promised
			var story []string
			defer func() {
				if t.Failed() {
					t.Logf("after:\n%s\nthe node has %+v", strings.Join(story, "\n"), n.store.Progress())
				}
			}()
			restart := func(checkpoint chain.Ref) string {
				if r.IntN(2) == 0 {
					n.stop()
					if r.IntN(4) == 0 {
						n.loseState()
					}
					n.config.Checkpoint = checkpoint
					n.mustBoot()
				} else {
					n.config.Checkpoint = checkpoint
					n.cutPower()
				}
				return fmt.Sprint("start under ", checkpoint)
			}
			for top := uint64(10); top <= 80; top += r.Uint64N(8) {
				some, did := tip.at(top-r.Uint64N(min(top-3, 20))), ""
				switch r.IntN(10) {
				case 0:
					did = restart(some.ref())
				case 1:
					n.config.Rule, n.config.RuleName = []chain.Rule{nil, anyBlock{}}[r.IntN(2)*int(1-n.config.History/5)], fmt.Sprint(r.IntN(2))
					did = restart(chain.Ref{})
				case 2:
					wrong := w.grow(some.parent.parent, 2)
					n.withheld[wrong.ref()], n.withheld[wrong.parent.ref()] = true, true
					did = "wrong " + restart(wrong.ref())
				case 3, 4:
					did = fmt.Sprint("certify ", some.ref())
					n.certify(some)
				case 5:
					n.firstBlock = some.Header.Height * r.Uint64N(2)
					n.firstHeader = n.firstBlock * r.Uint64N(2)
					did = fmt.Sprint("the peer begins at ", n.firstBlock, n.firstHeader)
				case 6, 7:
					did = fmt.Sprint("wait at ", top)
					for range 1 + r.IntN(2)*12 {
						n.announce(tip.at(top))
					}
				default:
					did = fmt.Sprint("sync to ", top)
					n.sync(from, tip.at(top), time.Duration(1+r.IntN(2)*60)*time.Second)
				}
				s := n.Status()
				story = append(story, fmt.Sprintf("%s: %s at %d, final %d, base %d, snapshot %v", did, s.Mode, s.Head.Height, s.Finalized.Height, s.Base.Height, s.SnapshotShare))
			}
			n.firstBlock, n.firstHeader = 0, 0
			restart(tip.at(80).ref())
			n.certify(tip.at(85))
			n.sync(from, tip, 5*time.Minute)
			n.wantHead(tip)
			n.wantMode(stages.Live)
		})
	}
}

// The state on disk is still on the branch that lost, at a greater height than the final block.
func TestANewRuleNeedsNoFinalBlockThatWasNeverApplied(t *testing.T) {
	w, n, tip := following(t, 10)
	final := w.grow(tip.at(5), 1)
	flush(n)
	n.withheld[final.ref()] = true
	n.certify(final)
	n.config.Rule = anyBlock{}
	n.cutPower()
	n.push(final)
	n.wantHead(final)
}

func TestInspectingADirectoryUnderOtherTermsWritesNothing(t *testing.T) {
	n, _, tip := linkedToALostBranch(t)
	files := n.fs.(*vfs.MemFS).String
	before := files()
	plan, err := finality.Inspect(n.store, n.state, finality.Config{
		Genesis: n.config.Genesis, Checkpoint: tip.at(70).ref(), Rule: notAtHeight(40), Log: slog.New(slog.DiscardHandler),
	})
	if err != nil || files() != before {
		t.Fatalf("the files were\n%s\nand are\n%s\n%v", before, files(), err)
	}
	if err := plan.Apply(); err != nil || files() == before {
		t.Fatal("the plan has changed nothing:", err)
	}
	if saved := n.store.Progress(); saved.Terms.ID() != plan.Terms.ID() || finality.HaltOf(saved.Evidence, saved.Terms).Halted() {
		t.Fatalf("it has saved %+v", saved)
	}
}

// The first conflict is with a higher certificate, and ends with its checkpoint.
func TestACertificateAgainstAppliedBlocksOutlastsTheirCheckpointAfterAnEarlierConflict(t *testing.T) {
	w, n, head := following(t, 10)
	tip, rival := w.grow(head, 70), w.grow(head, 10)
	n.damaged, n.firstBlock, n.firstHeader = true, 100, 100
	n.restartWith(w.grow(tip.at(79), 1).ref())
	n.certify(tip)
	n.certify(w.grow(tip, 5))
	n.wantMode(stages.Halted)
	n.restartWith(rival.ref())
	n.push(rival.after(10)...)
	n.pass(stages.GatherTime)
	n.wantHead(rival)
	n.certify(tip.at(15))
	n.wantMode(stages.Halted)
	n.restartWith(chain.Ref{})
	n.pass(time.Second)
	n.wantMode(stages.Halted)
}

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

type notAtHeight uint64

func (r notAtHeight) Check(b *chain.Block) error {
	if b.Header.Height == uint64(r) {
		return errors.New("it breaks the embedder's rule")
	}
	return nil
}

// markUnder is a start with a rule that ends once it has marked the blocks, and before the state has left them.
func (n *node) markUnder(rule chain.Rule, name string) {
	plan, err := finality.Inspect(n.store, n.state, finality.Config{Genesis: n.config.Genesis, Rule: rule, RuleName: name, Log: slog.New(slog.DiscardHandler)})
	if err == nil {
		err = plan.Apply()
	}
	if err != nil {
		n.t.Fatal(err)
	}
}

func TestABlockThatIsStillAppliedIsNotPardonedUnlessItMeetsTheNewRule(t *testing.T) {
	_, n, tip := following(t, 10)
	n.pass(time.Minute)
	n.stop()
	n.mustBoot()
	n.markUnder(notAtHeight(8), "first")
	n.config.Rule, n.config.RuleName = notAtHeight(8), "second"
	n.promises = promises{saved: n.saved} // a new rule may lower the head
	n.cutPower()
	n.pass(time.Second)
	n.wantHead(tip.at(7))
}

func TestAFinalBlockThatAnotherRuleRefusedIsJudgedAgain(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{Rule: notAtHeight(8), RuleName: "mistaken"})
	tip := w.grow(w.genesis, 10)
	n.withheld[tip.at(8).ref()] = true
	n.announce(tip)
	n.certify(tip)
	clear(n.withheld)
	n.push(tip.at(8))
	n.pass(time.Second)
	n.wantMode(stages.Halted)

	n.stop()
	n.config.RuleName = "still mistaken"
	n.mustBoot()
	n.announce(tip)
	n.wantMode(stages.Halted)

	n.stop()
	n.config.Rule, n.config.RuleName = anyBlock{}, "mended"
	n.mustBoot()
	n.announce(tip)
	n.wantHead(tip)
}

func TestADamagedBlockThatIsStillAppliedIsLeftWhenItIsPardoned(t *testing.T) {
	_, n, tip := following(t, 10)
	n.pass(time.Minute)
	n.stop()
	n.mustBoot()
	n.markUnder(notAtHeight(8), "first")
	n.fs = n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	n.spoil("blocks", tip.at(8).Body.Bytes())
	n.config.Rule, n.config.RuleName = notAtHeight(8), "second"
	n.promises = promises{saved: n.saved} // a new rule may lower the head
	n.mustBoot()
	n.pass(time.Second)
	n.wantHead(tip.at(7))
}

// damagedAfterATool is a stopped node that last ran without a rule. Of its 31 blocks 10 are final, and block 20 is damaged.
func damagedAfterATool(t *testing.T) (*node, *block) {
	w := newWorld()
	tip := w.grow(w.genesis, 30)
	n := start(t, w, stages.Config{Rule: anyBlock{}, RuleName: "own", AllowStaleStart: true})
	n.announce(tip)
	n.certify(tip.at(10))
	n.stop()
	n.config.Rule, n.config.RuleName = nil, ""
	n.mustBoot()
	tip = w.grow(tip, 1)
	n.announce(tip)
	n.stop()
	n.spoil("blocks", tip.at(20).Body.Bytes())
	n.config.Rule, n.config.RuleName = anyBlock{}, "own"
	return n, tip
}

func TestADamagedBlockThatIsNotFinalIsFetchedAgainAfterARunWithoutTheRule(t *testing.T) {
	n, tip := damagedAfterATool(t)
	n.mustBoot()
	n.wantMode(stages.Syncing)
	n.announce(tip)
	n.pass(time.Minute)
	n.wantHead(tip)
	n.wantMode(stages.Live)
}

func TestADamagedBlockThatWasSparedTheRuleMeetsItWhenItComesAgain(t *testing.T) {
	for _, cutShort := range []bool{false, true} {
		n, tip := damagedAfterATool(t)
		n.config.Rule = notAtHeight(20)
		if cutShort { // the start ends once the progress says that every block has met the rule
			if err := n.open(); err != nil {
				t.Fatal(err)
			}
			n.cutPower()
		} else {
			n.mustBoot()
		}
		n.announce(tip)
		n.pass(time.Minute)
		n.wantHead(tip.at(19))
	}
}

func TestALostHeaderRefusesNoStartWithoutANewRule(t *testing.T) {
	t.Parallel()
	for name, stopped := range map[string]func(*testing.T) (*node, *block){
		"no rule": func(t *testing.T) (*node, *block) { return archive(t, 1) },
		"no rule, pruned": func(t *testing.T) (*node, *block) {
			n, _, tip := prunedFromGenesis(t, func(_ *world, head *block) *block { return head })
			return n, tip
		},
		"the same rule": func(t *testing.T) (*node, *block) {
			n, tip := archive(t, 1)
			n.config.Rule, n.config.RuleName = notAtHeight(1000), "same"
			n.mustBoot()
			n.certify(tip.at(55)) // the rule is recorded with the next progress
			n.stop()
			return n, tip
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, tip := stopped(t)
			n.loseBlock(tip.at(45), false)
			n.mustBoot()
			n.announce(tip)
			n.wantHead(tip)
		})
	}
}

func TestANewRuleAsksForNoBlockBelowTheBase(t *testing.T) {
	t.Parallel()
	n, _, tip := pruned(t, 1)
	n.stop()
	n.loseBlock(tip.at(15), false)
	n.config.Rule, n.config.RuleName = notAtHeight(1000), "new"
	n.mustBoot()
	n.announce(tip)
	n.wantHead(tip)
}

func TestADamagedFinalBlockThatWasSparedTheRuleIsFetchedAndJudgedBeforeAnyAnswer(t *testing.T) {
	for _, refused := range []uint64{20, 99} {
		for _, header := range []bool{false, true} {
			n, tip := damagedAfterATool(t)
			n.config.Rule = nil
			n.mustBoot()
			n.withheld[tip.at(20).ref()] = true
			n.certify(tip.at(25))
			tip = n.world.grow(tip, 1)
			n.push(tip)
			n.stop()
			if header {
				n.spoil("blocks", tip.at(20).Header.Encode())
			}

			n.config.Rule, n.config.History = notAtHeight(refused), 3
			n.mustBoot()
			n.neverLive()
			n.announce(tip)
			n.pass(time.Minute)
			n.restartWith(chain.Ref{})
			n.announce(tip)
			n.wantWaiting("fetching block 20")

			clear(n.withheld)
			if refused == 20 {
				n.neverLive()
			}
			n.fillGap(tip)
			n.wantMode(map[uint64]stages.Mode{20: stages.Halted, 99: stages.Live}[refused])
			if left := n.store.Progress().Unruled; (len(left) > 0) != (refused == 20) {
				t.Errorf("blocks %v are still to be judged", left)
			}
		}
	}
}

func TestAHaltForAMistypedCheckpointEndsWithItThoughTheBlocksAreLost(t *testing.T) {
	_, n, tip := following(t, 20)
	n.certify(tip.at(10))
	mistyped := chain.Ref{Height: 5, Hash: chain.Hash{1}}
	n.restartWith(mistyped)
	n.pass(time.Second)
	n.wantMode(stages.Halted)
	n.restartWithoutBlocks(chain.Ref{})
	tip = n.announceNewBlock(tip)
	n.pass(stages.GatherTime)
	n.wantHead(tip)
	n.wantMode(stages.Live)
}

// The node is given just what it is in the next test. Here it is the second checkpoint that is wrong.
func TestAWrongCheckpointTakesNoFinalBlockFromANodeThatHadTheRightOne(t *testing.T) {
	w, n, fork := following(t, 10)
	final, lost := w.grow(fork, 5), w.grow(fork, 10)
	n.damaged = true
	n.restartWith(final.ref())
	n.announce(final)
	n.wantHead(final)
	n.restartWith(lost.ref())
	n.announce(lost)
	n.pass(time.Minute)
	n.wantMode(stages.Halted)
	if s := n.Status(); s.Finalized.Ref() != final.ref() || !strings.Contains(s.Reason, "empty directory") {
		t.Fatalf("%s is final, and it says %q", s.Finalized.Ref(), s.Reason)
	}
	n.restartWith(final.ref())
	n.wantHead(n.announceNewBlock(w.grow(final, 10)))
	n.wantMode(stages.Live)
}

// The node has reported those blocks as final, and finality is never taken back.
func TestAWrongCheckpointThatWasReachedHaltsTheNodeAndCostsADownload(t *testing.T) {
	w, n, fork := following(t, 10)
	lost, tip := w.grow(fork, 5), w.grow(fork, 10)
	n.damaged = true
	n.restartWith(lost.ref())
	n.announce(lost)
	n.wantHead(lost)
	n.restartWith(tip.ref())
	n.announce(tip)
	n.pass(time.Minute)
	n.wantMode(stages.Halted)
	if why := n.Status().Reason; !strings.Contains(why, "empty directory") || n.state.Head() != lost.ref() {
		t.Fatalf("its state is at %s, and it says %q", n.state.Head(), why)
	}
	tip = w.grow(tip, 1)
	fresh := start(t, w, stages.Config{Checkpoint: tip.parent.ref()})
	fresh.certify(tip)
	fresh.supply(source(t, w, tip), tip, 20*time.Second)
	fresh.wantHead(tip)
}
