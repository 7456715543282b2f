package statedb

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// smallPages give a state of a few megabytes a few hundred pages.
var smallPages = func() limits {
	l := defaultLimits
	l.bucketBytes, l.extentBytes, l.minSweepBytes, l.minSweepPerLeaf, l.maxSweepPerLeaf = 1<<10, 16<<10, 16<<10, 256, 4096
	return l
}()

func produceSome(t *testing.T, s *Store, workload *refchain.Workload, blocks, writes int) (made []Block) {
	for range blocks {
		_, diff := workload.Next(refchain.Shape{Writes: writes})
		root := produce(t, s, diff)
		made = append(made, Block{Ref: s.Head(), Root: root, Diff: diff})
	}
	return made
}

func TestAReorgThatWritesToMostPagesCopiesFewAndItsPatchesAreCounted(t *testing.T) {
	testmark.Long(t)
	l := smallPages
	l.extentBytes *= 2
	s, err := open(tinyOptions(vfs.NewMem(), 64<<20), l)
	must(t, err)
	workload := refchain.New(1, refchain.Reference)
	produceSome(t, s, &workload, 10, 4000)
	fork, blocks := s.Head().Height, produceSome(t, s, &workload, 20, 8)
	b, err := s.Fork(fork)
	must(t, err)
	must(t, b.Apply(t.Context(), Each(blocks...)))
	held := func() int64 {
		s.writer.heap.collect([]*node{s.versions.latest().root, b.pin.roots[0]})
		return s.writer.heap.liveBytes.Load()
	}
	if both, tree := held(), s.Stats().MemoryBytes; both > tree*4/3 {
		t.Errorf("the head takes %d bytes, and %d with the branch", tree, both)
	}
	must(t, errors.Join(b.Commit(), s.Scrub(t.Context())))
	s.writer.heap.collect([]*node{s.versions.latest().root})
	if counted, taken := s.Stats().MemoryBytes, s.writer.heap.liveBytes.Load(); counted != taken {
		t.Errorf("the head counts %d bytes, and takes %d", counted, taken)
	}
}

func TestBucketsGrowSoThatPagesStayInMemory(t *testing.T) {
	testmark.Long(t)
	s, err := open(tinyOptions(vfs.NewMem(), 400<<10), smallPages)
	must(t, err)
	workload := refchain.New(1, refchain.Reference)
	s.Finalize(Latest)
	produceSome(t, s, &workload, 400, 100)
	if head := s.versions.latest(); head.oldest[pageLog] != noAddress {
		t.Errorf("pages have been stored: %+v", s.Stats())
	}
	must(t, s.Scrub(t.Context()))
}

func TestASmallStateTakesLittleOfALargeBudget(t *testing.T) {
	testmark.Slow(t)
	before, s := heapBytes(), openReal(t, Options{MemoryBytes: 1 << 30, Workers: 1, Inline: true}, defaultLimits)
	for i := range 30 {
		var writes []chain.Write
		for _, key := range allKeys() {
			writes = append(writes, chain.Write{Key: key, Value: []byte{byte(i)}})
		}
		produce(t, s, chain.NewDiff(writes[:1+i%2*(modelKeys-1)]))
	}
	if beside := heapBytes() - before - s.Stats().HeapBytes; beside > 4<<20 {
		t.Errorf("it holds %d bytes beside its tree", beside)
	}
}

func TestOnlyPagesLeaveMemoryAndTheirValuesAreStillReadAhead(t *testing.T) {
	testmark.Long(t)
	l, o := smallPages, tinyOptions(vfs.NewMem(), 400<<10)
	l.maxSweepPerLeaf, l.residentLevels = l.minSweepPerLeaf, 0
	workload := refchain.New(1, refchain.Reference)
	workload.DeleteShare = 0
	for _, blocks := range []int{600, 0, 20} {
		s, err := open(o, l)
		must(t, err)
		s.Finalize(Latest)
		produceSome(t, s, &workload, blocks, 100)
		head := s.versions.latest()
		ahead := s.disk.planPrefetch(head.root, proof.Prefix{}, head.ends[extentLog]+1, 0, 1<<20)()
		if head.oldest[pageLog] == noAddress || head.innerStored || len(ahead.offsets) != int(head.waiting) {
			t.Errorf("%d blocks after a start, %d values were read ahead of %+v", blocks, len(ahead.offsets), head.totals)
		}
		must(t, s.Close())
	}
}

