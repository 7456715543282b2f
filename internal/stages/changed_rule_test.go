package stages_test

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/stages/finality"
)

type notAtHeight uint64

func (r notAtHeight) Check(b *chain.Block) error {
	if b.Header.Height == uint64(r) {
		return errors.New("it breaks the embedder's rule")
	}
	return nil
}

// markUnder is a start with a rule that ends once it has marked the blocks, and before the state has left them.
func (n *node) markUnder(rule chain.Rule, name string) {
	plan, err := finality.Inspect(n.store, n.state, finality.Config{Genesis: n.config.Genesis, Rule: rule, RuleName: name, Log: slog.New(slog.DiscardHandler)})
	if err == nil {
		err = plan.Apply()
	}
	if err != nil {
		n.t.Fatal(err)
	}
}

func TestABlockThatIsStillAppliedIsNotPardonedUnlessItMeetsTheNewRule(t *testing.T) {
	_, n, tip := following(t, 10)
	n.pass(time.Minute)
	n.stop()
	n.mustBoot()
	n.markUnder(notAtHeight(8), "first")
	n.config.Rule, n.config.RuleName = notAtHeight(8), "second"
	n.promises = promises{saved: n.saved} // a new rule may lower the head
	n.cutPower()
	n.pass(time.Second)
	n.wantHead(tip.at(7))
}

func TestAFinalBlockThatAnotherRuleRefusedIsJudgedAgain(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{Rule: notAtHeight(8), RuleName: "mistaken"})
	tip := w.grow(w.genesis, 10)
	n.withheld[tip.at(8).ref()] = true
	n.announce(tip)
	n.certify(tip)
	clear(n.withheld)
	n.push(tip.at(8))
	n.pass(time.Second)
	n.wantMode(stages.Halted)

	n.stop()
	n.config.RuleName = "still mistaken"
	n.mustBoot()
	n.announce(tip)
	n.wantMode(stages.Halted)

	n.stop()
	n.config.Rule, n.config.RuleName = anyBlock{}, "mended"
	n.mustBoot()
	n.announce(tip)
	n.wantHead(tip)
}

func TestADamagedBlockThatIsStillAppliedIsLeftWhenItIsPardoned(t *testing.T) {
	_, n, tip := following(t, 10)
	n.pass(time.Minute)
	n.stop()
	n.mustBoot()
	n.markUnder(notAtHeight(8), "first")
	n.fs = n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	n.spoil("blocks", tip.at(8).Body.Bytes())
	n.config.Rule, n.config.RuleName = notAtHeight(8), "second"
	n.promises = promises{saved: n.saved} // a new rule may lower the head
	n.mustBoot()
	n.pass(time.Second)
	n.wantHead(tip.at(7))
}
