package monitor

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
)

var epoch = time.Unix(1_800_000_000, 0)

func headerAt(height uint64, signed time.Time) *chain.Header {
	return &chain.Header{Fields: chain.Fields{Height: height, TimeMs: unixMs(signed)}}
}

// catchUp plays a sync, one sample a second, while the tip moves on. Blocks
// arrive at rate and are applied in windows.
func catchUp(blocks, window uint64, rate func(second int) float64) (samples []Sample) {
	for second, saved := 0, 0.0; ; second++ {
		target := blocks + uint64(second/2)
		saved += rate(second)
		c := stages.Status{Mode: stages.Syncing, Target: chain.Ref{Height: target}, Head: headerAt(uint64(saved)/window*window, epoch)}
		if uint64(saved) >= target {
			return samples
		}
		c.Saved.Headers, c.Saved.Bodies, c.Saved.Diffs = target, uint64(saved), uint64(saved)
		samples = append(samples, Sample{At: epoch.Add(time.Duration(second) * time.Second), Chain: c})
	}
}

// replay plays a sync in which a block of size(height) bytes takes seconds(height),
// all of them spent applying it if the state is the bottleneck, and otherwise part.
func replay(blocks, final uint64, stateBound bool, size func(uint64) uint64, seconds func(uint64) float64) (samples []Sample) {
	c := stages.Status{Mode: stages.Syncing, Target: chain.Ref{Height: blocks}, Certified: chain.Ref{Height: final}}
	for height := range blocks {
		c.Bytes.Target += size(height)
	}
	var elapsed time.Duration
	for height := range blocks {
		if elapsed >= time.Duration(len(samples))*time.Second {
			c.Head, c.Saved.Headers, c.Saved.Bodies, c.Saved.Diffs = headerAt(height, epoch), blocks, height, height
			c.Bytes.Bodies, c.Bytes.Diffs = c.Bytes.Head, c.Bytes.Head
			if stateBound {
				c.Applying, c.Saved.Bodies, c.Saved.Diffs = elapsed, blocks, blocks
			}
			samples = append(samples, Sample{At: epoch.Add(elapsed), Chain: c})
		}
		c.Bytes.Head += size(height)
		took := time.Duration(seconds(height) * float64(time.Second))
		elapsed, c.Applying = elapsed+took, c.Applying+from(final, took/7, took*2/3)(height)
	}
	return samples
}

// from is one value below a height, and another from there on.
func from[T any](height uint64, below, above T) func(uint64) T {
	return func(h uint64) T {
		if h < height {
			return below
		}
		return above
	}
}

func TestTheETAIsWithinAFifthOnceAQuarterIsDone(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for name, samples := range map[string][]Sample{
		"steady":                                       catchUp(90_000, 1, func(int) float64 { return 900 }),
		"in bursts":                                    catchUp(900_000, 1, func(int) float64 { return 2000 * rng.Float64() }),
		"in windows of half a minute":                  catchUp(900_000, 30_000, func(int) float64 { return 1000 }),
		"after a slow start":                           catchUp(900_000, 1000, func(s int) float64 { return min(1000, 10*float64(s)) }),
		"barely faster than the tip":                   catchUp(1500, 1, func(int) float64 { return 1 }),
		"with larger blocks ahead":                     replay(20_000, 19_100, false, from[uint64](12_000, 20_000, 200_000), from(12_000, 0.005, 0.05)),
		"slower above finality":                        replay(6000, 5100, true, from[uint64](0, 0, 76_000), from(5100, 0.01, 0.045)),
		"on a slow link, which finality does not slow": replay(6000, 5100, false, from[uint64](0, 0, 76_000), from(0, 0, 0.01)),
	} {
		var p progress
		for i, s := range samples {
			p.observe(s)
			left := float64(len(samples) - i)
			if s.Chain.Head.Height < s.Chain.Target.Height/4 {
				continue
			}
			_, eta := p.stages(s)
			if eta == nil {
				t.Fatalf("%s: no ETA with %.0f s left", name, left)
			}
			// In the last seconds a single burst is more than a fifth of what is left.
			if math.Abs(float64(*eta)/1000-left) > max(left/5, 5) {
				t.Errorf("%s: with %.0f s of %d left, the ETA is %v ms", name, left, len(samples), *eta)
				break
			}
		}
		if marks := len(p["bodies"].marks); marks > 3*paceMarks {
			t.Errorf("%s: %d marks are kept", name, marks)
		}
	}
}

func TestAStalledSyncNamesNoTime(t *testing.T) {
	var p progress
	samples := catchUp(90_000, 1, func(int) float64 { return 900 })[:50]
	for _, s := range samples {
		p.observe(s)
	}
	stalled := samples[49]
	stalled.At = stalled.At.Add(stalledAfter + time.Second)
	p.observe(stalled)
	if all, eta := p.stages(stalled); eta != nil || all[1].PerSecond != 0 {
		t.Errorf("still promising %+v", all)
	}
}

func TestAFewEarlyBlocksNameNoTime(t *testing.T) {
	var p progress
	samples := catchUp(3000, 1, func(int) float64 { return 2 })[:4]
	for _, s := range samples {
		p.observe(s)
	}
	if _, eta := p.stages(samples[3]); eta != nil {
		t.Errorf("%d ms are promised on the strength of six blocks", *eta)
	}
}
