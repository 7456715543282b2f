package datagram

import (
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
)

// drained is the rate at which pieces are delivered while some are waiting to be. Unlike
// the estimate, it needs no chunks, so it finds a thin uplink that carries only history.
type drained struct {
	bytes, seconds float64 // both fade
	at             time.Duration

	delayed congestion.Witnesses // the peers that have reported a queue for history
	since   time.Duration

	former    float64            // the estimate before it was lowered, or zero
	loweredBy congestion.PeerSet // whose queues have not been found elsewhere since
}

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

// lowerToDrained takes in the queue that a peer has reported for history. While the estimate is
// far too high, answers wait in the router, and the node's own requests behind them.
func (u *uplink) lowerToDrained(now time.Duration, l *Link, queue time.Duration) {
	d := &u.drained
	if now-d.since > drainedPeriod {
		d.delayed, d.since = congestion.Witnesses{}, now
	}
	if u.Measured(now) {
		d.former, d.loweredBy = 0, 0 // chunks have told more
	}
	if l.out.trail.ElsewhereSince(now-drainedPeriod) || l.isBeyondChoke(now) {
		// Askers that come one after another cannot be told from a thin uplink until their runs overlap.
		if d.loweredBy.Remove(l.id); d.loweredBy == 0 {
			u.Raise(d.former)
			d.former = 0
		}
		return
	}
	if queue < clearQueue {
		return
	}
	d.delayed.Add(l.id, l.peer.Outbound)
	witnessed := d.delayed.Len() >= congestion.Quorum && u.TrustsDelays(d.delayed)
	if rate := d.rate(); witnessed && rate > 0 && u.Rate() > drainedSlack*rate {
		d.loweredBy |= d.delayed.PeerSet
		d.former, d.delayed = max(d.former, u.Rate()), congestion.Witnesses{}
		u.Lower(rate)
	}
}
