package datagram

import (
	"time"

	"github.com/tessel-network/tessel/internal/net/congestion"
)

const (
	// A queue stands once it has been seen for standingSpan, which outlasts a burst.
	standingSpan = time.Second
	// Pieces then wait for it to drain. It may be another program's, so they wait for one part in drainPart
	// of the time at most, and the estimate falls no lower than carriedFactor times what the node sends.
	drainPart = 4
)

// jam finds a queue that stands at the uplink. A growing one measures the link, but one that has stopped
// growing does not: handshakes and streams, which nothing paces, keep it up, or the link is so thin
// that no burst gets through.
//
// The uplink is first in, first out, so one datagram that was not delayed shows that there
// is no jam. Liars can therefore invent one only while no honest peer reports at all.
type jam struct {
	clearAt   time.Duration        // when a report last showed no long delay
	witnesses congestion.Witnesses // that have reported one since
	queue     time.Duration        // the latest that was reported
	heardAt   time.Duration

	since time.Duration // the first of those reports, or the last drain
	sent  int           // bytes since then
}

// add takes in the delay that a peer reports, without its own downlink's.
func (j *jam) add(now time.Duration, l *Link, queue time.Duration) {
	if queue < clearQueue {
		if !j.hiddenFrom(now, l) {
			*j = jam{clearAt: now}
		}
		return
	}
	if j.witnesses.Len() == 0 || j.lapsed(now) {
		j.since, j.sent = now, 0
	}
	j.witnesses.Add(l.id, l.peer.Outbound)
	j.queue, j.heardAt = min(queue, now-j.clearAt), now
}

func (j *jam) lapsed(now time.Duration) bool { return now-j.heardAt > 2*max(j.queue, leastJam) }

func (j *jam) seen(now time.Duration) bool {
	return j.witnesses.Len() >= congestion.Quorum && !j.lapsed(now)
}

// hiddenFrom reports that a link began in the queue, so that its peer takes that for a part of the path.
func (j *jam) hiddenFrom(now time.Duration, l *Link) bool { return j.seen(now) && l.since > j.clearAt }

// delay is how long a datagram now waits for the uplink, or zero if that is under leastJam.
func (j *jam) delay(now time.Duration) time.Duration {
	if !j.seen(now) || j.queue < leastJam {
		return 0
	}
	return j.queue
}

// drainJam empties a queue that stands, and lowers an estimate that would fill it again.
func (u *uplink) drainJam(now time.Duration) {
	j := &u.jam
	span := now - j.since
	// Defence: peers that dialled a node cannot make it wait for a queue to drain.
	if !j.seen(now) || span < standingSpan || !u.Trusts(j.witnesses) {
		return
	}
	u.Lower(carriedFactor * float64(j.sent) / span.Seconds())
	if pause := min(j.queue, outage); span >= drainPart*pause {
		u.Lower(max(0.8*u.Rate(), float64(j.sent)/span.Seconds()))
		u.pausedUntil, j.since, j.sent = now+pause, now, 0
	}
}
