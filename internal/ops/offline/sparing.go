package offline

import (
	"context"
	"errors"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

var errNeedsNode = errors.New("the state on disk is damaged, or does not fit the saved blocks, and has been left as it is; " +
	"start the node, which can mend it with its settings and its peers")

// sparingState is the state as a tool's stages see it. They have no peers and may lack the node's
// checkpoint, so they would give up much that the node can use. They may add to it, and give up nothing
// that the saved blocks cannot bring back.
type sparingState struct {
	*storage.OnDisk
	progress blockstore.Progress
	ctx      context.Context
	store    storage.Store
}

// Replace fails unless the state holds nothing, has a replay beside it, or is damaged and can be replayed from blocks that are all sound.
func (s sparingState) Replace() error {
	p := s.progress
	_, importing := s.Importing()
	replayable := p.Applied > 0 && p.Base.Height == 0 && p.Kept.From <= 1 && len(p.Gaps) == 0 && p.Final[0].First == 0 && p.Final[0].Last >= s.Oldest()
	if _, kept := s.Kept(); (!importing && s.Head().Height == 0) || (s.ReplayBegun() && !kept) {
		return s.OnDisk.Replace()
	}
	if !replayable || (!importing && s.Damage() == nil) || stages.CheckAppliedBlocks(s.ctx, s.store, p, s.Head()) != nil {
		return errNeedsNode
	}
	return s.OnDisk.Replace()
}

func (s sparingState) Salvage(context.Context, uint64, statedb.Blocks) (statedb.Progress, error) {
	return statedb.Progress{}, errNeedsNode
}

func (s sparingState) SetAside() error { return s.Replace() }

func (s sparingState) MarkUnfit() error { return errNeedsNode }

// DropIncoming leaves it for the node's next start.
func (s sparingState) DropIncoming() error { return nil }
