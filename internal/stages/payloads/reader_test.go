package payloads_test

import (
	"slices"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/stagetest"
	"github.com/tessel-network/tessel/wire"
)

func TestHeadersComeFromDiskAndMemoryAlongTheBranchThatIsNamed(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 9)
	lighter := stagetest.Grow(blocks[4], 1, stagetest.Heavier)
	p.Apply(slices.Concat(blocks, lighter)...)
	p.Finalize(blocks[3])
	var got []*chain.Header
	p.Reader.ReadHeaders(lighter.Tip().Ref(), 2, 100, func(headers []*chain.Header) { got = headers })
	p.Pass(0)
	same := func(a, b *chain.Header) bool { return a.Hash() == b.Hash() }
	if !slices.EqualFunc(got, slices.Concat(blocks[1:5], lighter).Headers(), same) {
		t.Fatalf("%d headers came, or the wrong ones", len(got))
	}
}

func TestAnAnswerEndsAtABlockThatIsNotHeldOrDoesNotFit(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 5)
	p.Headers.Offer(blocks.Headers()...)
	p.Offer(slices.Concat(blocks[:3], blocks[4:])...)
	var wants []wire.Want
	for _, b := range blocks {
		wants = append(wants, wire.Want{Block: b.Header.Ref(), Body: true, Diff: true})
	}
	for maxBytes, want := range map[int]int{1 << 20: 3, 1: 1} {
		got := 0
		p.Reader.ReadPayloads(wants, maxBytes, func(bodies []*chain.Body, _ []*chain.Diff) { got = len(bodies) })
		p.Pass(0)
		if got != want {
			t.Errorf("with room for %d bytes, %d blocks came and not %d", maxBytes, got, want)
		}
	}
}
