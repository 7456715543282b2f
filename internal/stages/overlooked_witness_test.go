package stages_test

// In each of these tests the tail is lost or an older copy, and one thing alone shows that the node had been further.

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/state"
)

// syncDirectories has a later power cut keep what has been lost or put back.
func (n *node) syncDirectories() {
	for _, dir := range []string{"", "blocks", "state"} {
		if d, err := n.fs.OpenDir(dir); err == nil {
			_, _ = d.Sync(), d.Close() // a disk in memory does not fail
		}
	}
}

func (n *node) filesEndingIn(dir, suffix string) (paths []string) {
	names, _ := n.fs.List(dir)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, dir+"/"+name)
		}
	}
	return paths
}

// withOlderBlocks is a node that was at block 12, and is down. Its state is at 8, and its blocks and tail are from block 2.
func withOlderBlocks(t *testing.T) (n *node, tip *block, older vfs.FS) {
	n, tip, older = stopped(t, 8, 12)
	n.cutPowerAndLose(headRecord, "blocks")
	n.putBack(older, "blocks")
	n.putBack(older, headRecord)
	return n, tip, older
}

func TestAnOlderTailIsNoFloorIfADamagedStateHadGoneFurther(t *testing.T) {
	for name, harm := range map[string]func(n *node){
		"it must be emptied": func(n *node) { n.lose(n.filesEndingIn("state", ".tree")...) },
		"it can be mended":   func(n *node) { n.lose("state/checkpoint") },
	} {
		t.Run(name+", and the start is cut short", func(t *testing.T) {
			n, tip, _ := withOlderBlocks(t)
			harm(n)
			n.syncDirectories()
			cuts := n.cutsAtEverySync()
			n.mustBoot()
			for _, n.fs = range *cuts {
				n.wantRefusalsUpTo(tip)
			}
		})
		t.Run(name+", and a tool has done that", func(t *testing.T) {
			n, tip, _ := withOlderBlocks(t)
			harm(n)
			n.syncDirectories()
			st, err := storage.OpenState(state.Options{FS: n.fs, Dir: "state", Genesis: n.world.genesis.ref()})
			if err != nil || st.Close() != nil {
				t.Fatal("the state cannot be opened and closed", err)
			}
			n.wantOnlyANewBlockToEndTheRefusals(tip)
			n.pass(time.Second)
			n.cutPower()
			n.wantMode(stages.Live)
		})
	}
}

func TestAnOlderTailIsNoFloorIfTheSpareCheckpointHadGoneFurther(t *testing.T) {
	n, tip, older := withOlderBlocks(t)
	n.lose("state/checkpoint", "blocks/FORMAT")
	n.putBack(older, "state/checkpoint")
	n.syncDirectories()
	n.wantOnlyANewBlockToEndTheRefusals(tip)
}

func TestAnOlderTailIsNoFloorIfTheIndexHadGoneFurther(t *testing.T) {
	n, tip, older := stopped(t, 2, 5)
	n.stop()
	newer := n.snapshotOfDisk()
	n.fs, n.damaged = newer.CrashClone(vfs.CrashCloneCfg{}), true
	pages := n.filesEndingIn("blocks", ".page")
	n.lose(headRecord, "blocks", "state")
	n.putBack(older, "blocks")
	n.putBack(older, headRecord)
	for _, page := range pages {
		n.putBack(newer, page)
	}
	n.syncDirectories()
	n.wantOnlyANewBlockToEndTheRefusals(tip)
}

func TestAStateOfAFewBlocksShowsThatTheStoreWasLost(t *testing.T) {
	n, tip, _ := stopped(t, 3, 12)
	n.cutPowerAndLose(headRecord, "blocks")
	n.wantOnlyANewBlockToEndTheRefusals(tip)
}

// As after a power cut that has also set the clock back.
func TestAClockThatIsBehindMakesNoOldBlockANewOne(t *testing.T) {
	for _, behind := range []time.Duration{5 * time.Second, time.Hour} {
		for _, staleStart := range []bool{true, false} {
			w := newWorld()
			tip := w.grow(w.genesis, 8, signedAt(behind))
			n := start(t, w, stages.Config{AllowStaleStart: staleStart})
			n.announce(tip.at(4))
			n.stop()
			n.mustBoot()
			n.announce(tip)
			n.wantMode(stages.Live)
			n.cutPowerAndLose(headRecord, n.newestLog())
			n.mustBoot()
			n.mustNotAnswerBelow(tip)
			n.announceFinal(tip.parent)
			if said := strings.Contains(n.Status().Reason, "clock"); behind > time.Minute && !said {
				t.Errorf("the reason is %q", n.Status().Reason)
			}
			n.pass(behind)
		}
	}
}

