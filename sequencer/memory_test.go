package sequencer

import (
	"bytes"
	"log/slog"
	"math"
	"runtime/debug"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/sysres"
)

const gib = 1 << 30

// demandOf is that of a state of some GiB.
func demandOf(size, held int64) statedb.Demand {
	return statedb.Demand{Needed: size * gib / 50, Wanted: size * gib / 20, State: size * gib, Held: held}
}

// process is a signer's, on a machine of some size. All are bytes.
type process struct{ machine, others, embedder, outsideGo, heapLimit, gcPercent int64 }

// fill lets the state take what it is granted, and garbage all that the collector allows. It returns the last grant, and the most that was resident.
func (p process) fill(size int64, log *slog.Logger) (granted, most int64) {
	m := newStateMemory(log)
	var heap heapReading
	m.readHeap = func() heapReading { return heap }
	m.readSystem = func() sysres.Reading {
		own := heap.resident + p.outsideGo
		return sysres.Reading{Own: own, Machine: sysres.Pool{Limit: p.machine, Used: own + p.others}}
	}
	for range 200 {
		time.Sleep(time.Second)
		live := granted + p.embedder
		heap = heapReading{live: live, resident: live + live*p.gcPercent/100, limit: p.heapLimit, gcPercent: p.gcPercent}
		granted, most = m.grant(demandOf(size, granted)), max(most, heap.resident+p.outsideGo)
	}
	return granted, most
}

func TestASignersStateGetsWhatItWantsAsFarAsTheProcessAndItsGarbageFit(t *testing.T) {
	const none = math.MaxInt64
	for name, c := range map[string]struct {
		process
		state, wantMiB int64
		warns          bool
	}{
		"a small state":         {process{512 * gib, 0, 0, 0, none, 100}, 3, 192, false},
		"a large one":           {process{512 * gib, 0, 0, 0, none, 100}, 300, 15360, false},
		"a smaller machine":     {process{20 * gib, 0, 0, 0, none, 100}, 300, 9600, false},
		"a lower GOGC":          {process{20 * gib, 0, 0, 0, none, 50}, 300, 12800, false},
		"beside its node":       {process{32 * gib, 16 * gib, 0, 0, none, 100}, 300, 7168, false},
		"beside its own engine": {process{32 * gib, 0, 4 * gib, 12 * gib, none, 100}, 300, 5120, true},
		"a GOMEMLIMIT":          {process{512 * gib, 0, 0, 0, 4 * gib, 100}, 300, 2048, true},
		"an unknown system":     {process{0, 0, 0, 0, none, 100}, 300, 192, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var log bytes.Buffer
			granted, most := c.fill(c.state, slog.New(slog.NewTextHandler(&log, nil)))
			if diff := granted>>20 - c.wantMiB; diff < -1 || diff > 1 || strings.Contains(log.String(), "lacks memory") != c.warns {
				t.Errorf("%s: the state gets %d MiB, and the log has %q", name, granted>>20, &log)
			} else if c.machine > 0 && most+c.others > c.machine {
				t.Errorf("%s: the process takes %d MiB", name, most>>20)
			}
		})
	}
}

func TestASignerOpensItsStateWithABudgetThatGoesByThisProcess(t *testing.T) {
	s := &Sequencer{cfg: Config{Genesis: refchain.NewNetwork(1).Genesis}, memory: newStateMemory(slog.New(slog.DiscardHandler))}
	s.memory.readSystem = func() sysres.Reading { return sysres.Reading{Machine: sysres.Pool{Limit: 1 << 50}} }
	o, _ := s.stateOptions()
	if heap := readHeap(); heap.limit != debug.SetMemoryLimit(-1) || heap.resident <= 0 {
		t.Errorf("it reads the heap as %+v", heap)
	} else if granted := o.Grant(demandOf(10, 0)); (granted != gib/2 && heap.limit == math.MaxInt64) || o.PageCacheBytes == 0 {
		t.Errorf("the state gets %d bytes, and expects %d of the page cache", granted, o.PageCacheBytes)
	}
}
