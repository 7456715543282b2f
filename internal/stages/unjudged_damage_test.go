package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

// damagedAfterATool is a stopped node that last ran without a rule. Of its 31 blocks 10 are final, and block 20 is damaged.
func damagedAfterATool(t *testing.T) (*node, *block) {
	w := newWorld()
	tip := w.grow(w.genesis, 30)
	n := start(t, w, stages.Config{Rule: anyBlock{}, RuleName: "own", AllowStaleStart: true})
	n.announce(tip)
	n.certify(tip.at(10))
	n.stop()
	n.config.Rule, n.config.RuleName = nil, ""
	n.mustBoot()
	tip = w.grow(tip, 1)
	n.announce(tip)
	n.stop()
	n.spoil("blocks", tip.at(20).Body.Bytes())
	n.config.Rule, n.config.RuleName = anyBlock{}, "own"
	return n, tip
}

func TestADamagedBlockThatIsNotFinalIsFetchedAgainAfterARunWithoutTheRule(t *testing.T) {
	n, tip := damagedAfterATool(t)
	n.mustBoot()
	n.wantMode(stages.Syncing)
	n.announce(tip)
	n.pass(time.Minute)
	n.wantHead(tip)
	n.wantMode(stages.Live)
}

func TestADamagedBlockThatWasSparedTheRuleMeetsItWhenItComesAgain(t *testing.T) {
	for _, cutShort := range []bool{false, true} {
		n, tip := damagedAfterATool(t)
		n.config.Rule = notAtHeight(20)
		if cutShort { // the start ends once the progress says that every block has met the rule
			if err := n.open(); err != nil {
				t.Fatal(err)
			}
			n.cutPower()
		} else {
			n.mustBoot()
		}
		n.announce(tip)
		n.pass(time.Minute)
		n.wantHead(tip.at(19))
	}
}
