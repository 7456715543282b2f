package stages_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/wire"
)

func (n *node) suggestsCheckpoint(b *block) bool {
	return strings.Contains(n.Status().Reason, fmt.Sprintf("--checkpoint %d:%s", b.Header.Height, b.Header.Hash()))
}

// atUnreadBase is a new node that has the state at a block whose payload its peer withholds.
func atUnreadBase(t *testing.T, w *world, base *block, config stages.Config) *node {
	config.Checkpoint, config.AllowStaleStart = base.at(10).ref(), true
	n := start(t, w, config)
	n.withheld[base.ref()] = true
	n.certify(base)
	n.OfferChunk(base.ref(), wholeChunk(base), func(error) {})
	n.serve()
	n.wantMode(stages.Syncing)
	n.wantHead(w.genesis)
	return n
}

func TestABaseThatBreaksARuleDoesNotBecomeTheHead(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 75)
	n := start(t, w, stages.Config{Checkpoint: tip.at(10).ref(), Rule: notAtHeight(75)})
	n.certify(tip)
	n.OfferChunk(tip.ref(), wholeChunk(tip), func(error) {})
	n.serve()
	n.wantMode(stages.Halted)
	n.wantHead(w.genesis)
	if len(n.changes) > 0 {
		t.Fatal("listeners have heard of", n.changes[0].Head.Ref())
	}
	n.cutPower()
	n.wantMode(stages.Halted)
	n.wantHead(w.genesis)
}

func TestABaseIsTheHeadOnlyOnceItsPayloadHasPassed(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	n := atUnreadBase(t, w, base, stages.Config{})
	n.cutPower()
	n.wantHead(w.genesis)
	clear(n.withheld)
	n.serve()
	n.wantMode(stages.Live)
	n.wantHead(base)
	if _, blocks := n.Held(); len(blocks) != 1 || !blocks[0].Has(75) {
		t.Fatal("it offers", blocks)
	}
	n.cutPower() // with no peer, it judges the payload that it has saved
	n.wantHead(base)
}

func TestAnInvalidBaseIsNotReportedThoughItsPayloadIsWithheld(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	n := atUnreadBase(t, w, base, stages.Config{Rule: notAtHeight(75)})
	next := w.grow(base, 1)
	n.withheld[next.ref()] = true
	n.announce(next)
	n.pass(15 * time.Second)
	n.wantHead(w.genesis)
}

func TestASkipKeepsItsOldHeadUntilItHasANewOneToShow(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 80, everyTwoSeconds)
	n := start(t, w, stages.Config{})
	n.announce(base.at(20))
	n.firstBlock, n.firstHeader = 81, 70
	n.restartWith(base.at(70).ref())
	n.certify(base)
	skip := func() {
		for range 30 {
			n.announce(base)
			n.OfferChunk(base.ref(), wholeChunk(base), func(error) {})
		}
	}
	skip()
	n.wantHead(base.at(20))
	n.cutPower()
	n.wantHead(base.at(20))
	n.firstBlock = 80
	skip()
	n.wantHead(base)
	n.wantMode(stages.Live)
}

func TestASnapshotWhoseBlockAndItsSuccessorsArePrunedIsBegunAgain(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 200, everyTwoSeconds)
	n := atUnreadBase(t, w, tip.at(75), stages.Config{})
	n.firstBlock = 150
	n.certify(tip.at(190))
	for range 60 {
		n.announce(tip)
		n.OfferChunk(tip.at(190).ref(), wholeChunk(tip.at(190)), func(error) {})
	}
	n.wantHead(tip)
}

func TestABaseThatWasTheCheckpointIsJudgedUnderALowerOne(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	n := start(t, w, stages.Config{Checkpoint: base.ref(), Rule: notAtHeight(75)})
	n.certify(base)
	n.OfferChunk(base.ref(), wholeChunk(base), func(error) {})
	n.serve()
	n.wantHead(base)
	n.restartWith(base.at(10).ref())
	n.neverLive()
	n.serve()
	n.wantMode(stages.Halted)
	n.wantHead(base)
}

func TestLaterBlocksDoNotMakeAnUnjudgedStateTheBaseAndTheSuggestedCheckpointDoes(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	tip := w.grow(base, 2)
	n := atUnreadBase(t, w, base, stages.Config{})
	for range 40 {
		n.announce(tip)
		n.pass(time.Minute)
	}
	n.wantHead(w.genesis)
	if status := n.Status(); status.Base.Height > 0 || !n.suggestsCheckpoint(base) {
		t.Fatalf("its base is %s, and it says: %s", status.Base, status.Reason)
	}
	n.restartWith(base.ref())
	n.announce(tip)
	n.wantHead(tip)
	n.wantMode(stages.Live)
}

