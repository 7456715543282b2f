package recovery_test

import (
	"errors"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/recovery"
	"github.com/tessel-network/tessel/internal/stages/stagetest"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// restart reads the progress as a start with a checkpoint does, saves it, and returns where the node begins.
func restart(t *testing.T, p *stagetest.Parts, checkpoint *chain.Header) blockstore.Run {
	t.Helper()
	progress, _, err := recovery.ReadProgress(p.Store, p.State, stagetest.Genesis.Header.Hash(), checkpoint.Ref(), blockstore.Slice{})
	if err := errors.Join(err, p.Store.Commit(&blockstore.Batch{Progress: &progress})); err != nil {
		t.Fatal(err)
	}
	return progress.Final[0]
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
