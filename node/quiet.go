package node

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// At the tip a node is busy for a few tens of milliseconds in every two seconds,
// and all of those are lag. This file keeps other work out of them.

const (
	// compactDelay is several times what applying a full block takes.
	compactDelay = 150 * time.Millisecond
	// quietDelay is the time from a new head to the quietest moment: the block has been
	// passed on, the state has cleaned up, and the next block is still a second away.
	quietDelay = 700 * time.Millisecond
	// earliestTrigger is the least share of its room to grow that the heap uses up
	// before Go starts to collect.
	earliestTrigger = 0.7
	// blockMargin allows for the next block allocating more than the last.
	blockMargin = 1.25
)

// patientStore holds back the block store's upkeep at the tip. That comes due
// when a block has been saved, which is while the block is still being applied,
// and pruning a segment takes a core for longer than the block does.
type patientStore struct {
	storage.Store
	stopped <-chan struct{}
	live    *atomic.Bool
}

func (s patientStore) Compact(keep blockstore.Retention) error {
	if s.live.Load() {
		select {
		case <-time.After(compactDelay):
		case <-s.stopped:
		}
	}
	return s.Store.Compact(keep)
}

// quietCollector collects garbage between blocks. Go collects when the heap
// grows, and that is while a block is applied, which then takes twice as long:
// the tree is copied under the write barrier, on fewer cores.
type quietCollector struct {
	timer     *time.Timer
	allocated atomic.Uint64 // the total of bytes at the last quiet moment
}

func newQuietCollector() *quietCollector {
	c := new(quietCollector)
	c.timer = time.AfterFunc(time.Hour, c.collectIfDue)
	c.stop()
	return c
}

// headMoved puts off the quiet moment, so a node that is catching up has none.
func (c *quietCollector) headMoved() { c.timer.Reset(quietDelay) }

func (c *quietCollector) stop() { c.timer.Stop() }

func (c *quietCollector) collectIfDue() {
	h := readHeap()
	if h.wouldCollectWithin(h.allocated - c.allocated.Swap(h.allocated)) {
		runtime.GC()
	}
}

// heap is Go's heap, in bytes.
type heap struct {
	live      uint64 // at the last collection
	used      uint64 // now, with the garbage
	goal      uint64 // by which the next collection must have ended
	allocated uint64 // ever
}

func readHeap() heap {
	s := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/allocs:bytes"},
	}
	metrics.Read(s)
	return heap{s[0].Value.Uint64(), s[1].Value.Uint64(), s[2].Value.Uint64(), s[3].Value.Uint64()}
}

// wouldCollectWithin says whether another block like the last could set off a
// collection.
func (h heap) wouldCollectWithin(blockBytes uint64) bool {
	trigger := float64(h.live) + earliestTrigger*(float64(h.goal)-float64(h.live))
	return float64(h.used)+blockMargin*float64(blockBytes) > trigger
}
