package stages_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// These tests are of the cases in which a node might empty a state before it has checked another.

func TestAnArchiveThatReplaysBesideItsStateNeedsNoPeerAndTakesNothingBackAtAnyPowerCut(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	first, tip := archive(t, 10)
	first.removeAll(".history")
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	finish := func(n *node) {
		n.damaged = true
		n.mustBoot()
		n.mustNotAnswerBelow(tip)
		n.pass(time.Minute)
		n.wantState(tip)
		n.wantBaseZero()
		n.checkKept(first.promises)
	}
	if finish(first); !strings.Contains(first.log.String(), "will be built or fetched again") {
		t.Fatal("it has not replayed")
	}
	for _, c := range cuts {
		finish(newNode(t, first.world, c.fs, first.config))
	}
}

func TestAnArchiveKeepsAStateThatItCouldNotSalvageUntilItsReplayIsDone(t *testing.T) {
	t.Parallel()
	for _, bad := range []uint64{0, 5, 58} {
		n, tip := archive(t, 10)
		if bad > 0 {
			n.spoilBlock(tip.at(bad))
		}
		n.salvageErr = statedb.ErrCorrupt
		keys := n.spoilValues(tip, 1)
		n.mustBoot()
		n.wantRefused(keys)
		n.pass(time.Minute)
		if bad > 0 {
			n.wantKept(tip)
			n.serve()
		}
		n.wantState(tip)
		n.wantOneState()
	}
}

// salvageWithoutNextBlocks has taken a lost part from a peer that withholds the blocks up to that.
func salvageWithoutNextBlocks(t *testing.T, prepare func(*node)) (n, from *node, tip *block) {
	n, _, head := pruned(t, 30)
	n.certify(head)
	n.stop()
	keys := n.spoilValues(head, 1)
	tip = n.world.grow(head, 100, everyTwoSeconds)
	from, n.firstBlock = source(t, n.world, tip), 120
	prepare(n)
	n.mustBoot()
	n.wantRefused(keys)
	n.certify(tip.at(130))
	n.supply(from, tip, 10*time.Second)
	return n, from, tip
}

// strandedSalvage has then skipped ahead.
func strandedSalvage(t *testing.T, prepare func(*node)) (n, from *node, tip *block) {
	n, from, tip = salvageWithoutNextBlocks(t, prepare)
	if n.hear(tip, 2*time.Minute); !n.Status().Snapshot || n.Status().SnapshotShare > 0 {
		t.Fatalf("it has not skipped, and is %s", n.Status().Reason)
	}
	return n, from, tip
}

func TestASkipKeepsWhatWasSalvagedUntilTheNewRootIsChecked(t *testing.T) {
	t.Parallel()
	n, _, tip := strandedSalvage(t, func(*node) {})
	n.stop()
	n.firstBlock = 0
	n.mustBoot()
	n.hear(tip, 20*time.Second)
	n.wantState(tip)
}

func TestASkipBesideASalvageGoesOnAfterARestart(t *testing.T) {
	t.Parallel()
	n, from, tip := strandedSalvage(t, func(*node) {})
	n.serveChunk(from)
	n.serveChunk(from)
	n.stop()
	n.mustBoot()
	if fetched := n.supply(from, tip, 3*time.Minute); fetched > stateBytes(tip)*2/3 {
		t.Errorf("it has fetched %d of %d bytes", fetched, stateBytes(tip))
	}
	n.wantState(tip)
}

func TestASkipWaitsForRoomBesideASalvage(t *testing.T) {
	t.Parallel()
	n, from, tip := salvageWithoutNextBlocks(t, func(n *node) { n.free = func() int64 { return 1000 } })
	n.supply(from, tip, 2*time.Minute)
	n.wantWaitForRoom()
	n.free = nil
	n.supply(from, tip, 20*time.Second)
	n.wantState(tip)
}

