package recovery

import (
	"errors"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage"
)

// A download ends at a final block, below the head of the state that is kept beside it. So it replaces that
// state only once the blocks that lead back there, or to a better head, have all been read.

// rereadGap spaces those readings, should one fail for a block that the tree goes on taking for whole.
const rereadGap = 5 * time.Second

// regain is the check of those blocks.
type regain struct {
	lost            *storage.LostPayload
	passed, resting bool
}

// checkWayBack reads them if they are all saved, and has any that is damaged fetched again.
func (r *Recovery) checkWayBack() {
	g, tip := &r.repair.regain, r.tree.BestReady()
	if g.lost != nil && r.tree.Need(g.lost.Header.Height) {
		r.repairer.LosePayload(*g.lost)
		g.lost = nil
		return
	}
	former := r.tree.Get(r.repair.kept.head)
	reaches := tip.Height >= r.repair.kept.height || (former != nil && (former.Dead() || tip.Beats(former.Header)))
	if g.passed || g.resting || g.lost != nil || !reaches || !r.snapshot.Fetched() {
		return
	}
	top, end := tip.Ref(), r.snapshot.Height()
	var err error
	r.loop.DoState(machine.Cost{}, func() { err = checkBlocksAbove(r.loop.Context(), r.store, top, end) }, func() {
		if g.lost, g.resting = errors.AsType[*storage.LostPayload](err); g.resting {
			r.loop.After(rereadGap, func() { g.resting = false })
			return
		}
		g.passed = storage.IsDamage(err) || r.loop.Succeeded(err) // the tree has a header that only the disk has lost
	})
}
