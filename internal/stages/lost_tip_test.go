package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

func TestARestartDoesNotForgetThatARetiredKeyTookTheTip(t *testing.T) {
	n, head, _ := stopped(t, 3, 3)
	n.stop()
	n.mustBoot() // which begins a new log
	head = n.world.grow(head, 5, signedAt(-time.Second))
	n.push(head.after(3)...)
	n.wantHead(head)
	n.cutPowerAndLose(n.newestLog())
	n.rotateAt(8)
	for range 3 {
		n.mustBoot()
		n.mustNotAnswerBelow(head.parent)
		n.pass(time.Minute)
		n.fs = n.snapshotOfDisk()
	}
}

func TestATipThatANewRuleRefusesLeavesItsAncestorsAsAFloor(t *testing.T) {
	for name, lose := range map[string]func(n *node, head *block){
		"a payload":      func(n *node, head *block) { n.spoil("blocks", head.at(6).Diff.Bytes()) },
		"a header":       func(n *node, head *block) { n.spoil("blocks", head.at(6).Header.Encode()) },
		"its parent":     func(n *node, head *block) { n.spoil("blocks", head.at(7).Header.Encode()) },
		"the newest log": func(n *node, _ *block) { n.lose(n.newestLog()) },
	} {
		t.Run(name, func(t *testing.T) {
			n, head, _ := stopped(t, 3, 8)
			n.cutPowerAndLose()
			lose(n, head)
			n.config.Rule, n.config.RuleName = notAtHeight(8), "new"
			n.withheld[head.at(6).ref()], n.withheld[head.at(7).ref()] = true, true
			for range 3 {
				n.mustBoot()
				n.mustNotAnswerBelow(head.parent)
				n.announce(head.at(5))
				_, _ = n.OfferBlock(head.Block) // the rule may refuse it at once
				n.pass(time.Minute)
				n.fs = n.snapshotOfDisk()
			}
			clear(n.withheld)
			n.announce(head.parent)
			n.config.Rule, n.config.RuleName = anyBlock{}, "mended"
			n.mustBoot()
			n.pass(time.Second)
			n.makeFinal(n.announceNewBlock(head))
			n.wantMode(stages.Live)
		})
	}
}

func TestAStateOnALongerBranchThatHasLostDoesNotLoseAProvenTip(t *testing.T) {
	n, old, _ := stopped(t, 18, 18)
	first := n.newestLog()
	n.stop()
	n.mustBoot()
	final := n.world.grow(old.at(12), 3, signedAt(-2*time.Second), heavier(100))
	n.announce(final)
	n.pass(time.Second)
	n.wantHead(final)
	n.cutPowerAndLose(first)
	n.mustBoot()
	n.mustNotAnswerBelow(final)
	n.announce(final)
	n.pass(time.Minute)
	n.wantMode(stages.Live)
}

func TestANodeThatHasLostAllButOneCopyOfItsRecordRegainsItsHead(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	n.cutPowerAndLose("blocks", expand(headRecord)[1], "state")
	n.wantRefusalsUpTo(tip)
	n.announce(tip)
	n.wantMode(stages.Live)
}

// The state stays on the first branch throughout, and a restart comes between the reorgs and the loss.
func TestAStateOnABranchThatWasLeftTwoReorgsAgoDoesNotLoseAProvenTip(t *testing.T) {
	n, old, _ := stopped(t, 18, 18)
	first := n.newestLog()
	n.stop()
	state := n.snapshotOfDisk()
	n.mustBoot()
	n.announce(n.world.grow(old.at(16), 2, signedAt(-2*time.Second), heavier(10)))
	final := n.world.grow(old.at(12), 3, signedAt(-3*time.Second), heavier(100))
	n.announce(final)
	n.pass(time.Second)
	n.cutPower()
	final = n.world.grow(final, 1, signedAt(-time.Second))
	n.announce(final)
	n.wantHead(final)
	n.cutPowerAndLose(first, "state")
	n.putBack(state, "state")
	n.mustBoot()
	n.mustNotAnswerBelow(final)
	n.announce(final)
	n.pass(time.Minute)
	n.wantMode(stages.Live)
}
