package recovery

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/snapshot"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// A repair keeps what verifies of a damaged state, as an unfinished snapshot at a final block. It has two sources
// for the rest, the saved blocks and peers' chunks, and turns to the other if one fails it.
//
//   - A node that builds the lost parts from its blocks may find one of those damaged. If no peer sends it, the node asks for the parts.
//   - A node without a checkpoint must end at a block whose root it has checked, and finality may have passed those; see overtaken.go.

// downloadBytesPerSecond is a guess at how fast a state would be fetched again: 100 Mbit/s.
const downloadBytesPerSecond = 12_500_000

// repair watches such a snapshot.
type repair struct {
	*node
	failedAt *uint64       // the height of a salvage, if its failure is the last damage that was met
	reread   machine.Timer // has the state read again
	stall    stall
}

// stall times a repair's wait for a block or a chunk.
type stall struct {
	timer    machine.Timer // nil unless it is waiting
	progress uint64        // when that was set
	expired  bool
}

// repairWait is how long a repair waits for a source before it turns to a dearer one: about as long as fetching the state would take.
func (n *node) repairWait() time.Duration {
	_, bytes := n.State.Work()
	return max(skipTimeout, time.Duration(bytes/downloadBytesPerSecond)*time.Second)
}

// failedTwice is called for all damage, and reports that it has failed a salvage twice in a row at one height.
// The first time it may have come since the salvage was planned, and another block may then do.
func (r *repair) failedTwice() bool {
	last := r.failedAt
	if r.failedAt = nil; r.snapshot.SalvageFailed() {
		r.failedAt = new(r.snapshot.Floor())
	}
	return last != nil && r.failedAt != nil && *last == *r.failedAt
}

// watch gives up a source that has failed, or has supplied nothing for long enough though peers were heard.
func (r *repair) watch() {
	k, idle := &r.stall, !r.Loop.StateBusy()
	forBlock, forChunk := idle && r.snapshot.Refilling(), idle && r.snapshot.AwaitsLaterChunks()
	progress := r.snapshot.BytesImported()
	if forBlock {
		progress = r.Saver.WholeHeight()
	}
	waiting := (forBlock || forChunk) && !r.cutOff() && !r.finality.Halted()
	if k.timer != nil && (!waiting || progress != k.progress) {
		k.timer.Stop()
		*k = stall{}
	}
	switch {
	case (idle && r.snapshot.Futile()) || (forChunk && (k.expired || r.offline)):
		r.giveUpChunks()
	case k.expired:
		r.giveUpRefill()
	case waiting && k.timer == nil:
		k.timer, k.progress = r.Loop.After(r.repairWait(), func() { k.expired = true }), progress
	}
	// Read errors may pass, so the state is read again while no peer supplies what they have hidden.
	if r.reread == nil && idle && r.snapshot.Salvaging() && errors.Is(r.State.Damage(), syscall.EIO) {
		r.reread = r.Loop.After(r.repairWait(), func() {
			if r.reread = nil; !r.Loop.StateBusy() {
				r.snapshot.SalvageAgain()
			}
		})
	}
}

func (r *repair) stopRereading() {
	if r.reread != nil {
		r.reread.Stop()
		r.reread = nil
	}
}

func (n *node) giveUpRefill() {
	n.Loop.Log.Warn("no peer has sent a block that the repair of the state needs, so the node will fetch the lost parts instead", "height", n.Saver.WholeHeight()+1)
	n.snapshot.GiveUpRefill()
	n.Head.Unroot()
	n.next.first = func(s *search) (outcome, error) { return nil, s.state.UndoRefill(s.ctx) }
}

// repairState is the step for a damaged state. It has a snapshot begin with the sound parts, or wait
// until it can. If no repair can begin there, it has the state replaced.
func repairState(s *search) (outcome, error) {
	head := s.state.Head()
	if _, importing := s.state.Importing(); importing || s.skippedFrom != nil {
		return nil, nil // locate resumes it, or the skip sets it aside
	}
	if s.isAhead() {
		oldest := chain.Ref{Height: s.state.Oldest()}
		if own, err := s.state.Ancestor(head, oldest.Height); err == nil {
			oldest = own
		}
		return &ahead{at: oldest, damaged: true}, nil
	}
	at, whole, err := s.salvageBlock()
	var fork *statedb.Fork
	if err == nil && at == nil && !whole {
		at, fork, err = s.findFork()
		whole = fork != nil
	}
	switch {
	case err != nil:
		return nil, err
	case !whole && head.Height > s.final().Last:
		s.waited = s.waited || s.replaysInMoments()
		return s.awaitOrReplace(head.Height)
	case at == nil:
		return s.replace(errUnreadable)
	case s.mayMoveBase && s.lacksBlocksAbove(at.Height): // any other node fetches those blocks
		return s.replace(fmt.Errorf("it is damaged, and the blocks above %d have been pruned or skipped", at.Height))
	}
	checked, err := s.checkedByState(at.Height)
	if err != nil {
		return nil, err
	}
	if at.Height > max(checked.final, s.checkedHeight) && (s.isArchive() || !s.mayMoveBase) {
		return s.replace(unchecked(at.Height))
	}
	return &download{root: at, checked: checked, start: snapshot.Start{
		Rooted: true, Damaged: true, Fork: fork, Replayable: s.isArchive() && checked.lacksFrom == 0, Imported: statedb.Progress{Lowest: at.Height, Highest: at.Height},
	}}, nil
}

var errUnreadable = errors.New("it is damaged, and can be read at no final block")

// salvageBlock is the highest final block that the state can be read at, or nil. If the way back to it is
// not whole, parts of the state are lost with it that would be sound at the head.
func (d *disk) salvageBlock() (_ *chain.Header, whole bool, err error) {
	head, run := d.state.Head(), d.final()
	if head.Height < max(run.First, 1) {
		return nil, true, nil
	}
	height, err := d.lastFinalAncestor(head)
	var own chain.Ref
	if err == nil {
		own, err = d.state.Ancestor(head, height)
	}
	if errors.Is(err, statedb.ErrCorrupt) || errors.Is(err, statedb.ErrNotRetained) {
		return nil, errors.Is(err, statedb.ErrNotRetained), nil
	} else if err != nil {
		return nil, false, err
	}
	h, err := d.finalHeader(height)
	if err != nil || height == 0 || h.Ref() != own {
		return nil, true, err
	}
	if err = d.state.CheckHistory(height); errors.Is(err, statedb.ErrCorrupt) {
		return h, false, nil
	}
	return h, true, err
}
