package feed

import (
	"errors"
	"iter"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// skipped is a live chain that has skipped blocks 11 to 100.
type skipped struct {
	Chain
	prunedBelow uint64
}

func (c skipped) Status() stages.Status {
	head := &chain.Header{Fields: chain.Fields{Height: 150}}
	return stages.Status{Mode: stages.Live, Head: head, Finalized: head, PrunedBelow: c.prunedBelow, Gaps: blockstore.Spans{{First: max(11, c.prunedBelow), Last: 100}}}
}

func (skipped) FirstDiff() uint64                             { return 101 }
func (skipped) Header(stages.Selector) (*chain.Header, error) { return nil, stages.ErrPruned }

func (skipped) Search([]chain.Hash, uint64) iter.Seq2[[]chain.Ref, error] {
	return func(func([]chain.Ref, error) bool) {}
}

func TestASubscriberIsToldToWaitForSkippedBlocksOnlyIfTheyWillBeFetched(t *testing.T) {
	for prunedBelow, want := range map[uint64]bool{0: true, 11: true, 12: false} {
		_, err := New(skipped{prunedBelow: prunedBelow}).resumePoint(t.Context(), chain.Ref{Height: 10}, []chain.Hash{{1}})
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Data.Behind != want {
			t.Errorf("with blocks pruned below %d: %+v", prunedBelow, refusal)
		}
	}
}
