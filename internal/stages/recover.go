package stages

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/state"
)

// The store and the state are never written in step. The store is the truth, and
// after a crash the state may be behind it, on a branch that has lost, or on a
// block whose fsync never ended. Recovery takes the state back to a block that
// the store vouches for; the ordinary path then replays the rest.

type footing struct {
	found     bool // the state is at s.at
	unwind    bool // it is at a block that the store cannot vouch for
	reset     bool // it is corrupt
	resuming  bool // it is amid spilled windows, and so no lower than it ever was
	fetching  bool // a snapshot has been begun, and only its end will do
	recovered bool
	// awaits is the height of a state that is ahead of the saved certificates, and
	// cannot go back. It is kept, and waits until finality has reached it again.
	awaits uint64
	former *formerChain // nil unless the state is being built or fetched again
	frozen *published   // what the node goes on reporting while it skips ahead
}

// rooted reports whether the tree's root is the block to build on.
func (s *Stages) rooted() bool { return s.footing.found || s.snapshot != nil && s.snapshot.begun }

func (s *Stages) recover() error {
	saved := s.store.Progress()
	s.progress = s.resumeProgress(saved)
	if len(s.progress.Earlier) < len(saved.Earlier) && saved.Checkpoint != s.config.Checkpoint {
		// Nothing linked the old checkpoint to this chain, so its snapshot may be of another.
		if err := s.state.DropIncoming(); err != nil {
			return err
		}
	}
	s.durable = s.progress
	s.durable.Final = slices.Clone(s.progress.Final)
	for i, run := range s.progress.Final {
		last := uint64(math.MaxUint64)
		if i+1 < len(s.progress.Final) {
			last = s.progress.Final[i+1].First - 1
		}
		entries, err := s.store.Entries(run.Last+1, last)
		if err != nil {
			return fmt.Errorf("reading saved headers: %w", err)
		}
		for _, e := range entries {
			s.add(e)
		}
	}
	for s.needsFooting() && s.failed == nil {
		run, done := s.survey()
		run()
		done()
	}
	s.link()
	if s.config.Checkpoint != (chain.Ref{}) {
		s.finalize(s.config.Checkpoint, nil)
	}
	conflict := s.progress.Conflict
	s.progress.Conflict = nil // until it proves to conflict still
	for _, c := range []*chain.Certificate{s.progress.Certificate, conflict} {
		if c != nil {
			s.finalize(c.Block, c)
		}
	}
	s.findSavedAhead()
	return s.failed
}

// resumeProgress fits saved progress to the configuration. A checkpoint that was
// mistyped can be replaced for as long as nothing has been built on it.
func (s *Stages) resumeProgress(p blockstore.Progress) blockstore.Progress {
	p.Final = slices.Clone(p.Final)
	old, checkpoint := p.Checkpoint, s.config.Checkpoint
	_, importing := s.state.Importing()
	if s.state.Head().Height > 0 && !importing {
		p = undoSkip(p)
	}
	blank := s.state.Head().Height == 0 && !importing && p.Base == chain.Ref{} && !s.hasFirstBlock()
	switch {
	case len(p.Final) == 0, blank && old != checkpoint && p.Final[0].First == p.Final[0].Last:
		first := blockstore.Run{Hash: s.genesis.Header.Hash()}
		if blank && checkpoint.Height > 0 {
			first = blockstore.Run{First: checkpoint.Height, Last: checkpoint.Height, Hash: checkpoint.Hash}
		}
		p.Final = append([]blockstore.Run{first}, slices.DeleteFunc(p.Final[min(1, len(p.Final)):], func(r blockstore.Run) bool {
			return r.First <= first.Last
		})...)
		s.saver.progressed = first.First > 0
	case old != checkpoint:
		p.Final = append(p.Final[:1], slices.DeleteFunc(p.Final[1:], func(r blockstore.Run) bool {
			return r.Last == old.Height && r.Hash == old.Hash
		})...)
	}
	if p.Checkpoint = checkpoint; p.Kept.From <= 1 {
		p.Kept.Slice = s.config.Slice // once anything is pruned, it is too late to choose another
	}
	return p
}

