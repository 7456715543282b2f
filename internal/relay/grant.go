package relay

import (
	"slices"

	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/wire"
)

// child is a neighbour's standing as a subscriber.
type child struct {
	stripes    coding.Set
	order      []uint8 // in which they were granted; some may since have gone
	serial     uint32
	credit     int   // stripes that it may still add in this round
	overflowed int64 // as last read from the peer
	offers     int   // made to it
	pulled     int   // lately, beyond pullsForgiven a block
}

func (c *child) grant(stripe int) {
	c.order = append(slices.DeleteFunc(c.order, func(s uint8) bool { return !c.stripes.Has(int(s)) }), uint8(stripe))
	c.stripes.Add(stripe)
}

// newest is the stripe that is cheapest to revoke: no tree has grown below it yet.
func (c *child) newest() int {
	for !c.stripes.Has(int(c.order[len(c.order)-1])) {
		c.order = c.order[:len(c.order)-1]
	}
	return int(c.order[len(c.order)-1])
}

// budget is how many stripes of full blocks the uplink can push in time.
func (r *Relay) budget() int {
	within := func(window millis) int { return int(r.uplink.rate * float32(window) / coding.MaxChunkBytes) }
	if r.source.active {
		return min(within(uploadWindow), r.source.boosted(min(sourceBudget, within(sourceWindow))))
	}
	return max(within(uploadWindow), min(within(longestUploadWindow), ampleGrants))
}

// grants is a count of the stripes that are granted.
type grants struct {
	load   [standings]int // to neighbours of each standing or a better one
	most   [standings]*link
	limits [standings]int // on load
}

// countGrants gives familiar peers the whole budget, and others only what is
// left of a part of it. Anyone can connect and subscribe to everything, and
// that must neither displace those who reciprocate nor keep the uplink full.
func (r *Relay) countGrants() (g grants) {
	for l := range r.neighbours {
		s, n := r.standing(l), l.child.stripes.Len()
		if n > 0 && (g.most[s] == nil || n > g.most[s].child.stripes.Len()) {
			g.most[s] = l
		}
		for ; s < standings; s++ {
			g.load[s] += n
		}
	}
	budget := r.budget()
	g.limits = [standings]int{budget, min(budget, g.load[familiar]+budget/strangersPart), budget / struckPart}
	if r.source.active { // its own choices must leave room for others
		callers := min(g.load[stranger]-g.load[familiar], budget*sourceCallersPercent/100)
		g.limits[familiar], g.limits[stranger] = budget-callers, budget
	}
	return g
}

// spare is how many more stripes a neighbour could get: what is free, or else
// what it could take from the greediest of its standing.
func (g *grants) spare(l *link, s standing) int {
	free := g.limits[s] - g.load[s]
	if most := g.most[s]; most != nil {
		free = max(free, (most.child.stripes.Len()-l.child.stripes.Len())/levellingPart)
	}
	return max(0, free)
}

func (r *Relay) onSubscribe(l *link, m *wire.Subscribe) {
	added := m.Stripes.Without(l.child.stripes)
	l.child.stripes, l.child.serial = l.child.stripes.And(m.Stripes), m.Serial
	if added.Empty() {
		return
	}
	// A stripe that comes from this very neighbour would go round in a loop. An
	// honest node adds few stripes at a time, so a glutton is made to do the same.
	g := r.countGrants()
	added = added.Without(l.parent.stripes)
	room := min(g.spare(l, r.standing(l)), l.child.credit)
	for ; room > 0 && !added.Empty(); room-- {
		stripe := r.pick(added)
		added.Remove(stripe)
		l.child.grant(stripe)
		l.child.credit--
	}
	r.sendGrant(l)
	r.shed()
}

// shed revokes stripes from the greediest until every limit holds.
func (r *Relay) shed() {
	var cut []*link
	for s := familiar; s < standings; s++ {
		for g := r.countGrants(); g.load[s] > g.limits[s] && g.most[s] != nil; g = r.countGrants() {
			l := g.most[s]
			if l.child.stripes.Remove(l.child.newest()); !slices.Contains(cut, l) {
				cut = append(cut, l)
			}
		}
	}
	for _, l := range cut {
		r.sendGrant(l)
	}
}

func (r *Relay) sendGrant(l *link) {
	r.env.Send(l.peer, &wire.Grant{Serial: l.child.serial, Stripes: l.child.stripes})
}
