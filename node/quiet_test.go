package node

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

type compactCounter struct {
	storage.Store
	calls int
}

func (c *compactCounter) Compact(blockstore.Retention) error { c.calls++; return nil }

func TestCompactingWaitsOnlyInALiveNodeThatIsRunning(t *testing.T) {
	for _, c := range []struct {
		live, stopped bool
		want          time.Duration
	}{{true, false, compactDelay}, {false, false, 0}, {true, true, 0}} {
		synctest.Test(t, func(t *testing.T) {
			store, stopped, live := new(compactCounter), make(chan struct{}), new(atomic.Bool)
			live.Store(c.live)
			if c.stopped {
				close(stopped)
			}
			start := time.Now()
			err := patientStore{store, stopped, live}.Compact(blockstore.Retention{})
			if waited := time.Since(start); err != nil || store.calls != 1 || waited != c.want {
				t.Errorf("%+v: compacted %d times after %v, with error %v", c, store.calls, waited, err)
			}
		})
	}
}

func TestGarbageIsCollectedOnlyIfTheNextBlockCouldSetThatOff(t *testing.T) {
	for used, want := range map[uint64]bool{120: false, 134: false, 148: true, 190: true} {
		if got := (heap{live: 120, used: used, goal: 180}).wouldCollectWithin(14); got != want {
			t.Errorf("with %d in use, due is %v", used, got)
		}
	}
}

func TestTheRuntimeStillReportsItsHeap(t *testing.T) {
	runtime.GC()
	if h := readHeap(); h.live == 0 || h.used == 0 || h.goal < h.live || h.allocated < h.live {
		t.Errorf("the heap reads as %+v", h)
	}
}
