package statedb

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// tiny limits give a few hundred keys many pages, files, tasks and checkpoints.
var tiny = limits{
	groupEntries: 2, groupBytes: 100, bucketBytes: 200, extentBytes: 600, waitingLeaves: 8,
	taskEdits: 16, crowdEdits: 40, taskBytes: 2000, residentLevels: 2,
	minFileBytes: 4 << 10, minSweepBytes: 100, minCheckpointBytes: 4 << 20, minRedoBytes: 64 << 10, tableLeaves: 4,
	minSweepPerLeaf: 40, maxSweepPerLeaf: 100, manyHoles: 1 << 16, storeStepBytes: 4 << 10, racedShare: defaultLimits.racedShare,
}

func init() { poisonFreed = true }

const modelKeys = 700

// keyOf gives one key in seven a path that starts with the same twelve bits.
func keyOf(i int) []byte { return allKeys()[i] }

var allKeys = sync.OnceValue(func() (keys [][]byte) {
	ground := groundKeys(modelKeys/7+1, 12)
	for i := range modelKeys {
		if keys = append(keys, fmt.Appendf(nil, "key%d", i)); i%7 == 0 {
			keys[i] = ground[i/7]
		}
	}
	return keys
})

func groundKeys(n int, bits uint8) (keys [][]byte) {
	under := proof.Prefix{Bits: 0xa5a5 << 48, Len: 16}.Truncate(bits)
	for i, key := 0, []byte(nil); len(keys) < n; i++ {
		key = fmt.Appendf(key[:0], "ground%d", i)
		if path := proof.PathOf(key); under.Holds(&path) {
			keys = append(keys, bytes.Clone(key))
		}
	}
	return keys
}

// modelBlock is a block with its whole state, whose root comes from the definition.
type modelBlock struct {
	Block
	parent *modelBlock
	values map[string][]byte
}

var genesis = &modelBlock{Block: Block{Ref: chain.Ref{Hash: chain.Hash{1}}}, values: map[string][]byte{}}

func (b *modelBlock) child(random *rand.Rand, writes []chain.Write) *modelBlock {
	next := &modelBlock{parent: b, values: maps.Clone(b.values)}
	for _, w := range writes {
		if delete(next.values, string(w.Key)); w.Value != nil {
			next.values[string(w.Key)] = w.Value
		}
	}
	ref := chain.Ref{Height: b.Ref.Height + 1, Hash: chain.Hash(randomBytes(random, 32))}
	next.Block = Block{Ref: ref, Root: proof.Root(next.values), Diff: chain.NewDiff(writes)}
	return next
}

func randomBytes(random *rand.Rand, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(random.Uint32())
	}
	return b
}

func randomWrites(random *rand.Rand, most int, deletes float64) (writes []chain.Write) {
	for _, i := range random.Perm(modelKeys)[:random.IntN(most+1)] {
		w := chain.Write{Key: keyOf(i)}
		if random.Float64() >= deletes {
			w.Value = randomBytes(random, 1+random.IntN(20)+random.IntN(50)/49*900)
		}
		writes = append(writes, w)
	}
	return writes
}

func (b *modelBlock) grow(random *rand.Rand, blocks, mostWrites int, deletes float64) *modelBlock {
	for range blocks {
		b = b.child(random, randomWrites(random, mostWrites, deletes))
	}
	return b
}

func (b *modelBlock) at(height uint64) *modelBlock {
	for b.Ref.Height > height {
		b = b.parent
	}
	return b
}

// after yields the blocks above a height.
func (b *modelBlock) after(height uint64) Blocks {
	var blocks []Block
	for ; b.Ref.Height > height; b = b.parent {
		blocks = append(blocks, b.Block)
	}
	slices.Reverse(blocks)
	return Each(blocks...)
}

// chunk is what an honest peer would send, less the siblings.
func (b *modelBlock) chunk(prefix proof.Prefix) *proof.Chunk {
	c := &proof.Chunk{Height: b.Ref.Height, Prefix: prefix}
	for _, key := range slices.Sorted(maps.Keys(b.values)) {
		if path := proof.PathOf([]byte(key)); prefix.Holds(&path) {
			c.Entries = proof.AppendEntry(c.Entries, []byte(key), b.values[key])
		}
	}
	return c
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func seeded(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

// tinyMemories keep none, some and all of a model's pages in memory.
var tinyMemories = []int{1, 24 << 10, 16 << 20}

func tinyOptions(fs vfs.FS, memory int) Options {
	return Options{FS: fs, Dir: "state", Genesis: genesis.Ref, MemoryBytes: memory, Workers: 1, Inline: true}
}

func openTiny(t testing.TB, fs vfs.FS, memory int) *Store {
	t.Helper()
	s, err := open(tinyOptions(fs, memory), tiny)
	must(t, err)
	return s
}

// compare fails at any wrong answer about some keys, or about all if there are none. It returns the first refusal.
func compare(t testing.TB, s *Store, b *modelBlock, keys ...[]byte) error {
	t.Helper()
	v, err := s.View(b.Ref.Height)
	if err != nil {
		return err
	}
	defer v.Close()
	return compareView(t, v, b, keys...)
}

func compareView(t testing.TB, v *View, b *modelBlock, keys ...[]byte) (refusal error) {
	t.Helper()
	if v.Block != b.Ref || v.Root != b.Root {
		t.Fatalf("a view is of %s with root %s, not %s with %s", v.Block, v.Root, b.Ref, b.Root)
	}
	answered := func(err error) bool {
		if refusal == nil || err != nil && !errors.Is(err, ErrCorrupt) {
			refusal = err
		}
		return err == nil
	}
	everything := len(keys) == 0
	if everything {
		keys = allKeys()
		_, err := exportAll(t, v, 700)
		answered(err)
	}
	for i, key := range keys {
		want := b.values[string(key)]
		if got, err := v.Get(key); answered(err) && !bytes.Equal(got, want) {
			t.Fatalf("%s at %s is %x, not %x", key, b.Ref, got, want)
		}
		if everything && i%10 != 0 {
			continue
		}
		if got, encoded, err := v.Prove(key); answered(err) && (!bytes.Equal(got, want) || proof.Verify(b.Root, key, want, encoded) != nil) {
			t.Fatalf("the proof of %s at %s is wrong", key, b.Ref)
		}
	}
	return refusal
}

// exportAll fails at a chunk that does not verify.
func exportAll(t testing.TB, v *View, maxBytes int) (chunks []*proof.Chunk, err error) {
	t.Helper()
	for missing := []proof.Prefix{{}}; len(missing) > 0; {
		c, err := v.Export(missing[0], maxBytes)
		if err != nil {
			return nil, err
		}
		must(t, c.Verify(v.Root))
		chunks, missing = append(chunks, c), Without(missing, c.Prefix)
	}
	return chunks, nil
}

func someKeys(random *rand.Rand, n int) (keys [][]byte) {
	for range n {
		keys = append(keys, keyOf(random.IntN(modelKeys)))
	}
	return keys
}

// streamOf cuts most of a diff into runs, in which some keys first have other values.
func streamOf(diff *chain.Diff, random *rand.Rand) [][]byte {
	runs := make([][]byte, 3)
	for w := range diff.Writes() {
		run := random.IntN(len(runs) + 1)
		if random.IntN(4) == 0 {
			runs[0] = chain.Write{Key: w.Key, Value: []byte("superseded")}.Append(runs[0])
		}
		if run < len(runs) {
			runs[run] = w.Append(runs[run])
		}
	}
	return runs
}
