package relay

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// offers tells the neighbours when this node expects each stripe: as a heartbeat,
// and sooner when that has changed enough to matter to them.
type offers struct {
	*host
	mesh    *mesh
	uplink  *uplink
	headers *headers
}

// sentOffer is the last offer that a peer was sent.
type sentOffer struct {
	offer *wire.Offer
	dueAt time.Time
}

func (o *offers) send() {
	now, link := o.env.Now(), o.env.Link()
	common := wire.Offer{Weight: o.headers.weight(), UploadKbps: uint32(link.Up * 8 / 1000), Following: o.mesh.following}
	o.fillTimes(&common, link.Down)
	quota := o.uplink.quota()
	for _, p := range o.peers {
		offer := common
		o.uplink.fillOffer(&offer, p, &quota)
		last := p.offered.offer
		if last != nil && now.Before(p.offered.dueAt) && !o.differs(last, &offer, p.child.stripes) {
			continue
		}
		sent := offer
		sent.Serial = 1
		if last != nil {
			sent.Serial += last.Serial
		}
		// Heartbeats drift apart, so that a node hears from some neighbour at every moment.
		p.offered = sentOffer{&sent, now.Add(scale(heartbeatEvery, 0.75+o.env.Rand().Float64()/2))}
		o.env.Send(p.Peer, &sent)
	}
}

// fillTimes works out when each stripe is here: by its own route, or else when the
// segment has been rebuilt.
func (o *offers) fillTimes(offer *wire.Offer, downlink float64) {
	download := o.traffic.burstTime(wanted(o.traffic.usualNeeded()), downlink)
	var ready [segment.Chunks]time.Duration
	var times []time.Duration
	for _, s := range o.mesh.slots {
		if s.parent != nil && o.expected(s.route) < never {
			ready[s.stripe] = o.expected(s.route) + scale(download, downloadWait)
			times = append(times, ready[s.stripe])
		}
	}
	offer.Whole = wire.Never
	if len(times) >= segment.MaxNeeded {
		slices.Sort(times)
		offer.Whole = wire.DelayOf(times[segment.MaxNeeded-1] + rebuildTime + scale(download, rebuildWait))
	}
	for stripe, t := range ready {
		offer.Ready[stripe] = offer.Whole
		if t > 0 {
			offer.Ready[stripe] = min(wire.DelayOf(t), offer.Whole)
		}
	}
}

// differs reports whether a peer that takes some stripes would act on a new offer.
func (o *offers) differs(last, next *wire.Offer, taken segment.Set) bool {
	if last.Following != next.Following || (last.Spare == 0) != (next.Spare == 0) && taken == 0 && next.Spare > 0 {
		return true
	}
	queue := func(m *wire.Offer) time.Duration {
		return o.traffic.burstTime(int(m.Load), max(float64(m.UploadKbps), 1)*1000/8)
	}
	queueChange := scale(queue(next)-queue(last), queueWait+queueToll).Abs()
	var total time.Duration
	for stripe, was := range last.Ready {
		is := next.Ready[stripe]
		if is == was {
			continue
		}
		change := (is.Duration() - was.Duration()).Abs()
		if taken.Has(stripe) && change > offerChange+was.Duration()/8 {
			return true
		}
		total += change
	}
	return total/segment.Chunks+queueChange > offerChange+min(last.Whole, next.Whole).Duration()/8 ||
		o.uplink.publishing() && last.Ready != next.Ready
}
