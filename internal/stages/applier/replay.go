package applier

import (
	"cmp"
	"math"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// Final blocks need no undo, and are applied in batches. While the state is small a batch fits
// in memory and takes seconds. Later the state plans batches of a share of its own size, which it
// spills to disk. One may then take many minutes, during which the next is downloaded.

const (
	// GatherTime is how long replay waits for a batch to fill. A batch costs
	// much the same whatever its size; if replay is the slowest stage, batches
	// grow by themselves.
	GatherTime = 5 * time.Second
	// shareInterval is how old a batch's reported progress may be.
	shareInterval = 250 * time.Millisecond
)

type replayer struct {
	gather   machine.Timer // nil unless it is waiting for a batch to fill
	gathered bool          // that wait is over
	batch    *batch        // nil unless one is under way
}

// batch is many blocks that are being applied as one.
type batch struct {
	last      *node
	spilled   bool
	diffBytes int64
	worked    int64 // by the state before it began
}

// Gathering reports that saved blocks are waiting for more to join their batch.
func (a *Applier) Gathering() bool { return a.replayer.gather != nil }

// replay applies a batch of final blocks, once enough are saved.
func (a *Applier) replay(target *node) {
	r, at := &a.replayer, a.head.Applied()
	last := min(target.Height, a.saver.FinalRun().Last)
	if a.tree.HasFolds() {
		last = min(last, a.window.Horizon())
		if a.tree.NeedUpTo(at.Height, last) < last {
			return
		}
	}
	end := cmp.Or(a.tree.Ancestor(target, last), target)
	// Recovery replays all that is saved at once, unless the head cannot have fallen.
	filling := a.head.Recovered() && !r.gathered && !a.isFull(end)
	if filling || a.window.Resuming() {
		if r.gather == nil {
			a.gather(a.window.SpillTime(at.Height))
		}
		return
	}
	path := a.next(at, end, last, isSaved)
	if len(path) == 0 {
		return
	}
	if r.gather != nil {
		r.gather.Stop()
	}
	r.gather, r.gathered = nil, false
	if plan := a.window.Plan(); plan.SpillBlocks > 0 {
		path = path[:min(uint64(len(path)), plan.SpillBlocks)]
	}
	path, _ = takeBytes(path, a.window.ReplayBytes())
	if a.view.LowestHeld() < last { // each block then keeps its history, and only between batches can a full disk end the hold
		path, _ = takeBytes(path[:min(len(path), MaxBatch)], maxBatchBytes)
	}
	a.forks.giveUpFarBelow(end)
	a.replayBatch(path)
}

// gather waits for a batch to fill. While blocks keep coming it waits as long as a spill takes, since that may spare a second one.
func (a *Applier) gather(longest time.Duration) {
	r, saved := &a.replayer, a.saver.WholeHeight()
	r.gather = a.loop.After(GatherTime, func() {
		if r.gather = nil; longest >= 2*GatherTime && a.saver.WholeHeight() > saved && !a.window.Resuming() {
			a.gather(longest - GatherTime)
		} else {
			r.gathered = true
		}
	})
}

// isFull reports whether waiting could add little to a batch that ends in a block.
func (a *Applier) isFull(end *node) bool {
	at := a.head.Applied()
	// Where finality keeps up with the tip, the last few final blocks are always on their way.
	littleFollows := end.Height+stage.TipBlocks >= a.saver.FinalRun().Last || end == a.tree.Best()
	return littleFollows ||
		end.Height-at.Height >= uint64(a.window.Headers()/2) ||
		end.BytesSince(at) >= min(2*a.window.ReplayBytes(), a.window.Bytes()/2)
}

// beginBatch has the status follow a path's progress, until the state has moved.
func (a *Applier) beginBatch(path []*node) *batch {
	b := &batch{last: path[len(path)-1]}
	b.worked, _ = a.state.Work()
	_, b.diffBytes = takeBytes(path, math.MaxInt64)
	a.replayer.batch = b
	a.watchBatch(b)
	return b
}

// watchBatch wakes the loop until a batch ends, so that its progress is published even if nothing else happens.
func (a *Applier) watchBatch(b *batch) {
	if a.replayer.batch == b {
		a.loop.After(shareInterval, func() { a.watchBatch(b) })
	}
}

// replayBatch applies a path, and has the state plan the next.
func (a *Applier) replayBatch(path []*node) {
	b := a.beginBatch(path)
	goal, last := a.saver.FinalRun().Last, b.last.Height
	b.spilled = a.window.Plan().SpillBytes > 0 && b.diffBytes > int64(a.state.WindowBytes())
	if b.spilled {
		a.loop.Log.Info("replaying a window of blocks from disk", "from", path[0].Height, "to", last)
	}
	blocks, cost := a.Blocks(path)
	var plan statedb.Plan
	a.move(path, min(last, a.oldestWanted(goal)), cost, func() error {
		err := a.state.Apply(a.loop.Context(), blocks)
		if last+stage.TipBlocks < goal {
			plan = a.state.Plan(goal)
		}
		if err == nil && plan.SpillBytes > 0 {
			err = a.state.Flush() // for the ceiling
		}
		return err
	}, func() { a.window.SetPlan(plan, b.diffBytes/int64(len(path))) })
}
