package stages_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// These tests are of a damaged state whose node lacks blocks that an older state would have to be brought forward with.

func (n *node) spoilBlock(b *block) { n.spoil("blocks", b.Diff.Bytes()[100:200]) }

func TestAStateFileEndsTheWaitForAFinalHeadOnlyIfItCanReplaceTheState(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		seed, badBlock   uint64
		unread, replaces bool
	}{
		"its later blocks are saved":   {seed: 20, replaces: true},
		"it has not been read through": {seed: 20, unread: true},
		"its later blocks are skipped": {seed: 15},
		"a later block is damaged":     {seed: 20, badBlock: 23},
	} {
		t.Run(name, func(t *testing.T) {
			n, _, tip := pruned(t, 10)
			n.stop()
			n.removeAll(".history")
			if c.badBlock > 0 {
				n.spoilBlock(tip.at(c.badBlock))
			}
			n.config.Seed = c.seed
			n.mustBoot()
			if !c.unread {
				n.VouchForSeed()
			}
			n.pass(time.Hour)
			if kept := n.state.Head() == tip.ref(); kept == c.replaces {
				t.Fatalf("the state is at %s", n.state.Head())
			}
			if !c.replaces {
				n.certify(tip)
				n.wantState(tip)
			}
		})
	}
}

func TestANodeThatAwaitsAFinalHeadWithNoPeerAsksForItsStateFile(t *testing.T) {
	t.Parallel()
	n, _, _ := pruned(t, 10)
	n.stop()
	n.removeAll(".history")
	n.mustBoot()
	n.pass(time.Minute)
	if !n.AwaitsState() {
		t.Fatal("it does not ask")
	}
	n.BeginSeed(20)
	n.VouchForSeed()
	n.pass(time.Minute)
	if n.AwaitsFinalHead() {
		t.Error("it still waits")
	}
}

func TestLostPartsAreLeftToPeersIfABlockAboveTheStateFileIsDamaged(t *testing.T) {
	t.Parallel()
	n, from, tip := pruned(t, 30)
	n.stop()
	keys := n.spoilValues(tip, 1)
	n.spoilBlock(tip.at(23))
	n.mustBoot()
	n.wantRefused(keys)
	n.serve()

	n.BeginSeed(20)
	n.serve()
	if missing, err := n.MissingOfSeed(tip.at(20).Header); !errors.Is(err, stages.ErrSeedUnwanted) {
		t.Fatalf("of the file it wants %v: %v", missing, err)
	}
	n.EndSeed()
	if fetched := n.supply(from, tip, 20*time.Second); fetched > stateBytes(tip)/4 {
		t.Errorf("it has fetched %d of %d bytes", fetched, stateBytes(tip))
	}
	n.wantState(tip)
}

// archiveWithAGap has pruned nothing, and knows that it has lost block 5, which no peer has. It is stopped.
func archiveWithAGap(t *testing.T) (n, from *node, tip *block) {
	n, tip = archive(t, 10)
	n.spoilBlock(tip.at(5))
	n.firstBlock = 40
	n.mustBoot()
	_, _ = n.View().Block(stages.Selector{Height: new(uint64(5))}) // which finds the damage
	n.serve()
	if gaps := n.Status().Gaps; !gaps.Has(5) {
		t.Fatal("the gaps are", gaps)
	}
	n.stop()
	return n, source(t, n.world, tip), tip
}

func TestAnArchiveWithAGapFetchesTheLostPartsOfItsState(t *testing.T) {
	t.Parallel()
	n, from, tip := archiveWithAGap(t)
	n.removeAll(".extents")
	n.mustBoot()
	n.supply(from, tip, 20*time.Second)
	n.wantState(tip)
	n.wantBaseZero()
}

func TestAnArchiveWithAGapAndNoPeerKeepsAStateThatHasLostItsUndo(t *testing.T) {
	t.Parallel()
	n, _, tip := archiveWithAGap(t)
	n.removeAll(".history")
	n.mustBoot()
	n.pass(time.Hour)
	n.certify(tip)
	n.wantState(tip)
}

