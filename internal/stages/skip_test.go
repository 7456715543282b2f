package stages_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/ops/offline"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/wire"
)

// returning is a node that stopped at block 20, with 15 final, and comes back with
// a checkpoint at 70 to a peer that has pruned all below that.
func returning(t *testing.T, config stages.Config, peerHasHeaders bool) (n, from *node, tip *block) {
	n = newNode(t, newWorld(), vfs.NewCrashableMem(), config)
	from, tip = n.leaveAndReturn(peerHasHeaders)
	return n, from, tip
}

// leaveAndReturn is returning for a node that has yet to start.
func (n *node) leaveAndReturn(peerHasHeaders bool) (from *node, tip *block) {
	w := n.world
	tip = w.grow(w.genesis, 90, everyTwoSeconds)
	n.mustBoot()
	n.announce(tip.at(20))
	n.certify(tip.at(15))
	n.stop()
	n.config.Checkpoint, n.firstBlock = tip.at(70).ref(), 70
	if !peerHasHeaders {
		n.firstHeader = 70
	}
	n.mustBoot()
	return source(n.t, w, tip), tip
}

// sync serves a node all that it asks for, for about so long.
func (n *node) sync(from *node, tip *block, d time.Duration) {
	for end := n.env.Now().Add(d); n.env.Now().Before(end); {
		n.announce(tip)
		n.serveChunk(from)
	}
}

func (n *node) wantHeld(want ...wire.Span) {
	n.t.Helper()
	if _, blocks := n.Held(); !slices.Equal(blocks, want) {
		n.t.Fatalf("the node claims blocks %v, not %v", blocks, want)
	}
}

func (n *node) wantBlocks(tip *block, first, last uint64) {
	n.t.Helper()
	for _, want := range tip.at(last).after(first - 1) {
		b, err := n.View().Block(stages.Selector{Height: &want.Header.Height})
		if err != nil || b.Header.Ref() != want.ref() {
			n.t.Fatalf("block %s: %v", want.ref(), err)
		}
	}
}

func TestAReturningNodeSkipsToItsCheckpointAndFillsTheGapWhenItCan(t *testing.T) {
	for _, peerHasHeaders := range []bool{true, false} {
		t.Run(fmt.Sprint("peer has headers ", peerHasHeaders), func(t *testing.T) {
			n := newNode(t, newWorld(), vfs.NewCrashableMem(), stages.Config{WindowHeaders: 12})
			from, tip := n.leaveAndReturn(peerHasHeaders)
			n.certify(tip.at(80))
			n.sync(from, tip, 20*time.Second)
			if _, missing := n.MissingState(); len(missing) > 0 || n.Head().Height != 20 {
				t.Fatal("it gave its peers less than 30 s")
			}
			n.sync(from, tip, time.Minute)
			for _, restarted := range []bool{false, true} {
				if restarted {
					tip = n.pushNew(tip)
				}
				n.wantHead(tip)
				n.wantMode(stages.Live)
				n.wantBlocks(tip, 1, 15)
				if _, blocks := n.Held(); n.Status().Base != tip.at(80).ref() || blocks[0].First != 1 || blocks[0].Last > 20 {
					t.Fatal(n.Status().Base, blocks)
				}
				n.cutPower()
			}
			n.firstBlock, n.firstHeader = 0, 0
			n.sync(from, tip, 2*time.Minute)
			n.wantHeld(wire.Span{First: 1, Last: 91})
			n.wantBlocks(tip, 1, 91)
			if headers, _ := n.Held(); headers.First != 1 || n.Status().Counters.Damaged > 0 {
				t.Fatal(headers, n.Status().Counters)
			}
		})
	}
}

func TestANodeWhoseNextBlockKeepsComingDoesNotSkip(t *testing.T) {
	n, _, tip := returning(t, stages.Config{}, true)
	n.certify(tip.at(80))
	for _, b := range tip.at(69).after(20) {
		n.pass(25 * time.Second)
		n.push(b)
	}
	n.announce(tip)
	n.pass(stages.GatherTime)
	n.wantHead(tip)
	if base := n.Status().Base; base.Height != 0 {
		t.Fatal(base)
	}
}

