package stages_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/wire"
)

const (
	trunkWindow, trunkUnfinal = 16, 20
	// trunkMemory is the tree's limit and the pages that are in use. It leaves out the last header of each page,
	// and the pages that await a commit (stage.WindowSlack). trunkTotal counts those too.
	trunkMemory = trunkUnfinal + 5*trunkWindow
	trunkTotal  = 152
)

func (n *node) isFoldable(block chain.Ref) bool {
	return block.Height%(trunkWindow/2) != 0 && !n.PageAwaitsCommit(block.Height)
}

func (n *node) watchTrunkMemory() {
	n.watchMemoryOf(trunkMemory, n.isFoldable)
	n.watchMemory(trunkTotal)
}

// onTrunk is a node at block 400, with 10 final and about 20 headers in memory.
func onTrunk(t *testing.T) (n *node, tip *block) { return onTrunkKeeping(t, 5) }

func onTrunkKeeping(t *testing.T, history uint64) (n *node, tip *block) {
	w := newWorld()
	w.transactionBytes = 32
	tip = w.grow(w.genesis, 400, everyTwoSeconds)
	n = start(t, w, stages.Config{WindowHeaders: trunkWindow, UnfinalHeaders: trunkUnfinal, History: history, AllowStaleStart: true})
	n.push(tip.at(10).after(0)...)
	n.certify(tip.at(10))
	n.watchTrunkMemory()
	n.pour(tip.after(10))
	n.wantHead(tip)
	return n, tip
}

// pour is push for many blocks, which it hands over several at a time.
func (n *node) pour(blocks []*block) {
	for some := range slices.Chunk(blocks, 16) {
		for _, b := range some {
			if _, err := n.OfferBlock(b.Block); err != nil {
				n.t.Fatal(err)
			}
		}
		n.pass(0)
	}
}

func (n *node) cutPowerOnTrunk() {
	n.t.Helper()
	n.cutPower()
	n.watchTrunkMemory()
}

// wantChain reads a chain from its finalized block up, as clients and peers do.
func (n *node) wantChain(tip *block, final uint64) {
	n.t.Helper()
	n.wantHead(tip)
	n.wantMode(stages.Live)
	if got := n.Finalized(); got.Ref() != tip.at(final).ref() {
		n.t.Fatalf("the finalized block is %s, not %s", got.Ref(), tip.at(final).ref())
	}
	for _, b := range tip.after(final - 1) {
		hash := b.Header.Hash()
		for _, at := range []stages.Selector{{Height: &b.Header.Height}, {Hash: &hash}} {
			keys := allKeys[b.Header.Height%12*2:][:2]
			answer, err := n.View().State(at, keys, b.Header.Height%32 == 0)
			if err != nil || answer.Header.Ref() != b.ref() {
				n.t.Fatalf("a query at %s: %v", b.ref(), err)
			}
			for i, key := range keys {
				if !bytes.Equal(answer.Values[i], b.state[string(key)]) {
					n.t.Fatalf("%s at %s is %q", key, b.ref(), answer.Values[i])
				}
			}
		}
	}
	n.wantBlocks(tip, final+1, tip.Header.Height)
	var served []*chain.Header
	for first := final + 1; first <= tip.Header.Height; first += 50 {
		n.ReadHeaders(tip.ref(), first, 50, func(headers []*chain.Header) { served = append(served, headers...) })
		n.pass(0)
	}
	if !slices.EqualFunc(served, tip.after(final), func(h *chain.Header, b *block) bool { return h.Ref() == b.ref() }) {
		n.t.Fatalf("it serves %d headers of %d", len(served), tip.Header.Height-final)
	}
}

func TestEveryHeightOfAFoldedChainIsAnsweredAndServed(t *testing.T) {
	t.Parallel()
	n, tip := onTrunk(t)
	n.wantChain(tip, 10)
	if at, chunk := n.chunk(100, proof.Prefix{}); at != tip.at(100).ref() || chunk == nil {
		t.Fatalf("a chunk is of %s", at)
	}
	for _, flushed := range []bool{false, true} {
		n.cutPowerOnTrunk()
		n.wantChain(tip, 10)
		if applied := n.Status().Counters.BlocksApplied; flushed && applied > 0 {
			t.Fatalf("a start applied %d blocks again", applied)
		}
		flush(n)
	}
}

func TestTheHeadersInMemoryDoNotGrowWithTheStall(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, tip := onTrunk(t)
	tip = n.world.grow(tip, 1000, everyTwoSeconds)
	n.pour(tip.after(400))
	n.certify(tip.at(1300))
	n.wantChain(tip, 1300)
}

