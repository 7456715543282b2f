package stages_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// onShortTrunk is a node at block 80, with 10 final and its root at 60.
func onShortTrunk(t *testing.T) (n *node, tip *block) {
	w := newWorld()
	w.transactionBytes = 32
	tip = w.grow(w.genesis, 80, everyTwoSeconds)
	n = start(t, w, stages.Config{WindowHeaders: trunkWindow, UnfinalHeaders: trunkUnfinal, History: 5, AllowStaleStart: true})
	n.push(tip.at(10).after(0)...)
	n.certify(tip.at(10))
	n.pour(tip.after(10))
	n.wantHead(tip)
	return n, tip
}

// rivalsOfAShortTrunk fork at block 40.
var rivalsOfAShortTrunk = map[string]func(*world, *block) *block{
	"short": func(w *world, tip *block) *block { return w.grow(tip.at(40), 2, heavier(100)) },
	"long":  func(w *world, tip *block) *block { return w.grow(tip.at(40), 41, everyTwoSeconds) },
}

// gather supplies a rival, and keeps the state's jobs from running.
func (n *node) gather(rival *block) {
	n.stuck[machine.Apply] = true
	n.announce(rival)
	if len(n.queues[machine.Apply]) == 0 {
		n.t.Fatal("the rival is not being validated")
	}
}

// stepState lets the state's next job run, or end. All else goes on meanwhile.
func (n *node) stepState() bool {
	stuck := n.stuck
	for q := range n.stuck {
		n.stuck[q] = machine.Queue(q) != machine.Apply
	}
	for n.stuck[machine.Apply] = true; n.step(); {
	}
	n.stuck[machine.Apply] = false
	stepped := n.step()
	n.stuck = stuck
	n.pass(0)
	return stepped
}

// watchFinalized fails the test if the finalized block ever falls, or is not an ancestor of a block.
func (n *node) watchFinalized(final *block) {
	var highest uint64
	n.Listen(stages.Listener{Changed: func() {
		got := n.Finalized()
		if got.Height < highest || got.Ref() != final.at(got.Height).ref() {
			n.t.Fatalf("%s is said to be final, after block %d", got.Ref(), highest)
		}
		highest = got.Height
	}})
}

// The jobs of a deep reorg take minutes, and finality may come back in any of them.
func TestACertificateAtAnyStepOfADeepReorgIsObeyed(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for name, rivalOf := range rivalsOfAShortTrunk {
		for _, height := range []uint64{30, 42, 50, 75} {
			for steps := range 5 {
				t.Run(fmt.Sprint(name, height, "/", steps), func(t *testing.T) {
					n, tip := onShortTrunk(t)
					rival := rivalOf(n.world, tip)
					n.watchFinalized(tip.at(height))
					n.gather(rival)
					for range steps {
						n.stepState()
					}
					n.certify(tip.at(height))
					n.stuck[machine.Apply] = false
					want := tip
					if height <= 40 {
						want = rival
					}
					n.announce(want)
					n.pass(stages.GatherTime)
					n.wantChain(want, height)
					if n.Status().Counters.Damaged > 0 {
						t.Fatal("a sound disk is said to be damaged")
					}
				})
			}
		}
	}
}

func TestACertificateAmidTheValidationOfARivalEndsIt(t *testing.T) {
	t.Parallel()
	for _, height := range []uint64{45, 81} {
		n, tip := onShortTrunk(t)
		rival, armed := n.world.grow(tip.at(40), 41, everyTwoSeconds), false
		n.config.Rule = ruleFunc(func(b *chain.Block) error {
			if armed && b.Header.Ref() == rival.at(height).ref() {
				armed, n.stuck[machine.Apply] = false, true
				n.certify(tip.at(50))
				n.stuck[machine.Apply] = false
			}
			return nil
		})
		n.cutPower()
		n.watchFinalized(tip.at(50))
		n.gather(rival)
		armed, n.stuck[machine.Apply] = true, false
		n.pass(time.Minute)
		n.wantChain(tip, 50)
		if counters := n.Status().Counters; counters.Damaged > 0 || counters.Reorgs > 0 {
			t.Fatalf("%+v", counters)
		}
	}
}

