package simnet

import (
	"math"
	"math/rand/v2"
	"time"
)

// The lengths of a machine's stalls are log-normal. Two thirds last 5 to 30 ms, and one in a hundred over 100 ms.
const (
	medianStall = 12 * time.Millisecond
	stallSpread = 0.9 // the standard deviation of the logarithm
)

// stalls are the times at which a hypervisor withholds all of a machine's cores. Its links go on carrying packets.
type stalls struct {
	share       float64 // of all time
	rand        *rand.Rand
	from, until time.Duration // of the present stall, or else the next
}

// runsAt is the first moment from now at which the machine runs. Now must never go back.
func (s *stalls) runsAt(now time.Duration) time.Duration {
	if s.share == 0 {
		return now
	}
	draw := func() float64 { return float64(medianStall) * math.Exp(stallSpread*s.rand.NormFloat64()) }
	for s.until <= now {
		s.from = s.until + time.Duration(draw()*(1-s.share)/s.share)
		s.until = s.from + time.Duration(draw())
	}
	if now < s.from {
		return now
	}
	return s.until
}

// runsAt is when the host's machine will next do any work.
func (h *Host) runsAt() time.Duration {
	if h.computer == nil {
		return h.now
	}
	return h.computer.stalls.runsAt(h.now)
}

// needsProcessor is false of packets that have yet to cross the host's downlink.
func needsProcessor(ev event) bool {
	t, ok := ev.(*train)
	return !ok || t.queued
}
