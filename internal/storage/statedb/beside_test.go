package statedb

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// openBeside has upkeep in goroutines of its own.
func openBeside(t *testing.T, fs vfs.FS, l limits, memory, workers int, pageCacheBytes int64) *Store {
	o := tinyOptions(fs, memory)
	o.Inline, o.Workers, o.PageCacheBytes = false, workers, pageCacheBytes
	s, err := open(o, l)
	must(t, err)
	return s
}

// wander makes one change of any kind but a repair, and returns the tip that it was making for.
func wander(t *testing.T, s *Store, head *modelBlock, random *rand.Rand, known *sync.Map) (*modelBlock, error) {
	from := head
	if random.IntN(4) == 0 {
		from = head.at(s.Oldest() + random.Uint64N(head.Ref.Height-s.Oldest()+1))
	}
	tip := from.grow(random, 1+random.IntN(2)*random.IntN(12), []int{2, 40, 200}[random.IntN(3)], 0.2)
	for b := tip; b != from; b = b.parent {
		known.Store(b.Ref, b)
	}
	if from != head {
		branch, err := s.Fork(from.Ref.Height)
		if err != nil {
			return tip, err
		}
		defer branch.Discard()
		if err := branch.Apply(t.Context(), tip.after(from.Ref.Height)); err != nil {
			return tip, err
		}
		return tip, branch.Commit()
	}
	switch random.IntN(5) {
	case 0:
		s.Finalize(tip.Ref.Height - random.Uint64N(min(tip.Ref.Height, 20)))
	case 1, 2:
		for attempt, b := range []*modelBlock{head.grow(random, 1, 100, 0.2), tip.at(head.Ref.Height + 1)}[:1+random.IntN(2)] {
			for _, run := range streamOf(b.Diff, random) {
				s.Speculate(uint64(attempt), run)
			}
		}
	case 3:
		bad := tip.grow(random, 1, 40, 0.2)
		bad.Root[0]++
		err := s.Apply(t.Context(), bad.grow(random, 2, 40, 0.2).after(head.Ref.Height))
		if wrong, ok := errors.AsType[*WrongRootError](err); ok && wrong.Block == bad.Ref {
			return tip, nil
		} else if ok || err == nil {
			t.Fatalf("%s has a wrong root, and it said: %v", bad.Ref, err)
		}
		return tip, err
	}
	return tip, s.Apply(t.Context(), tip.after(head.Ref.Height))
}

func TestUpkeepBesideBlocksSurvivesAFailedWriteAPowerCutOrCloseAtAnyMoment(t *testing.T) {
	testmark.Slow(t)
	surviveFaults(t, tiny, 1)
}

func TestRacedPassesSurviveAFailedWriteAPowerCutOrCloseAtAnyMoment(t *testing.T) {
	testmark.Slow(t)
	surviveFaults(t, alwaysRaced, 2)
}

func surviveFaults(t *testing.T, l limits, leastWorkers int) {
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		random, fs := seeded(seed), vfs.NewCrashableMem()
		var known sync.Map
		known.Store(genesis.Ref, genesis)
		for range 5 {
			var countdown atomic.Int64
			var opened atomic.Pointer[Store]
			var cut atomic.Pointer[vfs.MemFS]
			var durable atomic.Uint64
			disk, fails, loss := fs, random.IntN(2) == 0, vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: seeded(random.Uint64())}
			s := openBeside(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if rand.IntN(50) == 0 {
					time.Sleep(rand.N(3 * time.Millisecond))
				}
				if op.Kind.ReadOrWrite() != errorfs.OpIsWrite || op.Kind == errorfs.OpFileClose || countdown.Add(-1) != 0 {
					return nil
				} else if fails {
					return syscall.ENOSPC
				}
				durable.Store(opened.Load().checkpointer.last.Load().sequence)
				cut.Store(disk.CrashClone(loss))
				return nil
			})), l, tinyMemories[random.IntN(3)], leastWorkers+random.IntN(3), random.Int64N(2))
			found, ok := known.Load(s.Head())
			if !ok {
				t.Fatalf("%s was never the head", s.Head())
			}
			head := found.(*modelBlock)
			must(t, errors.Join(s.Damage(), s.Scrub(t.Context()), compare(t, s, head), compare(t, s, head.at(s.Oldest()))))

			opened.Store(s)
			countdown.Store(1 + random.Int64N(1500))
			var err error
			for turns := 1 + random.IntN(40); turns > 0 && err == nil; turns-- {
				if head, err = wander(t, s, head, random, &known); err == nil {
					past := head.at(s.Oldest() + random.Uint64N(head.Ref.Height-s.Oldest()+1))
					must(t, errors.Join(compare(t, s, head, someKeys(random, 4)...), compare(t, s, past, someKeys(random, 4)...)))
				}
			}
			if err = errors.Join(err, s.Close()); s.Damage() != nil || err != nil && (!fails || !errors.Is(err, syscall.ENOSPC)) {
				t.Fatalf("it said: %v; its damage: %v", err, s.Damage())
			}
			if fs = cut.Load(); fs == nil {
				durable.Store(s.checkpointer.last.Load().sequence)
				fs = disk.CrashClone(loss)
			}
			if got := openTiny(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: loss.RNG}), 1).checkpointer.last.Load().sequence; got < durable.Load() {
				t.Fatalf("came back at checkpoint %d, but %d was durable", got, durable.Load())
			}
		}
	})
}

