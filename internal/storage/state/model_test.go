package state

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// tb is what the helpers need of testing.T and rapid.T.
type tb interface {
	Helper()
	Fatalf(string, ...any)
}

func must(t tb, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// modelBlock is a block with the whole state after it.
type modelBlock struct {
	Block
	parent *modelBlock
	state  map[string][]byte
}

var modelGenesis = &modelBlock{Block: Block{Ref: chain.Ref{Hash: chain.Hash{1}}}, state: map[string][]byte{}}

const modelKeys = 300

func modelKey(i int) []byte { return fmt.Appendf(nil, "key%d", i) }

// child makes a block of about n writes, of which a share are deletes.
func (b *modelBlock) child(random *rand.Rand, n int, deletes float64) *modelBlock {
	next := &modelBlock{parent: b, state: maps.Clone(b.state)}
	var writes []chain.Write
	for _, i := range random.Perm(modelKeys)[:min(n, modelKeys)] {
		w := chain.Write{Key: modelKey(i)}
		delete(next.state, string(w.Key))
		if random.Float64() >= deletes {
			w.Value = bytes.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(1+random.IntN(200)))
			next.state[string(w.Key)] = w.Value
		}
		writes = append(writes, w)
	}
	next.Diff, next.Root = chain.NewDiff(writes), proof.Root(next.state)
	next.Ref = chain.Ref{Height: b.Ref.Height + 1, Hash: sha256.Sum256(fmt.Append(nil, random.Uint64()))}
	return next
}

func (b *modelBlock) grow(random *rand.Rand, blocks, writes int, deletes float64) *modelBlock {
	for range blocks {
		b = b.child(random, random.IntN(writes+1), deletes)
	}
	return b
}

func (b *modelBlock) at(height uint64) *modelBlock {
	for b.Ref.Height > height {
		b = b.parent
	}
	return b
}

// after lists the blocks above a height.
func (b *modelBlock) after(height uint64) (blocks []Block) {
	for ; b.Ref.Height > height; b = b.parent {
		blocks = append(blocks, b.Block)
	}
	slices.Reverse(blocks)
	return blocks
}

// tiny makes a few hundred keys into a deep tree in many segments.
var tiny = limits{bucketEntries: 3, bucketBytes: 300, patches: maxPatches, taskBytes: 16 << 10, segmentBytes: 4 << 10, checkpointBytes: 4 << 20}

func openTiny(t tb, fs vfs.FS) *Store {
	t.Helper()
	s, err := open(Options{FS: fs, Dir: "state", Genesis: modelGenesis.Ref, Workers: 1, Inline: true, MemoryBytes: 8 << 10}, tiny)
	must(t, err)
	return s
}

// checkView compares some keys, proofs and a chunk with the model.
func checkView(v *View, want *modelBlock, random *rand.Rand, keys int) error {
	if v.Block != want.Ref || v.Root != want.Root {
		return fmt.Errorf("view of %s with root %s, want %s with %s", v.Block, v.Root, want.Ref, want.Root)
	}
	for n, i := range random.Perm(modelKeys)[:keys] {
		key := modelKey(i)
		value, err := v.Get(key)
		if err == nil && bytes.Equal(value, want.state[string(key)]) && n%16 == 0 {
			var encoded []byte
			if value, encoded, err = v.Prove(key); err == nil {
				err = proof.Verify(want.Root, key, value, encoded)
			}
		}
		if err != nil {
			return fmt.Errorf("%s at %s: %w", key, v.Block, err)
		}
		if !bytes.Equal(value, want.state[string(key)]) {
			return fmt.Errorf("%s at %s is %x, want %x", key, v.Block, value, want.state[string(key)])
		}
	}
	prefix := proof.Prefix{Bits: random.Uint64()}.Truncate(uint8(random.IntN(12)))
	c, err := v.Export(prefix, random.IntN(4000))
	if err != nil {
		return err
	}
	if c.Prefix.Bits != prefix.Bits || !prefix.Covers(c.Prefix) {
		return fmt.Errorf("asked for %s and got %s", prefix, c.Prefix)
	}
	return c.Verify(want.Root)
}

func checkHeight(t tb, s *Store, want *modelBlock, random *rand.Rand, keys int) {
	t.Helper()
	v, err := s.View(want.Ref.Height)
	must(t, err)
	defer v.Close()
	must(t, checkView(v, want, random, keys))
}

// modelled drives a store and a naive model with the same operations.
type modelled struct {
	fs      *vfs.MemFS
	options Options
	limits  limits
	store   *Store
	random  *rand.Rand

	head  *modelBlock
	final uint64
	known map[chain.Ref]*modelBlock
	views map[*View]*modelBlock
}

func (m *modelled) draw(t *rapid.T, from *modelBlock) *modelBlock {
	tip := from.grow(m.random, rapid.IntRange(1, 6).Draw(t, "blocks"),
		rapid.SampledFrom([]int{0, 2, 20, 600}).Draw(t, "writes"), rapid.SampledFrom([]float64{0, 0.3, 1}).Draw(t, "deletes"))
	for b := tip; b != from; b = b.parent {
		m.known[b.Ref] = b
	}
	return tip
}

