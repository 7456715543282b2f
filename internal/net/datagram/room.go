package datagram

import "time"

// This file judges whether the downlink can be why a block takes many seconds. A node that may be so held up goes on refusing
// queries; see package liveness. The downlink's estimate cannot say, since one slow peer lowers it, as does one with false timestamps.

const (
	// A downlink that has just carried burstBytes within burstSpan, which is 4 Mbit/s, brings a full block in 2 s.
	// No peer can feign that, and no shaper passes such a burst while it is full. It holds for ampleFor, which spans two blocks.
	burstBytes = 32 << 10
	burstSpan  = 64 * time.Millisecond
	ampleFor   = 5 * time.Second

	// The link is clogged once all has waited longQueue for cloggedAfter, which is beyond
	// any jitter. That holds for cloggedFor, since the senders on a very thin link pause after a loss.
	longQueue    = 100 * time.Millisecond
	cloggedAfter = time.Second
	cloggedFor   = 2 * time.Second
)

// room is what the datagrams of all peers have shown of the downlink. The zero value has shown nothing.
type room struct {
	spanFrom   time.Duration
	spanBytes  int
	ampleUntil time.Duration
	// All that has come since queuedFrom has waited. That ends at queuedUntil, unless more comes.
	queuedFrom, queuedUntil time.Duration
}

// add takes in a run, and how long its peer's last ones have waited.
func (r *room) add(now time.Duration, run *Run, queue time.Duration) {
	if now-r.spanFrom >= burstSpan {
		r.spanFrom, r.spanBytes = now, 0
	}
	if !run.Tunnelled { // a stream delivers in a bunch all that has waited for a lost packet
		r.spanBytes += run.wireBytes()
	}
	if r.spanBytes >= burstBytes {
		r.ampleUntil = now + ampleFor
	}
	if queue < longQueue {
		r.queuedUntil = now
		return
	}
	if now >= r.queuedUntil {
		r.queuedFrom = now
	}
	r.queuedUntil = now + cloggedFor
}

func (r *room) ample(now time.Duration) bool { return now < r.ampleUntil }

func (r *room) clogged(now time.Duration) bool {
	return now < r.queuedUntil && r.queuedUntil-cloggedFor-r.queuedFrom >= cloggedAfter
}
