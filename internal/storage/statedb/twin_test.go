package statedb

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/state"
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

// either is what both stores have.
type either interface {
	Apply(context.Context, Blocks) error
	Produce(context.Context, []*chain.Diff, func(int, chain.Hash) (chain.Ref, error)) error
	Speculate(uint64, ...[]byte)
	Unwind(uint64) error
	Finalize(uint64)
	Head() chain.Ref
	Import(...*proof.Chunk) error
	FinishImport(ctx context.Context, blocks Blocks, end chain.Ref, root chain.Hash, base chain.Ref) error
}

// twins leads package state's store and this one through the same life. Only this one has power cuts.
type twins struct {
	*testing.T
	random *rand.Rand
	fs     *vfs.MemFS
	old    *state.Store
	new    *Store
	head   *modelBlock
	final  uint64
}

func (w *twins) both(do func(s either)) {
	do(w.old)
	do(w.new)
}

func (w *twins) grow(from *modelBlock, blocks int) *modelBlock {
	sizes, deletes := []int{0, 2, 40, 40, 200, modelKeys}, []float64{0.1, 0.3, 0.3, 0.3, 1}
	return from.grow(w.random, blocks, sizes[w.random.IntN(len(sizes))]/(1+blocks/10), deletes[w.random.IntN(len(deletes))])
}

func (w *twins) retained() *modelBlock {
	oldest := w.new.Oldest()
	return w.head.at(oldest + w.random.Uint64N(w.head.Ref.Height-oldest+1))
}

func (w *twins) finalize(height uint64) {
	w.final = height
	w.both(func(s either) { s.Finalize(height) })
}

func (w *twins) moveTo(next *modelBlock) {
	w.both(func(s either) { must(w, s.Apply(w.Context(), next.after(s.Head().Height))) })
	w.head = next
}

func (w *twins) extend() { w.moveTo(w.grow(w.head, 1+w.random.IntN(2)*w.random.IntN(30))) }

func (w *twins) catchUp() {
	next := w.grow(w.head, 2+w.random.IntN(15))
	w.finalize(next.Ref.Height - w.random.Uint64N(3))
	w.moveTo(next)
}

func (w *twins) stream() {
	next, abandoned := w.grow(w.head, 1), w.grow(w.head, 1)
	for attempt, b := range []*modelBlock{abandoned, next, abandoned}[:2+w.random.IntN(4)/3] {
		for _, run := range streamOf(b.Diff, w.random) {
			w.both(func(s either) { s.Speculate(uint64(attempt), run, []byte("malformed")) })
			_, err := w.new.writer.tidy()
			must(w, err)
		}
	}
	if w.random.IntN(2) == 0 {
		w.moveTo(next)
		return
	}
	w.both(func(s either) {
		must(w, s.Produce(w.Context(), []*chain.Diff{next.Diff}, func(_ int, root chain.Hash) (chain.Ref, error) {
			if root != next.Root {
				w.Fatalf("%T produced a wrong root", s)
			}
			return next.Ref, nil
		}))
	})
	w.head = next
}

func (w *twins) reorg() {
	fork := w.retained()
	rival := w.grow(fork, w.random.IntN(20))
	branch, err := w.new.Fork(fork.Ref.Height)
	must(w, err)
	defer branch.Discard()
	must(w, branch.Apply(w.Context(), rival.at((fork.Ref.Height+rival.Ref.Height)/2).after(fork.Ref.Height)))
	w.extend()
	must(w, w.new.Flush())
	must(w, branch.Apply(w.Context(), rival.after(branch.Head().Height)))
	must(w, compare(w, w.new, w.head, someKeys(w.random, 5)...))
	if w.random.IntN(4) > 0 {
		must(w, errors.Join(branch.Commit(), w.old.Unwind(fork.Ref.Height)))
		w.moveTo(rival)
	}
}

func (w *twins) wrongRoot() {
	parent := w.grow(w.head, w.random.IntN(5))
	bad := w.grow(parent, 1)
	want := WrongRootError{Block: bad.Ref, Signed: chain.Hash{7}, Computed: bad.Root}
	bad.Root = want.Signed
	last, final := w.grow(bad, 2), w.random.IntN(4) == 0
	if final {
		w.finalize(last.Ref.Height)
	}
	w.both(func(s either) {
		err := s.Apply(w.Context(), last.after(w.head.Ref.Height))
		if got, ok := errors.AsType[*WrongRootError](err); !ok || *got != want || s.Head() != parent.Ref {
			w.Fatalf("%T is at %s after a wrong root above %s, and said: %v", s, s.Head(), parent.Ref, err)
		}
	})
	if w.head = parent; final {
		w.moveTo(w.grow(parent, 3))
	}
}

