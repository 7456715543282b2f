package stage

import (
	"cmp"
	"math"
	"time"

	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/units"
)

// The window decides how far ahead of the head the download may run: in headers,
// which wait in memory, and in bytes of payload, which wait on disk. Both follow the
// state's plan for replay, so that its next batch of blocks is there when it is wanted.
//
// One rule bounds the headers in memory, for any length of chain: the tree is folded until it has no more than Limit.

const (
	// The download may run ahead of the head by replaysAhead times the diffs of one batch of
	// replay. With bodies of the usual size, that is the whole blocks of two batches.
	replaysAhead = 3
	minBytes     = 256 << 20
	minHeaders   = 1 << 16
	// maxUnfinal is nearly twice the blocks that the fastest chain has above finality, and stallBlocks is four times.
	maxUnfinal  = 1 << 15
	stallBlocks = 1 << 16
	// A header takes nodeBytes in the tree. It takes recentBytes in Head.Recent, which may outlast that.
	nodeBytes, recentBytes = 520, 360
	// WindowSlack is how many headers are taken beyond Limit, while folding waits for the disk.
	WindowSlack = 4096
	// pageHeights headers take under a millisecond to read back, and leave at most a byte each in memory once they are folded.
	pageHeights = 512
)

// WindowConfig may fix the window's size. Zero chooses it from the state's.
type WindowConfig struct {
	Bytes, Headers int
	// Unfinal is how many headers there is room for besides those of the window.
	Unfinal uint64
	// MemoryBytes, unless zero, bounds the defaults of Headers and Unfinal. It is at least 8 MiB.
	MemoryBytes int
}

// Window holds the state's plan for replay, and the limits that follow from it.
type Window struct {
	loop   *Loop
	state  storage.State
	tree   *Tree
	head   *Head
	saver  *Saver
	config WindowConfig
	stall  uint64

	plan       statedb.Plan
	planBlocks uint64 // about how many blocks the planned replay will take
	diffBytes  int64  // of each
	resuming   bool
	covered    uint64
}

// NewWindow makes a window with no plan.
func NewWindow(l *Loop, st storage.State, tree *Tree, head *Head, sv *Saver, config WindowConfig) *Window {
	room, stall := cmp.Or(config.MemoryBytes, math.MaxInt)-WindowSlack*nodeBytes, cmp.Or(config.Unfinal, stallBlocks)
	unfinal := min(room/(3*nodeBytes+recentBytes), maxUnfinal) // which leaves the window twice as many
	usual := max(minHeaders, 2*replaysAhead*st.WindowBytes()/UsualBlockBytes)
	if config.MemoryBytes > 0 {
		usual = min(usual, (room-unfinal*recentBytes)/nodeBytes-unfinal)
	}
	config.Headers = max(cmp.Or(config.Headers, usual), 4*TipBlocks)
	config.Unfinal = cmp.Or(config.Unfinal, uint64(unfinal))
	return &Window{loop: l, state: st, tree: tree, head: head, saver: sv, config: config, stall: stall}
}

// Plan is what the state wants to replay next.
func (w *Window) Plan() statedb.Plan { return w.plan }

// SetPlan takes up a plan, for blocks with diffs of about some size.
func (w *Window) SetPlan(plan statedb.Plan, diffBytes int64) {
	if plan.LackingBytes > 0 && w.plan.LackingBytes == 0 {
		w.loop.Log.Warn("the disk will fill before the node has caught up", "lacking", units.Bytes(plan.LackingBytes))
	}
	w.plan, w.diffBytes = plan, diffBytes
	w.planBlocks = min(plan.SpillBlocks, uint64(plan.SpillBytes/max(diffBytes, 1)))
}

