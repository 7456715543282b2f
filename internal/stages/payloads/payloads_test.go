package payloads_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/payloads"
	"github.com/tessel-network/tessel/internal/stages/stagetest"
)

func missing(p *stagetest.Parts) []payloads.Need { return slices.Collect(p.Payloads.Missing()) }

func TestBytesThatMissTheirHashAreRefusedAndStayMissing(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 2)
	h := blocks[0].Header
	p.Headers.Offer(h)
	_, kept, err := p.Payloads.Offer(h, blocks[0].Body, blocks[1].Diff)
	if kept || !errors.Is(err, chain.ErrMismatch) || !slices.Equal(missing(p), []payloads.Need{{Header: h, Body: true, Diff: true}}) {
		t.Fatalf("kept: %v; error: %v; missing: %+v", kept, err, missing(p))
	}
}

func TestAPartIsNoLongerMissingOnceItIsQueuedToBeSaved(t *testing.T) {
	p, b := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 1)[0]
	p.Stuck[machine.Save] = true
	p.Offer(&chain.Block{Header: b.Header, Body: b.Body})
	if !slices.Equal(missing(p), []payloads.Need{{Header: b.Header, Diff: true}}) {
		t.Fatalf("missing: %+v", missing(p))
	}
	if _, kept, _ := p.Payloads.Offer(b.Header, b.Body, nil); kept {
		t.Fatal("the body is kept twice")
	}
}

func TestALighterChainIsWantedOnlyOnceTheBestHasStalled(t *testing.T) {
	p := stagetest.New(t, stagetest.Config{})
	best := stagetest.Grow(stagetest.Genesis, 1, stagetest.Heavier).Tip()
	p.Headers.Offer(best, stagetest.Grow(stagetest.Genesis, 1).Tip())
	p.Payloads.WatchStall()
	p.Pass(time.Second)
	if needs := missing(p); len(needs) != 1 || needs[0].Header != best {
		t.Fatalf("at first, missing: %+v", needs)
	}
	p.Pass(2 * time.Second)
	if len(missing(p)) != 2 {
		t.Fatalf("later, missing: %+v", missing(p))
	}
}

type noBlock struct{ height uint64 }

func (r noBlock) Check(b *chain.Block) error {
	if b.Header.Height == r.height {
		return errors.New("not at this height")
	}
	return nil
}

func TestABlockFarAheadIsHeldToTheEmbeddersRuleWhenItArrives(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{Rule: noBlock{8}}), stagetest.Grow(stagetest.Genesis, 9)
	p.Offer(blocks...)
	if best := p.Tree.Best().Height; best != 7 {
		t.Fatalf("the best chain ends at %d", best)
	}
}
