package datagram

import (
	"math"
	"slices"
	"time"
)

// gap is a range of datagrams that have not come, though a later one has.
type gap struct {
	first, count uint64
	since        time.Duration
	reports      int  // that have named it
	congestion   bool // if it is lost, that may be the work of a full queue
}

func (g gap) end() uint64 { return g.first + g.count }

func (g gap) contains(r *Run) bool { return g.first <= r.Seq && r.Seq+uint64(r.Datagrams()) <= g.end() }

// gaps tells loss from reordering, as TCP's RACK does. A gap counts as lost at once, until
// the path has been seen to reorder. From then on it first stays open for a while.
//
// Both lists are in order, and every lost gap is before every open one.
type gaps struct {
	floor      uint64 // nothing is known of the datagrams up to it
	lost, open []gap

	window      time.Duration // for which a gap stays open
	reorderedAt time.Duration
	losses      int // datagrams that the downlink's estimate has yet to hear of
}

// add opens a gap.
func (s *gaps) add(g gap) {
	if g.since-s.reorderedAt > reorderMemory {
		s.window = 0
	}
	s.open = append(s.open, g)
}

// closesAt is when the oldest open gap counts as lost.
func (s *gaps) closesAt() time.Duration {
	if len(s.open) == 0 {
		return never
	}
	return s.open[0].since + s.window
}

// expire takes the gaps that have been open for too long for lost, and reports whether there were any.
func (s *gaps) expire(now time.Duration) bool {
	expired := false
	for now >= s.closesAt() || len(s.open) > maxOpenGaps {
		g := s.open[0]
		s.open = slices.Delete(s.open, 0, 1)
		if len(s.lost) == maxGaps {
			s.forget(1)
		}
		s.lost = append(s.lost, g)
		if g.congestion {
			s.losses += int(min(g.count, math.MaxInt16))
		}
		expired = true
	}
	return expired
}

// fill takes in a run that has been overtaken, and reports whether it was still awaited.
func (s *gaps) fill(now time.Duration, r *Run) bool {
	holds := func(g gap) bool { return g.contains(r) }
	if i := slices.IndexFunc(s.lost, holds); i >= 0 {
		s.widen(now, s.lost[i])
		return false
	}
	i := slices.IndexFunc(s.open, holds)
	if i < 0 {
		return false
	}
	before, after := s.open[i], s.open[i]
	s.widen(now, before)
	before.count = r.Seq - before.first
	after.first = r.Seq + uint64(r.Datagrams())
	after.count = s.open[i].end() - after.first
	rest := slices.DeleteFunc([]gap{before, after}, func(g gap) bool { return g.count == 0 })
	s.open = slices.Replace(s.open, i, i+1, rest...)
	return true
}

// widen makes the window twice as long as a gap took to fill, if it is worth waiting so long.
func (s *gaps) widen(now time.Duration, filled gap) {
	if late := now - filled.since; filled.congestion && late < maxReorder {
		s.window, s.reorderedAt = min(max(s.window, 2*late, tick), maxReorder), now
	}
}

// takeLosses returns the losses since it was last called.
func (s *gaps) takeLosses() int {
	losses := s.losses
	s.losses = 0
	return losses
}

// forget raises the floor above the oldest lost gaps. A sender that has not heard of
// what lies below it sends that again, which is safe.
func (s *gaps) forget(count int) {
	if count > 0 {
		s.floor = s.lost[count-1].end() - 1
		s.lost = slices.Delete(s.lost, 0, count)
	}
}

// describe fills in what a report says has come, of the datagrams up to largest. It
// stops before the first open gap, since the sender would take that for lost.
func (s *gaps) describe(now time.Duration, largest uint64, r *Report) {
	if len(s.open) > 0 {
		largest = s.open[0].first - 1
	}
	stale := 0
	for i, g := range s.lost {
		if (g.reports >= gapRepeats && now-g.since >= gapMemory) || largest-g.first >= math.MaxUint16 {
			stale = i + 1
		}
	}
	s.forget(stale)
	r.Largest, r.Covers = uint32(largest), uint16(min(largest-s.floor, math.MaxUint16))
	for i := range s.lost {
		g := &s.lost[i]
		g.reports++
		r.Gaps = append(r.Gaps, Gap{Back: uint16(largest - g.first), Count: uint16(g.count)})
	}
}
