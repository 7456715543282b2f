package datagram

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/net/congestion"
)

// afterBursts is the estimate of an uplink that has sent a few bursts at its first guess, to one peer
// directly and to others through tunnels, over a link of a rate.
func afterBursts(start time.Duration, rate float64, tunnels int, class Class) float64 {
	const runs = 200
	u := newUplink(start)
	u.active.counts[0] = 1
	for burst := range 4 {
		since := start + time.Duration(burst)*2*ceilingPeriod
		for i := range runs {
			sent := congestion.Time(float64(i*chunkBytes), uplinkGuess)
			delay := congestion.Time(float64(i*chunkBytes), rate) - sent
			tunnelled := i%(tunnels+1) > 0
			u.followBurst(&record{
				at: since + sent, busySince: since, first: i == 0, arrived: chunkBytes,
				measured: true, delay: delay, added: delay, tunnelled: tunnelled, buffered: tunnelled, history: class == History,
			})
		}
	}
	return u.Rate()
}

func TestDelaysDisproveAnEstimateWhateverTheClocksOrigin(t *testing.T) {
	for _, start := range []time.Duration{0, -time.Hour} {
		if got := afterBursts(start, uplinkGuess/2, 0, Tip); got > 0.6*uplinkGuess {
			t.Errorf("from %v, half of the guess is taken for %.2f of it", start, got/uplinkGuess)
		}
	}
}

func TestAnUplinkThatAlsoFeedsTunnelsDoesNotLookSlower(t *testing.T) {
	if got := afterBursts(0, uplinkGuess, 1, Tip); got < 0.9*uplinkGuess {
		t.Errorf("a right estimate fell to %.2f of itself", got/uplinkGuess)
	}
}

func TestTheDelaysOfHistoryDoNotDisproveAnEstimate(t *testing.T) {
	if got := afterBursts(0, uplinkGuess/2, 0, History); got < uplinkGuess {
		t.Errorf("a receiver's thin downlink lowered the estimate to %.2f of itself", got/uplinkGuess)
	}
}

func TestOnlyTheTipIsPolledForInAHurry(t *testing.T) {
	polls := func(class Class) int {
		w, a, b := pair(t, true)
		b.fate = lost
		a.send(class, 0, 100)
		w.run(2 * time.Second)
		return a.datagrams - 1
	}
	if control, history, tip := polls(Control), polls(History), polls(Tip); control > 8 || history > 8 || tip < 20 {
		t.Errorf("two silent seconds cost %d polls for control, %d for history and %d for the tip", control, history, tip)
	}
}
