package stages_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/internal/stages"
)

// These tests are of damage that a tool leaves for the node to repair.

// repairedWithABadUndo has been repaired offline, though the way back from block 32 is damaged. Its head is block 40.
func repairedWithABadUndo(t *testing.T) (n, from *node, head *block) {
	n, from, head = pruned(t, 10)
	n.stop()
	hash := head.at(32).ref().Hash
	n.spoil("state", hash[:])
	n.repairOfflineAndStart()
	return n, from, head
}

func (n *node) repairOfflineAndStart() {
	t := n.t
	n.mustBoot()
	if n.state.Store().Scrub(t.Context()) == nil {
		t.Fatal("nothing is damaged")
	}
	if err := stages.SalvageOffline(t.Context(), n.store, n.state, n.world.genesis.Header, n.store.Progress()); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(n.state.Close(), n.store.Close()); err != nil {
		t.Fatal(err)
	}
	n.mustBoot()
}

func TestANodeFindsTheDamageThatAToolHasLeftAfterAReadError(t *testing.T) {
	t.Parallel()
	n, from, tip := pruned(t, 100)
	n.stop()
	n.spoilValues(tip, 1)
	n.fs = errorfs.Wrap(n.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && op.Path == "state/manifest.spare" {
			return syscall.EIO
		}
		return nil
	}))
	if n.repairOfflineAndStart(); n.state.Head() != tip.ref() {
		t.Fatal("the tool has changed the state")
	}
	if fetched := n.supply(from, tip, 20*time.Second); fetched == 0 || fetched > stateBytes(tip)/8 {
		t.Errorf("it has fetched %d of %d bytes", fetched, stateBytes(tip))
	}
	n.wantState(tip)
	if n.certify(tip); n.store.Progress().LeftDamage != nil {
		t.Error("the tool's note has outlasted the repair")
	}
}

func TestAnOfflineRepairKeepsTheSoundHistoryThatAReorgNeeds(t *testing.T) {
	t.Parallel()
	n, _, head := repairedWithABadUndo(t)
	rival := n.world.grow(head.parent, 5, muchLater)
	n.certify(rival)
	n.hear(rival, 10*time.Second)
	n.wantState(rival)
}

func TestANodeRepairsTheHistoryThatAToolHasLeftDamagedThoughFinalityStalls(t *testing.T) {
	t.Parallel()
	n, from, head := repairedWithABadUndo(t)
	if n.state.Damage() == nil {
		t.Error("the start has not looked for the damage")
	}
	n.supply(from, head, 2*time.Minute)
	n.wantState(head)
	if err := n.state.Store().Scrub(t.Context()); err != nil {
		t.Error(err)
	}
}
