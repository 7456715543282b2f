package statedb

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestReadersAreRightBesideBlocksReorgsAndUpkeep(t *testing.T) {
	testmark.Slow(t)
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		random := seeded(seed)
		s := openReal(t, Options{MemoryBytes: []int{1, 24 << 10, 64 << 20}[seed%3], Workers: 3, PageCacheBytes: int64(seed % 2)}, tiny)
		var known sync.Map
		known.Store(genesis.Ref, genesis)
		var readers sync.WaitGroup
		var answers atomic.Int64
		turns := make(chan uint64, 8)
		for range 3 {
			readers.Go(func() {
				for turn := range turns {
					random := seeded(turn)
					v, err := s.View(s.Head().Height - random.Uint64N(2)*random.Uint64N(30))
					if err == nil {
						b, _ := known.Load(v.Block)
						err = compareView(t, v, b.(*modelBlock), someKeys(random, 2)...)
						v.Close()
						answers.Add(1)
					}
					if err != nil && !errors.Is(err, ErrNotRetained) {
						t.Error(err)
					}
				}
			})
		}
		head := genesis.grow(random, 20, 300, 0.2)
		known.Store(head.Ref, head)
		s.Finalize(head.Ref.Height)
		must(t, resume(t, s, head))
		for range 60 {
			from := head
			if random.IntN(5) == 0 {
				from = head.at(max(s.Oldest(), head.Ref.Height-min(head.Ref.Height, random.Uint64N(8))))
			}
			head = from.grow(random, 2, 60, 0.2)
			known.Store(head.Ref, head)
			known.Store(head.parent.Ref, head.parent)
			for len(turns) < cap(turns) {
				turns <- random.Uint64()
			}
			must(t, errors.Join(s.Unwind(from.Ref.Height), resume(t, s, head.parent)))
			s.Speculate(1, streamOf(head.Diff, random)...)
			must(t, resume(t, s, head))
			s.Finalize(head.Ref.Height - min(head.Ref.Height, 25))
		}
		close(turns)
		readers.Wait()
		if must(t, errors.Join(compare(t, s, head), s.Scrub(t.Context()))); answers.Load() == 0 {
			t.Error("nothing was answered")
		}
	})
}

func TestAViewOutlastsFinalityAndThenGivesBackItsFiles(t *testing.T) {
	random, s := seeded(1), openTiny(t, vfs.NewMem(), 1)
	head := genesis.grow(random, 40, 200, 0.2)
	must(t, resume(t, s, head.at(5)))
	v, err := s.View(3)
	must(t, err)
	for height := range head.Ref.Height + 1 {
		must(t, resume(t, s, head.at(max(height, 5))))
		s.Finalize(height)
	}
	must(t, errors.Join(s.Flush(), compareView(t, v, head.at(3))))
	held := s.Stats().DiskBytes
	v.Close()
	if must(t, s.Flush()); s.Stats().DiskBytes > held/2 {
		t.Errorf("%d bytes of %d are left", s.Stats().DiskBytes, held)
	}
}

func TestNothingBelowFinalityCanBeReadOrBecomeTheHead(t *testing.T) {
	random, s := seeded(1), openTiny(t, vfs.NewMem(), 1<<20)
	head := genesis.grow(random, 6, 20, 0.2)
	must(t, resume(t, s, head))
	branch, err := s.Fork(2)
	must(t, err)
	s.Finalize(3)
	_, below := s.View(2)
	_, above := s.View(7)
	_, salvage := s.Salvage(t.Context(), 2, head.after(0))
	for i, err := range []error{below, above, salvage, branch.Commit(), s.Unwind(2)} {
		if !errors.Is(err, ErrNotRetained) || s.Head() != head.Ref {
			t.Errorf("call %d left the head at %s, and said: %v", i, s.Head(), err)
		}
	}
}

func TestAChainMayBeginAtAnyHeight(t *testing.T) {
	first := &modelBlock{Block: Block{Ref: chain.Ref{Height: 1<<40 - 20, Hash: chain.Hash{2}}}, values: genesis.values}
	o := tinyOptions(vfs.NewMem(), 1)
	o.Genesis = first.Ref
	s, err := open(o, tiny)
	must(t, err)
	head := first.grow(seeded(1), 40, 10, 0.2)
	must(t, resume(t, s, head))
	for b := head; b != nil; b = b.parent {
		must(t, compare(t, s, b, keyOf(1), keyOf(2)))
	}
}

