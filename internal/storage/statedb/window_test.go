package statedb

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// openSpilling returns a store for which a chain is final, and calls a function before each read of a spill.
func openSpilling(t *testing.T, head *modelBlock, memory int, onRead func(fs vfs.FS)) (*Store, vfs.FS) {
	fs := vfs.NewMem()
	s := openTiny(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && filepath.Base(op.Path) == spillName {
			onRead(fs)
		}
		return nil
	})), memory)
	s.Finalize(head.Ref.Height)
	return s, fs
}

func TestAReplayFindsAWrongRootAtAnyBlockThoughTheNextIsRight(t *testing.T) {
	eachSeed(t, 2, func(t *testing.T, seed uint64) {
		random, spills := seeded(seed), 0
		head := genesis.grow(random, 3, modelKeys, 0).grow(random, 24, 60, 0.2)
		for bad := head; bad != genesis; bad = bad.parent {
			s, fs := openSpilling(t, head, tinyMemories[bad.Ref.Height%3], func(vfs.FS) { spills++ })
			want := WrongRootError{Block: bad.Ref, Signed: chain.Hash{7}, Computed: bad.Root}
			bad.Root = want.Signed
			err := resume(t, s, head)
			if got, ok := errors.AsType[*WrongRootError](err); !ok || *got != want || s.Head() != bad.parent.Ref {
				t.Fatalf("it is at %s after a wrong root at %s, and said: %v", s.Head(), bad.Ref, err)
			}
			bad.Root = want.Computed
			must(t, errors.Join(compare(t, s, bad.parent, keyOf(1)), resume(t, s, head), s.Scrub(t.Context())))
			if left := filesOf(t, fs, filepath.Ext(spillName)); len(left) > 0 {
				t.Fatal(left, "is left")
			}
		}
		if spills == 0 {
			t.Error("nothing was spilled")
		}
	})
}

func TestASpillThatIsDamagedOrCancelledCostsOnlyItsOwnWork(t *testing.T) {
	random := seeded(1)
	head := genesis.grow(random, 3, modelKeys, 0).grow(random, 24, 60, 0.2)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for i, harm := range []func(vfs.FS){func(fs vfs.FS) { flipBit(t, fs, random, filepath.Ext(spillName)) }, func(vfs.FS) { cancel() }} {
		harming := true
		s, _ := openSpilling(t, head, 1, func(fs vfs.FS) {
			if harming {
				harm(fs)
			}
		})
		if err := s.Apply(ctx, head.after(0)); !errors.Is(err, []error{ErrSpillDamaged, context.Canceled}[i]) {
			t.Fatal(err)
		}
		harming = false
		must(t, errors.Join(s.Damage(), resume(t, s, head), compare(t, s, head)))
	}
}

// All the writes go to one key, so the hashes beside its path are used as they are.
func TestABitThatFlipsInMemoryIsNotBlamedOnASpilledOrRolledForwardBlock(t *testing.T) {
	random := seeded(1)
	first := genesis.grow(random, 3, modelKeys, 0)
	head, path := first, pathOf(keyOf(1))
	for range 40 {
		head = head.child(random, []chain.Write{{Key: keyOf(1), Value: randomBytes(random, 2000)}})
	}
	for _, imported := range []bool{false, true} {
		noticed, spills := 0, 0
		for depth := range 8 {
			s, _ := openSpilling(t, head, tinyMemories[1], func(vfs.FS) { spills++ })
			apply := func() error { return resume(t, s, head) }
			if imported {
				must(t, s.Import(first.chunk(proof.Prefix{})))
				apply = func() error {
					return s.FinishImport(t.Context(), head.after(first.Ref.Height), head.Ref, head.Root, head.Ref)
				}
			} else {
				must(t, resume(t, s, first))
			}
			n := s.versions.latest().root
			for above := 0; above < depth && n.isInner(); above++ {
				n = n.child[path.side(above)]
			}
			if !n.isInner() {
				break
			}
			n.child[1-path.side(depth)].hash[0] ^= 1
			spills = 0
			s.writer.limits.minSweepBytes = 1 << 40 // a sweep would mend it
			if err := apply(); errors.Is(err, ErrCorrupt) && !errors.Is(err, chain.ErrInvalid) {
				if imported || spills > 0 {
					noticed++
				}
			} else if err != nil {
				t.Errorf("imported %v, depth %d: %v", imported, depth, err)
			}
		}
		if noticed == 0 {
			t.Errorf("imported %v: no changed hash was ever used", imported)
		}
	}
}

// A window hashes again above all that any of its blocks writes, so an earlier block can meet a hash that only a later one is near.
func TestABitThatFlipsInMemoryIsNotBlamedOnAnEarlierBlockOfAWindow(t *testing.T) {
	random, noticed := seeded(1), 0
	first := genesis.grow(random, 3, modelKeys, 0)
	head := first.grow(random, 4, 3, 0)
	for range 24 {
		s := openTiny(t, vfs.NewMem(), 16<<20)
		s.Finalize(head.Ref.Height)
		must(t, resume(t, s, first))
		s.writer.limits.minSweepBytes = 1 << 40 // a sweep would mend it
		n := s.versions.latest().root
		for depth := 1 + random.IntN(5); depth > 0 && n.isInner(); depth-- {
			n = n.child[random.IntN(2)]
		}
		n.hash[0] ^= 1
		if err := resume(t, s, head); errors.Is(err, ErrCorrupt) && !errors.Is(err, chain.ErrInvalid) {
			noticed++
		} else if err != nil {
			t.Error(err)
		}
	}
	if noticed == 0 {
		t.Error("no changed hash was ever used")
	}
}
