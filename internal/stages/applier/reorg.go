package applier

import (
	"slices"

	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// sideBranch is the work on a branch that leaves the state's chain. It is validated
// out of the readers' sight, so if any block fails, the state has not moved.
//
// A deep reorg takes seconds to arrive and wins only with its last block. Were it
// validated only then, the link and the cores would work in turn. So a branch
// that was signed after the head is validated as it comes: the sequencer has
// evidently gone there. Nobody can cause that work by replaying old branches.
type sideBranch struct {
	latest *node // the last of the blocks signed after the head to have arrived

	branch storage.Branch // nil if none is begun, or while a job has it
	from   *node          // where the state was then
	at     *node          // and where the branch is
}

// outdated reports whether the state has moved since the branch was begun, or the branch is dead.
func (b *sideBranch) outdated(state *node) bool {
	return b.branch != nil && (b.from != state || b.at.Dead())
}

// DataArrived hears of a block whose body or diff has come.
func (a *Applier) DataArrived(n *node) {
	latest := a.side.latest
	supersedes := latest == nil || latest.Dead() || n.TimeMs > latest.TimeMs || n.Beats(latest.Header)
	if supersedes && n.TimeMs > a.head.Applied().TimeMs {
		a.side.latest = n
	}
}

// DropBranch gives up what has been validated of a side branch. No job may have the state.
func (a *Applier) DropBranch() {
	if a.side.branch != nil {
		a.side.branch.Discard()
		a.side = sideBranch{}
	}
}

// validateEarly validates the next block of a branch that has yet to win. It is one at
// a time, so that the head's own chain never waits for long.
func (a *Applier) validateEarly() {
	at, tip := a.head.Applied(), a.side.latest
	if tip == nil || tip.Dead() || !tip.Attached() || tip.TimeMs <= at.TimeMs || a.tree.Get(tip.Ref()) != tip {
		return
	}
	fork := a.tree.Fork(at, tip)
	if fork == nil || fork == at || !a.canUndoTo(fork) {
		return
	}
	done := a.validated(fork, tip)
	if done == tip {
		return
	}
	if next := a.tree.Ancestor(tip, done.Height+1); next != nil && next.Ready() && a.isAtHand(next) {
		a.validate(done, []*node{next}, false)
	}
}

// switchTo validates a branch as far as the first block that wins, and moves the state there. A folded one takes a job for each page.
func (a *Applier) switchTo(fork, target *node) {
	if !a.canUndoTo(fork) {
		return
	}
	at, done := a.head.Applied(), a.validated(fork, target)
	path := a.tree.Stretch(done, target, target.Height)
	winner := slices.IndexFunc(path, func(n *node) bool { return n.Beats(at.Header) })
	if winner >= 0 {
		path = path[:winner+1]
	}
	if len(path) == 0 || len(takeWhile(path, isSaved)) < len(path) {
		return
	}
	a.NoteUnwind(at.Height, fork.Height)
	a.KeepFork(fork)
	a.validate(done, path, winner >= 0)
}

// canUndoTo is false for a fork below the state's oldest block. The state forgets only what is final, so the
// store has then lost a certificate that rules the branch out. The node stays where it is until one decides.
func (a *Applier) canUndoTo(fork *node) bool {
	oldest := a.state.Oldest()
	if fork.Height < oldest && a.refusedFork != fork.Ref() {
		a.refusedFork = fork.Ref()
		a.loop.Log.Warn("a branch forks below a block that was final for the state, though its certificate is lost; the node will not follow it unless a certificate says so",
			"fork", fork.Ref(), "final", oldest)
	}
	return fork.Height >= oldest
}

// validated is the last block on the way from a fork to a tip that needs no more work.
func (a *Applier) validated(fork, tip *node) *node {
	if a.side.branch != nil && a.tree.Ancestor(tip, a.side.at.Height) == a.side.at {
		return a.side.at
	}
	return fork
}

// validate applies a path, which follows the block after, to the side branch. If the
// branch is elsewhere it starts a new one there. If the path wins, the branch becomes the state.
func (a *Applier) validate(after *node, path []*node, wins bool) {
	branch := a.side.branch
	from, height := a.head.Applied(), after.Height
	a.side.branch = nil
	blocks, cost := a.Blocks(path)
	if branch != nil && a.side.at != after {
		branch.Discard()
		branch = nil
	}
	if branch == nil {
		cost.UndoneWrites += writesToUndo(from, after)
	}
	a.move(path, a.forgettable(), cost, func() (err error) {
		branch, err = a.advance(branch, height, blocks, wins)
		return err
	}, func() {
		if branch == nil {
			a.side.latest = nil
			return
		}
		a.side.branch, a.side.from, a.side.at = branch, from, path[len(path)-1]
		a.noteApplied(path)
	})
}

// advance runs in a job. It returns the branch unless that has ended.
func (a *Applier) advance(branch storage.Branch, fork uint64, blocks statedb.Blocks, commit bool) (_ storage.Branch, err error) {
	if branch == nil {
		branch, err = a.state.Branch(fork)
		if err != nil {
			return nil, err
		}
	}
	err = branch.Apply(a.loop.Context(), blocks)
	if err == nil && !commit {
		return branch, nil
	}
	defer branch.Discard()
	if err != nil {
		return nil, err
	}
	return nil, branch.Commit()
}
