package statedb_test

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

const (
	// memoryBytes is the state's share of --memory 32MiB. A call may hold that much
	// besides the pages, and the diffs that are the model's.
	memoryBytes = 16 << 20
	// A call may move bytesPerWork for each byte of block.work that it applies or
	// looks back over. Most of that is for the sweep, which moves the whole of a
	// small state now and then, and so spareBytes are allowed besides.
	bytesPerWork = 16
	spareBytes   = 16 << 20
)

// life is a store with its real limits on real files, used as a node uses it.
// Every call is held to the model, to the memory budget and to work in proportion.
// While the disk is damaged a call may also fail with ErrCorrupt, and never otherwise.
type life struct {
	t *testing.T
	author
	disk     *meter
	saboteur saboteur
	options  statedb.Options
	store    *statedb.Store
	// minWorkers is the fewest that a restart draws.
	minWorkers int

	known map[chain.Ref]*block
	head  *block
	final uint64
	// snapshot is every chunk of the state at base.
	snapshot []*proof.Chunk
	base     *block
	damaged  bool // files have been touched since the state was last empty
	noticed  bool // and a call has failed for it
}

func newLife(t *testing.T, seed uint64) *life {
	random := rand.New(rand.NewPCG(seed, 0))
	l := &life{t: t, author: author{random, newMix(random, episodeKinds)}, disk: newMeter(), head: genesis, known: map[chain.Ref]*block{genesis.Ref: genesis}}
	l.options = statedb.Options{FS: l.disk, Dir: t.TempDir(), Genesis: genesis.Ref, MemoryBytes: memoryBytes, Workers: 1, Inline: true}
	l.saboteur = saboteur{Rand: random, kinds: newMix(random, damageKinds), dir: l.options.Dir}
	t.Cleanup(l.disk.kill)
	l.start()
	return l
}

// succeeded judges the error of a call.
func (l *life) succeeded(what string, err error) bool {
	l.t.Helper()
	switch {
	case err == nil:
		return true
	case errors.Is(err, chain.ErrInvalid):
		l.t.Fatalf("%s: a valid block was called invalid: %v", what, err)
	case !errors.Is(err, statedb.ErrCorrupt):
		l.t.Fatalf("%s: refused: %v", what, err)
	case !l.damaged:
		l.t.Fatalf("%s: a sound disk was called damaged: %v", what, err)
	}
	l.noticed = true
	return false
}

// call is succeeded for a call that has so much work to do.
func (l *life) call(what string, work int64, call func() error) bool {
	l.t.Helper()
	var err error
	moved, held := l.disk.measure(func() { err = call() })
	if limit := bytesPerWork*work + spareBytes; moved > limit {
		l.t.Errorf("%s: too much work: moved %d bytes, where %d are in proportion", what, moved, limit)
	}
	if held > memoryBytes {
		l.t.Errorf("%s: too much memory: held %d bytes", what, held)
	}
	return l.succeeded(what, err)
}

// change is call for one that may also sweep the whole state.
func (l *life) change(what string, from, to *block, call func() error) bool {
	l.t.Helper()
	return l.call(what, to.work-from.work+int64(max(from.trie.size(), to.trie.size())), call)
}

func (l *life) learn(tip *block) {
	for b := tip; l.known[b.Ref] == nil; b = b.parent {
		l.known[b.Ref] = b
	}
}

// start opens the store, and catches up from wherever it is.
func (l *life) start() {
	var err error
	l.store, err = statedb.Open(l.options)
	if !l.succeeded("opening", err) {
		return
	}
	if _, importing := l.store.Importing(); importing {
		l.finishSnapshot()
	}
	if l.noticed {
		return
	}
	at := l.known[l.store.Head()]
	if at == nil {
		l.t.Fatalf("opened at %s, which is no block", l.store.Head())
	}
	fork := commonAncestor(l.head, at)
	if !l.change("unwinding at the start", fork, at, func() error { return l.store.Unwind(fork.Ref.Height) }) {
		return
	}
	l.store.Finalize(l.final)
	l.change("catching up", fork, l.head, func() error { return l.store.Apply(l.t.Context(), statedb.Each(l.head.since(fork)...)) })
}