func TestAStepOfTheSweepMayOutlastDamagePatchesAndSalvages(t *testing.T) {
	eachSeed(t, unraced(9), func(t *testing.T, seed uint64) {
		random, fs := seeded(seed), vfs.NewCrashableMem()
		s, head := openTiny(t, fs, tinyMemories[seed%3]), genesis.grow(random, 20, 200, 0.2)
		s.Finalize(12)
		must(t, resume(t, s, head))
		s.upkeep.jobs = s.upkeep.jobs[1:] // all but the sweep
		var step *sweep
		turn := func() {
			var err error
			step, err = s.writer.tidy(step)
			if refusedAsCorrupt(t, "a step", err); step != nil {
				s.writer.runSweep(step)
			}
		}
		for range 15 {
			if turn(); random.IntN(2) == 0 {
				zeroWritten(t, fs, random)
			}
			if random.IntN(3) == 0 {
				turn()
			}
			past := head.at(s.Oldest() + random.Uint64N(head.Ref.Height-s.Oldest()+1))
			switch random.IntN(6) {
			case 0:
				patched(t, s, &head, func() error { return s.Scrub(t.Context()) })
			case 1:
				_, err := repair(t, s, head, s.Oldest(), false)
				if errors.Is(err, ErrCorrupt) {
					_, err = repair(t, s, head, s.Head().Height, false)
				}
				must(t, err)
			case 2:
				patched(t, s, &head, func() error { return s.Unwind(past.Ref.Height) })
				head = past
			default:
				head = head.grow(random, 1+random.IntN(6), 100, 0.2)
				s.Speculate(1, streamOf(head.at(s.Head().Height+1).Diff, random)...)
				patched(t, s, &head, func() error { return s.Apply(t.Context(), head.after(s.Head().Height)) })
			}
			s.Finalize(head.Ref.Height - min(head.Ref.Height, 8))
			patched(t, s, &head, func() error { return compare(t, s, head.at(s.Oldest()), someKeys(random, 10)...) })
		}
		turn()
		oldest := s.Oldest()
		must(t, s.Flush())
		patched(t, s, &head, func() error { return s.Scrub(t.Context()) })
		s = openTiny(t, fs.CrashClone(vfs.CrashCloneCfg{}), tinyMemories[seed%3])
		must(t, errors.Join(s.Damage(), s.Scrub(t.Context()), compare(t, s, head), compare(t, s, head.at(oldest))))
	})
}

// zeroWritten is zeroSectors, unless a file has nothing in it yet.
func zeroWritten(t *testing.T, fs *vfs.MemFS, random *rand.Rand) {
	if !slices.ContainsFunc(filesOf(t, fs, ""), func(path string) bool {
		info, err := fs.Stat(path)
		return err != nil || info.Size() == 0
	}) {
		zeroSectors(t, fs, random, 1+random.IntN(10))
	}
}

