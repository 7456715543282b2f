package relay

import (
	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/wire"
)

// child is a neighbour's standing as a subscriber.
type child struct {
	stripes coding.Set
	serial  uint32
	offers  int // made to it
}

// load counts the stripes granted to all neighbours.
func (r *Relay) load() (n int) {
	for l := range r.neighbours {
		n += l.child.stripes.Len()
	}
	return n
}

// budget is how many stripes of full blocks the uplink can push in time.
func (r *Relay) budget() int {
	n := int(r.uplink.rate * float32(uploadWindow) / coding.MaxChunkBytes)
	if r.source.active {
		n = min(n, sourceBudget)
	}
	return n
}

// familiar reports that this node chose the neighbour, or is supplied by it.
// Anyone at all can be a stranger, in any number.
func (l *link) familiar() bool { return l.peer.Outbound || l.parent.proven > 0 }

// claim ranks a subscriber for eviction when the budget is spent.
func (l *link) claim(stripes int) int {
	if l.familiar() {
		return stripes
	}
	return stripes * strangerWeight
}

func (r *Relay) greediest() (most *link) {
	for l := range r.neighbours {
		if most == nil || l.claim(l.child.stripes.Len()) > most.claim(most.child.stripes.Len()) {
			most = l
		}
	}
	return most
}

// spare is how many more stripes a neighbour could get: what is free, or else
// what it could take from the greediest.
func spare(l *link, free int, greediest *link) int {
	fair := (greediest.claim(greediest.child.stripes.Len()) - strangerWeight) / l.claim(1)
	return max(0, free, (fair-l.child.stripes.Len())/2)
}

func (r *Relay) onSubscribe(l *link, m *wire.Subscribe) {
	added := m.Stripes.Without(l.child.stripes)
	l.child.stripes, l.child.serial = l.child.stripes.And(m.Stripes), m.Serial
	if added.Empty() {
		return
	}
	for stripe := range added.All() {
		// A stripe that comes from this very neighbour would go round in a loop.
		if r.parents[stripe] != l {
			l.child.stripes.Add(stripe)
		}
	}
	r.shed(l, added)
	r.sendGrant(l)
}

// shed revokes stripes from the greediest until the budget holds. If that is
// the one who is asking, it loses the stripes that it has just added.
func (r *Relay) shed(asking *link, added coding.Set) {
	excess := r.load() - r.budget()
	if excess <= 0 {
		return
	}
	cut := make([]bool, len(r.links))
	for ; excess > 0; excess-- {
		l := r.greediest()
		from := l.child.stripes
		if asking != nil && !asking.child.stripes.And(added).Empty() &&
			asking.claim(asking.child.stripes.Len())+strangerWeight > l.claim(from.Len()) {
			l, from = asking, asking.child.stripes.And(added)
		}
		l.child.stripes.Remove(r.pick(from))
		cut[l.slot] = true
	}
	for l := range r.neighbours {
		if cut[l.slot] && l != asking {
			r.sendGrant(l)
		}
	}
}

func (r *Relay) sendGrant(l *link) {
	r.env.Send(l.peer, &wire.Grant{Serial: l.child.serial, Stripes: l.child.stripes})
}
