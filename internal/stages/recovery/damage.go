package recovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/snapshot"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

// A damaged state is repaired in one way: what verifies is kept, as an unfinished snapshot at a final
// block, and the rest is fetched or built from the saved blocks. This file chooses that block.
//
// A state that has lost its history can be read only at its head. The node then waits for that
// to become final, for about as long as a download would take, and then gets another beside it; see kept.go.
//
// A pruned node without a checkpoint may have to replay instead. It sets the snapshot aside until
// replay has passed it, so that a checkpoint which is given meanwhile finishes the repair from it.

const (
	// downloadBytesPerSecond is a guess at how fast a state would be fetched again: 100 Mbit/s.
	downloadBytesPerSecond = 12_500_000
	// A chain and a state within these are replayed in moments, and so not worth any wait.
	quickReplayBlocks = 1000
	quickReplayBytes  = 1 << 20
)

// repair is what Recovery is doing about a damaged state.
type repair struct {
	awaited    uint64 // the height that finality must reach, or zero
	waited     bool
	probing    bool          // peers are being asked to show that they have a state
	replayable bool          // see point
	timer      machine.Timer // ends that wait, or has the state read again
	aside      *chain.Header // see point
	stall      stall
	kept       keptState
	regain     regain
	checked    chain.Ref // the last head before the verdict futile
}

// repairWait is how long a repair waits for a source before it turns to a dearer one: about as long as fetching the state would take.
func (r *Recovery) repairWait() time.Duration {
	_, bytes := r.state.Work()
	return max(skipTimeout, time.Duration(bytes/downloadBytesPerSecond)*time.Second)
}

// retryReads has the state read again now and then, while no peer supplies what read errors have hidden.
func (r *Recovery) retryReads() {
	k := &r.repair
	if k.timer != nil || !r.snapshot.Salvaging() || r.loop.StateBusy() || !errors.Is(r.state.Damage(), syscall.EIO) {
		return
	}
	k.timer = r.loop.After(r.repairWait(), func() {
		if k.timer = nil; !r.loop.StateBusy() {
			r.snapshot.SalvageAgain()
		}
	})
}

// describeRepair tells an operator what a damaged state is waiting for. It is empty if nothing.
func (r *Recovery) describeRepair() string {
	k := &r.repair
	if r.room.lackingBytes > 0 && !r.head.HasState() {
		return r.describeRoom()
	}
	if k.awaited > 0 {
		return fmt.Sprintf("waiting for a certificate at height %d, at which the damaged state can be read", k.awaited)
	}
	if r.replayIsBelowKeptState() {
		return fmt.Sprintf("building its state again from old blocks; a certificate at height %d would let it repair the damaged one instead", k.kept.height)
	}
	if _, kept := r.state.Aside(); kept && k.aside != nil && r.head.Height() < k.aside.Height {
		return fmt.Sprintf("building its state again from old blocks, which it must fetch; with --checkpoint %d:%s it would finish at once from the damaged state", k.aside.Height, k.aside.Hash())
	}
	if r.head.HasState() && r.head.Recovered() && !r.history.MayMoveBase() && r.head.Height()+1 < r.history.Kept().From {
		return "building its state again from old blocks, which it must fetch" + snapshot.CheckpointAdvice(r.saver.FinalRun())
	}
	return ""
}

// planSalvage has a snapshot begin with the sound parts of a damaged state, or wait until it can.
// If no repair can begin there, it has the state replaced.
func (s *search) planSalvage() (p point, err error) {
	head := s.state.Head()
	if s.isAhead() {
		oldest := chain.Ref{Height: s.state.Oldest()}
		if own, err := s.state.Ancestor(head, oldest.Height); err == nil {
			oldest = own
		}
		return point{at: oldest, ahead: true, damaged: true}, nil
	}
	at, whole, err := s.salvageBlock()
	var fork *statedb.Fork
	if err == nil && at == nil && !whole {
		at, fork, err = s.findFork()
		whole = fork != nil
	}
	if err != nil {
		return p, err
	}
	if _, bytes := s.state.Work(); !whole && head.Height > s.progress.Final[0].Last {
		quick := s.isArchive() && head.Height <= quickReplayBlocks && bytes <= quickReplayBytes
		if !s.waited && (!quick || CheckAppliedBlocks(s.ctx, s.store, s.progress, head) != nil) {
			return point{awaitsHead: head.Height}, nil
		}
		return s.replaceUntilFinal(head.Height)
	}
	if at == nil {
		return s.replace(errors.New("it is damaged, and can be read at no final block"))
	}
	if s.mayMoveBase && (s.cutOffFromBase(at.Height) || s.prunedAbove(at.Height)) { // any other node fetches those blocks
		return s.replace(fmt.Errorf("it is damaged, and the blocks above %d have been pruned or skipped", at.Height))
	}
	if p.vouched, err = s.stateVouchesFor(at.Height); p.vouched && err == nil {
		if s.progress.Rule == "" {
			p.at = head
		}
		p.lacksFrom, err = s.firstUnsaved(s.state.Base().Height, at.Height)
	}
	if err != nil {
		return p, err
	}
	checked := p.vouched || at.Height <= s.checkedHeight
	if !checked && (s.isArchive() || !s.mayMoveBase) {
		return s.replace(unchecked(at.Height))
	}
	p.root = at
	p.snapshot = &snapshot.Start{
		Rooted: true, Damaged: true, Fork: fork, Replayable: s.isArchive() && p.lacksFrom == 0, Imported: statedb.Progress{Lowest: at.Height, Highest: at.Height},
	}
	return p, nil
}

