package liveness_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/liveness"
	"github.com/tessel-network/tessel/internal/stages/stagetest"
	"github.com/tessel-network/tessel/internal/stages/view"
)

func start(t *testing.T, allowStale bool) *stagetest.Parts {
	return stagetest.New(t, stagetest.Config{Liveness: liveness.Config{MaxHeadAge: time.Minute, AllowStaleStart: allowStale}})
}

func decide(p *stagetest.Parts) (view.Mode, string) {
	picture := view.Picture{HasState: true}
	p.Liveness.Report(&picture)
	return picture.Mode, picture.Reason
}

func want(t *testing.T, p *stagetest.Parts, mode view.Mode) {
	t.Helper()
	if got, why := decide(p); got != mode {
		t.Fatalf("the node is %s (%s), not %s", got, why, mode)
	}
}

func TestANodeGoesLiveAtAProvedHeadAndStaysLiveWhenThatGrowsOld(t *testing.T) {
	p := start(t, false)
	old := stagetest.Grow(stagetest.Genesis, 1, func(f *chain.Fields) { f.TimeMs = uint64(stagetest.Start.UnixMilli()) - 1 })
	p.Apply(old...)
	want(t, p, view.Syncing)
	next := stagetest.Grow(old[0], 1)
	p.Apply(next...)
	want(t, p, view.Syncing)
	p.Liveness.Proved(liveness.Proof{Header: next.Tip(), Drawn: p.Now()})
	want(t, p, view.Live)
	p.Pass(time.Hour)
	want(t, p, view.Live)
}

func TestOnlyAChainThatIsFarAheadInBlocksOrInTimeCausesARefusal(t *testing.T) {
	for _, c := range []struct {
		blocks   int
		interval time.Duration
		mode     view.Mode
	}{
		{3, time.Minute, view.Live},
		{7, time.Second, view.Live},
		{8, time.Second, view.Syncing},
		{64, time.Millisecond, view.Live},
		{65, time.Millisecond, view.Syncing},
	} {
		p, head := start(t, true), stagetest.Grow(stagetest.Genesis, 1)
		p.Apply(head...)
		paced := func(f *chain.Fields) { f.TimeMs = head.Tip().TimeMs + (f.Height-1)*uint64(c.interval.Milliseconds()) }
		p.Headers.Offer(stagetest.Grow(head[0], c.blocks, paced).Headers()...)
		if mode, _ := decide(p); mode != c.mode {
			t.Errorf("%d blocks behind, at one in %v, the node is %s", c.blocks, c.interval, mode)
		}
	}
}

func TestARefusalLapsesTenSecondsAfterTheLastDataWhateverHeadersCome(t *testing.T) {
	p, blocks := start(t, true), stagetest.Grow(stagetest.Genesis, 100)
	p.Headers.Offer(blocks[:80].Headers()...)
	want(t, p, view.Syncing)
	p.Pass(9 * time.Second)
	p.Liveness.DataArrived(p.Node(blocks[1]))
	p.Pass(9 * time.Second)
	p.Headers.Offer(blocks.Headers()...)
	want(t, p, view.Syncing)
	p.Pass(time.Second)
	want(t, p, view.Live)
}

// refusalWhile is for how long a node refuses for a far chain, while in each second its downlink is several times said to have held it up.
func refusalWhile(t *testing.T, reports int, heldUp func(second int) time.Duration) (refused time.Duration) {
	p := start(t, true)
	p.Headers.Offer(stagetest.Grow(stagetest.Genesis, 100).Headers()...)
	want(t, p, view.Syncing)
	for second := range 600 {
		p.Pass(time.Second)
		for range reports {
			p.Liveness.HeldUp(p.Now().Add(-time.Second), heldUp(second))
		}
		if mode, _ := decide(p); mode != view.Live {
			refused += time.Second
		}
	}
	return refused + time.Second
}

func TestAThinDownlinkProlongsARefusalOnlyWhileItIsFullAndForABoundedTime(t *testing.T) {
	during := func(from, to int, heldUp time.Duration) func(int) time.Duration {
		return func(second int) time.Duration {
			if second < from || second >= to {
				return 0
			}
			return heldUp
		}
	}
	for _, c := range []struct {
		name    string
		reports int
		heldUp  func(second int) time.Duration
		seconds time.Duration
	}{
		{"a minute of a thin link", 1, during(0, 60, time.Second), 70},
		{"shared by four peers", 4, during(0, 60, time.Second/4), 70},
		{"junk without end", 1, during(0, 600, time.Hour), 190},
		{"one burst from many peers", 50, during(8, 9, time.Hour), 11},
		{"a drip", 1, during(0, 600, 20*time.Millisecond), 11},
		{"bytes after it has lapsed", 1, during(10, 600, time.Hour), 10},
	} {
		if got := refusalWhile(t, c.reports, c.heldUp); got != c.seconds*time.Second {
			t.Errorf("with %s it refused for %v, not %d s", c.name, got, c.seconds)
		}
	}
}

func TestANodeWhoseHeadFinalityRulesOutIsUnwinding(t *testing.T) {
	p := start(t, true)
	p.Apply(stagetest.Grow(stagetest.Genesis, 2, stagetest.Heavier)...)
	p.Finality.Offer(stagetest.Certify(stagetest.Grow(stagetest.Genesis, 1)[0]))
	want(t, p, view.Unwinding)
}

func TestAStaleStartWaitsUntilTheBlocksThatAreHeldHaveBeenApplied(t *testing.T) {
	p := start(t, true)
	p.Offer(stagetest.Grow(stagetest.Genesis, 2)...)
	want(t, p, view.Syncing)
	p.Apply()
	want(t, p, view.Live)
}

func TestAFormerHeadStaysRefutedWhenALaterTipIsToo(t *testing.T) {
	p := start(t, true)
	former, later := stagetest.Grow(stagetest.Genesis, 9, stagetest.Heavier), stagetest.Grow(stagetest.Genesis, 1)
	progress := p.Saver.Durable()
	progress.HighWater.Head = former.Tip()
	p.Saver.Commit(progress, func() {})
	p.Pass(0)
	m := liveness.New(&p.Shared, p.Finality, p.Headers, liveness.Config{})
	p.Apply(later...)
	p.Headers.Offer(former.Headers()...)
	p.Tree.Kill(p.Node(former[0]))
	m.Step()
	p.Tree.Kill(p.Node(later[0]))
	m.Step()
	if best := m.BestKnown(later.Tip()); best != later.Tip() {
		t.Fatalf("it waits for %s", best.Ref())
	}
}
