package applier

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/blocktree"
	"github.com/tessel-network/tessel/internal/stages/forkchoice"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/state"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// Final blocks need no undo, and are applied in batches, which the state calls
// windows. While the state is small a batch fits in memory and takes seconds. Later
// the state plans batches of a share of its own size, which it spills to disk. One may
// then take many minutes, during which the head stands still and the next is downloaded.

const (
	// GatherTime is how long replay waits for a batch to fill. A batch costs
	// much the same whatever its size; if replay is the slowest stage, batches
	// grow by themselves.
	GatherTime = 5 * time.Second
	// shareUnits is the resolution of a batch's progress.
	shareUnits = 1 << 20
	// shareInterval is how old a batch's reported progress may be.
	shareInterval = 250 * time.Millisecond
)

type replayer struct {
	gather   machine.Timer // nil unless it is waiting for a batch to fill
	gathered bool          // that wait is over
	batch    *batch        // nil unless one is under way

	regaining bool // see blockstore.Progress
}

// batch is many blocks that are being applied as one.
type batch struct {
	last      *node
	spilled   bool
	diffBytes int64
	share     func() float64
}

// Gathering reports that saved blocks are waiting for more to join their batch.
func (a *Applier) Gathering() bool { return a.replayer.gather != nil }

// Spilling reports that a batch too large for memory is being applied.
func (a *Applier) Spilling() bool { return a.replayer.batch != nil && a.replayer.batch.spilled }

// replay applies a batch of final blocks, once enough are saved.
func (a *Applier) replay(target *node) {
	r, at := &a.replayer, a.head.Applied()
	end := a.tree.Ancestor(target, min(target.Height, a.saver.FinalRun().Last))
	// Recovery replays all that is saved at once, unless the head cannot have fallen.
	filling := a.head.Recovered() && !r.gathered && !a.isFull(end)
	if filling || a.window.Resuming() {
		if r.gather == nil {
			r.gather = a.loop.After(GatherTime, func() { r.gather, r.gathered = nil, true })
		}
		return
	}
	if !isSaved(a.tree.Ancestor(end, at.Height+1)) {
		return
	}
	if r.gather != nil {
		r.gather.Stop()
	}
	r.gather, r.gathered = nil, false
	path, plan := takeWhile(forkchoice.Path(at, end), isSaved), a.window.Plan()
	spilled, bytes := takeBytes(path[:min(uint64(len(path)), plan.SpillBlocks)], plan.SpillBytes)
	a.forks.giveUpFarBelow(end)
	needsUndo := a.forks.lowest(end.Height) < end.Height
	if bytes >= plan.SpillFromBytes && len(spilled) > 0 && !needsUndo {
		if a.maySpill() {
			a.replaySpilled(spilled)
		}
		return
	}
	path, _ = takeBytes(path, int64(a.state.WindowBytes()))
	a.beginBatch(path)
	a.replayBatch(path, func(blocks statedb.Blocks) error { return a.state.Apply(a.loop.Context(), blocks) })
}

// maySpill reports whether a batch can be spilled now. That tells the next start that the
// head has not fallen, so a start that has yet to regain its head first saves that this is not so.
func (a *Applier) maySpill() bool {
	if a.head.Recovered() {
		return true
	}
	if !a.replayer.regaining {
		a.replayer.regaining = true
		a.saver.SaveProgress()
		a.saver.Barrier()
	}
	return a.saver.Durable().Regaining
}

// Recovered hears that the start has regained its head.
func (a *Applier) Recovered() {
	if a.replayer.regaining {
		a.replayer.regaining = false
		a.saver.SaveProgress()
	}
}

// Record fills in the applier's part of the progress.
func (a *Applier) Record(p *blockstore.Progress) { p.Regaining = a.replayer.regaining }

// isFull reports whether waiting could add little to a batch that ends in a block.
func (a *Applier) isFull(end *node) bool {
	at := a.head.Applied()
	// Where finality keeps up with the tip, the last few final blocks are always on their way.
	littleFollows := end.Height+blocktree.TipBlocks >= a.saver.FinalRun().Last || end == a.tree.Best()
	return littleFollows ||
		end.Height-at.Height >= uint64(a.window.Headers()/2) ||
		end.BytesSince(at) >= min(2*a.window.ReplayBytes(), a.window.Bytes()/2)
}

func (a *Applier) replaySpilled(path []*node) {
	var done atomic.Uint32 // in shareUnits
	b := a.beginBatch(path)
	b.spilled = true
	b.share = func() float64 { return float64(done.Load()) / shareUnits }
	last := b.last.Height
	a.loop.Log.Info("replaying a window of blocks from disk", "from", path[0].Height, "to", last)
	a.replayBatch(path, func(blocks statedb.Blocks) error {
		return a.state.ApplySpilled(a.loop.Context(), blocks, last, func(share float64) {
			done.Store(max(done.Load(), uint32(share*shareUnits)))
		})
	})
}

// beginBatch has the status follow a path's progress, until the state has moved.
func (a *Applier) beginBatch(path []*node) *batch {
	before, _ := a.state.Work()
	_, diffBytes := takeBytes(path, math.MaxInt64)
	b := &batch{last: path[len(path)-1], diffBytes: diffBytes}
	b.share = func() float64 {
		worked, _ := a.state.Work()
		return min(float64(worked-before)/float64(max(diffBytes, 1)), 1)
	}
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
func (a *Applier) replayBatch(path []*node, apply func(statedb.Blocks) error) {
	goal, last := a.saver.FinalRun().Last, path[len(path)-1].Height
	bytesPerBlock := a.replayer.batch.diffBytes / int64(len(path))
	blocks, cost := a.Blocks(path)
	var plan state.Plan
	a.move(path, last, cost, func() error {
		err := apply(blocks)
		if last+blocktree.TipBlocks < goal {
			plan = a.state.Plan(goal)
		}
		return err
	}, func() { a.window.SetPlan(plan, bytesPerBlock) })
}

// Report describes the batch that is under way, if one is, and the plan for the next.
func (a *Applier) Report() view.Window {
	w := view.Window{Plan: a.window.Plan()}
	if b := a.replayer.batch; b != nil {
		w.Last, w.Bytes = b.last.Height, uint64(b.last.BytesSince(a.head.Node()))
		w.Share = b.share()
	}
	return w
}
