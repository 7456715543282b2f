package statedb

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "of the seeded tests")
	moreSeeds = flag.Uint64("more-seeds", 0, "for each seeded test")
)

func eachSeed(t *testing.T, count uint64, test func(t *testing.T, seed uint64)) {
	for i := range testmark.Seeds(count) + *moreSeeds {
		t.Run(fmt.Sprint(*firstSeed+i), func(t *testing.T) { test(t, *firstSeed+i) })
	}
}

// unraced is a count of seeds for a test without goroutines, of which the race detector need run only one.
func unraced(count uint64) uint64 {
	if os.Getenv(testmark.Variable) == testmark.OnlySlow {
		return 1
	}
	return count
}

// life leads a store and a model through the same events. The store also has power cuts.
type life struct {
	*testing.T
	random *rand.Rand
	fs     *vfs.MemFS
	store  *Store
	head   *modelBlock
	final  uint64
	base   chain.Ref
	// slowSweep has each step of the sweep wait, written, for the end of a later event.
	slowSweep bool
	step      *sweep
}

func (w *life) grow(from *modelBlock, blocks int) *modelBlock {
	sizes, deletes := []int{0, 2, 40, 40, 200, modelKeys}, []float64{0.1, 0.3, 0.3, 0.3, 1}
	return from.grow(w.random, blocks, sizes[w.random.IntN(len(sizes))]/(1+blocks/10), deletes[w.random.IntN(len(deletes))])
}

func (w *life) retained() *modelBlock {
	oldest := w.store.Oldest()
	return w.head.at(oldest + w.random.Uint64N(w.head.Ref.Height-oldest+1))
}

func (w *life) finalize(height uint64) {
	w.final = height
	w.store.Finalize(height)
}

func (w *life) moveTo(next *modelBlock) {
	must(w, w.store.Apply(w.Context(), next.after(w.store.Head().Height)))
	w.head = next
}

func (w *life) extend() { w.moveTo(w.grow(w.head, 1+w.random.IntN(2)*w.random.IntN(30))) }

func (w *life) catchUp() {
	next := w.grow(w.head, 2+w.random.IntN(15))
	w.finalize(next.Ref.Height - w.random.Uint64N(3))
	w.moveTo(next)
}

func (w *life) stream() {
	next, abandoned := w.grow(w.head, 1), w.grow(w.head, 1)
	for attempt, b := range []*modelBlock{abandoned, next, abandoned}[:2+w.random.IntN(4)/3] {
		for _, run := range streamOf(b.Diff, w.random) {
			w.store.Speculate(uint64(attempt), run, []byte("malformed"))
			if w.slowSweep {
				w.sweepStep()
			} else {
				must(w, w.store.upkeep.sweep(w.Context()))
			}
		}
	}
	if w.random.IntN(2) == 0 {
		w.moveTo(next)
		return
	}
	must(w, w.store.Produce(w.Context(), []*chain.Diff{next.Diff}, func(_ int, root chain.Hash) (chain.Ref, error) {
		if root != next.Root {
			w.Fatal("it produced a wrong root")
		}
		return next.Ref, nil
	}))
	w.head = next
}

func (w *life) reorg() {
	fork := w.retained()
	rival := w.grow(fork, w.random.IntN(20))
	branch, err := w.store.Fork(fork.Ref.Height)
	must(w, err)
	defer branch.Discard()
	must(w, branch.Apply(w.Context(), rival.at((fork.Ref.Height+rival.Ref.Height)/2).after(fork.Ref.Height)))
	w.extend()
	must(w, w.store.Flush())
	must(w, branch.Apply(w.Context(), rival.after(branch.Head().Height)))
	must(w, compare(w, w.store, w.head, someKeys(w.random, 5)...))
	if w.random.IntN(4) > 0 {
		must(w, branch.Commit())
		w.moveTo(rival)
	}
}

func (w *life) wrongRoot() {
	parent := w.grow(w.head, w.random.IntN(5))
	bad := w.grow(parent, 1)
	want := WrongRootError{Block: bad.Ref, Signed: chain.Hash{7}, Computed: bad.Root}
	bad.Root = want.Signed
	last, final := w.grow(bad, 2), w.random.IntN(4) == 0
	if final {
		w.finalize(last.Ref.Height)
	}
	err := w.store.Apply(w.Context(), last.after(w.head.Ref.Height))
	if got, ok := errors.AsType[*WrongRootError](err); !ok || *got != want || w.store.Head() != parent.Ref {
		w.Fatalf("it is at %s after a wrong root above %s, and said: %v", w.store.Head(), parent.Ref, err)
	}
	if w.head = parent; final {
		w.moveTo(w.grow(parent, 3))
	}
}

