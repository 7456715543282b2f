package sequencer

import (
	"context"
	"errors"
	"fmt"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// route is the chain that Open brings the state to: the node's up to a height, and then the
// journal's. The journal also stands in for the headers and blocks that the node has not kept.
type route struct {
	node      Node
	journal   *journal.Journal
	genesis   *chain.Genesis
	shared    uint64           // the last height that is the node's
	unadopted []journal.Signed // the blocks above it
	// ancestors are of a header that the node has, by height.
	ancestors map[uint64]step
}

// step is a block of a route. Its header is nil if it is known only as the next one's parent.
type step struct {
	ref    chain.Ref
	header *chain.Header
}

func (r *route) end() uint64 { return r.shared + uint64(len(r.unadopted)) }

func (r *route) at(ctx context.Context, height uint64) (step, error) {
	if height > r.shared {
		e := r.unadopted[height-r.shared-1]
		return step{e.Ref(), e.Header}, nil
	}
	if known, ok := r.ancestors[height]; ok {
		return known, nil
	}
	header, err := r.node.Header(ctx, api.AtHeight(height))
	if err == nil {
		return step{header.Ref(), header}, nil
	}
	if !errors.Is(err, api.ErrPruned) {
		return step{}, err
	}
	if err := r.traceDownTo(ctx, height); err != nil {
		return step{}, err
	}
	if known, ok := r.ancestors[height]; ok {
		return known, nil
	}
	return step{}, fmt.Errorf("the journal does not link block %d to the node's chain, so it takes a node that has kept it: %w", height, err)
}

// traceDownTo follows parents through the journal, from the node's next header above a height.
func (r *route) traceDownTo(ctx context.Context, height uint64) error {
	header, err := r.nextHeaderAbove(ctx, height)
	if header == nil {
		return err
	}
	want := header.ParentRef()
	r.ancestors = map[uint64]step{want.Height: {ref: want}}
	for e, ok := r.journal.Find(want); ok; e, ok = r.journal.Find(want) {
		r.ancestors[want.Height] = step{want, e.Header}
		want = e.ParentRef()
		r.ancestors[want.Height] = step{ref: want}
	}
	return nil
}

// nextHeaderAbove is nil if the node has none that the journal could link to a height.
func (r *route) nextHeaderAbove(ctx context.Context, height uint64) (*chain.Header, error) {
	for last := min(r.shared, max(height, r.journal.Highest())+1); height < last; height++ {
		header, err := r.node.Header(ctx, api.AtHeight(height+1))
		if !errors.Is(err, api.ErrPruned) {
			return header, err
		}
	}
	return nil, nil
}

func (r *route) block(ctx context.Context, height uint64) (*chain.Block, error) {
	if height > r.shared {
		return heldBlock(r.journal, r.unadopted[height-r.shared-1].Ref())
	}
	block, err := r.node.Block(ctx, api.AtHeight(height))
	if errors.Is(err, api.ErrPruned) {
		return r.blockOfJournal(ctx, height, err)
	} else if err != nil {
		return nil, err
	}
	return block, errors.Join(r.genesis.VerifyHeader(block.Header), block.Check())
}

// blockOfJournal looks in the journal for a block of the node's chain that the node has pruned.
func (r *route) blockOfJournal(ctx context.Context, height uint64, pruned error) (block *chain.Block, _ error) {
	wanted, err := r.at(ctx, height)
	if err == nil {
		block, err = r.journal.Block(wanted.ref)
	}
	if block == nil && err == nil {
		err = fmt.Errorf("the journal lacks block %s, so it takes a node that has kept it: %w", wanted.ref, pruned)
	}
	return block, err
}
