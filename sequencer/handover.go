package sequencer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// ErrNodeBehind means that the node does not have the tip of the chain, or cannot tell, so
// that a block built now might be a rival. From Open, it is worth trying again later. From
// Seal or Extend it is too, unless another signer has taken over: then Close, and Open again.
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
	// maxUnconfirmed bounds the blocks that are signed, and held in memory, while the node is down.
	maxUnconfirmed = 64
)

var (
	errRuledOut  = errors.New("finality has ruled out the sequencer's head; open it again, to carry on from the node's")
	errNoContact = fmt.Errorf("%w: it has known other nodes, and for the last %s has not been hearing a majority of its pins, or any peer if it has no pins, "+
		"so another signer may have gone on; bring them back, check that they have its genesis file, or take out a pin that is gone (tessel peers remove); "+
		"if this is a chain's only node, or you are sure that no other signer has run, open with AllowIsolated",
		ErrNodeBehind, settleTime)
	errGroupRuledOut = errors.New("finality has ruled out the group's last block; the leader will carry on from its node's head, or else its status says why not")
)

func (s *Sequencer) needsContact() bool { return !s.cfg.AllowIsolated }

// catchUpOrOverrule is a lone signer's start.
func (s *Sequencer) catchUpOrOverrule(ctx context.Context) error {
	err := s.catchUp(ctx)
	conflict, _ := errors.AsType[*Conflict](err)
	if conflict == nil || s.cfg.Overrule == (chain.Hash{}) || conflict.Block.Hash != s.cfg.Overrule {
		return err
	}
	if err := (commands{s}).Overrule(ctx, s.cfg.Overrule); err != nil {
		return err
	}
	s.next.closed = false
	return s.catchUp(ctx)
}

func (s *Sequencer) overrulesDisowned() bool {
	disowned := s.journal.State().Disowned
	return disowned != nil && disowned.Hash() == s.cfg.Overrule
}

func (s *Sequencer) catchUp(ctx context.Context) error {
	status, unadopted, err := s.handOverJournal(ctx)
	if err != nil {
		return err
	}
	r := &route{Sequencer: s, goal: status.Head, shared: status.Head.Height, unadopted: unadopted}
	if len(unadopted) > 0 {
		r.goal, r.shared = unadopted[len(unadopted)-1].Ref(), unadopted[0].Height-1
	}
	if err := s.follow(ctx, r, status.Finalized.Height); err != nil {
		return err
	}
	s.confirmed = api.TipOf(s.head)
	if disowned := s.journal.State().Disowned; s.overrulesDisowned() {
		if err := s.checkUnpublished(ctx, disowned); err != nil {
			return err
		}
		if err := s.record(journal.Entry{MoveTo: s.head, Invalid: disowned}); err != nil {
			return err
		}
	}
	return s.saveState() // the journal may lack the blocks that came from the node
}

// handOverJournal waits until the node is fit to be built on. It returns the node's status then,
// and the journal's blocks that lead from its chain to a better tip, which the node has now saved.
func (s *Sequencer) handOverJournal(ctx context.Context) (api.Status, []journal.Signed, error) {
	last := s.journal.LastSigned()
	status, path, err := s.awaitNode(ctx, last)
	takesOver := len(path) == 0 && (last == nil || last.Ref() != status.Head)
	if err == nil && takesOver && status.Peers != (api.PeerCounts{}) {
		if err = pause(ctx, settleTime-time.Since(s.heardAt)); err == nil {
			status, path, err = s.awaitNode(ctx, last)
		}
	}
	if err == nil {
		err = s.outlastReadErrors(ctx, func() error { return s.takeBackLastBatch(path) })
	}
	if s.isDamage(err) {
		err = s.resetState(err)
	}
	if err != nil {
		return status, nil, err
	}
	return status, path, s.submitAgain(ctx, path)
}

// takeBackLastBatch takes the blocks that were signed last out of the saved state, if they are about to be
// handed over. The caller may have been told that they failed. Once the node has them, only a state that
// lacks them makes a later Open pass them to Replayed, should this one not get so far.
func (s *Sequencer) takeBackLastBatch(path []journal.Signed) error {
	i := slices.IndexFunc(path, func(e journal.Signed) bool { return e.Batch == path[len(path)-1].Batch })
	if i < 0 || path[i].Height > s.state.Head().Height {
		return nil
	}
	err := s.checkAncestor(path[i].Ref())
	if err == nil {
		_, err = s.unwindState(path[i].ParentRef())
	}
	switch {
	case errors.Is(err, errNotAnAncestor), errors.Is(err, statedb.ErrNotRetained):
		return nil // the state lacks them, or they have been final and so had not failed
	case err != nil:
		return err
	}
	return s.saveState()
}