// snapshot imports the state again, from chunks of two heights in any order.
func (w *life) snapshot() {
	var chunks []*proof.Chunk
	for missing := []proof.Prefix{{}}; len(missing) > 0; {
		v, err := w.store.View(w.retained().Ref.Height)
		must(w, err)
		c, err := v.Export(missing[w.random.IntN(len(missing))], w.random.IntN(4000))
		must(w, err)
		must(w, c.Verify(v.Root))
		v.Close()
		chunks, missing = append(chunks, c), Without(missing, c.Prefix)
	}
	want := Progress{Missing: []proof.Prefix{{}}, Lowest: chunks[0].Height}
	for _, c := range chunks {
		must(w, w.store.Import(c))
		if w.random.IntN(8) == 0 {
			must(w, w.store.Flush())
			w.reopen()
		}
		want = Progress{Missing: Without(want.Missing, c.Prefix), Lowest: min(want.Lowest, c.Height), Highest: max(want.Highest, c.Height)}
		if got, _ := w.store.Importing(); fmt.Sprint(got) != fmt.Sprint(want) {
			w.Fatalf("the import has come to %v, not %v", got, want)
		}
	}
	must(w, w.store.FinishImport(w.Context(), w.head.after(0), w.head.Ref, w.head.Root, w.head.Ref))
	w.base = w.head.Ref
	w.finalize(w.head.Ref.Height)
}

func (w *life) reopen() {
	w.fs = w.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * w.random.IntN(3), RNG: seeded(w.random.Uint64())})
	w.store = openTiny(w, w.fs, tinyMemories[w.random.IntN(len(tinyMemories))])
	if w.step = nil; w.slowSweep {
		w.store.upkeep.jobs = w.store.upkeep.jobs[1:]
	}
}

func (w *life) sweepStep() {
	var err error
	w.step, err = w.store.writer.tidy(w.step)
	if must(w, err); w.step != nil {
		w.store.writer.runSweep(w.step)
	}
}

func (w *life) powerCut() {
	durable := w.store.Durable()
	if w.reopen(); w.store.Head() != durable {
		w.Fatalf("came back at %s, but %s was durable", w.store.Head(), durable)
	}
	must(w, resume(w, w.store, w.head))
	w.store.Finalize(w.final)
	must(w, w.store.Scrub(w.Context()))
}

// resume does what a node does with whatever state it finds.
func resume(t testing.TB, s *Store, to *modelBlock) error {
	for height := min(s.Head().Height, to.Ref.Height); s.Head() != to.at(s.Head().Height).Ref; height-- {
		if err := s.Unwind(height); err != nil {
			return err
		}
	}
	return s.Apply(t.Context(), to.after(s.Head().Height))
}

// check wants the very bytes that the definition gives.
func (w *life) check(b *modelBlock) {
	if oldest := min(w.final, w.head.Ref.Height); w.store.Head() != w.head.Ref || w.store.Oldest() != oldest || w.store.Base() != w.base {
		w.Fatalf("it has %d to %s, not %d to %s", w.store.Oldest(), w.store.Head(), oldest, w.head.Ref)
	}
	v, err := w.store.View(b.Ref.Height)
	must(w, err)
	defer v.Close()
	keys, tree := someKeys(w.random, 8), plainTreeOf(b.values)
	must(w, errors.Join(compareView(w, v, b, keys...), w.store.Damage()))
	for i, key := range keys {
		want, modelErr := tree.prove(key)
		_, got, err := v.Prove(key)
		if must(w, errors.Join(modelErr, err)); !bytes.Equal(got, want) {
			w.Fatalf("the proof of %s at %s is not the model's", key, b.Ref)
		}
		prefix, maxBytes := proof.Prefix{Bits: pathOf(key).bits(), Len: 64}.Truncate(uint8(64>>i)), w.random.IntN(3000)
		wantChunk := tree.export(b.Ref.Height, prefix, maxBytes)
		chunk, err := v.Export(prefix, maxBytes)
		if must(w, err); !bytes.Equal(chunk.Encode(), wantChunk.Encode()) {
			w.Fatalf("%d bytes of %s at %s give %s, not %s", maxBytes, prefix, b.Ref, chunk.Prefix, wantChunk.Prefix)
		}
	}
}

func TestAStoreAgreesWithAPlainModelThroughARandomLife(t *testing.T) { live(t, false) }

func TestAStepOfTheSweepMayOutlastBlocksReorgsAndImports(t *testing.T) { live(t, true) }

func live(t *testing.T, slowSweep bool) {
	eachSeed(t, unraced(8), func(t *testing.T, seed uint64) {
		w := &life{T: t, random: seeded(seed), fs: vfs.NewCrashableMem(), head: genesis, slowSweep: slowSweep}
		w.reopen()
		events := []func(){
			w.extend, w.extend, w.extend, w.extend, w.stream, w.stream, w.stream, w.reorg, w.reorg, w.reorg, w.wrongRoot, w.powerCut, w.powerCut,
			func() { w.finalize(w.retained().Ref.Height) }, func() { must(t, w.store.Flush()) }, w.catchUp, w.snapshot,
		}
		for range 40 {
			if events[w.random.IntN(len(events))](); slowSweep && w.random.IntN(3) > 0 {
				w.sweepStep()
			}
			w.check(w.head)
			w.check(w.retained())
		}
		must(t, errors.Join(compare(t, w.store, w.head), compare(t, w.store, w.head.at(w.store.Oldest())), w.store.Close()))
	})
}
