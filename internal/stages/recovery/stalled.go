package recovery

import (
	"cmp"
	"errors"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/snapshot"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// A repair has two sources for what is lost, the saved blocks and peers' chunks, and turns to the other if one fails it.
//
//   - A node that builds the lost parts from its blocks may find one of those damaged. If no peer sends it, the node asks for the parts.
//   - A node without a checkpoint must end at a block whose root it has checked, and finality may have passed those. It takes later
//     chunks, and tries to take them back. If that fails, or no peer sends them, it sets the repair aside and replays.

// stall times a repair's wait for a block or a chunk.
type stall struct {
	timer    machine.Timer // nil unless it is waiting
	progress uint64        // when that was set
	expired  bool
}

// watchRepair gives up a source that has failed, or has supplied nothing for long enough though peers were heard.
func (r *Recovery) watchRepair() {
	k, idle := &r.repair.stall, !r.loop.StateBusy()
	forBlock, forChunk := idle && r.snapshot.Refilling(), idle && r.snapshot.AwaitsLaterChunks()
	progress := r.snapshot.BytesImported()
	if forBlock {
		progress = r.saver.WholeHeight()
	}
	waiting := (forBlock || forChunk) && !r.cutOff() && !r.finality.Halted()
	if k.timer != nil && (!waiting || progress != k.progress) {
		k.timer.Stop()
		*k = stall{}
	}
	switch {
	case (idle && r.snapshot.Futile()) || (forChunk && (k.expired || r.offline)):
		r.snapshot.GiveUp()
		r.repair.checked = r.saver.Durable().Checked
		r.history.ForgetChecked()
		r.head.Unroot()
		r.verdict = futile
	case k.expired:
		r.giveUpRefill()
	case waiting && k.timer == nil:
		k.timer, k.progress = r.loop.After(r.repairWait(), func() { k.expired = true }), progress
	}
}

func (r *Recovery) giveUpRefill() {
	r.loop.Log.Warn("no peer has sent a block that the repair of the state needs, so the node will fetch the lost parts instead", "height", r.saver.WholeHeight()+1)
	r.snapshot.GiveUpRefill()
	r.head.Unroot()
	r.verdict = unrefillable
}

// finishOrSetAside deals with a snapshot that cannot end at its highest block.
func (s *search) finishOrSetAside() error {
	finished, err := s.finishAtCheckedBlock()
	lostBlock := storage.IsDamage(err) && !errors.Is(err, statedb.ErrCorrupt) // which the replay will fetch
	if finished || (err != nil && !lostBlock) {
		return err
	}
	return s.state.SetAside()
}

func (s *search) finishAtCheckedBlock() (bool, error) {
	imported, _ := s.state.Importing()
	if !imported.Salvaged || len(imported.Missing) > 0 {
		return false, nil
	}
	end, err := s.finalHeader(min(max(s.applied, s.checked.Height), imported.Highest))
	if err == nil && end.Height > s.applied && end.Ref() != s.checked { // its former head has lost
		end, err = s.finalHeader(s.applied)
	}
	if err != nil {
		return false, err
	}
	run := s.progress.Final[0]
	listable := min(cmp.Or(s.heardFrom, end.Height), end.Height) + snapshot.MaxPassedHeaders
	blocks := s.thenValid(storage.FinalBlocks(s.store, run, imported.Lowest+1, end.Height), end, min(imported.Highest, listable))
	saved := storage.DiffsDownFrom(s.store, run, imported.Highest, min(s.progress.Kept.From, imported.Lowest+1))
	finished, err := s.state.FinishImportBelow(s.ctx, blocks, saved, statedb.BlockOf(end, nil), s.progress.Base)
	if finished {
		s.wentOn = s.state.Head() != end.Ref()
		s.log.Info("the state is complete", "at", s.state.Head(), "base", s.progress.Base.Height)
	}
	return finished, err
}

// thenValid goes on after the blocks up to a parent, as far as a height, while the final ones are saved and pass every check but that of the root.
// A replay meets the one that it stops at.
func (s *search) thenValid(checked statedb.Blocks, parent *chain.Header, last uint64) statedb.Blocks {
	return func(yield func(statedb.Block, error) bool) {
		for b, err := range checked {
			if !yield(b, err) || err != nil {
				return
			}
		}
		for below, run := parent, s.progress.Final[0]; below.Height < min(last, run.Last); {
			line, err := storage.ReadFinal(s.store, run, below.Height+1, below.Height+1)
			if err != nil || !line[0].Parts.Has(blockstore.Whole) || storage.JudgeHeader(line[0], below) != nil {
				return
			}
			below = line[0].Header
			b, err := storage.ReadBlock(s.store, below, blockstore.Payload)
			if err != nil || s.check(b) != nil || !yield(statedb.BlockOf(below, b.Diff), nil) {
				return
			}
		}
	}
}
