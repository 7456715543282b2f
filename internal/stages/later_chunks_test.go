package stages_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// These tests are of a pruned node without a checkpoint, whose damaged state finality has passed. Its head is block 80.

// spoilValueWhere damages the value at block 80 of the first key that will do, and returns that key.
func (n *node) spoilValueWhere(tip *block, willDo func(value []byte, same func(from, to uint64) bool) bool) [][]byte {
	head := tip.at(80)
	for _, key := range slices.Sorted(maps.Keys(head.state)) {
		same := func(from, to uint64) bool { return bytes.Equal(tip.at(from).state[key], tip.at(to).state[key]) }
		if strings.HasPrefix(key, "ballast") && willDo(head.state[key], same) {
			n.spoil("state", head.state[key])
			return [][]byte{[]byte(key)}
		}
	}
	n.t.Fatal("the chain has no such key")
	return nil
}

// isOverwritten is true of a value that is in no saved block, and that a block up to 90 will replace.
func isOverwritten(_ []byte, same func(from, to uint64) bool) bool {
	return same(50, 80) && !same(80, 90)
}

// overwritesOldKeys is goesOn with blocks that also write keys which have not changed since block 30.
func overwritesOldKeys(w *world, head *block) *block {
	w.ballast = 3
	return goesOn(w, head)
}

// spoilOverwrittenValue damages such a value that has been swept into its bucket, so that its hash is lost with it.
func (n *node) spoilOverwrittenValue(tip *block) [][]byte {
	return n.spoilValueWhere(tip, func(value []byte, same func(from, to uint64) bool) bool {
		return isOverwritten(value, same) && slices.ContainsFunc(repairBugFiles(n, "state", ".extents"), func(path string) bool {
			data, _ := n.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer(path)
			return bytes.Contains(data, value)
		})
	})
}

// startOvertaken starts such a node, whose peers have no block below 60, and has it meet the damage.
func (n *node) startOvertaken(tip *block, keys [][]byte) {
	n.damaged, n.firstBlock = true, 60
	n.mustBoot()
	_, _ = n.View().State(stages.Selector{}, keys, false)
	n.certify(tip.at(90))
}

func TestALostPartIsTakenFromALaterBlockIfTheRootProvesIt(t *testing.T) {
	t.Parallel()
	n, from, tip := prunedFromGenesis(t, goesOn)
	n.startOvertaken(tip, n.spoilValues(tip, 1))
	fetched := n.supply(from, tip, 20*time.Second)
	n.wantState(tip)
	n.wantBaseZero()
	if applied := n.Status().Counters.BlocksApplied; fetched == 0 || fetched > 4<<10 || applied < tip.Header.Height-80 {
		t.Errorf("it has fetched %d bytes, and checked %d roots", fetched, applied)
	}
}

func TestAValueThatWaitedForTheSweepMayBeOverwrittenBeforeItsRepair(t *testing.T) {
	t.Parallel()
	n, from, tip := prunedFromGenesis(t, goesOn)
	n.startOvertaken(tip, n.spoilValueWhere(tip, isOverwritten))
	n.supply(from, tip, time.Minute)
	n.wantState(tip)
	n.wantBaseZero()
}

func TestAPowerCutAnywhereInARepairFromALaterBlockLeavesARightState(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	first, from, tip := prunedFromGenesis(t, goesOn)
	keys := first.spoilValues(tip, 1)
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	finish := func(n *node) {
		n.startOvertaken(tip, keys)
		n.supply(from, tip, 20*time.Second)
		n.wantState(tip)
		n.wantBaseZero()
	}
	finish(first)
	for _, c := range cuts {
		n := newNode(t, first.world, c.fs, first.config)
		n.promises = c.promises
		finish(n)
	}
}

func TestARepairThatGetsNoLaterChunkTurnsToAReplay(t *testing.T) {
	t.Parallel()
	n, _, tip := prunedFromGenesis(t, goesOn)
	n.startOvertaken(tip, n.spoilValues(tip, 1))
	n.firstBlock = 0
	n.hear(tip, time.Minute)
	n.wantState(tip)
	n.wantBaseZero()
}

// The file has the only copy of its keys, and later blocks overwrite some of them.
func TestANodeThatMustReplayForALostFileOfBucketsKeepsItsStateAndNamesACheckpoint(t *testing.T) {
	t.Parallel()
	n, from, tip := prunedFromGenesis(t, goesOn)
	n.remove(slices.Max(repairBugFiles(n, "state", ".extents")))
	n.startOvertaken(tip, nil)
	n.supply(from, tip, 10*time.Minute)
	if _, kept := n.state.Kept(); !kept {
		t.Errorf("it has not kept its state\n%s", &n.log)
	}
	n.takeCheckpointAdvice(from, tip)
}

func TestALostFileOfBucketsCostsANodeWithoutACheckpointAtMostAReplay(t *testing.T) {
	t.Parallel()
	n, from, tip := prunedFromGenesis(t, goesOn)
	n.remove(slices.Max(repairBugFiles(n, "state", ".extents")))
	n.startOvertaken(tip, nil)
	n.supply(from, tip, 20*time.Second)
	if reason := n.Status().Reason; !strings.Contains(reason, "--checkpoint ") {
		t.Errorf("it says %q", reason)
	}
	n.firstBlock = 0
	n.supply(from, tip, 20*time.Second)
	n.wantState(tip)
	n.wantBaseZero()
}

func TestALostPartIsTakenFromALaterBlockThoughTheBlocksAreLostToo(t *testing.T) {
	t.Parallel()
	n, from, tip := prunedFromGenesis(t, goesOn)
	n.cutShort(slices.Max(repairBugFiles(n, "state", ".extents")))
	n.lose("blocks")
	n.startOvertaken(tip, nil)
	if fetched := n.supply(from, tip, 20*time.Second); fetched == 0 || fetched > stateBytes(tip)/8 {
		t.Errorf("it has fetched %d of %d bytes", fetched, stateBytes(tip))
	}
	n.wantState(tip)
	n.wantBaseZero()
}

func TestANodeThatMustReplayForLostBlocksNamesTheCheckpointThatWouldSpareIt(t *testing.T) {
	t.Parallel()
	n, from, tip := prunedFromGenesis(t, goesOn)
	n.lose("blocks", slices.Max(repairBugFiles(n, "state", ".extents")))
	n.startOvertaken(tip, nil)
	n.supply(from, tip, 20*time.Second)
	_, advice, _ := strings.Cut(n.Status().Reason, "--checkpoint ")
	var height uint64
	if _, err := fmt.Sscanf(advice, "%d:", &height); err != nil {
		t.Fatalf("it says %q", n.Status().Reason)
	}
	n.stop()
	n.config.Checkpoint = tip.at(height).ref()
	n.mustBoot()
	n.supply(from, tip, 20*time.Second)
	n.wantState(tip)
}