// snapshot imports the state into both again, from chunks of two heights in any order.
func (w *twins) snapshot() {
	var chunks []*proof.Chunk
	for missing := []proof.Prefix{{}}; len(missing) > 0; {
		v, err := w.new.View(w.retained().Ref.Height)
		must(w, err)
		c, err := v.Export(missing[w.random.IntN(len(missing))], w.random.IntN(4000))
		must(w, err)
		must(w, c.Verify(v.Root))
		v.Close()
		chunks, missing = append(chunks, c), state.Without(missing, c.Prefix)
	}
	for _, c := range chunks {
		w.both(func(s either) { must(w, s.Import(c)) })
		if w.random.IntN(8) == 0 {
			must(w, w.new.Flush())
			w.reopen()
		}
		want, _ := w.old.Importing()
		if got, _ := w.new.Importing(); fmt.Sprint(got) != fmt.Sprint(want) {
			w.Fatalf("the import has come to %v, not %v", got, want)
		}
	}
	w.both(func(s either) {
		must(w, s.FinishImport(w.Context(), w.head.after(0), w.head.Ref, w.head.Root, w.head.Ref))
	})
	w.finalize(w.head.Ref.Height)
}

func (w *twins) reopen() {
	w.fs = w.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * w.random.IntN(3), RNG: seeded(w.random.Uint64())})
	w.new = openTiny(w, w.fs, tinyMemories[w.random.IntN(len(tinyMemories))])
}

func (w *twins) powerCut() {
	durable := w.new.Durable()
	if w.reopen(); w.new.Head() != durable {
		w.Fatalf("came back at %s, but %s was durable", w.new.Head(), durable)
	}
	must(w, resume(w, w.new, w.head))
	w.new.Finalize(w.final)
	must(w, w.new.Scrub(w.Context()))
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

// check wants the very same bytes from both.
func (w *twins) check(b *modelBlock) {
	if w.new.Head() != w.head.Ref || w.new.Oldest() != w.old.Oldest() || w.new.Base() != w.old.Base() {
		w.Fatalf("it has %d to %s, not %d to %s", w.new.Oldest(), w.new.Head(), w.old.Oldest(), w.head.Ref)
	}
	old, err := w.old.View(b.Ref.Height)
	must(w, err)
	defer old.Close()
	v, err := w.new.View(b.Ref.Height)
	must(w, err)
	defer v.Close()
	keys := someKeys(w.random, 8)
	must(w, errors.Join(compareView(w, v, b, keys...), w.new.Damage()))
	for i, key := range keys {
		_, want, oldErr := old.Prove(key)
		_, got, err := v.Prove(key)
		if must(w, errors.Join(oldErr, err)); !bytes.Equal(got, want) {
			w.Fatalf("the proofs of %s at %s differ", key, b.Ref)
		}
		prefix, maxBytes := proof.Prefix{Bits: pathOf(key).bits(), Len: 64}.Truncate(uint8(64>>i)), w.random.IntN(3000)
		wantChunk, oldErr := old.Export(prefix, maxBytes)
		chunk, err := v.Export(prefix, maxBytes)
		if must(w, errors.Join(oldErr, err)); !bytes.Equal(chunk.Encode(), wantChunk.Encode()) {
			w.Fatalf("%d bytes of %s at %s give %s, not %s", maxBytes, prefix, b.Ref, chunk.Prefix, wantChunk.Prefix)
		}
	}
}

func TestBothStoresGiveTheSameAnswersThroughARandomLife(t *testing.T) {
	eachSeed(t, unraced(8), func(t *testing.T, seed uint64) {
		w := &twins{T: t, random: seeded(seed), fs: vfs.NewCrashableMem(), head: genesis}
		var err error
		w.old, err = state.Open(state.Options{FS: vfs.NewMem(), Dir: "state", Genesis: genesis.Ref, Workers: 1, Inline: true})
		must(t, err)
		w.reopen()
		events := []func(){
			w.extend, w.extend, w.extend, w.extend, w.stream, w.stream, w.stream, w.reorg, w.reorg, w.reorg, w.wrongRoot, w.powerCut, w.powerCut,
			func() { w.finalize(w.retained().Ref.Height) }, func() { must(t, w.new.Flush()) }, w.catchUp, w.snapshot,
		}
		for range 40 {
			events[w.random.IntN(len(events))]()
			w.check(w.head)
			w.check(w.retained())
		}
		must(t, errors.Join(compare(t, w.new, w.head), compare(t, w.new, w.head.at(w.new.Oldest())), w.new.Close(), w.old.Close()))
	})
}
