package p2p

import (
	"math/rand/v2"
	"testing"
	"time"
)

// govern runs a governor over a bottleneck with a queue of limited depth, and
// returns the share of the link that it used and the mean delay that it added.
func govern(bytesPerSecond float64, rtt, jitter, depth time.Duration, loss float64) (share float64, delay time.Duration) {
	const warmUp, rounds = 100, 1000
	g, chance := governor{bytesPerSecond: firstBytesPerSecond, calm: eager}, rand.New(rand.NewPCG(1, 2))
	var p path
	var queue float64 // seconds
	for round := range warmUp + rounds {
		sent := g.bytesPerSecond * rtt.Seconds()
		p.rtt = rtt + jitter + time.Duration(queue*1e9+chance.Float64()*float64(jitter)/4) // news is a round late
		queue = max(0, queue+sent/bytesPerSecond-rtt.Seconds())
		overflow := max(0, queue-depth.Seconds())
		queue -= overflow
		p.sent, p.resent = p.sent+uint64(sent), p.resent+uint64(sent*loss+overflow*bytesPerSecond)
		if round >= warmUp {
			share += g.bytesPerSecond / bytesPerSecond / rounds
			delay += time.Duration(queue * 1e9 / rounds)
		}
		g.review(p, rtt)
	}
	return share, delay
}

func TestBulkDataFillsALinkButNotItsQueue(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		mbit               float64
		rtt, jitter, depth time.Duration
		loss               float64
	}{
		"fast and lossy": {1000, 90 * ms, 0, 50 * ms, 0.01},
		"slow and long":  {10, 200 * ms, 0, 50 * ms, 0},
		"a deep queue":   {50, 30 * ms, 0, 2000 * ms, 0},
		"a short queue":  {100, 90 * ms, 0, 2 * ms, 0},
		"jittery":        {50, 60 * ms, 20 * ms, 200 * ms, 0},
	} {
		if share, delay := govern(c.mbit*1e6/8, c.rtt, c.jitter, c.depth, c.loss); share < 0.8 || share > 1.02 || delay > 25*ms {
			t.Errorf("%s: sent at %.2f of the link, and added %v", name, share, delay)
		}
	}
}

func TestLiveMessagesStopBulkDataForOnlyPartOfTheTime(t *testing.T) {
	var way rightOfWay
	start, stopped := time.Now(), time.Duration(0)
	for at := time.Duration(0); at < 10*wayPeriod; at += time.Millisecond {
		if way.sending(start.Add(at)); way.remaining(start.Add(at)) > 0 {
			stopped += time.Millisecond
		}
	}
	if stopped != 10*maxWay {
		t.Fatalf("bulk data was stopped for %v", stopped)
	}
}
