package recovery

import (
	"cmp"
	"errors"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/snapshot"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// A node without a checkpoint must end a snapshot at a block whose root it has checked. If finality has overtaken those, peers have
// only later chunks. The node tries to take them back with its saved diffs. If that fails, or no peer sends them, it replays. The snapshot
// is set aside until the replay has passed it, so that a checkpoint which is given meanwhile finishes it at once.

// overtaken is such a snapshot, once it has all the chunks that it will get.
type overtaken struct {
	checked  chain.Ref                // the node's last head
	owedFrom uint64                   // see search
	check    func(*chain.Block) error // all but its root
}

func (n *node) giveUpChunks() {
	o := overtaken{checked: n.Saver.Durable().Checked, check: n.Check}
	if n.Head.Rebuilding() {
		o.owedFrom = max(n.Head.FormerBottom(), 1)
	}
	n.snapshot.GiveUp()
	n.history.ForgetChecked()
	n.Head.Unroot()
	n.next.first = o.finishOrSetAside
}

func (o overtaken) finishOrSetAside(s *search) (outcome, error) {
	finished, err := o.finish(s)
	lostBlock := storage.IsDamage(err) && !errors.Is(err, statedb.ErrCorrupt) // which the replay will fetch
	if finished || (err != nil && !lostBlock) {
		return nil, err
	}
	return nil, s.state.SetAside()
}

func (o overtaken) finish(s *search) (bool, error) {
	imported, _ := s.state.Importing()
	if !imported.Salvaged || len(imported.Missing) > 0 {
		return false, nil
	}
	end, err := s.finalHeader(min(max(s.applied, o.checked.Height), imported.Highest))
	if err == nil && end.Height > s.applied && end.Ref() != o.checked { // its former head has lost
		end, err = s.finalHeader(s.applied)
	}
	if err != nil {
		return false, err
	}
	listable := min(cmp.Or(o.owedFrom, end.Height), end.Height) + snapshot.MaxPassedHeaders
	blocks := o.blocks(s, imported.Lowest+1, end, min(imported.Highest, listable))
	saved := storage.DiffsDownFrom(s.store, s.final(), imported.Highest, min(s.progress.Kept.From, imported.Lowest+1))
	finished, err := s.state.FinishImportBelow(s.ctx, blocks, saved, statedb.BlockOf(end, nil), s.progress.Base)
	if finished {
		if s.state.Head() != end.Ref() {
			s.owedFrom = o.owedFrom
		}
		s.log.Info("the state is complete", "at", s.state.Head(), "base", s.progress.Base.Height)
	}
	return finished, err
}

// blocks yields the final ones from a height to the last that was checked. It goes on as far as another
// height, while they are saved and pass every check but that of the root. A replay meets the one that it stops at.
func (o overtaken) blocks(s *search, first uint64, checked *chain.Header, last uint64) statedb.Blocks {
	return func(yield func(statedb.Block, error) bool) {
		run := s.final()
		for b, err := range storage.FinalBlocks(s.store, run, first, checked.Height) {
			if !yield(b, err) || err != nil {
				return
			}
		}
		for below := checked; below.Height < min(last, run.Last); {
			line, err := storage.ReadFinal(s.store, run, below.Height+1, below.Height+1)
			if err != nil || !line[0].Parts.Has(blockstore.Whole) || storage.JudgeHeader(line[0], below) != nil {
				return
			}
			below = line[0].Header
			b, err := storage.ReadBlock(s.store, below, blockstore.Payload)
			if err != nil || o.check(b) != nil || !yield(statedb.BlockOf(below, b.Diff), nil) {
				return
			}
		}
	}
}
