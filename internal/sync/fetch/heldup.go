package fetch

import "time"

// This file tells the local chain for how long the downlink may have been why no block was whole. That time does
// not count towards the lapse of a refusal. A link is presumed to be thin, since the other error gives wrong answers.

const (
	// An answer that brings less than leastPace, in bytes a second, fills no link.
	leastPace = 1 << 10
	// fullFor is the longest past for which one look at the link speaks. While the relay brings the blocks, that is how often there is one.
	fullFor = 2 * time.Second
)

// observeLink takes in what the transport knows of the link.
func (f *Fetcher) observeLink(now time.Time) {
	since, wasBusy, link := f.inflow.seenAt, f.inflow.link.DownBusy, f.env.Link()
	// Any link is busy for a moment as a block comes, which is also when the fetcher looks.
	if f.inflow.observe(now, link); (wasBusy && link.DownBusy) || link.DownClogged {
		f.heldUp(later(since, now.Add(-fullFor)), fullFor)
	}
}

// heldUp is called for a time in which the downlink has been full, or has been bringing a block.
func (f *Fetcher) heldUp(since time.Time, most time.Duration) {
	// Defence: junk on a link that has room does not prolong a refusal.
	if !f.inflow.link.DownAmple {
		f.chain.HeldUp(since, most)
	}
}