func TestAStateThatIsGrantedWhatItNeedsKeepsItsPagesInMemoryAndFollowsASmallerGrant(t *testing.T) {
	testmark.Slow(t)
	o, share := tinyOptions(vfs.NewMem(), 100<<10), int64(1)
	var last Demand
	o.Grant = func(d Demand) int64 {
		last = d
		return max(d.Needed/share, 100<<10)
	}
	s, err := open(o, smallPages)
	must(t, err)
	workload := refchain.New(1, refchain.Reference)
	s.Finalize(Latest)
	pagesStored := func() bool { return s.versions.latest().oldest[pageLog] != noAddress }
	produceSome(t, s, &workload, 500, 100)
	if pagesStored() || last.Needed < 300<<10 || last.Wanted <= last.Needed || last.State != s.Stats().LiveBytes {
		t.Errorf("it asked for %+v, and has %+v", last, s.Stats())
	}
	share = 3
	produceSome(t, s, &workload, 5, 100)
	if !pagesStored() || s.Stats().MemoryBytes > last.Needed/2 {
		t.Errorf("with a third of %+v it has %+v", last, s.Stats())
	}
	must(t, errors.Join(s.Scrub(t.Context()), s.Close()))
}

func TestABacklogRestsTheSweepAndTheTipWinsTheRoomBack(t *testing.T) {
	testmark.Long(t)
	s, err := open(tinyOptions(vfs.NewMem(), 3<<20), smallPages)
	must(t, err)
	workload := refchain.New(1, refchain.Reference)
	s.Finalize(Latest)
	workload.CreateShare, workload.DeleteShare = 1, 0
	produceSome(t, s, &workload, 5, 30_000)
	atTip := func(when string) {
		for range 500 {
			if produceSome(t, s, &workload, 1, 50); s.versions.latest().oldest[pageLog] != noAddress {
				t.Fatalf("pages have been stored %s", when)
			}
		}
		if used := s.writer.budget.reserveUsed(s.versions.latest().totals); used > maxRestingReserve/2 {
			t.Fatalf("%.2f of the reserve is in use %s", used, when)
		}
	}
	backlog := func() (sweptBytes uint64) {
		diffs, before := make([]*chain.Diff, 4), s.disk.ends()[extentLog]
		for i := range diffs {
			_, diffs[i] = workload.Next(refchain.Shape{Writes: 50})
		}
		produce(t, s, diffs...)
		return s.disk.ends()[extentLog] - before
	}
	for _, when := range []string{"after a backlog on a new state", "after a backlog at the tip"} {
		rested := 0
		for ; rested < 1000 && s.versions.latest().SweepDebt < smallPages.minSweepBytes && backlog() == 0; rested++ {
		}
		if rested < 2 || rested == 1000 {
			t.Fatalf("the sweep rested for %d batches %s", rested, when)
		}
		atTip(when)
	}
}

// A node's share of its machine grows with what it holds.
func TestAGrantThatGrowsWhileAStateOpensSparesItsPagesBeingStoredAgain(t *testing.T) {
	testmark.Slow(t)
	disk, l := vfs.NewCrashableMem(), smallPages
	l.residentLevels = 2
	o := tinyOptions(disk, 8<<20)
	s, err := open(o, l)
	must(t, err)
	workload := refchain.New(1, refchain.Reference)
	for _, blocks := range []int{60, 2} { // the second checkpoint is of deltas
		produceSome(t, s, &workload, blocks, 200)
		must(t, s.Flush())
	}
	written, asked := s.Stats().WrittenBytes, 0
	o.FS, o.Grant = disk.CrashClone(vfs.CrashCloneCfg{}), func(Demand) int64 {
		if asked++; asked == 1 {
			return 16 << 10
		}
		return 8 << 20
	}
	again, err := open(o, l)
	must(t, err)
	if more := again.Stats().WrittenBytes - written; more > 0 {
		t.Errorf("opening wrote %d bytes", more)
	}
	must(t, errors.Join(again.Close(), s.Close()))
}

func TestAHeapThatIsFullWaitsForItsCollectorAndDoesNotGrow(t *testing.T) {
	testmark.OnFakeClock(t, func(t *testing.T) {
		const most = 4 << 20
		in := trees{heap: newHeap(most)}
		fill := func() {
			for range most / 2 / 4096 {
				in.newNode(4096 - int(nodeBytes))
			}
		}
		fill()
		fill()
		in.heap.overdue(most, most)
		time.AfterFunc(time.Second, in.heap.beginCollection(nil))
		if fill(); in.heap.bytes() > most {
			t.Errorf("it has grown to %d bytes", in.heap.bytes())
		}
	})
}

func TestTheTipMakesPatchesOnlyWhileTheirMemoryCostsNoSweeping(t *testing.T) {
	state := &version{totals: totals{extentBytes: 6 << 30, memoryBytes: 48 << 20}}
	for memory, want := range map[int][2]patching{1 << 30: {shortPatches, shortPatches}, 240 << 20: {noPatches, shortPatches}, 100 << 20: {noPatches, noPatches}} {
		b := newBudget(&defaultLimits, Options{MemoryBytes: memory})
		if got := [2]patching{b.patching(state, false), b.patching(state, true)}; got != want {
			t.Errorf("with %d bytes, the tip and a backlog have %v, and not %v", memory, got, want)
		}
	}
}
