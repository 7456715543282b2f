package stages_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
)

func TestNoCheckpointEndsAHaltOnConflictingCertificates(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 80)
	rival := w.grow(tip.at(11), 1, heavier(1))
	offer := func(n *node, blocks ...*block) {
		for _, b := range blocks {
			n.OfferCertificate(b.certificate())
			n.pass(0)
		}
	}
	conflicts := map[string]func(*node){
		"for one height": func(n *node) { offer(n, tip.at(12), tip.at(20), rival) },
		"for a rival of a linked header": func(n *node) {
			offer(n, tip.at(20))
			n.offerHeaders(tip.at(20).after(0))
			offer(n, rival)
		},
		"whose runs meet": func(n *node) {
			offer(n, rival, tip.at(20))
			n.offerHeaders(tip.at(20).after(12))
		},
		"whose runs both have headers": func(n *node) {
			n.offerHeaders(append(tip.at(20).after(0), rival))
			offer(n, rival, tip.at(20))
		},
	}
	checkpoint := func(height uint64) chain.Ref {
		if height == 0 {
			return chain.Ref{}
		}
		return tip.at(height).ref()
	}
	for name, conflict := range conflicts {
		for _, first := range []uint64{0, 5, 12, 20} {
			if first > 5 && name != "for one height" {
				continue // the node need not link the headers below its checkpoint
			}
			t.Run(fmt.Sprint(name, " under ", first), func(t *testing.T) {
				n := start(t, w, stages.Config{Checkpoint: checkpoint(first)})
				conflict(n)
				n.pass(0)
				n.wantMode(stages.Halted)
				for _, height := range []uint64{70, 3, 0, 72} {
					n.stop()
					n.headers = 0 // they are counted from the new start
					n.config.Checkpoint, n.config.AllowStaleStart = checkpoint(height), true
					n.mustBoot()
					n.neverLive()
					n.OfferCertificate(tip.certificate())
					n.pass(time.Second)
					n.wantMode(stages.Halted)
				}
			})
		}
	}
}

func TestACertificateWhoseRunAHigherCheckpointDropsIsStillCompared(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 80)
	for _, order := range [][]uint64{{12, 20}, {20, 12}} {
		n := start(t, w, stages.Config{})
		for _, height := range order {
			n.OfferCertificate(tip.at(height).certificate())
		}
		n.restartWith(tip.at(70).ref())
		n.certify(w.grow(tip.at(11), 1, heavier(1)))
		n.wantMode(stages.Halted)
	}
}

func TestAHaltThatOnlyAWrongCheckpointCausedEndsWithIt(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 30)
	wrong := w.grow(tip.at(11), 5, heavier(1))
	for _, certified := range []uint64{14, 16, 20} {
		n := start(t, w, stages.Config{})
		n.announce(tip.at(10))
		n.certify(tip.at(8))
		n.firstBlock = 100
		n.restartWith(wrong.ref())
		n.serve()
		n.certify(tip.at(certified))
		n.wantMode(stages.Halted)
		n.firstBlock = 0
		n.restartWith(chain.Ref{})
		n.announce(tip)
		n.wantHead(tip)
		n.wantMode(stages.Live)
	}
}

type notAtHeights map[uint64]bool

func (r notAtHeights) Check(b *chain.Block) error {
	if r[b.Header.Height] {
		return errors.New("it breaks the embedder's rule")
	}
	return nil
}

func TestEveryInvalidBlockOfOneStepOfARepairKeepsItsVerdict(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := skipped(t, w, tip, stages.Config{Rule: notAtHeights{40: true, 60: true}, RuleName: "first"})
	n.fillGap(tip)
	n.stop()
	n.spoil("blocks", tip.at(40).Body.Bytes())
	n.withheld[tip.at(40).ref()] = true
	n.config.Rule, n.config.RuleName, n.config.Checkpoint = notAtHeight(40), "second", tip.at(30).ref()
	n.mustBoot()
	n.serve()
	n.wantMode(stages.Halted)
}
