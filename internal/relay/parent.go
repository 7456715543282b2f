package relay

import (
	"time"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// never is later than any stripe comes.
const never = time.Hour

// parent is a neighbour as a supplier: what it claims, and what it has done.
type parent struct {
	offer *wire.Offer // nil until it has made one
	load  int         // its offer's, with what this node has grafted and pruned since
	spare int         // likewise

	// lateness is by how much its chunks miss its offers, compared with other parents.
	// A stripe's own is on top of that.
	lateness       time.Duration
	stripeLateness [segment.Chunks]time.Duration
	// window is how many stripes it is trusted with. As in slow start, it grows with
	// each chunk that comes in time, and halves when chunks are withheld.
	window int

	serial      uint32 // of the last Subscribe
	grantSerial uint32
	stale       bool // the last Subscribe is out of date
	noHeaders   bool // as the last Subscribe said
	pulled      int  // chunks that it has been asked for and has not sent
	share       float64
}

func (p *parent) takeOffer(m *wire.Offer) {
	if p.offer == nil || m.Serial > p.offer.Serial {
		p.offer, p.load, p.spare = m, int(m.Load), int(m.Spare)
	}
}

// uplink is the rate that it claims, in bytes a second.
func (p *parent) uplink() float64 {
	if p.offer == nil {
		return assumedUplink
	}
	return max(float64(p.offer.UploadKbps), 1) * 1000 / 8
}

func (p *parent) proven() bool { return p.window > 0 }

// delivered notes how late a chunk was. Gain is the weight of that one sample.
func (p *parent) delivered(stripe int, late time.Duration, gain float64, stripes int) {
	miss := min(max(late-p.lateness-p.stripeLateness[stripe], -maxLatenessStep), maxLatenessStep)
	p.lateness += scale(miss, gain/float64(2*stripes))
	p.stripeLateness[stripe] += scale(miss, gain/2)
}

func (p *parent) grow()   { p.window = min(p.window+1, slotCount) }
func (p *parent) shrink() { p.window /= 2 }

func (p *parent) fade(by float64) {
	p.lateness = scale(p.lateness, by)
	for i, late := range p.stripeLateness {
		p.stripeLateness[i] = scale(late, by)
	}
}

// queue is how long a parent's uplink takes for a burst, with some more stripes.
func (h *host) queue(p *peer, more int) time.Duration {
	return h.traffic.burstTime(p.parent.load+more, p.parent.uplink())
}

// transit is the time from a parent having a chunk until it is here, if it is not late.
func (h *host) transit(p *peer) time.Duration {
	return p.RTT/2 + hopTime + scale(h.queue(p, 0), queueWait)
}

// claimed is when a stripe would come from a parent, by its offer alone.
func (h *host) claimed(p *peer, stripe int) time.Duration {
	if p.parent.offer == nil || p.parent.offer.Ready[stripe] == wire.Never {
		return never
	}
	return p.parent.offer.Ready[stripe].Duration() + h.transit(p)
}

// expected is when a stripe will come from a parent.
func (h *host) expected(r route) time.Duration {
	return h.claimed(r.parent, r.stripe) + r.parent.parent.correction(r.stripe)
}

// correction is the lateness that is added to a claim. It is never negative, so a
// stripe's time grows with every hop, and routes cannot settle into a loop.
func (p *parent) correction(stripe int) time.Duration {
	return max(p.lateness+p.stripeLateness[stripe], 0)
}

// distrust is what a peer's score adds to any time that it offers.
func (h *host) distrust(p *peer) time.Duration {
	if p.Stalled {
		return 2 * worstScoreToll
	}
	return scale(worstScoreToll, max(-h.judge.Score(p.Peer), 0))
}
