package snapshot

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/forkchoice"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// pageHeaders is how many headers that have left memory are read back at once.
const pageHeaders = 4096

// lossRunBlocks is how many go back into the tree at a loss: as many as the repairer checks at once.
const lossRunBlocks = 256

// Advance moves the tree's root up over the saved blocks that the snapshot will be rolled
// forward with, once there are so many. Their headers leave memory, and make room for the next.
func (s *Syncer) Advance(blocks uint64) {
	d := s.download
	if d == nil || (!d.anchored && !s.awaitsOnlyBlocks()) || d.Highest == 0 || s.loop.StateBusy() {
		return
	}
	height := min(s.saver.WholeInMemory(), s.saver.FinalRun().Last, d.Highest-1)
	if height >= s.tree.Root().Height+blocks && s.tree.BestAt(height).Ready() {
		s.head.PassOver(s.tree.BestAt(height))
	}
}

// awaitsOnlyBlocks reports whether every chunk is imported.
func (s *Syncer) awaitsOnlyBlocks() bool {
	d := s.download
	return d != nil && len(d.Missing) == 0 && len(d.importing) == 0 && !d.unchecked
}

// complete reports whether every chunk is imported, and the diffs that roll them forward are saved.
func (s *Syncer) complete() bool {
	d := s.download
	return s.awaitsOnlyBlocks() && s.saver.FinalRun().Last >= d.Highest && s.saver.WholeInMemory() >= d.Highest
}

// Finish rolls a complete snapshot forward to its last block; see base.go.
func (s *Syncer) Finish() {
	s.seekPayload()
	if !s.complete() || s.download.heldFor > 0 || s.Futile() || s.loop.StateBusy() || s.finality.Halted() || s.finality.Unreadable() || s.finality.Doubts() {
		return
	}
	if !s.settleBase() {
		return
	}
	d := s.download
	top := s.tree.BestAt(d.end())
	end := top.Header
	base := s.history.Base()
	if s.saver.Durable().Base != base {
		return // a restart must find the gap or the start that goes with the new base
	}
	if end.Height < base.Height {
		base = end.Ref() // the state's own record of it
	}
	r, cost := s.newRoll(d.Lowest, top)
	var progress statedb.Progress
	var importing bool
	var err error
	var passed []*chain.Header
	firstPassed, run := end.Height, s.saver.FinalRun()
	if s.head.Rebuilding() {
		firstPassed = min(max(s.head.FormerBottom(), base.Height, 1), end.Height)
	}
	s.loop.DoState(cost, func() {
		err = s.state.FinishImport(s.loop.Context(), r.blocks, end.Ref(), end.StateRoot, base)
		progress, importing = s.state.Importing()
		passed = ReadPassed(s.store, run, firstPassed, end.Height)
	}, func() {
		d.salvaging = false
		if importing {
			if progress.Highest > d.Highest {
				d.wait = baseWait{}
			}
			d.Progress = progress // the next try need not read the same blocks
		}
		if err != nil {
			s.blame(r, err)
			return
		}
		s.download = nil
		s.unfinished = false
		s.view.Thaw()
		s.history.NoteApplied(end.Height)
		s.head.NotePassed(passed, uint64(len(passed)) == end.Height-firstPassed)
		s.head.FinishImport(end)
		s.loop.Log.Info("the state is complete", "at", end.Ref(), "base", base.Height)
	})
}

// MaxPassedHeaders is the most that a reorg is promised to list.
const MaxPassedHeaders = 1 << 15

// ReadPassed reads the final headers from one height to just below another, or none if they are too many, or one is lost.
func ReadPassed(store storage.Store, run blockstore.Run, first, end uint64) (headers []*chain.Header) {
	if first == end || first < run.First || end-first > MaxPassedHeaders {
		return nil
	}
	line, err := storage.ReadFinal(store, run, first, end-1)
	for i := 0; i < len(line) && err == nil; i++ {
		headers = append(headers, line[i].Header)
	}
	return headers
}

