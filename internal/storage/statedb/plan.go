package statedb

import "time"

// Apply chooses its own windows, but can spill only as much as it is given. A spilled window writes the
// whole state again, so replay stays linear only if the caller's batches grow with the state.
const (
	// spillShare of the live data is the most that is worth gathering. Writing the state is then two thirds of the work.
	spillShare = 0.5
	// A state is written again at about spillRate bytes a second, on a disk that reads and writes 700 MB.
	spillRate = 300e6
	// spillFrom times WindowBytes is the least that is worth a spill.
	spillFrom = 1.5
	// diskPerDiffByte is what a window takes beside a second copy of the state: its spill, the
	// state's growth, and its own blocks and the next window's.
	diskPerDiffByte = 6
	// settledDisk times the live data is what the state takes between windows.
	settledDisk = 1.4
)

// leastSpillBytes of diffs cost as much in windows in memory as writing the whole state does. That
// is far fewer if each of their writes would take a read of the disk. See journal/keeping-the-disk-busy.md.
func (w *writer) leastSpillBytes(root totals) int64 {
	if w.direct.Load() {
		return root.extentBytes / 30
	}
	return root.extentBytes / 8
}

// Plan is the best size for the next Apply of final blocks.
type Plan struct {
	// SpillBytes of diffs, in at most SpillBlocks, are worth gathering. Both are zero while WindowBytes will do as well.
	SpillBytes  int64
	SpillBlocks uint64
	// A spill takes about SpillTime whatever its size, and fewer than LeastSpillBytes are applied without one.
	SpillTime       time.Duration
	LeastSpillBytes int64
	// CrampedBytes more of free disk would allow a larger window.
	CrampedBytes int64
	// LackingBytes more will be needed for the state itself, at its rate of growth.
	LackingBytes int64
}

// WindowBytes of diffs are about what is applied in memory at once. The disk has room for that, and for
// the blocks of a few such windows. It never waits.
func (s *Store) WindowBytes() int {
	head := s.versions.latest().totals
	return int(min(s.writer.budget.spareBytes(head)/2, s.writer.roomForDiffs(head)))
}

// Plan sizes the next Apply of a replay that is to reach a height.
func (s *Store) Plan(goal uint64) (p Plan) {
	head := s.versions.latest()
	live, height := float64(head.extentBytes), head.Block.Height
	bytes, worthwhile := spillShare*live, max(spillFrom*float64(s.WindowBytes()), float64(s.writer.leastSpillBytes(head.totals)))
	if usage, err := s.writer.directory.fs.GetDiskUsage(s.writer.directory.dir); err == nil {
		// A burst of new keys is not taken for a trend, nor is growth that has stopped.
		growth := max(min(float64(s.writer.growthBytes.Load()), live/float64(height+1)), 0)
		free, atGoal := float64(usage.AvailBytes), live+growth*float64(goal-min(goal, height))
		p.LackingBytes = int64(max(settledDisk*atGoal-float64(s.Stats().DiskBytes)-free, 0))
		if need := live + bytes*diskPerDiffByte; need > free && bytes > worthwhile {
			p.CrampedBytes, bytes = int64(need-free), (free-live)/diskPerDiffByte
		}
	}
	if bytes > worthwhile {
		// The caller has the headers of two windows in memory, which take as much as a spill's roots and timelines.
		p.SpillBytes, p.SpillBlocks = int64(bytes), uint64(s.writer.budget.spillBlocks(head.totals)/2)
		p.SpillTime, p.LeastSpillBytes = time.Duration(live/spillRate*float64(time.Second)), int64(worthwhile)
	}
	return p
}
