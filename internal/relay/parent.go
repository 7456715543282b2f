package relay

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// The mesh measures times as ages: this node's clock less the time in a segment's
// manifest. An age includes the difference between the two clocks, which may be
// large, so only differences between ages have a meaning.

// never is above any age. Sums of a few ages do not overflow.
const never = time.Duration(1 << 60)

func milliseconds(n int64) time.Duration {
	const limit = int64(never / 8 / time.Millisecond)
	return time.Duration(min(max(n, -limit), limit)) * time.Millisecond
}

// age is how old a segment is at some time.
func age(m *segment.Manifest, at time.Time) time.Duration {
	return milliseconds(at.UnixMilli()-int64(m.TimeMs)) + time.Duration(at.Nanosecond())%time.Millisecond
}

// parent is a neighbour as a supplier: what it claims, and what it has done.
type parent struct {
	offer *wire.Offer // nil until it has made one
	load  int         // its offer's, with what this node has grafted and pruned since
	spare int         // likewise
	// base is the age at which a chunk would be here, if its offer were zero.
	base time.Duration

	// skews are the last few samples of this node's clock less the parent's, on the
	// arrival of an offer. The least is their difference plus the flight from it.
	skews [4]time.Duration
	// lateness is by how much its chunks miss its offers, compared with other parents.
	lateness time.Duration
	// wholeThen is mesh.whole when it was last a parent, or the least since.
	wholeThen time.Duration
	// window is how many stripes it is trusted with. As in slow start, it is a little more
	// than it has just delivered, and falls to that when chunks are withheld.
	window     int
	skimpedAt  time.Time // when it last pushed only a few of its chunks
	heardAt    time.Time // when a chunk that it owed last came
	answeredAt time.Time // when it last answered a pull in time
	usefulAt   time.Time // when a chunk that was needed last came from it

	path narrowPath

	serial      uint32      // of the last Subscribe
	stripes     segment.Set // in the last Subscribe
	wholes      bool        // likewise
	turns       segment.Set // likewise
	roomy       bool        // its uplink has room for spare ones
	grantSerial uint32
	stale       bool // the last Subscribe is out of date
	noHeaders   bool // as the last Subscribe said
	pulled      int  // chunks that it has been asked for and has not sent
	share       float64
}

func (p *parent) takeOffer(m *wire.Offer, now time.Time) {
	if p.offer != nil && m.Serial <= p.offer.Serial {
		return
	}
	skew := milliseconds(now.UnixMilli() - m.ClockMs)
	if p.offer == nil || (skew-p.skews[3]).Abs() > clockStep {
		p.skews = [4]time.Duration{skew, skew, skew, skew}
	}
	p.skews = [4]time.Duration{p.skews[1], p.skews[2], p.skews[3], skew}
	p.offer, p.load, p.spare = m, int(m.Load), int(m.Spare)
	p.base = slices.Min(p.skews[:]) + milliseconds(m.BaseMs)
}

// uplink is the rate that it claims, in bytes a second.
func (p *parent) uplink() float64 {
	if p.offer == nil {
		return assumedUplink
	}
	return max(float64(p.offer.UploadKbps), 1) * 1000 / 8
}

// deals reports whether it claims to be the publisher, and to push a stripe unasked.
func (p *parent) deals(stripe int) bool {
	return p.offer != nil && !p.offer.Following && p.offer.Ready[stripe] == 0
}

// rebuilds reports that it offers a stripe no sooner than it has the whole segment.
func (p *parent) rebuilds(stripe int) bool {
	if p.shares() {
		return p.offer.Depths[stripe] >= wire.Unrouted
	}
	return p.offer.Ready[stripe] >= p.offer.Whole
}

// shares reports whether it claims to be behind a full link.
func (p *parent) shares() bool { return p.offer != nil && p.offer.Depths != nil }

// whole is the age at which it claims that it could have a whole segment here, or never.
func (p *parent) whole() time.Duration {
	if p.offer == nil || p.offer.Whole == wire.Never {
		return never
	}
	return p.base + p.offer.Whole.Duration()
}

func (p *parent) proven() bool { return p.window > 0 }

// useful follows a chunk that was needed. In a backlog a parent would wait seconds for
// a segment to be judged on, so there each chunk counts.
func (p *parent) useful(now time.Time, backlog bool) {
	p.usefulAt = now
	if backlog || !p.proven() {
		p.window = min(p.window+1, slotCount)
	}
}

// forgive lowers a former parent's lateness by as much as segments now come sooner. When
// the whole network is in turmoil, offers lag behind, and honest parents miss them by seconds.
func (p *parent) forgive(whole time.Duration) {
	switch {
	case p.stripes != 0 || p.lateness <= 0:
		p.wholeThen = whole
	case whole < p.wholeThen:
		p.lateness, p.wholeThen = max(p.lateness-(p.wholeThen-whole), 0), whole
	}
}

// grow follows a segment of which all the owed chunks came.
func (p *parent) grow(came int, now time.Time) {
	// Defence: a parent that skimps is seldom given more.
	if now.Sub(p.skimpedAt) > skimpingPause {
		came += 1 + came/4
	}
	// It keeps the stripes that it has won since that segment passed.
	p.window = max(came, min(p.window, p.stripes.Len()))
}

// shrink follows a segment of which only some of the owed chunks came.
func (p *parent) shrink(came, owed int, now time.Time) {
	if came > 0 {
		p.skimpedAt = now
	}
	p.window = came
	p.lateness = max(p.lateness, scale(judgeAfter, float64(owed-came)/float64(2*owed)))
}

// queue is how long a parent's uplink holds chunks up at worst, with some more stripes. It is the parent's price.
func (h *host) queue(p *peer, more int) time.Duration {
	return min(h.traffic.wait(p.parent.load+more, p.parent.uplink()), clockStep)
}

// crowding is the penalty for the n-th stripe on one connection. A stream is priced as a link that carries one window in a round trip.
func (h *host) crowding(p *peer, n int) time.Duration {
	penalty := time.Duration(n) * crowdingPenalty
	if p.TCP {
		penalty += min(h.traffic.wait(n, machine.StreamWindowBytes/max(p.RTT, time.Millisecond).Seconds()), clockStep)
	}
	return penalty
}

// earliest is the age at which a chunk would come from a parent, if its offer were zero.
func (h *host) earliest(p *peer) time.Duration {
	return p.parent.base + hopTime + scale(h.queue(p, 0), queueWait)
}

// claimed is the age at which a stripe would come from a parent, by its offer alone.
func (h *host) claimed(r route) time.Duration {
	ready := r.parent.parent.offer.Ready[r.stripe]
	if ready == wire.Never {
		return never
	}
	return h.earliest(r.parent) + ready.Duration()
}

// distrust is what a peer's score, and offers that were far off, add to any time that it offers.
func (h *mesh) distrust(p *peer) time.Duration {
	if p.Stalled {
		return 2 * worstScorePenalty
	}
	// Defence: wild offers cost a parent its stripes.
	misled := min(max(p.parent.lateness-wildLateness, 0), worstScorePenalty)
	worst := worstScorePenalty
	if p.parent.usefulAt.IsZero() { // where honest parents take seconds, a fixed penalty would leave liars the cheapest
		worst = max(worst, 4*h.traffic.wait(slotCount, h.env.Link().Up), 2*h.overdue)
	}
	return misled + scale(worst, max(-h.judge.Score(p.Peer), 0))
}