func TestANodeWithoutACheckpointDoesNotSkip(t *testing.T) {
	n, from, tip := returning(t, stages.Config{}, true)
	n.stop()
	n.config.Checkpoint = chain.Ref{}
	n.mustBoot()
	n.certify(tip.at(80))
	n.sync(from, tip, 5*time.Minute)
	n.wantHead(tip.at(20))
}

func TestTheOldStateIsKeptUntilTheNewRootIsChecked(t *testing.T) {
	for _, peerHasHeaders := range []bool{true, false} {
		n, from, tip := returning(t, stages.Config{}, peerHasHeaders)
		n.certify(tip.at(80))
		n.pass(31 * time.Second)
		n.serveChunk(from)
		flush(n)
		if status := n.Status(); status.SnapshotShare == 0 || status.Head.Height != 20 || status.Saved.Diffs != 20 {
			t.Fatalf("%+v", status)
		}
		n.wantMode(stages.Syncing)
		n.config.Checkpoint, n.firstBlock, n.firstHeader = chain.Ref{}, 0, 0
		n.cutPower()
		if n.Status().Counters.BlocksApplied > 0 {
			t.Fatal("the old state had to be built again")
		}
		n.announce(tip)
		n.wantHead(tip)
		if _, err := n.fs.Stat("state/incoming"); err == nil || n.Status().Base.Height != 0 {
			t.Fatal("the snapshot was not given up")
		}
	}
}

func TestAPowerCutAnywhereInASkipLosesNothing(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for _, peerHasHeaders := range []bool{true, false} {
		first, from, tip := returning(t, stages.Config{}, peerHasHeaders)
		finish := func(n *node) {
			n.certify(tip.at(80))
			n.sync(from, tip, 80*time.Second)
			n.wantHead(tip)
			n.wantBlocks(tip, 1, 15)
		}
		var cuts []cut
		first.stop()
		cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
		first.mustBoot()
		finish(first)
		for _, c := range cuts {
			n := newNode(t, first.world, c.fs, first.config)
			n.promises, n.firstBlock, n.firstHeader = c.promises, first.firstBlock, first.firstHeader
			n.mustBoot()
			finish(n)
		}
	}
}

func TestASnapshotThatWasStoppedForTooLongIsBegunAgain(t *testing.T) {
	for _, fresh := range []string{"no", "linked", "unlinked"} {
		t.Run(fresh+" fresh checkpoint", func(t *testing.T) {
			w := newWorld()
			tip := w.grow(w.genesis, 90, everyTwoSeconds)
			from := source(t, w, tip)
			n := start(t, w, stages.Config{Checkpoint: tip.at(10).ref()})
			n.certify(tip.at(20))
			n.serveChunk(from)
			n.stop()
			n.firstBlock = 70
			if fresh != "no" {
				n.config.Checkpoint = tip.at(70).ref()
			}
			if fresh == "unlinked" {
				n.firstHeader = 70
			}
			n.mustBoot()
			n.certify(tip.at(80))
			n.sync(from, tip, 90*time.Second)
			n.wantHead(tip)
			n.wantMode(stages.Live)
			n.wantHeld(wire.Span{First: 80, Last: 90}) // the base is its finalized block
		})
	}
}

// halfFetched is a node whose snapshot cannot be finished without blocks that its peer does not send.
func halfFetched(t *testing.T) (n, from *node, tip *block) {
	w := newWorld()
	tip = w.grow(w.genesis, 90, everyTwoSeconds)
	from = source(t, w, tip)
	n = start(t, w, stages.Config{Checkpoint: tip.at(10).ref()})
	n.firstBlock = 100
	for _, height := range []uint64{20, 30} {
		n.certify(tip.at(height))
		n.serveChunk(from)
	}
	return n, from, tip
}

