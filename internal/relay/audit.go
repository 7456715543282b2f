package relay

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// This file is how a publisher finds the roots that do not pass their stripes on.

// audit looks for a root whose stripe most peers have to rebuild, though they are sent most others.
// With ample roots, nodes simply take other stripes. To blame an honest root, liars must be most of the peers,
// and over a quarter of those that the publisher chose, if leastChosenRoots of them vote.
func (pb *publisher) audit() {
	if pb.ample() {
		return
	}
	early := pb.roots[:leastRoots] // few nodes take the later ones
	all, chosen := pb.poll(func(*peer) bool { return true }), pb.poll(func(p *peer) bool { return p.Outbound })
	if chosen.voters < leastChosenRoots {
		chosen = all
	}
	var judged, swallowed segment.Set
	for stripe, root := range early {
		if root == nil || pb.env.Now().Sub(pb.dealtAt[stripe]) <= heartbeatEvery {
			continue
		}
		judged |= segment.Only(stripe)
		if all.blames(stripe) && 2*chosen.lacking[stripe] > chosen.voters/2 {
			swallowed |= segment.Only(stripe)
			root.child.swallowedAt = pb.env.Now()
		}
	}
	starved := all.late > all.voters/2 && len(early)-swallowed.Len() < segment.Needed
	pb.convict(judged, swallowed, starved)
}

// tally is what some peers' offers say of the early stripes.
type tally struct {
	voters, late int
	lacking      [leastRoots]int // the voters that have to rebuild each
}

func (pb *publisher) poll(votes func(*peer) bool) (t tally) {
	for _, p := range pb.peers {
		if offer := p.parent.offer; !votes(p) || offer == nil || !offer.Following || slices.Min(offer.Ready[:]) == wire.Never {
			continue
		}
		t.voters++
		if p.parent.whole()-pb.age > starvedAfter {
			t.late++
		}
		for stripe := range t.lacking {
			if p.parent.rebuilds(stripe) {
				t.lacking[stripe]++
			}
		}
	}
	return t
}

func (t *tally) blames(stripe int) bool {
	usual := slices.Sorted(slices.Values(t.lacking[:]))[len(t.lacking)/3]
	return t.lacking[stripe] > max(t.voters/2, usual+t.voters/5)
}

// rootRecord is what a publisher holds against a root. It outlasts the connection.
type rootRecord struct {
	swallowedAt time.Time // see audit
	strikes     int       // see convict
	convictedAt time.Time // likewise
}

// recall gives a peer that has joined the record that it left with.
func (pb *publisher) recall(p *peer) { p.child.rootRecord = pb.records.values[p.ID] }

// remember keeps the record of a peer that has left, unless it is clean.
func (pb *publisher) remember(p *peer) {
	if _, known := pb.records.values[p.ID]; known {
		pb.records.values[p.ID] = p.child.rootRecord
	} else if p.child.rootRecord != (rootRecord{}) {
		pb.records.add(p.ID, p.child.rootRecord)
	}
}

// convict keeps each root's record. Among starved peers audit soon suspects honest roots as well, and
// a penalty that all pay ousts nobody. But those pass on most of their stripes, and each takes a strike off.
func (pb *publisher) convict(judged, swallowed segment.Set, starved bool) {
	for stripe := range judged.Stripes() {
		c := &pb.roots[stripe].child
		switch {
		case !swallowed.Has(stripe):
			c.strikes = max(c.strikes-1, 0)
		case starved:
			c.strikes++
		}
	}
	for _, p := range pb.peers {
		if c := &p.child; c.strikes >= maxStrikes {
			c.strikes, c.convictedAt = 0, pb.env.Now()
		}
	}
}
