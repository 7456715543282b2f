package congestion

import "time"

const (
	// Jitter is a mean over about jitterMemory reports, which take a second or two.
	jitterMemory = 64
	// A packet that is held up holds up those behind it, so a flow's delays lie near the top of the
	// jitter's range, and vary little. That range is up to jitterRange times their variation.
	jitterRange = 12
	// No more than longestJitter is put down to it, which bounds the queue that history causes by mistake.
	longestJitter = 50 * time.Millisecond
)

// jitter is by how much a path's delay goes back and forth between one report and the next.
// A queue grows or drains over many reports, and so adds next to nothing. The zero value is ready.
type jitter struct {
	mean        time.Duration
	delay, step time.Duration // the latest, and its change from the one before
}

func (j *jitter) add(delay time.Duration) {
	step := delay - j.delay
	var undone time.Duration
	if (step > 0) != (j.step > 0) {
		undone = min(step.Abs(), j.step.Abs())
	}
	j.mean += (undone - j.mean) / jitterMemory
	j.delay, j.step = delay, step
}

// explains is the delay that a flow may meet with no queue of its own making.
func (j *jitter) explains() time.Duration {
	return min(jitterRange*j.mean, longestJitter)
}