func TestAnOutageDoesNotCostASnapshot(t *testing.T) {
	testmark.Slow(t)
	for outage := 20 * time.Second; outage < 100*time.Second; outage += 7 * time.Second {
		n, _, _ := halfFetched(t)
		n.pass(outage)
		for range 6 {
			n.serve()
		}
		if share := n.Status().SnapshotShare; share != 0.5 {
			t.Fatalf("after an outage of %v it has %v of the state", outage, share)
		}
	}
}

func TestACheckpointThatContradictsWhatWasSkippedFromHalts(t *testing.T) {
	n, _, tip := returning(t, stages.Config{}, false)
	other := n.world.grow(tip.at(10), 80, everyTwoSeconds)
	n.stop()
	n.config.Checkpoint = other.at(70).ref()
	n.mustBoot()
	from := source(t, n.world, other)
	n.sync(from, other, 90*time.Second)
	n.wantHead(other)
	n.firstHeader, n.damaged = 0, true // its old headers are no help
	n.sync(from, other, time.Minute)
	n.wantMode(stages.Halted)
}

func TestASnapshotFromAWrongCheckpointIsNotBuiltOn(t *testing.T) {
	n, from, tip := returning(t, stages.Config{}, false)
	other := n.world.grow(tip.at(30), 60, everyTwoSeconds)
	n.stop()
	n.config.Checkpoint = other.at(70).ref()
	n.mustBoot()
	n.serve()
	n.pass(31 * time.Second)
	n.serveChunk(source(t, n.world, other))
	n.stop()
	n.config.Checkpoint, n.promises = tip.at(70).ref(), promises{saved: map[chain.Ref]bool{}}
	n.mustBoot()
	n.sync(from, tip, 90*time.Second)
	n.wantHead(tip)
}

func TestSavedHeadersNeverFallWhileACheckpointIsLinked(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	w := newWorld()
	tip := w.grow(w.genesis, 900)
	from := source(t, w, tip)
	for seed := *firstSeed; seed < *firstSeed+*seeds/8; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, fs := seeded(seed), vfs.NewCrashableMem()
			n := newNode(t, w, nil, stages.Config{Checkpoint: tip.at(10).ref(), WindowHeaders: 12 << (seed % 6)})
			top := uint64(20)
			for range 6 {
				top += r.Uint64N(100)
				var cuts []cut
				cutEverywhere(n, fs, new(int), &cuts)
				n.mustBoot()
				highest := n.headers
				n.Listen(stages.Listener{Changed: func() {
					if n.headers < highest {
						t.Fatalf("the saved headers fell from %d to %d", highest, n.headers)
					}
					highest = n.headers
				}})
				for range r.IntN(40) {
					top += r.Uint64N(2)
					n.linkSome(r, from, tip.at(top))
				}
				last := cuts[len(cuts)-1-r.IntN(min(len(cuts), 3))]
				fs, n.promises = last.fs, last.promises
			}
		})
	}
}

// linkSome gives a node that starts from a checkpoint one of the things that it may be sent.
func (n *node) linkSome(r *rand.Rand, from *node, tip *block) {
	b := tip.at(max(11, tip.Header.Height-r.Uint64N(min(tip.Header.Height, 2<<r.IntN(7)))))
	switch r.IntN(12) {
	case 0, 6:
		n.OfferCertificate(b.certificate())
	case 8: // a reorg, whose headers are not saved at once
		if c := n.Certificate(); c != nil && c.Block.Height < b.parent.Header.Height {
			n.OfferHeaders(n.world.grow(b.parent, 1, heavier(uint64(r.IntN(9)))).Header)
		}
	case 7:
		_, _ = n.OfferBlock(b.Block)
	case 1:
		n.pass(time.Second)
	case 2:
		minHeight, _ := n.MissingState()
		at, chunk := from.chunk(minHeight, proof.Prefix{Len: 2})
		n.OfferChunk(at, chunk, func(error) {})
	case 3, 4, 5:
		var headers []*chain.Header
		for _, b := range b.after(b.Header.Height - min(b.Header.Height, r.Uint64N(120))) {
			headers = append(headers, b.Header)
		}
		n.OfferHeaders(headers...)
	default:
		n.serveSome()
	}
	for range r.IntN(4) {
		n.step()
	}
}

