package stages_test

// These tests are about copies of a directory, and about a high-water mark whose block is ruled out.

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/stages"
)

func TestACopyInWhichNothingIsLostIsAnOldDiskAndBecomesTheNodesOwn(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	n.moveToACopy()
	n.mustBoot()
	n.pass(0)
	n.wantMode(stages.Live)
	n.cutPowerAndLose(n.newestLog(), "state")
	n.mustBoot()
	n.mustNotAnswerBelow(tip)
	n.announce(tip)
	n.wantMode(stages.Live)
}

func TestLosingOneCopyOfTheRecordHoldsNoStartBack(t *testing.T) {
	for _, path := range expand(headRecord) {
		n, _, _ := stopped(t, 3, 8)
		n.cutPowerAndLose(path)
		n.mustBoot()
		n.pass(0)
		n.wantMode(stages.Live)
	}
}

// A pending block is recorded before its root is checked, so it can be a block that never was the head.
func TestATipOnAnotherBranchThatIsRuledOutDoesNotTakeTheFloorWithIt(t *testing.T) {
	for name, ruleOut := range map[string]func(n *node, head, rival *block){
		"it is invalid":        func(n *node, _, rival *block) { n.announce(rival) },
		"finality excludes it": func(n *node, head, _ *block) { n.certify(head.at(6)) },
	} {
		t.Run(name, func(t *testing.T) {
			n, head, _ := stopped(t, 3, 8)
			rival := n.world.grow(head.at(4), 1, signedAt(-time.Second), heavier(100), wrongRoot)
			if _, err := n.OfferBlock(rival.Block); err != nil {
				t.Fatal(err)
			}
			for n.store.Progress().HighWater.Best().Ref() != rival.ref() {
				if !n.step() {
					t.Fatal("the rival was never the Tip")
				}
			}
			n.wantHead(head)
			n.cutPowerAndLose(n.newestLog())
			n.withheld[head.ref()] = true
			for range 2 {
				n.mustBoot()
				n.mustNotAnswerBelow(head)
				ruleOut(n, head, rival)
				n.announce(head.parent)
				n.pass(time.Minute)
				n.wantHead(head.parent)
				n.fs = n.snapshotOfDisk()
			}
			clear(n.withheld)
			n.makeFinal(n.announceNewBlock(head))
			n.wantMode(stages.Live)
		})
	}
}

func TestACopyIsTheNodesOwnFromItsFirstAnswer(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	n.moveToACopy()
	n.mustBoot()
	for n.Status().Mode != stages.Live {
		if !n.step() {
			t.Fatal(n.Status().Reason)
		}
	}
	n.cutPowerAndLose("state/manifest")
	n.mustBoot()
	n.wantHead(tip)
	n.wantMode(stages.Live)
}

func TestATipThatFinalityRulesOutLeavesItsFinalAncestorsAsAFloor(t *testing.T) {
	n, head, _ := stopped(t, 3, 8)
	final := n.world.grow(head.parent, 2, signedAt(-2*time.Second))
	n.cutPowerAndLose()
	n.spoil("blocks", head.at(6).Diff.Bytes())
	n.withheld[head.at(6).ref()] = true
	for range 2 {
		n.mustBoot()
		n.mustNotAnswerBelow(head.parent)
		n.certify(final)
		n.announce(final)
		n.pass(time.Minute)
		n.fs = n.snapshotOfDisk()
	}
	clear(n.withheld)
	n.announce(final)
	n.wantMode(stages.Live)
}

// rotateAt has the next start take another key for some heights, and the first again from a later one, if any.
func (n *node) rotateAt(heights ...uint64) {
	n.config.Genesis = refchain.NewNetwork(1).Genesis
	for i, height := range heights {
		key := refchain.NewNetwork(uint64(2 - i%2)).Genesis.Sequencers[0].PublicKey
		n.config.Genesis.Sequencers = append(n.config.Genesis.Sequencers, chain.Sequencer{FromHeight: height, PublicKey: key})
	}
	n.damaged = true // a rotation may lower the head
}

