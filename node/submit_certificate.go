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
func (n *Node) SubmitCertificate(ctx context.Context, c *chain.Certificate) error {
	return n.submitCertificate(ctx, c, func(take func()) error { return n.ifCertifiable(ctx, c.Block, chain.Ref{}, take) })
}

// ForceCertificate is SubmitCertificate without that check, for a branch that has settled though it is not the
// node's. It cannot be undone: a certificate for a hash that is no block stops the chain, and one that contradicts
// what is final halts every node. It fails if the node has a higher one, and cannot compare them.
func (n *Node) ForceCertificate(ctx context.Context, c *chain.Certificate) error {
	return n.submitCertificate(ctx, c, func(take func()) error {
		return n.call(func() error { take(); return nil })
	})
}

// submitCertificate leaves it to admit to call take, in a turn of the policies, or else to fail.
func (n *Node) submitCertificate(ctx context.Context, c *chain.Certificate, admit func(take func()) error) error {
	if err := n.cfg.Genesis.VerifyCertificate(c); err != nil {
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
			obstacle = n.checkOnChain(block, previous) // it may read the disk, which no turn may do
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
			case <-time.After(hearingTick): // the stages do not tell when the node has heard enough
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

// checkCaughtUp fails unless the head is known to be current. An old one may be on a branch that finality has left
// since, and a certificate for that would halt every node. It is called within a turn.
func (n *Node) checkCaughtUp() error {
	s := n.core.Stages.Status()
	_, settling := n.standing()
	// A signer that covers no nonces can give its node no proof. That node goes by what the signer itself goes by.
	followsOwnSigner := n.hasSigner && !settling && !s.Heaviest.Beats(s.Head)
	now := time.Now()
	signedAgo := n.headAge(now, s.Head.TimeMs)
	// The wall clock stands in only for a while: it may be wrong, a proof may never come, and former peers may be gone for good.
	mayBeOld := signedAgo > maxSilence || (s.Unproved && n.signersClock.learning(now) && s.HeadAge > maxSilence)
	switch {
	case n.hasSigner && mayBeOld && !n.hearsUsualPeers():
		return errors.New("the node may not have caught up: it has no block of the last 10 s, and hears fewer than half of its peers, so its group may have gone on without it; until a block proves that it has caught up, peers that left long ago count too")
	case s.Unproved && followsOwnSigner:
	case s.Unproved:
		return errors.New("the node has not caught up: no block has proved that since its start")
	case s.Mode != stages.Live:
		return fmt.Errorf("the node has not caught up: it is %s", s.Mode)
	case settling && max(s.HeadAge, signedAgo) > maxSilence:
		return errors.New("the node may not have caught up: it has no recent block, and has not been hearing its peers")
	// Peers that are cut off with the node are heard too. Only where the signer is can an old head mean a quiet chain.
	case signedAgo > maxSilence && !n.hasSigner:
		return errors.New("the node may not have caught up: it has no block of the last 10 s, so it may be cut off with its peers; if the chain is quiet, ask the signer's node")
	}
	return nil
}

// checkOnChain fails unless the head's chain has both blocks. Previous may be zero, or from before the chain's first block.
func (n *Node) checkOnChain(block, previous chain.Ref) error {
	onChain := func(block chain.Ref) error {
		h, err := reading(n, func(view *stages.View) (*chain.Header, error) {
			return view.Header(stages.Selector{Height: &block.Height})
		})
		if err != nil {
			return fmt.Errorf("the node cannot read its block at height %d: %w", block.Height, err)
		}
		if h.Ref() != block {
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
	case err != nil:
		return fmt.Errorf("block %s was certified before it, but %w", previous, err)
	}
	return nil
}
