package monitor

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
)

var epoch = time.Unix(1_800_000_000, 0)

func headerAt(height uint64, signed time.Time) *chain.Header {
	return &chain.Header{Fields: chain.Fields{Height: height, TimeMs: unixMs(signed)}}
}

func (p *progress) see(samples ...Sample) {
	for _, s := range samples {
		p.follow(s.Chain, readingOf(s, epoch, 1))
	}
}

func TestTheETAOfALongRunIsWithinAFifthOnceAQuarterIsDone(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for name, u := range map[string]catchUp{
		"on a slow link":                  {blocks: 300_000, blockBytes: 76e3, link: steady(12e6), replay: 80e6, window: 5000},
		"in bursts":                       {blocks: 300_000, blockBytes: 76e3, link: func(float64) float64 { return 12e6 + 8e6*rng.NormFloat64()/3 }, replay: 80e6, window: 5000},
		"in windows of twenty minutes":    {blocks: 3_000_000, blockBytes: 76e3, link: steady(120e6), replay: 40e6, window: 600_000},
		"only twice as fast as the tip":   {from: 5000, blocks: 5600, blockBytes: 1e6, link: steady(1e6), replay: 40e6, window: 500},
		"with the newest blocks first":    {from: 5000, blocks: 8000, blockBytes: 1e6, link: steady(6e6), replay: 40e6, window: 5000, newestFirst: 900},
		"slowing, with the state on disk": {blocks: 3_000_000, blockBytes: 76e3, link: steady(120e6), replay: 80e6, window: 30_000, touchCost: 0.26, readCost: 0.09},
		"slowing less, with it cached":    {blocks: 3_000_000, blockBytes: 76e3, link: steady(120e6), replay: 80e6, window: 30_000, touchCost: 0.15},
		"quickening once all is fetched":  {blocks: 300_000, blockBytes: 76e3, link: steady(60e6), replay: 50e6, window: 100_000, intake: 10e-9},
		"after a slow start":              {blocks: 300_000, blockBytes: 76e3, link: func(s float64) float64 { return min(12e6, 5e4*s) }, replay: 80e6, window: 5000},
	} {
		var p progress
		samples := u.play()
		for i, s := range samples[:len(samples)-1] {
			p.see(s)
			left := float64(len(samples) - i)
			if i < len(samples)/4 {
				continue
			}
			// In the last seconds a single burst is more than a fifth of what is left.
			if _, eta := p.stages(s); eta == nil || math.Abs(float64(*eta)/1000-left) > max(left/5, 5) {
				t.Errorf("%s: with %.0f s of %d left, the forecast is %.0f s", name, left, len(samples), p.outlook.all)
				break
			}
		}
		if len(p.past) > keptTotals {
			t.Errorf("%s: %d totals are kept", name, len(p.past))
		}
	}
}

func TestThereIsAnETAThroughTheHeadersOnlyIfTheyAreMuchOfTheWhole(t *testing.T) {
	const seconds, link = 1000, 2_500_000
	for blockBytes, wanted := range map[float64]bool{250: true, 2500: false} {
		samples := catchUp{blocks: 9_000_000, blockBytes: blockBytes, link: steady(link), replay: 20e6, window: 30_000}.play()
		samples = append(linking(samples[0], seconds, link), samples...)
		var p progress
		p.see(samples[:seconds/4]...)
		for i := seconds / 4; i < seconds+2*leastEvidence*int(truth(wanted)); i++ {
			p.see(samples[i])
			if got, left := p.outlook.all, float64(len(samples)-i); wanted && math.Abs(got-left) > left/5 || !wanted && (got != 0 || p.outlook.headers == 0) {
				t.Fatalf("with %.0f s left, and blocks of %.0f bytes, the forecast is %+v", left, blockBytes, p.outlook)
			}
		}
	}
}

func TestADownloadThatWaitsForTheStateIsForecastAtItsPace(t *testing.T) {
	samples := catchUp{blocks: 900_000, blockBytes: 76e3, link: steady(120e6), replay: 20e6, window: 30_000}.play()
	end := slices.IndexFunc(samples, func(s Sample) bool { return s.Chain.Saved.Diffs == s.Chain.Target.Height })
	var p progress
	p.see(samples[:end/2]...)
	if got, left := p.outlook.download, float64(end/2); math.Abs(got-left) > left/5 {
		t.Errorf("with %.0f s of it left, the forecast is %.0f s", left, got)
	}
}

func TestALongWayAboveAStalledFinalityIsNotTakenForEndless(t *testing.T) {
	samples := catchUp{blocks: 200_000, blockBytes: 76e3, link: steady(1e6), replay: 80e6, window: 5000}.play()
	for i := range samples {
		samples[i].Chain.Certified.Height, samples[i].Chain.Bytes.Certified = 0, 0
	}
	var p progress
	p.see(samples[:100]...)
	if got, left := p.outlook.all, float64(len(samples)-100); math.Abs(got-left) > left/5 {
		t.Errorf("with %.0f s left, the forecast is %.0f s", left, got)
	}
}

func TestTheETAFollowsALinkThatChangesForGood(t *testing.T) {
	const change, settled = 3000, 3300
	link := func(second float64) float64 { return map[bool]float64{true: 12e6, false: 4e6}[second < change] }
	samples := catchUp{blocks: 900_000, blockBytes: 76e3, link: link, replay: 80e6, window: 5000}.play()
	var p progress
	p.see(samples[:settled]...)
	if got, left := p.outlook.all, float64(len(samples)-settled); math.Abs(got-left) > left/5 {
		t.Errorf("with %.0f s left, the forecast is %.0f s", left, got)
	}
}

