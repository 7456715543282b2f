package stages_test

import (
	"errors"
	"math"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/wire"
)

func TestABranchMayForkAtTheFinalizedBlockButNotBelow(t *testing.T) {
	w, n, tip := following(t, 10)
	n.certify(tip.at(6))
	at, below := w.grow(tip.at(6), 5), w.grow(tip.at(5), 20)
	n.announce(at)
	n.wantHead(at)
	for range 2 {
		n.announce(below)
		n.wantHead(at)
		n.wantMode(stages.Live)
		n.config.AllowStaleStart = true
		n.cutPower()
	}
}

func TestACertificateForABlockNotHeldUnwindsToALighterChain(t *testing.T) {
	w, n, heavy := following(t, 10)
	light := w.grow(heavy.at(4), 2)
	n.OfferCertificate(light.certificate())
	n.wantMode(stages.Unwinding)
	n.pass(0)
	n.wantHead(heavy.at(5)) // all that is known so far
	n.wantMode(stages.Syncing)
	n.serve()
	n.wantHead(light)
	n.wantMode(stages.Live)
	if n.Finalized().Ref() != light.ref() {
		t.Fatal(n.Finalized().Ref())
	}
	if _, err := n.store.Diff(heavy.at(5).ref()); !errors.Is(err, blockstore.ErrNotFound) {
		t.Fatalf("a block that finality ruled out is kept: %v", err)
	}
}

func TestConflictingCertificatesHaltForGood(t *testing.T) {
	for name, height := range map[string]uint64{"below": 5, "level": 8, "above": 11} {
		t.Run(name, func(t *testing.T) {
			w, n, tip := following(t, 12)
			n.certify(tip.at(8))
			n.certify(tip.at(4))
			n.wantMode(stages.Live)
			n.certify(w.grow(tip.at(3), 12).at(height))
			n.wantMode(stages.Halted)
			n.config.AllowStaleStart = true
			n.cutPower()
			n.wantMode(stages.Halted)
		})
	}
}

func TestAWrongRootInFinalHistoryHaltsJustBelowIt(t *testing.T) {
	w := newWorld()
	bad := w.grow(w.grow(w.genesis, 40), 1, wrongRoot)
	tip := w.grow(bad, 40) // whose roots are right again
	n := start(t, w, stages.Config{WindowHeaders: 16})
	n.certify(tip.at(75))
	for range 2 {
		n.announce(tip)
		n.wantHead(bad.parent)
		n.wantMode(stages.Halted)
		n.cutPower()
	}
}

func TestLongHistoryIsLinkedAndReplayedInBoundedMemory(t *testing.T) {
	const window = 16
	w := newWorld()
	tip := w.grow(w.genesis, 400)
	n := start(t, w, stages.Config{WindowHeaders: window})
	most := 0
	n.Listen(stages.Listener{Changed: func() {
		count := 0
		for b := tip; b != nil; b = b.parent {
			if n.Header(b.ref()) != nil {
				count++
			}
		}
		most = max(most, count)
	}})
	orphan := w.grow(w.genesis, 3, heavier(5))
	n.push(orphan.after(0)...)
	n.OfferCertificate(tip.at(390).certificate())
	n.announce(tip)
	n.wantHead(tip)
	if most > 4*window {
		t.Fatalf("%d headers were in memory at once", most)
	}
	hash := tip.at(7).Header.Hash()
	if b, err := n.View().Block(stages.Selector{Hash: &hash}); err != nil || b.Diff.Hash() != tip.at(7).Diff.Hash() {
		t.Fatal(err)
	}
	var headers []*chain.Header
	n.ReadHeaders(tip.ref(), 380, 100, func(h []*chain.Header) { headers = h })
	n.pass(0)
	if len(headers) != 21 || headers[20].Ref() != tip.ref() {
		t.Fatalf("%d headers from disk and memory", len(headers))
	}
}

func TestLongHistoryIsFollowedWithNoCertificateOrOneThatLeadsNowhere(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 150)
	unknown := chain.SignCertificate(network.Genesis.Network(), chain.Ref{Height: 151, Hash: chain.Hash{1}}, network.FinalityKey)
	for _, c := range []*chain.Certificate{nil, unknown} {
		n := start(t, w, stages.Config{WindowHeaders: 16})
		if c != nil {
			n.OfferCertificate(c)
		}
		for range 20 {
			n.announce(tip)
		}
		n.wantHead(tip)
	}
}

func TestReplayedHeadersNeitherFillMemoryNorStallCatchUp(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 300)
	n := start(t, w, stages.Config{WindowHeaders: 16})
	kept := 0
	for _, b := range tip.after(20) {
		kept += n.OfferHeaders(w.grow(b, 1).Header)
	}
	if kept > 300 {
		t.Fatalf("%d stray headers were kept", kept)
	}
	n.OfferCertificate(tip.certificate())
	n.announce(tip)
	if n.Finalized().Ref() != tip.ref() {
		t.Fatal(n.Status())
	}
}

// Headers near finality are always kept, since the tip is expected there.
func TestHeadersFarFromFinalityThatAttachToNothingAreFewAndStallNothing(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 100)
	n := start(t, w, stages.Config{WindowHeaders: 16})
	kept := 0
	for _, b := range tip.after(0) {
		kept += n.OfferHeaders(w.grow(b, 1, func(f *chain.Fields) { f.Height += 1 << 20 }).Header)
	}
	if kept > 16 {
		t.Fatalf("%d stray headers were kept", kept)
	}
	n.OfferCertificate(tip.certificate())
	for range 500 { // serving gives up whenever it draws a few of their gaps in a row
		n.announce(tip)
	}
	n.wantHead(tip)
}

