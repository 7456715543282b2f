package applier

import (
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// ceiling is a height that the head has not passed, or zero.
//
// After a crash the state may be below the last head that was reported, so a start replays all
// that is saved before it reports one. Amid spilled windows that would be hours of work. So each is
// made durable and its height saved, and a start that finds the state there replays nothing first.
//
// Invariant: the head follows the state past a ceiling only once another, or none, has been saved.
type ceiling struct {
	height uint64
	saved  stage.Barrier
}

// ceilingAllows brings the ceiling up to the state's block or removes it, and reports whether that is saved.
func (a *Applier) ceilingAllows(at *node) bool {
	c := &a.ceiling
	if at.Height > c.height {
		height := uint64(0)
		// A start that has yet to regain its former head does not know how high that was.
		regained := a.head.Recovered() || a.window.Resuming()
		// The state is below the head after a reorg that was ruled out while its job ran.
		if regained && at.Height >= a.head.Height() && a.window.Plan().SpillBytes > 0 && at.Notes.Final() && a.state.Durable() == at.Ref() {
			height = at.Height
		}
		if height != c.height {
			c.height = height
			a.saver.SaveProgress()
			c.saved = a.saver.Barrier()
		}
	}
	return a.saver.Passed(c.saved)
}

// Record fills in the applier's part of the progress.
func (a *Applier) Record(p *blockstore.Progress) {
	p.Ceiling = a.ceiling.height
	p.StateHistory = new(a.config.StateHistory)
}
