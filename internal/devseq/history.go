package devseq

import (
	"context"
	"fmt"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/refchain"
	"github.com/tessel-network/tessel/internal/state"
	"github.com/tessel-network/tessel/seal"
)

// historyBatch is how many blocks are made between waits for the node: about
// 20 MB, so neither side holds much.
const historyBatch = 256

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

func (s *Sequencer) generate(ctx context.Context, sealer seal.Sequencer, count uint64) (err error) {
	for range count {
		d := seal.Draft{Parent: s.head(), Uncoded: true}
		d.Body, d.Diff = s.workload.Next(refchain.History)
		if d.StateRoot, err = s.state.RootAfter(d.Diff); err != nil {
			return err
		}
		var block *chain.Block
		if block, err = sealer.Seal(d); err != nil {
			return err
		}
		if err := s.publish(ctx, block); err != nil {
			return err
		}
		if err := s.state.Apply(ctx, state.Each(state.BlockOf(block.Header, block.Diff))); err != nil {
			return err
		}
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
