package stages_test

// A start that finds a loss also removes what showed it. These tests cut such starts short, and repeat them.

import (
	"errors"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// startsCutShort starts the node, and returns what a power cut or a kill would have left at each fsync.
func (n *node) startsCutShort() (cuts []*vfs.MemFS) {
	n.syncDirectories()
	disk := n.fs.(*vfs.MemFS)
	n.fs = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			killed := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}
			cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{}), disk.CrashClone(killed))
		}
		return nil
	}))
	n.mustBoot()
	n.pass(time.Second)
	return cuts
}

// withOnlyTheIndexAhead is a node that was at block 5, and is down. All but the pages of its index are from block 2.
func withOnlyTheIndexAhead(t *testing.T) (*node, *block) {
	n, tip, older := stopped(t, 5, 5)
	n.stop()
	newer := n.snapshotOfDisk()
	pages := n.filesEndingIn("blocks", ".page")
	n.cutPowerAndLose(headRecord, "blocks", "state")
	n.putBack(older, "blocks")
	n.putBack(older, headRecord)
	for _, page := range pages {
		n.putBack(newer, page)
	}
	return n, tip
}

func TestAStartThatIsCutShortForgetsNoLoss(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	olderBlocksAnd := func(harm func(n *node, older vfs.FS)) func(*testing.T) (*node, *block) {
		return func(t *testing.T) (*node, *block) {
			n, tip, older := withOlderBlocks(t)
			harm(n, older)
			return n, tip
		}
	}
	for name, harmed := range map[string]func(*testing.T) (*node, *block){
		"the store's identity": olderBlocksAnd(func(n *node, _ vfs.FS) { n.lose("blocks/FORMAT") }),
		"the manifest":         olderBlocksAnd(func(n *node, _ vfs.FS) { n.lose("blocks/MANIFEST", "blocks/FORMAT") }),
		"the tail":             olderBlocksAnd(func(n *node, _ vfs.FS) { n.lose(headRecord) }),
		"a log's name":         olderBlocksAnd(func(n *node, _ vfs.FS) { _ = n.fs.Rename(n.newestLog(), "blocks/#12") }),
		"the checkpoint since an older copy": olderBlocksAnd(func(n *node, older vfs.FS) {
			n.lose("state/checkpoint", "blocks/FORMAT")
			n.putBack(older, "state/checkpoint")
		}),
		"a header, and the checkpoint since an older copy": olderBlocksAnd(func(n *node, older vfs.FS) {
			n.lose("state/checkpoint", n.newestLog())
			n.putBack(older, "state/checkpoint")
		}),
		"all but the index": withOnlyTheIndexAhead,
		"all but a state that is far ahead": func(t *testing.T) (*node, *block) {
			n, tip, older := stopped(t, 20, 24)
			n.cutPowerAndLose(headRecord, "blocks")
			n.putBack(older, "blocks")
			n.putBack(older, headRecord)
			return n, tip
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, tip := harmed(t)
			cuts := n.startsCutShort()
			n.wantMode(stages.Syncing)
			for i, disk := range cuts {
				n.fs = disk
				n.mustBoot()
				n.announce(tip.at(4))
				if status := n.Status(); status.Mode == stages.Live {
					t.Errorf("after cut %d of %d it is live at %s, and had answered at %s", i, len(cuts), status.Head.Ref(), tip.ref())
				}
			}
		})
	}
}

func TestAStartThatIsCutShortDoesNotLoseTheRecordOfTheFormerHead(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"blocks/FORMAT", "state/checkpoint", "state/checkpoint.spare"} {
		n, tip, _ := stopped(t, 3, 8)
		n.cutPowerAndLose(lost)
		for i, disk := range n.startsCutShort() {
			n.fs = disk
			n.mustBoot()
			n.wantHead(tip)
			if n.store.Progress().HighWater.Unknown {
				t.Errorf("without %s, and after cut %d, it says: %s", lost, i, n.Status().Reason)
			}
		}
	}
}

func TestAStateThatWasFurtherIsAWitnessAlsoOfALossThatOnlyTheReplayFinds(t *testing.T) {
	n, old, _ := stopped(t, 3, 6)
	older := n.snapshotOfDisk()
	tip := n.world.grow(old.at(4), 4, signedAt(-time.Second))
	n.announce(tip)
	flush(n)
	n.cutPowerAndLose(headRecord, "blocks")
	n.putBack(older, headRecord)
	n.putBack(older, "blocks")
	n.spoil("blocks", old.at(5).Diff.Bytes())
	n.mustBoot()
	n.mustNotAnswerBelow(tip)
	n.announce(old)
	if !n.store.FoundDamage() {
		t.Fatal("the replay has found no damage")
	}
	n.announceFinal(n.world.grow(tip, 1, signedAt(time.Second)))
	n.wantMode(stages.Live)
}

func TestAnOlderSpareCheckpointDoesNotHideAStateOnAShorterBranchThatIsHeavier(t *testing.T) {
	for name, harm := range map[string]func(n *node){
		"the state is sound":        func(*node) {},
		"the state must be emptied": func(n *node) { n.lose(n.filesEndingIn("state", ".tree")...) },
	} {
		t.Run(name, func(t *testing.T) {
			n, long, _ := stopped(t, 7, 8)
			older := n.snapshotOfDisk()
			short := n.world.grow(long.at(4), 1, signedAt(-time.Second), heavier(100))
			n.announce(short)
			flush(n)
			n.cutPowerAndLose(headRecord, "blocks", "state/checkpoint.spare")
			n.putBack(older, headRecord)
			n.putBack(older, "state/checkpoint.spare")
			harm(n)
			n.mustBoot()
			n.mustNotAnswerBelow(short)
			n.announce(long)
			n.announceFinal(n.world.grow(short, 1, signedAt(time.Second)))
			n.wantMode(stages.Live)
		})
	}
}

func TestAStartThatCannotNoteALossMendsNothing(t *testing.T) {
	for name, harm := range map[string]func(n *node){
		"the store's identity": func(n *node) { n.lose("blocks/FORMAT") },
		"a log's name":         func(n *node) { _ = n.fs.Rename(n.newestLog(), "blocks/#12") },
	} {
		t.Run(name, func(t *testing.T) {
			n, tip, _ := withOlderBlocks(t)
			harm(n)
			disk := n.fs
			n.fs = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "blocks/damage-found") {
					return syscall.ENOSPC
				}
				return nil
			}))
			if err := n.boot(); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("the start gave %v", err)
			}
			n.fs = disk
			n.mustBoot()
			n.mustNotAnswerBelow(tip)
			n.announce(tip.at(4))
		})
	}
}
