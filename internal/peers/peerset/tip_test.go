package peerset

import (
	"testing"
	"time"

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