func (m *modelled) retained(t *rapid.T) *modelBlock {
	return m.head.at(rapid.Uint64Range(m.store.Oldest(), m.head.Ref.Height).Draw(t, "height"))
}

func (m *modelled) apply(t *rapid.T) {
	tip := m.draw(t, m.head)
	blocks := tip.after(m.head.Ref.Height)
	must(t, m.store.Apply(t.Context(), Each(blocks...)))
	m.head = tip
}

// applySpilled replays a window that may have a wrong root, or a source that fails.
func (m *modelled) applySpilled(t *rapid.T) {
	tip := m.draw(t, m.draw(t, m.head))
	blocks, last := tip.after(m.head.Ref.Height), tip.Ref.Height
	good, source, want := len(blocks), Each(blocks...), error(nil)
	switch rapid.IntRange(0, 3).Draw(t, "trouble") {
	case 2:
		good, want = rapid.IntRange(0, good-1).Draw(t, "bad"), chain.ErrInvalid
		blocks[good].Root[0]++
	case 3:
		good, want = rapid.IntRange(0, good-1).Draw(t, "lost"), io.ErrUnexpectedEOF
		source = failingAfter(blocks[:good], want)
	}
	m.final = max(m.final, last)
	m.store.Finalize(m.final)
	err := m.store.ApplySpilled(t.Context(), source, last, func(float64) {})
	if wrong := new(WrongRootError); !errors.Is(err, want) || (errors.As(err, &wrong) && wrong.Block != blocks[good].Ref) {
		t.Fatalf("got %v, want %v after %d blocks", err, want, good)
	}
	m.head = tip.at(m.head.Ref.Height + uint64(good))
	if m.store.Durable() != m.head.Ref {
		t.Fatalf("durable at %s after a spilled window to %s", m.store.Durable(), m.head.Ref)
	}
}

func failingAfter(blocks []Block, err error) Blocks {
	return func(yield func(Block, error) bool) {
		for _, b := range blocks {
			if !yield(b, nil) {
				return
			}
		}
		yield(Block{}, err)
	}
}

func (m *modelled) applyWrongRoot(t *rapid.T) {
	tip := m.draw(t, m.head)
	blocks := tip.after(m.head.Ref.Height)
	bad := &blocks[rapid.IntRange(0, len(blocks)-1).Draw(t, "bad")]
	bad.Root[0]++
	var wrong *WrongRootError
	if err := m.store.Apply(t.Context(), Each(blocks...)); !errors.As(err, &wrong) || wrong.Block != bad.Ref {
		t.Fatalf("got %v, want a wrong root at %s", err, bad.Ref)
	}
	m.head = tip.at(bad.Ref.Height - 1)
}

// speculate gives the store parts of a block, true or false, with anything in between.
func (m *modelled) speculate(t *rapid.T) {
	next := m.draw(t, m.head).at(m.head.Ref.Height + 1)
	block, runs := next.Block, streamOf(next.Diff, m.random)
	if rapid.IntRange(0, 2).Draw(t, "honest") == 0 && len(runs) > 0 {
		i := m.random.IntN(len(runs))
		runs[i] = falsified(runs[i], m.random)
	}
	attempt := rapid.Uint64Range(0, 2).Draw(t, "attempt")
	for len(runs) > 0 {
		n := 1 + m.random.IntN(len(runs))
		m.store.Speculate(attempt, runs[:n]...)
		runs = runs[n:]
		switch rapid.IntRange(0, 9).Draw(t, "meanwhile") {
		case 0:
			must(t, errors.Join(m.store.upkeep.clean(), m.store.Flush()))
		case 1:
			m.finalize(t)
		case 2:
			return
		}
		m.check(t)
	}
	if rapid.IntRange(0, 4).Draw(t, "wrong root") == 0 {
		block.Root[0]++
	}
	if err := m.store.Apply(t.Context(), Each(block)); err == nil && block.Root == next.Root {
		m.head = next
	} else if !errors.Is(err, chain.ErrInvalid) || block.Root == next.Root {
		t.Fatalf("got %v for root %s, where %s is right", err, block.Root, next.Root)
	}
}

func (m *modelled) finalize(t *rapid.T) {
	m.final = max(m.final, rapid.Uint64Range(0, m.head.Ref.Height+4).Draw(t, "final"))
	m.store.Finalize(m.final)
}

func (m *modelled) unwind(t *rapid.T) {
	m.head = m.retained(t)
	must(t, m.store.Unwind(m.head.Ref.Height))
}

