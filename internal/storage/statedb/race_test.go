package statedb

import (
	"errors"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// alwaysRaced are tiny limits, under which no thread need stall first.
var alwaysRaced = func() limits {
	l := tiny
	l.racedShare = 0
	return l
}()

// The thread stalls before it takes memory for its nodes, or after, or while it loads a stored page.
func TestBlocksGoOnWithoutAStalledTaskWhichThenHarmsNothing(t *testing.T) {
	testmark.Slow(t)
	for kind, memory := range map[int]int{extentLog: 16 << 20, valueLog: 16 << 20, pageLog: tinyMemories[0]} {
		t.Run(suffixes[kind], func(t *testing.T) {
			eachSeed(t, 2, func(t *testing.T, seed uint64) {
				testmark.OnFakeClock(t, func(t *testing.T) { outlastStalledTask(t, seed, suffixes[kind], memory) })
			})
		})
	}
}

func outlastStalledTask(t *testing.T, seed uint64, suffix string, memory int) {
	var stall, stalled atomic.Bool
	random, disk, resumed := seeded(seed), vfs.NewCrashableMem(), make(chan struct{})
	o := tinyOptions(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, suffix) && isRunner() && stall.Swap(false) {
			stalled.Store(true)
			<-resumed
		}
		return nil
	})), memory)
	o.Inline, o.Workers = false, 2
	s, err := open(o, alwaysRaced)
	must(t, err)
	s.upkeep.stop()                                                // so blocks sweep for themselves
	s.writer.prefetched.Store(&prefetched{extentFloor: noAddress}) // and their tasks read the values
	head, began := genesis, time.Now()
	extend := func(blocks int) {
		for range blocks {
			head = head.grow(random, 1, 200, 0.2)
			must(t, s.Apply(t.Context(), head.after(head.Ref.Height-1)))
			s.Finalize(head.Ref.Height - 1)
			must(t, s.Flush())
		}
	}
	extend(10)
	for stall.Store(true); !stalled.Load(); extend(1) {
		if head.Ref.Height > 200 {
			t.Fatal("no task reads that log")
		}
	}
	extend(30) // after which nothing else needs the task's tree or its files
	if waited := time.Since(began); waited > time.Second {
		t.Errorf("blocks waited %v", waited)
	}
	close(resumed)
	s.writer.awaitRaces()
	must(t, errors.Join(s.Damage(), s.Mended(), s.Scrub(t.Context()), compare(t, s, head), compare(t, s, head.parent)))
	extend(2)
	reopened := openTiny(t, disk.CrashClone(vfs.CrashCloneCfg{}), memory)
	must(t, errors.Join(reopened.Damage(), reopened.Scrub(t.Context()), compare(t, reopened, head), compare(t, reopened, head.parent), s.Close()))
	if kept, pins := len(s.writer.heap.kept), len(s.versions.pins); kept+pins > 0 {
		t.Errorf("%d races still keep memory, and %d their files", kept, pins)
	}
}

// A task that rewrites pages always seems late, so a race would write them several times while blocks wait.
func TestPagesThatAStepOfTheSweepLeftOutAreNotRewrittenInARace(t *testing.T) {
	var racedReads atomic.Int32
	o := tinyOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && isRunner() {
			racedReads.Add(1)
		}
		return nil
	})), 16<<20)
	l, workload, rewritten := smallPages, refchain.New(1, refchain.Reference), 0
	o.Inline, o.Workers, l.racedShare = false, 2, 0
	s, err := open(o, l)
	must(t, err)
	s.upkeep.stop()
	for range 40 {
		produceSome(t, s, &workload, 1, 400)
		step, err := s.writer.tidy(nil)
		if must(t, err); step == nil {
			continue
		}
		s.writer.runSweep(step)
		s.writer.awaitRaces()
		reads, leftOut := racedReads.Load(), leftForTheLock(step, s.writer.tip().root, proof.Prefix{})
		step, err = s.writer.tidy(step)
		must(t, err)
		s.writer.endSweep(step)
		if leftOut > 0 {
			if rewritten++; racedReads.Load() > reads {
				t.Errorf("%d bytes of pages were rewritten in a race", leftOut)
			}
		}
	}
	if must(t, s.Close()); rewritten == 0 || racedReads.Load() == 0 {
		t.Errorf("%d steps left pages out, and races made %d reads", rewritten, racedReads.Load())
	}
}

func isRunner() bool { return strings.Contains(string(debug.Stack()), "(*race).work") }

func TestTheStoreStaysOpenUntilTheLastAttemptHasEnded(t *testing.T) {
	s := openTiny(t, vfs.NewMem(), 1<<20)
	w, ended := s.writer, new(atomic.Bool)
	r := w.newRace(w.tip(), w.newPass(w.tip(), 1, nil))
	time.AfterFunc(50*time.Millisecond, func() {
		ended.Store(true)
		r.leave()
	})
	if must(t, s.Close()); !ended.Load() {
		t.Error("an attempt may still write to its files")
	}
}

func TestRunnersLeaveReadsToTheDiskWithAnyNumberOfQueues(t *testing.T) {
	testmark.Slow(t)
	for _, queues := range []int{1, queueCount} {
		random, o := seeded(1), tinyOptions(nil, 64<<20)
		o.Inline, o.Workers, o.PageCacheBytes = false, 4, 1
		s, head := openReal(t, o, alwaysRaced), genesis.grow(random, 10, 200, 0.2)
		must(t, resume(t, s, head))
		s.upkeep.stop()
		s.writer.awaitRaces()
		for _, all := range []chan *queue{s.disk.queues, s.disk.aheadQueues} {
			for len(all) > queues {
				(<-all).close()
			}
		}
		s.disk.stalls.add(time.Now().Add(-time.Hour))
		head = head.grow(random, 20, 200, 0.2)
		must(t, errors.Join(resume(t, s, head), s.Scrub(t.Context()), compare(t, s, head), compare(t, s, head.at(15))))
	}
}

func TestPassesAreRacedOnlyWhileThreadsStall(t *testing.T) {
	testmark.OnFakeClock(t, func(t *testing.T) {
		w := &writer{trees: trees{disk: &disk{limits: defaultLimits}}, cores: 8}
		racesAfter := func(passes, stalledTasks int) bool {
			for range passes {
				w.stalls.fade()
				for task := range 64 {
					took := time.Millisecond
					if task < stalledTasks {
						took += 15 * time.Millisecond
					}
					w.stalls.add(time.Now().Add(-took))
				}
			}
			return w.races()
		}
		if calm, once, often, after := racesAfter(50, 0), racesAfter(1, 8), racesAfter(5, 4), racesAfter(30, 0); calm || once || !often || after {
			t.Errorf("raced while calm: %v; after one bad pass: %v; after six: %v; calm again: %v", calm, once, often, after)
		}
	})
}