func TestARepairDoesNotTakeSkippedBlocksForALoss(t *testing.T) {
	w := newWorld()
	n := skipped(t, w, w.grow(w.genesis, 90, everyTwoSeconds), stages.Config{})
	n.stop()
	data, err := offline.Open(offline.Options{FS: n.fs, BlocksDir: "blocks", StateDir: "state", Genesis: network.Genesis})
	if err != nil {
		t.Fatal(err)
	}
	report, err := data.Check(t.Context())
	if err := errors.Join(err, data.Repair(t.Context(), report), data.Close()); err != nil {
		t.Fatal(err)
	}
	if n.mustBoot(); !report.Sound() || n.Status().HeldByLoss || n.Status().Counters.Damaged > 0 {
		t.Error("a sound disk counts as damaged:", n.Status().Reason)
	}
}

// The store has the base of a skip and the state is still the old one, as after a kill in its roll forward.
func TestASkipThatIsTakenBackLeavesNoGapToPassForALoss(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	old := start(t, w, stages.Config{})
	old.announce(tip.at(20))
	old.certify(tip.at(15))
	old.stop()
	n := skipped(t, w, tip, stages.Config{})
	n.stop()
	if err := n.fs.RemoveAll("state"); err != nil {
		t.Fatal(err)
	}
	if _, err := vfs.Clone(old.fs, n.fs, "state", "state"); err != nil {
		t.Fatal(err)
	}
	n.config.Checkpoint = chain.Ref{}
	if err := n.open(); err != nil {
		t.Fatal(err)
	}
	n.pass(time.Second)
	if p := n.store.Progress(); p.Base.Height > 0 || p.Gaps.Has(21) {
		t.Errorf("with the base at %s and the state at 20, the gaps are %v", p.Base, p.Gaps)
	}
}

// wantSliceAfterSkip has a node whose slice is blocks 8 to 11 skip from block 20 to 80, and reach 90.
func wantSliceAfterSkip(t *testing.T, history uint64) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{History: history, Slice: blockstore.Slice{Blocks: 4, Every: 25, Index: 2}})
	height := uint64(9)
	if _, err := n.View().Block(stages.Selector{Height: &height}); err != nil {
		t.Errorf("block %d of the slice: %v", height, err)
	}
}

func TestASkipKeepsTheSliceWhileHistoryReachesBelowTheCheckpoint(t *testing.T) {
	wantSliceAfterSkip(t, 30)
}

func TestASkipKeepsTheSliceOnceHistoryHasPassedTheCheckpoint(t *testing.T) {
	wantSliceAfterSkip(t, 5)
}

func (n *node) wantOffered(want ...wire.Span) {
	n.t.Helper()
	if _, blocks := n.Held(); !slices.Equal(blocks, want) {
		n.t.Fatalf("the node offers the blocks %v, not %v", blocks, want)
	}
}

// B941: the slice is blocks 8 to 11, and 48 to 51, which the node skips.
func TestAPrunedNodeOffersItsSliceAfterASkipAndCompletesItWhenItCan(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{History: 5, Slice: blockstore.Slice{Blocks: 4, Every: 10, Index: 2}})
	n.cutPower()
	n.wantBlocks(tip, 8, 11)
	n.wantOffered(wire.Span{First: 8, Last: 11}, wire.Span{First: 80, Last: 90})
	n.fillGap(tip)
	n.wantBlocks(tip, 48, 51)
	n.wantOffered(wire.Span{First: 8, Last: 11}, wire.Span{First: 48, Last: 51}, wire.Span{First: 80, Last: 90})
	if p := n.store.Progress(); len(p.Gaps)+len(p.Earlier) > 0 {
		t.Fatalf("the node has the gaps %v, and the earlier runs %v", p.Gaps, p.Earlier)
	}
}

