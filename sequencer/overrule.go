package sequencer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// maxOverruledStep keeps a stolen key from using up the range of weights. Only a certificate passes a heavier header.
const maxOverruledStep = 1 << 32

// Conflict is the error of a signer that has stopped beside an invalid block of its own, or a header that its journal lacks.
// For a rules record that would void its blocks, Block has the height of the first and the record's hash.
// It cannot tell whether to go on would replace a confirmed block, so it waits for its node to catch up, or for Overrule or Adopt.
type Conflict struct {
	Block  chain.Ref
	Reason error
}

// foreignBlock is the reason for a Conflict that Adopt can end too.
type foreignBlock struct{ error }

func (f foreignBlock) Unwrap() error { return f.error }

// stopBeside is the Conflict at a block that the journal lacks.
func stopBeside(block chain.Ref, reason error) error { return &Conflict{block, foreignBlock{reason}} }

// unlessBehind takes the advice out of a stop at a block that the journal lacks, unless this member leads. A standby's journal may
// only be behind, and the block the group's own.
func (s *Sequencer) unlessBehind(err error) error {
	if foreign, ok := errors.AsType[foreignBlock](err); ok {
		if lead, _ := s.log.Lead(); !lead.Mine {
			return fmt.Errorf("%w; this member does not lead, so that may be a block of the group's that it has yet to get", foreign.error)
		}
	}
	return err
}

func (c *Conflict) Error() string {
	without := fmt.Sprintf("the chain is to go on without block %d, run `tessel group overrule %s`", c.Block.Height, c.Block.Hash)
	if !errors.As(c.Reason, new(foreignBlock)) {
		return fmt.Sprintf("%v; if that lasts, and %s, or open a lone signer with that as Overrule", c.Reason, without)
	}
	return fmt.Sprintf("%v; if that lasts, find out who has signed it: if it and its ancestors are your own, as after a restore, run `tessel group adopt %d:%s`; "+
		"if they are not, and %s; a lone signer may also be opened with that hash as Adopt or Overrule", c.Reason, c.Block.Height, c.Block.Hash, without)
}

func (c *Conflict) Unwrap() error { return c.Reason }

// Overrule ends a Conflict, by one entry in the journal. It gives up a block and its descendants, if no node of the signers takes it or has it, unless one
// is settled; a lone signer must then call Lead, or be opened again. Or it has the next block outweigh another
// signer's header, if that adds at most 2^32. Or, given the hash of a rules record that its node has, it forces that.
// It takes nothing else, and does nothing for one that it has taken before.
//
// Who may call it, and its errors, are as for Settle. A group gives up a block even while
// some members run release 28fb20fa, if its leader does not, but outweighs a header only once none does.
func (s *Sequencer) Overrule(ctx context.Context, block chain.Hash) error {
	return s.log.Overrule(ctx, block)
}

func (c commands) Overrule(ctx context.Context, block chain.Hash) error {
	c.next.lock()
	defer c.next.unlock()
	if c.next.closed {
		return refusal("overruling", block, errNotBuilding)
	}
	return c.overrule(ctx, block)
}

func refusal(doing string, block fmt.Stringer, reason error) error {
	return fmt.Errorf("%w: not %s block %s: %w", journal.ErrRejected, doing, block, reason)
}

// overrule needs the appender's lock. A leader that has stopped is not building, so only its entry's After shows that it is up to date.
func (c commands) overrule(ctx context.Context, block chain.Hash) error {
	now := c.journal.State()
	if c.journal.GaveUp(block) || (slices.Contains([]chain.Hash{now.Overruled.Hash, c.journal.Record().ID().Hash}, block) && block != chain.Hash{}) {
		return nil
	} else if block == now.Settled.Hash && now.Settled.Height > 0 {
		return refusal("overruling", block, errors.New("it is settled, or has been adopted"))
	}
	for _, invalid := range []*chain.Header{now.Disowned, c.invalid.Load()} {
		if invalid != nil && invalid.Hash() == block {
			return c.giveUp(ctx, now, invalid)
		}
	}
	if stop, ok := errors.AsType[*Conflict](c.publisher.failure()); ok && stop.Block.Hash == block && errors.As(stop, new(missingBlock)) {
		return c.giveUpMissing(ctx, stop.Block)
	}
	status, err := c.cfg.Node.Status(ctx)
	if err != nil {
		return refusal("overruling", block, err)
	} else if r, _ := c.betterRecord(ctx, status); r != nil && r.ID().Hash == block {
		return c.commitRules(ctx, r, true, true)
	}
	rival, err := c.findRival(ctx, status, block)
	if err != nil {
		return refusal("overruling", block, err)
	}
	c.cfg.Log.Warn("outweighing another signer's header, at the operator's word", "block", rival.Ref())
	decisions := c.next.Decisions
	decisions.Overruled, decisions.OverruledWeight = rival.Ref(), max(rival.Weight, decisions.OverruledWeight) // no block may have outweighed the last yet
	return c.decide(ctx, decisions)
}

// giveUp records that no node can take a block, whose parent is in the journal or on the node's chain.
func (c commands) giveUp(ctx context.Context, now journal.State, invalid *chain.Header) (err error) {
	parent := c.journal.Header(invalid.ParentRef())
	if invalid == now.Disowned {
		parent, err = now.Base, c.checkUnpublished(ctx, invalid)
	} else {
		err = c.checkRefusedByMost(invalid.Ref())
	}
	if err == nil && parent == nil {
		parent, err = c.nodeHeader(ctx, invalid.ParentRef())
	}
	if err != nil {
		return refusal("overruling", invalid.Ref(), err)
	}
	return c.leave(invalid, parent)
}

