package stage

import (
	"fmt"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// compactionBytes is how much is saved between two compactions. It is a small
// part of a store's segment, so that segments end near their intended size.
const compactionBytes = 4 << 20

// backlogRest is the pause between the compactions of a backlog, which drains even if no block comes.
const backlogRest = time.Second

// markBytes is about what a mark takes. Those on blocks outside the tree are counted, as millions may come with nothing else.
const markBytes = 40

type compaction struct {
	running    bool
	savedBytes int    // since the last one
	seenBytes  int    // what savedBytes was when one was last considered
	seenFrom   uint64 // likewise for the saved Kept.From, or zero to consider one anyway
}

// Pruner knows which saved blocks the state may still need.
type Pruner interface {
	// ReplayFloor is the height above which payloads are kept whatever the retention, because a recovery could need them.
	ReplayFloor() uint64
	// KeepsReserve reports whether new blocks must leave room with which to prune.
	KeepsReserve() bool
}

// PruneWith must be called before Compact.
func (s *Saver) PruneWith(p Pruner) { s.pruner = p }

// needed widens a retention by what a recovery could need.
func (s *Saver) needed(keep blockstore.Retention) blockstore.Retention {
	keep.From = min(keep.From, s.pruner.ReplayFloor()+1)
	return keep
}

// Compact lets the store do its upkeep, if enough has been saved since the last time, or much is due to be pruned.
// At the tip that falls just after a block, as far from the next as can be.
func (s *Saver) Compact() {
	c := &s.compaction
	if c.running || (c.savedBytes == c.seenBytes && c.seenFrom == s.durable.Kept.From) {
		return
	}
	c.seenBytes, c.seenFrom = c.savedBytes, s.durable.Kept.From
	keep := s.needed(s.durable.Kept)
	// Catch-up ends with whole windows to prune, and then little more is saved.
	if c.savedBytes < min(compactionBytes, s.memoryBytes/4) && !s.store.Overdue(keep) {
		return
	}
	*c = compaction{running: true, seenFrom: c.seenFrom}
	var err error
	s.loop.Do(machine.Chore, machine.Cost{}, func() { err = s.store.Compact(keep) }, func() {
		c.running = false
		if err != nil {
			s.loop.Fail(fmt.Errorf("compacting the block store: %w", err))
		} else if s.store.Overdue(keep) {
			s.loop.After(backlogRest, func() { c.seenFrom = 0 })
		}
	})
}