func (m *modelled) rival(t *rapid.T) {
	fork := m.retained(t)
	tip := m.draw(t, fork)
	b, err := m.store.Fork(fork.Ref.Height)
	must(t, err)
	defer b.Discard()
	must(t, b.Apply(t.Context(), Each(tip.after(fork.Ref.Height)...)))
	if m.final <= fork.Ref.Height && rapid.Bool().Draw(t, "head moves on") {
		m.apply(t)
		must(t, m.store.Flush())
	}
	m.check(t)
	if rapid.Bool().Draw(t, "commit") {
		must(t, b.Commit())
		m.head = tip
	}
}

func (m *modelled) holdView(t *rapid.T) {
	for v, want := range m.views {
		must(t, checkView(v, want, m.random, modelKeys))
		v.Close()
	}
	want := m.retained(t)
	v, err := m.store.View(want.Ref.Height)
	must(t, err)
	m.views = map[*View]*modelBlock{v: want}
}

func (m *modelled) powerCut(t *rapid.T) {
	durable, head := m.store.Durable(), m.head
	m.fs = m.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: rapid.IntRange(0, 100).Draw(t, "kept"), RNG: m.random})
	m.open(t)
	if m.head.Ref != durable {
		t.Fatalf("came back at %s, but %s was durable", m.head.Ref, durable)
	}
	if m.store.Resuming() && m.head != head {
		t.Fatalf("resumes at %s, but had been at %s", m.head.Ref, head.Ref)
	}
}

func (m *modelled) open(t *rapid.T) {
	var err error
	m.options.FS, m.options.MemoryBytes = m.fs, rapid.SampledFrom([]int{1, 8 << 10, 64 << 10, 1 << 20}).Draw(t, "memory")
	m.store, err = open(m.options, m.limits)
	must(t, err)
	m.head, m.final, m.views = m.known[m.store.Head()], m.store.Oldest(), nil
}

func (m *modelled) check(t *rapid.T) {
	if m.store.Head() != m.head.Ref || m.store.Oldest() != min(m.final, m.head.Ref.Height) {
		t.Fatalf("holds %d to %s, want %d to %s", m.store.Oldest(), m.store.Head(), m.final, m.head.Ref)
	}
	checkHeight(t, m.store, m.head, m.random, 30)
	checkHeight(t, m.store, m.retained(t), m.random, 60)
}

// checkShape holds every bucket to its limits, and the head's totals to a count.
func (m *modelled) checkShape(t *rapid.T) {
	must(t, m.store.Scrub(t.Context()))
	head, counted := m.store.versions.head, growth{}
	eachRef(t, m.store, &head.root, func(r *ref) {
		if r.isPage {
			return
		}
		records, err := readBuckets(m.store.tree, []address{r.at}, new(scratch))
		must(t, err)
		var b bucket
		b.decode(&records[0])
		if m.limits.overfull(load{b.size, b.count}) || b.deletions > m.limits.bucketEntries {
			t.Fatalf("a bucket of %d entries, %d bytes and %d deletions", b.count, b.size, b.deletions)
		}
		counted = growth{counted.buckets + 1, counted.liveBytes + liveBytes(b.size)}
	})
	if totals := (growth{head.buckets, head.liveBytes}); totals != counted {
		t.Fatalf("the totals are %+v, and a count gives %+v", totals, counted)
	}
}

func TestStoreAgreesWithANaiveModel(t *testing.T) {
	testmark.Slow(t)
	rapid.Check(t, agreesWithModel)
}

func FuzzStoreAgreesWithANaiveModel(f *testing.F) { f.Fuzz(rapid.MakeFuzz(agreesWithModel)) }

func agreesWithModel(t *rapid.T) {
	m := &modelled{
		fs: vfs.NewCrashableMem(), limits: tiny, random: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
		options: Options{Dir: "state", Genesis: modelGenesis.Ref, Workers: rapid.IntRange(1, 3).Draw(t, "workers"), Inline: true},
		known:   map[chain.Ref]*modelBlock{modelGenesis.Ref: modelGenesis},
	}
	if rapid.Bool().Draw(t, "large buckets") {
		m.limits.bucketEntries, m.limits.bucketBytes = defaultLimits.bucketEntries, defaultLimits.bucketBytes
	}
	m.limits.taskBytes = rapid.SampledFrom([]int{defaultLimits.taskBytes, defaultLimits.taskBytes, 16 << 10, 2 << 10}).Draw(t, "task bytes")
	m.limits.recentBytes = rapid.SampledFrom([]uint64{0, defaultLimits.recentBytes}).Draw(t, "recent bytes")
	m.open(t)
	t.Repeat(map[string]func(*rapid.T){
		"": m.check, "apply": m.apply, "apply again": m.apply, "wrong root": m.applyWrongRoot, "finalize": m.finalize,
		"unwind": m.unwind, "rival": m.rival, "hold view": m.holdView, "power cut": m.powerCut, "spilled": m.applySpilled,
		"speculate": m.speculate, "speculate again": m.speculate,
		"check shape": m.checkShape,
		"flush":       func(t *rapid.T) { must(t, m.store.Flush()) },
	})
}
