package sequencer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// ErrNodeBehind means that the node does not have the tip of the chain, or cannot tell, so
// that a block built now might be a rival. From Open, it is worth trying again later. From
// Seal or Extend it is too, unless a signer of yours has taken over: then Close, and Open again.
// A node whose peers are gone for good needs Config.AllowIsolated.
var ErrNodeBehind = errors.New("the sequencer's node has not caught up")

const (
	// patience is how long a call waits for a node to find a peer, and Open for it
	// to apply the last few blocks too. It asks once in pollPeriod.
	patience   = 10 * time.Second
	pollPeriod = 20 * time.Millisecond
	// settleTime is how long a node is api.Status.Settling after it has found a peer. A signer that
	// takes over listens for as long on any node, as the last one's blocks may be on their way.
	settleTime = 5 * time.Second
)

var (
	errRuledOut  = errors.New("finality has ruled out the signer's last block; a group goes over to the final branch by itself, and a lone signer once it is opened again")
	errNoContact = fmt.Errorf("%w: it has known other nodes, and for the last %s has not been hearing a majority of its pins, or any peer if it has no pins, "+
		"so the chain may have blocks that the journal lacks; bring them back, check that they have its genesis file, or take out a pin that is gone (tessel peers remove); "+
		"if this is a chain's only node, or no disk was restored and no other signer has run, open with AllowIsolated",
		ErrNodeBehind, settleTime)
)

func (s *Sequencer) needsContact() bool { return !s.cfg.AllowIsolated }

// behindIfStarting takes the error of a call for the node's status.
func behindIfStarting(err error) error {
	if errors.Is(err, api.ErrNotLive) {
		return fmt.Errorf("%w: %w", ErrNodeBehind, err)
	}
	return err
}

// noteHeard keeps heardAt, given whether the node hears any peer now.
func (s *Sequencer) noteHeard(hears bool) {
	if !hears {
		s.heardAt = time.Time{}
	} else if s.heardAt.IsZero() {
		s.heardAt = time.Now()
	}
}

// lacksContact reports whether the node may have missed another signer's blocks. Nothing is signed
// on it or handed to it then, whatever the journal holds and whatever earlier calls have seen.
func (s *Sequencer) lacksContact(status api.Status) bool {
	return (status.Isolated || status.Settling) && s.needsContact()
}

// nodeHeader returns a header that was on the chain of the node's head a moment ago.
func (s *Sequencer) nodeHeader(ctx context.Context, block chain.Ref) (*chain.Header, error) {
	if block.Height < s.cfg.Genesis.Block0.Height {
		return nil, fmt.Errorf("%w: it does not have the chain's first state yet; wait for it, or start it with --snapshot", ErrNodeBehind)
	}
	h, err := s.cfg.Node.Header(ctx, api.AtHeight(block.Height))
	if errors.Is(err, api.ErrUnknown) || (err == nil && h.Ref() != block) {
		return nil, fmt.Errorf("%w: block %s is not on its chain, or is being replaced", ErrNodeBehind, block)
	}
	if err != nil {
		return nil, err
	}
	if err := journal.VerifyHeader(s.genesis(), h); err != nil {
		return nil, fmt.Errorf("the sequencer's node has another genesis file, or is of another chain: %v", err)
	}
	return h, nil
}

func (s *Sequencer) isOwn(block chain.Ref) bool { return s.journal.Header(block) != nil }

// mayBeLost reports whether a node's best header may be that of a confirmed block which the journal lacks.
func (s *Sequencer) mayBeLost(best api.Tip) bool {
	return best.Weight > 0 && !s.isOverruled(best.Ref()) && s.journal.Recall(best.Ref()) == nil
}

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}

// nodeAnswers tells a node that has rejected a block from one that has gone away.
func (s *Sequencer) nodeAnswers(ctx context.Context) bool {
	_, err := s.cfg.Node.Status(ctx)
	return err == nil
}

// keepsUp reports whether the node has saved the head's chain, as far as a status can show.
func keepsUp(status api.Status, head *chain.Header) bool {
	switch {
	case status.Best.Ref() == head.Ref():
		return min(status.Saved.Bodies, status.Saved.Diffs) >= head.Height
	case status.Head == head.Ref():
		return true
	}
	// The head has been unwound, or has a rival.
	return status.Best.Weight > 0 && status.Best.Beats(api.TipOf(head))
}

// missingBlock is the reason for a Conflict at a block that the signers have carried on from, and that only some node had.
type missingBlock struct{ error }

func (m missingBlock) Unwrap() error { return m.error }

// pathFromNode lists the journal's blocks that lead from the chain of the node's head to
// a tip, lowest first. It fails with errRuledOut if they fork from it below finality.
func (s *Sequencer) pathFromNode(ctx context.Context, status api.Status, tip *chain.Header) ([]journal.Signed, error) {
	var path []journal.Signed
	for want := tip.Ref(); ; {
		if want.Height <= status.Head.Height {
			own, err := s.cfg.Node.Header(ctx, api.AtHeight(max(want.Height, status.Finalized.Height)))
			switch {
			case err != nil:
				return nil, err
			case own.Ref() == want:
				slices.Reverse(path)
				return path, nil
			case want.Height <= status.Finalized.Height:
				return nil, errRuledOut
			}
		}
		e, ok := s.journal.Find(want)
		if !ok && s.journal.Header(want) != nil && s.nodeHasLeft(ctx, want) {
			if kept, err := s.descends(ctx, want, status.Finalized); kept {
				slices.Reverse(path)
				return path, nil
			} else if err == nil {
				return nil, errRuledOut
			}
		}
		if !ok {
			err := fmt.Errorf("%w: block %s was signed, but the node is at block %s and lacks block %s or has rejected it", ErrNodeBehind, tip.Ref(), status.Head, want)
			if settled := s.journal.State().Settled; s.journal.Header(want) != nil && want.Height <= settled.Height {
				err = fmt.Errorf("%w; block %s is settled, so the signers wait for a node that has it", err, settled)
			} else if s.journal.Header(want) != nil {
				err = &Conflict{want, missingBlock{err}}
			}
			return nil, err
		}
		path, want = append(path, e), e.ParentRef()
	}
}

// nodeHasLeft reports whether the node has a block that is off its head's chain, as when a thief's branch has won.
func (s *Sequencer) nodeHasLeft(ctx context.Context, block chain.Ref) bool {
	_, err := s.cfg.Node.Block(ctx, api.AtHash(block.Hash))
	return err == nil
}

// replacedClause ends an error about a block that the signers need, and that is not on the node's chain.
func (s *Sequencer) replacedClause(ctx context.Context, block chain.Ref) string {
	if !s.nodeHasLeft(ctx, block) {
		return ""
	}
	return "; if the block is your own, and another signer's branch has replaced it there, force a certificate for it"
}
