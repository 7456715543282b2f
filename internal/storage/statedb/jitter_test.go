package statedb

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestReadersAndBranchesAreExactWhileTheGrantJitters(t *testing.T) {
	testmark.Slow(t)
	for seed := range testmark.Seeds(3) {
		random, disk := seeded(seed), vfs.NewCrashableMem()
		var grant atomic.Int64
		grant.Store(8 << 20)
		o := tinyOptions(disk, 1<<20)
		o.Inline, o.Workers, o.Grant = false, 2, func(Demand) int64 { return grant.Load() }
		s, err := open(o, tiny)
		must(t, err)
		var known sync.Map // each block, by its Ref
		grow := func(from *modelBlock, blocks int) *modelBlock {
			for range blocks {
				from = from.grow(random, 1, 60, 0.2)
				known.Store(from.Ref, from)
			}
			return from
		}
		head := grow(genesis, 10)
		must(t, s.Apply(t.Context(), head.after(0)))

		ctx, stop := context.WithCancel(t.Context())
		var beside sync.WaitGroup
		keepOn := func(seed uint64, do func(*rand.Rand) error) {
			beside.Go(func() {
				for random := seeded(seed); ctx.Err() == nil; {
					if err := do(random); err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
		keepOn(seed, func(random *rand.Rand) error {
			grant.Store(s.Stats().HeapBytes * 2 >> random.IntN(8))
			return s.writer.giveBack()
		})
		keepOn(seed, func(random *rand.Rand) error {
			v, err := s.View(s.Head().Height - random.Uint64N(3))
			if errors.Is(err, ErrNotRetained) { // a reorg has just shortened the chain
				return nil
			} else if err != nil {
				return err
			}
			defer v.Close()
			b, _ := known.Load(v.Block)
			return compareView(t, v, b.(*modelBlock), someKeys(random, 30)...)
		})
		for range 40 {
			fork := head.at(head.Ref.Height - random.Uint64N(5))
			rival := grow(fork, 3+random.IntN(4))
			branch, err := s.Fork(fork.Ref.Height)
			must(t, err)
			head = grow(head, 1)
			s.Speculate(1, streamOf(head.Diff, random)...)
			must(t, errors.Join(s.Apply(t.Context(), Each(head.Block)), branch.Apply(t.Context(), rival.after(fork.Ref.Height))))
			if random.IntN(3) > 0 {
				must(t, branch.Commit())
				head = rival
			}
			if branch.Discard(); random.IntN(4) == 0 {
				must(t, s.Flush())
				again := openTiny(t, disk.CrashClone(vfs.CrashCloneCfg{}), 1<<20)
				must(t, errors.Join(compare(t, again, head), again.Damage(), again.Close()))
			}
		}
		stop()
		beside.Wait()
		must(t, errors.Join(compare(t, s, head), s.Scrub(t.Context()), s.Damage(), s.Close()))
	}
}

func TestGivingMemoryBackDoesNotMakeTheNextCheckpointWriteTheWholeTree(t *testing.T) {
	testmark.Slow(t)
	var grant atomic.Int64
	grant.Store(64 << 20)
	o := tinyOptions(vfs.NewMem(), 1<<20)
	o.Grant = func(Demand) int64 { return grant.Load() }
	s, err := open(o, tinyBuckets)
	must(t, err)
	workload := refchain.New(1, refchain.Reference)
	produceSome(t, s, &workload, 10, 3000)
	must(t, s.Flush())
	before := s.Stats()
	grant.Store(before.HeapBytes - 1)
	must(t, errors.Join(s.writer.giveBack(), s.Flush()))
	after := s.Stats()
	if written := after.WrittenBytes - before.WrittenBytes; after.MemoryBytes != before.MemoryBytes || written > before.MemoryBytes/10 {
		t.Errorf("a tree of %d bytes now takes %d, and %d were written", before.MemoryBytes, after.MemoryBytes, written)
	}
	must(t, s.Close())
}