func TestAPowerCutAtAnyStepOfADeepReorgLosesNothing(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for name, rivalOf := range rivalsOfAShortTrunk {
		for steps := range 12 {
			t.Run(fmt.Sprint(name, steps), func(t *testing.T) {
				n, tip := onShortTrunk(t)
				rival := rivalOf(n.world, tip)
				n.gather(rival)
				n.stuck[machine.Apply] = false
				for range steps {
					n.step()
				}
				n.cutPower()
				n.announce(rival)
				n.wantChain(rival, 10)
			})
		}
	}
}

func TestADeepReorgOnADamagedTrunkTakesNoAnswersBack(t *testing.T) {
	t.Parallel()
	n, tip := onShortTrunk(t)
	n.spoil("blocks", tip.at(20).Header.Encode())
	n.firstHeader, n.firstBlock = 40, 40
	rival := n.world.grow(tip.at(40), 41, everyTwoSeconds)
	n.OfferHeaders(rival.Header)
	for range 30 {
		for i := 0; i < 100 && n.serveSome(); i++ {
			n.pass(0)
		}
		n.pass(time.Second)
		if s := n.Status(); s.Mode == stages.Live && tip.Header.Beats(s.Head) {
			t.Fatalf("it answers at block %d", s.Head.Height)
		}
	}
	if h, err := n.View().Header(stages.Selector{Height: new(uint64(20))}); err == nil && h.Ref() != tip.at(20).ref() { // the reorg need not have read it
		t.Fatalf("block 20 is said to be %s", h.Ref())
	}
	n.firstHeader, n.firstBlock = 0, 0
	for range 3 {
		n.announce(rival)
	}
	n.wantChain(rival, 10)
}

func TestCertificatesThatConflictInTheTrunkHaltTheNodeThoughOneChainIsWithheld(t *testing.T) {
	t.Parallel()
	n, tip := onShortTrunk(t)
	n.OfferCertificate(n.world.grow(tip.at(20), 5).certificate())
	n.OfferCertificate(tip.at(50).certificate())
	n.pass(time.Minute)
	n.wantMode(stages.Halted)
}

func TestACertificateAboveTheTrunkCostsNoRefusal(t *testing.T) {
	t.Parallel()
	for _, height := range []uint64{60, 70} {
		n, tip := onShortTrunk(t)
		n.Listen(stages.Listener{Changed: func() { n.wantMode(stages.Live) }})
		n.certify(tip.at(height))
		n.wantChain(tip, height)
	}
}

func TestASignersBlockOnATrunkThatIsRuledOutIsRuledOut(t *testing.T) {
	t.Parallel()
	n, tip := onShortTrunk(t)
	final := n.world.grow(tip.at(20), 5)
	n.OfferCertificate(final.certificate())
	n.pass(time.Second)
	if !n.RulesOut(n.world.grow(tip, 1).Header) || n.WantsSegment(tip.ref(), 1) || n.RulesOut(n.world.grow(final, 1).Header) {
		t.Fatal("the wrong chain is ruled out")
	}
}

// The certificate is below the rival's tip, and is linked past the rival's root while the search runs.
func TestACertificateInsideARivalThatIsBeingRecoveredIsObeyed(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for steps := range 5 {
		for links := range 12 {
			n, tip := onShortTrunk(t)
			rival := n.world.grow(tip.at(50), 6, heavier(100))
			n.watchFinalized(tip.at(53))
			n.gather(rival)
			for range steps {
				n.stepState()
			}
			n.OfferCertificate(tip.at(53).certificate())
			for range 2 * links {
				n.step()
			}
			n.stuck[machine.Apply] = false
			n.announce(tip)
			n.pass(stages.GatherTime)
			n.wantChain(tip, 53)
		}
	}
}

// The branch that has lost reaches beyond the window, and there is no trunk any more.
func TestAChainThatWinsBeyondALostBranchIsFollowedThoughAHeavierIsWithheld(t *testing.T) {
	t.Parallel()
	n, tip := onShortTrunk(t)
	short := n.world.grow(tip.at(12), 1, heavier(100))
	n.announce(short)
	n.cutPower()
	n.wantChain(short, 10)
	withheld := n.world.grow(tip.at(60), 2, heavier(1000))
	delete(n.world.blocks, withheld.parent.ref())
	n.OfferHeaders(withheld.Header)
	winner := n.world.grow(n.world.grow(tip.at(70), 1), 1, heavier(200))
	for end := n.env.Now().Add(10 * time.Minute); n.Head().Ref() != winner.ref() && n.env.Now().Before(end); {
		n.announce(winner)
	}
	n.wantHead(winner)
}

