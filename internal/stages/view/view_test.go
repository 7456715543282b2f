package view_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/liveness"
	"github.com/tessel-network/tessel/internal/stages/stagetest"
	"github.com/tessel-network/tessel/internal/stages/view"
)

var keys = [][]byte{stagetest.Key}

func TestStateIsAnsweredFromTheFinalizedBlockToThePublishedHead(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 5)
	p.Apply(blocks[:4]...)
	p.Finalize(blocks[1])
	v := p.Publish(liveness.Live)
	p.Apply(blocks[4])
	for height, want := range map[uint64]error{1: view.ErrPruned, 2: nil, 4: nil, 5: view.ErrUnknown} {
		answer, err := v.State(view.Selector{Height: &height}, keys, false)
		if !errors.Is(err, want) || (err == nil && !bytes.Equal(answer.Values[0], stagetest.ValueAt(height))) {
			t.Errorf("at height %d: %q, %v", height, answer.Values, err)
		}
	}
}

func TestANodeThatIsNotLiveRefusesStateButGivesBlocks(t *testing.T) {
	p := stagetest.New(t, stagetest.Config{})
	p.Apply(stagetest.Grow(stagetest.Genesis, 1)...)
	v := p.Publish(liveness.Syncing)
	_, stateErr := v.State(view.Selector{}, keys, false)
	_, blockErr := v.Block(view.Selector{})
	if !errors.Is(stateErr, view.ErrNotLive) || blockErr != nil {
		t.Fatalf("state: %v; block: %v", stateErr, blockErr)
	}
}

func TestABlockThatAReorgRemovedIsFoundByHashButOneThatNeverLedIsNot(t *testing.T) {
	p, removed := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 1)
	p.Apply(removed...)
	p.Publish(liveness.Live)
	winner := stagetest.Grow(stagetest.Genesis, 2, stagetest.Heavier)
	loser := stagetest.Grow(winner[0], 1)
	p.Apply(slices.Concat(winner, loser)...)
	v := p.Publish(liveness.Live)
	for hash, want := range map[chain.Hash]error{removed.Tip().Hash(): nil, loser.Tip().Hash(): view.ErrUnknown} {
		if _, err := v.Block(view.Selector{Hash: &hash}); !errors.Is(err, want) {
			t.Errorf("block %s: %v, not %v", hash.Short(), err, want)
		}
	}
}
