package stages_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
)

func TestAPowerCutAsASkipBeginsKeepsAHeadWhoseStateWasNeverFlushed(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	n := start(t, w, stages.Config{})
	n.announce(tip.at(20))
	n.certify(tip.at(15))
	n.config.Checkpoint, n.firstBlock, n.firstHeader = tip.at(70).ref(), 70, 70
	n.cutPower()
	n.announce(tip)
	n.stuck[machine.Apply] = true
	n.pass(time.Minute)
	if len(n.store.Progress().Earlier) == 0 || n.state.Durable().Height > 0 {
		t.Fatal("the skip is not saved, or the state is")
	}
	n.cutPower()
	n.wantHead(tip.at(20))
	if status := n.Status(); status.Finalized.Height != 15 || status.Saved.Diffs != 20 {
		t.Fatalf("%+v", status)
	}
	n.sync(source(t, w, tip), tip, 90*time.Second)
	n.wantHead(tip)
}

func TestAReorgDuringRecoveryDoesNotEndItBelowTheFormerHead(t *testing.T) {
	for _, fork := range []uint64{39, 20, 0} {
		t.Run(fmt.Sprint("fork at ", fork), func(t *testing.T) {
			w, n, head := following(t, 40)
			rival := w.grow(head.at(fork), 1, heavier(100))
			n.fs = n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
			n.plan.SpillBytes = 1 << 30 // so that it replays one block at a time
			if err := n.open(); err != nil {
				t.Fatal(err)
			}
			n.stuck[machine.Save] = true
			n.push(rival)
			if !n.recovered() {
				t.Fatal("recovery waits for a block that has come since the start")
			}
			n.wantHead(head)
			n.stuck[machine.Save] = false
			n.pass(0)
			n.wantHead(rival)
		})
	}
}

func TestRecoveryRegainsTheFormerHeadIfTheSavedTipIsInvalid(t *testing.T) {
	w, n, head := following(t, 40)
	invalid := w.grow(head.at(20), 1, heavier(100), wrongRoot)
	n.stuck[machine.Apply] = true
	n.push(invalid)
	n.pass(time.Second)
	if tip := n.store.Progress().HighWater.Best(); tip.Ref() != invalid.ref() {
		t.Fatal("the saved tip is", tip.Ref())
	}
	n.fs = n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	n.plan.SpillBytes = 1 << 30
	if err := n.open(); err != nil {
		t.Fatal(err)
	}
	n.stuck[machine.Save] = true
	rival := w.grow(head.at(20), 1, heavier(200))
	n.push(rival)
	if !n.recovered() {
		t.Fatal("recovery waits for a block that has come since the start")
	}
	n.wantHead(head)
	n.stuck[machine.Save] = false
	n.pass(0)
	n.wantHead(rival)
}
