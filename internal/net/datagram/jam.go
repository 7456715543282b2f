package datagram

import (
	"time"

	"github.com/tessel-network/tessel/internal/net/congestion"
)

// jam finds an uplink that carries far less than the node sends. That can be so little
// that control messages and reports alone fill it, and that no burst gets through by
// which to measure it.
//
// The uplink is first in, first out, so one datagram that was not delayed shows that there
// is no jam. Liars can therefore invent one only while no honest peer reports at all.
type jam struct {
	clearAt   time.Duration      // when a report last showed no long delay
	witnesses congestion.PeerSet // that have reported one since
	queue     time.Duration      // the latest that was reported
	heardAt   time.Duration
}

// add takes in the delay that a peer reports, without its own downlink's.
func (j *jam) add(now time.Duration, l *Link, queue time.Duration) {
	if queue < clearQueue {
		if !j.hiddenFrom(now, l) {
			*j = jam{clearAt: now}
		}
		return
	}
	j.witnesses.Add(l.id)
	j.queue, j.heardAt = min(queue, now-j.clearAt), now
}

func (j *jam) seen(now time.Duration) bool {
	return j.witnesses.Len() >= congestion.Quorum && now-j.heardAt <= 2*max(j.queue, leastJam)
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
