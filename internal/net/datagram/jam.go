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
func (j *jam) add(now time.Duration, peer uint32, queue time.Duration) {
	if queue < clearQueue {
		*j = jam{clearAt: now}
		return
	}
	j.witnesses.Add(peer)
	j.queue, j.heardAt = min(queue, now-j.clearAt), now
}

// delay is how long a datagram now waits for the uplink, or zero if there is no jam.
func (j *jam) delay(now time.Duration) time.Duration {
	if j.witnesses.Len() < congestion.Quorum || j.queue < leastJam || now-j.heardAt > 2*j.queue {
		return 0
	}
	return j.queue
}
