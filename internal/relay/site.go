package relay

import (
	"math"
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// site is a node and its nearest peers, which may all be behind one narrow link. Each
// copy of a stripe that crosses that link delays all the others, so no node is quicker for
// taking a neighbour's copy, and all are if all do. A penalty on imports makes them.
//
// The link shows in two ways at once: far parents miss their offers, and even the quickest
// node of the site is later than those outside. A thin downlink causes only the first, and
// a penalty that is not needed only the second. To raise the penalty, attackers must be two
// thirds of the node's far parents, and its honest near peers must be late too.
type site struct {
	nearest time.Duration // the least round trip to any peer
	// delay is the most that the shared link has lately held up the stripes from outside.
	// It is remembered for long, since the penalty takes away the queue that shows it.
	delay     time.Duration
	watchedAt time.Time

	keptWithin time.Duration // see Relay.KeepToSite
	imports    bool
}

func (s *site) excludes(p *peer) bool { return s.keptWithin > 0 && p.RTT > s.keptWithin }

// farness is 0 for a peer that is about as near as any, and rises to 1 for one that is clearly not.
func (s *site) farness(p *peer) float64 {
	beyond := p.RTT - s.nearest*5/4 - roundTripNoise
	return min(max(float64(beyond)/float64(max(s.nearest/2, 1)), 0), 1)
}

func (s *site) crowded() bool { return s.delay > crowdedDelay }

// importPenalty is the penalty on a stripe from far away. Until a shared link has shown, the
// queue for the node's own downlink stands in for it.
func (m *mesh) importPenalty() time.Duration {
	return max(scale(m.site.delay, sitePenalty), scale(m.traffic.queueTime(m.env.Link().Down), downlinkPenalty))
}

func (m *mesh) watchSite() {
	s, now := &m.site, m.env.Now()
	s.nearest = never
	for _, p := range m.peers {
		s.nearest = min(s.nearest, max(p.RTT, time.Millisecond))
	}
	faded := scale(s.delay, math.Exp2(-now.Sub(s.watchedAt).Seconds()/siteHalfLife.Seconds()))
	s.delay, s.watchedAt = max(faded, min(m.importDelay(), m.siteLag(), maxSiteDelay)), now
}

// importDelay is by how much at least two thirds of the far routes miss their offers.
func (m *mesh) importDelay() time.Duration {
	var misses []time.Duration
	for _, s := range m.slots {
		if s.parent != nil && s.measured > 0 && m.site.farness(s.parent) == 1 && m.claimed(s.route) != never {
			misses = append(misses, s.arrival-m.claimed(s.route))
		}
	}
	if len(misses) == 0 {
		return 0
	}
	slices.Sort(misses)
	return misses[len(misses)/3]
}

// siteLag is how much later the quickest node of the site has a segment than the usual
// peer outside could have sent it.
func (m *mesh) siteLag() time.Duration {
	var inside, outside []time.Duration
	for _, p := range m.peers {
		offer := p.parent.offer
		switch {
		case offer == nil || !offer.Following || offer.Whole == wire.Never:
		case m.site.farness(p) == 0:
			inside = append(inside, p.parent.base+offer.Whole.Duration())
		default:
			outside = append(outside, p.parent.base+offer.Whole.Duration())
		}
	}
	if len(inside) == 0 || len(outside) == 0 || m.whole == never {
		return 0
	}
	return min(slices.Min(inside), m.whole) - median(outside)
}
