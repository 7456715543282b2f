package stage_test

import (
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/stages/stagetest"
)

func TestTheDownloadStopsAtTheWindowUntilTheHeadMoves(t *testing.T) {
	blocks := stagetest.Grow(stagetest.Genesis, 9)
	p := stagetest.New(t, stagetest.Config{Window: stage.WindowConfig{Bytes: 4 * blocks.Tip().PayloadBytes()}})
	p.Headers.Offer(blocks.Headers()...)
	p.Offer(blocks[:3]...)
	if p.Window.Exhausted() {
		t.Fatal("there is no room for the fourth block")
	}
	p.Offer(blocks[3])
	if !p.Window.Exhausted() {
		t.Fatal("there is room for the fifth block")
	}
	p.Apply()
	if p.Window.Exhausted() {
		t.Fatal("the window has not moved with the head")
	}
}

func TestARivalIsWithinTheWindowUntilItBeatsTheHead(t *testing.T) {
	p := stagetest.New(t, stagetest.Config{})
	p.Apply(stagetest.Grow(stagetest.Genesis, 1, func(f *chain.Fields) { f.Weight += 10 })...)
	rival := stagetest.Grow(stagetest.Genesis, 7, stagetest.Heavier)
	p.Headers.Offer(rival.Headers()...)
	if !p.Window.Contains(p.Node(rival[5]), 1) || p.Window.Contains(p.Node(rival[6]), 1) {
		t.Fatal("a window of one byte must end with the first block that beats the head")
	}
}
