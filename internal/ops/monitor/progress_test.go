package monitor

import (
	"math"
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

// catchUp is a node that downloads and applies at steady rates, in bytes a second,
// while a block of blockBytes is signed every 2 s.
type catchUp struct {
	from, to    float64
	link, state float64
	ahead       float64 // the blocks that the download may be ahead by, if that is limited
}

const blockBytes = 1e5

// play returns a sample for each second until the node is at the tip, or an hour has passed.
func (u catchUp) play() (samples []Sample) {
	saved, applied, busy := u.from, u.from, 0.0
	for second := 0.0; second < 3600 && applied < u.to+second/2-1; second++ {
		tip, limit := u.to+second/2, math.Inf(1)
		if u.ahead > 0 {
			limit = applied + u.ahead
		}
		saved = min(saved+u.link/blockBytes, tip, limit)
		step := min(u.state/blockBytes, saved-applied)
		applied += step
		busy += step * blockBytes / u.state

		c := stages.Status{Mode: stages.Syncing, Head: headerAt(uint64(applied), epoch), FarAhead: saved == limit}
		c.Target.Height, c.Saved.Headers, c.Bytes.Target = uint64(tip), uint64(tip), uint64(tip)*blockBytes
		c.Saved.Bodies, c.Bytes.Bodies = uint64(saved), uint64(saved*blockBytes)
		c.Saved.Diffs, c.Bytes.Diffs = c.Saved.Bodies, c.Bytes.Bodies
		c.Counters.PayloadBytesSaved = uint64((saved - u.from) * blockBytes)
		c.Bytes.Replayed, c.Applying = uint64(applied*blockBytes), time.Duration(busy*float64(time.Second))
		samples = append(samples, Sample{At: epoch.Add(time.Duration(second) * time.Second), Chain: c})
	}
	return samples
}

func follow(samples []Sample) *progress {
	p := new(progress)
	for _, s := range samples {
		p.follow(s)
	}
	return p
}

func wantTimeLeft(t *testing.T, samples []Sample, now int) {
	t.Helper()
	want := float64(len(samples) - now)
	_, eta := follow(samples[:now+1]).stages(samples[now])
	if eta == nil {
		t.Fatalf("with %.0f s left, no time is named", want)
	}
	if got := float64(*eta) / 1000; math.Abs(got-want) > want/10 {
		t.Errorf("with %.0f s left, the estimate is %.0f s", want, got)
	}
}

func TestTheTimeLeftFollowsTheSlowestStageAndTheMovingTip(t *testing.T) {
	for name, u := range map[string]catchUp{
		"the link":                 {to: 90_000, link: 12e6, state: 80e6},
		"the state":                {to: 90_000, link: 120e6, state: 10e6},
		"with the download held":   {to: 90_000, link: 120e6, state: 10e6, ahead: 5000},
		"twice as fast as the tip": {from: 5000, to: 5600, link: 1e5, state: 40e6},
	} {
		t.Run(name, func(t *testing.T) {
			samples := u.play()
			wantTimeLeft(t, samples, len(samples)/4)
		})
	}
}

func TestBlocksThatArriveOutOfOrderCountAsDownloaded(t *testing.T) {
	samples := catchUp{to: 90_000, link: 12e6, state: 80e6}.play()
	for i := range samples[:300] { // the first block has yet to come
		c := &samples[i].Chain
		c.Head, c.Saved.Diffs, c.Bytes.Diffs, c.Bytes.Replayed, c.Applying = headerAt(0, epoch), 0, 0, 0, 0
	}
	wantTimeLeft(t, samples, 299)
}

func TestNewsOfAHigherTipIsNotTakenForItsPace(t *testing.T) {
	samples := catchUp{to: 90_000, link: 12e6, state: 80e6}.play()
	for i := range samples[:30] { // its first peers are themselves behind
		samples[i].Chain.Target.Height, samples[i].Chain.Bytes.Target = 20_000, 20_000*blockBytes
	}
	wantTimeLeft(t, samples, 40)
}

func TestASnapshotIsEstimatedByItsShare(t *testing.T) {
	var samples []Sample
	for second := range 1000 {
		c := stages.Status{Mode: stages.Syncing, Head: headerAt(0, epoch), Snapshot: true, SnapshotShare: float64(second) / 1000}
		samples = append(samples, Sample{At: epoch.Add(time.Duration(second) * time.Second), Chain: c})
	}
	wantTimeLeft(t, samples, 250)
}

func TestOnlyANodeThatIsSlowerThanTheTipSaysSoAndItNamesNoTime(t *testing.T) {
	for _, u := range []catchUp{
		{to: 5000, link: 3e4, state: 40e6},
		{to: 5000, link: 40e6, state: 3e4},
		{to: 5000, link: 40e6, state: 3e4, ahead: 100},
		{to: 5000, link: 40e6, state: 1e5},
		{to: 5000, link: 40e6, state: 1e5, ahead: 100},
	} {
		samples := u.play()[:600]
		p := follow(samples)
		_, eta := p.stages(samples[599])
		slow := p.losing()
		losing := slow != nil
		want := min(u.link, u.state) < blockBytes/2
		if losing != want || (eta == nil) != want || (losing && slow.applying != (u.state < u.link)) {
			t.Errorf("%+v: losing is %t, %+v, and the estimate %+v", u, losing, slow, p.left())
		}
	}
}

func TestAStalledSyncNamesNoTime(t *testing.T) {
	samples := catchUp{to: 90_000, link: 12e6, state: 80e6}.play()[:50]
	stalled := samples[49]
	stalled.At = stalled.At.Add(stalledAfter + time.Second)
	if all, eta := follow(slices.Concat(samples, []Sample{stalled})).stages(stalled); eta != nil || all[1].PerSecond != 0 {
		t.Errorf("still promising %+v", all)
	}
}

func TestANodeAtTheTipHasNothingLeft(t *testing.T) {
	s := Sample{At: epoch, Chain: stages.Status{Mode: stages.Live, Head: headerAt(7, epoch), Target: chain.Ref{Height: 7}}}
	p := follow([]Sample{s})
	if _, eta := p.stages(s); eta != nil || p.losing() != nil {
		t.Errorf("the estimate is %+v", p.left())
	}
}

func TestBarsMeasureThisCatchUpAndMoveWithinAWindow(t *testing.T) {
	samples := catchUp{from: 8_000_000, to: 9_000_000, link: 1e12, state: 1000 * blockBytes}.play()[:301]
	for i := range samples { // all of it is one window
		c := &samples[i].Chain
		c.Window = stages.Window{Last: 9_000_000, Share: float64(c.Head.Height-8_000_000) / 1e6}
		c.Head = headerAt(8_000_000, epoch)
	}
	all, _ := follow(samples).stages(samples[300])
	if state := all[3]; state.Total/1000 != 1000 || math.Abs(float64(state.Done)-300_000) > 2000 || math.Abs(state.PerSecond-1000) > 10 {
		t.Errorf("after 300 s of replay at 1,000 blocks a second, the state's bar is %+v", state)
	}
}
