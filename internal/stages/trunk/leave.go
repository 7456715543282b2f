package trunk

import (
	"cmp"
	"context"
	"errors"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/applier"
	"github.com/tessel-network/tessel/internal/stages/blocktree"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// errStale means that the head's chain no longer has a rival's fork, or that finality has passed it.
var errStale = errors.New("the fork has been unwound or passed")

// Leave takes the state off the trunk, if finality has ruled that out or a rival is whole and
// wins. Either way it ends as after a crash: recovery finds the state, and places the head there.
func (k *Keeper) Leave() {
	if !k.head.HasState() || k.loop.StateBusy() || k.finality.Halted() {
		return
	}
	p := k.pursuit
	switch {
	case k.RuledOut() && k.saver.FinalRun().Last >= k.agreement.ruledOutAt:
		k.loop.Log.Warn("finality has ruled out the head's chain far below the head", "head", k.head.Node().Ref())
		for n := range k.tree.At(k.tree.Root().Height + 1) {
			if n.Attached() {
				k.tree.Kill(n)
			}
		}
		k.leave()
	case p != nil && p.fork != nil && p.whole == len(p.tops) && k.atRest(p) && k.settled() && p.fork.Height >= k.head.Final().Height && k.mayWin(p.tip):
		k.validate(p)
	}
}

func (k *Keeper) leave() {
	k.applier.NoteUnwind(k.head.Applied().Height, k.head.Final().Height)
	k.view.Freeze()
	k.head.LeaveTrunk(k.RuledOut())
	k.dropPursuit()
	k.agreement, k.rivals.patience, k.left = new(agreement), 0, true
}

// validate applies a rival out of the readers' sight, and if every block passes, makes it the state.
func (k *Keeper) validate(p *pursuit) {
	k.applier.DropBranch()
	ctx, cancel := context.WithCancel(k.loop.Context())
	p.validating, p.cancel = true, cancel
	at := k.head.Applied().Ref()
	var invalid *chain.Header
	var removed []view.Line
	var err, flushErr error
	k.loop.DoState(machine.Cost{ReadBytes: int(p.tip.Height-p.fork.Height) * blocktree.UsualBlockBytes}, func() {
		removed = view.LinesOf(k.state, at, p.fork.Height+1)
		if err = k.switchTo(ctx, p, at); err == nil {
			flushErr = k.state.Flush() // the saved blocks alone would not lead a restart here at once
		} else if block, why := applier.Verdict(err); why != nil {
			if line, _ := storage.ReadLine(k.store, block, block.Height); line != nil {
				invalid = line[0].Header
			}
		}
	}, func() {
		defer cancel()
		p.validating = false
		if _, lost := errors.AsType[*storage.LostPayload](err); lost && ctx.Err() != nil { // finality has discarded it
			err = errStale
		}
		if err != nil {
			k.blame(p, invalid, err)
			return
		}
		k.loop.Log.Info("reorg", "removed", at.Height-p.fork.Height, "from", at, "to", p.tip.Ref())
		k.headers.NoteUnread(k.head.Final().Height+1, p.tip.Height)
		k.view.NoteLeft(removed)
		k.leave()
		k.loop.Succeeded(flushErr)
	})
}

// switchTo runs in a job.
func (k *Keeper) switchTo(ctx context.Context, p *pursuit, from chain.Ref) error {
	if p.fork.Height > from.Height {
		return errStale
	}
	if own, err := k.state.Ancestor(from, p.fork.Height); err != nil {
		return err
	} else if own != p.fork.Ref() {
		return errStale
	}
	branch, err := k.state.Branch(p.fork.Height)
	if err != nil {
		return err
	}
	defer branch.Discard()
	err = branch.Apply(ctx, func(yield func(statedb.Block, error) bool) {
		for index := range p.tops {
			top, first := p.page(index)
			line, err := storage.ReadLine(k.store, top, first)
			if err != nil {
				yield(statedb.Block{}, err)
				return
			}
			for b, err := range k.applier.SavedBlocks(line) {
				if !yield(b, err) || err != nil {
					return
				}
			}
		}
	})
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	return branch.Commit()
}

// blame deals with an error from validating. Invalid is the header of the block that it names, if that could be read.
func (k *Keeper) blame(p *pursuit, invalid *chain.Header, err error) {
	_, why := applier.Verdict(err)
	_, lostHeaders := errors.AsType[*storage.LostHeaders](err)
	lost, lostPayload := errors.AsType[*storage.LostPayload](err)
	switch {
	case invalid != nil:
		k.headers.RejectSaved(invalid, why)
		k.refute(p, invalid.Height)
	case why != nil, lostHeaders, errors.Is(err, errStale), errors.Is(err, context.Canceled):
		k.dropPursuit() // the next one will fetch what is lost
	case lostPayload:
		k.loop.Succeeded(err)
		p.wanted = []storage.LostPayload{*lost}
	default:
		k.dropPursuit()
		k.loop.Succeeded(err)
	}
}
