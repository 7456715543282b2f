// Package tokenbucket is the node's one rate limiter.
//
// A [Bucket] has no clock and no lock, and its limit is given with each call. So it runs
// in the simulator, takes 16 bytes, and follows a rate that keeps changing. A [Limiter]
// wraps one for goroutines that share it or block on it.
package tokenbucket

import "time"

// origin has a monotonic reading, so that setting the clock does not fill or drain a bucket.
var origin = time.Now()

// At converts a time for a Bucket, which counts from any fixed moment.
func At(t time.Time) time.Duration { return t.Sub(origin) }

// Limit describes a token bucket.
type Limit struct {
	Rate  float64 // tokens a second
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

// Charge spends tokens for work that has been done already. It overdraws by at most
// overdraft, which bounds how long the bucket stays empty.
func (b *Bucket) Charge(now time.Duration, l Limit, tokens, overdraft float64) {
	b.Spend(min(tokens, b.Available(now, l)+overdraft))
}

// Full reports whether the bucket is as good as new, and so may be forgotten.
func (b *Bucket) Full(now time.Duration, l Limit) bool { return b.Available(now, l) == l.Burst }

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

// Allow is Take for a caller whose clock gives a time.Time.
func (b *Bucket) Allow(now time.Time, l Limit) bool { return b.Take(At(now), l) }

// Wait returns how long it takes until the bucket holds some tokens.
func (b *Bucket) Wait(now time.Duration, l Limit, tokens float64) time.Duration {
	lack := tokens - b.Available(now, l)
	if lack <= 0 {
		return 0
	}
	return time.Duration(lack/l.Rate*float64(time.Second)) + time.Microsecond
}

// Forgive cuts the debt to a full bucket's worth. It is for when the limit falls:
// what was spent under the old one would otherwise be repaid at the new rate.
func (b *Bucket) Forgive(l Limit) { b.debt = min(b.debt, l.Burst) }
