package stages

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/forkchoice"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/state"
)

const (
	// tipBlocks is the most that a node may be behind and still be at the tip.
	tipBlocks = 3
	// maxBatch bounds the blocks above finality that are applied between two moves
	// of the head, as the state's window bounds their bytes. A reorg may have to
	// wait for them, but only in a node that is that far behind.
	maxBatch = 4096
)

type applier struct {
	busy          bool // a job is changing the state
	warm          []loose
	unchecked     []loose
	checkingBytes int
	spent         time.Duration
	began         time.Time // of the move along a path that is under way, if one is
	// The state on disk may be on a branch that left the chain at forkHeight,
	// until it has been written at a height above forkUntil.
	forkHeight, forkUntil uint64
}

// moveOn publishes what has been applied, and starts on what comes next.
func (s *Stages) moveOn() {
	if s.applier.busy || !s.footing.found {
		return
	}
	if s.reviewBranch(); s.at.Dead() {
		s.unwind()
		return
	}
	if s.at != s.head && (s.head.Dead() || s.at.Beats(s.head.Header)) && !s.moveHead() {
		return
	}
	s.settle()
	target := s.tree.BestReady()
	switch fork := s.tree.Fork(s.at, target); {
	case !target.Beats(s.at.Header):
		if !s.startSpeculation() {
			s.rehearse()
		}
	case fork != s.at:
		s.switchTo(fork, target)
	case s.durable.Final[0].Last > s.at.Height+tipBlocks && !s.oneBatchReaches(target):
		s.replay(target)
	default:
		s.extend(target)
	}
}

// oneBatchReaches reports whether the last final blocks can go with those above
// them. Their undo is wasted, but a window of their own would read the state again.
func (s *Stages) oneBatchReaches(target *node) bool {
	return s.footing.recovered && target.Height > s.durable.Final[0].Last+tipBlocks &&
		target.Height-s.at.Height <= maxBatch && target.BytesSince(s.at) <= int64(s.state.WindowBytes())
}

// extend applies blocks above finality. Those in memory are applied while they
// are being saved, so the tip waits for the slower of the two and not their sum.
// A backlog goes as one window, which costs a fraction of its blocks one by one.
func (s *Stages) extend(target *node) {
	count := min(target.Height-s.at.Height, maxBatch)
	if count <= tipBlocks {
		count = 1
	}
	if !s.isUsable(s.tree.Ancestor(target, s.at.Height+1), true) {
		return
	}
	path := s.usable(forkchoice.Path(s.at, s.tree.Ancestor(target, s.at.Height+count)), true)
	if path, _ = leading(path, int64(s.state.WindowBytes())); len(path) > tipBlocks {
		s.adopt(state.Plan{}, 0)
		s.beginWindow(path)
	}
	s.change(path, s.forgettable(), func(blocks state.Blocks) error { return s.state.Apply(s.ctx, blocks) })
}

// forgettable is the height below which the state need not answer. A job can
// start before this turn's finality is published, and readers still go by the last.
func (s *Stages) forgettable() uint64 {
	if p := s.view.latest.Load(); p != nil {
		return min(p.Finalized.Height, s.tree.Root().Height)
	}
	return s.tree.Root().Height
}

// usable is the leading part of a path that can be applied now.
func (s *Stages) usable(path []*node, unsaved bool) []*node {
	if i := slices.IndexFunc(path, func(n *node) bool { return !s.isUsable(n, unsaved) }); i >= 0 {
		return path[:i]
	}
	return path
}

func (s *Stages) isUsable(n *node, unsaved bool) bool {
	return !n.Notes.checking && (n.Notes.saved.Has(blockstore.Whole) || unsaved && s.warm(n) != nil)
}

// change moves the state along a path, having told it what is final. Whether or
// not that succeeds, it then calls any of afterwards.
func (s *Stages) change(path []*node, final uint64, move func(state.Blocks) error, afterwards ...func()) {
	blocks, cost := s.source(path)
	s.move(path, final, cost, func() error { return move(blocks) }, afterwards...)
}

// move is change for a job that has its blocks already.
func (s *Stages) move(path []*node, final uint64, cost machine.Cost, job func() error, afterwards ...func()) {
	s.applier.busy = true
	s.applier.began = s.env.Now()
	var reached chain.Ref
	var err error
	s.do(machine.Apply, cost, func() {
		s.state.Finalize(final)
		err = job()
		reached = s.state.Head()
	}, func() {
		s.applier.busy, s.replayer.window = false, nil
		s.applier.spent, s.applier.began = s.applier.spent+s.env.Now().Sub(s.applier.began), time.Time{}
		if i := reached.Height - path[0].Height; i < uint64(len(path)) && path[i].Ref() == reached {
			s.at = path[i]
			s.noteApplied(path[:i+1])
		}
		for _, f := range afterwards {
			f()
		}
		s.applyFailed(err)
	})
}