// hasFirstBlock reports whether a replay from genesis has begun. After a crash, the
// state alone may not show that.
func (s *Stages) hasFirstBlock() bool {
	entries, _ := s.store.Entries(1, 1) // recovery will meet any error again
	return slices.ContainsFunc(entries, func(e blockstore.Entry) bool { return e.Parts.Has(blockstore.Whole) })
}

func (s *Stages) needsFooting() bool {
	f, run := &s.footing, s.durable.Final[0]
	lost := !f.found && s.snapshot == nil || f.reset
	saved := run.First == s.progress.Final[0].First && run.Last >= f.awaits
	return lost && saved && !s.applier.busy && !s.mending.busy()
}

func (s *Stages) findFooting() {
	if s.needsFooting() {
		run, done := s.survey()
		s.do(machine.Apply, machine.Cost{}, run, done)
	}
}

// ground is what a survey finds.
type ground struct {
	root     *chain.Header // the highest final block at or below the state's head
	at       chain.Ref
	snapshot bool // replay cannot go on from there
	imported state.Progress
	salvage  *salvage // if a damaged state can supply a part of the snapshot
	ahead    bool     // the state cannot go back, and finality has not reached it
	resuming bool
	plan     state.Plan // if resuming
}

// survey is one attempt to find a footing.
func (s *Stages) survey() (run, done func()) {
	f, progress, discardAbove := s.footing, s.durable, s.skipper.discardAbove
	s.footing.found, s.footing.unwind, s.footing.reset = false, false, false
	s.applier.busy, s.snapshot = true, nil
	s.dropBranch()
	var g ground
	var err error
	run = func() {
		switch {
		case f.reset:
			err = s.state.Reset()
		case f.unwind:
			g, err = s.stepBack(progress)
		}
		if err == nil && discardAbove != nil {
			err = s.clearForSnapshot(*discardAbove)
		}
		if err == nil && !g.ahead {
			g, err = s.readGround(progress, discardAbove != nil || f.fetching)
		}
		if err == nil && !g.ahead {
			g, err = s.withRemains(g, progress)
		}
	}
	return run, func() {
		s.applier.busy = false
		if s.survive(err) {
			s.skipper.discardAbove = nil
			s.stand(g)
		}
	}
}

// stepBack undoes the state's last block. It runs in a job.
func (s *Stages) stepBack(p blockstore.Progress) (ground, error) {
	at := s.state.Head()
	err := s.state.Unwind(at.Height - 1)
	switch {
	case !errors.Is(err, state.ErrNotRetained):
		return ground{}, err
	case at.Height > p.Final[0].Last:
		return ground{at: at, ahead: true}, nil
	}
	return ground{}, s.state.Reset()
}

// clearForSnapshot sets the state aside, and drops an import that could not be
// finished without the block above a height. The remains of a damaged state would
// need it too. It runs in a job.
func (s *Stages) clearForSnapshot(height uint64) error {
	if err := s.state.DropRemains(); err != nil {
		return err
	}
	if err := s.state.KeepAside(); err != nil {
		return err
	}
	imported, importing := s.state.Importing()
	if importing && imported.Lowest <= height {
		return s.state.Reset()
	}
	return nil
}

