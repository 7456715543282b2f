package sequencer

import (
	"context"
	"sync"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/segment"
)

// stream is the goroutine that signs one attempt's segments and submits them, in
// order. Its failures cost only time, since the block can be handed over whole.
type stream struct {
	cfg      *Config
	attempt  uint64
	contents chan segment.Content // closed once the block is
	cancel   context.CancelFunc
	done     chan struct{}
	// due is closed by release, once the block is to be handed over. The node then has its parent.
	due     chan struct{}
	release func()

	// These may be read once done is closed.
	segments  []*segment.Segment // nil if any could not be signed
	submitted bool               // the node has taken them all
}

// startStream holds the segments back until the parent's proposal, if any, has been handed over.
// Until then no node knows the parent, and the node could no longer assemble that from its own segments.
func startStream(ctx context.Context, cfg *Config, parent chain.Ref, attempt uint64, after *Proposal) *stream {
	s := &stream{cfg: cfg, attempt: attempt, contents: make(chan segment.Content, segment.MaxPerAttempt), done: make(chan struct{})}
	s.due = make(chan struct{})
	s.release = sync.OnceFunc(func() { close(s.due) })
	ctx, s.cancel = context.WithCancel(ctx)
	go s.run(ctx, parent, after)
	return s
}

func (s *stream) run(ctx context.Context, parent chain.Ref, after *Proposal) {
	defer close(s.done)
	if after != nil {
		select {
		case <-s.due:
		case <-after.done:
			if after.err != nil {
				return
			}
		case <-ctx.Done():
			return
		}
	}
	fields := segment.Fields{ID: segment.ID{Attempt: s.attempt}, Parent: parent}
	var segments []*segment.Segment
	var refused error // after one gap the node could not use the others
	for content := range s.contents {
		fields.TimeMs = uint64(time.Now().UnixMilli())
		signed, err := segment.Sign(s.cfg.Genesis.Network(), promptKey{s.cfg.keyAt(parent.Height + 1), ctx}, fields, content)
		if err != nil || ctx.Err() != nil {
			return
		}
		segments = append(segments, signed)
		fields.Index++
		if refused == nil {
			refused = s.cfg.Node.SubmitSegment(ctx, signed)
		}
	}
	s.segments = segments
	s.submitted = refused == nil
}

// submit hands a block to a node. If it was streamed, that waits for the last segment and submits the header.
// A node that lacks a segment, perhaps because it has restarted, gets them all again. s may be nil.
func (s *stream) submit(ctx context.Context, node Node, block seal.Sealed) error {
	if s == nil {
		return block.SubmitTo(ctx, node)
	}
	s.release()
	select {
	case <-s.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	block.Segments = s.segments
	if s.submitted && node.SubmitHeader(ctx, block.Header) == nil {
		return nil
	}
	return block.SubmitTo(ctx, node)
}

// stop ends the goroutine of a stream whose contents are closed. s may be nil.
func (s *stream) stop() {
	if s != nil {
		s.cancel()
		<-s.done
	}
}
