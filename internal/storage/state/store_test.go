package state

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.uber.org/goleak"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

func openDefault(t *testing.T, o Options) *Store {
	t.Helper()
	o.Dir, o.Genesis = "state", modelGenesis.Ref
	if o.FS == nil {
		o.FS = vfs.NewMem()
	}
	s, err := Open(o)
	must(t, err)
	t.Cleanup(func() { must(t, s.Close()) })
	return s
}

// produce adds a block for each diff, and returns the last root.
func produce(t *testing.T, s *Store, diffs ...*chain.Diff) (last chain.Hash) {
	t.Helper()
	height := s.Head().Height
	must(t, s.Produce(t.Context(), diffs, func(i int, root chain.Hash) (chain.Ref, error) {
		last = root
		return chain.Ref{Height: height + 1 + uint64(i), Hash: root}, nil
	}))
	return last
}

func puts(first, n int, value func(i int) []byte) *chain.Diff {
	writes := make([]chain.Write, n)
	for i := range writes {
		writes[i] = chain.Write{Key: modelKey(first + i), Value: value(first + i)}
	}
	return chain.NewDiff(writes)
}

func numbered(i int) []byte { return fmt.Appendf(nil, "value%d", i) }

func TestRootsMatchThePublishedVectors(t *testing.T) {
	s := openDefault(t, Options{})
	if root := produce(t, s, puts(0, 2, numbered)); root.String() != "0x9f784e75a33c53120319786d25dcabb37338d1fc0ac7bb494704cb5618b69a32" {
		t.Errorf("2 pairs give %s", root)
	}
	if root := produce(t, s, puts(2, 998, numbered)); root.String() != "0x7977fcfa44d7891d503c4f164829836787905340e6b4ee01473f6a10afff0ecc" {
		t.Errorf("1,000 pairs give %s", root)
	}
}

func TestAWrongRootThatTheNextBlockHealsIsRefusedInAWindow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	tip := modelGenesis.grow(random, 40, 100, 0.1)
	blocks := tip.after(0)
	blocks[20].Root = blocks[19].Root
	s := openDefault(t, Options{})
	s.Finalize(40)
	if err := s.Apply(t.Context(), Each(blocks...)); !errors.Is(err, chain.ErrInvalid) || s.Head() != blocks[19].Ref {
		t.Fatalf("stopped at %s with %v", s.Head(), err)
	}
	checkHeight(t, s, tip.at(20), random, modelKeys)
}

func TestApplyKeepsTheBlocksBeforeAReadError(t *testing.T) {
	tip, unreadable := modelGenesis.grow(rand.New(rand.NewPCG(1, 1)), 3, 10, 0), errors.New("unreadable")
	s := openDefault(t, Options{})
	s.Finalize(10)
	err := s.Apply(t.Context(), func(yield func(Block, error) bool) {
		_ = yield(tip.at(1).Block, nil) && yield(tip.at(2).Block, nil) && yield(Block{}, unreadable)
	})
	if !errors.Is(err, unreadable) || s.Head() != tip.at(2).Ref {
		t.Fatalf("stopped at %s with %v", s.Head(), err)
	}
	if s.Apply(t.Context(), Each(tip.at(2).Block)) == nil {
		t.Fatal("applied a block twice")
	}
}

func TestNothingBelowFinalityIsReadOrUnwoundEvenAfterARestart(t *testing.T) {
	random, fs := rand.New(rand.NewPCG(1, 1)), vfs.NewMem()
	tip, s := modelGenesis.grow(random, 6, 10, 0), openTiny(t, fs)
	must(t, s.Apply(t.Context(), Each(tip.after(0)...)))
	late, err := s.Fork(2)
	must(t, err)
	s.Finalize(3)
	if err := late.Commit(); !errors.Is(err, ErrNotRetained) {
		t.Fatalf("committed a branch that finality had passed: %v", err)
	}
	must(t, s.Close())
	s = openTiny(t, fs)
	for _, height := range []uint64{2, 7} {
		if _, err := s.View(height); !errors.Is(err, ErrNotRetained) || !errors.Is(s.Unwind(height), ErrNotRetained) {
			t.Fatalf("height %d: %v", height, err)
		}
	}
	must(t, s.Unwind(3))
	checkHeight(t, s, tip.at(3), random, modelKeys)
}

func TestEveryHeightOfALongStallCanBeRead(t *testing.T) {
	s := openDefault(t, Options{})
	for height := 1; height <= 5000; height++ {
		produce(t, s, puts(height%50, 1, func(int) []byte { return numbered(height) }))
	}
	for height := 1; height <= 5000; height += 1 + height/8 {
		v, err := s.View(uint64(height))
		must(t, err)
		value, encoded, err := v.Prove(modelKey(height % 50))
		must(t, errors.Join(err, proof.Verify(v.Block.Hash, modelKey(height%50), numbered(height), encoded)))
		if !bytes.Equal(value, numbered(height)) {
			t.Fatalf("%q at %d", value, height)
		}
		v.Close()
	}
}

