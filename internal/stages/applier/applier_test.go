package applier_test

import (
	"slices"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/stagetest"
)

func wantHead(t *testing.T, p *stagetest.Parts, h *chain.Header) {
	t.Helper()
	if p.Head.Node().Ref() != h.Ref() || p.State.Head() != h.Ref() {
		t.Fatalf("the head is %s and the state is at %s, not %s", p.Head.Node().Ref(), p.State.Head(), h.Ref())
	}
}

func wrongRootAt(height uint64) func(*chain.Fields) {
	return func(f *chain.Fields) {
		if f.Height == height {
			f.StateRoot[0]++
		}
	}
}

func TestABlockIsAppliedWhileItIsBeingSaved(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 1)
	p.Stuck[machine.Save] = true
	p.Apply(blocks...)
	if p.Head.Applied().Height != 1 || p.Head.Height() != 0 {
		t.Fatalf("block %d is applied, and the head is %d", p.Head.Applied().Height, p.Head.Height())
	}
	p.Stuck[machine.Save] = false
	p.Apply()
	wantHead(t, p, blocks.Tip())
}

func TestAWrongRootThatTheNextBlockHealsIsRefused(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 20, wrongRootAt(12))
	p.Apply(blocks...)
	wantHead(t, p, blocks[10].Header)
}

func TestTheHeadLeavesItsChainOnlyForAValidBranch(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 4)
	p.Apply(blocks...)
	p.Apply(stagetest.Grow(blocks[0], 3, stagetest.Heavier, wrongRootAt(3))...)
	wantHead(t, p, blocks.Tip())
	valid := stagetest.Grow(blocks[0], 3, stagetest.Heavier)
	p.Apply(valid...)
	wantHead(t, p, valid.Tip())
}

func TestTheStateUnwindsFromABranchThatFinalityRulesOut(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 2)
	p.Apply(slices.Concat(blocks[:1], stagetest.Grow(blocks[0], 3, stagetest.Heavier))...)
	p.Finalize(blocks[1])
	wantHead(t, p, blocks[0].Header)
}
