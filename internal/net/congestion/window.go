package congestion

import (
	"math"
	"time"

	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

const (
	// queueTarget is the delay that history may add to everything else, or on a long
	// path a twelfth of the round trip.
	queueTarget = 6 * time.Millisecond
	// A flow may keep ownQueue bytes in a queue, as Vegas does. So flows share a thin
	// link evenly, and one beside Reno or BBR is slowed but not stopped.
	ownQueue = 6 * PacketBytes
	// QueuePortions of ownQueue are divided by a receiver among its senders, so one alone holds its own
	// as well as several do. What a flow gains by that adds a delay of longestPortions at most.
	QueuePortions   = 4
	longestPortions = 100 * time.Millisecond
	// A stream has a buffer of its own, and grows its window only while that is full.
	// It also stands still for a round trip at each loss.
	streamQueue = 128 << 10

	initialWindow = 32 * PacketBytes // QUIC's own
	// The least window is minWindow, or what MinRate needs if that is less. On a short path
	// two packets are megabits a second, and a bottleneck may have to carry a hundred flows.
	minWindow = 2 * PacketBytes
	// leastPace, in bytes a second, holds whatever delay was last reported. Only more history
	// brings a newer one, so a least window over one long delay would wait for minutes.
	leastPace = PacketBytes
	// minReview gives a short path time to show what the last change did.
	minReview = 20 * time.Millisecond
	// The window grows by growthStep more in each review that finds no queue, up to maxGrowth.
	growthStep = 0.02
	maxGrowth  = 0.3

	// A loss counts as an overflow only if there was a queue of at least lossQueue.
	// The others are chance, and are remembered for about chanceMemory packets.
	lossQueue    = 3 * time.Millisecond
	chanceMemory = 4096
	// catchUpRate, in bytes a second, is 1.5 times the rate of full blocks every two seconds, with their overhead.
	catchUpRate = 825e3
	// It is an overflow too once maxExcess more have been lost than chance can take. They
	// are counted across reviews, since a small window never has so many in one.
	maxExcess = lossSample / Quorum
	// After an overflow the window keeps overflowShare, and then grows by renoGrowth a
	// round trip, which together take as much as Reno does (RFC 9438, section 4.3).
	// On a long path that would take minutes, so it follows CUBIC's curve if that is higher.
	// This lasts for renoReviews, or until chance shows that Reno could not fill the path.
	overflowShare = 0.7
	renoGrowth    = 0.53 * PacketBytes
	cubicGrowth   = 0.4 * PacketBytes
	cubicStep     = 0.1 // the most in one review
	renoReviews   = 128

	// An unused window halves in each idleHalfLife, as the path may have changed.
	idleHalfLife = 2 * time.Second
	// burstTime makes up for timers that fire late, and is too short to be a queue.
	burstTime = 3 * time.Millisecond
	// While it yields to the tip, history keeps minYield of its rate, and its window
	// keeps yieldShare in each review. So it is back at once when a block has passed.
	minYield   = 0.1
	yieldShare = 0.9
)

// Feedback is what one report says of history.
type Feedback struct {
	Delivered, Lost int           // packets
	Sent            time.Duration // when the newest of them was
	Queue           time.Duration // its delay
	RTT             time.Duration // of the empty path
	Stream          bool          // they went through a tunnel
	Portions        int           // of ownQueue that the flow may keep, beyond the first
	Yield           bool          // the receiver is getting the tip
}

// Window gives history what one connection's path has to spare. It grows while
// the path shows no queue and shrinks as soon as it shows one, so it yields to the
// tip and to other programs. Where a queue is too short to show, it acts like CUBIC.
// The zero value is ready.
type Window struct {
	bytes  float64
	latest Feedback
	growth float64   // in the last review
	found  bool      // the path's rate, so that slow start is over
	cut    bool      // by the last review
	reno   int       // reviews for which it still grows as Reno does
	excess float64   // packets lost beyond a share of overflowLoss, as a cumulative sum
	chance lossCount // where there was no queue
	jitter jitter
	// deepest is the longest queue that has lasted for a whole review.
	deepest time.Duration

	full   float64 // the window before it last shrank
	fullAt time.Duration

	// The rest is of the present review, which ends when something sent in it is reported.
	since           time.Duration
	leastQueue      time.Duration
	delivered, lost int
	queued          lossCount // where there was one
	held            bool
}

type lossCount struct{ packets, lost float64 }

func (c *lossCount) add(f Feedback) {
	c.packets += float64(f.Delivered + f.Lost)
	c.lost += float64(f.Lost)
}

// Bytes is how much may be sent in a round trip.
func (w *Window) Bytes() float64 { return w.bytes }

// Limit spreads the window over the present round trip, so that a queue slows the
// sender even before a review.
func (w *Window) Limit(rtt time.Duration) tokenbucket.Limit {
	f := &w.latest
	rate := w.bytes / (max(rtt, time.Millisecond) + f.Queue).Seconds()
	if f.Yield && f.Queue > f.target() {
		// The tip's burst fills the queue within a round trip, so the first sign of it must cut deep.
		share := float64(f.target()) / float64(f.Queue)
		rate *= max(share*share, minYield)
	}
	rate = max(rate, leastPace)
	return tokenbucket.Limit{Rate: rate, Burst: max(rate*burstTime.Seconds(), 2*PacketBytes)}
}

func (f *Feedback) target() time.Duration {
	if f.Stream {
		return max(queueTarget, f.RTT)
	}
	return max(queueTarget, f.RTT/12)
}

// Resume is called when there is history to send after there was none.
func (w *Window) Resume(now time.Duration) {
	if w.bytes == 0 {
		*w = Window{bytes: initialWindow, since: now}
	}
	if halvings := (now - w.since) / idleHalfLife; halvings > 0 {
		kept := max(math.Ldexp(w.bytes, -int(halvings)), min(w.bytes, initialWindow))
		*w = Window{bytes: kept, since: now, chance: w.chance, excess: w.excess, jitter: w.jitter}
	}
}

// Held notes that the window has kept something waiting. Only then may it grow.
func (w *Window) Held() { w.held = true }

// Add takes in a report.
func (w *Window) Add(now time.Duration, f Feedback) {
	if w.delivered+w.lost == 0 || f.Queue < w.leastQueue {
		w.leastQueue = f.Queue
	}
	w.latest = f
	w.jitter.add(f.Queue)
	if f.Queue < w.overflowQueue() {
		w.addChance(f)
	} else {
		w.queued.add(f)
	}
	w.delivered += f.Delivered
	w.lost += f.Lost
	w.excess = max(w.excess+float64(f.Lost)-overflowLoss*float64(f.Delivered+f.Lost), 0)
	if f.Sent < w.since || now-w.since < minReview {
		return
	}
	w.review(now)
	w.since, w.delivered, w.lost, w.held = now, 0, 0, false
	w.queued, w.excess = lossCount{}, min(w.excess, maxExcess)
}

// overflowQueue is the least delay at which a loss may be an overflow. Jitter looks much like a shallow queue that
// another program fills. So it is allowed for only if the path has held a far longer queue, or the flow is too slow to catch up.
func (w *Window) overflowQueue() time.Duration {
	jitter := w.jitter.explains()
	if w.deepest > 2*jitter || w.bytes < catchUpRate*(w.latest.RTT+w.latest.Queue).Seconds() {
		return max(lossQueue, jitter)
	}
	return lossQueue
}

func (w *Window) review(now time.Duration) {
	rtt, queue := max(w.latest.RTT, time.Millisecond), w.leastQueue
	w.deepest = max(w.deepest, queue)
	target := w.latest.target()
	rate := w.bytes / (rtt + queue).Seconds()
	switch {
	case w.latest.Yield:
	case w.latest.Stream:
		target += Time(streamQueue, rate)
	default:
		own := Time(ownQueue, rate)
		target = max(target, own, min(own*time.Duration(1+w.latest.Portions), longestPortions))
		target = max(target, 2*w.jitter.explains())
	}
	w.reno = max(w.reno-1, 0)
	if w.cut { // which shows only in the review after next
		w.cut = false
		return
	}
	switch {
	case w.overflowed():
		if w.found {
			w.reno = renoReviews
		}
		w.shrink(now, overflowShare)
	case queue > target && w.latest.Yield:
		w.shrink(now, yieldShare)
		w.full = 0 // the next block will need the room too
	case queue > target:
		w.shrink(now, max(float64(rtt+target/2)/float64(rtt+queue), 0.5))
	case queue > target/2:
		w.found, w.growth = true, 0
	case !w.held, w.excess > maxExcess/2:
	case !w.found:
		w.bytes *= 2
	case w.reno > 0:
		w.bytes = max(w.bytes+renoGrowth, min(w.cubic(now+rtt), w.bytes*(1+cubicStep)))
	default:
		w.growth = min(w.growth+growthStep, maxGrowth)
		w.bytes += max(w.bytes*w.growth, PacketBytes)
	}
}

// cubic is the window that CUBIC would have at a time (RFC 9438, section 4.2).
func (w *Window) cubic(at time.Duration) float64 {
	t := (at - w.fullAt).Seconds() - math.Cbrt(w.full*(1-overflowShare)/cubicGrowth)
	return w.full + cubicGrowth*t*t*t
}

// overflowed reports whether more was lost in this review than chance explains.
func (w *Window) overflowed() bool {
	if w.excess > maxExcess {
		return true // even without a queue, as behind a policer, or one that never drains and so cannot be seen
	}
	expected := 2 * w.queued.packets * w.chance.lost / max(w.chance.packets, 1)
	return w.queued.lost > expected+4*math.Sqrt(expected)
}

func (w *Window) addChance(f Feedback) {
	c := &w.chance
	c.add(f)
	if c.packets > 2*chanceMemory {
		c.packets, c.lost = c.packets/2, c.lost/2
	}
	// Reno's window is about the root of the packets between losses.
	if window := w.bytes / PacketBytes; c.lost*window*window > 8*c.packets && c.lost > Quorum {
		w.reno = 0
	}
}

func (w *Window) shrink(now time.Duration, share float64) {
	w.full, w.fullAt = w.bytes, now
	w.bytes = max(w.bytes*share, min(minWindow, MinRate*max(w.latest.RTT, time.Millisecond).Seconds()))
	w.found, w.cut, w.growth = true, true, 0
}
