package stages_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestOneFailedWriteAmidTheStoresRecoveryForgetsNoLoss(t *testing.T) {
	testmark.Slow(t)
	for name, harm := range map[string]func(n *node){
		"the store's identity": func(n *node) { n.lose("blocks/FORMAT") },
		"the manifest":         func(n *node) { n.lose("blocks/MANIFEST", "blocks/FORMAT") },
		"only the record":      func(*node) {},
		"a log's name":         func(n *node) { _ = n.fs.Rename(n.newestLog(), "blocks/#12") },
	} {
		t.Run(name, func(t *testing.T) {
			for failing := int64(1); ; failing++ {
				n, tip, older := stopped(t, 8, 12)
				n.cutPowerAndLose(headRecord, "blocks")
				n.putBack(older, "blocks")
				harm(n)
				var writes atomic.Int64
				faulty := errorfs.Wrap(n.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && !strings.HasSuffix(op.Path, "LOCK") && writes.Add(1) == failing {
						return syscall.ENOSPC
					}
					return nil
				}))
				store, err := blockstore.Open(blockstore.Options{FS: faulty, Dir: "blocks", Genesis: n.world.genesis.ref().Hash, SegmentBytes: 8 << 10})
				if err == nil {
					_ = store.Close() // the fault may come here
				}
				if writes.Load() < failing {
					return
				} else if err == nil {
					continue
				}
				t.Log("write", failing, err)
				n.mustBoot()
				n.mustNotAnswerBelow(tip)
				n.announce(tip.at(4))
			}
		})
	}
}

// The state was damaged at block 60. Block 53 breaks a new rule, and then becomes final.
func TestBugARestartDoesNotPassAnInvalidFinalBlockBesideADamagedState(t *testing.T) {
	testmark.Slow(t)
	first, tip := archive(t, 150)
	first.remove(slices.Max(repairBugFiles(first, "state", ".history")))
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	first.mendAlone(tip, 60)
	n := newNode(t, first.world, cuts[0].fs.CrashClone(vfs.CrashCloneCfg{}), first.config)
	n.config.Rule, n.config.RuleName = notAtHeight(53), "new"
	for start := range 2 {
		n.mustBoot()
		n.certify(tip)
		n.announce(tip)
		n.serve()
		if status := n.Status(); status.Mode != stages.Halted || status.Head.Height >= 53 {
			t.Fatalf("after %d restarts it is %s at %s", start, status.Mode, status.Head.Ref())
		}
		n.fs = n.snapshotOfDisk()
	}
}
