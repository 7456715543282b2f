package node

import (
	"context"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
)

// busyPause is the wait between tries to submit a block while saving has fallen behind.
const busyPause = 5 * time.Millisecond

// SubmitBlock publishes a block that the caller has signed. It checks all that
// needs no state, waits while saving has fallen behind, and returns before the
// block is saved. A block that the node already holds is not published again.
func (n *Node) SubmitBlock(ctx context.Context, b *chain.Block) error {
	// A block remembers its checks, so they cost nothing again within the turn.
	if err := n.cfg.Genesis.VerifyHeader(b.Header); err != nil {
		return err
	}
	if err := b.Check(); err != nil {
		return err
	}
	for {
		var busy bool
		err := n.call(func() error {
			busy = n.core.Stages.Busy()
			if busy {
				return nil
			}
			return n.core.SubmitBlock(b)
		})
		if !busy {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(busyPause):
		}
	}
}

// SubmitSegment publishes a segment that the caller has signed, whether or not its
// block has been. An attempt's segments should come in order.
func (n *Node) SubmitSegment(_ context.Context, s *segment.Segment) error {
	if err := s.Verify(n.cfg.Genesis); err != nil {
		return err
	}
	n.submitted.add(s)
	return n.call(func() error { return n.core.SubmitSegment(s) })
}

// SubmitHeader is SubmitBlock for the block whose segments were the last to be
// submitted. It fails with api.ErrUnknown if the node does not have them all.
func (n *Node) SubmitHeader(ctx context.Context, h *chain.Header) error {
	if err := n.cfg.Genesis.VerifyHeader(h); err != nil {
		return err
	}
	b, err := n.submitted.assemble(h)
	if err != nil {
		return err
	}
	return n.SubmitBlock(ctx, b)
}

// SubmitCertificate publishes a finality certificate.
func (n *Node) SubmitCertificate(_ context.Context, c *chain.Certificate) error {
	if err := n.cfg.Genesis.VerifyCertificate(c); err != nil {
		return err
	}
	return n.call(func() error { return n.core.SubmitCertificate(c) })
}

// call runs f as a turn of the policies, unless the node has stopped.
func (n *Node) call(f func() error) error {
	err := ErrStopped
	if n.core != nil && n.ctx.Err() == nil {
		n.network.Call(func() { err = f() })
	}
	return err
}