// stop ends the store, cleanly or as by SIGKILL.
func (l *life) stop(cleanly bool) {
	if cleanly && l.store != nil {
		l.succeeded("closing", l.store.Close())
	}
	l.disk.kill()
	l.store = nil
}

// repair does what a node does once a call has failed with ErrCorrupt.
func (l *life) repair() {
	if !l.noticed {
		return
	}
	l.t.Log("rebuild")
	l.stop(false)
	l.damaged, l.noticed = false, false
	l.succeeded("emptying", statedb.Reset(l.disk, l.options.Dir))
	l.start()
}

// apply moves the head to a descendant, in one call.
func (l *life) apply(tip *block) {
	l.learn(tip)
	from := l.head
	l.head = tip
	l.change("applying", from, tip, func() error { return l.store.Apply(l.t.Context(), statedb.Each(tip.since(from)...)) })
}

// applyAtTip gives the store one block at a time, some of them in part beforehand.
func (l *life) applyAtTip(tip *block) {
	l.learn(tip)
	from := l.head
	l.head = tip
	l.change("applying at the tip", from, tip, func() error {
		for _, b := range tip.since(from) {
			if l.IntN(4) == 0 {
				l.store.Speculate(b.Ref.Height, leadingWrites(b.Diff, l.IntN(b.Diff.Len()+1)))
			}
			if err := l.store.Apply(l.t.Context(), statedb.Each(b)); err != nil {
				return err
			}
		}
		return nil
	})
}

func leadingWrites(diff *chain.Diff, n int) []byte {
	size := 0
	for w := range diff.Writes() {
		if n == 0 {
			break
		}
		n, size = n-1, size+w.EncodedBytes()
	}
	return diff.Bytes()[:size]
}

func (l *life) replay(tip *block) {
	l.learn(tip)
	from := l.head
	l.head = tip
	l.finalize(tip.Ref.Height)
	l.change("replaying", from, tip, func() error {
		return l.store.Apply(l.t.Context(), statedb.Each(tip.since(from)...))
	})
}

// refuseWrongRoot offers the next block with a root that is not its own.
func (l *life) refuseWrongRoot(next *block) {
	bad := next.Block
	bad.Root[0]++
	l.change("refusing a wrong root", l.head, next, func() error {
		err := l.store.Apply(l.t.Context(), statedb.Each(bad))
		if wrong := new(statedb.WrongRootError); errors.As(err, &wrong) && wrong.Computed == next.Root {
			return nil
		}
		if err == nil {
			return errors.New("a wrong root was accepted")
		}
		return err
	})
}

func (l *life) finalize(height uint64) {
	l.final = max(l.final, height)
	l.store.Finalize(l.final)
}

func (l *life) unwind(to *block) {
	from := l.head
	l.head = to
	l.change("unwinding", to, from, func() error { return l.store.Unwind(to.Ref.Height) })
}

// retained draws a block from the finalized one to the head.
func (l *life) retained() *block {
	span := l.head.Ref.Height - l.final
	back := []uint64{span, min(span, 1), l.Uint64N(span + 1), l.Uint64N(span + 1)}[l.IntN(4)]
	return l.head.at(l.head.Ref.Height - back)
}

// view calls read with the state at a block, and the work of looking back to it.
func (l *life) view(at *block, read func(v *statedb.View, work int64)) {
	v, err := l.store.View(at.Ref.Height)
	if !l.succeeded("opening a view", err) {
		return
	}
	defer v.Close()
	if v.Block != at.Ref || v.Root != at.Root {
		l.t.Fatalf("wrong value: a view of %s with root %s, in place of %s with %s", v.Block, v.Root, at.Ref, at.Root)
	}
	read(v, l.head.work-at.work)
}

