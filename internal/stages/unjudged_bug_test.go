package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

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

func TestAWithheldBaseDoesNotHoldUpItsSuccessorsAndIsStillJudged(t *testing.T) {
	w := newWorld()
	base := w.grow(w.genesis, 75)
	tip := w.grow(base, 2)
	n := atUnreadBase(t, w, base, stages.Config{Rule: notAtHeight(75)})
	n.announce(tip)
	n.wantMode(stages.Live)
	n.wantHead(tip)
	clear(n.withheld)
	n.serve()
	n.wantMode(stages.Halted)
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

// B503: only a wait without end could keep this from happening.
func TestAnInvalidBaseIsNotReportedThoughItsPayloadIsWithheld(t *testing.T) {
	testmark.KnownBug(t, "B503")
	w := newWorld()
	base := w.grow(w.genesis, 75)
	n := atUnreadBase(t, w, base, stages.Config{Rule: notAtHeight(75)})
	next := w.grow(base, 1)
	n.withheld[next.ref()] = true
	n.announce(next)
	n.pass(15 * time.Second)
	n.wantHead(w.genesis)
}

func TestACertificateForARivalOfABlockInAGapHaltsOnceTheGapIsFilled(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{})
	n.OfferCertificate(w.grow(tip.at(49), 1, heavier(1)).certificate())
	n.fillGap(tip)
	n.wantMode(stages.Halted)
}

func TestNoFloodOfTrueCertificatesOrRestartHidesARivalInAGap(t *testing.T) {
	for _, rival := range []bool{true, false} {
		w := newWorld()
		tip := w.grow(w.genesis, 90, everyTwoSeconds)
		n := skipped(t, w, tip, stages.Config{})
		for _, b := range tip.at(69).after(15) {
			if b.Header.Height == 50 && rival {
				b = w.grow(tip.at(49), 1, heavier(1))
			}
			n.OfferCertificate(b.certificate())
		}
		n.pass(time.Second)
		n.wantMode(stages.Live)
		n.cutPower()
		n.fillGap(tip)
		if halted := n.Status().Mode == stages.Halted; halted != rival {
			t.Fatal("with a rival:", rival, "; halted:", halted)
		}
		if left, err := n.store.UncomparedHeights(); !rival && (len(left) > 0 || err != nil) {
			t.Fatal("certificates are still kept at", left, err)
		}
	}
}

func TestTwoOldCertificatesForOneHeightBelowTheFirstHeaderHalt(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 80)
	n := start(t, w, stages.Config{Checkpoint: tip.at(70).ref()})
	n.certify(tip)
	n.certify(tip.at(12))
	n.cutPower()
	n.certify(w.grow(tip.at(11), 1, heavier(1)))
	n.wantMode(stages.Halted)
	n.restartWith(tip.at(72).ref())
	n.wantMode(stages.Halted)
}

func TestACertificateForARivalHaltsThoughItCameInACrowd(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90)
	rival := w.grow(tip.at(49), 1, heavier(1))
	for name, crowd := range map[string]func(*node){
		"of old ones": func(n *node) {
			n.certify(tip)
			for _, b := range append(tip.at(10).after(0), rival) {
				n.OfferCertificate(b.certificate())
			}
		},
		"of lower runs": func(n *node) {
			for _, b := range append(tip.after(60), rival) {
				n.OfferCertificate(b.certificate())
			}
		},
		"of higher runs": func(n *node) {
			for _, b := range append(tip.at(30).after(0), rival, tip) {
				n.OfferCertificate(b.certificate())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := start(t, w, stages.Config{})
			crowd(n)
			n.announce(tip)
			n.wantMode(stages.Halted)
		})
	}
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