// isAhead reports that the state has forgotten blocks which the store does not know to be final. So the store has lost certificates.
func (s *search) isAhead() bool { return s.state.Oldest() > s.progress.Final[0].Last }

// salvageBlock is the highest final block that the state can be read at, or nil. If the way back to it is
// not whole, parts of the state are lost with it that would be sound at the head.
func (s *search) salvageBlock() (_ *chain.Header, whole bool, err error) {
	head, run := s.state.Head(), s.progress.Final[0]
	if head.Height < max(run.First, 1) {
		return nil, true, nil
	}
	height, err := s.lastFinalAncestor(head)
	var own chain.Ref
	if err == nil {
		own, err = s.state.Ancestor(head, height)
	}
	if errors.Is(err, statedb.ErrCorrupt) || errors.Is(err, statedb.ErrNotRetained) {
		return nil, errors.Is(err, statedb.ErrNotRetained), nil
	} else if err != nil {
		return nil, false, err
	}
	h, err := s.finalHeader(height)
	if err != nil || height == 0 || h.Ref() != own {
		return nil, true, err
	}
	if err = s.state.CheckHistory(height); errors.Is(err, statedb.ErrCorrupt) {
		return h, false, nil
	}
	return h, true, err
}

// stateVouchesFor reports that every root from the node's base up to a final height has been checked, as the state shows.
// The store's own record of that may lag. A block that is not saved may have been spared an embedder's rule, so under one
// the state is trusted only as far as a sound one is: for the blocks that it cannot undo.
func (s *search) stateVouchesFor(height uint64) (bool, error) {
	if s.state.Base().Height > s.progress.Base.Height {
		return false, nil
	}
	oldest := s.state.Oldest()
	lacking, err := s.firstWithout(max(s.applied, s.progress.Applied), height, func(e blockstore.Entry) bool {
		return (e.Parts.Has(blockstore.Whole) || e.Header.Height <= oldest || s.progress.Rule == "") && !e.Parts.Has(blockstore.Invalid)
	})
	return lacking == 0, err
}

// isArchive reports that the node could replay its own blocks from block 1, and has not given that up.
// Gaps are read, since they also list blocks that are saved and have yet to be read back or judged.
func (s *search) isArchive() bool {
	run := s.progress.Final[0]
	return s.keepsEveryBlock() && !slices.ContainsFunc(s.progress.Gaps, func(gap blockstore.Span) bool {
		return storage.CheckFinalBlocks(s.ctx, s.store, run, gap.First, min(gap.Last, run.Last)) != nil
	})
}

// keepsEveryBlock is isArchive for a node that may have lost some.
func (s *search) keepsEveryBlock() bool {
	p := s.progress
	return p.Base.Height == 0 && p.Final[0].First == 0 && p.Kept.From <= 1 && !s.needsSnapshot && s.skippedFrom == nil
}

// asideAbove is the block of a snapshot that was set aside, if a replay from a height needs pruned or lost blocks to get there.
func (s *search) asideAbove(height uint64) *chain.Header {
	aside, kept := s.state.Aside()
	lost := slices.ContainsFunc(s.gaps, func(gap blockstore.Span) bool { return gap.Last > height && gap.First <= aside.Lowest })
	if !kept || (height+1 >= s.progress.Kept.From && !lost) || aside.Lowest <= height || aside.Highest > s.progress.Final[0].Last {
		return nil
	}
	h, _ := s.finalHeader(aside.Highest) // if it is lost, peers have it all
	return h
}

// SalvageOffline is the first step of a repair, for a node that is not running: the state that it leaves is sound,
// and the node finishes it. But with a damaged history it depends on finality what is sound, and read errors may pass.
// In those cases the state is left as it is, with a note for the node.
func SalvageOffline(ctx context.Context, store storage.Store, st *storage.OnDisk, genesis *chain.Header, p blockstore.Progress) error {
	s := search{ctx: ctx, store: store, state: st, genesis: genesis, progress: p, log: slog.New(slog.DiscardHandler)}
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
func (s *search) hasAppliedInvalid() (invalid bool) {
	_, _ = walkDown(s.ctx, s.store, s.state.Head(), s.progress.Final[0].Last, func(e blockstore.Entry) error {
		invalid = invalid || e.Parts.Has(blockstore.Invalid)
		return nil
	})
	return invalid
}

// leaveToNode saves where the node is to look for the damage; see findLeftDamage.
func (s *search) leaveToNode(part proof.Prefix) error {
	p := s.progress
	p.LeftDamage = &part
	return s.store.Commit(&blockstore.Batch{Progress: &p})
}

// recordChecked saves that the state has checked the roots up to a height, which it will no longer show as an import.
func (s *search) recordChecked(height uint64) error {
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