// query reads about so many keys of a block and of the head, and proves a few.
// One refusal does not excuse the next answer.
func (l *life) query(at *block, keys int) {
	l.view(at, func(v *statedb.View, work int64) {
		for i, key := range slices.Concat(l.someOf(at, keys), l.someOf(l.head, min(keys, 4)), l.keys(2)) {
			var value, encoded []byte
			prove := i%max(keys/4, 1) == 0
			answered := l.call("querying", work, func() (err error) {
				if prove {
					value, encoded, err = v.Prove(key)
				} else {
					value, err = v.Get(key)
				}
				return err
			})
			if answered && !bytes.Equal(value, at.trie.get(key)) {
				l.t.Fatalf("wrong value: key %.8x at %s is %.8x, not %.8x", key, at.Ref, value, at.trie.get(key))
			}
			if answered && prove && at.trie != nil {
				l.succeeded("checking a proof", proof.Verify(at.Root, key, value, encoded))
			}
		}
	})
}

// serveSnapshot exports the first chunks of the state at a block.
func (l *life) serveSnapshot(at *block, chunks, chunkBytes int) (served []*proof.Chunk) {
	l.view(at, func(v *statedb.View, work int64) {
		for missing := []proof.Prefix{{}}; len(missing) > 0 && chunks > 0; chunks-- {
			var chunk *proof.Chunk
			ok := l.call("exporting", work, func() (err error) {
				chunk, err = v.Export(missing[0], chunkBytes)
				if chunk != nil && chunk.Verify(at.Root) != nil {
					l.t.Fatalf("false chunk: %s at %s does not verify (%v)", chunk.Prefix, at.Ref, err)
				}
				return err
			})
			if !ok {
				return
			}
			served, missing = append(served, chunk), append(missing[0].Without(chunk.Prefix), missing[1:]...)
		}
	})
	return served
}

// beginSnapshot replaces the state with some of its own chunks. The next start finishes it.
func (l *life) beginSnapshot() {
	base := l.head.at(l.final)
	chunks := l.serveSnapshot(base, math.MaxInt, base.trie.size()/2)
	if !l.noticed {
		l.snapshot, l.base = chunks, base
		l.Shuffle(len(chunks), func(i, j int) { chunks[i], chunks[j] = chunks[j], chunks[i] })
		l.change("importing", genesis, base, func() error { return l.store.Import(chunks[:1+l.IntN(len(chunks))]...) })
	}
}

// finishSnapshot imports the chunks that are missing.
func (l *life) finishSnapshot() {
	progress, _ := l.store.Importing()
	l.change("finishing a snapshot", genesis, l.base, func() error {
		for _, chunk := range l.snapshot {
			if !slices.ContainsFunc(progress.Missing, func(p proof.Prefix) bool { return p.Covers(chunk.Prefix) }) {
				continue
			}
			if err := l.store.Import(chunk); err != nil {
				return err
			}
		}
		return l.store.FinishImport(l.t.Context(), statedb.Each(), l.base.Ref, l.base.Root, l.base.Ref)
	})
}

func (l *life) grow() {
	tip := l.head
	for range 1 + l.IntN(3) {
		var what string
		tip, what = l.episode(tip)
		l.t.Logf("%s, to height %d and %d bytes", what, tip.Ref.Height, tip.trie.size())
	}
	if tip == l.head {
		return
	}
	switch how := l.IntN(12); {
	case how == 0:
		l.t.Log("all final")
		l.replay(tip)
	case how == 1:
		l.t.Log("partly final")
		l.finalize(l.head.Ref.Height + l.Uint64N(tip.Ref.Height-l.head.Ref.Height+1))
		l.apply(tip)
	case how == 2:
		l.t.Log("after a wrong root")
		l.refuseWrongRoot(tip.at(l.head.Ref.Height + 1))
		l.apply(tip)
	case how < 8 && tip.Ref.Height-l.head.Ref.Height < 300:
		l.t.Log("at the tip")
		l.applyAtTip(tip)
	default:
		l.apply(tip)
	}
}

func (l *life) restart() {
	cleanly := l.IntN(3) == 0
	l.t.Logf("restart, cleanly: %v", cleanly)
	l.stop(cleanly)
	if cleanly {
		l.loseEachFile()
	}
	l.options.Workers = max(1+l.IntN(4)/3, l.minWorkers)
	l.start()
}

