package stages_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/offline"
	"github.com/tessel-network/tessel/internal/stages"
)

func TestARepairDoesNotTakeSkippedBlocksForALoss(t *testing.T) {
	w := newWorld()
	n := skipped(t, w, w.grow(w.genesis, 90, everyTwoSeconds), stages.Config{})
	n.stop()
	data, err := offline.Open(offline.Options{FS: n.fs, BlocksDir: "blocks", StateDir: "state", Genesis: network.Genesis})
	if err != nil {
		t.Fatal(err)
	}
	report, err := data.Check(t.Context())
	if err := errors.Join(err, data.Repair(t.Context(), report), data.Close()); err != nil {
		t.Fatal(err)
	}
	if n.mustBoot(); !report.Sound() || n.Status().HeldByLoss || n.Status().Counters.Damaged > 0 {
		t.Error("a sound disk counts as damaged:", n.Status().Reason)
	}
}

// The store has the base of a skip and the state is still the old one, as after a kill in its roll forward.
func TestASkipThatIsTakenBackLeavesNoGapToPassForALoss(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	old := start(t, w, stages.Config{})
	old.announce(tip.at(20))
	old.certify(tip.at(15))
	old.stop()
	n := skipped(t, w, tip, stages.Config{})
	n.stop()
	if err := n.fs.RemoveAll("state"); err != nil {
		t.Fatal(err)
	}
	if _, err := vfs.Clone(old.fs, n.fs, "state", "state"); err != nil {
		t.Fatal(err)
	}
	n.config.Checkpoint = chain.Ref{}
	if err := n.open(); err != nil {
		t.Fatal(err)
	}
	n.pass(time.Second)
	if p := n.store.Progress(); p.Base.Height > 0 || p.Gaps.Has(21) {
		t.Errorf("with the base at %s and the state at 20, the gaps are %v", p.Base, p.Gaps)
	}
}