// readGround runs in a job.
func (s *Stages) readGround(p blockstore.Progress, snapshot bool) (g ground, err error) {
	run := p.Final[0]
	g.at = s.state.Head()
	height := min(g.at.Height, run.Last)
	if snapshot || height < max(run.First, p.Base.Height) || s.prunedAbove(p, height) {
		g.snapshot = true
		if err := s.state.KeepAside(); err != nil {
			return g, err
		}
	}
	imported, importing := s.state.Importing()
	if importing && imported.Lowest < run.First {
		importing, g.snapshot = false, true // it began before a skip
		if err := s.state.Reset(); err != nil {
			return g, err
		}
	}
	if importing {
		g.snapshot, g.imported, height = true, imported, min(imported.Lowest, run.Last)
	} else if g.snapshot {
		if run.First == s.config.Checkpoint.Height {
			_, err = s.readFinalHeader(run, run.First) // a checkpoint's own header is fetched as if lost
		}
		return g, err
	}
	if g.resuming = s.state.Resuming() && height+tipBlocks < run.Last; g.resuming {
		g.plan = s.state.Plan(run.Last)
	}
	g.root, err = s.readFinalHeader(run, height)
	return g, err
}

// prunedAbove reports whether the block after a height has been pruned.
func (s *Stages) prunedAbove(p blockstore.Progress, height uint64) bool {
	for _, next := range []uint64{height + 1, height + 1 + p.Kept.Slice.Blocks} { // the first may be in the slice
		if next < p.Kept.From {
			line, err := readFinal(s.store, p.Final[0], next, next)
			if err == nil && !line[0].Parts.Has(blockstore.Diff) {
				return true
			}
		}
	}
	return false
}

func (s *Stages) readFinalHeader(run blockstore.Run, height uint64) (*chain.Header, error) {
	if height == 0 {
		return s.genesis.Header, nil
	}
	line, err := readFinal(s.store, run, height, height)
	if err != nil {
		return nil, err
	}
	return line[0].Header, nil
}

// stand builds on what a survey has found, or asks for another.
func (s *Stages) stand(g ground) {
	if g.ahead {
		s.damaged(fmt.Errorf("the state is at the final block %s, but the saved blocks and certificates end below it", g.at))
		s.footing.awaits = g.at.Height
		return
	}
	s.footing.resuming = g.resuming
	if s.adopt(g.plan, usualBlockBytes); g.root != nil {
		s.reroot(g.root)
	}
	if g.snapshot {
		s.beginSnapshot(g)
		return
	}
	at := s.tree.Root()
	if g.at.Height > 0 {
		if at = s.tree.Get(g.at); at == nil || !at.Ready() {
			s.footing.unwind = true
			s.leaving(g.at.Height, g.at.Height-1)
			return
		}
	}
	s.recent = make([]*chain.Header, at.Height-g.root.Height+1)
	for n := at; n != nil; n = n.Previous() {
		s.recent[n.Height-g.root.Height] = n.Header
	}
	s.at, s.head, s.footing.found, s.footing.frozen = at, at, true, nil
	if p := &s.progress; p.Base.Height == 0 && p.Final[0].First > 0 {
		// The state came from a snapshot, and the record of its base has been lost.
		s.setBase(g.root)
	}
	if s.footing.awaits > 0 {
		s.footing.awaits = 0
		s.addGap(max(s.progress.Applied, s.progress.Start)+1, g.root.Height)
	}
	s.progress.Applied = max(s.progress.Applied, g.root.Height)
}

// reroot makes a final block the root and, for now, the head.
func (s *Stages) reroot(h *chain.Header) {
	if s.tree.Root().Ref() != h.Ref() {
		s.tree.Reroot(h)
	}
	root := s.tree.Root()
	root.Notes = notes{held: blockstore.Whole, saved: blockstore.Whole, final: true}
	s.at, s.head, s.recent = root, root, []*chain.Header{h}
	s.wanting.gapsKnown = false
}

// noteRecovered says so the first time that nothing is left to replay.
func (s *Stages) noteRecovered() {
	if !s.applier.busy && !s.finality.loading && s.finality.audits == 0 {
		s.markRecovered()
	}
}

func (s *Stages) markRecovered() {
	if !s.footing.recovered {
		s.footing.recovered = true
		s.publish()
		close(s.view.recovered)
	}
}
