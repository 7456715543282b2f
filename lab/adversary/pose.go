package adversary

import (
	"maps"
	"slices"

	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// The behaviours in this file claim a place that the node does not have: inside or outside
// a site, at the top of the trees, or below a victim that it is ahead of.

// pose changes an offer to suit the place that is claimed.
func (a *Adversary) pose(lie *wire.Offer) {
	if a.does(scenario.FeignImports) {
		lie.Depths, lie.UploadKbps = new(wire.Depths), boastedKbps
	}
	if a.does(scenario.DenySite) {
		lie.Depths = nil
	}
	if a.does(scenario.FeignPublisher) {
		lie.Ready, lie.Whole, lie.Following = [segment.Chunks]wire.Delay{}, 0, false
	}
}

// pushUnasked passes a chunk that has just come to the victims that would take it for one from below.
// Other behaviours still decide whether it leaves, and when.
func (a *Adversary) pushUnasked(from *contact, m *wire.Chunk) {
	deals, rises := a.does(scenario.FeignPublisher), a.does(scenario.PushUp)
	if !(deals || rises) || m.Chunk.IsWhole() || !a.memory.firstSight(m.Chunk) {
		return
	}
	stripe := m.Chunk.Stripe()
	for _, c := range a.joined {
		if c.victim && c != from && !c.granted.Has(stripe) && (deals || c.taken.Has(stripe)) {
			a.betray(c, m, func(m wire.Message) { a.env.Push(c.Peer, m, 0) })
		}
	}
}

// firstSight reports whether a chunk is new to the latest segments.
func (m *memory) firstSight(c *segment.Chunk) bool {
	had, known := m.stripes[c.ID]
	if !known {
		maps.DeleteFunc(m.stripes, func(id segment.ID, _ segment.Set) bool { return !slices.Contains(m.segments, id) })
	}
	m.stripes[c.ID] = had | segment.Only(c.Stripe())
	return !had.Has(c.Stripe())
}
