package stages_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/wire"
)

const (
	trunkWindow, trunkUnfinal = 16, 20
	// trunkMemory is the tree's limit and the pages that are in use. It leaves out the last header of each page, which always stays.
	trunkMemory = trunkUnfinal + 5*trunkWindow
)

func isFoldable(block chain.Ref) bool { return block.Height%(trunkWindow/2) != 0 }

// onTrunk is a node at block 400, with 10 final and about 20 headers in memory.
func onTrunk(t *testing.T) (n *node, tip *block) { return onTrunkKeeping(t, 5) }

func onTrunkKeeping(t *testing.T, history uint64) (n *node, tip *block) {
	w := newWorld()
	w.transactionBytes = 32
	tip = w.grow(w.genesis, 400, everyTwoSeconds)
	n = start(t, w, stages.Config{WindowHeaders: trunkWindow, UnfinalHeaders: trunkUnfinal, History: history, AllowStaleStart: true})
	n.push(tip.at(10).after(0)...)
	n.certify(tip.at(10))
	n.watchMemoryOf(trunkMemory, isFoldable)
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
	n.watchMemoryOf(trunkMemory, isFoldable)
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

func TestEveryHeightOfATrunkIsAnsweredAndServed(t *testing.T) {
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

func TestFinalityMovesUpThroughATrunkWithoutAnyPeer(t *testing.T) {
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

func TestAReorgThatForksInTheTrunkIsFollowedAndCanFlipBack(t *testing.T) {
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

func TestAShortHeavyRivalOfTheTrunkWins(t *testing.T) {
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

func TestARivalOfTheTrunkThatCannotStandNeverTakesTheHead(t *testing.T) {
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

func TestQueriesAreRefusedWhileARivalOfTheTrunkKeepsComing(t *testing.T) {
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

func TestACertificateThatRulesOutTheTrunkEndsItsAnswersAtOnce(t *testing.T) {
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

func TestALostStateIsBuiltAgainAlongTheHeavierOfTwoTrunks(t *testing.T) {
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

func TestDamageInATrunkIsRepairedAndMakesNothingFinal(t *testing.T) {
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

func TestASignerCanSubmitARivalOfTheTrunk(t *testing.T) {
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

func TestAStateThatIsDamagedOnATrunkIsBuiltAgainOnTheChainThatFinalityAllows(t *testing.T) {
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

func TestAStateThatIsDamagedOnATrunkCanBeFetchedAtTheFinalizedBlock(t *testing.T) {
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
func TestARivalOfTheTrunkIsFollowedThoughTheTreeHasNoRoomForIt(t *testing.T) {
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