func TestHistoryIsPrunedButForItsSliceAndTheBlocksFromFinalityUp(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{History: 10, MemoryBytes: 8 << 10, Slice: blockstore.Slice{Blocks: 4, Every: 25, Index: 2}})
	tip := w.grow(w.genesis, 200)
	for _, b := range tip.after(0) {
		n.push(b)
		if b.Header.Height%20 == 0 && b.Header.Height <= 160 {
			n.certify(b)
			if err := n.state.Flush(); err != nil {
				t.Fatal(err)
			}
		}
	}
	n.cutPower()
	headers, blocks := n.Held()
	if want := []wire.Span{{First: 8, Last: 11}, {First: 108, Last: 111}, {First: 160, Last: 200}}; headers.First != 1 || len(blocks) != 3 || [3]wire.Span(blocks) != [3]wire.Span(want) {
		t.Fatal(headers, blocks)
	}
	for height, want := range map[uint64]bool{7: false, 8: true, 50: false, 111: true, 160: true} {
		_, viewErr := n.View().Block(stages.Selector{Height: &height})
		_, diskErr := n.store.Body(tip.at(height).ref())
		if _, err := n.View().Header(stages.Selector{Height: &height}); err != nil || (viewErr == nil) != want || (diskErr == nil) != want {
			t.Errorf("height %d: header %v, block %v, disk %v", height, err, viewErr, diskErr)
		}
	}
}

func TestPruningKeepsWhatAStateLeftOnALosingBranchWouldNeed(t *testing.T) {
	for _, restart := range []bool{false, true} {
		pruneAfterReorg(t, restart)
	}
}

func pruneAfterReorg(t *testing.T, restart bool) {
	w := newWorld()
	n := start(t, w, stages.Config{History: 1, MemoryBytes: 8 << 10})
	lost := w.grow(w.genesis, 40)
	n.announce(lost)
	flush(n)
	tip := w.grow(lost.at(5), 36)
	n.announce(tip)
	if restart {
		n.certify(tip.at(6))
		n.cutPower()
	}
	for range 30 {
		tip = w.grow(tip, 1)
		n.push(tip)
		n.certify(tip)
	}
	if n.state.Durable() != lost.ref() {
		t.Fatal("the test needs the state on disk to be on the losing branch")
	}
	n.cutPower()
	n.wantHead(tip)
}

func TestSavedHeadersCountThoseAboveFinalityWhileHistoryIsOnDisk(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 60)
	n := start(t, w, stages.Config{WindowHeaders: 12})
	n.withheld[tip.at(1).ref()] = true
	n.OfferCertificate(tip.at(50).certificate())
	n.announce(tip)
	for range 2 {
		if saved := n.Status().Saved; saved.Headers != 60 {
			t.Fatalf("%+v", saved)
		}
		n.cutPower()
	}
}

func TestLosingABlockThatWasNeverPublishedRefusesNoQueryOnceItsRivalIsLinked(t *testing.T) {
	w, n, tip := following(t, 3)
	n.stuck[machine.Save] = true
	n.push(w.grow(tip, 1))
	rival := w.grow(tip, 1)
	n.OfferCertificate(rival.certificate())
	n.pass(0)
	n.wantMode(stages.Syncing) // the certificate alone does not show what its parent is
	n.OfferHeaders(rival.Header)
	n.pass(0)
	n.wantMode(stages.Live)
}

func TestALongInvalidBranchDoesNotHideTheGapBelowADistantTip(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{WindowHeaders: 12})
	for _, b := range w.grow(w.grow(w.genesis, 1, wrongRoot), 20).after(0) {
		n.push(b)
	}
	tip := w.grow(w.genesis, 40)
	n.announce(tip)
	n.wantHead(tip)
}

func TestThePayloadAheadIsKnownFromHeadersThatHaveLeftMemory(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.grow(w.genesis, 100), 100, func(f *chain.Fields) { f.BodyLen = 50_000 })
	n := start(t, w, stages.Config{WindowHeaders: 16})
	var ahead float64
	for _, b := range tip.after(0) {
		n.withheld[b.ref()] = true
		ahead += float64(b.Header.PayloadBytes())
	}
	n.certify(tip)
	if bytes := n.Status().Bytes; math.Abs(float64(bytes.Target-bytes.Replayed)/ahead-1) > 0.02 {
		t.Errorf("%.0f bytes are ahead, but the status has %+v", ahead, bytes)
	}
}

func TestTheFinalizedBlockIsAnsweredAtWhileFinalityMovesOn(t *testing.T) {
	w, n, tip := following(t, 10)
	n.began = func() {
		if _, err := n.View().State(stages.Selector{Finalized: true}, allKeys, true); err != nil {
			t.Fatal(err)
		}
	}
	for range 40 {
		tip = w.grow(tip, 2)
		n.OfferCertificate(tip.at(tip.Header.Height - 1).certificate())
		n.pass(0)
		n.OfferBlock(tip.at(tip.Header.Height - 1).Block)
		n.push(tip)
	}
	n.wantHead(tip)
}
