package stages_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
)

// following is a live node at the tip of a chain.
func following(t *testing.T, length int) (*world, *node, *block) {
	t.Helper()
	w := newWorld()
	tip := w.grow(w.genesis, length)
	n := start(t, w, stages.Config{})
	n.push(tip.after(0)...)
	n.wantHead(tip)
	n.wantMode(stages.Live)
	return w, n, tip
}

func TestATipBlockAndItsCertificateCostOneCommit(t *testing.T) {
	w, n, tip := following(t, 2)
	next, before := w.grow(tip, 1), n.Status().Counters.Commits
	n.OfferCertificate(tip.certificate())
	n.OfferHeaders(next.Header)
	n.pass(300 * time.Millisecond)
	n.push(next)
	n.pass(2 * time.Second)
	n.wantHead(next)
	if n.Status().Counters.Commits != before+1 {
		t.Fatalf("%d commits", n.Status().Counters.Commits-before)
	}
}

func TestATipBlockIsAppliedWhileItIsSavedButPublishedOnlyAfter(t *testing.T) {
	w, n, tip := following(t, 2)
	next := w.grow(tip, 1)
	n.stuck[machine.Save] = true
	n.push(next)
	n.wantHead(tip)
	if n.state.Head() != next.ref() {
		t.Fatal("the state waits for the fsync")
	}
	n.wantMode(stages.Live)
	n.stuck[machine.Save] = false
	n.pass(0)
	n.wantHead(next)
}

func TestAStateAheadOfTheStoreIsUnwoundAfterAPowerCut(t *testing.T) {
	w, n, tip := following(t, 2)
	n.stuck[machine.Save] = true
	n.push(w.grow(tip, 1))
	if err := n.state.Flush(); err != nil {
		t.Fatal(err)
	}
	n.cutPower()
	n.wantHead(tip)
}

func TestBytesThatWereNotSignedAreRefusedAndSpoilNothing(t *testing.T) {
	w, n, tip := following(t, 2)
	next := w.grow(tip, 1)
	if _, err := n.OfferPayload(next.Header, next.Body, tip.Diff); !errors.Is(err, chain.ErrMismatch) {
		t.Fatal(err)
	}
	n.push(next)
	n.wantHead(next)
}

func TestAReorgReportsWhatItRemovedAndFlipsBackWithoutAsking(t *testing.T) {
	w, n, old := following(t, 10)
	rival := w.grow(old.at(4), 7)
	n.announce(rival)
	n.wantHead(rival)
	if removed := n.changes[10].Removed; len(removed) != 6 || removed[0].Ref() != old.at(5).ref() {
		t.Fatalf("removed %d blocks", len(removed))
	}
	back := w.grow(old, 2)
	n.announce(back)
	n.wantHead(back)
}

func TestRemovedBlocksAreServedByHashUntilFinalityPassesThem(t *testing.T) {
	w, n, old := following(t, 10)
	rival := w.grow(old.at(4), 7)
	n.announce(rival)
	n.wantHead(rival)
	serves := func(b *block) bool {
		hash := b.ref().Hash
		got, err := n.View().Block(stages.Selector{Hash: &hash})
		return err == nil && got.Header.Ref() == b.ref()
	}
	if !serves(old) || !serves(old.at(5)) {
		t.Error("a removed block is not served")
	}
	if _, err := n.View().State(stages.Selector{Hash: new(old.ref().Hash)}, nil, false); err == nil {
		t.Error("a query is answered at a removed block")
	}
	n.certify(rival.at(10))
	if serves(old) {
		t.Error("a block is served that finality has passed")
	}
}

func TestAShorterHeavierBranchWinsAndATieGoesToTheLowerHash(t *testing.T) {
	w, n, old := following(t, 6)
	a, b := w.grow(old.at(2), 1, heavier(9)), w.grow(old.at(2), 1, heavier(9))
	if b.Header.Beats(a.Header) {
		a, b = b, a
	}
	n.push(b)
	n.wantHead(b)
	n.push(a)
	n.wantHead(a)
}

type ruleFunc func(*chain.Block) error

func (f ruleFunc) Check(b *chain.Block) error { return f(b) }

