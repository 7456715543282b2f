package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/vet"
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
// already succeeds. Without force the node must be live at the tip, and refuses the mistakes that the signers do, such as a
// record that voids a block or has a wrong certificate. After api.ErrRejected nothing has changed. After api.ErrOutcomeUnknown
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
		take := func(offChain error) { // in a turn
			if !force {
				refusal = vet.Record(latest, next, n.knownOfChain(offChain), false)
			}
			if taken = refusal == nil && latest == n.core.Latest(); taken {
				n.core.TakeRules(next)
			}
		}
		if c := vet.NewCertificate(latest, next); c != nil && !force {
			err = n.ifCertifiable(ctx, c.Block, chain.Ref{}, func() { take(nil) })
			if offChain := err; errors.Is(offChain, api.ErrRejected) {
				err = n.call(func() error { take(offChain); return nil })
			}
		} else {
			err = n.call(func() error { take(nil); return nil })
		}
		if err != nil {
			return err
		} else if refusal != nil {
			return unpublished(api.ErrRejected.With("not taking rules record %d: %v; anybody may still publish it, so any other must have a higher number", r.Number, refusal))
		}
	}
	err := n.until(ctx, func() (bool, error) { return n.core.Stages.HasTaken(r.ID()), nil })
	if err != nil {
		return fmt.Errorf("%w: %w", api.ErrOutcomeUnknown.With("the rules record may have been published, so submit it again"), err)
	}
	return nil
}

// knownOfChain is what the node judges a record by. It is called within a turn.
func (n *Node) knownOfChain(offChain error) vet.Known {
	s := n.core.Stages.Status()
	known := vet.Known{
		Confirmed: max(s.Head.Height, s.Heaviest.Height, s.TopFinal.Height), Final: s.Finalized.Height,
		Retired: n.core.Stages.RetiredFinalityKeys(), OffChain: offChain,
	}
	if c := n.core.Stages.Certificate(); c != nil {
		known.Certified = c.Block.Height
	}
	// Old finality is no sign of a node that is behind, and a record may be its cure.
	if why := s.Unready(); why != "" && (s.Mode != stages.Live || s.Staleness != stages.OldFinality) {
		known.Doubt = fmt.Errorf("the node may not know how far the chain has come, as it is %s; give it to the signers, or to a node that is ready", why)
	}
	return known
}
