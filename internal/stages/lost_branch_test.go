package stages_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// These tests are of a state that has lost its history, and whose last blocks finality rules out.

// onALosingBranch runs a test on such nodes, which are stopped. The rival forks two blocks below their head.
func onALosingBranch(t *testing.T, test func(t *testing.T, n *node, head, rival *block)) {
	t.Parallel()
	for kind, stopped := range map[string]func(*testing.T) (*node, *block){
		"an archive": func(t *testing.T) (*node, *block) { return archive(t, 10) },
		"with a checkpoint": func(t *testing.T) (*node, *block) {
			n, _, head := pruned(t, 10)
			n.stop()
			return n, head
		},
		"with none": func(t *testing.T) (*node, *block) {
			n, _, head := prunedFromGenesis(t, func(_ *world, head *block) *block { return head })
			return n, head
		},
	} {
		t.Run(kind, func(t *testing.T) {
			n, head := stopped(t)
			n.removeAll(".history")
			n.syncDirectories()
			n.firstBlock = head.Header.Height - 1
			test(t, n, head, n.world.grow(head.parent.parent, 5, muchLater))
		})
	}
}

func (n *node) reachRivalCheaply(from *node, rival *block) {
	n.mustBoot()
	n.certify(rival)
	n.supplyLittle(from, rival)
}

func (n *node) supplyLittle(from *node, rival *block) {
	if fetched := n.supply(from, rival, 10*time.Second); fetched > stateBytes(rival)/8 {
		n.t.Errorf("it has fetched %d of %d bytes", fetched, stateBytes(rival))
	}
	n.wantState(rival)
}

func TestAStateWithoutHistoryLeavesALosingBranchByItsDiffs(t *testing.T) {
	onALosingBranch(t, func(t *testing.T, n *node, _, rival *block) {
		n.reachRivalCheaply(source(t, n.world, rival), rival)
	})
}

func TestAStateWithoutHistoryLeavesABranchThatIsRuledOutBelowItsHead(t *testing.T) {
	onALosingBranch(t, func(t *testing.T, n *node, head, rival *block) {
		n.mustBoot()
		n.certify(rival.at(head.Header.Height - 1))
		n.hear(rival, 35*time.Second) // it first waits for finality to reach its head
		n.supplyLittle(source(t, n.world, rival), rival)
	})
}

func TestAnOfflineRepairDoesNotTieAStateWithoutHistoryToItsBranch(t *testing.T) {
	t.Parallel()
	n, _, head := pruned(t, 10)
	n.stop()
	n.removeAll(".history")
	n.repairOfflineAndStart()
	n.stop()
	rival := n.world.grow(head.parent, 5, muchLater)
	n.reachRivalCheaply(source(t, n.world, rival), rival)
}

func TestAStateWithoutHistoryNeedsNoPeerToLeaveABranchWhoseKeysAreInItsDiffs(t *testing.T) {
	t.Parallel()
	n, _, fork := pruned(t, 10)
	n.world.ballast = 0
	fork = n.world.grow(fork, 60, everyTwoSeconds) // which write every key that the next may
	n.push(n.world.grow(fork, 1, everyTwoSeconds).after(40)...)
	n.stop()
	n.removeAll(".history")
	n.mustBoot()
	rival := n.world.grow(fork, 3, muchLater)
	n.certify(rival)
	n.wantState(rival)
}

func TestAPowerCutAnywhereInLeavingABranchWithoutHistoryEndsInTheRightState(t *testing.T) {
	testmark.Long(t)
	onALosingBranch(t, func(t *testing.T, first *node, _, rival *block) {
		from := source(t, first.world, rival)
		var cuts []cut
		cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
		first.reachRivalCheaply(from, rival)
		for _, c := range cuts {
			n := newNode(t, first.world, c.fs, first.config)
			n.damaged = true
			n.mustBoot()
			n.certify(rival)
			n.supply(from, rival, 20*time.Second)
			n.wantState(rival)
		}
	})
}

func TestAStateWithoutHistoryIsKeptUntilItIsReplacedIfTheBlocksOfItsLosingBranchAreGoneToo(t *testing.T) {
	t.Parallel()
	n, _, head := pruned(t, 10)
	n.stop()
	n.removeAll(".history")
	n.spoilBlock(head)
	rival := n.world.grow(head.parent, 5, muchLater)
	n.withheld[head.ref()] = true
	n.mustBoot()
	n.certify(rival)
	n.hear(rival, 5*time.Minute)
	n.wantKept(head)
	n.supply(source(t, n.world, rival), rival, 10*time.Second)
	n.wantState(rival)
	n.wantOneState()
}

func TestTheBlocksOfALosingBranchOutlastARestartUntilTheStateHasLeftThem(t *testing.T) {
	onALosingBranch(t, func(t *testing.T, n *node, head, rival *block) {
		n.mustBoot()
		n.stuck[machine.Apply] = true // so that the certificate is saved, and the repair does not begin
		n.certify(rival)
		n.stop()
		n.reachRivalCheaply(source(t, n.world, rival), rival)
		if _, err := n.store.Diff(head.ref()); err == nil {
			t.Error("it still has the losing blocks")
		}
	})
}
