package statedb

import (
	"errors"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

func TestABusyChainIsAlwaysNearlyDurableAndOpensWithoutReadingBuckets(t *testing.T) {
	testmark.Long(t)
	l, fs, workload := defaultLimits, vfs.NewCrashableMem(), refchain.New(1, refchain.Reference)
	l.residentLevels, l.minRedoBytes, l.minFileBytes, l.minSweepBytes = 4, 32<<10, 32<<10, 64<<10
	const memory = 1 << 20
	s, err := open(tinyOptions(fs, memory), l)
	must(t, err)
	roots := []chain.Hash{{}}
	grow := func(writes int) {
		_, diff := workload.Next(refchain.Shape{Writes: writes})
		roots = append(roots, produce(t, s, diff))
		s.Finalize(s.Head().Height - 1)
	}
	for range 20 {
		grow(4000)
	}
	must(t, s.Flush())
	pages := s.disk.logs[pageLog]
	before := pages.end.Load()
	const blocks, writes = 400, 50
	for range blocks {
		grow(writes)
		if lag := s.Head().Height - s.Durable().Height; lag > 8 || pages.diskBytes() > 4*memory {
			t.Fatalf("%d blocks are not durable, and the page log has %d bytes", lag, pages.diskBytes())
		}
	}
	if each := (pages.end.Load() - before) / (blocks * writes); each > 250 {
		t.Errorf("a write added %d bytes to the page log", each)
	}
	for _, memory := range []int{1, memory / 4, memory} {
		var bucketReads atomic.Int64
		o := tinyOptions(errorfs.Wrap(fs.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && filepath.Ext(op.Path) == suffixes[extentLog] {
				bucketReads.Add(1)
			}
			return nil
		})), memory)
		o.Workers = 3
		again, err := open(o, l)
		must(t, err)
		if root := again.versions.latest().root; again.Head() != s.Durable() || root.hash != roots[again.Head().Height] ||
			bucketReads.Load() > 0 || root.memoryBytes > int64(max(memory, 16<<10)) {
			t.Errorf("with %d bytes it opened at %s, after %d reads of buckets: %+v", memory, again.Head(), bucketReads.Load(), again.Stats())
		}
		must(t, errors.Join(again.Scrub(t.Context()), again.Close()))
	}
}

// chainedState ends with a checkpoint that has a delta for the shard of one key. It returns where that is.
func chainedState(t *testing.T) (*vfs.MemFS, *modelBlock, proof.Prefix, *segment, pointer) {
	random, fs := seeded(1), vfs.NewCrashableMem()
	s, head := openTiny(t, fs, 1<<20), genesis.grow(random, 5, modelKeys, 0)
	must(t, errors.Join(resume(t, s, head), s.Flush()))
	for _, value := range []string{"first", "second"} {
		head = head.child(random, []chain.Write{{Key: keyOf(1), Value: []byte(value)}})
		must(t, errors.Join(resume(t, s, head), s.Flush()))
	}
	at := proof.Prefix{Bits: pathOf(keyOf(1)).bits(), Len: proof.MaxPrefixBits}.Truncate(tiny.residentLevels)
	p := s.versions.latest().redo.saved.shards[at].pointer
	record, err := s.disk.pageRecord(p)
	if must(t, err); record[0] != deltaTag {
		t.Fatal("the shard was written whole")
	}
	p = pointerIn(record[1:]) // the one in the middle of the chain
	file, err := s.disk.logs[pageLog].find(p.At)
	must(t, errors.Join(err, s.Close()))
	return fs, head, at, file, p
}

