package stages

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-network/tessel/internal/forkchoice"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/state"
	"github.com/tessel-network/tessel/internal/units"
)

// Final blocks need no undo, and are applied in windows. While the state is small
// a window fits in memory and takes seconds. Later the state plans windows of a
// share of its own size, which it spills to disk; one may then take many minutes,
// during which the head stands still and the next is downloaded.

const (
	// GatherTime is how long replay waits for a window to fill. A window costs
	// much the same whatever its size; if replay is the slowest stage, windows
	// grow by themselves.
	GatherTime = 5 * time.Second
	// windowsAhead times a window's diffs are downloaded ahead of the
	// head: with bodies of the usual size, that window and the next.
	windowsAhead = 3
	// shareUnits is the resolution of a window's progress.
	shareUnits = 1 << 20
	// shareGap is how old a window's reported progress may be.
	shareGap = 250 * time.Millisecond
)

type replayer struct {
	gather   machine.Timer
	gathered bool
	plan     state.Plan
	// planBlocks is about how many blocks the planned window will take.
	planBlocks uint64
	window     *window // nil unless one is under way
}

// window is many blocks that are being applied as one.
type window struct {
	last      *node
	spilled   bool
	diffBytes int64
	liveBytes int64 // when it began
	share     func() float64
}

// Window describes the applying of many blocks at once, final or not.
type Window struct {
	// Last is the height that the head will jump to, or zero if no window is
	// under way. Bytes is the payload up to there, and Share how much of the work
	// is done, from 0 to 1.
	Last, Bytes uint64
	Share       float64
	// DiffBytes are the window's, and LiveBytes the state's before it; see state.Plan.
	DiffBytes, LiveBytes int64
	// MemoryBytes of diffs make a window in memory, and the download runs at most
	// ReachBytes of payload, and ReachBlocks, ahead of the head.
	MemoryBytes, ReachBytes int64
	ReachBlocks             uint64
	// Plan is what the state wants next, and how much disk it lacks.
	Plan state.Plan
}

// replay applies a window of final blocks, once enough are saved.
func (s *Stages) replay(target *node) {
	r := &s.replayer
	final, window := s.durable.Final[0].Last, max(int64(s.state.WindowBytes()), r.plan.SpillBytes)
	end := s.tree.Ancestor(target, min(target.Height, final))
	full := end.Height == final || end == s.tree.Best() || end.Height-s.at.Height >= uint64(s.headerRoom()/2) ||
		end.BytesSince(s.at) >= min(2*window, s.windowBytes()/2)
	// Recovery replays all that is saved, unless the head cannot have fallen.
	if s.footing.recovered && !full && !r.gathered || !s.footing.recovered && s.footing.resuming {
		if r.gather == nil {
			r.gather = s.after(GatherTime, func() { r.gather, r.gathered = nil, true })
		}
		return
	}
	if !s.isUsable(s.tree.Ancestor(end, s.at.Height+1), false) {
		return
	}
	if r.gathered = false; r.gather != nil {
		r.gather.Stop()
		r.gather = nil
	}
	path := s.usable(forkchoice.Path(s.at, end), false)
	spilled, bytes := leading(path[:min(uint64(len(path)), r.plan.SpillBlocks)], r.plan.SpillBytes)
	if bytes >= r.plan.SpillFromBytes && len(spilled) > 0 {
		s.replaySpilled(spilled)
		return
	}
	path, _ = leading(path, int64(s.state.WindowBytes()))
	s.beginWindow(path)
	s.replayWindow(path, func(blocks state.Blocks) error { return s.state.Apply(s.ctx, blocks) })
}

// Replaying reports that the head stands still for the node's own work: many
// saved blocks are being applied, or gathered to be.
func (s *Stages) Replaying() bool {
	const many = 8
	return (s.applier.busy || s.replayer.gather != nil) && s.Status().Saved.Diffs > s.head.Height+many
}

// leading is the shortest start of a path with so many bytes of diffs, or all of it.
func leading(path []*node, diffBytes int64) (_ []*node, bytes int64) {
	if i := slices.IndexFunc(path, func(n *node) bool { bytes += int64(n.DiffLen); return bytes >= diffBytes }); i >= 0 {
		path = path[:i+1]
	}
	return path, bytes
}

