package stages_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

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
		"the tail":             func(n *node) { n.lose(headRecord) },
		"a log's name":         func(n *node) { _ = n.fs.Rename(n.newestLog(), "blocks/#12") },
	} {
		t.Run(name, func(t *testing.T) {
			for failing := int64(1); ; failing++ {
				n, tip, _ := withOlderBlocks(t)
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

func TestAHeadThatAgedWhileADamagedNodeHeardItsPeersDoesNotOutweighWhatTheyShowed(t *testing.T) {
	n, tip := damagedWithAShortHeadAge(t)
	n.pass(time.Second)
	next := n.world.grow(tip, 1, signedAt(n.now.Sub(epoch)))
	better := n.world.grow(next, 1, signedAt(n.now.Sub(epoch)+time.Millisecond))
	n.announceFinal(next)
	n.mustNotAnswerBelow(better)
	n.pass(time.Second)
	n.OfferHeaders(better.Header)
	n.withheld[better.ref()] = true
	n.pass(4 * hearingTime)
	n.wantMode(stages.Syncing)
}

// freshThenLate gives a node a fresh head, and then a child of it that is already too old.
func freshThenLate(n *node, tip *block) {
	n.pass(time.Second)
	next := n.world.grow(tip, 1, signedAt(n.now.Sub(epoch)))
	late := n.world.grow(next, 1, signedAt(n.now.Sub(epoch)+time.Second))
	n.announceFinal(next)
	n.pass(5 * time.Second)
	n.announce(late)
	n.pass(4 * hearingTime)
}

func TestALateBlockAfterAFreshHeadDoesNotUndoTheStartOfASoundNode(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	n.config.AllowStaleStart, n.config.MaxHeadAge = false, 3*time.Second
	n.cutPowerAndLose()
	n.mustBoot()
	freshThenLate(n, tip)
	n.wantMode(stages.Live)
}

func TestBugALateBlockAfterAFreshHeadDoesNotUndoTheStartOfADamagedNode(t *testing.T) {
	n, tip := damagedWithAShortHeadAge(t)
	freshThenLate(n, tip)
	n.wantMode(stages.Live)
}

// The state was damaged at block 60. Block 53 breaks a new rule, and then becomes final.
func TestBugARestartDoesNotPassAnInvalidFinalBlockBesideADamagedState(t *testing.T) {
	testmark.Slow(t)
	first, tip := archive(t, 150)
	first.remove(slices.Max(repairBugFiles(first, "state", ".undo")))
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