// Keys that share their first 32 bits or more are beyond what handles sort by,
// and with the largest values each needs a bucket of its own, deep down.
func TestLargestEntriesWithNearlyEqualPaths(t *testing.T) {
	seen, model := map[[4]byte][]byte{}, map[string][]byte{}
	var writes []chain.Write
	for i := 0; len(writes) < 4; i++ {
		key := fmt.Appendf(nil, "%0256d", i)
		path := proof.PathOf(key)
		if twin := seen[[4]byte(path[:])]; twin != nil {
			for _, k := range [][]byte{key, twin} {
				model[string(k)] = bytes.Repeat(k[255:], chain.MaxValueBytes)
				writes = append(writes, chain.Write{Key: k, Value: model[string(k)]})
			}
		}
		seen[[4]byte(path[:])] = key
	}
	s := openDefault(t, Options{})
	root := produce(t, s, chain.NewDiff(writes))
	if root != proof.Root(model) {
		t.Fatal("wrong root")
	}
	produce(t, s, chain.NewDiff([]chain.Write{{Key: writes[0].Key}, {Key: writes[1].Key}}))
	v, err := s.View(1)
	must(t, err)
	defer v.Close()
	for _, w := range writes {
		_, encoded, err := v.Prove(w.Key)
		must(t, errors.Join(err, proof.Verify(root, w.Key, w.Value, encoded)))
	}
	if c := export(t, s, 1, proof.Prefix{}, 1); len(c.Entries) > chain.WriteOverheadBytes+chain.MaxKeyBytes+chain.MaxValueBytes {
		t.Fatalf("a chunk of %d bytes where one entry was the least", len(c.Entries))
	}
	must(t, s.Unwind(1))
}

func TestDiskAndMemoryStayBoundedUnderOverwrites(t *testing.T) {
	testmark.Slow(t)
	const keys, memoryBytes = 10_000, 16 << 10
	l := defaultLimits
	l.segmentBytes, l.spareBytes, l.checkpointBytes = 1<<20-128<<10, 0, 1<<20
	s, err := open(Options{FS: vfs.NewMem(), Dir: "state", MemoryBytes: memoryBytes, Workers: 1, Inline: true}, l)
	must(t, err)
	for height := range 100 {
		produce(t, s, puts(height*500%keys, 500, func(int) []byte { return bytes.Repeat([]byte{byte(height)}, 1000) }))
		s.Finalize(uint64(max(height-1, 0)))
	}
	// Without cleaning the tree alone would be over five times the state.
	stats := s.Stats()
	if stats.DiskBytes-stats.UndoBytes > 2*keys*1010 || stats.UndoBytes > 5<<20 || stats.MemoryBytes > memoryBytes {
		t.Fatalf("%+v for %d bytes of state", stats, keys*1010)
	}
}

func TestReadersSeeWholeBlocksWhileTheHeadMovesAndSpaceIsReclaimed(t *testing.T) {
	testmark.Slow(t)
	defer goleak.VerifyNone(t, goleak.IgnoreCurrent())
	s, err := open(Options{FS: vfs.Default, Dir: t.TempDir(), Genesis: modelGenesis.Ref, Workers: 4, MemoryBytes: 8 << 10}, tiny)
	must(t, err)
	var known sync.Map
	known.Store(modelGenesis.Ref, modelGenesis)
	ctx, cancel := context.WithCancel(t.Context())
	var others sync.WaitGroup
	defer func() { cancel(); others.Wait(); must(t, s.Close()) }()
	repeat := func(work func() error) {
		others.Go(func() {
			for ctx.Err() == nil {
				if err := work(); err != nil && !errors.Is(err, ErrNotRetained) {
					t.Error(err)
					cancel()
				}
			}
		})
	}
	repeat(s.upkeep.clean)
	repeat(s.Flush)
	for seed := range uint64(2) {
		random := rand.New(rand.NewPCG(seed, 1))
		repeat(func() error {
			v, err := s.View(s.Oldest() + random.Uint64N(6))
			if err != nil {
				return err
			}
			defer v.Close()
			want, _ := known.Load(v.Block)
			return checkView(v, want.(*modelBlock), random, modelKeys)
		})
	}
	random, head := rand.New(rand.NewPCG(9, 9)), modelGenesis
	for i := 0; i < 150 && ctx.Err() == nil; i++ {
		fork := max(s.Oldest(), head.Ref.Height-min(head.Ref.Height, random.Uint64N(3)))
		head = head.at(fork).grow(random, 2, 200, 0.3)
		known.Store(head.Ref, head)
		known.Store(head.parent.Ref, head.parent)
		b, err := s.Fork(fork)
		must(t, err)
		must(t, errors.Join(b.Apply(t.Context(), Each(head.after(fork)...)), b.Commit()))
		s.Finalize(head.Ref.Height - min(head.Ref.Height, 4))
	}
}

func TestARefFillsOneCacheLine(t *testing.T) {
	if size := unsafe.Sizeof(ref{}); size > refMemoryBytes || size%8 != 0 {
		t.Fatalf("a ref takes %d bytes", size)
	}
}