func TestALostDeltaCostsNothingInOneCopyAndAtMostItsShardInBoth(t *testing.T) {
	for _, logs := range [][]int{{pageLog}, {mirrorLog}, {pageLog, mirrorLog}} {
		fs, head, at, file, p := chainedState(t)
		for _, log := range logs {
			f, err := fs.OpenReadWrite(fs.PathJoin("state", fileName(file.start, suffixes[log])), vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = f.WriteAt(make([]byte, p.Size), int64(p.At-file.start))
			must(t, errors.Join(err, f.Sync(), f.Close()))
		}
		s := openTiny(t, fs, 1<<20)
		var want []proof.Prefix
		if err := errors.Join(s.Damage(), compare(t, s, head)); len(logs) == 1 {
			must(t, err)
		} else if want = append(want, at); !errors.Is(s.Damage(), ErrCorrupt) {
			t.Fatal("the damage is", s.Damage())
		}
		salvage, err := s.Salvage(t.Context(), head.Ref.Height, Each())
		if must(t, err); !slices.Equal(salvage.Missing, want) {
			t.Errorf("%v is missing, not %v", salvage.Missing, want)
		}
		salvage.Discard()
		salvage, err = s.Salvage(t.Context(), head.Ref.Height, head.after(0))
		if must(t, err); len(salvage.Missing) > 0 {
			t.Errorf("with the diffs, %v is missing", salvage.Missing)
		}
		must(t, errors.Join(salvage.Commit(), finishImport(t, s, head, false), compare(t, s, head)))
	}
}

func TestADeltaThatCouldNotBeReadAtFirstIsKept(t *testing.T) {
	fs, head, _, file, p := chainedState(t)
	failing := true
	s := openTiny(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing && op.Kind == errorfs.OpFileReadAt && op.Offset == int64(p.At-file.start) {
			return syscall.EIO
		}
		return nil
	})), 1<<20)
	if err := compare(t, s, head, keyOf(1)); !errors.Is(err, ErrCorrupt) {
		t.Fatal("a key of that shard gave", err)
	}
	head = head.child(seeded(2), nil)
	must(t, errors.Join(resume(t, s, head), s.Flush()))
	failing = false
	must(t, errors.Join(compare(t, s, head), s.Close()))
	s = openTiny(t, fs, 1<<20)
	must(t, errors.Join(s.Damage(), compare(t, s, head)))
}

func TestABranchIsSavedThoughTheCheckpointThatItBeganAtIsGone(t *testing.T) {
	fs, fork, _, _, _ := chainedState(t)
	random, s := seeded(2), openTiny(t, fs, 1<<20)
	branch, err := s.Fork(fork.Ref.Height)
	must(t, err)
	s.disk.oneCopy.Store(true) // so that all shards are written whole
	must(t, errors.Join(resume(t, s, fork.child(random, nil)), s.Flush()))
	rival := fork.grow(random, 1, 5, 0)
	must(t, errors.Join(branch.Apply(t.Context(), rival.after(fork.Ref.Height)), branch.Commit(), s.Close()))
	s = openTiny(t, fs, 1<<20)
	must(t, errors.Join(s.Damage(), compare(t, s, rival)))
}

func TestAPowerCutAtEveryWriteAmidDeltasLeavesAWholeState(t *testing.T) {
	testmark.Long(t)
	fs, start, _, _, _ := chainedState(t)
	random, l := seeded(*firstSeed), tiny
	l.minRedoBytes, l.minFileBytes = 1, 1000
	head, durable, deltas := start.grow(random, 14, 12, 0.2), start.Ref.Height, 0
	s, err := open(tinyOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			again := openTiny(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(3) * 50, RNG: random}), 1<<20)
			if again.Head().Height < durable {
				t.Fatalf("came back at %s, but %d was durable", again.Head(), durable)
			}
			must(t, errors.Join(again.Damage(), compare(t, again, head.at(again.Head().Height), someKeys(random, 5)...)))
		}
		return nil
	})), 128<<10), l)
	must(t, err)
	oldest := s.checkpointer.last.Load().needs[pageLog]
	for height := start.Ref.Height + 1; height <= head.Ref.Height; height++ {
		must(t, errors.Join(resume(t, s, head.at(height)), s.Flush()))
		durable = height
		for _, shard := range s.versions.latest().redo.saved.shards {
			if record, _ := s.disk.pageRecord(shard.pointer); record[0] == deltaTag {
				deltas++
			}
		}
	}
	if _, err := s.disk.logs[pageLog].find(oldest); deltas < 20 || err == nil {
		t.Errorf("%d shards were deltas, and the oldest file gave: %v", deltas, err)
	}
}
