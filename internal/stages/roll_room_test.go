package stages_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// The disk runs short after the last chunk, when the state has yet to go from block 70 to block 80.
func TestBugRollingForwardTakesTheRoomOfADamagedStateThatWasKept(t *testing.T) {
	n, from, tip := prunedFromGenesis(t, func(_ *world, head *block) *block { return head })
	keys, disk := n.spoilValues(tip, 1), n.fs
	short, rolledBeside := false, false
	n.fs = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if _, err := disk.Stat("state/damaged"); short && err == nil && strings.HasPrefix(op.Path, "state") {
			rolledBeside = rolledBeside || len(statedb.Reached(disk, "state")) > 0
		}
		return nil
	}))
	n.mustBoot()
	_, _ = n.View().State(stages.Selector{}, keys, false) // which may find the damage
	n.serve()
	_, missing := n.MissingState()
	n.certify(tip)
	at, chunk := from.chunk(tip.Header.Height, missing[0])
	n.OfferChunk(at, chunk, func(error) {
		short, n.free = len(statedb.Reached(disk, "state")) == 0, func() int64 { return 1 << 10 }
	})
	n.serve()
	if !short || at != tip.ref() {
		t.Fatalf("the chunk at %s left nothing to roll forward", at)
	}
	n.wantState(tip)
	if rolledBeside {
		t.Error("the state was rolled forward while the damaged one had the last of the room")
	}
}
