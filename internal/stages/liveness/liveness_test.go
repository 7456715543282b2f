package liveness_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/liveness"
	"github.com/tessel-network/tessel/internal/stages/stagetest"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/util/testmark"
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

// refusalWhile is for how long a node refuses for a far chain while each second brings some bytes of a block, from some peers.
func refusalWhile(t *testing.T, ofThatChain, linkIsFull bool, peers int, bytes func(second int) int) (refused time.Duration) {
	p, far, near := start(t, true), stagetest.Grow(stagetest.Genesis, 100, stagetest.Heavier), stagetest.Grow(stagetest.Genesis, 1)
	p.Headers.Offer(append(far.Headers(), near.Tip())...)
	h := near.Tip()
	if ofThatChain {
		h = far.Headers()[0]
	}
	want(t, p, view.Syncing)
	for second := range 600 {
		p.Pass(time.Second)
		for range peers {
			p.Liveness.DataArriving(h, bytes(second), p.Now().Add(-time.Second), linkIsFull)
		}
		if mode, _ := decide(p); mode != view.Live {
			refused += time.Second
		}
	}
	return refused + time.Second
}

func TestBytesOfABlockProlongARefusalOnlyWhileTheyComeAndForABoundedTime(t *testing.T) {
	during := func(from, to, bytes int) func(int) int {
		return func(second int) int {
			if second < from || second >= to {
				return 0
			}
			return bytes
		}
	}
	for _, c := range []struct {
		name        string
		ofThatChain bool
		linkIsFull  bool
		peers       int
		bytes       func(second int) int
		seconds     time.Duration
	}{
		{"a minute of a thin link", true, false, 1, during(0, 60, 1<<10), 70},
		{"shared by four peers", true, false, 4, during(0, 60, 256), 70},
		{"junk without end", true, false, 1, during(0, 600, 1<<20), 190},
		{"one burst from many peers", true, false, 50, during(8, 9, 1<<20), 11},
		{"a drip", true, false, 1, during(0, 600, 20), 11},
		{"bytes after it has lapsed", true, false, 1, during(10, 600, 1<<20), 10},
		{"bytes of another chain", false, false, 1, during(0, 600, 1<<20), 10},
		{"a link that those keep full", false, true, 1, during(0, 60, 64<<10), 70},
	} {
		if got := refusalWhile(t, c.ofThatChain, c.linkIsFull, c.peers, c.bytes); got != c.seconds*time.Second {
			t.Errorf("with %s it refused for %v, not %d s", c.name, got, c.seconds)
		}
	}
}

func TestJunkOnALinkThatHasRoomDoesNotProlongARefusal(t *testing.T) {
	testmark.KnownBug(t, "B5608")
	if refused := refusalWhile(t, true, false, 1, func(int) int { return 1 << 10 }); refused > liveness.DataTimeout+time.Second {
		t.Errorf("it refused for %v, though no block came", refused)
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
