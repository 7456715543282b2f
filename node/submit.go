package node

import (
	"context"
	"time"

	"github.com/tessel-network/tessel/chain"
)

// busyPause is how often a signer that outruns the disk is tried again.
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
			if busy = n.core.Stages.Busy(); busy {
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
