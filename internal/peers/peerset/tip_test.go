package peerset

import (
	"testing"
	"time"
	"unsafe"

	"github.com/tessel-network/tessel/chain"
)

// staleBefore feeds a watch blocks at some intervals, and reports for each whether
// the tip looked stale just before it came.
func staleBefore(intervals ...time.Duration) (stale []bool) {
	var watch tipWatch
	now := time.Unix(1e9, 0)
	for i, interval := range intervals {
		now = now.Add(interval)
		stale = append(stale, watch.stale(now))
		header := new(chain.Header)
		header.Height, header.Weight, header.TimeMs = uint64(i+1), uint64(i+1), uint64(now.UnixMilli())
		watch.advance(now, header, true)
	}
	return stale
}

func TestThePausesOfAChainThatComesInClumpsAreNotTakenForAnEclipse(t *testing.T) {
	const short, long = 200 * time.Millisecond, 9 * time.Second
	var intervals []time.Duration
	for range 4 {
		intervals = append(intervals, short, short, short, short, long)
	}
	if stale := staleBefore(intervals...); stale[14] || stale[19] {
		t.Errorf("the third or the fourth pause looked stale: %v", stale)
	}
}

func TestOneOutageDoesNotMakeANodePatient(t *testing.T) {
	const short, long = 200 * time.Millisecond, 9 * time.Second
	if stale := staleBefore(short, short, short, long, short, short, long); !stale[6] {
		t.Error("the second pause did not look stale")
	}
}

// stepped reads a wall clock that has been set forward. Package time cannot move that without the monotonic clock.
func stepped(now time.Time, step time.Duration) time.Time {
	now = now.Add(step)
	(*[2]int64)(unsafe.Pointer(&now))[1] -= int64(step)
	return now
}

func TestAStepOfTheNodesClockNeitherMakesHeadsStaleNorHidesLateOnes(t *testing.T) {
	start := time.Now()
	if now := stepped(start, time.Hour); now.Sub(start) != 0 || now.Round(0).Sub(start) != time.Hour {
		t.Fatal("time.Time has another layout")
	}
	for _, step := range []time.Duration{time.Hour, 10 * time.Second, -time.Hour} {
		var watch tipWatch
		staleAfter := func(height uint64, step, delay time.Duration) bool {
			signed := start.Add(time.Duration(height) * time.Second)
			now := stepped(signed.Add(delay), step)
			watch.advance(now, &chain.Header{Fields: chain.Fields{Height: height, Weight: height, TimeMs: uint64(signed.UnixMilli())}}, true)
			return watch.stale(now)
		}
		for height := uint64(1); height <= 20; height++ {
			if staleAfter(height, step*time.Duration(min(height/10, 1)), 0) {
				t.Fatalf("after a step of %v, block %d came at once and looked stale", step, height)
			}
		}
		if !staleAfter(21, step, 8*time.Second) {
			t.Errorf("after a step of %v, a block that was 8 s late looked fresh", step)
		}
	}
}
