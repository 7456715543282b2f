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

	learningSince time.Time
	gained        time.Duration // by the dates on this process's clock since then, as in a burst of old blocks
}

// age takes the head's date, which it must be told often, and returns the least that its age can be.
func (c *signersClock) age(now time.Time, dateMs uint64) time.Duration {
	date := time.UnixMilli(int64(dateMs))
	if c.signedBy = c.signedBy.Add(date.Sub(c.date)); c.date.IsZero() || c.signedBy.After(now) {
		if c.gained += c.signedBy.Sub(now); c.date.IsZero() || c.gained > steadyWithin {
			c.learnAnew(now)
		}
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

// learning reports whether age may be far too low. After a start it takes each block for new until the dates stop gaining.
func (c *signersClock) learning(now time.Time) bool { return now.Sub(c.learningSince) < relearnAfter }

func (c *signersClock) learnAnew(now time.Time) { c.learningSince, c.gained = now, 0 }

// minPause between two ticks shows that the process has stood still.
const minPause = 4 * hearingTick

// pauses dates the blocks that may have waited in a socket while the process stood still. A signersClock takes
// one of those for new if it has yet to learn the difference between the clocks, as after a start or a failover.
type pauses struct {
	tickedAt     time.Time
	began, ended time.Time // the last pause
	dateMs       uint64    // the head's
	waitedSince  time.Time // zero unless the head came within settleTime of a pause
}

// age takes the head's date at each tick, and returns how long ago the head may have come, or zero if no pause hides that.
func (p *pauses) age(now time.Time, dateMs uint64) time.Duration {
	if !p.tickedAt.IsZero() && now.Sub(p.tickedAt) > minPause {
		if p.tickedAt.Sub(p.ended) > settleTime { // or else the backlog of the last one may still be there
			p.began = p.tickedAt
		}
		p.ended = now
	}
	if p.tickedAt = now; dateMs != p.dateMs {
		if p.dateMs, p.waitedSince = dateMs, (time.Time{}); now.Sub(p.ended) <= settleTime {
			p.waitedSince = p.began
		}
	}
	if p.waitedSince.IsZero() {
		return 0
	}
	return now.Sub(p.waitedSince)
}

// headAge is how long ago the head counts as signed. It is called within a turn, and at each tick.
func (n *Node) headAge(now time.Time, dateMs uint64) time.Duration {
	return max(n.signersClock.age(now, dateMs), n.pauses.age(now, dateMs))
}