func TestAStateOfAnotherChainOrFormatIsRefusedAndLeftAlone(t *testing.T) {
	fs := vfs.NewMem()
	s, head := openTiny(t, fs, 1), genesis.grow(seeded(1), 2, 20, 0)
	must(t, errors.Join(resume(t, s, head), s.Close()))
	o := tinyOptions(fs, 1)
	o.Genesis.Hash[0]++
	if _, err := Open(o); !errors.Is(err, ErrOtherChain) {
		t.Error(err)
	}
	must(t, compare(t, openTiny(t, fs, 1), head))
	must(t, Reset(fs, "state"))
	if s, err := Open(o); err != nil || s.Head() != o.Genesis || len(filesOf(t, fs, "")) != len(manifestNames) {
		t.Error("after a reset:", err)
	}

	o.Dir = "old"
	must(t, errors.Join(fs.MkdirAll(o.Dir, 0o755), vfs.Copy(fs, "state/manifest", "old/checkpoint")))
	if _, err := Open(o); !errors.Is(err, ErrFormat) {
		t.Error(err)
	}
}

func TestABitThatFlipsInMemoryIsNotBlamedOnABlock(t *testing.T) {
	random, s := seeded(1), openTiny(t, vfs.NewMem(), 1<<20)
	head := genesis.grow(random, 3, modelKeys, 0)
	must(t, resume(t, s, head))
	next := head.child(random, []chain.Write{{Key: keyOf(1), Value: []byte("new")}})
	s.versions.latest().root.child[1-pathOf(keyOf(1)).side(0)].hash[0] ^= 1
	if err := resume(t, s, next); !errors.Is(err, ErrCorrupt) || errors.Is(err, chain.ErrInvalid) {
		t.Fatal(err)
	}
	missing, err := repair(t, s, next, head.Ref.Height, false)
	if must(t, errors.Join(err, compare(t, s, next))); missing > 0 {
		t.Errorf("%d bytes were given up", missing)
	}
}

func TestAHeldHeightOutlastsFinality(t *testing.T) {
	s, head := openTiny(t, vfs.NewMem(), 1<<20), genesis.grow(seeded(1), 12, 100, 0.2)
	must(t, resume(t, s, head.at(4)))
	release, err := s.Hold(3)
	must(t, err)
	s.Finalize(10)
	must(t, errors.Join(resume(t, s, head), s.Flush(), compare(t, s, head.at(3))))
	release()
	release()
	if _, err := s.Hold(9); !errors.Is(err, ErrNotRetained) || s.Oldest() != 10 {
		t.Errorf("the oldest height is %d, and a hold below it gave: %v", s.Oldest(), err)
	}
}

func TestThePastIsReadFromTheVeryFirstExtent(t *testing.T) {
	random, l := seeded(1), tiny
	l.extentBytes, l.minSweepBytes = 1<<20, 1<<40
	s, err := open(tinyOptions(vfs.NewMem(), 1<<20), l)
	must(t, err)
	first := genesis.grow(random, 1, modelKeys, 0)
	byPath := func(a, b []byte) int { return pathOf(a).compare(pathOf(b)) }
	ends := []chain.Write{{Key: slices.MinFunc(allKeys(), byPath), Value: []byte{1}}, {Key: slices.MaxFunc(allKeys(), byPath), Value: []byte{1}}}
	must(t, resume(t, s, first.child(random, ends).grow(random, maxRecent, 0, 0)))
	must(t, compare(t, s, first))
}

// The sweep hashes the nodes above its pages again, after which they would fit the wrong hash.
func TestABitThatFlipsInMemoryIsNotSweptIntoTheRoot(t *testing.T) {
	head, noticed := genesis.grow(seeded(1), 3, modelKeys, 0), 0
	for side := range 2 {
		s := openTiny(t, vfs.NewMem(), 1<<20)
		must(t, resume(t, s, head))
		v := s.versions.latest()
		v.root.child[side].hash[0] ^= 1
		v.SweepDebt = tiny.minSweepBytes
		if err := s.upkeep.sweep(t.Context()); errors.Is(err, ErrCorrupt) {
			noticed++
		} else if root := s.versions.latest().root.hash; err != nil || root != head.Root {
			t.Errorf("the root has gone from %s to %s: %v", head.Root, root, err)
		}
	}
	if noticed == 0 {
		t.Error("no changed hash was ever used")
	}
}
