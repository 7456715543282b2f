package stages_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages/recovery"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// These tests are of a state that can be read only at its head, and is kept while another is fetched.

// withoutHistory runs a test on stopped nodes that have lost their history, ten blocks above finality.
func withoutHistory(t *testing.T, test func(t *testing.T, n, from *node, head *block)) {
	t.Parallel()
	for _, kind := range []string{"with a checkpoint", "with none", "with none, and repaired offline", "with none, and salvaged at its head"} {
		t.Run(kind, func(t *testing.T) {
			var n, from *node
			var head *block
			if kind == "with a checkpoint" {
				n, from, head = pruned(t, 10)
				n.stop()
			} else {
				n, from, head = prunedFromGenesis(t, func(_ *world, head *block) *block { return head })
			}
			n.removeAll(".history")
			n.firstBlock = head.Header.Height - 20
			if strings.HasSuffix(kind, "offline") {
				n.mustBoot()
				if err := recovery.SalvageOffline(t.Context(), n.store, n.state, n.world.genesis.Header, n.store.Progress()); err != nil {
					t.Fatal(err)
				}
				n.stop()
			}
			if strings.HasSuffix(kind, "head") { // as the tool of 3a3940b7 does
				n.mustBoot()
				p := n.store.Progress()
				p.Checked = head.ref()
				_, err := n.state.Salvage(t.Context(), head.Header.Height, statedb.Each())
				if err = errors.Join(err, n.store.Commit(&blockstore.Batch{Progress: &p}), n.state.CommitSalvage()); err != nil {
					t.Fatal(err)
				}
				n.stop()
			}
			test(t, n, from, head)
		})
	}
}

// fetchHalf has a peer supply half of the state at the finalized block, and leave.
func (n *node) fetchHalf(from *node, head *block) {
	n.answerProbe(from, head)
	n.serveChunk(from)
	n.serveChunk(from)
	if n.pass(time.Second); n.Status().SnapshotShare != 0.5 {
		n.t.Fatalf("it has %.2f of the state, and is %s", n.Status().SnapshotShare, n.Status().Reason)
	}
}

func TestAFinalHeadRepairsAStateThoughHalfOfAnotherHasBeenFetched(t *testing.T) {
	withoutHistory(t, func(t *testing.T, n, from *node, head *block) {
		n.mustBoot()
		n.fetchHalf(from, head)
		n.hear(head, 2*time.Minute)
		n.certify(head)
		n.wantState(head)
	})
}

func TestADownloadBesideAKeptStateGoesOnAfterARestart(t *testing.T) {
	withoutHistory(t, func(t *testing.T, n, from *node, head *block) {
		n.mustBoot()
		n.fetchHalf(from, head)
		n.stop()
		n.mustBoot()
		n.certify(head.at(head.Header.Height - 5))
		if fetched := n.supply(from, head, 10*time.Second); fetched > stateBytes(head)*2/3 {
			t.Errorf("it has fetched %d of %d bytes", fetched, stateBytes(head))
		}
		n.wantState(head)
	})
}

func TestADownloadGoesOnIfFinalityRulesOutTheKeptState(t *testing.T) {
	t.Parallel()
	n, from, head := pruned(t, 10)
	n.stop()
	n.removeAll(".history")
	n.mustBoot()
	n.fetchHalf(from, head)
	rival := n.world.grow(head.at(35), 10)
	n.certify(rival)
	if fetched := n.supply(source(t, n.world, rival), rival, 10*time.Second); fetched > stateBytes(rival)*2/3 {
		t.Errorf("it has fetched %d of %d bytes", fetched, stateBytes(rival))
	}
	n.wantState(rival)
}

func TestWithoutRoomForTwoStatesANodeKeepsItsOwnAndSaysWhatItNeeds(t *testing.T) {
	withoutHistory(t, func(t *testing.T, n, from *node, head *block) {
		free := int64(1000)
		n.fs = reportsFree{n.fs, &free}
		n.mustBoot()
		if n.supply(from, head, 2*time.Minute); !strings.Contains(n.Status().Reason, "more free disk") {
			t.Fatalf("it is %s: %s", n.Status().Mode, n.Status().Reason)
		}
		free = 1 << 30
		n.supply(from, head, time.Minute)
		n.wantState(head)
	})
}

type reportsFree struct {
	vfs.FS
	bytes *int64
}

func (f reportsFree) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(*f.bytes), TotalBytes: 1 << 31}, nil
}

func TestAPowerCutAnywhereInADownloadLeavesAStateThatNeedsNoPeer(t *testing.T) {
	testmark.Long(t)
	withoutHistory(t, func(t *testing.T, first, from *node, head *block) {
		dir, err := first.fs.OpenDir("state")
		if err != nil || errors.Join(dir.Sync(), dir.Close()) != nil { // so that no cut brings the history back
			t.Fatal(err)
		}
		var cuts []cut
		cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
		first.mustBoot()
		first.fetchHalf(from, head)
		first.supply(from, head, 5*time.Second)
		first.wantState(head)
		for _, c := range cuts {
			n := newNode(t, first.world, c.fs, first.config)
			n.damaged, n.firstBlock = true, first.firstBlock
			n.mustBoot()
			n.certify(head)
			n.pass(time.Second)
			n.wantState(head)
		}
	})
}

func TestADownloadReplacesTheKeptStateOnlyOnceTheBlocksUpToItsHeadAreSound(t *testing.T) {
	for _, peerGetsIt := range []bool{false, true} {
		t.Run(fmt.Sprint("a peer gets the block: ", peerGetsIt), func(t *testing.T) {
			withoutHistory(t, func(t *testing.T, n, from *node, head *block) {
				bad := head.at(head.Header.Height - 3)
				n.spoil("blocks", bad.Diff.Bytes())
				n.withheld[bad.ref()] = true
				n.mustBoot()
				if n.supply(from, head, 2*time.Minute) == 0 {
					t.Fatal("it has fetched nothing")
				}
				if peerGetsIt {
					delete(n.withheld, bad.ref())
					n.supply(from, head, 20*time.Second)
				} else {
					head = n.world.grow(head, 1)
					n.certify(head)
				}
				n.wantState(head)
			})
		})
	}
}

// Finality rules the kept state out below its head, so the download ends at a block that the node has not checked.
func TestANodeWithoutACheckpointGoesBackToItsKeptStateOnceFinalityOvertakesTheDownload(t *testing.T) {
	withoutHistory(t, func(t *testing.T, n, from *node, head *block) {
		n.mustBoot()
		n.fetchHalf(from, head)
		rival := n.world.grow(head.at(head.Header.Height-5), 10, muchLater)
		final := rival.at(head.Header.Height - 3)
		from = sourceAt(t, n.world, rival, final)
		n.certify(final)
		n.supply(from, rival, 3*time.Minute)
		if n.config.Checkpoint.Height == 0 {
			n.wantBaseZero()
			salvagedAtHead := strings.HasSuffix(t.Name(), "head") // and so cannot leave its branch
			if old, kept := n.state.Kept(); !kept || (old.Height == head.Header.Height) != salvagedAtHead {
				t.Errorf("it keeps the state at %s, and is %s", old, n.Status().Reason)
			}
			n.firstBlock = 0
			n.supply(from, rival, 3*time.Minute)
			n.wantHead(rival)
			n.certify(rival) // until which a replay of another branch replaces nothing
		}
		n.wantState(rival)
	})
}
