package devseq

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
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
	span := end - min(end, first.TimeMs)
	timeOf := func(at uint64) time.Time {
		return time.UnixMilli(int64(first.TimeMs + span*(at-first.Height)/(height-first.Height)))
	}
	s.chain.Finalize(height - min(height, s.cfg.FinalityLag)) // as it will be by the end
	for s.failed == nil && s.head().Height < height {
		before := s.head().Height
		s.failed = s.generate(ctx, timeOf, min(historyBatch, height-before))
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

func (s *Sequencer) generate(ctx context.Context, timeOf func(height uint64) time.Time, count uint64) error {
	drafts := make([]seal.Draft, count)
	var making sync.WaitGroup
	for i := range count {
		workload, d := s.workload, &drafts[i]
		if puts := s.puts.next(); len(puts.values) > 0 { // from before a restart
			*d = s.draft(puts)
			d.Time = timeOf(s.head().Height + 1 + i)
			continue
		}
		s.workload.Skip(refchain.History)
		*d = seal.Draft{Time: timeOf(s.head().Height + 1 + i), Uncoded: true}
		making.Go(func() {
			d.Body, d.Diff = workload.Next(refchain.History)
			d.Diff.Len() // runs the diff's checks here, on every core
		})
	}
	making.Wait()
	if err := s.extend(ctx, drafts...); err != nil {
		return err
	}
	return s.finalize(ctx, s.certifyAhead)
}

// certifyAhead forces a certificate for a block that the node has yet to apply, as it applies final blocks much faster.
func (s *Sequencer) certifyAhead(ctx context.Context, block chain.Ref) error {
	certificate, err := s.watcher.Finalize(block)
	if err != nil {
		return err
	}
	return s.node.ForceCertificate(ctx, certificate)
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
