package stage

import (
	"fmt"

	"github.com/tessel-network/tessel/internal/machine"
)

// compactionBytes is how much is saved between two compactions. It is a small
// part of a store's segment, so that segments end near their intended size.
const compactionBytes = 4 << 20

// markBytes is about what a mark takes. Those on blocks outside the tree are counted, as millions may come with nothing else.
const markBytes = 40

type compaction struct {
	running    bool
	savedBytes int // since the last one
	seenBytes  int // what savedBytes was when one was last considered
}

// Compact lets the store do its upkeep, if enough has been saved since the last time.
// At the tip that falls just after a block, as far from the next as can be. Payloads
// above replayFloor are kept whatever the retention, because a recovery could need them.
func (s *Saver) Compact(replayFloor func() uint64) {
	c := &s.compaction
	if c.running || c.savedBytes == c.seenBytes {
		return
	}
	c.seenBytes = c.savedBytes
	keep := s.durable.Kept
	keep.From = min(keep.From, replayFloor()+1)
	// Catch-up ends with whole windows to prune, and then little more is saved.
	if c.savedBytes < min(compactionBytes, s.memoryBytes/4) && !s.store.Overdue(keep) {
		return
	}
	*c = compaction{running: true}
	var err error
	s.loop.Do(machine.Chore, machine.Cost{}, func() { err = s.store.Compact(keep) }, func() {
		c.running = false
		if err != nil {
			s.loop.Fail(fmt.Errorf("compacting the block store: %w", err))
		}
	})
}
