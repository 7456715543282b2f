package sequencer

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

// outlook is all that decides on which block the signers may build.
type outlook struct {
	// tip is the journal's last block. It is nil if there is none, or if its chain lacks a final or an adopted block.
	tip *chain.Header
	// fresh is where they begin again without a tip. See freshStart.
	fresh *chain.Header
	node  api.Status
	// foreign says that the node's best header is not in the journal, and has not been overruled.
	foreign bool
	// mayHaveLost says that the journal may be old, and that it lacks the node's head, which a block on the tip would replace.
	mayHaveLost bool
}

// parent answers "on which block may I build?", at a takeover and before each block. Nothing else does.
//
// By themselves the signers only extend their journal's tip, and they leave it only for a block that is final or
// adopted. A block that their journal lacks may be one that they have lost, or a thief's, and nothing tells
// those apart. So beside one that beats theirs they stop, whether or not they have restarted, until a command names it.
// See journal/signers-only-extend.md.
func (o outlook) parent() (*chain.Header, error) {
	parent, final, best := o.tip, o.node.Certified, o.node.Best
	if parent == nil {
		parent = o.fresh
	}
	switch {
	case o.node.State == api.Halted:
		return nil, fmt.Errorf("the sequencer's node has halted: %s", o.node.Reason)
	case parent == nil:
		return nil, fmt.Errorf("%w: block %s is final, and the signer's last block does not follow it", ErrNodeBehind, o.node.Finalized)
	case final.Height > parent.Height, final.Height == parent.Height && final.Height > 0 && final != parent.Ref():
		return nil, fmt.Errorf("%w: block %s is final, and the sequencer would build on block %s", ErrNodeBehind, final, parent.Ref())
	case o.foreign && best.Weight > 0 && best.Beats(api.TipOf(parent)):
		return nil, stopBeside(best.Ref(), fmt.Errorf("%w: it knows of block %s, which the journal lacks, and which beats the sequencer's block %s", ErrNodeBehind, best.Ref(), parent.Ref()))
	case o.mayHaveLost: // whichever is the heavier, since the journal may end with a deposed leader's blocks
		return nil, stopBeside(o.node.Head, fmt.Errorf("%w: it has block %s, which the journal lacks, and which a child of block %s would replace", ErrNodeBehind, o.node.Head, parent.Ref()))
	}
	return parent, nil
}

// chooseParent is outlook.parent. Either header may be nil. InDoubt says that the journal may be old.
func (s *Sequencer) chooseParent(ctx context.Context, status api.Status, tip, fresh *chain.Header, inDoubt bool) (*chain.Header, error) {
	o := outlook{tip: tip, fresh: fresh, node: status, foreign: !s.isOwn(status.Best.Ref()) && !s.isOverruled(status.Best.Ref())}
	if from := cmp.Or(tip, fresh); inDoubt && from.Ref() != status.Head && s.journal.Recall(status.Head) == nil && !s.isOverruled(status.Head) {
		path, err := s.pathFromNode(ctx, status, from)
		if err != nil && !errors.Is(err, ErrNodeBehind) && !errors.Is(err, errRuledOut) { // the publisher reports those two
			return nil, err
		}
		o.mayHaveLost = err == nil && (len(path) == 0 || path[0].ParentRef() != status.Head)
	}
	parent, err := o.parent()
	if stop, ok := err.(*Conflict); ok {
		err = stopBeside(stop.Block, fmt.Errorf("%w%s", stop.Reason, s.journal.VouchedClause(highestFinal(status))))
	}
	return parent, err
}

// anchor is the highest block that the chain must have: the settled one, or the node's finalized one.
func (s *Sequencer) anchor(status api.Status) chain.Ref {
	if settled := s.journal.State().Settled; settled.Height > status.Finalized.Height {
		return settled
	}
	return status.Finalized
}

// lacks reports whether a tip's chain is known not to have a block.
func (s *Sequencer) lacks(ctx context.Context, tip, block chain.Ref) bool {
	return s.journal.Excludes(tip, block) || s.isRuledOutBelowJournal(ctx, tip, block)
}

// freshStart is where signers begin again that cannot keep their tip: at the anchor, or at a descendant of it that the journal has.
// A journal that has never had a tip, as that of a new group, has no block to leave. It begins at the node's head, and CheckSigned holds finality back.
func (s *Sequencer) freshStart(ctx context.Context, status api.Status) (*chain.Header, error) {
	if status.State == api.Unwinding {
		return nil, fmt.Errorf("%w: it is %s", ErrNodeBehind, status.Reason)
	}
	anchor := s.anchor(status)
	start, err := s.nodeHeader(ctx, anchor)
	if err != nil && anchor != status.Finalized {
		return s.settledOffTheNodesChain(ctx, anchor, err)
	}
	if s.journal.State().Tip == nil || (s.isOwn(status.Head) && !s.journal.Excludes(status.Head, anchor)) {
		return s.nodeHeader(ctx, status.Head)
	} else if err != nil {
		return nil, err
	}
	own := s.journal.HighWater(start, anchor)
	if base, _ := s.journal.Path(anchor, own.Ref()); base == anchor {
		return own, nil
	}
	return start, nil
}

// settledOffTheNodesChain finds the settled block in the journal, or among the branches that the node has left, as for a thief's.
func (s *Sequencer) settledOffTheNodesChain(ctx context.Context, settled chain.Ref, absent error) (*chain.Header, error) {
	if h := s.journal.Header(settled); h != nil {
		return h, nil
	} else if h, err := s.cfg.Node.Header(ctx, api.AtHash(settled.Hash)); err == nil && h.Ref() == settled {
		return h, nil
	}
	return nil, fmt.Errorf("the signers have settled block %s: %w", settled, absent)
}
