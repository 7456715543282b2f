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
	newestMs uint64 // the time of the last segment that was published here
	// roots[i] gets stripe i mod segment.Chunks. A tree grows from each, so few move at a time.
	roots []*peer
	// prompt is how many of those are served first. The others are spares, which a thin
	// uplink sends only when it has nothing else to do.
	prompt int
}

func (pb *publisher) publish(m *segment.Manifest) {
	pb.newestMs = m.TimeMs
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

// affordable is to how many roots the uplink can send a burst promptly.
func (pb *publisher) affordable(burstBytes float64) int {
	up := pb.env.Link().Up
	return int(min(up*publishTime.Seconds()/max(burstBytes, 1), maxUtilisation*up/max(pb.traffic.rate(), 1)))
}

// deal sizes the list of roots to the uplink, and gives every place in it a peer.
func (pb *publisher) deal() {
	prompt := min(max(pb.affordable(pb.traffic.burstBytes), leastRoots), maxRoots)
	if max(prompt-pb.prompt, pb.prompt-prompt) > pb.prompt/8 {
		pb.prompt = prompt
	}
	roots := make([]*peer, max(pb.prompt, segment.Chunks))
	copy(roots, pb.roots)
	pb.roots = roots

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
	moves := rootMovesPerTick
	start := pb.env.Rand().IntN(len(roots))
	for n := range roots {
		i := (start + n) % len(roots)
		old, stripe := roots[i], i%segment.Chunks
		if old != nil && moves == 0 {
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
			moves--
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
	cost := pb.traffic.burstTime(n*rootFanOut, min(p.parent.uplink(), believedUplink)) + scale(p.RTT, rootDistanceToll) + time.Duration(n)*rootCrowdingToll
	if p.TCP {
		cost += scale(p.RTT, float64(n)*pb.traffic.burstBytes/streamWindowBytes)
	}
	return cost
}

func (pb *publisher) push(pt *part, m *wire.Chunk) {
	// A small segment needs few chunks, so a thin uplink can leave most roots out.
	limit := min(max(pb.affordable(wireBytes(pt.manifest)), 2*wanted(pt.needed())), len(pb.roots))
	if pt.needed() < pb.traffic.usualNeeded()/2 {
		limit = len(pb.roots)
	}
	for i := m.Chunk.Stripe(); i < limit; i += segment.Chunks {
		class := favouredClass
		if i >= pb.prompt {
			class = strangerClass
		}
		root, stripe := pb.roots[i], m.Chunk.Stripe()
		if root == nil || root.child.stripes.Has(stripe) && int(root.child.leastNeeded[stripe]) > pt.needed() {
			continue
		}
		pb.host.push(root, m, priority(class, pt, i/segment.Chunks))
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
	offer.Whole, offer.Following = 0, false
}
