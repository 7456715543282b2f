package stages_test

// These tests start a node, with no checkpoint, on the blocks of one directory and the state of another.

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// directory is a stopped node's disk.
type directory struct {
	fs                 vfs.FS
	base, head, checks uint64 // checks is the highest final block up to which it replayed from block 0
}

func directoriesOf(t *testing.T, from *node, tip *block) map[string]directory {
	all := map[string]directory{}
	keep := func(name string, n *node, checks uint64) {
		n.stop()
		all[name] = directory{n.snapshotOfDisk(), n.Status().Base.Height, n.Status().Head.Height, checks}
	}
	replayed := func(head uint64, config stages.Config) *node {
		n := start(t, from.world, config)
		n.announce(tip.at(head))
		n.certify(tip.at(head - 5))
		return n
	}
	fetched := func(checkpoint uint64) *node {
		n := start(t, from.world, stages.Config{Checkpoint: tip.at(checkpoint).ref()})
		n.certify(tip.at(checkpoint + 5))
		n.sync(from, tip.at(checkpoint+15), 20*time.Second)
		n.certify(tip.at(checkpoint + 10))
		return n
	}
	keep("replayed to 15", replayed(15, stages.Config{}), 10)
	keep("replayed to 70", replayed(70, stages.Config{}), 65)
	keep("fetched at 25", fetched(20), 0)
	keep("fetched at 55", fetched(50), 0)

	for name, firstHeader := range map[string]uint64{"skipped": 0, "skipped without headers": 40} {
		n := replayed(15, stages.Config{})
		n.stop()
		n.config.Checkpoint, n.firstBlock, n.firstHeader = tip.at(40).ref(), 40, firstHeader
		n.mustBoot()
		n.certify(tip.at(45))
		n.sync(from, tip.at(50), 80*time.Second)
		n.wantHead(tip.at(50))
		keep(name, n, 10)
	}

	n := start(t, from.world, stages.Config{Checkpoint: tip.at(40).ref()})
	n.certify(tip.at(45))
	n.serveChunk(from)
	keep("being fetched", n, 0)
	return all
}

func TestTheBaseIsNeverThatOfAnotherDirectorysBlocks(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	w := newWorld()
	tip := w.grow(w.genesis, 90, everyTwoSeconds)
	from := source(t, w, tip)
	all := directoriesOf(t, from, tip)
	for blocksName, blocks := range all {
		for stateName, state := range all {
			t.Run("blocks "+blocksName+", state "+stateName, func(t *testing.T) {
				n := newNode(t, w, state.fs, stages.Config{})
				n.cutPowerAndLose("blocks")
				n.putBack(blocks.fs, "blocks")
				replayed := state.base == 0 && state.head > 0
				mayMove := !replayed && (blocks.base > 0 || blocks.head == 0)
				for range 2 {
					n.mustBoot()
					if !mayMove {
						n.wantBaseZero()
					}
					n.pass(time.Second)
					if applied := n.store.Progress().Applied; replayed && blocks.base > 0 && applied > n.Status().Head.Height {
						t.Fatalf("it takes the roots up to block %d for checked", applied)
					}
					n.fs = n.snapshotOfDisk()
				}
				n.certify(tip.at(80))
				n.sync(from, tip, 80*time.Second)
				n.wantState(tip)
				n.wantMode(stages.Live)

				status := n.Status()
				if mayMove {
					if status.Base.Height < max(state.base, 1) {
						t.Fatalf("the base is %s, but the state's is %d", status.Base, state.base)
					}
					return
				}
				n.wantBaseZero()
				n.wantBlocks(tip, 1, 90)
				if p := n.store.Progress(); p.Checkpoint.Height > 0 || p.Final[0].First > 0 {
					t.Fatalf("it keeps the checkpoint %s, and its headers begin at %d", p.Checkpoint, p.Final[0].First)
				}
				if vouched := replayed || state.base <= blocks.checks; !vouched && status.Counters.BlocksApplied < 90-blocks.head {
					t.Fatalf("it applied only %d blocks", status.Counters.BlocksApplied)
				}
			})
		}
	}
}

func TestASkipThatIsCutShortAnywhereEndsWellWithoutItsCheckpoint(t *testing.T) {
	t.Parallel()
	w := newWorld()
	tip := w.grow(w.genesis, 60, everyTwoSeconds)
	from := source(t, w, tip)
	n := start(t, w, stages.Config{})
	n.announce(tip.at(15))
	n.certify(tip.at(10))
	n.stop()
	n.config.Checkpoint, n.firstBlock = tip.at(40).ref(), 40
	cuts := n.cutsAtEverySync()
	n.mustBoot()
	n.certify(tip.at(45))
	n.sync(from, tip.at(50), 80*time.Second)
	n.wantHead(tip.at(50))
	bases := map[bool]bool{}
	for _, disk := range *cuts {
		n := newNode(t, w, disk, stages.Config{})
		n.mustBoot()
		if n.store.Progress().HighWater.Unknown || n.Status().Counters.Damaged > 0 {
			t.Fatalf("a sound disk is taken for a damaged one:\n%s", &n.log)
		}
		n.certify(tip.at(55))
		n.sync(from, tip, 80*time.Second)
		n.wantState(tip)
		n.wantMode(stages.Live)
		if base := n.Status().Base.Height; base != n.state.Base().Height {
			t.Fatalf("it reports the base %d, and the state's is %s", base, n.state.Base())
		}
		bases[n.state.Base().Height > 0] = true
	}
	if len(bases) != 2 {
		t.Fatal("the cuts were all on one side of the skip")
	}
}
