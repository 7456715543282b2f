package node

import "time"

// Blocks that have all been equally late for relearnAfter, give or take steadyWithin, show that a clock has changed. Old ones come in a burst.
const relearnAfter, steadyWithin = 30 * time.Second, 2 * time.Second

// signersClock estimates when the head was signed, from the differences between blocks' dates and from when they
// came. So it is right though either wall clock is off, and old blocks that come late do not pass for new ones.
type signersClock struct {
	date     time.Time // the head's
	signedBy time.Time // the latest that it can have been signed, on this process's clock

	lateBy    time.Duration // as every block has been since lateSince
	lateSince time.Time
}

// age takes the head's date, which it must be told often, and returns the least that its age can be.
func (c *signersClock) age(now time.Time, dateMs uint64) time.Duration {
	date := time.UnixMilli(int64(dateMs))
	if c.signedBy = c.signedBy.Add(date.Sub(c.date)); c.date.IsZero() || c.signedBy.After(now) {
		c.signedBy = now
	}
	switch late := now.Sub(c.signedBy); {
	case date.Equal(c.date):
	case (late - c.lateBy).Abs() > steadyWithin:
		c.lateBy, c.lateSince = late, now
	case late > maxSilence/2 && now.Sub(c.lateSince) >= relearnAfter:
		c.signedBy, c.lateBy = now, 0
	}
	c.date = date
	return now.Sub(c.signedBy)
}