// withoutUpkeep returns a store that makes no checkpoint until a block has to wait, and a call that applies an empty block.
func withoutUpkeep(t *testing.T, fs vfs.FS) (s *Store, extend func()) {
	o, l := tinyOptions(fs, 1<<20), tiny
	o.Inline, l.minCheckpointBytes = false, 4*blockWeight
	s, err := open(o, l)
	must(t, err)
	s.upkeep.stop()
	t.Cleanup(func() { must(t, s.Close()) })
	return s, func() { produce(t, s, chain.NewDiff(nil)) }
}

func TestUpkeepStopsYieldingBeforeABlockHasToWaitForACheckpoint(t *testing.T) {
	testmark.OnFakeClock(t, func(t *testing.T) {
		s, extend := withoutUpkeep(t, vfs.NewMem())
		yields := func() bool {
			extend()
			time.Sleep(time.Second)
			defer s.disk.precedence.take()()
			began := time.Now()
			s.disk.precedence.yield()
			return time.Since(began) > 0
		}
		for yields() {
			if s.Durable() != genesis.Ref {
				t.Fatal("a block waited first")
			}
		}
		if must(t, s.Flush()); !yields() {
			t.Error("it does not yield again after the checkpoint")
		}
	})
}

func TestABlockWaitsForNoSecondCheckpointIfTheOneUnderWayIsEnough(t *testing.T) {
	var slow atomic.Bool
	syncing, synced := make(chan struct{}), make(chan struct{})
	s, extend := withoutUpkeep(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && slow.Swap(false) {
			close(syncing)
			<-synced
		}
		return nil
	})))
	until := func(overdue int64) {
		for s.checkpointer.overdue() < overdue {
			extend()
		}
	}
	until(mostOverdue - 1)
	saved, flushed := s.Head(), make(chan error)
	slow.Store(true)
	go func() { flushed <- s.Flush() }()
	<-syncing
	until(mostOverdue)
	time.AfterFunc(50*time.Millisecond, func() { close(synced) })
	if extend(); s.Durable() != saved {
		t.Errorf("a block was applied with %s durable, not %s", s.Durable(), saved)
	}
	must(t, <-flushed)
}

func TestTheHeadIsSweptOnceASweptSpeculationHasHadAWrongRoot(t *testing.T) {
	random, s := seeded(1), openTiny(t, vfs.NewMem(), 16<<20)
	s.upkeep.jobs = s.upkeep.jobs[1:] // all but the sweep
	head := genesis.grow(random, 3, modelKeys, 0.1)
	must(t, resume(t, s, head))
	s.versions.latest().SweepDebt = 4 * tiny.minSweepBytes
	oldest := s.versions.latest().oldest[extentLog]
	for attempt := range uint64(2) {
		bad := head.grow(random, 1, 10, 0)
		bad.Root[0]++
		s.Speculate(attempt, bad.Diff.Bytes())
		must(t, s.upkeep.sweep(t.Context()))
		if err := s.Apply(t.Context(), bad.after(head.Ref.Height)); !errors.Is(err, chain.ErrInvalid) {
			t.Fatal(err)
		}
	}
	if s.versions.latest().oldest[extentLog] == oldest {
		t.Error("all that was swept has been lost")
	}
}

// leftForTheLock bounds the size of the pages that a step has not written at all, because they may split at a marked depth.
func leftForTheLock(s *sweep, n *node, at proof.Prefix) int64 {
	switch {
	case s == nil || n.oldest[extentLog] >= s.pass.extentFloor:
	case n.isInner():
		return leftForTheLock(s, n.child[0], at.Child(0)) + leftForTheLock(s, n.child[1], at.Child(1))
	case isMarked(at) && !slices.ContainsFunc(s.pages, func(p sweptPage) bool { return p.at == at }):
		return n.extentBytes + int64(n.waiting)*int64(200+indexedBytes)
	}
	return 0
}

