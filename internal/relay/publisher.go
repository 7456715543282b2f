package relay

import (
	"time"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// publisher is the part of the uplink that serves a sequencer's own node.
//
// Nobody delivers to that node, so it cannot learn who is honest, and subscriptions
// would go to whoever asked hardest. It deals the copies of each stripe itself,
// mostly to peers that it chose, and so also decides how much it uploads.
type publisher struct {
	*host
	active   bool
	newestMs uint64        // the time of the last segment that was published here
	age      time.Duration // at which that was published
	// roots[i] gets stripe i mod segment.Chunks. A tree grows from each, so few move at a time.
	roots []*peer
	// prompt is how many of those are served first, and unasked. The others are spares.
	// They are offered for when the uplink is free, so a peer takes one only if the prompt
	// roots have not brought it enough.
	prompt int
}

func (pb *publisher) publish(m *segment.Manifest) {
	pb.newestMs, pb.age = m.TimeMs, age(m, pb.env.Now())
	if !pb.active {
		pb.active = true
		pb.deal()
	}
}

func (pb *publisher) resign(m *segment.Manifest) {
	if m.TimeMs > pb.newestMs {
		pb.active, pb.roots = false, nil
	}
}

func (pb *publisher) dealt(p *peer) (stripes segment.Set) {
	for i, root := range pb.roots {
		if root == p {
			stripes |= segment.Only(i % segment.Chunks)
		}
	}
	return stripes
}

// resize fits the numbers of roots to the uplink. They follow only large changes.
func (pb *publisher) resize() {
	up := pb.env.Link().Up
	byRate := int(min(maxUtilisation*up/max(pb.traffic.rate(), 1), float64(maxRoots)))
	byTime := int(min(up*publishTime.Seconds()/max(pb.traffic.burstBytes, 1), float64(maxRoots)))
	settle := func(old, next int) int {
		if max(next-old, old-next) > old/8 {
			return next
		}
		return old
	}
	roots := make([]*peer, settle(len(pb.roots), max(byRate, segment.Chunks)))
	pb.prompt = min(settle(pb.prompt, max(min(byTime, byRate), leastRoots)), len(roots))
	copy(roots, pb.roots)
	pb.roots = roots
}

// deal gives every place in the list of roots a peer.
func (pb *publisher) deal() {
	pb.resize()
	roots := pb.roots
	held := make(map[*peer]segment.Set)
	chosen := 0
	for _, p := range pb.peers {
		if p.Outbound && canBeRoot(p) {
			chosen++
		}
	}
	for i, root := range roots {
		if root != nil && canBeRoot(root) {
			held[root] |= segment.Only(i % segment.Chunks)
		} else {
			roots[i] = nil
		}
	}
	open := chosen < leastChosenRoots // to inbound peers, which anyone can be
	moved := false
	start := pb.env.Rand().IntN(len(roots))
	for n := range roots {
		i := (start + n) % len(roots)
		old, stripe := roots[i], i%segment.Chunks
		if old != nil && moved {
			continue
		}
		var best *peer
		bestCost := never
		for _, p := range pb.peers {
			if !canBeRoot(p) || !p.Outbound && !open || held[p].Has(stripe) || held[p].Len() >= slotCount {
				continue
			}
			if cost := pb.rootCost(p, held[p].Len()+1); cost < bestCost {
				best, bestCost = p, cost
			}
		}
		if best == nil {
			continue
		}
		if old != nil {
			if (old.Outbound || open) && pb.rootCost(old, held[old].Len()) < scale(bestCost, 1+rootGainShare) {
				continue
			}
			moved = true
			held[old] &^= segment.Only(stripe)
		}
		roots[i] = best
		held[best] |= segment.Only(stripe)
	}
}

func canBeRoot(p *peer) bool {
	return !p.gone && !p.Stalled && p.parent.offer != nil && p.parent.offer.Following
}

// rootCost is when a peer would have passed on the n-th stripe that it is the root of.
// A claim of a thin uplink is believed, and of a wide one only so far.
func (pb *publisher) rootCost(p *peer, n int) time.Duration {
	cost := pb.traffic.burstTime(n*rootFanOut, min(p.parent.uplink(), believedUplink)) + scale(p.RTT, rootDistanceToll) + time.Duration(n)*crowdingToll/2
	if p.TCP {
		cost += scale(p.RTT, float64(n)*pb.traffic.burstBytes/streamWindowBytes)
	}
	return cost
}

func (pb *publisher) push(pt *part, m *wire.Chunk) {
	stripe := m.Chunk.Stripe()
	for i := stripe; i < len(pb.roots); i += segment.Chunks {
		switch root := pb.roots[i]; {
		case root == nil:
		case i < pb.prompt:
			pb.host.push(root, m, priority(0, pt, i/segment.Chunks))
		case root.child.stripes.Has(stripe):
			pb.host.push(root, m, priority(1+i/segment.Chunks, pt, 0))
		}
	}
}

// fillOffer offers a peer the stripes that it has been dealt, and no others.
func (pb *publisher) fillOffer(offer *wire.Offer, p *peer) {
	up := float64(offer.UploadKbps) * 1000 / 8
	for stripe := range offer.Ready {
		offer.Ready[stripe] = wire.Never
	}
	for i, root := range pb.roots {
		if root != p {
			continue
		}
		offer.Spare++
		offer.Ready[i%segment.Chunks] = wire.DelayOf(seconds(float64(i)*pb.traffic.chunkBytes()/up)) &^ 3
		if i >= pb.prompt {
			offer.Ready[i%segment.Chunks] = wire.DelayOf(pb.traffic.burstTime(i, up)) &^ 3
		}
	}
	offer.Whole, offer.Following, offer.BaseMs = 0, false, pb.age.Milliseconds()
}
