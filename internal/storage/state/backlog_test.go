package state

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

func checkEveryProof(t *testing.T, s *Store, want *modelBlock) {
	t.Helper()
	v, err := s.View(want.Ref.Height)
	must(t, err)
	defer v.Close()
	for i := range modelKeys {
		_, encoded, err := v.Prove(modelKey(i))
		must(t, err)
		must(t, proof.Verify(want.Root, modelKey(i), want.state[string(modelKey(i))], encoded))
	}
}

// The tree grows from nothing within the first window, so most heights lie
// between a bucket's first write and its split.
func TestEveryHeightWithinABacklogCanBeReadProvedAndUnwoundTo(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	tip := modelGenesis.grow(random, 20, 12, 0.1).grow(random, 20, 300, 0.3)
	s, err := open(Options{FS: vfs.NewMem(), Dir: "state", Genesis: modelGenesis.Ref, Workers: 2, Inline: true}, tiny)
	must(t, err)
	must(t, s.Apply(t.Context(), Each(tip.at(20).after(0)...)))
	must(t, s.Apply(t.Context(), Each(tip.after(20)...)))
	for b := tip; b != nil; b = b.parent {
		checkHeight(t, s, b, random, modelKeys)
		if b.Ref.Height%4 == 1 {
			checkEveryProof(t, s, b)
		}
	}
	for b := tip.parent; b != nil; b = b.parent {
		must(t, s.Unwind(b.Ref.Height))
		checkHeight(t, s, b, random, modelKeys)
		checkHeight(t, s, b.at(b.Ref.Height/2), random, 50)
	}
}

func TestABacklogLongerThanAWindowKeepsEveryHeight(t *testing.T) {
	const blocks = 1<<placeBits + 100
	diffs := make([]*chain.Diff, blocks)
	for i := range diffs {
		diffs[i] = puts(i%7, 1, func(int) []byte { return numbered(i + 1) })
	}
	s := openDefault(t, Options{})
	produce(t, s, diffs...)
	for height := 1; height <= blocks; height += 13 {
		v, err := s.View(uint64(height))
		must(t, err)
		if value, err := v.Get(modelKey((height - 1) % 7)); string(value) != string(numbered(height)) {
			t.Fatalf("%q, %v at %d", value, err, height)
		}
		v.Close()
	}
}

func TestABacklogIsOnePassAndItsLastBlockIsUndoneAlone(t *testing.T) {
	const keys, blocks = 20_000, 100
	written := func(s *Store, change func()) int64 {
		before := s.tree.end.Load()
		change()
		return int64(s.tree.end.Load() - before)
	}
	diffs := make([]*chain.Diff, blocks)
	for i := range diffs {
		diffs[i] = puts(i*200%keys, 200, func(int) []byte { return numbered(i) })
	}
	var reads atomic.Int64
	counted := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads.Add(1)
		}
		return nil
	}))
	together, apart := openDefault(t, Options{FS: counted, Inline: true}), openDefault(t, Options{Inline: true})
	for _, s := range []*Store{together, apart} {
		produce(t, s, puts(0, keys, numbered))
	}
	once := written(together, func() { produce(t, together, diffs...) })
	each := written(apart, func() {
		for _, diff := range diffs {
			produce(t, apart, diff)
		}
	})
	if once > each/3 {
		t.Fatalf("the backlog wrote %d bytes as a window, and %d block by block", once, each)
	}
	reads.Store(0)
	must(t, together.Unwind(blocks))
	if reads.Load() > 5*200 {
		t.Fatalf("%d reads to undo 200 writes", reads.Load())
	}
}