// SpillTime is what a spill would take, if the final blocks above a height are enough for one. Otherwise it is zero.
func (w *Window) SpillTime(height uint64) time.Duration {
	if final := w.saver.FinalRun().Last; final <= height || float64(final-height)*float64(w.diffBytes) < float64(w.plan.LeastSpillBytes) {
		return 0
	}
	return w.plan.SpillTime
}

// Resume takes up the plan of a state that recovery has found at the saved ceiling, and otherwise nil.
func (w *Window) Resume(plan *statedb.Plan) {
	w.resuming = plan != nil
	w.SetPlan(*cmp.Or(plan, new(statedb.Plan)), UsualBlockBytes)
}

// Resuming reports that the node is starting amid a long replay. Its head has not fallen, so the start need replay nothing.
func (w *Window) Resuming() bool { return w.resuming && !w.head.Recovered() }

// BaseHeaders is Headers without the extra ones that a spilled batch needs.
func (w *Window) BaseHeaders() uint64 { return uint64(w.config.Headers) }

// Headers is how many above the head are wanted in memory: besides the usual, those
// of a spilled replay and the next. The plan bounds them by the memory budget.
func (w *Window) Headers() int { return w.config.Headers + 2*int(w.planBlocks) }

// Unfinal is how many of the head's ancestors readers find in memory.
func (w *Window) Unfinal() uint64 { return w.config.Unfinal }

// Stalled reports that finality is so far below the head that an operator should be told.
func (w *Window) Stalled() bool { return w.head.Height() > w.saver.FinalRun().Last+w.stall }

// Limit is the number of headers above which the tree is folded.
func (w *Window) Limit() int { return int(w.config.Unfinal) + w.Headers() }

// Crowd counts the headers in memory, besides as many as the head's chain may have there.
func (w *Window) Crowd() int {
	return w.tree.Len() - min(int(w.head.Height()-w.tree.Root().Height), w.Limit())
}

// PageHeights is the size of the tree's pages. It is smaller than usual only for a tiny window.
func (c WindowConfig) PageHeights() uint64 {
	return uint64(min(max(cmp.Or(c.Headers, minHeaders)/2, 4), pageHeights))
}

// Horizon is the height up to which attached headers are wanted in memory.
func (w *Window) Horizon() uint64 {
	height := w.head.Height()
	if w.Resuming() { // to find all that was reported as saved
		height = max(w.saver.Bodies().Height, w.saver.Diffs().Height)
	}
	return height + uint64(w.Headers())
}

// Assured is the height up to which a start brings the saved headers back into memory,
// even if the head moves no further.
func (w *Window) Assured() uint64 { return w.head.Height() + w.BaseHeaders() - w.PageHeaders() }

// PageHeaders is how many saved headers are read back into memory at once.
func (w *Window) PageHeaders() uint64 { return w.BaseHeaders() / 4 }

// ReplayBytes is the diffs that the state takes at once, in memory or spilled.
func (w *Window) ReplayBytes() int64 { return max(int64(w.state.WindowBytes()), w.plan.SpillBytes) }

// Bytes is how much payload beyond the head may be asked for.
func (w *Window) Bytes() int64 {
	return cmp.Or(int64(w.config.Bytes), max(replaysAhead*w.ReplayBytes(), minBytes))
}

// Cover has the window contain the blocks up to a height, without which a snapshot cannot end.
func (w *Window) Cover(height uint64) { w.covered = height }

// Contains reports whether a block is near enough to be asked for, given the result
// of Bytes. Those that the head cannot move without always are.
func (w *Window) Contains(n *Node, bytes int64) bool {
	head := w.head.Node()
	return n.BytesSince(head) <= bytes || !n.Previous().Beats(head.Header) || n.Height <= w.covered
}

// Exhausted reports that no more can be downloaded until the head has moved.
func (w *Window) Exhausted() bool {
	saved := w.saver.WholeHeight()
	if next := w.tree.BestAt(saved + 1); next != nil {
		return !w.Contains(next, w.Bytes())
	}
	return saved >= w.Horizon()
}
