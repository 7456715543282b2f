package sequencer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/seal"
)

// ErrNodeBehind means that the node does not have the tip of the chain, or cannot tell, so
// that a block built now might be a rival. From Open, it is worth trying again later. From
// Seal or Extend it is too, unless another signer has taken over: then Close, and Open again.
var ErrNodeBehind = errors.New("the sequencer's node has not caught up")

const (
	// patience is how long Open waits for a node that has just started to find a peer
	// and apply the last few blocks. It asks once in pollPeriod.
	patience   = 10 * time.Second
	pollPeriod = 20 * time.Millisecond
	// maxUnconfirmed bounds the blocks that are signed, and held in memory, while the node is down.
	maxUnconfirmed = 64
)

var errRuledOut = errors.New("finality has ruled out the sequencer's head; open it again, to carry on from the node's")

// awaitNode waits until the node is fit to be built on. It returns the node's status then,
// and the journal's blocks that lead from its chain to a better tip.
func (s *Sequencer) awaitNode(ctx context.Context) (api.Status, []entry, error) {
	last, err := s.journal.last()
	if err != nil {
		return api.Status{}, nil, err
	}
	for deadline := time.Now().Add(patience); ; {
		status, err := s.cfg.Node.Status(ctx)
		if err != nil {
			return status, nil, err
		}
		unadopted, err := s.planStart(ctx, status, last)
		if !errors.Is(err, ErrNodeBehind) || time.Now().After(deadline) {
			return status, unadopted, err
		}
		select {
		case <-ctx.Done():
			return status, nil, errors.Join(err, ctx.Err())
		case <-time.After(pollPeriod):
		}
	}
}

// planStart chooses between the node's head and the last block that was signed, which may be nil.
func (s *Sequencer) planStart(ctx context.Context, status api.Status, last *chain.Header) (unadopted []entry, _ error) {
	if status.Isolated && !s.cfg.AllowRivals {
		return nil, fmt.Errorf("%w: no peer has told it where the chain is", ErrNodeBehind)
	}
	tip, err := s.cfg.Node.Header(ctx, api.AtHeight(status.Head.Height))
	if errors.Is(err, api.ErrUnknown) || (err == nil && tip.Ref() != status.Head) {
		return nil, fmt.Errorf("%w: its head is being replaced", ErrNodeBehind)
	} else if err != nil {
		return nil, err
	}
	if last != nil && last.Beats(tip) {
		unadopted, err = s.pathFromNode(ctx, status, last)
		if err == nil {
			tip = last
		} else if err != errRuledOut {
			return nil, err
		}
	}
	if len(unadopted) == 0 && status.State == api.Unwinding {
		return nil, fmt.Errorf("%w: it is %s", ErrNodeBehind, status.Reason)
	}
	return unadopted, s.judge(status, tip, api.TipOf(tip))
}

// judge fails if a node's status shows that a child of head might be a rival of another
// signer's block. Heaviest is the best block that is known not to be such.
func (s *Sequencer) judge(status api.Status, head *chain.Header, heaviest api.Tip) error {
	final := status.Certified
	switch {
	case status.State == api.Halted:
		return fmt.Errorf("the sequencer's node has halted: %s", status.Reason)
	case final.Height > head.Height, final.Height == head.Height && final.Height > 0 && final != head.Ref():
		return fmt.Errorf("%w: block %s is final, and the sequencer would build on block %s", ErrNodeBehind, final, head.Ref())
	case status.Best.Weight > 0 && status.Best.Beats(heaviest) && !s.cfg.AllowRivals:
		return fmt.Errorf("%w: it knows of block %s, which beats the sequencer's block %s", ErrNodeBehind, status.Best.Ref(), heaviest.Ref())
	}
	return nil
}

