package node

import "time"

// signersClock estimates when the head was signed, from the differences between blocks' dates and from when they
// came. So it is right though either wall clock is off, and old blocks that come late do not pass for new ones.
type signersClock struct {
	date     time.Time // the head's
	signedBy time.Time // the latest that it can have been signed, on this process's clock
}

// age takes the head's date, which it must be told often, and returns the least that its age can be.
func (c *signersClock) age(now time.Time, dateMs uint64) time.Duration {
	date := time.UnixMilli(int64(dateMs))
	if c.signedBy = c.signedBy.Add(date.Sub(c.date)); c.date.IsZero() || c.signedBy.After(now) {
		c.signedBy = now
	}
	c.date = date
	return now.Sub(c.signedBy)
}
