package core_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// restartLine restarts the last few of three nodes in a line, one soon after another. It returns the longest
// that one takes, from reaching the block that was the tip when they started, until it is live.
func restartLine(t *testing.T, seed uint64, interval time.Duration, count int) (worst time.Duration) {
	a := newArena(t, seed, 1000, `
network:
  regions: [{name: here, share: 1, rtt_ms: [4]}]
  links: [{down: 100Mbit}]
nodes:
  - {name: source, role: sequencer, subnets: own}
  - {name: line, count: 3, subnets: own}
`)
	a.interval = interval
	line := append(a.group("source"), a.group("line")...)
	start := func(i int, height uint64) {
		neighbours := slices.Concat(line[max(i-1, 0):i], line[i+1:min(i+2, len(line))])
		line[i].start(height, onlyWith(neighbours...))
	}
	for i := range line {
		start(i, 0)
	}
	a.produce(4*time.Second, line[0])
	first, stoppedAt := len(line)-count, a.tip().Height
	for _, n := range line[first:] {
		n.host.Kill()
	}
	a.produce(2*interval, line[0])

	const step = 10 * time.Millisecond
	goal, random := a.tip().Height, rand.New(rand.NewPCG(seed, 0))
	waited, startAt := make([]time.Duration, len(line)), a.net.Now()+time.Duration(random.Int64N(int64(interval)))
	for next, end := first, a.net.Now()+14*time.Second; a.net.Now() < end; {
		a.sign(line[0])
		for range interval / step {
			if next < len(line) && a.net.Now() >= startAt {
				start(next, stoppedAt)
				next, startAt = next+1, a.net.Now()+time.Duration(random.Int64N(int64(200*time.Millisecond)))
			}
			a.run(step)
			for i := first; i < next; i++ {
				if n := line[i]; n.height() >= goal && n.core.Stages.Status().Mode != stages.Live {
					waited[i] += step
				}
				worst = max(worst, waited[i])
			}
		}
	}
	for _, n := range line {
		if n.behind() > 1 {
			t.Errorf("seed %d: the relay has not taken over, and a node is %d blocks behind", seed, n.behind())
		}
	}
	return worst
}

func TestNeighboursThatRestartTogetherAreLiveWithinASecondAndTwoBlocks(t *testing.T) {
	for _, interval := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond} {
		for count := 2; count <= 3; count++ {
			for seed := range testmark.Seeds(3) {
				if took := restartLine(t, seed, interval, count); took > time.Second+2*interval {
					t.Errorf("seed %d: with blocks of %v, one of %d was live %v after it reached the tip", seed, interval, count, took)
				}
			}
		}
	}
}
