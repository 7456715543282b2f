package stages_test

import "testing"

func TestALostHeaderRefusesNoStartWithoutANewRule(t *testing.T) {
	t.Parallel()
	for name, stopped := range map[string]func(*testing.T) (*node, *block){
		"no rule": func(t *testing.T) (*node, *block) { return archive(t, 1) },
		"no rule, pruned": func(t *testing.T) (*node, *block) {
			n, _, tip := prunedFromGenesis(t, func(_ *world, head *block) *block { return head })
			return n, tip
		},
		"the same rule": func(t *testing.T) (*node, *block) {
			n, tip := archive(t, 1)
			n.config.Rule, n.config.RuleName = notAtHeight(1000), "same"
			n.mustBoot()
			n.certify(tip.at(55)) // the rule is recorded with the next progress
			n.stop()
			return n, tip
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, tip := stopped(t)
			n.loseBlock(tip.at(45), false)
			n.mustBoot()
			n.announce(tip)
			n.wantHead(tip)
		})
	}
}

func TestANewRuleAsksForNoBlockBelowTheBase(t *testing.T) {
	t.Parallel()
	n, _, tip := pruned(t, 1)
	n.stop()
	n.loseBlock(tip.at(15), false)
	n.config.Rule, n.config.RuleName = notAtHeight(1000), "new"
	n.mustBoot()
	n.announce(tip)
	n.wantHead(tip)
}