// awaitNode is planStart, tried for a few seconds.
func (s *Sequencer) awaitNode(ctx context.Context, last *chain.Header) (api.Status, []journal.Signed, error) {
	for began := time.Now(); ; {
		var unadopted []journal.Signed
		status, err := s.cfg.Node.Status(ctx)
		s.noteHeard(err == nil && !status.Isolated)
		if err == nil {
			unadopted, err = s.planStart(ctx, status, last)
		} else {
			err = behindIfStarting(err)
		}
		if !errors.Is(err, ErrNodeBehind) || waitedEnough(began, status) {
			return status, unadopted, err
		}
		if ended := pause(ctx, pollPeriod); ended != nil {
			return status, nil, errors.Join(err, ended)
		}
	}
}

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

// waitedEnough ends a wait for the node. One that has found a peer in time is let settle.
func waitedEnough(began time.Time, status api.Status) bool {
	if status.Settling && !status.Isolated {
		return time.Since(began) > patience+settleTime
	}
	return time.Since(began) > patience
}

// lacksContact reports whether the node may have missed another signer's blocks. Nothing is signed
// on it or handed to it then, whatever the journal holds and whatever earlier calls have seen.
func (s *Sequencer) lacksContact(status api.Status) bool {
	return (status.Isolated || status.Settling) && s.needsContact()
}

// planStart chooses between the node's head and the last block that was signed, which may be nil.
func (s *Sequencer) planStart(ctx context.Context, status api.Status, last *chain.Header) (unadopted []journal.Signed, _ error) {
	if s.lacksContact(status) {
		return nil, errNoContact
	}
	tip, err := s.nodeHeader(ctx, status.Head)
	if err != nil {
		return nil, err
	}
	if last != nil && (last.Beats(tip) || s.isOverruled(tip.Ref())) {
		unadopted, err = s.pathFromNode(ctx, status, last)
		if err == nil {
			tip, err = last, s.checkReplaced(status.Best, unadopted)
		}
		if err != nil && err != errRuledOut {
			return nil, err
		}
	}
	if len(unadopted) == 0 && status.State == api.Unwinding {
		return nil, fmt.Errorf("%w: it is %s", ErrNodeBehind, status.Reason)
	}
	if err := s.judge(status, tip, api.TipOf(tip)); err != nil {
		return nil, err
	}
	return unadopted, s.keepSettled(ctx, status, tip)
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
	if err := journal.VerifyHeader(s.cfg.Genesis, h); err != nil {
		return nil, fmt.Errorf("the sequencer's node has another genesis file, or is of another chain: %v", err)
	}
	return h, nil
}

// checkReplaced fails if handing over a path from the journal would replace another signer's
// block. That may be public, while the path was perhaps signed when the node was down.
func (s *Sequencer) checkReplaced(best api.Tip, path []journal.Signed) error {
	if s.isOverruled(best.Ref()) || best.Weight == 0 || len(path) == 0 || best.Ref() == path[0].ParentRef() {
		return nil
	}
	if _, own := s.journal.Find(best.Ref()); own {
		return nil
	}
	return &Conflict{best.Ref(), fmt.Errorf("%w: it knows of another signer's block %s, which the journal's blocks up to %s would replace; remove the journal to give those up",
		ErrNodeBehind, best.Ref(), path[len(path)-1].Ref())}
}

// judge is checkRivals, on a node that would have heard of any.
func (s *Sequencer) judge(status api.Status, head *chain.Header, confirmed api.Tip) error {
	err := s.checkRivals(status, head, confirmed)
	if err == nil && s.lacksContact(status) {
		return errNoContact
	}
	return err
}

func (s *Sequencer) isOwn(block chain.Ref) bool {
	if s.cfg.Group != nil {
		return s.journal.Header(block) != nil
	}
	return slices.Contains(s.own, block)
}

// isRival reports whether a node's best header is another signer's, and must keep this one from building on a tip.
func (s *Sequencer) isRival(best, tip api.Tip) bool {
	return best.Weight > 0 && best.Beats(tip) && !s.isOverruled(best.Ref()) && !s.isOwn(best.Ref())
}

