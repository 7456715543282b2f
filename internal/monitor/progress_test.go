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

// catchUp is a node in outline, for runs that are too long or too odd to record.
// The tip gains a block every two seconds.
type catchUp struct {
	from, blocks float64
	blockBytes   float64
	link         func(second float64) float64 // bytes a second
	replay       float64                      // bytes a second, of final blocks
	window       float64                      // blocks; the download runs two ahead
	spreadCost   float64                      // the true one, as the spread rises from 4 to 18 in the second half
	newestFirst  float64                      // so many blocks are saved before the rest
}

const finalityLag = 900

func steady(rate float64) func(float64) float64 { return func(float64) float64 { return rate } }

// play takes a sample each second until the node is at the tip, or for a day.
func (u catchUp) play() (samples []Sample) {
	c := stages.Status{Mode: stages.Syncing}
	var disk Disk
	loneRate, cold := 1/loneSeconds, u.spreadCost > 0.1
	if cold {
		loneRate = 1 / (loneSeconds + coldLoneSeconds)
	}
	head, applied, saved, stray, last, received := u.from, u.from, u.from, 0.0, u.from, 0.0
	for second, top := 0.0, u.blocks; second < 86_400 && head < top; second++ {
		top = u.blocks + math.Floor(second/2)
		final, more := top-finalityLag, u.link(second)/u.blockBytes
		if more = min(more, top-saved-stray, head+2*u.window-saved); saved < u.blocks-u.newestFirst && stray < u.newestFirst*(1+(top-u.blocks)/finalityLag) {
			stray += more
		} else if saved += more; saved >= u.blocks-u.newestFirst {
			saved, stray = saved+stray, 0
		}
		received += more
		spread := func(height float64) float64 { return 4 + 56*math.Pow(max(height/u.blocks-0.5, 0), 2) }
		rate := u.replay / (1 + u.spreadCost*spread(head))
		if applied == last && head < final {
			last = min(saved, final, head+u.window)
		}
		if head >= final && applied == head {
			last, rate = min(saved, head+loneRate/u.blockBytes), loneRate
		}
		step := min(rate/u.blockBytes, last-applied)
		c.Applying += time.Duration(step * u.blockBytes / rate * float64(time.Second))
		if applied = min(applied+step+1e-9, last); applied == last {
			head = applied
		}
		bytes := func(height float64) uint64 { return uint64(height * u.blockBytes) }
		c.Head, c.Target.Height, c.Certified.Height = headerAt(uint64(head), epoch), uint64(top), uint64(final)
		c.Saved.Headers, c.Saved.Bodies, c.Saved.Diffs = uint64(top), uint64(saved), uint64(saved)
		c.Bytes.Replayed, c.Bytes.Bodies, c.Bytes.Diffs = bytes(applied), bytes(saved), bytes(saved)
		c.Bytes.Certified, c.Bytes.Target, c.Counters.PayloadBytesSaved = bytes(final), bytes(top), bytes(received)
		c.Window, c.FarAhead = stages.Window{Last: uint64(last), Share: (applied - head) / max(last-head, 1)}, saved >= head+2*u.window
		if u.spreadCost > 0 {
			c.Window.LiveBytes, c.Window.DiffBytes = int64(1e6*spread(head)), 1e6
			if cold {
				disk.ReadBytes += bytes(step * spread(head))
			}
			c.Window.Plan.SpreadAhead = (spread(head) + 4*spread((head+u.blocks)/2) + spread(u.blocks)) / 6
		}
		samples = append(samples, Sample{At: epoch.Add(time.Duration(second) * time.Second), Chain: c, Disk: disk})
	}
	return samples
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
		"slowing, with the state on disk": {blocks: 3_000_000, blockBytes: 76e3, link: steady(120e6), replay: 80e6, window: 30_000, spreadCost: 0.25},
		"hardly slowing, with it cached":  {blocks: 3_000_000, blockBytes: 76e3, link: steady(120e6), replay: 80e6, window: 30_000, spreadCost: 0.03},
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
	samples := catchUp{from: 5000, blocks: 5600, blockBytes: 1e6, link: steady(0.3e6), replay: 40e6, window: 500}.play()[:2*changedFor]
	var p progress
	p.see(samples...)
	if _, eta := p.stages(samples[len(samples)-1]); eta != nil || p.losing() == nil {
		t.Errorf("the forecast is %+v", p.outlook)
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
	c := stages.Status{Mode: stages.Syncing, Snapshot: true, Head: headerAt(0, epoch)}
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
	c.Bytes.Diffs, c.Bytes.Bodies, c.Bytes.Certified, c.Bytes.Target = 1e9, 1e9, 1e9, 1e9
	for second := range 900 {
		windows, now := min(second/60, 5), epoch.Add(time.Duration(second)*time.Second) // the sixth never ends
		c.Head, c.Bytes.Replayed = headerAt(uint64(windows*1000), epoch), uint64(windows*1e8)
		c.Applying = time.Duration(windows) * time.Minute
		c.ApplyingSince = epoch.Add(c.Applying)
		p.see(Sample{At: now, Chain: c})
		if got := p.outlook.all; second > 120 && second < 360 && math.Abs(got-float64(600-second)) > 2 || second > 600 && got != 0 {
			t.Fatalf("after %d s the forecast is %.0f s", second, got)
		}
	}
}

func TestBarsMeasureThisCatchUpAndMoveWithinAWindow(t *testing.T) {
	samples := catchUp{from: 8_000_000, blocks: 9_000_000, blockBytes: 76e3, link: steady(1e12), replay: 76e6, window: 600_000}.play()[:300]
	var p progress
	p.see(samples...)
	all, _ := p.stages(samples[299])
	if state := all[3]; state.Total/1000 != 1000 || math.Abs(float64(state.Done)-300_000) > 2000 || math.Abs(state.PerSecond-1000) > 10 {
		t.Errorf("after 300 s at 1,000 blocks a second, the state's bar is %+v", state)
	}
}
