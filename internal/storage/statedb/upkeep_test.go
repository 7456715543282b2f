package statedb

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestUpkeepWaitsForEveryPartOfABlockButNotForABacklog(t *testing.T) {
	testmark.OnFakeClock(t, func(t *testing.T) {
		const partTime = 10 * time.Millisecond
		p := newPrecedence()
		for parts, want := range map[int]time.Duration{3: 3*partTime + briefGap, 100: longestTurn} {
			time.Sleep(time.Second)
			go func() {
				for range parts {
					release := p.take()
					time.Sleep(partTime - briefGap/2)
					release()
					time.Sleep(briefGap / 2)
				}
			}()
			synctest.Wait()
			began := time.Now()
			if expected, waited := p.yield(), time.Since(began); (waited-want).Abs() > briefGap || expected != (parts == 3) {
				t.Errorf("beside %d parts it waited %v, and expects a block: %v", parts, waited, expected)
			}
			time.Sleep(time.Duration(parts) * partTime)
		}
		time.Sleep(time.Second)
		defer p.take()()
		time.AfterFunc(partTime, func() { p.hurry() })
		if began := time.Now(); p.yield() || time.Since(began) != partTime {
			t.Errorf("it waited %v, though a caller was waiting for it", time.Since(began))
		}
	})
}

func TestTheDepthOfReadsSettlesWhereTheDiskIsJustBusy(t *testing.T) {
	const computing, most = time.Millisecond, 8
	for batch, want := range map[time.Duration]int{50 * time.Microsecond: most, 500 * time.Microsecond: 5, 10 * time.Millisecond: minReaders} {
		d := depth{readers: minReaders + 1}
		reading := func(int) time.Duration { return max(batch, time.Duration(d.readers)*batch-computing) }
		if readers := readersAfter(&d, 20, 40*time.Millisecond, reading); readers != want {
			t.Errorf("a disk that takes %v a batch has %d readers", batch, readers)
		}
	}
}

func TestAPassThatSweepsReadsTheWaitingValuesTogether(t *testing.T) {
	testmark.Slow(t)
	for name, blocks := range map[string]int{"in memory": 8, "spilled": 120} {
		l := smallPages
		l.minSweepPerLeaf = l.maxSweepPerLeaf
		s, err := open(tinyOptions(vfs.NewMem(), 4<<20), l)
		must(t, err)
		s.upkeep.jobs = s.upkeep.jobs[1:] // all but the sweep
		workload := refchain.New(1, refchain.Reference)
		s.Finalize(Latest)
		produceSome(t, s, &workload, 4, 20_000)
		produceSome(t, s, &workload, 10, 400)
		var valueReads atomic.Int64
		for _, file := range *s.disk.logs[valueLog].segments.Load() {
			file.file = countedFile{file.file, &valueReads}
		}
		diffs, waiting := make([]*chain.Diff, blocks), s.Stats().WaitingLeaves
		for i := range diffs {
			_, diffs[i] = workload.Next(refchain.Shape{Writes: 200})
		}
		before := s.versions.latest().oldest[valueLog]
		if produce(t, s, diffs...); s.versions.latest().oldest[valueLog] == before || valueReads.Load() > waiting/4 {
			t.Errorf("%s: %d values took %d reads", name, waiting, valueReads.Load())
		}
		must(t, errors.Join(s.Scrub(t.Context()), s.Close()))
	}
}

type countedFile struct {
	vfs.File
	reads *atomic.Int64
}

func (f countedFile) ReadAt(b []byte, offset int64) (int, error) {
	f.reads.Add(1)
	return f.File.ReadAt(b, offset)
}

func TestAnArenaNeverGivesTheSameBytesTwiceAndReturnsToItsBestBlock(t *testing.T) {
	random, a := seeded(1), arena{best: make([]byte, 100)}
	for range 200 {
		a.reset()
		taken := [][]byte{a.take(10, 1)}
		if &taken[0][0] != &a.best[0] {
			t.Fatal("it began elsewhere")
		}
		for range random.IntN(8) {
			taken = append(taken, a.take(1+random.IntN(300), 8))
		}
		for i, b := range taken {
			copy(b, bytes.Repeat([]byte{byte(i)}, len(b)))
		}
		for i, b := range taken {
			if bytes.Count(b, []byte{byte(i)}) != len(b) {
				t.Fatal("two takes overlap")
			}
		}
	}
}