func TestAnArchiveThatFindsABadBlockAmidItsRepairFetchesTheLostParts(t *testing.T) {
	t.Parallel()
	n, tip := archive(t, 10)
	n.spoilBlock(tip.at(5))
	n.firstBlock = 40
	n.removeAll(".extents")
	n.mustBoot()
	n.supply(source(t, n.world, tip), tip, 2*time.Minute)
	n.wantState(tip)
}

func TestAPowerCutAnywhereWhileAnArchiveTurnsToItsPeersCostsNoSoundPart(t *testing.T) {
	testmark.Long(t)
	t.Parallel()
	for _, checkpoint := range []uint64{0, 10} {
		first, tip := archive(t, 30)
		if checkpoint > 0 {
			first.config.Checkpoint = tip.at(checkpoint).ref()
		}
		first.spoilBlock(tip.at(25))
		first.cutShort(slices.Max(repairBugFiles(first, "state", ".extents")))
		var cuts []cut
		cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
		from := source(t, first.world, tip)
		finish := func(n *node) {
			n.damaged, n.firstBlock = true, 40
			n.mustBoot()
			if fetched := n.supply(from, tip, 2*time.Minute); fetched > stateBytes(tip)/8 {
				t.Fatalf("it has fetched %d of %d bytes", fetched, stateBytes(tip))
			}
			n.wantState(tip)
			n.wantBaseZero()
		}
		finish(first)
		for _, c := range cuts {
			finish(newNode(t, first.world, c.fs, first.config))
		}
	}
}

func TestAnArchiveWithNoPeerReadsItsBlocksBeforeItGivesUpAStateThatHasLostItsUndo(t *testing.T) {
	testmark.Long(t)
	t.Parallel()
	for _, badBlock := range []bool{false, true} {
		n, tip := archive(t, 300) // too large to be replayed at once
		if badBlock {
			n.spoilBlock(tip.at(5))
		}
		n.firstBlock = 40
		n.removeAll(".history")
		n.mustBoot()
		n.pass(time.Hour)
		if n.AwaitsFinalHead() != badBlock {
			t.Fatalf("bad block %v: it is %s", badBlock, n.Status().Reason)
		}
		n.certify(tip)
		n.wantHead(tip)
	}
}

// hear lets time pass with peers that send no chunk.
func (n *node) hear(tip *block, d time.Duration) {
	for end := n.env.Now().Add(d); n.env.Now().Before(end); {
		n.announce(tip)
	}
}

func TestAStateThatHasLostItsUndoIsKeptUntilAPeerShowsThatItHasOne(t *testing.T) {
	t.Parallel()
	for _, peerGetsOne := range []bool{false, true} {
		n, from, tip := pruned(t, 10)
		n.stop()
		n.removeAll(".history")
		n.mustBoot()
		if n.hear(tip, 5*time.Minute); n.state.Head() != tip.ref() {
			t.Fatal("the state is at", n.state.Head())
		}
		if peerGetsOne {
			n.supply(from, tip, 20*time.Second)
		} else {
			n.certify(tip)
		}
		n.wantState(tip)
	}
}

func TestAnArchiveReadsItsBlocksUpToItsHeadBeforeItGivesUpItsStateThoughItHasPeers(t *testing.T) {
	t.Parallel()
	for _, bad := range []uint64{5, 58} {
		n, tip := archive(t, 10)
		n.spoilBlock(tip.at(bad))
		n.withheld[tip.at(bad).ref()] = true
		n.removeAll(".history")
		n.mustBoot()
		if n.hear(tip, 5*time.Minute); n.state.Head() != tip.ref() {
			t.Fatalf("with block %d bad, the state is at %s", bad, n.state.Head())
		}
		tip = n.world.grow(tip, 1)
		n.certify(tip)
		n.wantState(tip)
	}
}

func TestAnArchiveReadsItsHeadBlockThoughItsRecordOfCheckedRootsLags(t *testing.T) {
	t.Parallel()
	n, tip := archive(t, 10)
	n.mustBoot()
	n.serve()
	tip = n.world.grow(tip, 1)
	n.push(tip)
	n.wantHead(tip)
	flush(n)
	n.stop()
	n.spoilBlock(tip)
	n.withheld[tip.ref()] = true
	n.removeAll(".history")
	n.mustBoot()
	if n.pass(5 * time.Minute); n.state.Head() != tip.ref() {
		t.Fatal("the state is at", n.state.Head())
	}
	tip = n.world.grow(tip, 1)
	n.certify(tip)
	n.wantState(tip)
}

