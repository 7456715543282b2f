package headers_test

import (
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/stages/stagetest"
)

func TestWhatIsMissingFollowsEveryHeaderThatArrives(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 9)
	want := func(first, last uint64) {
		t.Helper()
		if gaps := p.Headers.Missing(); len(gaps) != 1 || gaps[0].First != first || gaps[0].Last != last {
			t.Fatalf("the gaps are %+v, not %d to %d", gaps, first, last)
		}
	}
	p.Headers.Offer(blocks.Tip())
	want(1, 8)
	p.Headers.Offer(blocks[:3].Headers()...)
	want(4, 8)
	p.Headers.Offer(blocks[6:].Headers()...)
	want(4, 6)
	if kept := p.Headers.Offer(blocks.Headers()...); kept != 3 || len(p.Headers.Missing()) > 0 {
		t.Fatalf("%d headers were kept, and the gaps are %+v", kept, p.Headers.Missing())
	}
}

func TestAHeaderThatSkipsAHeightIsInvalidAndNotAFragment(t *testing.T) {
	p := stagetest.New(t, stagetest.Config{})
	p.Headers.Offer(stagetest.Grow(stagetest.Genesis, 1, func(f *chain.Fields) { f.Height = 5 }).Tip())
	if p.Headers.Rejected() != 1 || len(p.Headers.Missing()) > 0 {
		t.Fatalf("%d were rejected, and the gaps are %+v", p.Headers.Rejected(), p.Headers.Missing())
	}
}

func TestAFullTreeRefusesFarHeadersButRemembersTheBestAndTakesTheNext(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{Window: stage.WindowConfig{Headers: 12}}), stagetest.Grow(stagetest.Genesis, 1)
	var last *chain.Header
	for i := range uint64(100) {
		last = stagetest.Grow(blocks[0], 1, func(f *chain.Fields) { f.Height, f.Weight = 1e6+2*i, 1e6+2*i }).Tip()
		p.Headers.Offer(last)
	}
	if p.Tree.Len() > 13 || p.Headers.Heaviest() != last {
		t.Fatalf("the tree has %d headers, and the heaviest is %s", p.Tree.Len(), p.Headers.Heaviest().Ref())
	}
	if p.Headers.Offer(blocks.Tip()) != 1 {
		t.Fatal("there is no room for the head's child")
	}
}

// The only header that is asked for is the first above the dead branch, far from finality and the head.
func TestAHeaderThatIsAskedForAloneIsKeptBesideALongDeadBranch(t *testing.T) {
	const length = 4200
	p := stagetest.New(t, stagetest.Config{Window: stage.WindowConfig{Headers: 4096}})
	lost, live := stagetest.Grow(stagetest.Genesis, length), stagetest.Grow(stagetest.Genesis, length+50, stagetest.Heavier)
	p.Headers.Offer(lost.Headers()...)
	p.Headers.Offer(live[0].Header)
	p.Finality.Offer(stagetest.Certify(live[0]))
	p.Headers.Offer(live.Tip())
	if p.Headers.Offer(live[length+20].Header) != 0 {
		t.Fatal("a lone header that nobody asked for was kept in a crowd")
	}
	for gaps := p.Headers.Missing(); len(gaps) > 0; gaps = p.Headers.Missing() {
		height := gaps[0].Last
		if gaps[0].Rising {
			height = gaps[0].First
		}
		if p.Headers.Offer(live[height-1].Header) != 1 {
			t.Fatalf("header %d was dropped, though the gaps are %+v", height, gaps)
		}
	}
	if best := p.Tree.Best(); best.Height < length {
		t.Fatalf("nothing is missing, and the best header is %s", best.Ref())
	}
}

// The page that is in use holds every branch, so no folding makes room. The heaviest of them is withheld.
func TestATreeThatStaysOverItsLimitStillFollowsTheTipAfterAMissedBlock(t *testing.T) {
	p := stagetest.New(t, stagetest.Config{Window: stage.WindowConfig{Headers: 1024, Unfinal: 1}})
	for extra := uint64(1); p.Tree.Len() < p.Window.Limit()+stage.WindowSlack; extra++ {
		p.Headers.Offer(stagetest.Grow(stagetest.Genesis, 500, func(f *chain.Fields) { f.Weight += extra }).Headers()...)
	}
	live := stagetest.Grow(stagetest.Genesis, 2)
	p.Headers.Offer(live.Tip())
	if gaps := p.Headers.Missing(); len(gaps) != 1 || gaps[0].Tip != live[0].Header.Ref() {
		t.Fatalf("the gaps are %+v, and not the missed block", gaps)
	}
}
