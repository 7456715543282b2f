package stages_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// loseBlock takes a block out of a stopped node's store, and no peer sends its payload again.
func (n *node) loseBlock(b *block, keepsHeader bool) {
	store, err := blockstore.Open(blockstore.Options{FS: n.fs, Dir: "blocks", Genesis: n.world.genesis.ref().Hash, SegmentBytes: 8 << 10})
	if err != nil {
		n.t.Fatal(err)
	}
	err = store.Commit(&blockstore.Batch{Discards: []chain.Ref{b.ref()}})
	if keepsHeader && err == nil {
		err = store.Commit(&blockstore.Batch{Puts: []blockstore.Put{{Header: b.Header}}})
	}
	if err := errors.Join(err, store.Close()); err != nil {
		n.t.Fatal(err)
	}
	n.damaged, n.withheld[b.ref()] = true, true
}

// Block 75 was applied without the rule, and is not final. The checkpoint vouches only up to block 70.
func TestABaseOfZeroDoesNotCoverALostBlockThatANewRuleCouldNotJudge(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for _, keepsHeader := range []bool{true, false} {
		t.Run(fmt.Sprint("header ", keepsHeader), func(t *testing.T) {
			n, _, tip := prunedFromGenesis(t, func(_ *world, head *block) *block { return head })
			n.loseState()
			n.loseBlock(tip.at(75), keepsHeader)
			n.config.Checkpoint, n.config.Rule, n.config.RuleName = tip.at(70).ref(), notAtHeight(75), "new"
			n.mustBoot()
			n.announce(tip)
			n.certify(tip)
			n.OfferChunk(tip.ref(), wholeChunk(tip), func(error) {})
			n.serve()
			n.wantHead(tip)
			if base := n.Status().Base; base != tip.ref() {
				t.Errorf("the base is %s", base)
			}
		})
	}
}

// Block 53 breaks a rule that comes in the middle of a salvage at block 60.
func TestASalvageThatIsResumedDoesNotPassALostOrInvalidBlock(t *testing.T) {
	testmark.Long(t)
	first, tip := archive(t, 150)
	first.remove(slices.Max(repairBugFiles(first, "state", ".history")))
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	first.mendAlone(tip, 60)
	for i, c := range cuts {
		for _, how := range []string{"lost", "invalid", "invalid under a checkpoint"} {
			t.Run(fmt.Sprint(how, "/", i), func(t *testing.T) {
				n := newNode(t, first.world, c.fs.CrashClone(vfs.CrashCloneCfg{}), first.config)
				n.damaged = true
				if how == "lost" {
					n.loseBlock(tip.at(53), false)
				} else if how != "invalid" {
					n.config.Checkpoint = tip.at(10).ref()
				}
				n.config.Rule, n.config.RuleName = notAtHeight(53), "new"
				if err := n.boot(); errors.Is(err, blockstore.ErrIncompatible) {
					return
				} else if err != nil {
					t.Fatal(err)
				}
				n.certify(tip)
				n.announce(tip)
				n.OfferChunk(tip.ref(), wholeChunk(tip), func(error) {})
				n.serve()
				if status := n.Status(); status.Head.Height >= 53 {
					t.Fatalf("it is %s at %s with base %s", status.Mode, status.Head.Ref(), status.Base)
				}
			})
		}
	}
}

// Block 45 is final, and not even its header is left.
func TestANewRuleIsRefusedIfAnAppliedBlockIsWhollyLost(t *testing.T) {
	t.Parallel()
	n, tip := archive(t, 1)
	n.loseBlock(tip.at(45), false)
	n.config.Rule, n.config.RuleName = notAtHeight(45), "new"
	disk := n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	if err := n.boot(); !errors.Is(err, blockstore.ErrIncompatible) {
		t.Errorf("the start ends with %v", err)
	}
	n = newNode(t, n.world, disk, n.config)
	n.damaged, n.config.Checkpoint = true, tip.at(50).ref()
	n.mustBoot()
	n.wantHead(tip)
}

// It lacks no chunk, only more blocks than it can keep headers of, when its checkpoint is raised.
func TestAFetchedSnapshotIsRolledForwardUnderARaisedCheckpoint(t *testing.T) {
	t.Parallel()
	n, _, head := pruned(t, 1)
	n.stop()
	n.loseState()
	tip := n.world.grow(head, 160, everyTwoSeconds)
	from := source(t, n.world, tip)
	n.config.WindowHeaders = 12
	n.withheld[tip.at(50).ref()] = true
	n.mustBoot()
	n.serveChunk(from)
	n.certify(tip.at(180))
	n.OfferChunk(tip.at(180).ref(), wholeChunk(tip.at(180)), func(error) {})
	n.serve()
	if reason := n.Status().Reason; reason != "rolling the fetched state forward" {
		t.Fatalf("it is %s", reason)
	}
	n.stop()
	clear(n.withheld)
	n.config.Checkpoint = tip.at(190).ref()
	n.mustBoot()
	n.certify(tip.at(190))
	if fetched := n.supply(from, tip, 2*time.Minute); fetched > 0 {
		t.Errorf("it fetched %d bytes again", fetched)
	}
	n.wantState(tip)
}
