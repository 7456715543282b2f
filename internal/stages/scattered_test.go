package stages_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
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
	n = start(t, w, stages.Config{Checkpoint: tip.at(10).ref(), AllowStaleStart: true, Readers: 2, LostParts: 256})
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

func TestManyLostPartsAreFetchedWhileTheSalvageGoesOn(t *testing.T) {
	testmark.Long(t)
	first, from, tip := prunedAndLarge(t)
	first.riddle("state", ".tree")
	first.awaitPeers(tip)
	if _, missing := first.MissingState(); len(missing) > 300 || first.Status().Reason != fetchesLostParts {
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
	t.Run("on a disk that fills meanwhile", func(t *testing.T) {
		n := restarted()
		n.free = func() int64 { return 1 << 20 }
		minHeight, missing := n.MissingState()
		at, chunk := from.chunk(minHeight, missing[0])
		existed := false
		n.OfferChunk(at, chunk, func(error) { _, err := n.fs.Stat("state/damaged"); existed = err == nil })
		n.pass(time.Second)
		if existed {
			t.Error("a chunk was imported while the damaged state had the last of the room")
		}
		n.supply(from, tip, 5*time.Minute)
		n.wantState(tip)
	})
	t.Run("with a power cut in the middle", func(t *testing.T) {
		n := restarted()
		n.supply(from, tip, time.Nanosecond)
		n.cutPower()
		finish(t, n)
	})
	finish(t, first)
}

func TestManyLostPartsAreFetchedIntoAStateThatSharesItsFiles(t *testing.T) {
	testmark.Long(t)
	n, from, tip := prunedAndLarge(t)
	n.riddle("state", ".tree")
	n.free = littleRoom
	n.awaitPeers(tip)
	if fetched := n.supply(from, tip, 5*time.Minute); fetched > stateBytes(tip)*2/3 {
		t.Errorf("it fetched %d bytes of %d", fetched, stateBytes(tip))
	}
	n.wantState(tip)
}

// It asks no peer for chunks, so it must not wait for any.
func TestAnArchiveThatCannotMendManyPartsBuildsThemFromItsBlocks(t *testing.T) {
	testmark.Long(t)
	n, tip := archive(t, 2500)
	n.config.LostParts = 256
	n.riddle("state", ".tree")
	for b := tip.at(40); b.Header.Height > 20; b = b.parent {
		n.spoil("blocks", b.Diff.Bytes()[100:200])
	}
	n.mendAlone(tip, 55)
	if applied := n.Status().Counters.BlocksApplied; applied > 10 {
		t.Errorf("it applied %d blocks", applied)
	}
}

// On a small disk their chunks would leave no room to go on with the salvage.
func TestPeersAreNotAskedDuringASalvageThatLosesFewerParts(t *testing.T) {
	testmark.Long(t)
	n, _, tip := prunedAndLarge(t)
	n.config.LostParts = 0
	n.riddle("state", ".tree")
	n.awaitPeers(tip)
	if _, err := n.fs.Stat("state/damaged"); err == nil {
		t.Errorf("the damaged state is still there, and the node is %s", n.Status().Reason)
	}
}

// TestHarmedStatesAreFetchedAsTheyAreSalvaged is the ordeal for any node on any disk, if a few lost parts count as many.
func TestHarmedStatesAreFetchedAsTheyAreSalvaged(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for name, free := range map[string]func() int64{"room": nil, "no room": littleRoom} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harmStates(t, free, func(r *rand.Rand, final chain.Ref) stages.Config {
				return stages.Config{WindowHeaders: 12 << r.IntN(4), History: r.Uint64N(2) * r.Uint64N(12), Checkpoint: []chain.Ref{{}, final, final}[r.IntN(3)], LostParts: 1 + r.IntN(3)}
			})
		})
	}
}
