package node

import (
	"fmt"
	"slices"
	"sync"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
)

// submitted is the segments of the signer's latest attempt, from which the node
// makes the block once it is given the header. They are consecutive from index 0,
// and hold at most segment.MaxAttemptBytes. Any goroutine may use it.
type submitted struct {
	mu       sync.Mutex
	segments []*segment.Segment
	bytes    int
}

// add keeps a segment if it begins an attempt, or continues the latest.
func (s *submitted) add(next *segment.Segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if next.Index == 0 {
		s.segments = nil
		s.bytes = 0
	} else if int(next.Index) != len(s.segments) || next.Attempt != s.segments[0].Attempt {
		return
	}
	if s.bytes+next.Len() <= segment.MaxAttemptBytes {
		s.segments = append(s.segments, next)
		s.bytes += next.Len()
	}
}

// assemble makes a header's block.
func (s *submitted) assemble(h *chain.Header) (*chain.Block, error) {
	s.mu.Lock()
	held := slices.Clip(s.segments)
	s.mu.Unlock()
	if h.Segments == 0 || len(held) < int(h.Segments) || held[0].Attempt != h.Attempt {
		return nil, api.ErrUnknown.With("the segments of block %s have not all been submitted in order; submit them, or the whole block", h.Ref())
	}
	b, err := segment.Assemble(h, held[:h.Segments])
	if err != nil {
		return nil, fmt.Errorf("%w; submit the whole block", err)
	}
	return b, nil
}
