package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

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