func (s *Stages) noteApplied(path []*node) {
	for _, n := range path {
		n.Notes.checked = true
		s.counters.BlocksApplied++
		s.counters.WritesApplied += uint64(n.Notes.writes)
	}
}

// applyFailed finds who is to blame for an error from the state, if there is one.
func (s *Stages) applyFailed(err error) {
	var wrong *state.WrongRootError
	var invalid *invalidBlock
	switch {
	case errors.As(err, &wrong):
		invalid = &invalidBlock{wrong.Block, wrong}
	case !errors.As(err, &invalid):
		s.survive(err)
		return
	}
	if n := s.tree.Get(invalid.block); n != nil {
		s.reject(n, invalid.error)
	}
}

// unwind leaves a branch that finality has ruled out, even for a lighter one.
func (s *Stages) unwind() {
	to := s.at
	for to.Dead() {
		to = to.Previous()
	}
	s.leaving(s.at.Height, to.Height)
	if s.head.Dead() {
		s.liveness.expelled = s.finalTop().Height
	}
	s.applier.busy = true
	height := to.Height
	var err error
	s.do(machine.Apply, undoing(s.at, to), func() { err = s.state.Unwind(height) }, func() {
		if s.applier.busy = false; err == nil {
			s.at = to
		} else {
			s.survive(fmt.Errorf("unwinding to height %d: %w", height, err))
		}
	})
}

// leaving notes that the state is about to go back from one height to another.
func (s *Stages) leaving(from, to uint64) {
	a := &s.applier
	if a.forkUntil == 0 || to < a.forkHeight {
		a.forkHeight = to
	}
	a.forkUntil = max(a.forkUntil, from)
}

// replayFloor is the height above which a recovery could need the diffs.
func (s *Stages) replayFloor() uint64 {
	a, durable := &s.applier, s.state.Durable().Height
	if s.snapshot != nil {
		return s.tree.Root().Height
	} else if !s.footing.found {
		return 0
	}
	if durable > a.forkUntil {
		a.forkUntil = 0
	}
	if a.forkUntil > 0 {
		return min(durable, a.forkHeight)
	}
	return durable
}

// moveHead publishes the block that the state is at, once its chain is saved.
func (s *Stages) moveHead() bool {
	fork := s.tree.Fork(s.head, s.at)
	added := forkchoice.Path(fork, s.at)
	if slices.ContainsFunc(added, func(n *node) bool { return !n.Notes.saved.Has(blockstore.Whole) }) {
		return false
	}
	keep := len(s.recent) - int(s.head.Height-fork.Height)
	change := HeadChange{Head: s.at.Header}
	if fork != s.head {
		change.Removed, s.recent = slices.Clip(s.recent[keep:]), slices.Clone(s.recent[:keep])
		s.counters.Reorgs++
		s.counters.BlocksUnwound += uint64(len(change.Removed))
		s.log.Info("reorg", "removed", len(change.Removed), "from", s.head.Ref(), "to", s.at.Ref())
	}
	for _, n := range added {
		s.recent = append(s.recent, n.Header)
	}
	change.Added = slices.Clip(s.recent[keep:])
	s.head, s.wanting.gapsKnown = s.at, false
	s.applier.warm = slices.DeleteFunc(s.applier.warm, func(l loose) bool {
		return l.node.Height <= s.head.Height && (l.node.Dead() || l.node.Notes.saved.Has(blockstore.Whole))
	})
	if s.footing.former == nil {
		s.tellHead(change)
	}
	return true
}

func (s *Stages) tellHead(change HeadChange) {
	s.tell(func(l Listener) {
		if l.Head != nil {
			l.Head(change)
		}
	})
}

// settle moves the root up to the highest block that is final and applied.
func (s *Stages) settle() {
	root := s.tree.Root()
	if height := min(s.durable.Final[0].Last, s.head.Height, s.at.Height); height > root.Height {
		if n := s.tree.Ancestor(s.head, height); n.Ready() {
			s.tree.Advance(n)
			s.recent = s.recent[height-root.Height:]
			s.progress.Applied = max(s.progress.Applied, height)
		}
	}
	s.retain()
}
