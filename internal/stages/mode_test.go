package stages_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
)

func TestANodeSyncsUntilItsBestHeadWasSignedAfterItStarted(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	old := w.grow(w.genesis, 2, signedAt(-time.Second))
	n.announce(old)
	n.wantMode(stages.Syncing)

	n.pass(2 * time.Minute)
	late := w.grow(old, 1, signedAt(time.Second))
	n.push(late)
	n.wantMode(stages.Syncing)

	fresh := w.grow(late, 2, signedAt(2*time.Minute))
	n.OfferHeaders(fresh.Header)
	n.push(fresh.parent)
	n.wantMode(stages.Syncing)
	n.push(fresh)
	n.wantMode(stages.Live)
}

func TestAHeaderThatLeadsNowhereHoldsUpAStartOnlyUntilFinalityIsLaterThanIt(t *testing.T) {
	w := newWorld()
	absurd := func(f *chain.Fields) { f.Height, f.Weight, f.Parent = 1<<60, 1<<60, chain.Hash{1} }
	n := start(t, w, stages.Config{})
	n.OfferHeaders(w.grow(w.genesis, 1, absurd).Header)
	tip := w.genesis
	extend := func(at time.Duration) {
		n.pass(epoch.Add(at).Sub(n.env.Now()))
		tip = w.grow(tip, 1, signedAt(at))
		n.push(tip)
		n.pass(11 * time.Second)
	}
	extend(30 * time.Second)
	n.certify(tip) // within the margin for clocks
	n.wantMode(stages.Syncing)
	extend(2 * time.Minute)
	n.wantMode(stages.Syncing)

	// A lighter header that is recent still counts.
	next := w.grow(tip, 2, signedAt(2*time.Minute))
	n.OfferHeaders(next.Header)
	n.OfferCertificate(tip.certificate())
	n.pass(time.Second)
	n.wantMode(stages.Syncing)
	n.push(next.parent, next)
	n.pass(11 * time.Second)
	n.wantMode(stages.Live)
}

func TestAStartThatOnlyADeadEndHoldsUpNamesIt(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	bait := w.grow(w.genesis, 2, heavier(1000))
	n.OfferHeaders(bait.Header)
	tip := w.grow(w.genesis, 1, signedAt(time.Second))
	if n.push(tip); n.Status().DeadEnd != nil {
		t.Error("its blocks were given no time to come")
	}
	n.pass(11 * time.Second)
	n.push(w.grow(tip, 1, signedAt(11*time.Second)))
	n.wantMode(stages.Syncing)
	if s := n.Status(); s.DeadEnd == nil || !strings.Contains(s.Reason, bait.ref().String()) {
		t.Errorf("the reason is %q", s.Reason)
	}
	n.push(bait.parent, bait)
	if s := n.Status(); s.DeadEnd != nil {
		t.Errorf("with its blocks the reason is %q", s.Reason)
	}
}

func TestAStaleStartMayBeAllowed(t *testing.T) {
	start(t, newWorld(), stages.Config{AllowStaleStart: true}).wantMode(stages.Live)
}

func TestAnOldHeadIsStaleButStillAnswers(t *testing.T) {
	_, n, _ := following(t, 2)
	for _, want := range []bool{false, true} {
		n.pass(40 * time.Second)
		if answer, err := n.View().State(stages.Selector{}, allKeys, true); err != nil || answer.Stale != want || n.Status().Stale != want {
			t.Fatal(answer.Stale, err)
		}
	}
}

func TestQueriesAreRefusedOnlyForMoreThanThreeBlocks(t *testing.T) {
	w, n, tip := following(t, 5)
	ahead := w.grow(tip, 4)
	n.OfferHeaders(ahead.parent.Header)
	n.wantMode(stages.Live)
	n.OfferHeaders(ahead.Header)
	n.wantMode(stages.Syncing)
	n.push(ahead.at(6))
	n.wantMode(stages.Live)
	n.push(ahead.after(6)...)

	for _, b := range w.grow(ahead.at(6), 4).after(6) { // one higher, but four to apply
		n.OfferHeaders(b.Header)
	}
	n.wantMode(stages.Syncing)
}

func TestAWithheldChainCostsTenSecondsAndOnlyItsDataRenewsThem(t *testing.T) {
	w, n, tip := following(t, 5)
	withheld := w.grow(tip, 6)
	for _, b := range withheld.after(5) {
		n.OfferHeaders(b.Header)
	}
	n.pass(9 * time.Second)
	withheld = w.grow(withheld, 1)
	n.OfferHeaders(withheld.Header)
	n.wantMode(stages.Syncing)
	n.pass(time.Second)
	n.wantMode(stages.Live)

	for _, b := range w.grow(tip, 8).after(5) { // a lighter chain goes on, and overtakes it
		n.push(b)
		n.wantMode(stages.Live)
	}
	withheld = w.grow(withheld, 1, heavier(9))
	n.OfferHeaders(withheld.Header)
	n.wantMode(stages.Live)

	n.push(withheld.at(9))
	n.wantMode(stages.Syncing)
	n.pass(10 * time.Second)
	n.wantMode(stages.Live)
}

func TestAnotherChainsDataDoesNotRenewTheRefusalForAWithheldOne(t *testing.T) {
	w, n, tip := following(t, 5)
	for _, b := range w.grow(tip, 6, heavier(100)).after(6) { // with a gap at 6
		n.OfferHeaders(b.Header)
	}
	n.pass(10 * time.Second)
	n.wantMode(stages.Live)

	honest := w.grow(tip, 6)
	blocks := honest.after(5)
	slices.Reverse(blocks)
	n.push(blocks...)
	n.wantHead(honest)
	n.wantMode(stages.Live)
}

func TestStateIsAnsweredFromFinalizedToHeadOnly(t *testing.T) {
	w, n, tip := following(t, 9)
	n.certify(tip.at(4))
	n.OfferHeaders(w.grow(tip, 1).Header)
	for height := range uint64(12) {
		answer, err := n.View().State(stages.Selector{Height: &height}, allKeys, false)
		if height < 4 || height > 9 {
			if !errors.Is(err, stages.ErrUnknown) {
				t.Errorf("height %d: %v", height, err)
			}
		} else if err != nil || answer.Header.Ref() != tip.at(height).ref() {
			t.Errorf("height %d: %v", height, err)
		}
	}
}

func TestAnInvalidBlockDoesNotProlongTheWaitForAWithheldChain(t *testing.T) {
	w, n, tip := following(t, 5)
	n.OfferHeaders(w.grow(tip, 6, heavier(9)).Header)
	light := w.grow(tip, 3)
	n.push(light.after(5)...)
	n.push(w.grow(w.genesis, 1, heavier(20))) // the head is now short and heavy
	n.pass(9 * time.Second)
	n.push(w.grow(light, 1, heavier(20), wrongRoot))
	n.wantMode(stages.Syncing)
	n.pass(time.Second)
	n.wantMode(stages.Live)
}

func TestASyncingNodeSaysWhyItsDownloadIsStuck(t *testing.T) {
	n := start(t, newWorld(), stages.Config{})
	before := n.Status().Reason
	if n.Stuck("nobody has it"); n.Status().Reason != before+"; nobody has it" {
		t.Errorf("the reason is %q", n.Status().Reason)
	}
	if n.Stuck(""); n.Status().Reason != before {
		t.Errorf("the reason is still %q", n.Status().Reason)
	}
}
