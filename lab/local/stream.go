package local

import (
	"context"
	"sync"

	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/lab/signer"
)

// targetClient returns the client of the node that gets the blocks, or nil if that
// is down or on another host.
func (s *sequencer) targetClient() *client.Client {
	m := s.r.byIndex[int(s.target.Load())]
	if m == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.client
}

// stream hands over the early segments of one block in the background, each at its
// time. Those that the node does not take are lost.
func (s *sequencer) stream(ctx context.Context, streaming *sync.WaitGroup, early []signer.Early) {
	streaming.Go(func() {
		for _, e := range early {
			if !s.r.sleepUntil(ctx, e.At) {
				return
			}
			if c := s.targetClient(); c != nil {
				submitting, cancel := context.WithTimeout(ctx, submitTimeout)
				_ = c.SubmitSegment(submitting, e.Segment)
				cancel()
			}
		}
	})
}
