package sequencer

import (
	"cmp"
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

// Conflict is the error of a signer that has stopped beside an invalid block of its own, or another signer's header.
// For a rules record that would void its blocks, Block has the height of the first and the record's hash.
// It cannot tell whether to go on would replace a confirmed block, so it waits for its node to catch up, or for Overrule.
type Conflict struct {
	Block  chain.Ref
	Reason error
}

func (c *Conflict) Error() string {
	return fmt.Sprintf("%v; if that lasts, and the chain is to go on without block %d, run `tessel group overrule %s`, or open a lone signer with that as Overrule",
		c.Reason, c.Block.Height, c.Block.Hash)
}

func (c *Conflict) Unwrap() error { return c.Reason }

// Overrule ends a Conflict, by one entry in the journal. It gives up a block and its descendants, if it is invalid or no node of the signers has it, unless one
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
	}
	if err == nil && parent == nil {
		parent, err = c.nodeHeader(ctx, invalid.ParentRef())
	}
	if err != nil {
		return refusal("overruling", invalid.Ref(), err)
	}
	return c.leave(invalid, parent)
}

// giveUpMissing goes back to where the journal was before it carried on from a block that no member's node has any longer.
func (c commands) giveUpMissing(ctx context.Context, block chain.Ref) error {
	missing, before := c.journal.Header(block), c.journal.Before(block)
	others, _ := c.log.Others()
	if missing == nil || before == nil || slices.ContainsFunc(others, func(s journal.Standing) bool { return s.Handed.Height >= block.Height }) {
		return refusal("overruling", block, errors.New("another member's node has it; connect the members' nodes to each other"))
	} else if kept, err := c.descends(ctx, before.Ref(), c.next.Settled); !kept {
		return refusal("overruling", block, cmp.Or(err, fmt.Errorf("block %s is settled", c.next.Settled)))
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
	return &Conflict{first().Ref(), err}
}
