package tokenbucket

import (
	"testing"
	"time"
)

var limit = Limit{Rate: 2, Burst: 10}

func drain(b *Bucket, now time.Duration) (taken int) {
	for b.Take(now, limit) {
		taken++
	}
	return taken
}

func TestABucketStartsFullAndRefillsAtItsRateUpToItsBurst(t *testing.T) {
	var b Bucket
	start := time.Unix(1000, 0)
	for _, step := range []struct {
		after time.Duration
		want  int
	}{{0, 10}, {3 * time.Second, 6}, {time.Hour, 10}} {
		if got := drain(&b, At(start.Add(step.after))); got != step.want {
			t.Errorf("after %v it gave %d tokens, not %d", step.after, got, step.want)
		}
	}
}

func TestAnOverdraftIsRepaidFirstAndARefundCannotOverfill(t *testing.T) {
	var b Bucket
	b.Spend(30)
	if wait := b.Wait(0, limit, 2).Round(time.Millisecond); wait != 11*time.Second {
		t.Errorf("22 tokens at 2 a second take %v", wait)
	}
	b.Refund(100)
	if got := drain(&b, 0); got != 10 {
		t.Errorf("it gave %d tokens", got)
	}
}

func TestAChargeOverdrawsOnlySoFar(t *testing.T) {
	var b Bucket
	b.Charge(0, limit, 1000, 4)
	if left := b.Available(0, limit); left != -4 || b.Full(6*time.Second, limit) || !b.Full(7*time.Second, limit) {
		t.Errorf("%v tokens were left, and should take 7 s to refill", left)
	}
}