// The rebuild cannot get past a lost block, and so follows the lighter chain until the root has passed the former head.
func TestARebuildWaitsForAFormerHeadThatHasLeftTheTree(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for _, certified := range []uint64{0, 391, 395} {
		n, tip := onTrunkKeeping(t, 0)
		short := n.world.grow(n.world.grow(tip.at(390), 2), 1, heavier(100))
		n.announce(short)
		n.wantHead(short)
		tip = n.world.grow(tip, 40, everyTwoSeconds)
		n.pour(tip.after(400))
		n.withheld[short.at(392).ref()] = true
		n.spoil("blocks", short.at(392).Diff.Bytes())
		flush(n)
		n.stuck[machine.Apply] = true
		next := n.world.grow(short, 1) // is saved as the tip, and never becomes the head
		n.push(next)
		for _, value := range short.state {
			n.spoil("state", value)
		}
		n.stuck[machine.Apply] = false
		for range 8 {
			n.announce(tip)
		}
		n.pass(time.Minute)
		n.wantHead(tip)
		n.wantMode(stages.Syncing)
		want := next
		if certified > 0 {
			want = tip
			n.certify(tip.at(certified))
		} else {
			clear(n.withheld)
		}
		for range 8 {
			n.announce(want)
		}
		n.wantHead(want)
		n.wantMode(stages.Live)
	}
}

// Replay follows the long chain, past the fork of the former head, and ends below a block that nobody has.
func TestAStartRegainsItsHeadThoughABetterHeaderIsWithheld(t *testing.T) {
	t.Parallel()
	w := newWorld()
	w.transactionBytes = 32
	tip := w.grow(w.grow(w.genesis, 60), 50, heavier(2))
	n := start(t, w, stages.Config{WindowHeaders: trunkWindow, UnfinalHeaders: 8, AllowStaleStart: true})
	n.pour(tip.after(0))
	former := w.grow(w.grow(tip.at(60), 90), 1, heavier(500))
	n.announce(former)
	n.wantHead(former)
	withheld := w.grow(tip, 1, heavier(1000))
	n.withheld[withheld.ref()] = true
	n.OfferHeaders(withheld.Header)
	n.stop()
	if err := n.fs.RemoveAll("state"); err != nil {
		t.Fatal(err)
	}
	n.mustBoot()
	n.wantHead(former)
}

// The state is then far above every block that is left, and there is no saved tip.
func TestAPowerCutBeforeATrunkThatIsRuledOutIsUnwoundShowsNoLoss(t *testing.T) {
	t.Parallel()
	for _, height := range []int{201, 450} {
		n, tip := onTrunk(t)
		flush(n)
		final := n.world.grow(tip.at(50), 150, signedAt(-time.Hour))
		n.stuck[machine.Apply], n.firstBlock = true, 1000
		n.certify(final)
		final = n.world.grow(final, height-200, signedAt(-time.Hour))
		n.certify(final) // which saves the tip again
		n.firstBlock = 0
		n.cutPower()
		for range 3 {
			n.announce(final)
		}
		n.wantMode(stages.Live)
	}
}

// The page has been validated and folded again when a submitted block has it read once more.
func TestAHeaderThatIsFoundLostAtAnyStepOfADeepReorgIsFetchedAgain(t *testing.T) {
	t.Parallel()
	for steps := range 16 {
		n, tip := onShortTrunk(t)
		rival := n.world.grow(tip.at(20), 61, everyTwoSeconds)
		n.gather(rival)
		for range steps {
			n.stepState()
		}
		n.spoil("blocks", rival.at(28).Header.Encode())
		n.submitBlocks(n.world.grow(tip.at(26), 1))
		n.pass(time.Second)
		n.stuck[machine.Apply] = false
		n.pass(time.Second)
		for range 3 {
			n.announce(rival)
			_, _ = n.View().Header(stages.Selector{Height: new(uint64(28))}) // if the page was in memory, this finds the loss
		}
		n.wantChain(rival, 10)
	}
}
