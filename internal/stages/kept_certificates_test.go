package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestAHaltOnTwoCertificatesOutlastsTheLossOfTheKeptOne(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 80)
	n := start(t, w, stages.Config{Checkpoint: tip.at(70).ref()})
	n.certify(tip)
	n.certify(tip.at(12))
	n.certify(w.grow(tip.at(11), 1, heavier(1)))
	n.wantMode(stages.Halted)
	if err := n.fs.RemoveAll("blocks.certificates"); err != nil {
		t.Fatal(err)
	}
	for _, checkpoint := range []uint64{72, 74} {
		n.restartWith(tip.at(checkpoint).ref())
		n.serve()
		n.wantMode(stages.Halted)
	}
}

func TestAStartComparesAKeptCertificateBeforeItAnswers(t *testing.T) {
	for _, rival := range []bool{true, false} {
		w := newWorld()
		tip := w.grow(w.genesis, 80)
		n := start(t, w, stages.Config{Checkpoint: tip.at(70).ref(), AllowStaleStart: true})
		n.certify(tip)
		n.OfferChunk(tip.ref(), wholeChunk(tip), func(error) {})
		n.serve()
		n.wantMode(stages.Live)
		kept, want := tip.at(12), stages.Live
		if rival {
			kept, want = w.grow(tip.at(11), 1, heavier(1)), stages.Halted
		}
		n.certify(kept)
		n.restartWith(tip.at(5).ref())
		if rival {
			n.neverLive()
		}
		n.serve()
		n.wantMode(want)
	}
}

// More come at once than the node looks up, on a still chain, where no commit records what it has applied.
func TestAFloodOfCertificatesForAppliedHeightsWritesNoFile(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 100)
	n := start(t, w, stages.Config{})
	n.announce(tip)
	n.certify(tip.at(90))
	for height := range uint64(89) {
		n.OfferCertificate(tip.at(height + 1).certificate())
	}
	n.pass(time.Second)
	if names, _ := n.fs.List("blocks.certificates"); len(names) > 0 {
		t.Fatal("it has written", names)
	}
}

func TestKeptCertificatesAreDeletedOnceTheirStretchIsApplied(t *testing.T) {
	testmark.Slow(t)
	w := newWorld()
	w.transactionBytes = 32
	tip := w.grow(w.genesis, 1030)
	n := start(t, w, stages.Config{})
	n.firstBlock = 2000
	n.certify(tip.at(10))
	n.certify(tip.at(20))
	if kept, _ := n.store.UncomparedHeights(); !kept.Has(10) {
		t.Fatal("the overtaken certificate is not kept")
	}
	n.push(tip.parent.after(0)...)
	n.certify(tip.parent)
	n.push(tip)
	n.pass(time.Second)
	if kept, err := n.store.UncomparedHeights(); len(kept) > 0 || err != nil {
		t.Fatal("certificates are still kept at", kept, err)
	}
}