func TestFinalityMovesUpThroughAFoldedChainWithoutAnyPeer(t *testing.T) {
	t.Parallel()
	n, tip := onTrunk(t)
	for _, height := range []uint64{11, 100, 379, 380, 395} {
		n.OfferCertificate(tip.at(height).certificate())
		if gaps := n.MissingHeaders(); len(gaps) > 0 {
			t.Fatalf("it asks for %v", gaps)
		}
		n.pass(2 * time.Second)
		n.wantChain(tip, height)
	}
	n.cutPowerOnTrunk()
	n.wantChain(tip, 395)
}

func TestAReorgThatForksInAFoldedChainIsFollowedAndCanFlipBack(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for _, fork := range []uint64{10, 11, 200, 379} {
		n, tip := onTrunk(t)
		rival := n.world.grow(tip.at(fork), int(405-fork), everyTwoSeconds)
		n.announce(rival)
		n.wantChain(rival, 10)
		if !slices.ContainsFunc(n.changes, func(c stages.HeadChange) bool { return c.Unlisted }) {
			t.Fatal("listeners were not told")
		}
		n.cutPowerOnTrunk()
		n.wantChain(rival, 10)
		tip = n.world.grow(tip, 10, everyTwoSeconds)
		n.announce(tip) // the peer fails the test if it is asked for a saved block
		n.wantChain(tip, 10)
	}
}

func TestAShortHeavyRivalOfAFoldedChainWins(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, tip := onTrunk(t)
	rival := n.world.grow(tip.at(50), 2, heavier(200))
	n.OfferHeaders(rival.Header)
	if heaviest := n.Status().Heaviest; heaviest.Ref() != rival.ref() { // a signer must not build on the head now
		t.Fatalf("the heaviest header is said to be %s", heaviest.Ref())
	}
	n.announce(rival)
	n.wantChain(rival, 10)
	n.cutPower() // headers near the head have more room than trunkMemory
	n.wantChain(rival, 10)
	tip = n.world.grow(tip, 100)
	n.announce(tip)
	n.wantChain(tip, 10)
}

func TestARivalThatWinsOnlyFarAboveTheHeadIsFollowed(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, tip := onTrunk(t)
	tip = n.world.grow(tip, 1, heavier(300))
	n.push(tip)
	n.cutPower() // headers near the head have more room than trunkMemory
	rival := n.world.grow(tip.at(100), 610)
	n.announce(rival)
	n.wantChain(rival, 10)
}

func TestARivalOfAFoldedChainThatCannotStandNeverTakesTheHead(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for name, rivalOf := range map[string]func(*node, *block) *block{
		"a wrong root":   func(n *node, tip *block) *block { return n.world.grow(n.world.grow(tip.at(99), 1, wrongRoot), 310) },
		"below finality": func(n *node, tip *block) *block { return n.world.grow(tip.at(9), 400) },
		"no weight is added": func(n *node, tip *block) *block {
			return n.world.grow(n.world.grow(tip.at(99), 1, func(f *chain.Fields) { f.Weight-- }), 310)
		},
		"a withheld block": func(n *node, tip *block) *block {
			rival := n.world.grow(tip.at(99), 310)
			n.withheld[rival.at(150).ref()] = true
			return rival
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, tip := onTrunk(t)
			changes := len(n.changes)
			n.announce(rivalOf(n, tip))
			n.pass(11 * time.Second)
			n.wantChain(tip, 10)
			if len(n.changes) != changes {
				t.Fatalf("the head moved: %v", n.changes[changes:])
			}
			lighter := n.world.grow(tip.at(300), 102)
			for end := n.env.Now().Add(10 * time.Minute); n.Head().Ref() != lighter.ref() && n.env.Now().Before(end); {
				n.announce(lighter)
			}
			n.pass(11 * time.Second)
			n.wantChain(lighter, 10)
		})
	}
}

func TestQueriesAreRefusedWhileARivalOfAFoldedChainKeepsComing(t *testing.T) {
	t.Parallel()
	n, tip := onTrunk(t)
	rival := n.world.grow(tip.at(100), 305, everyTwoSeconds)
	n.firstBlock = 1000
	n.announce(rival)
	n.pass(11 * time.Second)
	n.wantMode(stages.Live)
	n.push(rival.at(101))
	n.pass(9 * time.Second)
	n.wantMode(stages.Syncing)
	n.pass(2 * time.Second)
	n.wantMode(stages.Live)
}

