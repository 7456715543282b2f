package tokenbucket

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestGoroutinesThatWaitShareOneRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := NewLimiter(2, 10), time.Now()
		var waiters sync.WaitGroup
		for range 10 {
			waiters.Go(func() {
				if err := l.Wait(t.Context(), 3); err != nil {
					t.Error(err)
				}
			})
		}
		waiters.Wait()
		if took := time.Since(start).Round(time.Millisecond); took != 10*time.Second {
			t.Errorf("20 tokens beyond the burst took %v at 2 a second", took)
		}
	})
}

func TestALimiterThatRefusesSpendsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := NewLimiter(2, 10)
		if !l.Allow(7) || l.Allow(4) || !l.Allow(3) || l.Allow(1) {
			t.Error("a burst of 10 did not give exactly 7 and 3")
		}
	})
}

func TestAWaitEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		start := time.Now()
		err := NewLimiter(2, 10).Wait(ctx, 100)
		if !errors.Is(err, context.DeadlineExceeded) || time.Since(start) != time.Second {
			t.Errorf("after %v: %v", time.Since(start), err)
		}
		if NewLimiter(2, 10).Wait(ctx, 1) == nil {
			t.Error("a context that had ended was given a token")
		}
	})
}
