package state

// A window costs about one reading of the state, whatever its size. So replay
// stays linear only if windows grow with the state, and what bounds them is the
// disk that they need while they run.
const (
	// maxSpillShare bounds a window's diffs, as a share of the live data. At that size
	// reading the state is already a minor cost.
	maxSpillShare = 0.25
	// minSpillShare keeps replay moving when the disk goal cannot be met anyway.
	minSpillShare = 1.0 / 32
	// From spillFrom times the diffs that fit in memory, one spilled window is cheaper than two in memory.
	spillFrom = 1.5
	// diskPerDiffByte is what a window takes at its peak: its spill, the new
	// records beside the old, and its own blocks and the next window's.
	diskPerDiffByte = 8
	// diskGoal times the live data is twice the keys and values. Windows shrink as
	// the state nears its final size, so that catching up needs no more than that.
	diskGoal = 1.75
	// settledDisk times the live data is what the state takes between windows.
	settledDisk = 1.3
	// spilledBytesPerBlock is a block's root and its moments in the timelines
	// that wait to be merged. They may take a quarter of the budget. The caller
	// needs about as much for each header.
	spilledBytesPerBlock = 640
)

// Plan is the best size for the next window of final blocks.
type Plan struct {
	// SpillBytes of diffs, in at most SpillBlocks, are worth an ApplySpilled. Both
	// are zero while a window in memory would do as well.
	SpillBytes  int64
	SpillBlocks uint64
	// SpillFromBytes are cheaper as one spilled window than as two in memory.
	SpillFromBytes int64
	// CrampedBytes more of free disk would allow a larger window.
	CrampedBytes int64
	// LackingBytes more will be needed for the state itself, at its rate of growth.
	LackingBytes int64
}

// Plan sizes the next window of a replay that is to reach a height.
func (s *Store) Plan(goal uint64) (p Plan) {
	head := s.versions.latest()
	live, disk := float64(head.liveBytes), float64(s.Stats().DiskBytes)
	// A burst of new keys is not taken for a trend, nor is growth that has stopped.
	growth := min(float64(s.writer.builder.growthBytes.Load()), live/float64(head.block.Height+1))
	atGoal := live + max(growth, 0)*float64(goal-min(goal, head.block.Height))
	bytes, worthwhile := spillFor(live, disk, atGoal), spillFrom*float64(s.WindowBytes())
	if usage, err := s.fs.GetDiskUsage(s.dir); err == nil {
		free := float64(usage.AvailBytes)
		p.LackingBytes = int64(max(settledDisk*atGoal-disk-free, 0))
		if need := bytes * diskPerDiffByte; need > free && bytes > worthwhile {
			p.CrampedBytes, bytes = int64(need-free), free/diskPerDiffByte
		}
	}
	if bytes > worthwhile {
		p.SpillBytes, p.SpillFromBytes = int64(bytes), int64(worthwhile)
		p.SpillBlocks = uint64(s.memory.bytes / 4 / spilledBytesPerBlock)
	}
	return p
}

// spillFor is the diffs that a window may take, if free space is no object.
func spillFor(live, disk, liveAtGoal float64) float64 {
	return min(max((diskGoal*liveAtGoal-disk)/diskPerDiffByte, minSpillShare*live), maxSpillShare*live)
}