// loseEachFile reads the head from copies of a stopped store's directory, each
// of which lacks one file.
func (l *life) loseEachFile() {
	files, err := os.ReadDir(l.options.Dir)
	l.succeeded("listing", err)
	for _, lost := range files {
		twin := *l
		twin.options.Dir, twin.damaged = l.t.TempDir(), true
		for _, f := range files {
			if f != lost {
				l.succeeded("linking", os.Link(filepath.Join(l.options.Dir, f.Name()), filepath.Join(twin.options.Dir, f.Name())))
			}
		}
		twin.store, err = statedb.Open(twin.options)
		if twin.succeeded("opening", err) && twin.isAtHead() {
			l.t.Logf("without %s", lost.Name())
			twin.query(l.head, 3000)
		}
		twin.stop(false)
	}
}

func (l *life) isAtHead() bool {
	_, importing := l.store.Importing()
	return !importing && l.store.Head() == l.head.Ref
}

// crash kills the store with blocks applied since its checkpoint, and starts it again.
func (l *life) crash() {
	l.succeeded("flushing", l.store.Flush())
	l.grow()
	l.t.Log("kill")
	l.stop(false)
	l.start()
}

// sabotage damages a file while the store runs, or after it has stopped.
func (l *life) sabotage(running bool) {
	if !running {
		l.stop(l.IntN(3) > 0)
	}
	what, err := l.saboteur.strike()
	l.succeeded(what, err)
	l.t.Logf("%s; running: %v", what, running)
	l.damaged = true
	if !running {
		l.start()
	}
	if !l.noticed {
		l.query(l.head, 5000)
		l.query(l.retained(), 20)
		l.serveSnapshot(l.retained(), 2, proof.MaxChunkBytes)
	}
}

const stepKinds = 17

func (l *life) step(choice int, faults bool) {
	switch {
	case choice < 4:
		l.grow()
	case choice < 6:
		to := l.retained()
		l.t.Logf("unwind to %d", to.Ref.Height)
		l.unwind(to)
	case choice < 7:
		l.finalize(l.retained().Ref.Height)
		l.t.Logf("finalize %d", l.final)
	case choice < 9:
		l.t.Log("flush")
		l.succeeded("flushing", l.store.Flush())
	case choice < 10:
		l.restart()
	case choice < 12:
		l.crash()
	case choice == 12 && l.snapshot == nil && l.head.at(l.final).trie.size() < 8<<20:
		l.t.Log("snapshot")
		l.beginSnapshot()
		if faults && l.IntN(2) == 0 {
			l.sabotage(false)
		} else {
			l.restart()
		}
	case choice < 14 || !faults:
		l.serveSnapshot(l.retained(), 4, proof.MaxChunkBytes)
	default:
		l.sabotage(l.IntN(3) == 0)
	}
	if faults && l.IntN(4) == 0 {
		l.succeeded("copying a file", l.saboteur.backUp())
	}
}

// TestHostileChainsAndDamagedFiles runs a few seeds. For more:
//
//	go test ./internal/storage/statedb -run HostileChains -first-seed 1000 -more-seeds 500
func TestHostileChainsAndDamagedFiles(t *testing.T) {
	statedb.EachSeed(t, 8, liveOnce)
}

func liveOnce(t *testing.T, seed uint64) { newLife(t, seed).live() }

func (l *life) live() {
	steps, faults := newMix(l.Rand, stepKinds), l.IntN(3) > 0
	l.grow()
	for range 8 {
		l.step(steps.draw(l.Rand), faults)
		l.repair()
		l.query(l.retained(), 6)
		l.repair()
	}
	l.query(l.head, 200)
	for above := uint64(0); l.final+above <= l.head.Ref.Height; above = 4*above + 1 {
		l.serveSnapshot(l.head.at(l.final+above), 1, 64<<10)
	}
	l.stop(true)
	l.loseEachFile()
}

func TestASpilledWindowOfLargeValuesLeavesRoomInTheBudgetForItsTasks(t *testing.T) {
	testmark.Slow(t)
	liveOnce(t, 2009394)
}

