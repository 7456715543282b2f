package monitor

import "math"

// What the parts of a catch-up cost beside each other, in units of work: applying
// one byte of a large, final window is one. A node measures what a unit takes, how
// much it reads, and how long it waits for that. It cannot tell these parts apart,
// as they all go on at once. journal/time-left.md has the runs behind them.
const (
	// An empty block is as much work as so many bytes of payload.
	blockWorkBytes = 1000
	// Above finality a block also needs undo, which is this much of its work again.
	undoCost = 0.8
	// Downloading, checking and saving a byte.
	intakeCost = 0.75
	// Rewriting a byte of the state, and reading one from the disk, without the wait.
	touchCost, readCost = 0.24, 0.08
	// A write rewrites a bucket, which is so many times its own size.
	bucketWrites = 14
	// A window that writes to one bucket in eight has the whole state read.
	mostSweep = 8 * bucketWrites
	// The download never leaves the state less than this share of the processor.
	leastShare = 0.3
	// lastBlocks is the seconds for the few that follow the last window, unless
	// they are empty.
	lastBlocks = 1
)

// What a node is taken to be like until it has been measured. The guess weighs as
// much as guessBytes that were.
const (
	guessBytes     = 10e6
	usualUnit      = 14e-9 // seconds of one core; see rates
	usualDiffShare = 0.6
	// When signatures limit the headers, a unit of work takes this share of a byte
	// of theirs on one core, and more on several, which help signatures most.
	signatureBound, signatureScaling = 0.132, 0.25
)

// work is in proportion to the time that applying so much takes.
func (p place) work() float64 { return p.bytes + p.blocks*blockWorkBytes }

// density is the work in a byte.
func (p place) density() float64 { return (p.work() + 1) / (p.bytes + 1) }

// touching is the work on the buckets that a window of so much payload writes to.
// Paths are hashes, so its writes fall at random, and more and more share a bucket.
func touching(live, bytes float64) float64 {
	return touchCost * live * -math.Expm1(-bucketWrites*bytes/max(live, 1))
}

// sweep is what such a window goes through: its own blocks, and the state.
func sweep(live, bytes float64) float64 { return bytes + min(live, mostSweep*bytes) }

// cold is the bytes that came from the disk for each that was swept. Before any
// was, as after a snapshot, it is one.
func (l labour) cold() float64 { return (l.read + 1) / (l.swept + 1) }

// waited is the seconds for which the processor stood idle because of the disk.
func (l labour) waited() float64 { return min(l.cold(), 1) * max(l.seconds-l.cpu, 0) }
