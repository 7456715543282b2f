// Package congestion decides how fast a node's datagrams may travel.
//
// A datagram passes three places where it can queue, and each has one owner:
//
//   - The sender's uplink and the receiver's downlink are each a Bottleneck, which
//     all of a node's connections share. The delay that several peers see at once
//     is the shared link's, and while that delay grows the link is full, so what
//     it delivers then is its rate.
//   - What lies between belongs to one connection, and is a Path.
//
// The tip comes in bursts that are over before any feedback returns. So a
// Bottleneck does not hand out a window but a standing Limit, a token bucket whose
// depth is what the router's queue can hold. History is a flow, and a Window
// gives it what the path has to spare.
//
// Nothing here has a clock. Times count from any fixed moment, sizes are bytes at
// the IP layer, and rates are bytes a second.
package congestion

import (
	"time"
)

// PacketBytes is the size of a full datagram.
const PacketBytes = 1480

// Time is how long some bytes take at a rate.
func Time(bytes, rate float64) time.Duration {
	return time.Duration(bytes / rate * float64(time.Second))
}

const (
	// The least delay is remembered for one to two epochs. Clocks that drift by 100
	// parts in a million gain 3 ms in that time, which is under queueNoise.
	BaseEpoch = 15 * time.Second
	// An epoch also needs this many samples, so that one of them met no queue.
	baseSamples = 32
)

// BaseDelay turns one-way delays, measured between two clocks that need not agree,
// into queueing delays. The zero value is ready.
type BaseDelay struct {
	current, previous time.Duration // the least in this epoch and in the last
	since             time.Duration
	samples           int32 // in this epoch
}

// Least returns the delay of an empty path, if there has been a sample.
func (b *BaseDelay) Least() (time.Duration, bool) { return min(b.current, b.previous), b.samples > 0 }

// Queue records a delay, and returns how far it lies above the least.
func (b *BaseDelay) Queue(now, delay time.Duration) time.Duration {
	switch {
	case b.samples == 0:
		*b = BaseDelay{current: delay, previous: delay, since: now}
	case b.samples == baseSamples && now-b.since >= BaseEpoch:
		*b = BaseDelay{current: delay, previous: b.current, since: now}
	}
	b.current = min(b.current, delay)
	b.samples = min(b.samples+1, baseSamples)
	return delay - min(b.current, b.previous)
}
