// Package governor sets the rate of bulk data that does not go at Reno's pace.
//
// Reno takes every loss for congestion, and so leaves a long path nearly idle.
// BBR ignores losses and keeps the queue full, and so starves the connections
// that new blocks come by. A governor takes what the path has to spare:
//
//   - It speeds up only while the round trip shows no queue, and slows down as
//     soon as it shows one. On a path that others keep full it adds nothing.
//   - Loss counts only when it is well above what the path loses anyway. That
//     stands in for delay where a queue is too short to show any.
//   - It holds back while a new block leaves the node (way.go).
//
// It has no clock or socket, so a node and the simulator run the same code.
package governor

import (
	"cmp"
	"math"
	"time"
)

const (
	// queueTarget is the delay that bulk data may add to everything else,
	// or on a long path a twelfth of its round trip.
	queueTarget = 6 * time.Millisecond
	// A round trip that stays maxJitter above the least ever seen, or on a long
	// path a quarter above it, is somebody's standing queue.
	maxJitter = 25 * time.Millisecond

	// Loss means congestion once it is lossTarget above twice the path's own.
	// That is judged on sampleLosses lost packets at a time, or on sampleBytes if those
	// come first, and believed up to maxChance.
	lossTarget   = 0.003
	sampleLosses = 24
	sampleBytes  = 16 << 20
	maxChance    = 0.05
	// Every overflow also costs the others on the path a loss, from which Reno is slow
	// to recover. So each that soon follows another doubles the reviews for
	// which the window then stays down.
	maxHold = 64
	soon    = 24

	// leastReviewGap gives a short path time to show what the last change did.
	leastReviewGap = 20 * time.Millisecond
	// epochReviews is how long the best that a path has shown is remembered.
	epochReviews = 200
	// eager is the percentage by which the window grows at most in one review.
	eager = 30
	// An unused window halves in each halfLife, as the path may have changed.
	halfLife = 2 * time.Second

	packetBytes = 1280
	// burstTime makes up for timers that fire late, and is too short to be a queue.
	burstTime = 4 * time.Millisecond

	// leastRTT is the round trip below which Reno recovers quickly enough.
	leastRTT = 10 * time.Millisecond
	// spell is how long Reno has to show what it can do, if four round trips are less.
	spell = 500 * time.Millisecond
)

// Path is what the transport knows of a connection.
type Path struct {
	RTT      time.Duration // smoothed
	LeastRTT time.Duration // ever
	Lost     uint64        // bytes, in all
	// Fair is the window that is the connection's due on a congested path, such
	// as Reno's own. The governor's starts there, and never sinks far below.
	Fair int
}

// Spell is how long a path must hold up a writer before Spare is worth asking.
func (p Path) Spell() time.Duration { return max(spell, 4*p.RTT) }

// Spare reports whether a path that has held up a writer could carry more.
func (p Path) Spare() bool { return p.LeastRTT >= leastRTT && p.RTT < p.crowded() }

func (p Path) crowded() time.Duration { return p.LeastRTT + max(maxJitter, p.LeastRTT/4) }

// Governor keeps a window, which it reviews once in each round trip and spreads
// over the present one. A queue so lowers the rate even before a review.
type Governor struct {
	window float64 // bytes
	rtt    time.Duration
	credit float64 // bytes that may leave now
	paidAt time.Time

	reviewedAt time.Time
	reviews    int
	sent       float64 // since then
	lost       uint64  // by then
	calm       int     // reviews in a row that found no queue
	cut        bool    // whether the last one lowered the window

	hold, sinceOverflow int // in reviews; see maxHold

	// A busy peer, or a block passing through, delays a round trip as a queue does.
	// So when the delay is over, the window returns at once to the last that had
	// made none. If that makes one after all, it is trusted less.
	proved, previous float64
	sinceReturn      int // reviews

	// The empty path is the least smoothed round trip of late. The least single
	// sample would make a jittery link look queued for ever.
	empty  least[time.Duration]
	chance least[float64] // share of packets lost
	sample struct{ sent, lost float64 }
}

// New starts a governor.
func New(now time.Time, p Path) *Governor {
	g := &Governor{window: float64(p.Fair), paidAt: now, reviewedAt: now, lost: p.Lost, calm: eager, sinceOverflow: epochReviews}
	g.Observe(now, p)
	return g
}

// Window is the bytes that may leave in one round trip.
func (g *Governor) Window() int { return int(g.window) }