func TestACertificateThatRulesOutAFoldedChainEndsItsAnswersAtOnce(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for _, height := range []uint64{51, 200, 380, 381, 450} {
		for _, restart := range []bool{false, true} {
			n, tip := onTrunk(t)
			flush(n)
			final := n.world.grow(tip.at(50), int(height-50))
			n.OfferCertificate(final.certificate())
			if n.Status().Mode == stages.Live {
				t.Fatal("it still answers")
			}
			n.pass(time.Minute)
			if restart {
				n.cutPowerOnTrunk()
			}
			if n.Status().Mode == stages.Live {
				t.Fatal("it answers again")
			}
			light := n.world.grow(final, 3)
			n.announce(light)
			n.pass(stages.GatherTime)
			n.announce(light)
			n.wantChain(light, height)
			n.cutPowerOnTrunk()
			n.wantChain(light, height)
		}
	}
}

func TestALostStateIsBuiltAgainAlongTheHeavierOfTwoFoldedChains(t *testing.T) {
	t.Parallel()
	n, tip := onTrunkKeeping(t, 0)
	rival := n.world.grow(n.world.grow(tip.at(50), 340), 1, heavier(100))
	n.announce(rival)
	n.wantHead(rival)
	n.stop()
	if err := n.fs.RemoveAll("state"); err != nil {
		t.Fatal(err)
	}
	n.mustBoot()
	n.wantChain(rival, 10)
}

func TestDamageInAFoldedChainIsRepairedAndMakesNothingFinal(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, tip := onTrunk(t)
	n.spoil("blocks", tip.at(60).Header.Encode())
	n.spoil("blocks", tip.at(100).Diff.Bytes())
	n.spoil("blocks", tip.at(140).Body.Bytes())
	n.sound = func(b *block) bool { return b != tip.at(60) && b != tip.at(100) && b != tip.at(140) }
	for _, height := range []uint64{60, 100} {
		if _, err := n.View().Block(stages.Selector{Height: &height}); err == nil {
			t.Fatal("it read a damaged block")
		}
		n.pass(2 * time.Minute)
		n.announce(tip)
	}
	n.ReadPayloads([]wire.Want{{Block: tip.at(140).ref(), Body: true}}, 0, func([]*chain.Body, []*chain.Diff) {})
	n.announce(tip)
	n.wantChain(tip, 10)
	rival := n.world.grow(tip.at(30), 375)
	n.announce(rival)
	n.certify(rival.at(390))
	n.wantBlocks(rival, 401, 405)
	height := uint64(60)
	if entries, _ := n.store.Entries(height, height); len(entries) != 1 || entries[0].Header.Ref() != rival.at(height).ref() {
		t.Fatal(entries)
	}
}

func TestASignerCanSubmitARivalOfAFoldedChain(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, tip := onTrunk(t)
	rival := n.world.grow(tip.at(100), 301)
	for _, b := range rival.after(100) {
		receipt := n.submitBlocks(b)
		n.pass(time.Second)
		if fate, err := receipt.Fate(); fate != stages.Saved {
			t.Fatalf("block %s: %v, %v", b.ref(), fate, err)
		}
	}
	n.wantChain(rival, 10)
}

func TestAStateThatIsDamagedOnAFoldedChainIsBuiltAgainOnTheChainThatFinalityAllows(t *testing.T) {
	t.Parallel()
	for _, ruledOut := range []bool{false, true} {
		n, tip := onTrunkKeeping(t, 0)
		n.spoilState(tip)
		next, final := n.world.grow(tip, 1), uint64(10)
		if ruledOut {
			next, final = n.world.grow(tip.at(370), 3), 373
			n.OfferCertificate(next.certificate())
		}
		for range 4 {
			n.announce(next)
		}
		n.wantChain(next, final)
	}
}

func TestAStateThatIsDamagedOnAFoldedChainCanBeFetchedAtTheFinalizedBlock(t *testing.T) {
	t.Parallel()
	n, from, tip := pruned(t, 10)
	n.stop()
	keys := n.spoilValues(tip, 1)
	n.fs, n.config.UnfinalHeaders = nearlyFull{n.fs}, 3
	n.mustBoot()
	n.wantRefused(keys)
	n.certify(tip.at(35))
	n.supply(from, tip, 20*time.Second)
	n.wantState(tip)
}

