package stage

// Barrier stands for all that was queued to be saved at some moment. A stage takes one
// before it reports, or acts on, something that a power cut could still take back.
// The zero Barrier has been passed.
type Barrier uint64

// Barrier has all that is queued saved without lingering.
func (s *Saver) Barrier() Barrier {
	switch {
	case !s.next.empty():
		s.lastBarrier = Barrier(s.Flush())
	case s.Committing():
		s.lastBarrier = Barrier(s.counters.Commits + 1)
	}
	return s.lastBarrier
}

// Passed reports whether all that a barrier stands for is durable.
func (s *Saver) Passed(b Barrier) bool { return s.counters.Commits >= uint64(b) }

// Awaited reports whether any barrier has yet to be passed.
func (s *Saver) Awaited() bool { return !s.Passed(s.lastBarrier) }
