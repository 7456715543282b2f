package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

// genesis is the chain's, under the rules record in force.
func (n *Node) genesis() *chain.Genesis {
	if n.core == nil {
		return n.cfg.Genesis
	}
	return n.core.Stages.View().Genesis()
}

// Rules is the rules record in force, or nil. It never fails, and has the form that client.Client's has.
func (n *Node) Rules(context.Context) (*chain.Record, error) { return n.genesis().Record(), nil }

// SubmitRules publishes a rules record, and returns once it is saved and in force. The record that the node has
// already succeeds. Without force it refuses one that voids a block of the head's chain, and a new finality key whose
// certificate is below the highest or off that chain. After api.ErrRejected nothing has changed. After api.ErrOutcomeUnknown
// the record may have been published. A record cannot be taken back, only outnumbered.
func (n *Node) SubmitRules(ctx context.Context, r *chain.Record, force bool) error {
	for taken := false; !taken; {
		var latest *chain.Genesis
		if err := n.call(func() error { latest = n.core.Latest(); return nil }); err != nil {
			return err
		}
		next, err := latest.With(r)
		if errors.Is(err, chain.ErrOldRecord) && r.ID() == latest.Record().ID() {
			break
		} else if err != nil {
			return fmt.Errorf("%w: %w", unpublished(api.ErrRejected), err)
		}
		var refusal error
		take := func() { // in a turn
			if !force {
				refusal = checkVoidsNothing(latest, next, n.core.Stages.Head())
			}
			if taken = refusal == nil && latest == n.core.Latest(); taken {
				n.core.TakeRules(next)
			}
		}
		rekeys := !latest.CurrentFinalityKey().Equal(next.CurrentFinalityKey())
		switch c := r.FinalityCertificate(); {
		case !force && rekeys && c == nil:
			err = api.ErrRejected.With("rules record %d goes back to the founding finality key, and has no certificate of it; attach one, or use force", r.Number)
		case !force && rekeys:
			err = n.ifSucceedsHighest(ctx, c.Block, take)
		case !force && c != nil && !bytes.Equal(r.Certificate, latest.NextRecord().Certificate): // it would be public
			err = n.ifCertifiable(ctx, c.Block, chain.Ref{}, take)
		default:
			err = n.call(func() error { take(); return nil })
		}
		if rejected, ok := errors.AsType[*api.Error](errors.Join(err, refusal)); ok {
			return unpublished(rejected)
		} else if err != nil {
			return err
		}
	}
	err := n.until(ctx, func() (bool, error) { return n.core.Stages.HasTaken(r.ID()), nil })
	if err != nil {
		return fmt.Errorf("%w: %w", api.ErrOutcomeUnknown.With("the rules record may have been published, so submit it again"), err)
	}
	return nil
}

func checkVoidsNothing(current, next *chain.Genesis, head *chain.Header) error {
	if from, changes := current.FirstChange(next); changes && from <= head.Height {
		return api.ErrRejected.With("rules record %d changes the key from height %d, and the head is at %d; sign record %d with a later height, or use force to void those blocks",
			next.Record().Number, from, head.Height, next.Record().Number+1)
	}
	return nil
}

// ifSucceedsHighest is ifCertifiable for the first certificate of a new finality key.
func (n *Node) ifSucceedsHighest(ctx context.Context, block chain.Ref, then func()) error {
	var tooLow error
	err := n.ifCertifiable(ctx, block, chain.Ref{}, func() {
		if highest := n.core.Stages.Certificate(); highest != nil && highest.Block.Height > block.Height {
			tooLow = api.ErrRejected.With("the record's certificate is for block %s, and block %s is certified already; "+
				"attach a later one, or use force to leave a wrong certificate", block, highest.Block)
		} else {
			then()
		}
	})
	return errors.Join(err, tooLow)
}
