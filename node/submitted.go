package node

import (
	"fmt"
	"slices"
	"sync"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
)

// submittedAttempts is more than a group's leader has under way: the eight that it has proposed, and the open one.
const submittedAttempts = 16

// submitted is the segments of the signer's latest attempts, from which the node
// makes a block once it is given the header. Any goroutine may use it.
type submitted struct {
	mu       sync.Mutex
	attempts []*submittedAttempt // oldest first
}

// submittedAttempt has consecutive segments from index 0, of at most segment.MaxAttemptBytes.
type submittedAttempt struct {
	segments []*segment.Segment
	bytes    int
}

func (s *submitted) find(attempt uint64) int {
	return slices.IndexFunc(s.attempts, func(a *submittedAttempt) bool { return a.segments[0].Attempt == attempt })
}

// add keeps a segment if it begins an attempt, or continues one.
func (s *submitted) add(next *segment.Segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := s.find(next.Attempt)
	if next.Index == 0 {
		if i >= 0 {
			s.attempts = slices.Delete(s.attempts, i, i+1)
		}
		s.attempts = append(s.attempts, &submittedAttempt{[]*segment.Segment{next}, next.Len()})
		s.attempts = slices.Delete(s.attempts, 0, max(len(s.attempts)-submittedAttempts, 0))
	} else if i >= 0 {
		if a := s.attempts[i]; int(next.Index) == len(a.segments) && a.bytes+next.Len() <= segment.MaxAttemptBytes {
			a.segments, a.bytes = append(a.segments, next), a.bytes+next.Len()
		}
	}
}

// whole returns the segments of a run if they are all here. It forgets none, since a header may come again after later ones.
func (s *submitted) whole(run segment.Run) []*segment.Segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := s.find(run.Attempt)
	if i < 0 || len(s.attempts[i].segments) < run.Count {
		return nil
	}
	return s.attempts[i].segments[:run.Count]
}

// assemble makes a header's block.
func (s *submitted) assemble(h *chain.Header) (*chain.Block, error) {
	held := s.whole(segment.RunOf(h))
	if len(held) == 0 {
		held = s.whole(segment.EncryptedRun(h))
	}
	if len(held) == 0 {
		return nil, api.ErrUnknown.With("the segments of block %s have not all been submitted in order; submit them, or the whole block", h.Ref())
	}
	b, err := segment.Assemble(h, held)
	if err != nil {
		return nil, fmt.Errorf("%w; submit the whole block", err)
	}
	return b, nil
}