// Only a few thousand headers below the head are kept in a crowd, which anyone can make of old ones.
func TestARivalOfAFoldedChainIsFollowedThoughTheTreeHasNoRoomForIt(t *testing.T) {
	testmark.Long(t)
	w := newWorld()
	w.transactionBytes = 32
	tip := w.grow(w.genesis, 4400)
	n := start(t, w, stages.Config{WindowHeaders: trunkWindow, UnfinalHeaders: 4300})
	n.pour(tip.after(0))
	rival := w.grow(tip.at(50), 4351)
	for range 8 {
		n.OfferHeaders(rival.Header)
		for i := 0; i < 20_000 && n.serveSome(); i++ {
			n.pass(0)
		}
		n.pass(time.Second)
	}
	n.wantHead(rival)
}

// holedRival signs a rival from block 330 up to 360 that wins from 333 on. Tests withhold 334.
func (n *node) holedRival(tip *block) (winner, top *block) {
	winner = n.world.grow(n.world.grow(tip.at(330), 2), 1, heavier(1000))
	return winner, n.world.grow(winner, 27)
}

// submitSlowly lets the node come to rest after each block.
func (n *node) submitSlowly(blocks ...*block) {
	n.t.Helper()
	for _, b := range blocks {
		n.submitBlocks(b)
		n.pass(time.Millisecond)
	}
}

func TestBlocksAboveAHoleDoNotDelayTheWholePartOfARival(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for name, order := range map[string]func([]*block) []*block{
		"upwards":   func(above []*block) []*block { return above },
		"downwards": func(above []*block) []*block { slices.Reverse(above); return above },
		"with more holes": func(above []*block) []*block {
			return slices.DeleteFunc(above, func(b *block) bool { return b.Header.Height%2 == 0 })
		},
	} {
		for suffix, restart := range map[string]bool{"": false, " and a power cut": true} {
			t.Run(name+suffix, func(t *testing.T) {
				t.Parallel()
				n, tip := onTrunk(t)
				winner, top := n.holedRival(tip)
				n.submitSlowly(winner.after(331)...)
				n.submitSlowly(order(top.after(334))...)
				if restart {
					n.pass(time.Second)
					n.cutPower()
				}
				n.pass(15 * time.Second)
				n.submitBlocks(winner.at(331))
				n.pass(time.Second)
				n.wantHead(winner)
			})
		}
	}
}

func TestAWholeRivalIsFoundAmongMoreFragmentsThanAreRemembered(t *testing.T) {
	testmark.Long(t)
	t.Parallel()
	n, tip := onTrunk(t)
	n.cutPower() // they all wait in memory for one commit
	var fragments []*block
	for i := range uint64(1100) {
		fragments = append(fragments, n.world.grow(n.world.grow(tip.at(20+i%25), 1), 1, heavier(2000)))
	}
	rival := n.heavyChild(tip)
	n.submitBlocks(fragments[16:]...)
	n.pass(time.Second)
	n.wantInMemory(trunkMemory, n.isFoldable)
	n.wantInMemory(trunkTotal, func(chain.Ref) bool { return true })
	n.submitBlocks(rival)
	n.submitBlocks(fragments[:16]...)
	n.pass(time.Second)
	n.submitBlocks(rival.at(51))
	n.pass(time.Second)
	n.wantHead(rival)
}

func TestARivalThatEndsNearTheHeadDoesNotWaitForAWithheldOne(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, tip := onTrunk(t)
	for i := range uint64(3) {
		n.submitBlocks(n.world.grow(n.world.grow(tip.at(100+i), 1), 1, heavier(2000)))
	}
	rival := n.world.grow(n.world.grow(tip.at(350), 45), 1, heavier(1000))
	n.submitBlocks(rival.at(380).after(350)...)
	n.pass(10 * time.Minute)
	n.pour(rival.after(380))
	n.pass(11 * time.Second)
	n.wantHead(rival)
}

func TestTheWholePartOfARivalIsFollowedThoughPeersWithholdTheRest(t *testing.T) {
	t.Parallel()
	n, tip := onTrunk(t)
	winner, top := n.holedRival(tip)
	for _, b := range slices.Backward(top.after(329)) {
		n.OfferHeaders(b.Header)
		n.pass(time.Millisecond)
	}
	for _, b := range winner.after(330) {
		if _, err := n.OfferPayload(b.Header, b.Body, b.Diff); err != nil {
			t.Fatal(err)
		}
		n.pass(time.Second)
	}
	n.pass(21 * time.Second)
	n.wantHead(winner)
}

// submitBlocks hands over blocks as the node's signer does, and returns the receipt of the last.
func (n *node) submitBlocks(blocks ...*block) (receipt stages.Receipt) {
	n.t.Helper()
	for _, b := range blocks {
		var err error
		if receipt, err = n.Submit(b.Block); err == nil {
			_, err = receipt.Fate()
		}
		if err != nil {
			n.t.Fatal(err)
		}
	}
	return receipt
}

