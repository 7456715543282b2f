package devseq

import (
	"context"
	"time"

	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/sequencer"
)

// feedPeriod is how often an open block gets what the sequencer has learnt. It is
// well below the period of the segments.
const feedPeriod = 10 * time.Millisecond

// openBlock is a block that is being streamed.
type openBlock struct {
	*sequencer.Block
	steps    []refchain.Step
	appended int // how many steps have been appended
	puts     putBatch
	doomed   bool // to be abandoned half-way
}

// feedUntil appends to the open block evenly, up to the time of its signing.
func (s *Sequencer) feedUntil(ctx context.Context, signing time.Time) error {
	for {
		if time.Until(signing) < feedPeriod || ctx.Err() != nil {
			return nil
		}
		if err := s.feed(ctx, signing); err != nil {
			return err
		}
		time.Sleep(feedPeriod)
	}
}

// feed appends what is known by now of the block that is to be signed at a time.
func (s *Sequencer) feed(ctx context.Context, signing time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.paused || s.failed != nil {
		return s.failed
	}
	elapsed := min(1-float64(time.Until(signing))/float64(s.cfg.Interval), 1)
	if s.open == nil {
		s.begin(ctx, signing)
		s.open.doomed = (s.head().Height+1)%refchain.AbandonEvery == 0
	}
	if s.open.doomed && elapsed >= 0.5 {
		s.abandon()
		s.begin(ctx, signing)
	}
	s.failed = s.open.appendUpTo(elapsed * (1 - refchain.LateShare))
	return s.failed
}

func (s *Sequencer) begin(ctx context.Context, signing time.Time) {
	puts := s.puts.next()
	s.open = &openBlock{Block: s.chain.Begin(ctx, signing), steps: s.workload.NextSteps(s.shapeBeside(puts)), puts: puts}
}

// abandon drops the open block, if there is one. Its puts go into the next.
func (s *Sequencer) abandon() {
	if s.open != nil {
		s.open.Abandon()
		s.puts.putBack(s.open.puts)
		s.open = nil
	}
}

func (b *openBlock) appendUpTo(share float64) error {
	for ; b.appended < int(share*float64(len(b.steps))); b.appended++ {
		step := b.steps[b.appended]
		if err := b.Append(step.Transaction, step.Writes...); err != nil {
			return err
		}
	}
	return nil
}

// complete fills the open block, with the puts last so that they prevail.
func (s *Sequencer) complete() (*sequencer.Block, error) {
	b := s.open
	s.open = nil
	if err := b.appendUpTo(1); err != nil {
		return nil, err
	}
	return b.Block, b.Append(nil, b.puts.over(nil)...)
}

func (s *Sequencer) sealOpen(ctx context.Context) error {
	b, err := s.complete()
	if err != nil {
		return err
	}
	sealed, err := b.Seal(ctx)
	if sealed != nil {
		s.trail = append(s.trail, sealed.Header)
	}
	return err
}
