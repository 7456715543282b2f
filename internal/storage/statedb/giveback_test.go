package statedb

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// tinyBuckets give a state of a few megabytes a tree of many slabs.
var tinyBuckets = func() limits {
	l := smallPages
	l.groupBytes, l.bucketBytes, l.extentBytes = 80, 160, 2560
	return l
}()

func TestAStateGivesItsMemoryBackWhenItsGrantFallsThoughNoBlockComes(t *testing.T) {
	testmark.Long(t)
	disk := vfs.NewCrashableMem()
	var grant atomic.Int64
	grant.Store(64 << 20)
	o := tinyOptions(disk, 1<<20)
	o.Inline, o.Grant = false, func(Demand) int64 { return grant.Load() }
	s, err := open(o, tinyBuckets)
	must(t, err)
	workload := refchain.New(1, refchain.Reference)
	made := produceSome(t, s, &workload, 50, 3000)
	for range 2 {
		view, err := s.View(Latest)
		must(t, err)
		held := s.Stats().MemoryBytes
		grant.Store(held / 3 * 2)
		must(t, s.writer.giveBack())
		view.Close() // which has kept the old tree until now
		for limit := testmark.Within(t, 15*time.Second); s.Stats().HeapBytes > grant.Load(); time.Sleep(10 * time.Millisecond) {
			if limit.Err() != nil {
				t.Fatalf("a tree of %d bytes was granted two thirds, and its heap still has %d", held, s.Stats().HeapBytes)
			}
		}
		must(t, errors.Join(s.Scrub(t.Context()), s.Unwind(s.Head().Height-3)))
		must(t, s.Apply(t.Context(), Each(made[len(made)-3:]...)))
		made = produceSome(t, s, &workload, 3, 200)
	}
	must(t, s.Flush())
	o.FS = disk.CrashClone(vfs.CrashCloneCfg{})
	again, err := open(o, tinyBuckets)
	must(t, err)
	if again.Head() != s.Head() {
		t.Errorf("it opens at %s, and not at %s", again.Head(), s.Head())
	}
	must(t, errors.Join(again.Scrub(t.Context()), again.Close(), s.Close()))
}

// withAFallenGrant has a state that was granted two thirds of its tree, and does no upkeep by itself.
func withAFallenGrant(t *testing.T, l limits, before func(*Store)) (s *Store, workload *refchain.Workload, granted int64) {
	grant := int64(64 << 20)
	o := tinyOptions(vfs.NewMem(), 1<<20)
	o.Grant = func(Demand) int64 { return grant }
	s, err := open(o, l)
	must(t, err)
	t.Cleanup(func() { must(t, s.Close()) })
	workload = new(refchain.New(1, refchain.Reference))
	s.Finalize(20)
	produceSome(t, s, workload, 25, 2000)
	before(s)
	grant = s.Stats().MemoryBytes / 3 * 2
	return s, workload, grant
}

func TestABlockStoresOnlyAStepOfWhatAFallenGrantTakesAway(t *testing.T) {
	testmark.Slow(t)
	l := tinyBuckets
	l.storeStepBytes = 64 << 10
	s, workload, granted := withAFallenGrant(t, l, func(*Store) {})
	for range 3 {
		held := s.Stats().MemoryBytes
		produceSome(t, s, workload, 1, 10)
		if stored := held - s.Stats().MemoryBytes; stored > 4*l.storeStepBytes {
			t.Fatalf("one block waited for %d of %d bytes to be stored", stored, held)
		}
	}
	if must(t, s.writer.giveBack()); s.Stats().HeapBytes > granted+granted/8 { // slabs go whole
		t.Errorf("of %d bytes, the heap has %d", granted, s.Stats().HeapBytes)
	}
}

func TestMemoryIsGivenBackWhileABranchIsOpen(t *testing.T) {
	testmark.KnownBug(t, "B5412")
	s, _, granted := withAFallenGrant(t, tinyBuckets, func(s *Store) {
		b, err := s.Fork(s.Head().Height - 1)
		must(t, err)
		t.Cleanup(b.Discard)
	})
	if must(t, s.writer.giveBack()); s.Stats().HeapBytes > granted+granted/8 { // slabs go whole
		t.Errorf("of %d bytes, the heap has %d", granted, s.Stats().HeapBytes)
	}
}

func TestGivingMemoryBackAmidBlocksReorgsAndCheckpointsChangesNoRoot(t *testing.T) {
	testmark.Slow(t)
	source, err := open(tinyOptions(vfs.NewMem(), 64<<20), tinyBuckets)
	must(t, err)
	workload := refchain.New(2, refchain.Reference)
	blocks := produceSome(t, source, &workload, 50, 400)

	disk := vfs.NewCrashableMem()
	var grant atomic.Int64
	grant.Store(64 << 20)
	o := tinyOptions(disk, 1<<20)
	o.Inline, o.Workers, o.Grant = false, 2, func(Demand) int64 { return grant.Load() }
	s, err := open(o, tinyBuckets)
	must(t, err)
	must(t, s.Apply(t.Context(), Each(blocks[:20]...)))
	for i := 20; i < len(blocks); i++ {
		grant.Store(s.Stats().HeapBytes * int64(2+i%2*10) / 3)
		gave := make(chan error)
		go func() { gave <- s.writer.giveBack() }()
		switch i % 5 {
		case 0:
			must(t, errors.Join(s.Unwind(blocks[i-7].Ref.Height), s.Apply(t.Context(), Each(blocks[i-6:i]...))))
		case 1:
			must(t, s.Flush())
			cut := tinyOptions(disk.CrashClone(vfs.CrashCloneCfg{}), 64<<20)
			again, err := open(cut, tinyBuckets)
			must(t, err)
			must(t, errors.Join(again.Apply(t.Context(), Each(blocks[i])), again.Damage(), again.Close()))
		}
		must(t, errors.Join(s.Apply(t.Context(), Each(blocks[i])), <-gave))
	}
	must(t, errors.Join(s.Scrub(t.Context()), s.Damage(), s.Close(), source.Close()))
}

func TestTheMemoryThatADeepReorgTookIsGivenBackThoughNoBlockComes(t *testing.T) {
	testmark.Slow(t)
	const memory, depth = 4 << 20, 60
	l := smallPages
	l.minSweepPerLeaf, l.maxSweepPerLeaf = 128, 410
	s, err := open(tinyOptions(vfs.NewMem(), memory), l)
	must(t, err)
	workload := refchain.New(1, refchain.Reference)
	s.Finalize(8)
	produceSome(t, s, &workload, 8, 20000)
	blocks := produceSome(t, s, &workload, depth, 1000)
	b, err := s.Fork(s.Head().Height - depth)
	must(t, err)
	must(t, errors.Join(b.Apply(t.Context(), Each(blocks...)), b.Commit()))
	swollen := s.Stats().HeapBytes
	if must(t, s.writer.giveBack()); swollen < memory+memory/4 || s.Stats().HeapBytes > memory {
		t.Errorf("of %d bytes, the heap had %d after the reorg, and has %d", memory, swollen, s.Stats().HeapBytes)
	}
	must(t, errors.Join(s.Scrub(t.Context()), s.Unwind(s.Head().Height-3), s.Close()))
}