func TestANodeThatIsSlowerThanTheTipSaysSoAndNamesNoTime(t *testing.T) {
	for link, replay := range map[float64]float64{0.3e6: 40e6, 40e6: 0.3e6} {
		samples := catchUp{from: 4000, blocks: 5600, blockBytes: 1e6, link: steady(link), replay: replay, window: 500}.play()[:2*changedFor]
		var p progress
		p.see(samples...)
		if _, eta := p.stages(samples[len(samples)-1]); eta != nil || p.losing() == nil || p.losing().tip*max(p.losing().link, p.losing().state) < 1 {
			t.Errorf("with a link of %.0f bytes a second, the forecast is %+v", link, p.outlook)
		}
	}
}

func TestNewsOfAHigherTipIsNotTakenForItsPace(t *testing.T) {
	samples := catchUp{blocks: 90_000, blockBytes: 76e3, link: steady(12e6), replay: 80e6, window: 5000}.play()
	for i := range samples[:30] { // its first peers are themselves behind
		c := &samples[i].Chain
		c.Target.Height, c.Certified.Height, c.Bytes.Target, c.Bytes.Certified = 20_000, 20_000, 20_000*76e3, 20_000*76e3
	}
	var p progress
	p.see(samples[:150]...)
	if got, left := p.outlook.all, float64(len(samples)-150); math.Abs(got-left) > left/5 {
		t.Errorf("with %.0f s left, the forecast is %.0f s", left, got)
	}
}

func TestRollingASnapshotForwardIsNotTakenForASlowLink(t *testing.T) {
	var p progress
	c := stages.Status{Mode: stages.Syncing, Snapshot: true, Head: headerAt(0, epoch), Window: stages.Window{MemoryBytes: 3e8, ReachBytes: 12e8, ReachBlocks: 1 << 16}}
	for second := range uint64(1500) {
		c.Target.Height, c.Bytes.Target = 9000+second/2, (900+second/2)<<20
		c.Certified.Height, c.Bytes.Certified = c.Target.Height-900, second/2<<20
		c.Bytes.Bodies, c.Bytes.Diffs, c.Counters.PayloadBytesSaved = c.Bytes.Target, c.Bytes.Target, c.Bytes.Target
		c.SnapshotShare, c.Counters.StateBytesImported = float64(min(second, 1000))/1000, min(second, 1000)*12e6
		if p.see(Sample{At: epoch.Add(time.Duration(second) * time.Second), Chain: c}); p.losing() != nil {
			t.Fatalf("after %d s it is said to be losing: %+v", second, p.losing())
		}
	}
}

func TestWaitingForEachNewBlockIsNotTakenForASlowLink(t *testing.T) {
	samples := catchUp{blocks: 90_000, blockBytes: 76e3, link: steady(120e6), replay: 5e6, window: 90_000}.play()
	var p progress
	for i, s := range samples[:len(samples)-judgedUntil] {
		if c := &s.Chain; c.Saved.Diffs == c.Target.Height { // its header is a second ahead of it
			c.Target.Height, c.Bytes.Target = c.Target.Height+1, c.Bytes.Target+100e3
		}
		if p.see(s); p.losing() != nil {
			t.Fatalf("after %d s of %d it is said to be losing: %+v", i, len(samples), p.losing())
		}
	}
}

func TestAStalledSyncNamesNoTime(t *testing.T) {
	samples := catchUp{blocks: 90_000, blockBytes: 76e3, link: steady(12e6), replay: 80e6, window: 5000}.play()[:50]
	var p progress
	p.see(samples...)
	stalled := samples[49]
	stalled.At = stalled.At.Add((stalledAfter + 1) * time.Second)
	p.see(stalled)
	if all, eta := p.stages(stalled); eta != nil || all[1].PerSecond != 0 {
		t.Errorf("still promising %+v", all)
	}
}

func TestTheETACountsDownThroughALongWindowButNotOneThatHangs(t *testing.T) {
	var p progress
	c := stages.Status{Mode: stages.Syncing, FarAhead: true, Target: chain.Ref{Height: 10_000}, Certified: chain.Ref{Height: 10_000}}
	c.Bytes.Diffs, c.Bytes.Bodies, c.Bytes.Certified, c.Bytes.Target = 1e11, 1e11, 1e11, 1e11
	for second := range 900 {
		windows, now := min(second/60, 5), epoch.Add(time.Duration(second)*time.Second) // the sixth never ends
		c.Head, c.Bytes.Replayed = headerAt(uint64(windows*1000), epoch), uint64(windows*1e10)
		c.Window = stages.Window{Last: c.Head.Height + 1000, Bytes: 1e10, DiffBytes: 5e9, MemoryBytes: 5e9, Share: min(float64(second-60*windows)/60, 0.99)}
		c.Bytes.Replayed += uint64(1e10 * c.Window.Share)
		c.Applying = time.Duration(windows) * time.Minute
		c.ApplyingSince = epoch.Add(c.Applying)
		p.see(Sample{At: now, Chain: c})
		if got := p.outlook.all; second > 120 && second < 360 && math.Abs(got-float64(600-second)) > 2 || second > 600 && got != 0 {
			t.Fatalf("after %d s the forecast is %.0f s", second, got)
		}
	}
}

func TestBarsMeasureThisCatchUpAndMoveWithinAWindow(t *testing.T) {
	samples := catchUp{from: 8_000_000, blocks: 9_000_000, blockBytes: 76e3, link: steady(1e12), replay: 76e6, window: 600_000}.play()[:305]
	var p progress
	p.see(samples...)
	all, _ := p.stages(samples[304])
	if state := all[3]; state.Total/1000 != 1000 || math.Abs(float64(state.Done)-300_000) > 2000 || math.Abs(state.PerSecond-1000) > 10 {
		t.Errorf("after 300 s of replay at 1,000 blocks a second, the state's bar is %+v", state)
	}
}
