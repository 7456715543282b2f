package finality_test

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/stages/finality"
	"github.com/tessel-network/tessel/internal/stages/stagetest"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

// restart reads the progress as a start with a checkpoint does, saves it, and returns where the node begins.
func restart(t *testing.T, p *stagetest.Parts, checkpoint *chain.Header) blockstore.Run {
	t.Helper()
	plan, err := finality.Inspect(p.Store, p.State, finality.Config{Genesis: refchain.NewNetwork(1).Genesis, Checkpoint: checkpoint.Ref(), Log: slog.New(slog.DiscardHandler)})
	if err == nil {
		err = plan.Apply()
	}
	if err != nil {
		t.Fatal(err)
	}
	return p.Store.Progress().Final[0]
}

func TestAMistypedCheckpointCanBeReplacedWhileNothingIsBuiltOnIt(t *testing.T) {
	p := stagetest.New(t, stagetest.Config{})
	for _, checkpoint := range []*chain.Header{stagetest.Grow(stagetest.Genesis, 9, stagetest.Heavier).Tip(), stagetest.Grow(stagetest.Genesis, 5).Tip()} {
		if first := restart(t, p, checkpoint); first.Hash != checkpoint.Hash() {
			t.Fatalf("the node begins at %+v, not at %s", first, checkpoint.Ref())
		}
	}
}

func TestACheckpointDoesNotMakeANodeForgetBlocksThatItsStateHasYetToShow(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 9)
	p.Offer(blocks[:2]...)
	if first := restart(t, p, blocks.Tip()); first.First != 0 {
		t.Fatalf("the node begins at %+v", first)
	}
}

func TestAMovedChainsUnfinishedSnapshotKeepsItsCheckpointWithoutTheFlag(t *testing.T) {
	p, moved := stagetest.New(t, stagetest.Config{}), refchain.NewNetwork(1).Genesis
	moved.Block0.Height = 100
	checkpoint := chain.Ref{Height: 150, Hash: chain.Hash{1}}
	chunk, err := statedb.Verify(&proof.Chunk{Height: checkpoint.Height}, chain.Hash{})
	for _, given := range []chain.Ref{checkpoint, {}} {
		plan, failure := finality.Inspect(p.Store, p.State, finality.Config{Genesis: moved, Checkpoint: given, Log: slog.New(slog.DiscardHandler)})
		if err := errors.Join(err, failure); err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(plan.Apply(), p.State.Import(chunk)); err != nil || plan.Checkpoint != checkpoint {
			t.Fatalf("given %s, it starts under %s: %v", given, plan.Checkpoint, err)
		}
	}
}
