package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
)

// certifyWait is how long a certificate waits for its block to be applied, since SubmitBlock returns before that.
const certifyWait = 10 * time.Second

// SubmitCertificate publishes a finality certificate, and returns once it is durably saved, or a higher
// one that it has been found to agree with. Unless the node has it already, it must pass CheckCertifiable.
// One that does not is neither saved nor published. After api.ErrOutcomeUnknown it may be both.
// The check cannot see a reorg that has not reached the node, so sign only a settled block, as seal.Watcher does.
func (n *Node) SubmitCertificate(ctx context.Context, c *chain.Certificate) error {
	return n.submitCertificate(ctx, c, func(take func()) error { return n.ifCertifiable(ctx, c.Block, chain.Ref{}, take) })
}

// ForceCertificate is SubmitCertificate without that check, for a block that the signers have settled, or
// must go back to. It cannot be undone: a certificate for a hash that is no block stops the chain, and one that contradicts
// what is final halts every node. It fails if the node has a higher one, and cannot compare them.
func (n *Node) ForceCertificate(ctx context.Context, c *chain.Certificate) error {
	return n.submitCertificate(ctx, c, func(take func()) error {
		return n.call(func() error { take(); return nil })
	})
}

// submitCertificate leaves it to admit to call take, in a turn of the policies, or else to fail.
func (n *Node) submitCertificate(ctx context.Context, c *chain.Certificate, admit func(take func()) error) error {
	if err := n.genesis().VerifyCertificate(c); err != nil {
		return fmt.Errorf("%w: %w", unpublished(api.ErrRejected), err)
	}
	var submitted *stages.Submission
	if err := admit(func() { submitted = n.core.Stages.SubmitCertificate(c) }); err != nil {
		if refusal, ok := errors.AsType[*api.Error](err); ok {
			return unpublished(refusal)
		}
		return err
	}
	err := n.until(ctx, func() (bool, error) { return n.core.Stages.CertificateSaved(submitted) })
	if err != nil && (errors.Is(err, ErrStopped) || ctx.Err() != nil) {
		return fmt.Errorf("%w: %w", api.ErrOutcomeUnknown.With("the certificate may have been published, so submit it again"), err)
	}
	return err
}

func unpublished(refusal *api.Error) error {
	return &api.Error{Code: refusal.Code, Message: refusal.Message, Data: api.ErrorData{Unpublished: true}}
}

// CheckCertifiable fails unless a block is on the head's chain and agrees with all that the node knows to be final, or
// the node has its certificate already. A node that has not caught up approves no block that is not final yet.
// It waits up to 10 s for that, and for blocks to be applied. Previous is the last block
// that the caller has certified, or zero. The node may never have heard of that, so it must be on the same chain.
func (n *Node) CheckCertifiable(ctx context.Context, block, previous chain.Ref) error {
	return n.ifCertifiable(ctx, block, previous, func() {})
}

// ifCertifiable is CheckCertifiable, and calls then in a turn of the policies in which its verdict still stands.
func (n *Node) ifCertifiable(ctx context.Context, block, previous chain.Ref, then func()) error {
	timeout := time.After(certifyWait)
	for {
		var changed <-chan struct{}
		var before stages.Status
		var held bool
		var obstacle error
		if err := n.call(func() error {
			changed, before = n.changed(), n.core.Stages.Status()
			obstacle = n.core.Stages.CanJudgeCertificate(block.Height, before)
			// A halted node may hold two certificates that conflict.
			agrees := previous == chain.Ref{} || previous == block || (before.Mode != stages.Halted && n.core.Stages.HasCertificate(previous))
			held = agrees && n.core.Stages.HasCertificate(block)
			if held {
				then()
			}
			return nil
		}); err != nil || held {
			return err
		}
		lasting := before.Mode == stages.Halted
		if obstacle == nil {
			obstacle = n.checkOnChain(block, previous, before.Finalized.Height) // it may read the disk, which no turn may do
			lasting = block.Height <= before.Finalized.Height || !before.Heaviest.Beats(before.Head)
		}
		if obstacle == nil {
			lasting, obstacle = false, n.call(func() error {
				err := n.core.Stages.CanJudgeCertificate(block.Height, before)
				if err == nil && block.Height > before.Finalized.Height {
					err = n.checkCaughtUp()
				}
				if err == nil {
					then()
				}
				return err
			})
		}
		if obstacle == nil {
			return nil
		}
		if !lasting {
			select {
			case <-changed:
				continue
			case <-time.After(hearingTick): // a node can become live with no change to its chain
				continue
			case <-ctx.Done():
				return ctx.Err()
			case <-n.ctx.Done():
				return ErrStopped
			case <-timeout:
			}
		}
		return api.ErrRejected.With("block %s may not be certified without force: %v", block, obstacle)
	}
}

// checkCaughtUp fails unless the node is live on a proof of freshness. An old disk may be on a branch that finality
// has left since. A node that was cut off after its proof cannot know that, which is why a watcher also settles.
// It is called within a turn.
func (n *Node) checkCaughtUp() error {
	switch s := n.core.Stages.Status(); {
	case s.Unproved:
		return errors.New("the node has not caught up: no block has proved that since its start")
	case s.Mode != stages.Live:
		return fmt.Errorf("the node has not caught up: it is %s", s.Mode)
	}
	return nil
}

var errRivalIsFinal = errors.New("and that is final")

// checkOnChain fails unless the head's chain has both blocks. Previous may be zero, or from before the chain's first block.
func (n *Node) checkOnChain(block, previous chain.Ref, finalized uint64) error {
	onChain := func(block chain.Ref) error {
		h, err := reading(n, func(view *stages.View) (*chain.Header, error) {
			return view.Header(stages.Selector{Height: &block.Height})
		})
		if err != nil {
			return fmt.Errorf("the node cannot read its block at height %d: %w", block.Height, err)
		}
		if h.Ref() != block && block.Height <= finalized {
			return fmt.Errorf("the node's chain has block %s at that height, %w", h.Ref(), errRivalIsFinal)
		} else if h.Ref() != block {
			return fmt.Errorf("the node's chain has block %s at that height", h.Ref())
		}
		return nil
	}
	if err := onChain(block); err != nil || previous == (chain.Ref{}) || previous.Height < n.cfg.Genesis.Block0.Height {
		return err
	}
	switch err := onChain(previous); {
	case errors.Is(err, api.ErrPruned):
		return fmt.Errorf("block %s was certified before it, and is older than the node's headers; ask a node that has it, or start this one with that block as --checkpoint", previous)
	case errors.Is(err, errRivalIsFinal):
		return fmt.Errorf("block %s was certified before it, but %w; never submit the watcher's certificate, which would halt every node, "+
			"and start it with an empty Dir", previous, err)
	case err != nil:
		return fmt.Errorf("block %s was certified before it, but %w; if the chain has left that block for good, force its certificate, "+
			"unless a rival has been certified: the two would halt every node", previous, err)
	}
	return nil
}
