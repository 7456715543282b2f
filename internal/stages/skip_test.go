package stages_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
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

func TestEachSnapshotThatIsGivenUpBuysTheNextMoreTime(t *testing.T) {
	n, from, tip := halfFetched(t)
	wait := func() time.Duration {
		began := n.env.Now()
		for n.Status().SnapshotShare > 0 {
			n.serve()
		}
		return n.env.Now().Sub(began)
	}
	first := wait()
	for _, height := range []uint64{40, 50} {
		n.certify(tip.at(height))
		n.serveChunk(from)
	}
	if second := wait(); first > 35*time.Second || second < 50*time.Second {
		t.Fatalf("it waited %v, and then %v", first, second)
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
