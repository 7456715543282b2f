package stages

import (
	"slices"

	"github.com/tessel-network/tessel/internal/forkchoice"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/state"
)

// rivalry is the work on a branch that leaves the state's chain. It is validated
// out of the readers' sight, so if any block fails, the state has not moved.
//
// A deep reorg takes seconds to arrive and wins only with its last block. Were it
// validated only then, the link and the cores would work in turn. So a branch
// that was signed after the head is validated as it comes: the sequencer has
// evidently gone there. Nobody can cause that work by replaying old branches.
type rivalry struct {
	latest *node // the last of the blocks signed after the head to have arrived

	branch Branch // nil if none is begun
	from   *node  // where the state was then
	at     *node  // and where the branch is
}

// noteRival hears of a block whose payload has come.
func (s *Stages) noteRival(n *node) {
	r := &s.rivalry
	if n.TimeMs > s.at.TimeMs && (r.latest == nil || r.latest.Dead() || n.TimeMs > r.latest.TimeMs || n.Beats(r.latest.Header)) {
		r.latest = n
	}
}

// dropBranch gives up what has been validated. No job may be using it.
func (s *Stages) dropBranch() {
	if r := &s.rivalry; r.branch != nil {
		r.branch.Discard()
		*r = rivalry{}
	}
}

// reviewBranch lets a branch last only while the state stands still.
func (s *Stages) reviewBranch() {
	if r := &s.rivalry; r.branch != nil && (r.from != s.at || r.at.Dead()) {
		s.dropBranch()
	}
}

// rehearse validates the next block of a rival that has yet to win. It is one at
// a time, so that the head's own chain never waits for long.
func (s *Stages) rehearse() {
	r := &s.rivalry
	tip := r.latest
	if tip == nil || tip.Dead() || !tip.Attached() || tip.TimeMs <= s.at.TimeMs || s.tree.Get(tip.Ref()) != tip {
		return
	}
	fork := s.tree.Fork(s.at, tip)
	if fork == nil || fork == s.at {
		return
	}
	if done := s.validated(fork, tip); done != tip {
		if next := s.tree.Ancestor(tip, done.Height+1); next.Ready() && s.isUsable(next, true) {
			s.validate(done, []*node{next}, false)
		}
	}
}

// switchTo validates a rival as far as the first block that wins, and moves the state there.
func (s *Stages) switchTo(fork, target *node) {
	path := forkchoice.Path(fork, target)
	path = path[:1+slices.IndexFunc(path, func(n *node) bool { return n.Beats(s.at.Header) })]
	if len(s.usable(path, false)) == len(path) {
		s.leaving(s.at.Height, fork.Height)
		done := s.validated(fork, path[len(path)-1])
		s.validate(done, path[done.Height-fork.Height:], true)
	}
}

// validated is the last block on the way from a fork to a tip that needs no more work.
func (s *Stages) validated(fork, tip *node) *node {
	if r := &s.rivalry; r.branch != nil && s.tree.Ancestor(tip, r.at.Height) == r.at {
		return r.at
	}
	return fork
}

// validate takes the branch along a path that follows a block, and if that wins,
// makes it the state. If the branch is not at that block, it is begun there.
func (s *Stages) validate(after *node, path []*node, wins bool) {
	r := &s.rivalry
	blocks, cost := s.source(path)
	if r.branch != nil && r.at != after {
		r.branch.Discard()
		r.branch = nil
	}
	if r.branch == nil {
		cost.StateWrites += undoing(s.at, after).StateWrites
	}
	branch, from, height := r.branch, s.at, after.Height
	r.branch = nil // the job has it
	s.move(path, s.forgettable(), cost, func() (err error) {
		branch, err = s.advance(branch, height, blocks, wins)
		return err
	}, func() {
		if branch == nil {
			r.latest = nil
			return
		}
		r.branch, r.from, r.at = branch, from, path[len(path)-1]
		s.noteApplied(path)
	})
}

// advance runs in a job. It returns the branch unless that has ended.
func (s *Stages) advance(branch Branch, fork uint64, blocks state.Blocks, commit bool) (_ Branch, err error) {
	if branch == nil {
		if branch, err = s.state.Branch(fork); err != nil {
			return nil, err
		}
	}
	if err = branch.Apply(s.ctx, blocks); err == nil && !commit {
		return branch, nil
	}
	defer branch.Discard()
	if err != nil {
		return nil, err
	}
	return nil, branch.Commit()
}

// undoing is the cost of going back from a block to one of its ancestors.
func undoing(from, to *node) (cost machine.Cost) {
	for ; from != to; from = from.Previous() {
		cost.StateWrites += int(from.Notes.writes)
	}
	return cost
}
