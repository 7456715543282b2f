package devseq

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/refchain"
	"github.com/tessel-network/tessel/seal"
)

// historyBatch is how many blocks are made between waits for the node: about
// 80 MB, enough for the state to work in windows.
const historyBatch = 1000

// Generate extends the chain to a height with history blocks, dated evenly up
// to the present, and returns once the node has applied them. It reports the
// heights that it reaches.
func (s *Sequencer) Generate(ctx context.Context, height uint64, reached func(uint64)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	first, end := s.head(), uint64(time.Now().UnixMilli())
	sealer := seal.Sequencer{Key: s.cfg.Network.SequencerKey, Now: func() time.Time {
		span := end - min(end, first.TimeMs)
		return time.UnixMilli(int64(first.TimeMs + span*(s.head().Height+1-first.Height)/(height-first.Height)))
	}}
	s.state.Finalize(height - min(height, s.cfg.FinalityLag)) // as it will be by the end
	for s.failed == nil && s.head().Height < height {
		before := s.head().Height
		s.failed = s.generate(ctx, sealer, min(historyBatch, height-before))
		if s.failed == nil {
			s.failed = s.awaitNode(ctx, before) // one batch behind, so both sides work at once
			reached(before)
		}
	}
	if s.failed == nil {
		s.failed = s.awaitNode(ctx, s.head().Height)
		reached(s.head().Height)
	}
	return s.failed
}

func (s *Sequencer) generate(ctx context.Context, sealer seal.Sequencer, count uint64) error {
	bodies, diffs := make([]*chain.Body, count), make([]*chain.Diff, count)
	var making sync.WaitGroup
	for i := range count {
		workload := s.workload
		s.workload.Skip(refchain.History)
		making.Go(func() { bodies[i], diffs[i] = workload.Next(refchain.History) })
	}
	making.Wait()
	err := s.state.Produce(ctx, diffs, func(i int, root chain.Hash) (chain.Ref, error) {
		block, err := sealer.Seal(seal.Draft{Parent: s.head(), Body: bodies[i], Diff: diffs[i], StateRoot: root, Uncoded: true})
		if err != nil {
			return chain.Ref{}, err
		}
		return block.Header.Ref(), s.publish(ctx, block)
	})
	if err != nil {
		return err
	}
	return s.finalize(ctx)
}

func (s *Sequencer) awaitNode(ctx context.Context, height uint64) error {
	for {
		status, err := s.node.Status(ctx)
		switch {
		case err != nil || status.Head.Height >= height:
			return err
		case status.State == api.Halted:
			return fmt.Errorf("the sequencer's node has halted: %s", status.Reason)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(10 * time.Millisecond):
		}
	}
}
