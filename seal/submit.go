package seal

import (
	"context"
	"fmt"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
)

// Node is the sequencer's own node: a *client.Client, or a *node.Node.
type Node interface {
	SubmitSegment(context.Context, *segment.Segment) error
	SubmitHeader(context.Context, *chain.Header) error
	SubmitBlock(context.Context, *chain.Block) error
}

// Sealed is a signed block with the segments that carry it.
type Sealed struct {
	*chain.Block
	Segments []*segment.Segment
}

// SubmitTo hands the block to a node, which publishes it, and returns once the node has
// saved it. It is safe to repeat. The payload goes once, in the segments, unless the
// node cannot make the block of those.
func (s *Sealed) SubmitTo(ctx context.Context, node Node) error {
	if len(s.Segments) > 0 && s.submitInSegments(ctx, node) == nil {
		return nil
	}
	if err := node.SubmitBlock(ctx, s.Block); err != nil {
		return fmt.Errorf("submitting block %s: %w", s.Header.Ref(), err)
	}
	return nil
}

func (s *Sealed) submitInSegments(ctx context.Context, node Node) error {
	for _, part := range s.Segments {
		if err := node.SubmitSegment(ctx, part); err != nil {
			return err
		}
	}
	return node.SubmitHeader(ctx, s.Header)
}
