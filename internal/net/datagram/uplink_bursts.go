package datagram

import (
	"time"

	"github.com/tessel-network/tessel/internal/net/congestion"
)

// This file judges the uplink's estimate by whole bursts, which are mostly too short to make a queue grow.

const (
	// clockError is added to a delay before it proves a rate.
	clockError = 1500 * time.Microsecond
	// Jitter can make it far larger. That is allowed for while the estimate rests on
	// better evidence, and before a delay disproves a rate.
	jitterError = 20 * time.Millisecond
	// A rate is disproved by all the runs of ceilingPeriod together.
	ceilingPeriod = time.Second
	// Its longest burst must have been minDisproof bytes, or any hiccup would do.
	minDisproof = 4 * congestion.PacketBytes
	// Losses and missing reports make every burst look a little slow, so it must
	// fall below disproofShare of the estimate.
	disproofShare = 0.75
	// Fewer peers than a quorum divide the estimate by maxDisproof at most.
	maxDisproof = 4
)

// standingQueue is the least delay that any peer has reported in one to two ceilingPeriods.
type standingQueue struct {
	current, previous time.Duration
	since             time.Duration
	known             bool
}

func (s *standingQueue) add(now, queue time.Duration) time.Duration {
	if !s.known || now-s.since > ceilingPeriod {
		*s = standingQueue{current: queue, previous: s.current, since: now, known: true}
	}
	s.current = min(s.current, queue)
	return min(s.current, s.previous)
}

// proof is the highest rate that one peer alone has vouched for.
type proof struct {
	peer uint32
	rate float64
	at   time.Duration
}

// ceiling is the highest rate that the delays of a period leave possible. Only
// its longest bursts count, since a short one leaves any rate possible.
type ceiling struct {
	witnesses congestion.Witnesses
	proved    [2]float64 // the best proof of this period and of the last
	bytes     int        // the shortest that counts
	rate      float64
	since     time.Duration
}

// followBurst judges the estimate by the burst so far. A tunnel's stream may hold
// back what it was given, so tunnels count only on a node that has nothing else.
func (u *uplink) followBurst(r *record) {
	if r.first {
		u.burstStart, u.burstEnd, u.burstBytes, u.burstBuffered, u.burstLost = r.busySince, r.at, 0, 0, false
	}
	u.burstLost = u.burstLost || r.Lost > 0
	if r.buffered && u.active.voters() > 0 {
		u.burstBuffered += r.before + r.arrived
		return
	}
	if r.unsettled > 0 && (u.burstLost || r.buffered) {
		return
	}
	u.burstBytes += r.before + r.arrived
	if !r.measured || (r.tunnelled && u.active.voters() > 0) {
		return
	}
	if !r.tunnelled || r.at+r.delay > u.burstEnd {
		u.burstEnd = r.at + r.delay
	}
	u.prove(r)
	if !r.history { // for the same reason that it has no vote
		u.disprove(r)
	}
}

// prove raises the estimate by a burst too short to fill the link. The link is first
// in, first out, so all that was sent before a run had crossed it when that arrived.
// The run itself is left out, as its own time may be part of the least delay.
// Where there are several peers, two must agree.
func (u *uplink) prove(r *record) {
	if u.Overflowing(r.at) {
		return // runs that have not been reported may not have crossed
	}
	margin := clockError
	if u.Measured(r.at) {
		margin = jitterError / 4
	}
	rate := float64(u.burstBytes-r.arrived) / (u.burstEnd - u.burstStart + margin).Seconds()
	p := &u.proof
	if r.at-p.at > ceilingPeriod {
		*p = proof{}
	}
	agreed := rate
	if u.active.voters() >= congestion.Quorum {
		agreed = min(rate, p.rate)
	}
	if p.peer != r.Peer || u.active.voters() < congestion.Quorum {
		u.Raise(agreed)
		u.ceiling.proved[0] = max(u.ceiling.proved[0], agreed)
	}
	if rate > p.rate {
		*p = proof{r.Peer, rate, r.at}
	}
}

// disprove lowers an estimate that no peer's delays bear out, to what has lately been
// proved. It is for when no queue can be seen growing: the node sends too little, has
// only tunnels, or has only peers that blame their own downlinks.
func (u *uplink) disprove(r *record) {
	c := &u.ceiling
	if r.at-c.since > ceilingPeriod {
		u.applyCeiling(r.at)
		*c = ceiling{since: r.at, proved: [2]float64{0, c.proved[0]}}
	}
	if r.Queue > jitterError { // which the peer does not put down to its own downlink
		c.witnesses.Add(r.Peer, r.Chosen)
	}
	// What tunnels were given may have crossed too. The run's own time is part of the standing delay.
	bytes := u.burstBytes + u.burstBuffered - r.arrived
	if bytes > 2*c.bytes {
		c.rate, c.bytes = 0, bytes
	}
	if bytes < c.bytes {
		return
	}
	took := max(r.at-u.burstStart+r.added-jitterError, time.Microsecond)
	c.rate = max(c.rate, float64(bytes)/took.Seconds())
}

// applyCeiling leaves alone an estimate that was measured on a full link, unless there are too few
// peers to measure it again. The bursts of a busy node have gaps, so they make it look slower.
func (u *uplink) applyCeiling(now time.Duration) {
	c := &u.ceiling
	if u.Measured(now) && u.active.voters() >= congestion.Quorum && c.rate > u.Rate()/maxDisproof {
		return
	}
	if c.bytes < minDisproof || c.rate >= disproofShare*u.Rate() {
		return
	}
	rate := max(c.rate, c.proved[0], c.proved[1])
	switch {
	case c.witnesses.Len() >= congestion.Quorum && u.TrustsDelays(c.witnesses):
		u.Lower(rate)
	case u.active.voters() < congestion.Quorum:
		u.Lower(max(rate, u.Rate()/maxDisproof))
	}
}
