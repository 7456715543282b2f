package peerset

import (
	"time"

	"github.com/tessel-network/tessel/wire"
)

const (
	// patrolEvery is the mean time between a node's visits to its bootstraps, one at a time.
	// 16,000 nodes then cost three bootstraps under 1 Mbit/s each.
	patrolEvery = 10 * time.Minute
	// A node whose head is old by its own clock goes oftener. When the chain halts every
	// node does, so the gap grows with the head's age.
	latePatrolEvery = time.Minute
	// The whole network waits for the publisher, and there is only one.
	publisherPatrolEvery = 20 * time.Second
	// A lead counts if it is one part in leadShare of the recent gain, which is 5 to 10 s of the chain.
	leadShare = 3
	// A smaller one counts if it lasts for lastingLead. An honest bootstrap is seldom so far from an honest node.
	lastingLead = 2 * time.Second
)

// patrol is the backstop under every rule that decides whether a node needs other peers.
// Those go by the tip, which the node's present peers can keep looking fresh, and which is
// always fresh at the publisher. So a node visits its bootstraps in turn whatever its tip
// is like, and stays with one that is far ahead of it or far behind. A small lead is timed: if the
// head has not made it up in lastingLead, the node goes back, and stays.
//
// A bootstrap that lies about its weight wins one random slot.
type patrol struct {
	*base
	table      *table
	dialer     *dialer
	bootstraps *bootstraps

	next   int
	waited time.Duration // since the last visit, while the node was running
	pace   float64       // stretches the present gap; zero until it is drawn

	weights [2]uint64 // of the head, at the last two marks
	markAt  time.Time
	recent  []uint64 // of the head, at each tick of the last lastingLead
}

func (p *patrol) start() {
	p.next, p.weights = p.bootstraps.next, [2]uint64{p.tip.weight, p.tip.weight}
}

// due reports that the wait for the next visit is over. Its length is drawn once half of the mean has passed.
// Peers that knew it could be on time only then.
func (p *patrol) due(now time.Time) bool {
	passed := p.waited.Seconds() / p.gap(now).Seconds()
	if p.pace == 0 && passed >= 0.5 {
		// Defence: peers cannot tell when a node will visit its bootstraps.
		p.pace = 0.5 + p.env.Rand().Float64()
	}
	return p.pace > 0 && passed >= p.pace
}

func (p *patrol) tick(now time.Time) {
	if !now.Before(p.markAt) {
		p.weights, p.markAt = [2]uint64{p.weights[1], p.tip.weight}, now.Add(oldHead)
	}
	p.recent = appendRecent(p.recent, p.tip.weight, int(lastingLead/tickEvery)+1)
	p.waited += tickEvery
	list := p.bootstraps.list
	// Defence: a node visits its bootstraps however fresh its tip looks.
	if len(list) == 0 || !p.due(now) {
		return
	}
	p.waited, p.pace = 0, 0
	p.bootstraps.visit(now, list[p.next%len(list)], dial{purpose: wire.ForVisit, patrols: true})
	p.next++
}

func (p *patrol) gap(now time.Time) time.Duration {
	switch age := now.Sub(p.tip.signed); {
	case p.publishing():
		return publisherPatrolEvery
	case age > oldHead:
		return min(max(age/8, latePatrolEvery), patrolEvery)
	}
	return patrolEvery
}

func (p *patrol) publishing() bool { return p.cfg.Publishing != nil && p.cfg.Publishing() }

// gained is the weight that the head has gained in the last oldHead or two. As a
// yardstick it needs neither a true clock nor a block's usual weight.
func (p *patrol) gained() uint64 { return p.tip.weight - min(p.weights[0], p.tip.weight) }

// farAhead reports that a weight is more than a few seconds ahead of the head's.
func (p *patrol) farAhead(weight uint64) bool {
	// Defence: peers cannot keep a node ten seconds behind one that it dials.
	return weight > p.tip.weight && weight-p.tip.weight > p.gained()/leadShare
}

// farBehind is stricter at the publisher. Every other node would rush to a bootstrap that lagged a little.
func (p *patrol) farBehind(now time.Time, weight uint64) bool {
	lag := p.tip.weight - min(weight, p.tip.weight)
	if p.publishing() {
		// Defence: peers cannot keep a publisher's bootstrap two blocks behind.
		return lag > p.gained()/leadShare || (len(p.recent) > 0 && weight < p.recent[0])
	}
	// A halted chain moves no slot.
	return lag > p.gained() && !p.tip.stale(now)
}

// adopt gives a random slot to a bootstrap that has answered with m, if one of the two has blocks for the other.
func (p *patrol) adopt(now time.Time, c *conn, m *wire.Hello) bool {
	farApart := p.farAhead(m.Weight) || p.farBehind(now, m.Weight) || (c.dial.leads && m.Weight > p.tip.weight)
	// Defence: a node stays with a bootstrap that is far ahead or far behind.
	if !c.dial.patrols || !farApart {
		return false
	}
	if holders := p.table.holders(wire.ForRandom); len(holders) >= p.slots.random {
		p.table.drop(p.displaced(holders), wire.ByeReplaced)
	}
	p.table.reassign(c, wire.ForRandom)
	return true
}

// timeLead follows up a bootstrap or a feeler that was too little ahead to be kept. Each is
// dialled once more at most, so a liar gains a trial, or as a bootstrap one slot.
func (p *patrol) timeLead(c *conn, m *wire.Hello) {
	again := *c.dial
	if again.leads || m.Weight <= p.tip.weight || (!again.patrols && again.purpose != wire.ForFeeler) {
		return
	}
	again.leads, again.askForAddresses, again.appointed = true, false, false
	p.env.After(lastingLead, func() {
		// Defence: peers cannot keep a node two blocks behind one that it dials.
		if p.tip.weight < m.Weight {
			p.dialer.start(p.env.Now(), &again)
		}
	})
}

// displaced is the newest peer that was not adopted, so that one bootstrap cannot push out
// another. A DNS name may stand for any number of nodes, so there is one slot for each entry.
func (p *patrol) displaced(holders []*conn) *conn {
	var adopted, drawn []*conn
	for _, c := range holders {
		if c.dial.patrols {
			adopted = append(adopted, c)
		} else {
			drawn = append(drawn, c)
		}
	}
	if len(adopted) >= min(len(p.bootstraps.list), p.slots.random-p.slots.protected) {
		return adopted[0]
	}
	return drawn[len(drawn)-1]
}