func (s *Stages) replaySpilled(path []*node) {
	var done atomic.Uint32 // in shareUnits
	w := s.beginWindow(path)
	w.spilled, w.share = true, func() float64 { return float64(done.Load()) / shareUnits }
	last := w.last.Height
	s.log.Info("replaying a window of blocks from disk", "from", path[0].Height, "to", last)
	s.replayWindow(path, func(blocks state.Blocks) error {
		return s.state.ApplySpilled(s.ctx, blocks, last, func(share float64) { done.Store(max(done.Load(), uint32(share*shareUnits))) })
	})
}

// beginWindow has the status follow a path's progress, until the state has moved.
func (s *Stages) beginWindow(path []*node) *window {
	w := &window{last: path[len(path)-1]}
	var before int64
	_, w.diffBytes = leading(path, 1<<62)
	before, w.liveBytes = s.state.Work()
	w.share = func() float64 {
		worked, _ := s.state.Work()
		return min(float64(worked-before)/float64(max(w.diffBytes, 1)), 1)
	}
	s.replayer.window = w
	s.watchWindow(w)
	return w
}

// watchWindow keeps the status fresh while nothing else may be happening.
func (s *Stages) watchWindow(w *window) {
	if s.replayer.window == w {
		s.after(shareGap, func() { s.watchWindow(w) })
	}
}

// replayWindow applies a path, and has the state plan the next.
func (s *Stages) replayWindow(path []*node, apply func(state.Blocks) error) {
	goal, last := s.durable.Final[0].Last, path[len(path)-1].Height
	bytes := s.replayer.window.diffBytes
	var plan state.Plan
	s.change(path, last, func(blocks state.Blocks) error {
		err := apply(blocks)
		if last+tipBlocks < goal {
			plan = s.state.Plan(goal)
		}
		return err
	}, func() { s.adopt(plan, bytes/int64(len(path))) })
}

// adopt takes up a plan, for blocks with diffs of about some size.
func (s *Stages) adopt(plan state.Plan, diffBytes int64) {
	r := &s.replayer
	if plan.LackingBytes > 0 && r.plan.LackingBytes == 0 {
		s.log.Warn("the disk will fill before the node has caught up", "lacking", units.Bytes(plan.LackingBytes))
	}
	r.plan, r.planBlocks = plan, min(plan.SpillBlocks, uint64(plan.SpillBytes/max(diffBytes, 1)))
	s.wanting.gapsKnown = false
}

// headerRoom is how many headers above the head are wanted in memory: besides the
// usual, those of a spilled window and the next. The plan bounds them by the
// memory budget.
func (s *Stages) headerRoom() int { return s.config.WindowHeaders + 2*int(s.replayer.planBlocks) }

// diskAdvice is what to add to the reason for syncing, if the disk is too small.
func (r *replayer) diskAdvice() string {
	switch {
	case r.plan.LackingBytes > 0:
		return fmt.Sprintf(", but the disk is about %s too small for the state; free some space", units.Bytes(r.plan.LackingBytes))
	case r.plan.CrampedBytes > 0:
		return fmt.Sprintf(", slowly for want of disk; %s more would allow full speed", units.Bytes(r.plan.CrampedBytes))
	}
	return ""
}

// reportWindow adds a window's progress to a status.
func (s *Stages) reportWindow(status *Status) {
	status.Bytes.Replayed, status.Window = status.Bytes.Head, Window{MemoryBytes: int64(s.state.WindowBytes()), ReachBytes: s.windowBytes(), ReachBlocks: uint64(s.headerRoom()), Plan: s.replayer.plan}
	_, status.Window.LiveBytes = s.state.Work()
	if w := s.replayer.window; w != nil {
		status.Window.DiffBytes, status.Window.LiveBytes = w.diffBytes, w.liveBytes
		status.Window.Last, status.Window.Bytes = w.last.Height, uint64(w.last.BytesSince(s.head))
		status.Window.Share = w.share()
		status.Bytes.Replayed += uint64(status.Window.Share * float64(status.Window.Bytes))
	}
}
