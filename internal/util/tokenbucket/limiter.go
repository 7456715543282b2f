package tokenbucket

import (
	"context"
	"sync"
	"time"
)

// Limiter is a Bucket with a fixed limit, the real clock and a lock, for goroutines.
type Limiter struct {
	limit Limit

	mu     sync.Mutex
	bucket Bucket
}

// NewLimiter returns a full bucket that earns rate tokens a second, and holds burst.
func NewLimiter(rate, burst float64) *Limiter { return &Limiter{limit: Limit{rate, burst}} }

// Allow spends n tokens if there are that many.
func (l *Limiter) Allow(n int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bucket.Available(At(time.Now()), l.limit) < float64(n) {
		return false
	}
	l.bucket.Spend(float64(n))
	return true
}

// Reserve spends n tokens even if that overdraws, and returns how long it takes to
// earn what was lacking. So callers that wait that long are served in order.
func (l *Limiter) Reserve(n int) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	wait := l.bucket.Wait(At(time.Now()), l.limit, float64(n))
	l.bucket.Spend(float64(n))
	return wait
}

// Wait reserves n tokens and blocks until they are earned. It fails if ctx ends first,
// or has ended already.
func (l *Limiter) Wait(ctx context.Context, n int) error {
	if wait := l.Reserve(n); wait > 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