func TestATipWhoseKeyIsRetiredLeavesADamagedNodeWaiting(t *testing.T) {
	n, head, _ := stopped(t, 3, 8)
	n.cutPowerAndLose(n.newestLog(), "state")
	n.rotateAt(8)
	for range 2 {
		n.mustBoot()
		n.mustNotAnswerBelow(head.parent)
		n.announce(head.at(6))
		n.pass(time.Minute)
		n.fs = n.snapshotOfDisk()
	}
}

func TestATipAboveARetiredBlockHoldsNoSoundNodeBack(t *testing.T) {
	n, head, _ := stopped(t, 3, 8)
	n.stop()
	n.rotateAt(5, 7)
	n.mustBoot()
	n.pass(time.Second)
	n.wantHead(head.at(4))
	n.wantMode(stages.Live)
}

func TestAStateAboveARetiredBlockIsNoLossInACopy(t *testing.T) {
	n, head, _ := stopped(t, 3, 30)
	flush(n)
	n.stop()
	n.moveToACopy()
	n.rotateAt(5, 7)
	n.mustBoot()
	n.pass(time.Second)
	n.wantHead(head.at(4))
	n.wantMode(stages.Live)
}

func TestAKillWhileAReorgIsLinkedIsNotTakenForALoss(t *testing.T) {
	n, old, _ := stopped(t, 50, 50)
	n.certify(old.at(10))
	flush(n)
	final := n.world.grow(old.at(10), 50, signedAt(-2*time.Second))
	n.firstHeader, n.firstBlock = 29, 100
	n.certify(final)
	n.pass(time.Second)
	n.cutPower()
	n.firstHeader, n.firstBlock = 0, 0
	n.announce(final)
	n.pass(time.Minute)
	n.wantHead(final)
	n.wantMode(stages.Live)
}

func TestAPowerCutWhileARetiredKeyDropsALongBranchIsNotTakenForALoss(t *testing.T) {
	n, _, _ := stopped(t, 30, 30)
	n.stop()
	rotated := refchain.NewNetwork(1).Genesis
	next := chain.Sequencer{FromHeight: 5, PublicKey: refchain.NewNetwork(2).Genesis.Sequencers[0].PublicKey}
	rotated.Sequencers = append(rotated.Sequencers, next)
	n.config.Genesis = rotated
	n.damaged = true // a rotation may lower the head
	cuts := n.cutsAtEverySync()
	n.mustBoot()
	n.pass(time.Minute)
	n.wantMode(stages.Live)
	for _, n.fs = range *cuts {
		n.mustBoot()
		n.pass(time.Minute)
		n.wantMode(stages.Live)
	}
}

// No peer has the branch that lost, so the node cannot see that the certificate excludes it.
func TestAProofOverridesARecordedHeadThatFinalityMayHaveRuledOut(t *testing.T) {
	n, former, _ := stopped(t, 3, 20)
	n.cutPowerAndLose("blocks")
	n.mustBoot()
	light := n.world.grow(former.at(4), 2, signedAt(-time.Second))
	n.certify(light)
	n.wantWaiting("regaining block 20")
	n.announceNewBlock(light)
	n.wantStale(false)
	n.cutPower()
	n.wantStale(true)
}

func TestAfterALossANodeAnswersOnlyOnceItsFinalizedBlockIsBack(t *testing.T) {
	n, former, _ := stopped(t, 3, 8)
	older := n.snapshotOfDisk()
	n.certify(former.at(6))
	n.cutPowerAndLose("blocks")
	n.putBack(older, "blocks")
	n.mustBoot()
	check := func() {
		if s := n.Status(); s.Mode == stages.Live && s.Finalized.Height < 6 {
			t.Fatalf("it is live with block %d finalized", s.Finalized.Height)
		}
	}
	check()
	n.Listen(stages.Listener{Changed: check})
	n.pass(time.Second)
	n.wantMode(stages.Live)
}