func TestAnInvalidBranchNeverTakesTheHeadAndIsRemembered(t *testing.T) {
	const forbidden = 77 * time.Millisecond
	rule := ruleFunc(func(b *chain.Block) error {
		if b.Header.TimeMs == uint64(epoch.Add(forbidden).UnixMilli()) {
			return errors.New("forbidden")
		}
		return nil
	})
	for name, defect := range map[string]func(*chain.Fields){
		"wrong root":   wrongRoot,
		"no weight":    func(f *chain.Fields) { f.Weight-- },
		"wrong length": func(f *chain.Fields) { f.BodyLen++ },
		"too large":    func(f *chain.Fields) { f.BodyLen = chain.MaxPayloadBytes },
		"embedder":     signedAt(forbidden),
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld()
			n := start(t, w, stages.Config{Rule: rule})
			tip := w.grow(w.genesis, 12)
			n.announce(tip)
			broken := w.grow(w.grow(tip.at(2), 8), 1, defect)
			broken.invalid = true
			bad := w.grow(broken, 9)
			n.announce(bad)
			n.wantHead(tip)
			n.wantMode(stages.Live)
			n.cutPower()
			n.OfferHeaders(w.grow(bad, 1).Header)
			if n.Status().Counters.BlocksInvalid > 0 || len(n.needs()) > 0 || len(n.MissingHeaders()) > 0 {
				t.Fatal("the invalid branch is tried again")
			}
			next := w.grow(tip, 1)
			n.push(next)
			n.wantHead(next)
			n.wantMode(stages.Live)
		})
	}
}

func TestAHeaderThatSkipsAHeightIsNotWaitedFor(t *testing.T) {
	w, n, tip := following(t, 3)
	n.push(w.grow(tip, 1, func(f *chain.Fields) { f.Height += 9 }))
	n.wantMode(stages.Live)
	if len(n.MissingHeaders()) > 0 {
		t.Fatal(n.MissingHeaders())
	}
}

func TestAWithheldBestChainDoesNotBlockALighterOne(t *testing.T) {
	w, n, tip := following(t, 3)
	best, honest := w.grow(tip, 2, heavier(100)), w.grow(tip, 8)
	n.withheld[best.parent.ref()] = true
	n.OfferHeaders(best.Header, best.parent.Header)
	for _, b := range honest.after(3) {
		n.OfferHeaders(b.Header)
	}
	if !slices.Equal(n.needs(), []uint64{4, 5}) {
		t.Fatalf("the lighter chain is asked for at once: %v", n.needs())
	}
	n.serve()
	n.serve()
	n.wantHead(honest)
}

func TestPayloadsAreAskedForOnlyWithinTheWindow(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{WindowBytes: 4 << 10})
	tip := w.grow(w.genesis, 30)
	n.withheld[tip.at(1).ref()] = true
	n.announce(tip)
	if len(n.saved) < 3 || len(n.saved) > 6 {
		t.Fatalf("%d blocks of 700 bytes were fetched", len(n.saved))
	}
	clear(n.withheld)
	n.serve()
	n.wantHead(tip)
}

func TestASlowDiskPausesDownloads(t *testing.T) {
	w, n, tip := following(t, 2)
	n.stuck[machine.Save] = true
	n.push(w.grow(tip, 1))
	if n.Busy() {
		t.Fatal("busy at once")
	}
	n.pass(1100 * time.Millisecond)
	if !n.Busy() {
		t.Fatal("not busy")
	}
}

func TestAQueryInTheMiddleOfAShortReorgWaitsForTheNewHead(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 5)
	n := start(t, w, stages.Config{ReaderTimeout: func() <-chan time.Time { return time.After(time.Minute) }})
	n.push(tip.after(0)...)
	rival := w.grow(tip.at(4), 2)
	for _, b := range rival.after(4) {
		n.OfferBlock(b.Block)
	}
	for n.state.Head() == tip.ref() && n.step() {
	}
	if n.Head().Ref() != tip.ref() || n.state.Head() == tip.ref() {
		t.Fatal("the state is not ahead of the head")
	}
	answered := make(chan error, 1)
	go func() {
		_, err := n.View().State(stages.Selector{}, allKeys, false)
		answered <- err
	}()
	select {
	case err := <-answered:
		t.Fatalf("it did not wait: %v", err)
	case <-time.After(50 * time.Millisecond):
	}
	for n.step() { // without moving the clock, which the reader looks at
	}
	if err := <-answered; err != nil {
		t.Error(err)
	}
}
