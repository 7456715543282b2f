package follow

import (
	"time"

	"github.com/tessel-network/tessel/chain"
)

const (
	// forecastSpan of the chain is remembered, in steps of at least forecastStep.
	forecastSpan = time.Minute
	forecastStep = 500 * time.Millisecond
	// leastForecast spans a clump of blocks and the gap after it. A shorter past has no mean.
	leastForecast = 6 * time.Second
	// usableShare of a downlink is left by control messages, repairs and lost packets.
	usableShare = 0.85
	// Following is wasteful where it would queue wastefulFactor times as much as fetching.
	wastefulFactor = 2
	// The largest block fades by largestFade with each later one.
	largestFade = 0.99
)

// forecast says what following the tip would take, from the headers of the last minute.
// Those come whether or not the node follows, so it need not try in order to find out.
type forecast struct {
	newest  *chain.Header
	steps   []step // oldest first
	span    time.Duration
	largest float64 // bytes of a block, lately
}

// step is the blocks that were signed in a stretch of time.
type step struct {
	length          time.Duration
	pushed, fetched float64 // bytes
	largest         float64 // of those that are fetched, in one block
}

// add ignores all but the best header so far.
func (f *forecast) add(h *chain.Header, relay Relay) {
	previous := f.newest
	if previous != nil && !h.Beats(previous) {
		return
	}
	f.newest = h
	if previous == nil {
		return
	}
	if len(f.steps) == 0 || f.steps[len(f.steps)-1].length >= forecastStep {
		f.steps = append(f.steps, step{})
	}
	pushed, fetched := relay.Cost(h)
	f.largest = max(fetched, largestFade*f.largest)
	gap := min(SignedAfter(h, previous), forecastSpan)
	last := &f.steps[len(f.steps)-1]
	*last = step{last.length + gap, last.pushed + pushed, last.fetched + fetched, max(last.largest, fetched)}
	f.span += gap
	for f.span-f.steps[0].length >= forecastSpan {
		f.span -= f.steps[0].length
		f.steps = f.steps[1:]
	}
}

// SignedAfter is how much later than another a header was signed, or zero.
func SignedAfter(h, other *chain.Header) time.Duration {
	return time.Duration(min(h.TimeMs-min(other.TimeMs, h.TimeMs), 1<<40)) * time.Millisecond
}

// rates is the mean bytes a second that following and fetching take, or zero if that is not known.
func (f *forecast) rates() (pushed, fetched float64) {
	if f.span < leastForecast {
		return 0, 0
	}
	for _, s := range f.steps {
		pushed += s.pushed
		fetched += s.fetched
	}
	return pushed / f.span.Seconds(), fetched / f.span.Seconds()
}

// projection is how a downlink would have fared with the stream.
type projection struct {
	// fits says that it carries the mean rate with enough to spare for making up after bad
	// parents, and the peaks without a backlog that fetching would have avoided.
	fits   bool
	smooth bool    // no peak would queue for more than shortBacklogTime
	spare  float64 // bytes a second, on average
	share  float64 // of the downlink, likewise
}

// hasRuns reports that the link carries the mean rate, but that runs of large blocks queue at it.
func (p projection) hasRuns() bool { return !p.smooth && p.spare > 0 }

// presses reports that answers would often have to wait for the stream.
func (p projection) presses() bool { return !p.fits || p.share > smallShare }

func (f *forecast) on(downlink float64) projection {
	mean, _ := f.rates()
	rate := usableShare * downlink
	p := projection{spare: max(rate-mean, 0), share: mean / downlink}
	var pushed, fetched, mostPushed, mostFetched float64 // the bytes that would be queued
	for _, s := range f.steps {
		drained := rate * s.length.Seconds()
		pushed = max(pushed-drained, 0) + s.pushed
		fetched = max(fetched-drained, 0) + s.fetched
		mostPushed, mostFetched = max(mostPushed, pushed), max(mostFetched, fetched)
	}
	p.smooth = mostPushed <= rate*shortBacklogTime.Seconds()
	wasteful := !p.smooth && mostPushed > wastefulFactor*mostFetched
	p.fits = p.share <= fullShare && !wasteful
	return p
}
