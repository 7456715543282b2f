package datagram

import "time"

// This file judges whether the downlink can be why a block takes many seconds. A node that may be so held up goes on
// refusing queries; see package liveness. The downlink's estimate cannot say: a slow peer alone lowers it, and so does
// one with false timestamps. But every peer's datagrams cross the downlink, so one prompt peer speaks for it.

const (
	// A link that has carried wideBytes within wideSpan, which is 4 Mbit/s, brings a full block in 2 s. No peer can feign that.
	wideBytes = 128 << 10
	wideSpan  = 250 * time.Millisecond
	// A datagram is prompt with less delay than one packet takes at 2 Mbit/s, which even a fair queue adds, and amid less loss than a policer causes.
	ampleQueue = 4 * time.Millisecond
	ampleLoss  = 0.02
	// A few pass a full link promptly by chance, so a peer speaks for it only after promptRuns in a row. It does so for promptFor, which spans two blocks.
	promptRuns = 8
	promptFor  = 5 * time.Second
	// The link is full once all has waited longQueue for fullAfter, which is beyond any jitter. A very thin one pauses for up to fullFor after a loss.
	longQueue = 100 * time.Millisecond
	fullAfter = time.Second
	fullFor   = 2 * time.Second
)

// room is what the datagrams of all peers have shown of the downlink. The zero value has shown nothing.
type room struct {
	spanFrom  time.Duration
	spanBytes int
	wide      bool // it has been, in this run

	promptUntil time.Duration
	// All that has come since queuedFrom has waited. That ends at queuedUntil, unless more comes.
	queuedFrom, queuedUntil time.Duration
}

// add takes in bytes that have come from a peer, and how long they have waited.
func (r *room) add(l *Link, now time.Duration, bytes int, queue time.Duration) {
	if now-r.spanFrom >= wideSpan {
		r.spanFrom, r.spanBytes = now, 0
	}
	r.spanBytes += bytes
	r.wide = r.wide || r.spanBytes >= wideBytes
	if l.in.prompt = min(l.in.prompt+1, promptRuns); queue >= ampleQueue || l.peer.Loss >= ampleLoss {
		l.in.prompt = 0
	} else if l.in.prompt == promptRuns && now < l.in.witnessUntil {
		r.promptUntil = now + promptFor
	}
	if l.peer.Queue < longQueue {
		r.queuedUntil = now
		return
	}
	if now >= r.queuedUntil {
		r.queuedFrom = now
	}
	r.queuedUntil = now + fullFor
}

func (r *room) ample(now time.Duration) bool { return r.wide && now < r.promptUntil }

func (r *room) full(now time.Duration) bool {
	return now < r.queuedUntil && r.queuedUntil-fullFor-r.queuedFrom >= fullAfter
}
