package stages

import "time"

const (
	// ScrubBytesPerSecond is the usual Config.ScrubBytesPerSecond. It reads a day of
	// full blocks in half a day, for a few thousandths of a core.
	ScrubBytesPerSecond = 1 << 20
	// scrubHeights bounds the headers that a step reads, each with a read of its own.
	scrubHeights = 32
	// scrubGap is the least time between steps.
	scrubGap = time.Second
)

// scrubber reads the saved blocks over and over, newest first, so that damage is
// found while peers still have the data. It only adds to the gaps. Its position is
// Progress.Scrubbed, which is saved along with other changes.
type scrubber struct {
	resting bool // a step is under way, or the wait after one
}

// scrub takes the next step, at a moment when no block is being saved or applied.
func (s *Stages) scrub() {
	rate := s.config.ScrubBytesPerSecond
	if rate == 0 || s.scrubber.resting || !s.caughtUp() || s.applier.busy || s.saver.committing {
		return
	}
	s.scrubber.resting = true
	rest := func(bytes int) {
		s.after(max(scrubGap, time.Duration(bytes)*time.Second/time.Duration(rate)), func() { s.scrubber.resting = false })
	}
	last := s.nextToScrub()
	if last == 0 {
		s.progress.Scrubbed = 0
		rest(0)
		return
	}
	in := s.newInspection(last, scrubHeights, rate)
	s.inspect(in, func(valid bool) {
		rest(in.readBytes)
		s.progress.Scrubbed = in.first
		if !valid {
			return
		}
		s.counters.BytesScrubbed += uint64(in.readBytes)
		s.rewrite(in)
		if in.lostHeaders != nil {
			s.loseHeaders(&lostHeaders{*in.lostHeaders})
		}
		for _, lost := range in.lostPayloads {
			s.losePayload(lost)
		}
	})
}

// nextToScrub is the highest height below those that this pass has read, or zero
// once there is none.
func (s *Stages) nextToScrub() uint64 {
	last := s.head.Height
	if s.progress.Scrubbed > 0 {
		last = min(last, s.progress.Scrubbed-1)
	}
	if last > s.tree.Root().Height {
		return last
	}
	next := uint64(0)
	for _, run := range linkedRuns(s.durable) {
		if run.First <= last && !isEmpty(run) {
			next = min(last, run.Last)
		}
	}
	return next
}
