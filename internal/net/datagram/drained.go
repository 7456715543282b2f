package datagram

import (
	"cmp"
	"time"

	"github.com/tessel-network/tessel/internal/net/congestion"
)

const (
	// The drained rate is a mean over about drainedMemory bytes, or a second if that is more.
	// It is unknown below leastDrained bytes.
	drainedMemory = 400 << 10
	leastDrained  = 30 << 10
	// The estimate falls to it if it is over drainedSlack times as high, and several
	// peers have reported a queue within drainedPeriod.
	drainedSlack  = 1.25
	drainedPeriod = 10 * time.Second
	// It does not while runs commonly pass others by passingMargin, which jitter does not explain.
	// A peer that has never seen the path empty reports too little, so it also takes one part in passingPart of the queue.
	passingMargin = 2 * jitterError
	passingPart   = 4
	// And the link must have carried refutingFactor times the rate that it was first lowered to.
	refutingFactor = 2
)

// drained is the rate at which pieces are delivered while some are waiting to be. Unlike
// the estimate, it needs no chunks, so it finds a thin uplink that carries only history.
type drained struct {
	bytes, seconds float64 // both fade
	at             time.Duration

	delayed congestion.Witnesses // the peers that have reported a queue for history
	since   time.Duration
	former  float64 // the estimate before it was lowered, or zero
	firstTo float64 // the rate to which it was first lowered, or zero
	passing passing
}

// passing tells queues at the peers' own downlinks from one at the uplink. That is first in, first
// out, so a run that arrives before one that was sent earlier shows that the other waited elsewhere.
type passing struct {
	peer  uint32        // of the last run
	queue time.Duration // that it reported
	left  time.Duration // when it left that

	// Each peer has one vote: whether its last run that followed a delayed one passed it.
	// A vote lapses after drainedPeriod, or connections that have ended would outvote the rest.
	voters, passed congestion.PeerSet
	votedAt        [64]time.Duration // by place in a PeerSet
	commonUntil    time.Duration

	doubtedUntil time.Duration // a run has lately passed another, and met no queue
}

// add takes in the runs in the order in which they were sent.
func (p *passing) add(r *record) {
	if !r.measured || r.tunnelled {
		return
	}
	if r.Peer != p.peer && p.queue >= clearQueue && r.at+passingMargin <= p.left {
		p.lapse(r.at)
		p.votedAt[r.Peer%64] = r.at
		var voter congestion.PeerSet
		voter.Add(r.Peer)
		p.voters, p.passed = p.voters|voter, p.passed&^voter
		if ahead := p.left - r.at; ahead-r.delay >= max(passingMargin, ahead/passingPart) {
			p.passed |= voter
			if r.delay < clearQueue/passingPart {
				p.doubtedUntil = r.at + drainedPeriod
			}
		}
		if p.passed.Len() >= congestion.Quorum && 2*p.passed.Len() >= p.voters.Len() {
			p.commonUntil = r.at + drainedPeriod
		}
	}
	p.peer, p.queue, p.left = r.Peer, r.Queue, r.at+r.Queue
}

func (p *passing) lapse(now time.Duration) {
	var old congestion.PeerSet
	for place, at := range p.votedAt {
		if now-at > drainedPeriod {
			old.Add(uint32(place))
		}
	}
	p.voters, p.passed = p.voters&^old, p.passed&^old
}

// common reports that the runs of half of the peers have lately passed others.
func (p *passing) common(now time.Duration) bool { return now < p.commonUntil }

// add takes in a report of some bytes, which could have come at the earliest at due.
func (d *drained) add(now, due time.Duration, bytes int) {
	memory := max(drainedMemory, d.bytes/max(d.seconds, 0.01))
	keep := max(1-float64(bytes)/memory, 0)
	d.bytes = d.bytes*keep + float64(bytes)
	d.seconds = d.seconds*keep + max(now-max(d.at, due), 0).Seconds()
	d.at = now
}

// rate is in bytes a second, or zero if it is not known.
func (d *drained) rate() float64 {
	if d.bytes < leastDrained {
		return 0
	}
	return d.bytes / max(d.seconds, 1e-6)
}

// floor is the estimate below which long delays count for nothing. The node sends what its estimate allows, so
// each false fall would be the evidence for the next. One peer can show that the delays are not the uplink's.
// Should that one lie, the estimate still falls to carriedFactor times the truth.
func (u *uplink) floor(now time.Duration) float64 {
	// Defence: delays that one peer does not see leave the uplink's estimate above what it carries.
	if now < u.drained.passing.doubtedUntil {
		return carriedFactor * u.carried.rate()
	}
	return 0
}

// lowerToDrained takes in the queue that a peer has reported for history. While the estimate is
// far too high, answers wait in the router, and the node's own requests behind them.
func (u *uplink) lowerToDrained(now time.Duration, l *Link, queue time.Duration) {
	d := &u.drained
	if now-d.since > drainedPeriod {
		d.delayed, d.since = congestion.Witnesses{}, now
	}
	// Askers that come one after another cannot be told from a thin uplink until their runs overlap.
	// Peers that connect during a queue seem to pass it, so the link must also have carried far more since.
	refuted := d.passing.common(now) && d.firstTo > 0 && u.carried.rate() > refutingFactor*d.firstTo
	if u.Measured(now) {
		d.former = 0 // chunks have told more
	} else if refuted {
		u.Raise(d.former)
		d.former = 0
	}
	if queue < clearQueue {
		return
	}
	d.delayed.Add(l.id, l.peer.Outbound)
	witnessed := d.delayed.Len() >= congestion.Quorum && u.Trusts(d.delayed) && !refuted
	if rate := max(d.rate(), u.floor(now)); witnessed && d.rate() > 0 && u.Rate() > drainedSlack*rate {
		d.former, d.delayed = max(d.former, u.Rate()), congestion.Witnesses{}
		d.firstTo = cmp.Or(d.firstTo, rate)
		u.Lower(rate)
	}
}