func TestAnArchiveWithABadBlockAndNoCheckpointFetchesTheStateThatItGaveUpItsOwnFor(t *testing.T) {
	t.Parallel()
	n, tip := archive(t, 10)
	n.spoilBlock(tip.at(5))
	n.firstBlock = 40
	n.removeAll(".history")
	n.mustBoot()
	if n.supply(source(t, n.world, tip), tip, 2*time.Minute); n.state.Head() != tip.ref() {
		t.Fatal("the state is at", n.state.Head())
	}
	n.certify(tip)
	n.wantState(tip)
	n.wantBaseZero()
}

// answerProbe is a peer that sends the first chunk that is asked for within two minutes, and no other.
func (n *node) answerProbe(from *node, tip *block) {
	for end := n.env.Now().Add(2 * time.Minute); n.env.Now().Before(end); {
		n.announce(tip)
		if minHeight, missing := n.MissingState(); len(missing) > 0 {
			at, chunk := from.chunk(minHeight, missing[0])
			n.OfferChunk(at, chunk, func(error) {})
			n.serve()
			return
		}
	}
}

// overtakenDownload is pruned, has no checkpoint and has lost its history. Finality has passed its head just after a peer proved a chunk.
func overtakenDownload(t *testing.T, firstBlock uint64) (n, from *node, tip *block) {
	n, from, tip = prunedFromGenesis(t, goesOn)
	n.removeAll(".history")
	n.firstBlock = firstBlock
	n.mustBoot()
	n.answerProbe(from, tip.at(80))
	n.certify(tip.at(90))
	return n, from, tip
}

func TestADownloadThatFinalityOvertakesCostsAtMostAReplay(t *testing.T) {
	t.Parallel()
	n, from, tip := overtakenDownload(t, 0)
	n.supply(from, tip, time.Minute)
	n.wantState(tip)
	n.wantBaseZero()
}

func TestANodeWithoutACheckpointGoesBackToItsStateIfFinalityOvertakesTheDownload(t *testing.T) {
	t.Parallel()
	n, from, tip := overtakenDownload(t, 60)
	if fetched := n.supply(from, tip, 20*time.Second); fetched > 0 {
		t.Errorf("it has fetched %d bytes", fetched)
	}
	n.wantState(tip)
	n.wantBaseZero()
}

// leftAfterOneChunk has a checkpoint and has lost its history. A peer has proved one chunk, and then its head has become final.
func leftAfterOneChunk(t *testing.T) (n, from *node, tip *block) {
	n, from, tip = pruned(t, 10)
	n.stop()
	n.removeAll(".history")
	n.mustBoot()
	n.answerProbe(from, tip)
	n.certify(tip)
	n.pass(time.Minute)
	return n, from, tip
}

func TestAPeerThatProvesOneChunkAndLeavesDoesNotCostAStateThatHasLostItsUndo(t *testing.T) {
	t.Parallel()
	n, _, tip := leftAfterOneChunk(t)
	n.wantState(tip)
}

func TestAStateThatWasGivenUpForAPeerThatLeftIsFetchedFromTheNext(t *testing.T) {
	t.Parallel()
	n, from, tip := leftAfterOneChunk(t)
	n.supply(from, tip, 20*time.Second)
	n.wantState(tip)
}

func TestAnArchiveWithABadBlockAndACheckpointGetsAPeersStateIfFinalityDoesNotCome(t *testing.T) {
	t.Parallel()
	n, tip := archive(t, 10)
	n.config.Checkpoint = tip.at(10).ref()
	n.spoilBlock(tip.at(25))
	n.firstBlock = 40
	n.removeAll(".history")
	n.mustBoot()
	n.supply(source(t, n.world, tip), tip, 2*time.Minute)
	n.wantState(tip)
}
