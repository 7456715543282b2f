package history

import (
	"time"

	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/storage"
)

const (
	// scrubHeights bounds the headers that a step reads, each with a read of its own.
	scrubHeights = 32
	// scrubInterval is the least time between steps.
	scrubInterval = time.Second
	// scrubPatience is how long a step waits for a moment with no other work. A node on a slow disk may never have one.
	scrubPatience = 4 * time.Second
)

// Scrubber reads the saved blocks over and over, newest first, so that damage is
// found while peers still have the data. It only adds to the gaps.
type Scrubber struct {
	deps
	history        *History
	repairer       *Repairer
	bytesPerSecond int

	position uint64
	resting  bool      // a step is under way, or the wait after one
	latest   time.Time // at which the next step begins, whatever else is going on; zero until it is due
	bytes    uint64
}

// Step takes the next step, if possible at a moment when no block is being saved or applied.
func (s *Scrubber) Step() {
	if s.bytesPerSecond == 0 || s.resting || !s.history.caughtUp() {
		return
	}
	if s.latest.IsZero() || s.head.Height()+stage.TipBlocks < s.tree.Best().Height { // one that is catching up needs all of its disk
		s.latest = s.loop.Now().Add(scrubPatience)
	}
	if busy := s.loop.StateBusy() || s.saver.Committing() || s.saver.Due(); busy && s.loop.Now().Before(s.latest) {
		return
	}
	s.resting, s.latest = true, time.Time{}
	last := s.next()
	if last == 0 {
		s.position = 0
		s.rest(0)
		return
	}
	in := s.history.newInspection(last, scrubHeights, s.bytesPerSecond)
	s.inspect(in, func(valid bool) {
		s.rest(in.readBytes)
		s.position = in.first
		if !valid {
			return
		}
		s.bytes += uint64(in.readBytes)
		s.repairer.rewrite(in)
		if in.lostHeaders != nil {
			s.repairer.LoseHeaders(in.lostHeaders)
		}
		for _, lost := range in.lostPayloads {
			s.repairer.LosePayload(lost)
		}
	})
}

// rest waits for as long as some bytes take at the configured rate.
func (s *Scrubber) rest(bytes int) {
	wait := time.Duration(bytes) * time.Second / time.Duration(s.bytesPerSecond)
	s.loop.After(max(scrubInterval, wait), func() { s.resting = false })
}

// next is the highest height below those that this pass has read, or zero
// once there is none.
func (s *Scrubber) next() uint64 {
	last := s.head.Height()
	if s.position > 0 {
		last = min(last, s.position-1)
	}
	if last > s.head.Final().Height {
		return last
	}
	next := uint64(0)
	for _, run := range storage.LinkedRuns(s.saver.Durable()) {
		if run.First <= last && !run.Empty() {
			next = min(last, run.Last)
		}
	}
	return next
}
