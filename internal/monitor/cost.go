package monitor

// What windows cost beside each other, which a node cannot measure before the
// small ones come, at the end. journal/time-left.md has the runs behind these.
const (
	// An empty block is as much work as so many bytes of payload.
	blockWorkBytes = 1000
	// Above finality a block also needs undo, which is this much of its work again.
	undoCost = 1
	// A window sweeps the state, or seeks out at most mostSweep times its own size.
	mostSweep = 60
	// A byte of that is so much work: with the state cached, read from a disk that
	// keeps up with the cores, or waited for.
	cachedSweep, coldSweep, waitingSweep = 0.06, 0.23, 0.45
	// The download never leaves the state less than this share of the processor.
	leastShare = 0.3
)

// What a node is taken to be like until it has been measured. The guess weighs as
// much as guessBytes that were.
const (
	guessBytes     = 10e6
	usualUnit      = 14e-9 // seconds of one core; see rates
	usualIntake    = 10e-9 // likewise
	usualDiffShare = 0.6
	// When signatures limit the headers, a byte of small blocks takes this share of
	// a byte of theirs on one core, and more on several, which help signatures most.
	signatureBound, signatureScaling = 0.65, 0.25
)

// work is in proportion to the time that applying so much takes.
func (p place) work() float64 { return p.bytes + p.blocks*blockWorkBytes }

// density is the work in a byte.
func (p place) density() float64 { return (p.work() + 1) / (p.bytes + 1) }

// sweep is how much of the state a window of so much payload goes through.
func sweep(live, bytes float64) float64 { return min(live, mostSweep*bytes) }

// sweepCost is the work in a byte of that, on the machine that did some labour.
func (l labour) sweepCost() float64 {
	if l.swept == 0 || l.seconds == 0 {
		return coldSweep
	}
	cold, waiting := min(l.read/l.swept, 1), max(1-l.cpu/l.seconds, 0)
	return cachedSweep + cold*(coldSweep-cachedSweep+waiting*(waitingSweep-coldSweep))
}