// judgeHeaders reports whether the final headers up to a new base, from the last block that was applied, have
// been judged. If not, it reads the next page of them, and halts the node if one above the checkpoint is
// invalid. They came from the top down, so some have never been in memory beside their parents.
func (s *Syncer) judgeHeaders(base uint64) bool {
	d := s.download
	first := max(d.judged, s.history.Applied(), s.saver.FinalRun().First)
	if first >= base {
		return true
	}
	last := min(first+pageHeaders, base)
	var invalid []chain.Ref
	var err error
	s.loop.DoState(machine.Cost{ReadBytes: int(last-first+1) * chain.HeaderBytes}, func() {
		var entries []blockstore.Entry
		entries, err = s.store.Entries(first, last)
		invalid = invalidAbove(entries, first)
	}, func() {
		if !s.loop.Succeeded(err) {
			return
		}
		d.judged = last
		for _, block := range invalid {
			if !s.finality.Vouches(block.Height) {
				s.finality.HaltOnInvalid(block)
			} else {
				d.vouchedFor = d.vouchedFor.With(block)
			}
		}
	})
	return false
}

// invalidAbove lists the final blocks above a height that are marked invalid, or break a rule against their parents.
func invalidAbove(entries []blockstore.Entry, height uint64) (blocks []chain.Ref) {
	var below *chain.Header
	for _, e := range entries {
		if !e.Parts.Has(blockstore.Final) {
			continue
		}
		h := e.Header
		if below != nil && below.Hash() != h.Parent {
			below = nil
		}
		if h.Height > height && storage.JudgeHeader(e, below) != nil {
			blocks = append(blocks, h.Ref())
		}
		below = h
	}
	return blocks
}

// blame deals with an error from rolling forward.
func (s *Syncer) blame(r *roll, err error) {
	var wrong *statedb.WrongRootError
	if errors.As(err, &wrong) && s.download.inherited {
		// Those chunks may have been checked under another checkpoint, or by another node.
		err = fmt.Errorf("%w: a snapshot that was begun earlier does not lead to the root of block %s", storage.ErrUnfit, wrong.Block)
	}
	if r.parent != nil { // the block must be in the tree, to be rejected or fetched again
		s.head.Reroot(r.parent)
		for _, e := range r.failed {
			s.finality.Add(e).Notes.MarkFinal()
		}
	}
	s.applier.Blame(err)
}

// roll reads, in a job, the blocks that roll a snapshot forward: first those that the root
// has passed, and then those in the tree.
type roll struct {
	syncer      *Syncer
	run         blockstore.Run
	first, last uint64 // that the root has passed
	inTree      statedb.Blocks

	// If one that the root has passed is lost or invalid, these are it, with a few after it, and its parent.
	failed []blockstore.Entry
	parent *chain.Header
}

func (s *Syncer) newRoll(lowest uint64, top *stage.Node) (*roll, machine.Cost) {
	from := s.tree.BestAt(max(lowest, s.tree.Root().Height))
	inTree, cost := s.applier.Blocks(forkchoice.Path(from, top))
	cost.ReadBytes += int(from.Height-lowest) * stage.UsualBlockBytes
	return &roll{syncer: s, run: s.saver.FinalRun(), first: lowest + 1, last: from.Height, inTree: inTree}, cost
}

func (r *roll) blocks(yield func(statedb.Block, error) bool) {
	s := r.syncer
	for first := r.first; first <= r.last; first += pageHeaders {
		line, err := storage.ReadFinal(s.store, r.run, first, min(first+pageHeaders-1, r.last))
		if err != nil {
			yield(statedb.Block{}, err)
			return
		}
		for b, err := range s.applier.SavedBlocks(line) {
			if err != nil {
				yield(b, r.fail(line, err))
				return
			}
			if !yield(b, nil) {
				return
			}
			line = line[1:]
		}
	}
	r.inTree(yield)
}

// fail notes that the first block of a line is lost or invalid. Losses come in runs, and
// the search for the rest of one looks only in the tree, so the next blocks go there too.
func (r *roll) fail(line []blockstore.Entry, why error) error {
	parent, err := storage.ReadFinalHeader(r.syncer.store, r.syncer.config.Genesis, r.run, line[0].Header.Height-1)
	if err != nil {
		return err
	}
	r.failed, r.parent = slices.Clone(line[:min(len(line), lossRunBlocks)]), parent
	r.failed[0].Parts |= blockstore.Payload // as it was when the root passed it, so that its loss is news
	return why
}
