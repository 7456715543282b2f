package stages_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

const fetchesLostParts = "fetching the lost parts of the damaged state"

// prunedAndLarge is like pruned, with some 2,000 buckets. It is stopped.
func prunedAndLarge(t *testing.T) (n, from *node, tip *block) {
	w := newWorld()
	w.ballast = 3000
	tip = w.grow(w.genesis, 19, everyTwoSeconds)
	w.ballast = 1
	tip = w.grow(tip, 21, everyTwoSeconds)
	from = source(t, w, tip)
	n = start(t, w, stages.Config{Checkpoint: tip.at(10).ref(), AllowStaleStart: true, Readers: 2})
	n.certify(tip.at(20))
	n.supply(from, tip, 5*time.Minute)
	n.certify(tip.at(30))
	n.wantHead(tip)
	n.stop()
	return n, from, tip
}

// riddle damages a directory's files about once in 12 KiB, which is every other bucket of a state.
func (n *node) riddle(dir, suffix string) {
	random := rand.New(rand.NewPCG(1, 5))
	for _, path := range repairBugFiles(n, dir, suffix) {
		data, _ := n.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer(path)
		for range len(data) / (12 << 10) {
			data[random.IntN(len(data))] ^= 1
		}
		file, err := n.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err == nil {
			err = errors.Join(file.Sync(), file.Close()) // so that a power cut does not undo it
		}
		if err != nil {
			n.t.Fatal(err)
		}
	}
	n.damaged = true
}

// awaitPeers starts a riddled node, and lets it get as far as it can without any chunk.
func (n *node) awaitPeers(tip *block) {
	n.t.Helper()
	n.mustBoot()
	for key := range tip.state {
		if _, err := n.View().State(stages.Selector{}, [][]byte{[]byte(key)}, false); err != nil {
			break // it has found the damage
		}
	}
	n.certify(tip.at(35))
}

func TestScatteredLossesCostOnlyThemselves(t *testing.T) {
	testmark.Long(t)
	first, from, tip := prunedAndLarge(t)
	first.riddle("state", ".extents")
	first.awaitPeers(tip)
	if _, missing := first.MissingState(); len(missing) < 100 || first.Status().Reason != fetchesLostParts {
		t.Fatalf("it wants %d parts, and is %s", len(missing), first.Status().Reason)
	}
	restarted := func() *node {
		n := newNode(t, first.world, first.snapshotOfDisk(), first.config)
		n.damaged = true
		n.awaitPeers(tip)
		if reason := n.Status().Reason; reason != fetchesLostParts {
			t.Errorf("after a restart it is %s", reason)
		}
		return n
	}
	finish := func(t *testing.T, n *node) {
		n.t = t
		fetched := n.supply(from, tip, 5*time.Minute)
		t.Logf("it fetched %d bytes of %d", fetched, stateBytes(tip))
		if fetched > stateBytes(tip)*2/3 {
			t.Fail()
		}
		n.wantState(tip)
	}
	t.Run("after a restart", func(t *testing.T) { finish(t, restarted()) })
	t.Run("on a small disk", func(t *testing.T) {
		n := restarted()
		withNeitherRoomNorLinks(n)
		finish(t, n)
	})
	t.Run("with a power cut in the middle", func(t *testing.T) {
		n := restarted()
		n.supply(from, tip, time.Nanosecond)
		n.cutPower()
		finish(t, n)
	})
	finish(t, first)
}

// It asks no peer for chunks, so it must not wait for any.
func TestAnArchiveThatCannotMendManyPartsBuildsThemFromItsBlocks(t *testing.T) {
	testmark.Long(t)
	n, tip := archive(t, 2500)
	n.riddle("state", ".extents")
	for b := tip.at(40); b.Header.Height > 20; b = b.parent {
		n.spoil("blocks", b.Diff.Bytes()[100:200])
	}
	n.mendAlone(tip, 55)
	if applied := n.Status().Counters.BlocksApplied; applied > 10 {
		t.Errorf("it applied %d blocks", applied)
	}
}
