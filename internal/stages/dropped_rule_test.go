package stages_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// refusingBlock10 is a node whose rule keeps it at block 9 of 30.
func refusingBlock10(t *testing.T) (*node, *block) {
	w := newWorld()
	tip, n := w.grow(w.genesis, 30), start(t, w, stages.Config{Rule: notAtHeight(10), RuleName: "strict", AllowStaleStart: true})
	n.announce(tip)
	n.pass(stages.GatherTime)
	n.wantHead(tip.at(9))
	return n, tip
}

func TestAHaltThatARuleHasCausedNamesItAndEndsWithIt(t *testing.T) {
	n, tip := refusingBlock10(t)
	n.certify(tip.at(20))
	n.wantMode(stages.Halted)
	if reason := n.Status().Reason; !strings.Contains(reason, `"strict"`) {
		t.Errorf("it says %q", reason)
	}
	n.config.Rule = nil
	n.restartWith(tip.at(20).ref())
	n.announce(tip)
	n.pass(stages.GatherTime)
	n.wantHead(tip)
	n.wantMode(stages.Live)

	n.stop()
	n.config.Rule = notAtHeight(10)
	if err := n.boot(); !errors.Is(err, blockstore.ErrIncompatible) {
		t.Fatalf("a start with the rule, which a final block breaks: %v", err)
	}
}

func TestARuleThatReturnsRefusesAgainWhatWasAppliedWithoutIt(t *testing.T) {
	n, tip := refusingBlock10(t)
	for range 2 {
		n.config.Rule = nil
		n.cutPower()
		n.announce(tip)
		n.pass(stages.GatherTime)
		n.wantHead(tip)

		n.config.Rule, n.promises = notAtHeight(10), promises{saved: n.saved} // a rule may lower the head
		n.cutPower()
		n.announce(tip)
		n.wantHead(tip.at(9))
	}
}

func TestAToolKeepsTheVerdictsOfTheNodesRule(t *testing.T) {
	n, tip := refusingBlock10(t)
	n.config.Rule, n.config.Offline = nil, true
	n.restartWith(chain.Ref{})
	n.announce(tip)
	n.pass(stages.GatherTime)
	n.wantHead(tip.at(9))
}

func TestOnlyTheFirstStartWithoutARuleWithdrawsVerdicts(t *testing.T) {
	n, tip := refusingBlock10(t)
	n.config.Rule = nil
	n.restartWith(chain.Ref{})
	n.announce(n.world.grow(tip, 1, wrongRoot))
	n.pass(stages.GatherTime)
	n.restartWith(chain.Ref{})
	if got := n.Status().Counters.InvalidAtStart; got != 1 {
		t.Fatalf("it remembers %d invalid blocks", got)
	}
}
