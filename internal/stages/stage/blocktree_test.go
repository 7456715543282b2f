package stage_test

import (
	"slices"
	"testing"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/forkchoice"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/stages/stagetest"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// heard collects the moves of the head.
func heard(p *stagetest.Parts) *[]stage.HeadChange {
	changes := new([]stage.HeadChange)
	p.Loop.Listen(stage.Listener{Head: func(c stage.HeadChange) { *changes = append(*changes, c) }})
	return changes
}

// follow saves some blocks, and moves the head to the last as if they had been applied.
func follow(p *stagetest.Parts, blocks stagetest.Chain) bool {
	p.Offer(blocks...)
	p.Head.SetApplied(p.Tree.Get(blocks.Tip().Ref()))
	moved := p.Head.Follow()
	p.Offer()
	return moved
}

func TestTheHeadWaitsUntilItsBlocksAreSaved(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 2)
	p.Stuck[machine.Save] = true
	if follow(p, blocks) || p.Head.Height() != 0 {
		t.Fatal("the head has moved to an unsaved block")
	}
	p.Stuck[machine.Save] = false
	if !follow(p, blocks) || p.Head.Height() != 2 {
		t.Fatal("the head has not moved to a saved block")
	}
}

func TestAReorgNamesBothBranchesAndLeavesTheReadersListAlone(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 3)
	rival := stagetest.Grow(blocks[0], 2, stagetest.Heavier)
	follow(p, blocks)
	shared, changes := p.Head.Recent(), heard(p)
	follow(p, rival)
	if len(*changes) != 1 || !slices.Equal((*changes)[0].Removed, blocks[1:].Headers()) || !slices.Equal((*changes)[0].Added, rival.Headers()) {
		t.Fatalf("listeners heard %+v", *changes)
	}
	if !slices.Equal(shared[1:], blocks.Headers()) {
		t.Fatal("the reorg has overwritten a list that readers hold")
	}
}

func TestListenersHearNothingOfARebuildButOneMoveAtItsEnd(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 4)
	follow(p, blocks[:3])
	changes := heard(p)
	p.Head.LoseState()
	p.Head.ResumeAt(p.Tree.Root())
	follow(p, blocks[:2])
	follow(p, blocks)
	if len(*changes) != 1 || len((*changes)[0].Removed) > 0 || !slices.Equal((*changes)[0].Added, blocks[3:].Headers()) {
		t.Fatalf("listeners heard %+v", *changes)
	}
}

func TestAPartThatIsDiscardedWhileItIsBeingSavedDoesNotCountAsSaved(t *testing.T) {
	var notes stage.Notes
	notes.Hold(blockstore.Whole)
	notes.Discard()
	notes.MarkSaved(blockstore.Whole)
	if notes.Saved() != 0 {
		t.Fatalf("parts %b are saved", notes.Saved())
	}
}

// The former head is block 4, and the root jumps to a block of a chain that forks after block 2, or does not.
func TestAMoveIsListedOnlyIfTheRootIsKnownToFollowTheBlocksThatAreKept(t *testing.T) {
	blocks := stagetest.Grow(stagetest.Genesis, 8)
	rival := slices.Concat(blocks[:2], stagetest.Grow(blocks[1], 6, stagetest.Heavier))
	for _, c := range []struct {
		name        string
		final, root int
		chain       stagetest.Chain
		listed      bool
	}{
		{"the root is a rival of the head", 0, 4, rival, false},
		{"the root is the child of a rival", 2, 5, rival, false},
		{"the root is the head's child", 0, 5, blocks, true},
		{"the head was final", 4, 8, blocks, true},
		{"the head was not final", 3, 8, blocks, false},
	} {
		p := stagetest.New(t, stagetest.Config{})
		follow(p, blocks[:4])
		p.Head.Finalize(uint64(c.final))
		changes := heard(p)
		p.Head.LoseState()
		p.Head.FinishImport(c.chain[c.root-1].Header)
		p.Head.EndRebuild(uint64(c.root))
		p.Offer()
		if len(*changes) != 1 || (*changes)[0].Unlisted == c.listed {
			t.Errorf("%s: listeners heard %+v", c.name, *changes)
		}
	}
}

func TestAReorgIsNotListedWithOnlySomeOfTheBlocksThatItAdds(t *testing.T) {
	blocks := stagetest.Grow(stagetest.Genesis, 3)
	rival := stagetest.Grow(stagetest.Genesis, 1030, stagetest.Heavier)
	for _, rebuilding := range []bool{false, true} {
		p := stagetest.New(t, stagetest.Config{})
		follow(p, blocks)
		changes := heard(p)
		if rebuilding {
			p.Head.LoseState()
			p.Head.ResumeAt(p.Tree.Root())
		}
		p.Offer(rival...)
		tip := p.Tree.Get(rival.Tip().Ref())
		p.Head.SetApplied(tip)
		p.Tree.Fold(600, forkchoice.Folding[stage.Notes]{Best: tip.Header, Keep: func(*stage.Node) bool { return false }})
		p.Head.Follow()
		p.Offer()
		if len(*changes) != 1 || (!(*changes)[0].Unlisted && len((*changes)[0].Added) != len(rival)) {
			t.Errorf("rebuilding %v: listeners heard %+v", rebuilding, *changes)
		}
	}
}