// skippedFromCheckpoints is a node whose slice is blocks 4 to 7. It has a certificate for block 5, has applied blocks
// under one checkpoint after another, and has then skipped to block 80 of a chain.
func skippedFromCheckpoints(t *testing.T, w *world, tip *block, history uint64, checkpoints ...*block) *node {
	n := start(t, w, stages.Config{History: history, Slice: blockstore.Slice{Blocks: 4, Every: 25, Index: 1}})
	n.certify(tip.at(5))
	for _, b := range checkpoints {
		n.restartWith(b.ref())
		n.announce(b)
		if final := n.Status().Finalized.Height; final < b.Header.Height {
			t.Fatalf("under the checkpoint %s the finalized block is %d", b.ref(), final)
		}
	}
	n.firstBlock, n.firstHeader = 80, 70
	n.restartWith(tip.at(70).ref())
	n.certify(tip.at(80))
	for range 30 {
		n.announce(tip)
		n.OfferChunk(tip.at(80).ref(), wholeChunk(tip.at(80)), func(error) {})
	}
	n.wantHead(tip)
	return n
}

// B960.
func TestNoBlockOfAWrongCheckpointIsServedAfterASkip(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	rival := w.grow(tip.at(5), 15, heavier(1))
	for _, history := range []uint64{0, 5} {
		for _, checkpoints := range [][]*block{{rival}, {rival.at(12), rival}, {rival, rival.at(12)}} {
			n := skippedFromCheckpoints(t, w, tip, history, checkpoints...)
			n.cutPower()
			n.wantBlocks(tip, 4, 5)
			for _, b := range rival.after(5) {
				if h, err := n.View().Header(stages.Selector{Height: &b.Header.Height}); !errors.Is(err, stages.ErrPruned) {
					t.Fatalf("with a history of %d, the header at %d is %v: %v", history, b.Header.Height, h, err)
				}
				n.wantNotServed(b.Header.Height)
			}
			if _, blocks := n.Held(); blocks[0].Last != 5 || blocks[1].First != 80 {
				t.Fatal("the node offers the blocks", blocks)
			}
		}
	}
}

func TestTheBlocksOfAFormerCheckpointAreServedOnceTheyAreLinked(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skippedFromCheckpoints(t, w, tip, 5, tip.at(20))
	n.wantNotServed(7)
	n.fillGap(tip)
	n.wantBlocks(tip, 4, 7)
}

func TestTheBlocksOfAFormerCheckpointAreServedAfterASkipIfACertificateFollowedThem(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := start(t, w, stages.Config{})
	n.certify(tip.at(5))
	for _, height := range []uint64{12, 10} {
		n.restartWith(tip.at(height).ref())
		n.announce(tip.at(20))
	}
	n.certify(tip.at(15))
	n.firstBlock, n.firstHeader = 80, 70
	n.restartWith(tip.at(70).ref())
	n.certify(tip.at(80))
	for range 30 {
		n.announce(tip)
		n.OfferChunk(tip.at(80).ref(), wholeChunk(tip.at(80)), func(error) {})
	}
	n.wantHead(tip)
	n.wantBlocks(tip, 1, 15)
}

// trickle is a node whose peers have pruned its next blocks, but for one that sends them at a steady pace.
type trickle struct {
	*node
	from    *node
	tip     *block
	sampled bool // it has asked for state without skipping
}

// newTrickle has a chain of a block every 2 s, whose blocks have 700 bytes and whose state has 70 KB.
func newTrickle(t *testing.T, checkpoint uint64) *trickle {
	w := newWorld()
	w.ballast = 4
	old := w.grow(w.genesis, 200, everyTwoSeconds)
	w.ballast = 0
	tip := w.grow(old, 900, everyTwoSeconds)
	n := start(t, w, stages.Config{})
	n.pour(old.after(0))
	n.certify(old)
	n.restartWith(tip.at(checkpoint).ref())
	n.firstBlock = 1090
	n.certify(tip.at(1095))
	from := start(t, w, stages.Config{})
	from.pour(tip.after(0))
	return &trickle{node: n, from: from, tip: tip}
}

