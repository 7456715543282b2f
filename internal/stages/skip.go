package stages

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/machine"
)

// A node that has been away may find that every peer has pruned its next block.
// If it is allowed a snapshot, it then skips ahead to one. It keeps its blocks, and
// its old state until the new one has been checked, so until then a restart takes
// it back to where it was. The blocks that it skips become a gap; see repair.go.

const (
	// skipPatience is how long the next block is waited for. What peers claim to
	// hold does not count, as it costs nothing to claim.
	skipPatience = 30 * time.Second
	// Giving up a snapshot loses work. So a wait does not count if no peer was heard
	// for outageTime, which is several polls of a quiet network. And each snapshot
	// waits twice as long as the last, so that a slow link finishes in the end.
	outageTime   = 15 * time.Second
	maxDoublings = 7
)

// skipper times the wait for the next block.
type skipper struct {
	timer    machine.Timer // nil unless the node is waiting, and could skip
	whole    uint64        // the height up to which blocks were saved when it was set
	due      bool
	heardAt  time.Time
	restarts int // snapshots that have been given up
	// discardAbove is the height whose next block never came. An import that
	// needs that block is of no use. It is nil unless the node has just skipped.
	discardAbove *uint64
	tidied       bool // any import that a skip has left behind is gone
}

func (k *skipper) stop() {
	if k.timer != nil {
		k.timer.Stop()
	}
	k.timer, k.due = nil, false
}

// Heard notes that some peer has sent something, whatever it was.
func (s *Stages) Heard() {
	k, now := &s.skipper, s.env.Now()
	outage := now.Sub(k.heardAt) > outageTime
	k.heardAt = now
	if outage && s.snapshot != nil {
		k.stop()
		s.react()
	}
}

// skipTarget is the position of the run in which a snapshot could be taken, or -1
// if the node may not skip.
func (s *Stages) skipTarget() int {
	checkpoint := s.config.Checkpoint.Height
	linked := slices.IndexFunc(s.progress.Final, func(r blockstore.Run) bool { return r.First <= checkpoint && checkpoint <= r.Last })
	switch {
	case s.halt != "" || !s.footing.recovered:
		return -1
	case linked > 0, linked == 0 && s.footing.found && s.head.Height < checkpoint:
		return linked
	case !s.footing.found && s.mending.headers != nil && s.mending.headers.Last < checkpoint:
		return linked
	case s.footing.found && s.head.Height < s.progress.Applied:
		return 0 // it is building again a state that it has checked before
	case s.snapshot != nil && s.snapshot.begun && s.wholeHeight() < s.snapshot.Highest:
		return 0
	}
	return -1
}

// watchNextBlock skips ahead once the next block has been awaited for long enough.
func (s *Stages) watchNextBlock() {
	k := &s.skipper
	target := s.skipTarget()
	if target < 0 || s.applier.busy || s.replayer.gather != nil {
		k.stop()
		s.dropLeftover()
		return
	}
	whole := s.wholeHeight()
	switch {
	case k.timer == nil || whole != k.whole:
		k.stop()
		k.whole = whole
		k.timer = s.after(skipPatience<<min(k.restarts, maxDoublings), func() { k.due = true })
	case k.due && s.snapshot != nil && s.env.Now().Sub(k.heardAt) > outageTime:
	case k.due:
		k.stop()
		s.skipTo(target, whole)
	}
}

// skipTo gives up the state or snapshot in hand, for a snapshot in a run.
func (s *Stages) skipTo(target int, whole uint64) {
	s.log.Warn("no peer has sent the next block, so the node will fetch the state at a later one", "height", whole+1)
	if s.footing.found {
		s.footing.former = s.formerChain()
	}
	if s.snapshot != nil && s.snapshot.begun {
		s.skipper.restarts++
	}
	if s.footing.frozen == nil {
		s.footing.frozen = s.view.latest.Load()
	}
	if lost := s.mending.headers; lost != nil {
		whole = max(whole, lost.Last)
	}
	p := &s.progress
	p.Earlier = slices.Concat(p.Earlier, p.Final[:target])
	p.Final = p.Final[target:]
	s.footing.found, s.footing.unwind, s.footing.awaits, s.snapshot = false, false, 0, nil
	s.skipper.discardAbove, s.skipper.tidied = &whole, false
	s.mending.headers, s.wanting.gapsKnown = nil, false
	s.repairer.stopWaiting()
	s.saver.progressed, s.saver.urgent = true, true
}

// undoSkip takes progress back to before a skip that did not reach its base.
func undoSkip(p blockstore.Progress) blockstore.Progress {
	if len(p.Earlier) == 0 || p.Base.Height >= p.Final[0].First {
		return p
	}
	i := slices.IndexFunc(p.Earlier, func(r blockstore.Run) bool { return r.Last >= p.Applied })
	if i >= 0 {
		p.Earlier, p.Final = p.Earlier[:i], slices.Concat(p.Earlier[i:], p.Final)
	}
	return p
}

// dropLeftover deletes an unfinished import, once the node has done without it.
func (s *Stages) dropLeftover() {
	k := &s.skipper
	if k.tidied || !s.footing.found || s.head.Height < max(s.config.Checkpoint.Height, s.progress.Applied) {
		return
	}
	k.tidied = true
	var err error
	s.do(machine.Chore, machine.Cost{}, func() { err = s.state.DropIncoming() }, func() { s.survive(err) })
}
