package view_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/stagetest"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

var keys = [][]byte{stagetest.Key}

func TestStateIsAnsweredFromTheFinalizedBlockToThePublishedHead(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 5)
	p.Apply(blocks[:4]...)
	p.Finalize(blocks[1])
	v := p.Publish(view.Live)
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
	v := p.Publish(view.Syncing)
	_, stateErr := v.State(view.Selector{}, keys, false)
	_, blockErr := v.Block(view.Selector{})
	if !errors.Is(stateErr, view.ErrNotLive) || blockErr != nil {
		t.Fatalf("state: %v; block: %v", stateErr, blockErr)
	}
}

func TestABlockThatAReorgRemovedIsFoundByHashButOneThatNeverLedIsNot(t *testing.T) {
	p, removed := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 1)
	p.Apply(removed...)
	p.Publish(view.Live)
	winner := stagetest.Grow(stagetest.Genesis, 2, stagetest.Heavier)
	loser := stagetest.Grow(winner[0], 1)
	p.Apply(slices.Concat(winner, loser)...)
	v := p.Publish(view.Live)
	for hash, want := range map[chain.Hash]error{removed.Tip().Hash(): nil, loser.Tip().Hash(): view.ErrUnknown} {
		if _, err := v.Block(view.Selector{Hash: &hash}); !errors.Is(err, want) {
			t.Errorf("block %s: %v, not %v", hash.Short(), err, want)
		}
	}
}

type withoutDiffs struct{ storage.Store }

func (withoutDiffs) Diff(chain.Ref) (*chain.Diff, error) { return nil, blockstore.ErrDamaged }

func TestARemovedBlockThatCannotBeReadIsDamageUntilFinalityHasDiscardedIt(t *testing.T) {
	p := stagetest.New(t, stagetest.Config{Store: func(s storage.Store) storage.Store { return withoutDiffs{s} }})
	removed, winner := stagetest.Grow(stagetest.Genesis, 1), stagetest.Grow(stagetest.Genesis, 1, stagetest.Heavier)
	p.Apply(removed...)
	p.Publish(view.Live)
	p.Apply(winner...)
	hash := removed.Tip().Hash()
	_, err := p.Publish(view.Live).Block(view.Selector{Hash: &hash})
	if !errors.Is(err, view.ErrUnknown) || !strings.Contains(err.Error(), "damaged") || p.View.TakeDamage() == nil {
		t.Fatal("the damage is not reported:", err)
	}
	p.Finality.Offer(stagetest.Certify(winner[0]))
	p.Pass(time.Second)
	if _, err = p.Publish(view.Live).Block(view.Selector{Hash: &hash}); !errors.Is(err, view.ErrPruned) {
		t.Fatal("once its rival is final:", err)
	}
}
