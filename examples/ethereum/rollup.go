package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
)

// settlementBlocks is how long we pretend that the parent chain takes to make a block final.
const settlementBlocks = 100

// rollup keeps Tessel's chain in step with the engine's. It is the part to copy.
type rollup struct {
	mu        sync.Mutex
	engine    *engine
	sequencer *sequencer.Sequencer
	watcher   seal.Watcher
	node      *client.Client // the sequencer's own

	recent []*chain.Header // from the final block to the head
	// heaviest is the greatest weight signed so far. Nodes follow only a block that exceeds it.
	heaviest uint64
	// failure is for good, since the two chains may then have parted.
	failure error
}

// advance has the engine build a block, and publishes it.
func (r *rollup) advance(ctx context.Context) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.failure == nil {
		r.failure = r.buildAndPublish(ctx)
	}
	return r.failure
}

// reorg replaces the last blocks with one that is heavier than all of them. Their
// transactions are dropped.
func (r *rollup) reorg(ctx context.Context, depth int) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if unsettled := len(r.recent) - 1; depth < 1 || depth > unsettled {
		return fmt.Errorf("the depth must be from 1 to %d, since older blocks are final", unsettled)
	}
	if r.failure == nil {
		r.failure = r.replace(ctx, depth)
	}
	return r.failure
}

func (r *rollup) replace(ctx context.Context, depth int) error {
	r.recent = r.recent[:len(r.recent)-depth]
	ancestor := r.recent[len(r.recent)-1]
	if err := r.engine.rewind(numberAt(ancestor.Height)); err != nil {
		return err
	}
	if err := r.sequencer.Unwind(ancestor); err != nil {
		return err
	}
	return r.buildAndPublish(ctx)
}

func (r *rollup) buildAndPublish(ctx context.Context) error {
	block, err := r.engine.build()
	if err != nil {
		return err
	}
	return r.publish(ctx, block)
}

// publish signs the block that the engine has just executed. The Ethereum block, in RLP,
// is the body's one transaction.
func (r *rollup) publish(ctx context.Context, executed *types.Block) error {
	body, err := rlp.EncodeToBytes(executed)
	if err != nil {
		return err
	}
	writes, err := r.engine.writes(executed)
	if err != nil {
		return err
	}
	block := r.sequencer.Begin(ctx, time.Time{})
	block.AddWeight = r.heaviest + 1 - r.sequencer.Head().Weight
	if err := block.Append(body, writes...); err != nil {
		return fmt.Errorf("carrying Ethereum block %d: %w", executed.Number(), err)
	}
	sealed, err := block.Seal(ctx)
	if err != nil {
		return err
	}
	r.heaviest = sealed.Header.Weight
	r.recent = append(r.recent, sealed.Header)
	return r.settle(ctx)
}

// settle plays the settlement watcher. Ethereum's genesis block is final at once.
func (r *rollup) settle(ctx context.Context) error {
	r.recent = r.recent[max(0, len(r.recent)-1-settlementBlocks):]
	final := r.recent[0].Ref()
	if final == r.watcher.Last {
		return nil
	}
	if err := r.watcher.Certify(ctx, r.node, final); err != nil {
		return err
	}
	r.sequencer.Finalize(final.Height)
	return nil
}

// devAPI is served beside the engine's own methods, with the prefix dev_.
type devAPI struct{ rollup *rollup }

// Reorg carries on if the caller hangs up, which must not leave it half done.
func (d devAPI) Reorg(ctx context.Context, depth int) error {
	return d.rollup.reorg(context.WithoutCancel(ctx), depth)
}