func TestAPowerCutAnywhereInASkipBesideASalvageEndsInTheRightState(t *testing.T) {
	testmark.Long(t)
	t.Parallel()
	var cuts []cut
	first, from, tip := strandedSalvage(t, func(n *node) { cutEverywhere(n, n.fs.(*vfs.MemFS), new(int), &cuts) })
	first.supply(from, tip, 10*time.Second)
	first.wantState(tip)
	for _, c := range cuts {
		n := newNode(t, first.world, c.fs, first.config)
		n.damaged, n.firstBlock = true, first.firstBlock
		n.mustBoot()
		n.certify(tip.at(130))
		n.supply(from, tip, 3*time.Minute)
		n.wantState(tip)
	}
}

// withAnOlderState is pruned and at block 140, but its state has come back from block 80. Its peers have the blocks from 60. It is stopped.
func withAnOlderState(t *testing.T, damaged bool) (n, from *node, tip *block) {
	n, from, tip = prunedFromGenesis(t, func(w *world, head *block) *block { return w.grow(head, 80, everyTwoSeconds) })
	older := n.snapshotOfDisk()
	n.mustBoot()
	for _, b := range tip.at(140).after(80) {
		n.push(b)
		n.certify(b)
		flush(n)
	}
	n.stop()
	n.loseState()
	if n.putBack(older, "state"); damaged {
		n.cutShort(repairBugFiles(n, "state", ".extents")[0])
	}
	n.firstBlock = 60
	return n, from, tip
}

func TestAnOlderStateKeepsItsSoundPartsThoughItsNextBlocksArePruned(t *testing.T) {
	t.Parallel()
	n, from, tip := withAnOlderState(t, true)
	n.mustBoot()
	n.certify(tip.at(150))
	if fetched := n.supply(from, tip, time.Minute); fetched == 0 || fetched > stateBytes(tip)/8 {
		t.Errorf("it has fetched %d of %d bytes", fetched, stateBytes(tip))
	}
	n.wantState(tip)
	n.wantBaseZero()
}

func TestAnOlderStateKeepsItsSoundPartsThoughPeersHaveAStateThatItHasChecked(t *testing.T) {
	t.Parallel()
	n, _, tip := withAnOlderState(t, true)
	n.mustBoot()
	head := tip.at(140)
	if fetched := n.supply(source(t, n.world, head), head, time.Minute); fetched == 0 || fetched > stateBytes(head)/8 {
		t.Errorf("it has fetched %d of %d bytes", fetched, stateBytes(head))
	}
	n.wantState(head)
	n.wantBaseZero()
}

func TestARepairThatWaitsForPrunedBlocksSaysThatACheckpointWouldEndThat(t *testing.T) {
	t.Parallel()
	n, from, tip := withAnOlderState(t, true)
	n.firstBlock = 130
	n.mustBoot()
	n.certify(tip.at(150))
	if n.supply(from, tip, time.Minute); !strings.Contains(n.Status().Reason, "--checkpoint") {
		t.Errorf("it says %q", n.Status().Reason)
	}
	n.stop()
	n.config.Checkpoint = tip.at(150).ref()
	n.mustBoot()
	n.supply(from, tip, 2*time.Minute)
	n.wantState(tip)
}

func TestWithACheckpointDamageAddsNothingToTheCostOfAStateWhoseNextBlocksArePruned(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	cost := func(damaged bool) (fetchedBytes int) {
		n, from, tip := withAnOlderState(t, damaged)
		n.config.Checkpoint = tip.at(10).ref()
		n.mustBoot()
		n.certify(tip.at(150))
		fetchedBytes = n.supply(from, tip, 10*time.Second)
		n.wantState(tip)
		return fetchedBytes
	}
	if damaged, sound := cost(true), cost(false); damaged > sound {
		t.Errorf("it has fetched %d bytes, and %d for a sound state", damaged, sound)
	}
}

