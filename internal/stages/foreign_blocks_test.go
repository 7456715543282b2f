package stages_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
)

func TestTheBlocksOfACheckpointedDirectoryDoNotMoveTheBaseOfAStateThatWasReplayed(t *testing.T) {
	other, from, tip := checkpointedAt20(t) // whose base is 30
	other.stop()
	n := start(t, other.world, stages.Config{})
	n.certify(tip.at(50))
	n.sync(from, tip, 20*time.Second)
	n.wantHead(tip)
	n.wantBaseZero()
	n.stop()

	err := n.fs.RemoveAll("blocks")
	if _, copyErr := vfs.Clone(other.fs, n.fs, "blocks", "blocks"); errors.Join(err, copyErr) != nil {
		t.Fatal(err, copyErr)
	}
	n.damaged = true
	n.mustBoot()
	if base := n.Status().Base; base.Height != 0 {
		t.Errorf("with no checkpoint, and a state that it replayed from block 0, its base is %s", base)
	}
}
