package offline

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// Repair has the node fix what a check has found, when it next runs. It will
// fetch damaged blocks again. A damaged state is cut down to its sound parts now, and the node
// builds the rest from its own blocks or, if it has pruned them, from its peers. It will also judge again the
// blocks that it has found invalid, in case damage was the cause.
func (d *Data) Repair(ctx context.Context, r Report) error {
	if r.incoming {
		if err := d.state.SalvageIncoming(ctx); err != nil {
			return err
		}
	}
	if r.DamagedState && !r.mended {
		if err := d.repairState(ctx); err != nil {
			return err
		}
	}
	imported, _ := d.state.Importing()
	reached := imported.Highest
	if d.state.Damage() != nil { // it has been left to the node
		reached = max(reached, d.state.Head().Height)
	}
	if d.willFetchState() {
		reached = math.MaxUint64
	}
	pardons, err := d.leaveVerdicts(r.verdicts, reached)
	if err != nil {
		return err
	}
	d.repaired += r.Faults
	p := d.progress()
	p.NoteLost(r.Heights)
	if slices.ContainsFunc(pardons, func(b chain.Ref) bool { return b.Height <= p.Checked.Height }) {
		p.Checked = chain.Ref{}
	}
	if len(pardons) > 0 {
		stages.Pardon(&p)
	}
	return d.store.Commit(&blockstore.Batch{Pardons: pardons, Progress: &p})
}

// repairState keeps what verifies. A state that is sound in itself, but is not the one that its block names, is left to be replaced.
func (d *Data) repairState(ctx context.Context) error {
	if d.state.Damage() == nil {
		return d.state.MarkUnfit()
	}
	d.Progress("sound parts", 0, 1)
	return stages.SalvageOffline(ctx, d.store, d.state, d.Genesis.Origin().Header, d.progress())
}

// willFetchState reports whether the node has a checkpoint, and no state from which to apply
// blocks. It may then take one beyond any block, without judging that.
func (d *Data) willFetchState() bool {
	p := d.progress()
	_, importing := d.state.Importing()
	mayFetch := p.Checkpoint.Height > 0 || p.Base.Height > 0 || p.Final[0].First > 0
	return mayFetch && (importing || d.state.Head().Height < max(p.Checkpoint.Height, p.Final[0].First, 1))
}

// leaveVerdicts takes the state on disk off the blocks that were judged invalid, and returns
// those that can be judged again. A block is judged only as it is applied, so one that a
// state has passed would be accepted unseen. A damaged state, which has reached some height,
// cannot go back, and so keeps the verdicts up to there.
func (d *Data) leaveVerdicts(verdicts []chain.Ref, damagedReached uint64) (pardons []chain.Ref, _ error) {
	for _, block := range verdicts {
		if block.Height <= damagedReached {
			continue
		}
		if err := storage.Leave(d.state, block); err == nil {
			pardons = append(pardons, block)
		} else if !errors.Is(err, statedb.ErrNotRetained) {
			return nil, err
		}
	}
	if len(pardons) == 0 {
		return nil, nil
	}
	return pardons, d.state.Flush()
}
