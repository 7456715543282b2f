package feed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/stages"
)

const (
	// valuesPerStep is how many values are read before other callers have a turn.
	valuesPerStep = 8
	// What a plan keeps for each block, and for each write beside its bytes.
	undoBlockBytes = 512
	undoWriteBytes = 4 * sliceBytes
)

// undoPlan takes a subscriber back along a branch that a reorg has removed.
//
// The node keeps no state for that branch. But what a block overwrote was either written
// earlier on the branch, or is still in the state at the fork. The plan is made all at
// once, since finality may soon pass the fork.
type undoPlan struct {
	fork  *chain.Header
	steps []undoStep // oldest first
	bytes int        // of all steps
}

type undoStep struct {
	block    *chain.Header
	restored []api.Write
	bytes    int
}

func (p *undoPlan) newest() undoStep { return p.steps[len(p.steps)-1] }

// pop takes off the newest step, and returns it with its block's parent.
func (p *undoPlan) pop() (undoStep, *chain.Header) {
	step := p.newest()
	p.steps = slices.Delete(p.steps, len(p.steps)-1, len(p.steps))
	p.bytes -= step.bytes
	if len(p.steps) == 0 {
		return step, p.fork
	}
	return step, p.newest().block
}

// branchOf returns a plan without values, from a block back to the head's chain.
func (c *Changes) branchOf(ctx context.Context, tip *chain.Header) (undoPlan, error) {
	plan := undoPlan{fork: tip}
	for {
		canonical, err := c.feed.isCanonical(plan.fork)
		if canonical || err != nil {
			slices.Reverse(plan.steps)
			return plan, err
		}
		plan.steps = append(plan.steps, undoStep{block: plan.fork, bytes: undoBlockBytes})
		plan.bytes += undoBlockBytes
		plan.fork, err = c.feed.chain.Parent(plan.fork)
		if err != nil {
			return plan, err
		}
		err = keepAndYield(ctx, plan.bytes)
		if err != nil {
			return plan, err
		}
	}
}

func keepAndYield(ctx context.Context, bytes int) error {
	err := jsonrpc.Keep(ctx, bytes)
	if err != nil {
		return err
	}
	return jsonrpc.Yield(ctx)
}

func (c *Changes) planUndo(ctx context.Context) (undoPlan, error) {
	plan, err := c.branchOf(ctx, c.at)
	if err == nil && len(plan.steps) == 0 {
		err = errNoEvent // a second reorg has brought the subscriber's block back
	}
	written := map[string]*chain.Bytes{} // by the blocks so far; nil is a delete
	for i := 0; i < len(plan.steps) && err == nil; i++ {
		err = c.fillStep(ctx, &plan, &plan.steps[i], written)
	}
	if !errors.Is(err, stages.ErrPruned) {
		return plan, err
	}
	if plan.fork != nil && plan.fork.Height >= c.feed.chain.Status().Finalized.Height {
		return plan, errNoEvent // the state has left the fork for another reorg
	}
	return plan, fmt.Errorf("%w: a reorg removed block %s, and finality has discarded what it overwrote; resume with after", stages.ErrPruned, c.at.Ref())
}

// fillStep finds what one block overwrote, and adds its own writes to written.
func (c *Changes) fillStep(ctx context.Context, plan *undoPlan, step *undoStep, written map[string]*chain.Bytes) error {
	// As for a block that is applied, memory is taken before the diff is read.
	err := keepAndYield(ctx, plan.bytes+int(step.block.DiffLen))
	if err != nil {
		return err
	}
	writes, err := c.matches(step.block)
	if err != nil {
		return err
	}
	grow := func(bytes int) {
		step.bytes += bytes
		plan.bytes += bytes
	}
	step.restored = make([]api.Write, len(writes))
	var fromFork []*api.Write
	for i, w := range writes {
		before, onBranch := written[string(w.Key)]
		step.restored[i] = api.Write{Key: bytes.Clone(w.Key), Value: before}
		if !onBranch {
			fromFork = append(fromFork, &step.restored[i])
		}
		after := bytes.Clone(valueOf(w.Value))
		written[string(w.Key)] = api.OrNull(after)
		grow(undoWriteBytes + 2*len(w.Key) + len(valueOf(before)) + len(after))
	}
	for some := range slices.Chunk(fromFork, valuesPerStep) {
		err = keepAndYield(ctx, plan.bytes)
		if err != nil {
			return err
		}
		keys := make([][]byte, len(some))
		for i, w := range some {
			keys[i] = w.Key
		}
		values, err := c.feed.chain.Values(plan.fork.Ref(), keys)
		if err != nil {
			return err
		}
		for i, w := range some {
			w.Value = api.OrNull(values[i])
			grow(len(values[i]))
		}
	}
	return jsonrpc.Keep(ctx, plan.bytes)
}

func valueOf(orNull *chain.Bytes) []byte {
	if orNull == nil {
		return nil
	}
	return *orNull
}
