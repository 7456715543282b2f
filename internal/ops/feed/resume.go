package feed

import (
	"context"
	"errors"
	"slices"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// MaxAfter bounds the blocks that a subscriber may name to resume from. It is several
// times the usual distance from the head to finality.
const MaxAfter = 4096

// resumePoint is the block after which a subscriber's events begin. It is never below the
// subscriber's final block nor on a rival of it, or the subscriber would take that back.
func (f *Feed) resumePoint(ctx context.Context, final chain.Ref, after []chain.Hash) (*chain.Header, error) {
	if len(after) > MaxAfter {
		return nil, api.ErrLimit.With("after lists at most %d blocks", MaxAfter)
	}
	status := f.chain.Status()
	at, lowest := status.Head, max(f.chain.FirstDiff()-1, final.Height)
	if len(after) > 0 {
		var err error
		at, err = f.firstCanonical(ctx, after, lowest)
		if err != nil {
			return nil, err
		}
	}
	held, err := f.holds(final)
	switch {
	case err != nil:
		return nil, err
	case held && at != nil && at.Height >= final.Height:
		return at, nil
	case status.Mode != stages.Live: // the blocks may yet come
		return nil, api.ErrNotLive.With("%s: %s", status.Mode, status.Reason)
	case !held:
		err := api.ErrPruned.With("the finalized block, %s, is not on this node's chain, which ends at %s", final, status.Head.Ref())
		err.Data.Behind = final.Height > status.Finalized.Height
		return nil, err
	}
	refusal := api.ErrPruned.With("no block in after is on this node's chain from block %d to %d", lowest, status.Head.Height)
	if lowest > final.Height && final.Height+1 >= status.PrunedBelow && slices.ContainsFunc(status.Gaps, func(gap blockstore.Span) bool { return gap.First <= lowest && gap.Last >= lowest }) {
		refusal.Message += "; it is still fetching the blocks below those"
		refusal.Data.Behind = true
	}
	return nil, refusal
}

// firstCanonical finds the first of some blocks that is on the head's chain, at or above
// a height, or returns nil. It looks for all at once, as an unknown hash costs a pass
// through the index of all history.
func (f *Feed) firstCanonical(ctx context.Context, blocks []chain.Hash, lowest uint64) (first *chain.Header, _ error) {
	err := jsonrpc.Heavy(ctx)
	if err != nil {
		return nil, err
	}
	earlier := blocks // than first
	for found, err := range f.chain.Search(blocks, lowest) {
		if err == nil {
			err = jsonrpc.Yield(ctx)
		}
		if err != nil {
			return nil, err
		}
		for _, block := range found {
			place := slices.Index(earlier, block.Hash)
			if place < 0 || block.Height < lowest {
				continue
			}
			h, err := f.chain.Header(stages.Selector{Height: &block.Height})
			if err != nil && !isMissing(err) {
				return nil, err
			}
			if err == nil && h.Hash() == block.Hash {
				first, earlier = h, earlier[:place]
			}
			err = jsonrpc.Yield(ctx)
			if err != nil {
				return nil, err
			}
		}
		if len(earlier) == 0 {
			break
		}
	}
	return first, nil
}

// holds reports whether a subscriber's final block is on the head's chain. One that is
// below this node's finality, and no longer retained, counts: no reorg can reach it.
func (f *Feed) holds(final chain.Ref) (bool, error) {
	finalized := f.chain.Status().Finalized
	there, err := f.chain.Header(stages.Selector{Height: &final.Height})
	switch {
	case err == nil:
		return there.Hash() == final.Hash, nil
	case isMissing(err):
		return final.Height < finalized.Height, nil
	}
	return false, err
}

func isMissing(err error) bool {
	return errors.Is(err, stages.ErrUnknown) || errors.Is(err, stages.ErrPruned)
}
