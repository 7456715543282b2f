package state

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

const coldKeys = 100_000

// openFilled returns a store of coldKeys final keys, to which nothing is recent.
func openFilled(t *testing.T, o Options) *Store {
	l := defaultLimits
	l.recentBytes, l.minCopiesBytes, l.spareBytes = 0, 0, 0
	o.FS, o.Dir = vfs.NewMem(), "state"
	s, err := open(o, l)
	must(t, err)
	t.Cleanup(func() { s.Close() })
	s.Finalize(coldKeys / 5000)
	for first := 0; first < coldKeys; first += 5000 {
		produce(t, s, puts(first, 5000, func(int) []byte { return make([]byte, 100) }))
	}
	return s
}

func overwrites(random *rand.Rand, n int) *chain.Diff {
	return puts(random.IntN(coldKeys-n), n, func(int) []byte { return le.AppendUint64(make([]byte, 92), random.Uint64()) })
}

func heldBytes(r *ref) (bytes int) {
	for i := range r.held() {
		bytes += refMemoryBytes + heldBytes(&r.held()[i])
	}
	return bytes
}

func TestPagesFillTheBudgetAtTheTipAndMakeRoomForALongWindow(t *testing.T) {
	testmark.Slow(t)
	const budget = 256 << 10 // a little less than all the pages need
	s, random := openFilled(t, Options{MemoryBytes: budget, Inline: true}), rand.New(rand.NewPCG(1, 1))
	s.limits.spareBytes = 1 << 40 // a step of cleaning is too large for so small a budget
	for range 300 {
		produce(t, s, overwrites(random, 10))
	}
	atTip := heldBytes(&s.versions.head.root)
	if atTip < budget*5/8 || atTip > budget*7/8 {
		t.Errorf("at the tip, pages take %d bytes of %d", atTip, budget)
	}
	s.Finalize(s.Head().Height + 1)
	produce(t, s, overwrites(random, 5000))
	if copied := heldBytes(&s.versions.head.root); atTip+copied > budget {
		t.Errorf("a window kept %d bytes of pages beside the head's %d", copied, atTip)
	}
}

func TestAColdStateKeepsFewerPatchesThanACachedOne(t *testing.T) {
	testmark.Slow(t)
	patchedShare := func(memoryBytes int) float64 {
		s, random := openFilled(t, Options{MemoryBytes: memoryBytes, Inline: true}), rand.New(rand.NewPCG(1, 1))
		for range 20 {
			produce(t, s, overwrites(random, 1000))
		}
		patched := 0
		eachRef(t, s, &s.versions.head.root, func(r *ref) {
			if r.isPage {
				return
			}
			records, err := readBuckets(s.tree, []address{r.at}, new(scratch))
			must(t, err)
			if records[0][1] != nil {
				patched++
			}
		})
		return float64(patched) / float64(s.versions.head.buckets)
	}
	if cold, cached := patchedShare(512<<10), patchedShare(64<<20); cold > 0.3 || cached < 0.6 {
		t.Errorf("%.2f of a cold state's buckets take a second read, and %.2f of a cached one's", cold, cached)
	}
}

func TestBlocksThatLeaveTheCleanerNoTimeCleanAColdStateThemselves(t *testing.T) {
	testmark.Slow(t)
	s, random := openFilled(t, Options{MemoryBytes: 512 << 10}), rand.New(rand.NewPCG(1, 1))
	s.upkeep.stop()
	for range 150 {
		produce(t, s, overwrites(random, 500))
	}
	if bytes := int64(s.versions.head.treeEnd - s.versions.head.treeFloor()); bytes > 2*s.versions.head.liveBytes+graceBytes {
		t.Errorf("the log has %d bytes, for %d that are live", bytes, s.versions.head.liveBytes)
	}
}

func TestPagesThatDoNotFitASmallerBudgetGoToTheLogAsTheStateOpens(t *testing.T) {
	testmark.Slow(t)
	const budget = 64 << 10
	s := openFilled(t, Options{MemoryBytes: 64 << 20, Inline: true})
	must(t, s.Close())
	for _, blocks := range []int{0, 1, 0} {
		again, err := open(Options{FS: s.fs, Dir: s.dir, MemoryBytes: budget, Inline: true}, s.limits)
		must(t, err)
		if held := heldBytes(&again.versions.head.root); held > budget || held < budget/4 {
			t.Errorf("pages take %d bytes of %d", held, budget)
		}
		must(t, again.Scrub(t.Context()))
		for range blocks {
			produce(t, again, puts(0, 1, numbered))
		}
		must(t, again.Close())
	}
}

// Finality alone makes a new checkpoint, with no write that would look at the tree. Where all
// keys have been deleted, the pages are all that it needs of the log.
func TestACheckpointStraightAfterASmallerBudgetKeepsThePagesThatWentToTheLog(t *testing.T) {
	for _, deletes := range []float64{0, 1} {
		random, fs := rand.New(rand.NewPCG(1, 1)), vfs.NewCrashableMem()
		tip := modelGenesis.child(random, modelKeys, 0).child(random, modelKeys, deletes)
		openWith := func(memoryBytes int) *Store {
			s, err := open(Options{FS: fs, Dir: "state", Genesis: modelGenesis.Ref, MemoryBytes: memoryBytes, Inline: true}, tiny)
			must(t, err)
			return s
		}
		s := openWith(1 << 20)
		must(t, s.Apply(t.Context(), Each(tip.parent.Block)))
		must(t, s.Apply(t.Context(), Each(tip.Block))) // which brings every page into memory
		must(t, s.Close())
		s = openWith(2 << 10)
		s.Finalize(1)
		must(t, s.Flush())
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		s = openWith(2 << 10)
		checkHeight(t, s, tip, random, modelKeys)
		checkHeight(t, s, tip.parent, random, modelKeys)
	}
}