// checkRefusedByMost fails unless the nodes of a majority refuse a block, and no member's has taken it. Any one node may have the wrong rule.
func (s *Sequencer) checkRefusedByMost(block chain.Ref) error {
	if err := s.checkNotTaken(block); err != nil {
		return err
	}
	others, majority := s.log.Others()
	refusals := 1 + countOf(others, func(o journal.Standing) bool {
		if o.Refused == nil { // an older member says only that its node answers, and has not taken the journal
			return o.Neighbours != nil && o.Handed == chain.Ref{} && !o.Fit
		}
		return *o.Refused == block
	})
	if refusals < majority {
		return fmt.Errorf("only %d of the members' nodes are known to refuse it, and that takes %d; try again once the others run", refusals, majority)
	}
	return nil
}

// checkNotTaken fails if another member's node has taken one of the journal's blocks.
func (s *Sequencer) checkNotTaken(block chain.Ref) error {
	others, _ := s.log.Others()
	for _, o := range others {
		if base, _ := s.journal.Path(block, o.Handed); base == block {
			return fmt.Errorf("another member's node has taken block %s, so one of the two has the wrong rule or genesis file; put that right, or stop its member", block)
		}
	}
	return nil
}

// giveUpMissing leaves a block that the journal has carried on from, and that no member's node has any longer.
// It goes back to where the journal was before that, or if that is forgotten, to the last settled or final block.
func (c commands) giveUpMissing(ctx context.Context, block chain.Ref) error {
	missing, before, settled := c.journal.Header(block), c.journal.Before(block), c.next.Settled
	others, _ := c.log.Others()
	if missing == nil || slices.ContainsFunc(others, func(s journal.Standing) bool { return s.Handed.Height >= block.Height }) {
		return refusal("overruling", block, errors.New("another member's node has it; connect the members' nodes to each other"))
	} else if block.Height <= settled.Height {
		return refusal("overruling", block, fmt.Errorf("block %s is settled", settled))
	}
	if before == nil || before.Height < settled.Height || c.journal.Excludes(before.Ref(), settled) {
		status, err := c.cfg.Node.Status(ctx)
		if err == nil {
			before, err = c.nodeHeader(ctx, c.anchor(status))
		}
		if err != nil {
			return refusal("overruling", block, err)
		}
	}
	return c.leave(missing, before)
}

// leave commits an entry that gives up a block and its descendants, and moves to another.
func (c commands) leave(given, to *chain.Header) error {
	c.cfg.Log.Warn("giving up a block and its descendants, at the operator's word", "block", given.Ref())
	if err := c.append(journal.Entry{MoveTo: to, Invalid: given})(); err != nil {
		return err
	}
	c.reign.Store(nil) // its head is on the branch that it has given up
	return nil
}

// findRival looks among the best headers of the signers' nodes for one that can be outweighed.
func (c commands) findRival(ctx context.Context, status api.Status, block chain.Hash) (_ api.Tip, err error) {
	known := []api.Tip{status.Best}
	if block == status.Head.Hash && status.Head != status.Best.Ref() {
		head, err := c.nodeHeader(ctx, status.Head)
		if err != nil {
			return api.Tip{}, err
		}
		known = append(known, api.TipOf(head))
	}
	others, _ := c.log.Others()
	for _, s := range append(others, c.silentNodes.get()...) {
		known = append(known, bestOf(s))
	}
	tip := c.next.tip
	if tip == nil {
		if tip, err = c.nodeHeader(ctx, status.Head); err != nil {
			return api.Tip{}, err
		}
	}
	i := slices.IndexFunc(known, func(best api.Tip) bool { return best.Hash == block && best.Weight > 0 })
	if i < 0 || block == tip.Hash() || c.journal.Recall(known[i].Ref()) != nil {
		return api.Tip{}, errors.New("it is neither the lowest block that the node finds invalid, nor another signer's best header")
	}
	rival, own := known[i], c.journal.HighWater(tip, highestFinal(status)).Weight
	if rival.Ref() == highestFinal(status) {
		return rival, errors.New("it is final")
	} else if rival.Weight > own && rival.Weight-own >= maxOverruledStep {
		return rival, fmt.Errorf("it is heavier by %d, and the most that a signer adds is 2^32; force a certificate for a block that rules it out", rival.Weight-own)
	}
	return rival, nil
}

func bestOf(s journal.Standing) api.Tip {
	return api.Tip{Height: s.Best.Height, Hash: s.Best.Hash, Weight: s.BestWeight}
}

func (s *Sequencer) isOverruled(block chain.Ref) bool {
	return slices.Contains(s.journal.Overruled(), block)
}

// noteRefused takes the outcome of handing over some blocks, and the first that the node has not taken.
func (s *Sequencer) noteRefused(first func() *chain.Header, err error) error {
	if !errors.Is(err, chain.ErrInvalid) {
		s.invalid.Store(nil)
		return err
	}
	s.invalid.Store(first())
	if taken := s.checkNotTaken(first().Ref()); taken != nil {
		return fmt.Errorf("%w; but %w", err, taken)
	}
	return &Conflict{first().Ref(), err}
}