func TestAfterALossAHeaderFromTheFutureShowsThatTheClockIsBehind(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 20, signedAt(time.Hour))
	n := start(t, w, stages.Config{})
	n.announce(tip)
	flush(n)
	n.cutPowerAndLose(headRecord, "blocks")
	n.mustBoot()
	n.mustNotAnswerBelow(tip)
	n.announceFinal(tip.at(10))
	n.pass(time.Hour)
	n.wantHead(tip.at(10))
}

func TestAfterALossAMisdatedHeaderHoldsANodeBackOnlyUntilTheNext(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	n.cutPowerAndLose(headRecord, n.newestLog())
	n.mustBoot()
	tip = n.world.grow(tip, 1, signedAt(time.Hour))
	n.announceFinal(tip)
	n.wantMode(stages.Syncing)
	n.announceFinal(n.world.grow(tip, 1, signedAt(10*time.Second)))
	n.wantMode(stages.Live)
}

func TestAfterALossANewHeadMustStillBeatTheOlderHeadersThatAreKnown(t *testing.T) {
	n, tip := withOlderTail(t)
	hiding := n.world.grow(tip, 1, signedAt(time.Second))
	lighter := n.world.grow(tip.at(5), 1, signedAt(time.Second))
	n.withheld[tip.at(6).ref()] = true
	n.mustBoot()
	n.mustNotAnswerBelow(tip)
	n.announce(hiding)
	n.announce(lighter)
	n.pass(20 * time.Second)
	n.wantHead(lighter)
	n.withheld = nil
	n.announce(tip)
	n.makeFinal(hiding)
	n.wantMode(stages.Live)
}

func TestAfterALossANewHeadNeedNotBeatNewerHeaders(t *testing.T) {
	n, tip := withOlderTail(t)
	next := n.world.grow(tip, 2, signedAt(time.Second))
	n.withheld[next.ref()] = true
	n.mustBoot()
	n.announce(next)
	n.makeFinal(next.parent)
	n.wantHead(next.parent)
	n.wantMode(stages.Live)
}

func TestAfterALossARivalOfTheTrunkRaisesTheFloor(t *testing.T) {
	w := newWorld()
	w.transactionBytes = 32
	long := w.grow(w.genesis, 100, signedAt(-time.Second))
	rival := w.grow(long.at(20), 2, signedAt(-time.Second), heavier(1000))
	n := start(t, w, stages.Config{WindowHeaders: trunkWindow, UnfinalHeaders: trunkUnfinal, AllowStaleStart: true})
	n.pour(long.after(0))
	flush(n)
	n.moveToACopy() // which may be from before a reorg to the rival
	n.cutPowerAndLose("state/checkpoint")
	n.withheld[rival.ref()] = true
	n.mustBoot()
	n.mustNotAnswerBelow(rival)
	n.announce(rival)
	n.announceNewBlock(long)
	n.pass(time.Minute)
	clear(n.withheld)
	n.serve()
	n.wantHead(rival)
	n.makeFinal(n.announceNewBlock(rival))
	n.wantMode(stages.Live)
}

// Here the tail is sound. No block comes after the state has been fetched, so none carries the record of the head.
func TestANodeThatHasFetchedItsStateRecordsItsHeadBeforeItAnswers(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 30, signedAt(-time.Second))
	n := start(t, w, stages.Config{Checkpoint: tip.at(20).ref(), AllowStaleStart: true})
	n.certify(tip.at(22))
	n.announce(tip)
	n.sync(source(t, w, tip), tip, 20*time.Second)
	n.wantHead(tip)
	n.wantMode(stages.Live)
	n.cutPowerAndLose()
	n.spoil("blocks", tip.Header.Encode())
	n.mustBoot()
	n.mustNotAnswerBelow(tip)
	n.pass(time.Minute)
	n.announce(tip)
	n.wantMode(stages.Live)
}

func TestDamageThatOnlyAReplayFindsInTheStateHasAStaleStartListenToItsPeers(t *testing.T) {
	n, tip, _ := stopped(t, 6, 12)
	n.moveToACopy()
	n.damaged = true
	for _, value := range tip.at(6).state {
		n.spoil("state", value)
	}
	n.mustBoot()
	n.announce(tip)
	n.wantHead(tip)
	n.pass(time.Second)
	n.wantMode(stages.Syncing)
	n.makeFinal(n.announceNewBlock(tip))
	n.wantMode(stages.Syncing)
	n.pass(hearingTime)
	n.wantMode(stages.Live)
}

func TestTheHearingEndsEarlyOnlyOnceEveryoneHasBeenHeard(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	everyone := false
	_ = everyone
	n.moveToACopy()
	n.cutPowerAndLose("state/checkpoint")
	n.mustBoot()
	n.makeFinal(n.announceNewBlock(tip))
	n.pass(10 * time.Second)
	n.wantMode(stages.Syncing)
	everyone = true
	n.pass(4 * time.Second)
	n.wantMode(stages.Live)
}
