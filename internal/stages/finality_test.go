package stages_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/testmark"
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

// finalityEvent is a certificate, a start under a checkpoint, or else a peer that supplies every header that is asked for.
type finalityEvent struct {
	name       string
	certified  *block
	restart    bool
	checkpoint *block // nil is none
}

// finalityModel is the contract's rule for a node that gets no payloads, and so builds on nothing.
type finalityModel struct {
	certified  []*block
	checkpoint *block
	halted     bool // it must be, under this checkpoint
	forGood    bool // under any
}

func compatible(a, b *block) bool {
	height := min(a.Header.Height, b.Header.Height)
	return a.at(height) == b.at(height)
}

// after takes an event. A conflict must be seen if it is at one height, or once
// the node has been offered the headers between, unless those are below its checkpoint.
func (m finalityModel) after(e finalityEvent) finalityModel {
	linking := !e.restart && e.certified == nil && !m.halted // a node that has halted need ask for nothing
	if e.restart && e.checkpoint != m.checkpoint {
		m.checkpoint, m.halted = e.checkpoint, m.forGood
	} else if e.certified != nil {
		m.certified = append(slices.Clip(m.certified), e.certified)
	}
	seen := func(a, b *block) bool {
		above := m.checkpoint == nil || min(a.Header.Height, b.Header.Height) >= m.checkpoint.Header.Height
		return !compatible(a, b) && (a.Header.Height == b.Header.Height || (linking && above))
	}
	for _, a := range m.certified {
		m.halted = m.halted || (m.checkpoint != nil && seen(a, m.checkpoint))
	}
	for _, a := range m.certified {
		for _, b := range m.certified {
			m.forGood = m.forGood || (seen(a, b) && (a.Header.Height == b.Header.Height || !m.halted))
		}
	}
	m.halted = m.halted || m.forGood
	return m
}

// consistent reports that nothing conflicts, so that the node must not halt.
func (m finalityModel) consistent() bool {
	for _, a := range m.certified {
		if slices.ContainsFunc(m.certified, func(b *block) bool { return !compatible(a, b) }) || (m.checkpoint != nil && !compatible(a, m.checkpoint)) {
			return false
		}
	}
	return true
}

func finalityEvents(w *world) []finalityEvent {
	tip := w.grow(w.genesis, 9)
	rival := w.grow(tip.at(2), 3, heavier(1))
	return []finalityEvent{
		{name: "certify 3", certified: tip.at(3)},
		{name: "certify 5", certified: tip.at(5)},
		{name: "certify 7", certified: tip.at(7)},
		{name: "certify rival 3", certified: rival.at(3)},
		{name: "certify rival 5", certified: rival},
		{name: "headers"},
		{name: "no checkpoint", restart: true},
		{name: "checkpoint 3", restart: true, checkpoint: tip.at(3)},
		{name: "checkpoint 5", restart: true, checkpoint: tip.at(5)},
		{name: "checkpoint 9", restart: true, checkpoint: tip},
		{name: "checkpoint rival 3", restart: true, checkpoint: rival.at(3)},
	}
}

// playFinality holds a new node to the model after each event. It returns what is wrong, or nothing.
func playFinality(t *testing.T, w *world, events []finalityEvent) string {
	var m finalityModel
	n := newNode(t, w, vfs.NewMem(), stages.Config{})
	n.firstBlock = 100
	n.mustBoot()
	defer func() { n.stop() }()
	var story []string
	for _, e := range events {
		story, m = append(story, e.name), m.after(e)
		switch {
		case e.restart:
			var checkpoint chain.Ref
			if e.checkpoint != nil {
				checkpoint = e.checkpoint.ref()
			}
			n.stop()
			n.headers, n.config.Checkpoint = 0, checkpoint // headers are counted from the new start
			n.mustBoot()
		case e.certified != nil:
			n.OfferCertificate(e.certified.certificate())
		default:
			n.serve()
		}
		n.pass(time.Second)
		status := n.Status()
		if halted := status.Mode == stages.Halted; (halted && m.consistent()) || (!halted && m.halted) {
			return fmt.Sprintf("after %q the node is %s: %s", story, status.Mode, status.Reason)
		}
	}
	return ""
}

// playEveryOrder plays every story of some length. Each then ends with a checkpoint
// above everything, which leaves the least evidence, and with none, under which every conflict must come out.
func playEveryOrder(t *testing.T, length int) {
	for first := range finalityEvents(newWorld()) {
		w := newWorld()
		events := finalityEvents(w)
		t.Run(events[first].name, func(t *testing.T) {
			t.Parallel()
			wrong := 0
			var play func(story []finalityEvent)
			play = func(story []finalityEvent) {
				if len(story) == length {
					if why := playFinality(t, w, slices.Concat(story, []finalityEvent{events[9], events[3], events[6], events[5]})); why != "" {
						if wrong++; wrong <= 3 {
							t.Error(why)
						}
					}
					return
				}
				for _, e := range events {
					if e.certified == nil || !slices.Contains(story, e) {
						play(append(slices.Clip(story), e))
					}
				}
			}
			play(events[first : first+1])
			if wrong > 0 {
				t.Error(wrong, "stories went wrong")
			}
		})
	}
}

func TestEveryOrderOfThreeCertificatesAndCheckpointsHaltsAsItMust(t *testing.T) {
	testmark.Slow(t)
	playEveryOrder(t, 3)
}

func TestEveryOrderOfFourCertificatesAndCheckpointsHaltsAsItMust(t *testing.T) {
	testmark.Long(t)
	playEveryOrder(t, 4)
}

// playStory plays one that is longer than those of playEveryOrder.
func playStory(t *testing.T, names ...string) {
	w := newWorld()
	events := finalityEvents(w)
	var story []finalityEvent
	for _, name := range names {
		story = append(story, events[slices.IndexFunc(events, func(e finalityEvent) bool { return e.name == name })])
	}
	if why := playFinality(t, w, story); why != "" {
		t.Error(why)
	}
}

func TestTheMarkOfAWrongCheckpointIsNotBelievedUnderItsRival(t *testing.T) {
	playStory(t, "checkpoint rival 3", "certify 5", "headers", "checkpoint 3", "checkpoint 9", "certify rival 3", "no checkpoint", "headers")
	playStory(t, "checkpoint 3", "certify rival 5", "headers", "checkpoint rival 3", "checkpoint 9", "certify rival 3", "no checkpoint")
}

func TestAWrongCheckpointCanBeTakenBackAfterAnyNumberOfStarts(t *testing.T) {
	playStory(t, "certify 3", "checkpoint rival 3", "checkpoint rival 3", "checkpoint rival 3", "checkpoint rival 3", "no checkpoint")
}