// checkRivals fails if a node's status shows that a child of head might be a rival of another
// signer's block. Confirmed is the last block of head's chain that the node has had.
func (s *Sequencer) checkRivals(status api.Status, head *chain.Header, confirmed api.Tip) error {
	final := status.Certified
	switch {
	case status.State == api.Halted:
		return fmt.Errorf("the sequencer's node has halted: %s", status.Reason)
	case final.Height > head.Height, final.Height == head.Height && final.Height > 0 && final != head.Ref():
		return fmt.Errorf("%w: block %s is final, and the sequencer would build on block %s", ErrNodeBehind, final, head.Ref())
	case s.isRival(status.Best, confirmed):
		return &Conflict{status.Best.Ref(), fmt.Errorf("%w: it knows of block %s, which beats the sequencer's block %s", ErrNodeBehind, status.Best.Ref(), confirmed.Ref())}
	}
	return nil
}

// checkNode comes before blocks are signed. It hands the node whatever it lacks of
// the head's chain. If it finds that nothing may be signed it sets refusal, which then stands until
// the node has answered otherwise. Any other error means that the node did not answer, or
// did not take a block.
func (s *Sequencer) checkNode(ctx context.Context) (api.Status, error) {
	status, err := s.askNode(ctx)
	if err != nil || s.refusal != nil {
		return status, err
	}
	if len(s.unconfirmed) > 0 {
		if err := s.submitUnconfirmed(ctx, nil); err != nil {
			if s.nodeAnswers(ctx) {
				s.refusal = err
			}
			return status, err
		}
		status, err = s.askNode(ctx)
		if err != nil || s.refusal != nil {
			return status, err
		}
	}
	if keepsUp(status, s.head) {
		return status, nil
	}
	// The node has lost blocks that it confirmed, as with its disk, or has rejected one.
	path, err := s.pathFromNode(ctx, status, s.head)
	if err == nil {
		err = s.submitAgain(ctx, path)
	}
	s.refusal = err
	return status, err
}

// askNode gets the node's status and sets refusal by it. It waits a while for a node that lacks contact.
func (s *Sequencer) askNode(ctx context.Context) (api.Status, error) {
	for began := time.Now(); ; {
		status, err := s.cfg.Node.Status(ctx)
		if err != nil {
			return status, err
		}
		s.noteFinalized(status.Finalized)
		s.refusal = s.judge(status, s.head, s.confirmed)
		if !errors.Is(s.refusal, errNoContact) || waitedEnough(began, status) || pause(ctx, pollPeriod) != nil {
			return status, nil
		}
	}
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

func (s *Sequencer) submitUnconfirmed(ctx context.Context, streamed *stream) error {
	taken, err := submitBranch(len(s.unconfirmed), func(i int, whole bool) error {
		if whole {
			return s.cfg.Node.SubmitBlock(ctx, s.unconfirmed[i].Block)
		}
		return s.submitSealed(ctx, *s.unconfirmed[i], streamed)
	})
	if taken > 0 {
		s.confirmed = api.TipOf(s.unconfirmed[taken-1].Header)
	}
	s.unconfirmed = slices.Delete(s.unconfirmed, 0, taken)
	return s.noteRefused(func() *chain.Header { return s.unconfirmed[0].Header }, err)
}

// submitAgain hands over blocks from the journal.
func (s *Sequencer) submitAgain(ctx context.Context, path []journal.Signed) error {
	taken, err := submitBranch(len(path), func(i int, _ bool) error {
		block, err := heldBlock(s.journal, path[i].Ref())
		if err != nil {
			return err
		}
		if err = s.cfg.Node.SubmitBlock(ctx, block); err != nil {
			return fmt.Errorf("submitting block %s again: %w", path[i].Ref(), err)
		}
		return nil
	})
	return s.noteRefused(func() *chain.Header { return path[taken].Header }, err)
}

// pathFromNode lists the journal's blocks that lead from the chain of the node's head to
// a tip, lowest first. It fails with errRuledOut, or errGroupRuledOut, if they fork from it below finality.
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
			case want.Height <= status.Finalized.Height && s.cfg.Group != nil:
				return nil, errGroupRuledOut
			case want.Height <= status.Finalized.Height:
				return nil, errRuledOut
			}
		}
		e, ok := s.journal.Find(want)
		if !ok {
			return nil, fmt.Errorf("%w: block %s was signed, but the node is at block %s and lacks block %s or has rejected it",
				ErrNodeBehind, tip.Ref(), status.Head, want)
		}
		path, want = append(path, e), e.ParentRef()
	}
}