func TestAWindowThatOverwritesItsOwnLargeValuesKeepsItsUndoRecordsWithinTheBudget(t *testing.T) {
	testmark.Slow(t)
	liveOnce(t, 60008103)
}

func TestASmallBudgetRunsFewTasksAtOnce(t *testing.T) {
	testmark.Slow(t)
	liveOnce(t, 62008356)
}

func TestSeveralWorkersShareOneMemoryBudget(t *testing.T) {
	testmark.Slow(t)
	for _, seed := range []uint64{30, 93, 99} {
		l := newLife(t, seed)
		l.stop(true)
		l.options.Workers, l.minWorkers = 2, 2
		l.start()
		l.live()
	}
}

// A kill leaves records at the end of a segment whose offsets the next segment
// takes again. They are intact, and must not stand in for that one's.
func TestALostSegmentIsNotAnsweredFromTheStaleTailOfAnother(t *testing.T) {
	testmark.Slow(t)
	// It takes a few tries for records in the two files to begin at the same offset.
	for seed := range uint64(3) {
		loseNewestSegmentAfterAKill(newLife(t, seed))
	}
}

func loseNewestSegmentAfterAKill(l *life) {
	grow := func(blocks int) {
		for range blocks {
			l.applyAtTip(l.head.child(l.writes(plainKeys(l.IntN(20_000), 5000, 3), 1+l.IntN(4))))
		}
	}
	l.apply(genesis.extend(l.writes(plainKeys(0, 10_000, 32), 100)))
	l.succeeded("flushing", l.store.Flush())
	saved := l.head
	grow(10)
	l.stop(false)
	l.head = saved
	l.start()
	grow(4)
	l.stop(true)
	segments, err := filepath.Glob(filepath.Join(l.options.Dir, "*.values"))
	l.succeeded("deleting", errors.Join(err, os.Remove(segments[len(segments)-1])))
	l.damaged = true
	l.start()
	if l.query(l.head, 30_000); l.store.Damage() == nil {
		l.t.Error("the store does not miss a file that it needs")
	}
}

func TestASmallFinalStateIsServedWholeAfterTheHeadHasOutgrownIt(t *testing.T) {
	testmark.Slow(t)
	l := newLife(t, 1)
	final := genesis.child(l.writes(plainKeys(0, 5, 32), 100))
	l.apply(final)
	l.finalize(1)
	l.apply(l.head.extend(l.writes(plainKeys(0, 200_000, 3), 1)))
	for range 40 {
		l.apply(l.head.child(nil))
	}
	l.serveSnapshot(final, 1, proof.MaxChunkBytes)
	l.query(final, 5)
}

func TestLargeValuesThatComeAndGoWithinAWindowCanBeReadAtEveryHeight(t *testing.T) {
	testmark.Slow(t)
	l := newLife(t, 1)
	keys := groundKeys()[:135]
	l.apply(genesis.extend(l.writes(keys, chain.MaxValueBytes)).extend(l.writes(keys, 0)))
	for b := l.head; b != nil; b = b.parent {
		l.query(b, 8)
	}
	l.unwind(l.head.parent)
	l.query(l.head, len(keys))
}

func TestUndoingAnEarlyBlockOfTinyWritesTakesWorkInProportion(t *testing.T) {
	l := newLife(t, 1)
	l.apply(genesis.child(l.writes(plainKeys(0, 5, 32), 100)))
	l.apply(l.head.child(l.writes(plainKeys(0, 104_000, 3), 1)))
	l.unwind(l.head.parent)
	l.query(l.head, 5)
}

func TestAMassDeleteOfLargeValuesIsDoneAndUndoneWithinTheMemoryBudget(t *testing.T) {
	testmark.Slow(t)
	l := newLife(t, 1)
	keys := plainKeys(0, 1200, 32)
	l.finalize(uint64(len(keys) / 15))
	l.apply(genesis.extend(l.writes(keys, chain.MaxValueBytes)))
	full := l.head
	l.apply(full.child(l.writes(keys, 0)))
	l.unwind(full)
	l.query(full, 100)
}