// heavyChild signs a rival of one block at 51, and a child of it that outweighs the trunk.
func (n *node) heavyChild(tip *block) *block {
	return n.world.grow(n.world.grow(tip.at(50), 1), 1, heavier(1000))
}

func TestARestartForgetsNoSavedRivalOfAFoldedChain(t *testing.T) {
	t.Parallel()
	n, tip := onTrunk(t)
	rival := n.heavyChild(tip)
	n.submitBlocks(rival)
	n.pass(time.Second)
	n.cutPower()
	n.pass(time.Second)
	if heaviest := n.Status().Heaviest; heaviest.Ref() != rival.ref() {
		t.Errorf("the heaviest header is said to be %s", heaviest.Ref())
	}
	n.submitBlocks(rival.at(51))
	n.pass(time.Second)
	n.wantChain(rival, 10)
}

func TestASavedRivalOfAFoldedChainWinsOnceTheHeadThatBeatItIsRuledOut(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, tip := onTrunk(t)
	heavy := n.world.grow(tip.at(60), 1, heavier(5000))
	lost := n.world.grow(heavy, 339)
	n.announce(lost)
	n.wantHead(lost)
	first := n.world.grow(tip.at(70), 1)
	rival := n.world.grow(first, 1, heavier(1000))
	n.submitBlocks(first, rival)
	n.pass(time.Second)
	n.OfferCertificate(tip.at(65).certificate())
	n.pass(time.Minute)
	n.wantChain(rival, 65)
}

func TestASavedRivalIsNotForgottenWhenItsPageIsFolded(t *testing.T) {
	t.Parallel()
	n, tip := onTrunk(t)
	rival := n.world.grow(n.world.grow(tip.at(390), 1), 1, heavier(1000))
	if _, err := n.OfferBlock(rival.Block); err != nil {
		t.Fatal(err)
	}
	for _, b := range n.world.grow(tip, 60).after(400) {
		n.pour([]*block{b})
	}
	n.pass(time.Minute)
	n.submitBlocks(rival.at(391))
	n.pass(time.Second)
	n.wantChain(rival, 10)
}

func TestAWholeRivalOfAFoldedChainSoonHasItsTurnBesideWithheldOnes(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, tip := onTrunk(t)
	for i := range uint64(3) {
		n.submitBlocks(n.world.grow(n.world.grow(tip.at(100+i), 1), 1, heavier(2000)))
	}
	rival := n.heavyChild(tip)
	n.submitBlocks(rival)
	n.pass(time.Hour)
	n.submitBlocks(n.world.grow(tip.at(200), 1), rival.at(51))
	n.pass(45 * time.Second)
	n.wantHead(rival)
}

func TestAParentThatIsSubmittedAtAnyStepOfFetchingARivalIsFound(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for steps := range 16 {
		for _, headerIsKnown := range []bool{false, true} {
			t.Run(fmt.Sprint(steps, headerIsKnown), func(t *testing.T) {
				t.Parallel()
				n, tip := onTrunk(t)
				rival := n.heavyChild(tip)
				n.submitBlocks(rival)
				if headerIsKnown {
					n.pass(time.Second)
					n.OfferHeaders(rival.at(51).Header)
				}
				for range steps {
					n.step()
				}
				n.submitBlocks(rival.at(51))
				n.pass(time.Second)
				n.wantHead(rival)
			})
		}
	}
}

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

func TestADeepReorgOnADamagedFoldedChainTakesNoAnswersBack(t *testing.T) {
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

func TestCertificatesThatConflictInAFoldedChainHaltTheNodeThoughOneChainIsWithheld(t *testing.T) {
	t.Parallel()
	n, tip := onShortTrunk(t)
	n.OfferCertificate(n.world.grow(tip.at(20), 5).certificate())
	n.OfferCertificate(tip.at(50).certificate())
	n.pass(time.Minute)
	n.wantMode(stages.Halted)
}

func TestACertificateNearTheHeadOfAFoldedChainCostsNoRefusal(t *testing.T) {
	t.Parallel()
	for _, height := range []uint64{60, 70} {
		n, tip := onShortTrunk(t)
		n.Listen(stages.Listener{Changed: func() { n.wantMode(stages.Live) }})
		n.certify(tip.at(height))
		n.wantChain(tip, height)
	}
}

func TestASignersBlockOnAFoldedChainThatIsRuledOutIsRuledOut(t *testing.T) {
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
func TestAPowerCutBeforeAFoldedChainThatIsRuledOutIsUnwoundShowsNoLoss(t *testing.T) {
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