func TestAPageThatGrowsDuringAStepOfTheSweepIsNotWrittenTwice(t *testing.T) {
	fs, workload := vfs.NewCrashableMem(), refchain.New(1, refchain.Reference)
	s, err := open(tinyOptions(fs, 16<<20), smallPages)
	must(t, err)
	s.upkeep.jobs = s.upkeep.jobs[1:] // all but the sweep
	produceSome(t, s, &workload, 1, 4000)
	must(t, s.Flush())
	twice, grown := uint64(0), s.Stats().LiveBytes
	for range 20 {
		step, err := s.writer.tidy(nil)
		if must(t, err); step != nil {
			s.writer.runSweep(step)
		}
		produceSome(t, s, &workload, 1, 50)
		before, leftOut := s.disk.ends()[extentLog], leftForTheLock(step, s.writer.tip().root, proof.Prefix{})
		step, err = s.writer.tidy(step)
		must(t, err)
		s.writer.endSweep(step)
		twice += uint64(max(int64(s.disk.ends()[extentLog]-before)-leftOut, 0))
		produceSome(t, s, &workload, 1, 50)
	}
	if grown = s.Stats().LiveBytes - grown; twice > 0 || grown <= 0 {
		t.Errorf("%d bytes were swept under the lock, while the extents grew by %d", twice, grown)
	}
	must(t, s.Flush())
	reopened, err := open(tinyOptions(fs.CrashClone(vfs.CrashCloneCfg{}), 16<<20), smallPages)
	must(t, errors.Join(err, reopened.Damage(), reopened.Scrub(t.Context()), reopened.Close(), s.Close()))
}

func TestTheSweepOfASmallStateHurriesAfterAFewBlocksAndTakesShortSteps(t *testing.T) {
	const fullBlockLeaves = 3400
	s, err := open(tinyOptions(vfs.NewMem(), 512<<20), defaultLimits)
	must(t, err)
	workload := refchain.New(1, refchain.Reference)
	produceSome(t, s, &workload, 1, 4000)
	v, perBlock := *s.versions.latest(), fullBlockLeaves*defaultLimits.minSweepPerLeaf
	v.SweepDebt = 4 * perBlock
	step := s.writer.planSweep(&v)
	s.writer.endSweep(step)
	if bytes := int64(step.pass.extentFloor - v.oldest[extentLog]); step.workers != mostSweepers || bytes < 2*perBlock || bytes > 3*perBlock {
		t.Errorf("with four blocks' sweeping due, a step has %d workers and %d bytes", step.workers, bytes)
	}
	if v.SweepDebt = 13 * perBlock; s.writer.late(&v) == 0 {
		t.Error("with thirteen blocks' sweeping due, none is late")
	}
	must(t, s.Close())
}

func TestBlocksOfASmallStateDoNotWaitForAFewLateCheckpoints(t *testing.T) {
	s, extend := withoutUpkeep(t, vfs.NewMem())
	for s.Durable() == genesis.Ref {
		extend()
	}
	if due := s.disk.limits.minCheckpointBytes / blockWeight; int64(s.Durable().Height) != maxCheckpointFactor*due {
		t.Errorf("one is due every %d blocks, and a block waited after %d", due, s.Durable().Height)
	}
}

func TestAStepThatIsLongerThanTheStateWritesItOnce(t *testing.T) {
	s, err := open(tinyOptions(vfs.NewMem(), 16<<20), defaultLimits)
	must(t, err)
	workload := refchain.New(1, refchain.Reference)
	produceSome(t, s, &workload, 1, 1000)
	before := s.disk.ends()[extentLog]
	s.versions.latest().SweepDebt = 2 * defaultLimits.minSweepBytes
	must(t, s.upkeep.sweep(t.Context()))
	if written := int64(s.disk.ends()[extentLog] - before); written != s.Stats().LiveBytes {
		t.Errorf("it wrote %d bytes for %d", written, s.Stats().LiveBytes)
	}
	must(t, s.Close())
}

func TestTheSweepStopsYieldingBeforeABlockHasToWaitForIt(t *testing.T) {
	for _, cached := range []bool{true, false} {
		s, _ := withoutUpkeep(t, vfs.NewMem())
		w, workload, pressed := s.writer, refchain.New(1, refchain.Reference), []bool{}
		produceSome(t, s, &workload, 1, 400)
		must(t, s.Flush())
		w.direct.Store(!cached)
		for _, debt := range []int64{0, w.allowedDebt(w.tip()), 0} {
			w.tip().SweepDebt = debt
			must(t, s.upkeep.headWillMove())
			pressed = append(pressed, w.precedence.isHurried())
		}
		if !slices.Equal(pressed, []bool{false, true, false}) {
			t.Errorf("cached: %v; with nothing due, all that may be, and nothing again, upkeep is pressed: %v", cached, pressed)
		}
	}
}
