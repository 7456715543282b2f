package congestion

import "time"

const (
	// queueTarget is the delay that history may add to everything else, or on a long
	// path a twelfth of the round trip.
	queueTarget = 6 * time.Millisecond
	// A flow may always keep ownQueue bytes in a queue, as Vegas does. So flows share
	// a thin link evenly, and one beside Reno or BBR is slowed but not stopped.
	ownQueue = 8 * PacketBytes

	initialWindow = 32 * PacketBytes // QUIC's own
	minWindow     = 2 * PacketBytes
	// minReview gives a short path time to show what the last change did.
	minReview = 20 * time.Millisecond
	// The window grows by growthStep more in each review that finds no queue, up to maxGrowth.
	growthStep = 0.02
	maxGrowth  = 0.3
	// An unused window halves in each idleHalfLife, as the path may have changed.
	idleHalfLife = 2 * time.Second
	// burstTime makes up for timers that fire late, and is too short to be a queue.
	burstTime = 3 * time.Millisecond
)

// Window gives history what one connection's path has to spare. It grows while
// the path shows no queue and shrinks as soon as it shows one, so it yields to the
// tip and to other programs. The zero value is ready.
type Window struct {
	bytes  float64
	queue  time.Duration // the latest
	growth float64       // in the last review
	found  bool          // the path's rate, so that slow start is over
	cut    bool          // by the last review

	// The rest is of the present review, which ends when something sent in it is reported.
	since           time.Duration
	leastQueue      time.Duration
	delivered, lost int
	held            bool
}

// Bytes is how much may be sent in a round trip.
func (w *Window) Bytes() float64 { return w.bytes }

// Limit spreads the window over the present round trip, so that a queue slows the
// sender even before a review.
func (w *Window) Limit(rtt time.Duration) Limit {
	rate := w.bytes / (max(rtt, time.Millisecond) + w.queue).Seconds()
	return Limit{Rate: rate, Burst: max(rate*burstTime.Seconds(), 2*PacketBytes)}
}

// Resume is called when there is history to send after there was none.
func (w *Window) Resume(now time.Duration) {
	if w.bytes == 0 {
		*w = Window{bytes: initialWindow, since: now}
	}
	if halvings := (now - w.since) / idleHalfLife; halvings > 0 {
		*w = Window{bytes: max(w.bytes/float64(int64(1)<<min(halvings, 32)), min(w.bytes, initialWindow)), since: now}
	}
}

// Held notes that the window has kept something waiting. Only then may it grow.
func (w *Window) Held() { w.held = true }

// Add takes in a report: the fate of some packets, when the newest of them was
// sent, and its queueing delay.
func (w *Window) Add(now, sent time.Duration, delivered, lost int, queue, rtt time.Duration) {
	if w.delivered+w.lost == 0 || queue < w.leastQueue {
		w.leastQueue = queue
	}
	w.queue = queue
	w.delivered += delivered
	w.lost += lost
	if sent < w.since || now-w.since < minReview {
		return
	}
	w.review(max(rtt, time.Millisecond))
	w.since, w.delivered, w.lost, w.held = now, 0, 0, false
}

func (w *Window) review(rtt time.Duration) {
	queue := w.leastQueue
	rate := w.bytes / (rtt + queue).Seconds()
	target := max(queueTarget, rtt/12, Time(ownQueue, rate))
	overflowed := float64(w.lost) > overflowLoss*float64(w.delivered+w.lost)+4
	settling := w.cut
	w.cut = false
	switch {
	case settling: // a cut shows only in the review after next
	case overflowed:
		w.shrink(0.7)
	case queue > target:
		w.shrink(float64(rtt+target/2) / float64(rtt+queue))
	case queue > target/2:
		w.found, w.growth = true, 0
	case !w.held:
	case !w.found:
		w.bytes *= 2
	default:
		w.growth = min(w.growth+growthStep, maxGrowth)
		w.bytes += max(w.bytes*w.growth, PacketBytes)
	}
}

func (w *Window) shrink(share float64) {
	w.bytes = max(w.bytes*max(share, 0.5), minWindow)
	w.found, w.cut, w.growth = true, true, 0
}
