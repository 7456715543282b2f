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

import "time"

// PacketBytes is the size of a full datagram.
const PacketBytes = 1480

// Limit describes a token bucket.
type Limit struct {
	Rate  float64
	Burst float64
}

// Scale returns a share of the limit.
func (l Limit) Scale(share float64) Limit { return Limit{l.Rate * share, l.Burst * share} }

// Bucket is a token bucket whose limit may change at any time. It records what
// has been spent and not yet earned back, so the zero value is full.
type Bucket struct {
	debt float64
	at   time.Duration
}

// Available returns the tokens in the bucket, which are negative if it is overdrawn.
func (b *Bucket) Available(now time.Duration, l Limit) float64 {
	if b.debt > 0 {
		b.debt = max(b.debt-l.Rate*(now-b.at).Seconds(), 0)
	}
	b.at = now
	return l.Burst - b.debt
}

// Spend takes tokens as of the last call of Available, and may overdraw.
func (b *Bucket) Spend(tokens float64) { b.debt += tokens }

// Refund puts tokens back, as far as the bucket holds them.
func (b *Bucket) Refund(tokens float64) { b.debt = max(b.debt-tokens, 0) }

// Take spends one token if there is one.
func (b *Bucket) Take(now time.Duration, l Limit) bool {
	if b.Available(now, l) < 1 {
		return false
	}
	b.Spend(1)
	return true
}

// Wait returns how long it takes until the bucket holds some tokens.
func (b *Bucket) Wait(now time.Duration, l Limit, tokens float64) time.Duration {
	lack := tokens - b.Available(now, l)
	if lack <= 0 {
		return 0
	}
	return Time(lack, l.Rate) + time.Microsecond
}

// Forgive cuts the debt to a full bucket's worth. It is for when the limit falls:
// what was spent under the old one would otherwise be repaid at the new rate.
func (b *Bucket) Forgive(l Limit) { b.debt = min(b.debt, l.Burst) }

// Time is how long some bytes take at a rate.
func Time(bytes, rate float64) time.Duration {
	return time.Duration(bytes / rate * float64(time.Second))
}

const (
	// The least delay is remembered for one to two epochs. Clocks that drift by 100
	// parts in a million gain 3 ms in that time, which is under queueNoise.
	baseEpoch = 15 * time.Second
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
	case b.samples == baseSamples && now-b.since >= baseEpoch:
		*b = BaseDelay{current: delay, previous: b.current, since: now}
	}
	b.current = min(b.current, delay)
	b.samples = min(b.samples+1, baseSamples)
	return delay - min(b.current, b.previous)
}