// run sends a block at each interval, and state at so many bytes a second, until the node skips or so long has passed.
func (k *trickle) run(interval time.Duration, stateBytes int, d time.Duration) (skipped bool) {
	credit, share := 0, k.Status().SnapshotShare
	for end := k.env.Now().Add(d); k.env.Now().Before(end); k.pass(interval) {
		if s := k.Status(); s.Snapshot && (share == 0 || s.SnapshotShare < share) {
			return true
		}
		k.Heard()
		if needs := k.needs(); len(needs) > 0 {
			k.push(k.tip.at(needs[0]))
		}
		for credit += stateBytes * int(interval/time.Millisecond) / 1000; credit > 0; {
			minHeight, missing := k.MissingState()
			if len(missing) == 0 {
				credit = 0
				break
			}
			k.sampled = true
			credit -= k.offerPart(minHeight, missing[0])
		}
	}
	return false
}

func (k *trickle) offerPart(minHeight uint64, prefix proof.Prefix) (bytes int) {
	for prefix.Len < 6 {
		prefix = prefix.Child(0)
	}
	at, chunk := k.from.chunk(minHeight, prefix)
	k.OfferChunk(at, chunk, func(error) {})
	k.pass(0)
	return len(chunk.Entries) + 1
}

func TestANodeThatIsNotGainingGoesForTheStateIfThatComesSooner(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct {
		checkpoint uint64
		interval   time.Duration
		stateBytes int
	}{
		"past its checkpoint":  {100, 10 * time.Second, 2000},
		"below its checkpoint": {1000, 10 * time.Second, 2000},
		"at the chain's own pace, on a link of 1.5 times that": {100, 2 * time.Second, 175},
	} {
		t.Run(name, func(t *testing.T) {
			k := newTrickle(t, c.checkpoint)
			if c.interval == 2*time.Second {
				k.tip = k.world.grow(k.tip, 500, everyTwoSeconds)
				k.from.pour(k.tip.after(1100))
				k.firstBlock = 1590
				k.certify(k.tip.at(1595))
			}
			if !k.run(c.interval, c.stateBytes, 3*time.Minute) {
				t.Fatalf("it is still at block %d", k.Head().Height)
			}
			head := k.Head()
			k.cutPower()
			if k.Head().Height < head.Height {
				t.Fatal("the old state was not kept")
			}
			k.sync(k.from, k.tip, 2*time.Minute)
			k.wantHead(k.tip)
		})
	}
}

func TestAPrunedNodeThatIsNotGainingGoesForTheStateWithinThirtySeconds(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	k := newTrickle(t, 100)
	k.config.History = 100
	k.cutPower()
	if !k.run(4*time.Second, 2000, 30*time.Second) {
		t.Fatalf("it is still at block %d", k.Head().Height)
	}
	k.sync(k.from, k.tip, 2*time.Minute)
	k.wantHead(k.tip)
}

func TestANodeKeepsItsStateIfNothingComesFasterThanItsBlocks(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct {
		interval   time.Duration
		stateBytes int
		sampled    bool
		lasts      time.Duration
	}{
		"it is gaining on the chain":      {1300 * time.Millisecond, 1 << 20, false, 15 * time.Minute},
		"its link is slow":                {10 * time.Second, 70, true, 15 * time.Minute},
		"the blocks will be there sooner": {2 * time.Second, 175, true, 5 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			k := newTrickle(t, 100)
			if c.interval == 2*time.Second {
				k.pour(k.tip.at(870).after(200))
			}
			before := k.Status().Saved.Diffs
			if k.run(c.interval, c.stateBytes, c.lasts) || k.sampled != c.sampled {
				t.Fatalf("at block %d it is %s; sampled: %v", k.Head().Height, k.Status().Reason, k.sampled)
			}
			if got := k.Head().Height - before; got < uint64((c.lasts-time.Minute)/c.interval) {
				t.Fatalf("it advanced by only %d blocks", got)
			}
		})
	}
}