// withoutHistoryOrBlocks is pruned, has no checkpoint, and has been at block 80. Block 75 is final.
func withoutHistoryOrBlocks(t *testing.T) (n, from *node, tip *block) {
	n, from, tip = prunedFromGenesis(t, goesOn)
	n.removeAll(".history")
	n.lose("blocks")
	n.firstBlock = 60
	n.mustBoot()
	n.certify(tip.at(75))
	return n, from, tip
}

func TestANodeThatHasLostItsBlocksDoesNotEmptyItsStateToReplayThem(t *testing.T) {
	t.Parallel()
	n, _, tip := withoutHistoryOrBlocks(t)
	n.hear(tip.at(80), 3*time.Minute)
	n.certify(tip.at(90))
	n.hear(tip, time.Minute)
	n.wantState(tip)
}

func TestAStateWhoseHeadersAreMissingWaitsForThemOrForFinality(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for _, finalityStalls := range []bool{false, true} {
		n, from, tip := withoutHistoryOrBlocks(t)
		if n.supply(from, tip.at(78), 3*time.Minute); !finalityStalls {
			n.certify(tip.at(90))
		}
		n.supply(from, tip, 3*time.Minute)
		n.wantState(tip)
		n.wantBaseZero()
	}
}

// withAReplacedHead has lost its history and its blocks, and a reorg has replaced its head, block 80.
// Finality has stalled at block 75. Its peer has the blocks from a height, and has served it for three minutes.
func withAReplacedHead(t *testing.T, firstBlock uint64) (n, from *node, rival *block) {
	n, _, tip := withoutHistoryOrBlocks(t)
	rival = n.world.grow(tip.at(79), 20, muchLater)
	from, n.firstBlock = source(t, n.world, rival), firstBlock
	n.withheld[tip.at(80).ref()] = true
	n.supply(from, rival, 3*time.Minute)
	return n, from, rival
}

func TestAStateWhoseLostHeadWasReplacedNamesTheCertificateThatEndsItsWait(t *testing.T) {
	t.Parallel()
	n, from, rival := withAReplacedHead(t, 60)
	if why := n.Status().Reason; !strings.Contains(why, "certificate at height 80") {
		t.Errorf("it says %q", why)
	}
	n.firstBlock = 0
	n.certify(rival.at(80))
	n.supply(from, rival, time.Minute)
	n.wantState(rival)
}

// Until finality decides, a node cannot tell that case from this one, in which its own head wins.
func TestAStateWhoseHeadersAreMissingOutlastsALongerBranchThatLoses(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n, _, tip := withoutHistoryOrBlocks(t)
	rival := n.world.grow(tip.at(79), 10, muchLater)
	n.withheld[tip.at(80).ref()] = true
	n.supply(source(t, n.world, rival), rival, 3*time.Minute)
	clear(n.withheld)
	n.certify(tip.at(95))
	n.hear(tip, time.Minute)
	n.wantState(tip)
	n.wantBaseZero()
}

func TestAStateWhoseLostHeadWasReplacedIsReplayedBesideAndKeptUntilFinalityDecides(t *testing.T) {
	t.Parallel()
	n, _, rival := withAReplacedHead(t, 0)
	n.wantState(rival)
	if old, kept := n.state.Kept(); !kept || old.Height != 80 {
		t.Fatal("it has given up its state for a branch that may lose")
	}
	n.certify(rival.at(80))
	n.wantState(rival)
	n.wantOneState()
}

func TestAnOlderStateThatWaitsForPrunedBlocksIsKeptAndNamesACheckpoint(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for _, damaged := range []bool{false, true} {
		n, from, tip := withAnOlderState(t, damaged)
		n.firstBlock = 130
		n.mustBoot()
		n.supply(source(t, n.world, tip.at(140)), tip.at(140), 3*time.Minute)
		n.supply(from, tip, time.Minute)
		if imported, _ := n.state.Importing(); n.state.Head() != tip.at(80).ref() && !imported.Salvaged {
			t.Error("it has not kept its state")
		}
		n.takeCheckpointAdvice(from, tip)
	}
}