// Observe should be called several times in each round trip, while there is data to send.
func (g *Governor) Observe(now time.Time, p Path) {
	g.rtt = max(p.RTT, time.Microsecond)
	g.empty.see(g.rtt)
	if elapsed := now.Sub(g.reviewedAt); elapsed >= max(g.rtt, leastReviewGap) {
		g.review(p, elapsed)
		g.window = max(g.window, float64(p.Fair)/2)
		g.reviewedAt, g.sent, g.lost = now, 0, p.Lost
	}
}

func (g *Governor) review(p Path, elapsed time.Duration) {
	if g.reviews++; g.reviews%epochReviews == 0 {
		g.empty.age()
		g.chance.age()
		g.empty.see(g.rtt)
	}
	empty := min(g.empty.value(), p.crowded())
	target, queue := max(queueTarget, empty/12), g.rtt-empty
	overflowed, settling := g.overflowed(float64(p.Lost-g.lost)), g.cut
	g.sinceOverflow++
	g.sinceReturn++
	previous := g.previous
	g.previous = g.window
	switch g.cut = false; {
	case settling: // a cut shows only in the review after next
	case overflowed:
		g.cutForLoss()
	case queue > target:
		g.cutForDelay(float64(empty+target/2) / float64(g.rtt))
	case g.sent < 0.7*g.window*float64(elapsed)/float64(g.rtt): // a window that is not used is not proved
	case queue > target/2 || g.sinceOverflow < g.hold:
		g.calm = 0
	case g.window < g.proved:
		g.window, g.sinceReturn = g.proved, 0
	default:
		g.proved = max(g.proved, 0.95*min(previous, g.window))
		// Gently near where a queue was last met, and faster the longer none is.
		g.calm++
		g.window *= 1 + float64(min(g.calm, eager))/100
	}
	if idle := elapsed - g.rtt; idle > halfLife {
		g.window, g.calm, g.proved = g.window*math.Exp2(-float64(idle)/float64(halfLife)), eager, 0
	}
}

func (g *Governor) cutForLoss() {
	g.window, g.calm, g.cut = g.window*0.7, 0, true
	if g.hold = min(max(2*g.hold, 4), maxHold); g.sinceOverflow > g.hold+soon {
		g.hold = 0
	}
	g.sinceOverflow, g.proved = 0, 0
}

// cutForDelay keeps about the share of the window that is not standing in the queue.
func (g *Governor) cutForDelay(share float64) {
	g.window, g.calm, g.cut = g.window*max(0.5, min(0.97, share)), 0, true
	if g.sinceReturn <= 2 {
		g.proved *= 0.8
	}
}

// overflowed reports whether more was lost since the last review than chance explains.
func (g *Governor) overflowed(lost float64) bool {
	s := &g.sample
	chance := g.chance.value()
	if chance == 0 {
		chance = (s.lost + packetBytes) / (s.sent + packetBytes)
	}
	tolerated := (lossTarget + 2*min(chance, maxChance)) * g.sent / packetBytes
	overflowed := lost/packetBytes > tolerated+2*math.Sqrt(tolerated)+2
	if overflowed || g.cut {
		return overflowed // what it caused itself must not pass for the path's own
	}
	if s.sent, s.lost = s.sent+g.sent, s.lost+lost; s.sent >= sampleBytes || s.lost >= sampleLosses*packetBytes {
		g.chance.see((s.lost + 1) / (s.sent + 1))
		s.sent, s.lost = 0, 0
	}
	return false
}

// Allowance is how many bytes may leave now, and if that is under a packet, how
// long it will be until one may.
func (g *Governor) Allowance(now time.Time, way *RightOfWay) (bytes int, wait time.Duration) {
	rate := g.window / g.rtt.Seconds()
	if way.held(now) {
		rate = min(rate, wayBytesPerSecond)
	}
	g.credit = min(g.credit+rate*now.Sub(g.paidAt).Seconds(), max(rate*burstTime.Seconds(), 3*packetBytes))
	if g.paidAt = now; g.credit >= packetBytes {
		return int(g.credit), 0
	}
	return 0, min(time.Duration((packetBytes-g.credit)/rate*float64(time.Second))+time.Microsecond, wayLinger)
}

// Spend counts bytes that have left, those that needed no allowance included.
func (g *Governor) Spend(bytes int) {
	g.sent += float64(bytes)
	g.credit = max(g.credit-float64(bytes), -g.window)
}

// least is the lowest value in this epoch and the last. Zero is none.
type least[T time.Duration | float64] [2]T

func (l *least[T]) see(v T) { l[0] = min(cmp.Or(l[0], v), v) }

func (l *least[T]) age() { *l = least[T]{0, cmp.Or(l[0], l[1])} }

func (l *least[T]) value() T { return min(cmp.Or(l[0], l[1]), cmp.Or(l[1], l[0])) }