func TestAnOutageBeginsTheMeasuringAgainAtOnce(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	k := newTrickle(t, 100)
	k.run(10*time.Second, 2000, time.Minute)
	k.pass(20 * time.Second)
	if k.run(10*time.Second, 2000, 110*time.Second) || k.sampled {
		t.Fatal("it blamed its peers for the outage")
	}
	if !k.run(10*time.Second, 2000, 50*time.Second) {
		t.Fatal("it has not skipped")
	}
}

func TestANodeWithoutACheckpointNeverAsksForASample(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	k := newTrickle(t, 100)
	k.restartWith(chain.Ref{})
	if k.run(10*time.Second, 1<<20, 10*time.Minute) || k.sampled {
		t.Fatal("it asked for state")
	}
}

// A liar is first with one chunk, of an old state. It then sends 16 blocks in each wait, which its size makes long.
func TestAPeerThatDripsOldBlocksCannotProlongALargeSnapshot(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	k := newTrickle(t, 100)
	k.node = start(t, k.world, stages.Config{Checkpoint: k.tip.at(200).ref()})
	k.size, k.firstBlock = 2<<30, 1090 // which gives a wait of 4 minutes
	k.serve()
	k.serveChunk(k.from)
	k.certify(k.tip.at(1095))
	for range 3 {
		k.serveChunk(k.from)
	}
	if !k.run(10*time.Second, 2000, 10*time.Minute) {
		t.Fatalf("it is still %s", k.Status().Reason)
	}
	k.sync(k.from, k.tip, time.Minute)
	k.wantHead(k.tip)
}

// A period can end amid an outage, or when a machine wakes, and then says nothing of the peers.
func TestAPeriodThatEndsInAnOutageLeadsToNoSkip(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	k := newTrickle(t, 100)
	k.run(time.Second, 0, 30*time.Second)
	k.pass(100 * time.Second)
	if k.run(time.Second, 20_000, time.Minute) {
		t.Fatal("it has skipped, though blocks come twice as fast as the chain")
	}
}

func TestAStalledDiskDoesNotCostANodeItsState(t *testing.T) {
	n, from, tip := away(t, 100)
	n.firstBlock = 0
	n.stuck[machine.Save] = true
	n.push(tip.at(57))
	for range 100 {
		n.Heard()
		n.pass(time.Second)
	}
	n.stuck[machine.Save] = false
	n.sync(from, tip, 20*time.Second)
	n.wantHead(tip)
	if base := n.Status().Base; base.Height != 30 {
		t.Fatalf("every block was to be had, but it fetched the state at %s", base)
	}
}

// A liar is first, and serves the state at an old certificate. It alone has the blocks that follow, and
// sends one every 25 s, while the chain signs twelve. An empty disk would sync from the honest peer.
func TestAPeerThatDripsOldBlocksDoesNotKeepANodeAtAnOldState(t *testing.T) {
	testmark.Slow(t)
	n, from, tip := away(t, 1000)
	for _, b := range tip.at(456).after(56) { // for nearly three hours
		n.sync(from, tip, 20*time.Second)
		n.push(b)
	}
	n.wantHead(tip)
}

func TestBelowItsCheckpointEvenALargeStateWaitsOnlyThirtySeconds(t *testing.T) {
	n, from, tip := returning(t, stages.Config{}, true)
	n.size = 300 << 30
	began := n.env.Now()
	n.certify(tip.at(80))
	n.serveUntilSkip()
	if waited := n.env.Now().Sub(began); waited < 30*time.Second || waited > 35*time.Second {
		t.Fatal(waited)
	}
	n.sync(from, tip, time.Minute)
	n.wantHead(tip)
}