// checkNode comes before each block. It hands the node whatever it lacks of the head's
// chain. If it finds that nothing may be signed it sets refusal, which then stands until
// the node has answered otherwise. Any other error means that the node did not answer, or
// did not take a block.
func (s *Sequencer) checkNode(ctx context.Context) error {
	status, err := s.askNode(ctx)
	if err != nil || s.refusal != nil {
		return err
	}
	if len(s.unconfirmed) > 0 {
		if err := s.submitUnconfirmed(ctx, s.submit); err != nil {
			return s.refuseIfAnswered(ctx, err)
		}
		status, err = s.askNode(ctx)
		if err != nil || s.refusal != nil {
			return err
		}
	}
	if s.nodeKeepsUp(status) {
		return nil
	}
	// The node has lost blocks that it confirmed, as with its disk, or has rejected one.
	path, err := s.pathFromNode(ctx, status, s.head)
	for i := 0; i < len(path) && err == nil; i++ {
		_, err = s.submitAgain(ctx, path[i])
	}
	s.refusal = err
	return err
}

func (s *Sequencer) askNode(ctx context.Context) (api.Status, error) {
	status, err := s.cfg.Node.Status(ctx)
	if err != nil {
		return status, err
	}
	s.nodeFinal = status.Finalized.Height
	s.refusal = s.judge(status, s.head, s.heaviest)
	return status, nil
}

// refuseIfAnswered tells a node that has rejected a block from one that has gone away.
func (s *Sequencer) refuseIfAnswered(ctx context.Context, err error) error {
	if _, unanswered := s.cfg.Node.Status(ctx); unanswered == nil {
		s.refusal = err
	}
	return err
}

// nodeKeepsUp reports whether the node has saved the head's chain, as far as a status can show.
func (s *Sequencer) nodeKeepsUp(status api.Status) bool {
	switch {
	case status.Best.Ref() == s.head.Ref():
		return min(status.Saved.Bodies, status.Saved.Diffs) >= s.head.Height
	case status.Head == s.head.Ref():
		return true
	}
	// After Unwind, the node does not show the new branch until that is the heavier.
	return status.Best.Weight > 0 && status.Best.Beats(api.TipOf(s.head))
}

func (s *Sequencer) submit(ctx context.Context, block *seal.Sealed) error {
	return block.SubmitTo(ctx, s.cfg.Node)
}

func (s *Sequencer) submitUnconfirmed(ctx context.Context, submit func(context.Context, *seal.Sealed) error) error {
	for len(s.unconfirmed) > 0 {
		if err := submit(ctx, s.unconfirmed[0]); err != nil {
			return err
		}
		s.unconfirmed[0] = nil
		s.unconfirmed = s.unconfirmed[1:]
	}
	return nil
}

// submitAgain hands over a block from the journal, and returns it.
func (s *Sequencer) submitAgain(ctx context.Context, e entry) (*chain.Block, error) {
	block, err := s.journal.block(e)
	if err != nil {
		return nil, err
	}
	if err := s.cfg.Node.SubmitBlock(ctx, block); err != nil {
		return nil, fmt.Errorf("submitting block %s again: %w", e.Ref(), err)
	}
	return block, nil
}

// pathFromNode lists the journal's blocks that lead from the chain of the node's head to
// a tip, lowest first. It fails with errRuledOut if they fork from it below finality.
func (s *Sequencer) pathFromNode(ctx context.Context, status api.Status, tip *chain.Header) ([]entry, error) {
	var path []entry
	next, stop := iter.Pull2(s.journal.newestFirst())
	defer stop()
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
		e, err, ok := next()
		for ok && err == nil && e.Ref() != want { // it is of a branch that was left
			e, err, ok = next()
		}
		if err != nil {
			return nil, err
		}
		if !ok {
			return nil, fmt.Errorf("%w: block %s was signed, but the node is at block %s and lacks block %s or has rejected it",
				ErrNodeBehind, tip.Ref(), status.Head, want)
		}
		path, want = append(path, e), e.ParentRef()
	}
}
