package recovery

import (
	"context"
	"errors"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/proof"
)

// tool works on the disk of a node that is not running.
type tool struct{ disk }

// SalvageOffline is the first step of a repair, for a node that is not running: the state that it leaves is sound,
// and the node finishes it. But with a damaged history it depends on finality what is sound, and read errors may pass.
// In those cases the state is left as it is, with a note for the node.
func SalvageOffline(ctx context.Context, store storage.Store, st *storage.OnDisk, genesis *chain.Header, p blockstore.Progress) error {
	s := tool{disk{ctx: ctx, store: store, state: st, genesis: genesis, progress: p}}
	imported, importing := st.Importing()
	height := imported.Highest
	if !importing && s.isAhead() {
		return errors.New("the damaged state is ahead of the saved certificates, and has been left as it is; start the node, which repairs it once it has them again")
	}
	if !importing {
		at, whole, err := s.salvageBlock()
		switch {
		case err != nil:
			return err
		case whole && at == nil:
			return st.MarkUnfit()
		case whole:
			height = at.Height
		case s.hasAppliedInvalid():
			height = st.Head().Height // so that no state is left at such a block
		default:
			return s.leaveToNode(proof.Prefix{})
		}
		if err := s.recordChecked(height); err != nil {
			return err
		}
	}
	sound, err := st.Salvage(ctx, height, storage.DiffsDownFrom(store, p.Final[0], height, p.Kept.From))
	if err != nil {
		return err
	}
	if st.MetReadError() && len(sound.Missing) > 0 {
		return s.leaveToNode(sound.Missing[0])
	}
	return st.CommitSalvage()
}

// hasAppliedInvalid reports that the saved headers of the state's chain above finality include one that is marked so.
func (s *tool) hasAppliedInvalid() (invalid bool) {
	_, _ = walkDown(s.ctx, s.store, s.state.Head(), s.final().Last, func(e blockstore.Entry) error {
		invalid = invalid || e.Parts.Has(blockstore.Invalid)
		return nil
	})
	return invalid
}

// leaveToNode saves where the node is to look for the damage; see Resume.
func (s *tool) leaveToNode(part proof.Prefix) error {
	p := s.progress
	p.LeftDamage = &part
	return s.store.Commit(&blockstore.Batch{Progress: &p})
}

// recordChecked saves that the state has checked the roots up to a height, which it will no longer show as an import.
func (s *tool) recordChecked(height uint64) error {
	p := s.progress
	final := min(height, p.Final[0].Last)
	if vouches, err := s.stateVouchesFor(final); !vouches || err != nil {
		return err
	}
	if head := s.state.Head(); height == head.Height {
		p.Checked = head
	} else {
		p.Applied = max(p.Applied, height)
	}
	return s.store.Commit(&blockstore.Batch{Progress: &p})
}