func TestAWithheldBlockIsPassedOverOnceTheNextIsFinalAndIsStillJudged(t *testing.T) {
	for _, valid := range []bool{true, false} {
		for steps := 0; steps < 40; steps++ { // before a power cut
			w := newWorld()
			withheld := w.grow(w.genesis, 15)
			tip := w.grow(withheld, 5)
			config := stages.Config{Rule: notAtHeight(15)}
			if valid {
				config.Rule = nil
			}
			n := atUnreadBase(t, w, withheld, config)
			n.announce(tip)
			n.OfferCertificate(tip.at(18).certificate())
			for range steps {
				n.step()
			}
			n.cutPower()
			n.certify(tip.at(18))
			n.wantHead(tip)
			n.wantMode(stages.Live)
			if base := n.Status().Base; base != tip.at(16).ref() {
				t.Fatal("the base is", base)
			}
			clear(n.withheld)
			n.serve()
			if !valid {
				n.wantMode(stages.Halted)
			} else if n.wantMode(stages.Live); len(n.Status().Gaps) > 0 || n.Status().Counters.Damaged > 0 {
				t.Fatalf("it has the gaps %v, and %d reports of damage", n.Status().Gaps, n.Status().Counters.Damaged)
			}
		}
	}
}

func TestAnInvalidBlockAfterAWithheldOneDoesNotBecomeTheBase(t *testing.T) {
	w := newWorld()
	withheld := w.grow(w.genesis, 75)
	n := atUnreadBase(t, w, withheld, stages.Config{Rule: notAtHeight(76)})
	n.certify(w.grow(withheld, 3))
	n.wantMode(stages.Halted)
	n.wantHead(w.genesis)
	if base := n.store.Progress().Base; base.Height > 0 {
		t.Fatal("it has saved the base", base)
	}
}

func TestThePayloadOfTheBaseIsAskedForWithTheFirstChunk(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	from := source(t, w, base)
	n := start(t, w, stages.Config{Checkpoint: base.at(10).ref()})
	n.certify(base)
	for side := range 2 {
		at, chunk := from.chunk(75, proof.Prefix{}.Child(side))
		n.OfferChunk(at, chunk, func(error) {})
		n.serve()
		n.firstBlock = 76 // the peer prunes it
	}
	n.wantHead(base)
}

func TestANodeSeeksThePayloadOfItsCheckpointForPeersThatTakeItsState(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	n := atUnreadBase(t, w, base, stages.Config{})
	n.restartWith(base.ref())
	n.serve()
	n.wantMode(stages.Live)
	clear(n.withheld)
	n.serve()
	if _, blocks := n.Held(); !slices.Contains(blocks, wire.Span{First: 75, Last: 75}) {
		t.Fatal("it offers", blocks)
	}
}

func TestTheBaseThatIsOfferedToPeersIsServedAndIsFetchedAgainIfItIsDamaged(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	n := start(t, w, stages.Config{Checkpoint: base.ref()})
	n.sync(source(t, w, base), base, time.Minute)
	n.wantHeld(wire.Span{First: 75, Last: 75})
	n.wantBlocks(base, 75, 75)
	n.spoil("blocks", base.Body.Bytes())
	if _, err := n.View().Block(stages.Selector{}); err == nil {
		t.Fatal("a damaged block is served")
	}
	n.announce(base)
	n.certify(base)
	n.wantBlocks(base, 75, 75)
}

func TestAWithheldPayloadThatComesAfterAPowerCutWithdrawsNoBase(t *testing.T) {
	const most = 20
	for steps := range most + 1 {
		w := newWorld()
		withheld := w.grow(w.genesis, 15)
		tip := w.grow(withheld, 5)
		n := atUnreadBase(t, w, withheld, stages.Config{})
		n.announce(tip)
		n.pass(2 * time.Second)
		n.OfferCertificate(tip.at(18).certificate())
		for range steps {
			if !n.step() {
				n.pass(100 * time.Millisecond)
			}
		}
		reported := n.Status().Base
		clear(n.withheld)
		n.cutPower()
		n.certify(tip.at(18))
		n.wantHead(tip)
		if base := n.Status().Base; (reported.Height > 0 || steps == most) && base != reported {
			t.Errorf("after %d steps its base was %s, and is now %s", steps, reported, base)
		}
	}
}
