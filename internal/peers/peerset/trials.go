package peerset

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// minTrial grows with the time spent stale, for the sake of slow peers.
const minTrial = 3 * time.Second

// trials decides which of the nodes that the [search] reaches may stay. One that claims a heavier head gets a
// trial, and keeps a slot only if it delivers, so neither a false claim nor a halted chain moves one.
// A node that gets blocks and no proof of their freshness gives a trial to anybody.
type trials struct {
	*base
	table     *table
	judge     *judge
	dialer    *dialer
	near      *nearSlots
	discovery *discovery
}

// haveRoom reports that another feeler could have a trial. Reservations that hold more than their share do not count.
func (t *trials) haveRoom(now time.Time) bool {
	surplus := max(t.table.count(onSeniority)-t.forSeniors(), 0)
	return t.dialer.taken(now, wire.ForFeeler)-surplus < t.slots.feelers
}

// claim reports whether a node that has answered with m gets a trial. In need that may be one for which there is no slot
// of the kind that it was dialled for. If it were closed, its next turn would come only after every other address has had one.
func (t *trials) claim(now time.Time, c *conn, m *wire.Hello) bool {
	// Defence: a starved node tries whoever claims to be ahead.
	eligible := c.purpose == wire.ForFeeler || (!c.Punched && (t.judge.unsupplied(now) || t.unproved()))
	if !eligible || !t.makeRoom(now, c, m) {
		return false
	}
	t.table.reassign(c, wire.ForFeeler)
	return true
}

// promising reports that a node may have what this one lacks.
func (t *trials) promising(now time.Time, d *dial, weight uint64) bool {
	behind := t.tip.stale(now) || t.tip.old(now) || t.gain.farAhead(weight) || d.leads
	// Defence: a feeler stays only if it claims more.
	ahead := behind && weight > t.tip.weight
	anotherSupplier := (t.judge.fewSuppliersLeft(now) || d.reserved) && weight >= t.tip.weight
	// Defence: a node that has no proof always gives a bootstrap a trial.
	return ahead || anotherSupplier || (t.unproved() && d.configured)
}

func (t *trials) makeRoom(now time.Time, c *conn, m *wire.Hello) bool {
	free := t.table.held(wire.ForFeeler) < t.slots.feelers
	if !t.promising(now, c.dial, m.Weight) {
		return free && t.unproved()
	}
	if free {
		return true
	}
	loser := t.givesWay(c)
	// Defence: a listener whose trial is cut short keeps its seniority.
	if loser.dial.hasOnlyTicket() && !loser.hasServed() {
		t.dialer.postpone(now, loser.dial)
	}
	if loser != c {
		t.table.drop(loser, wire.ByeDone)
	}
	return loser != c
}

// onSeniority reports that a peer is on trial by reservation, and that nothing else speaks for it yet.
func onSeniority(c *conn) bool {
	return c.holds(wire.ForFeeler) && c.dial.hasOnlyTicket() && !c.hasServed()
}

// forSeniors is how many of the trials go to the oldest reservations, if those want them.
func (t *trials) forSeniors() int { return (t.slots.feelers + 1) / 2 }

// givesWay chooses who goes without, when all trials are taken and a newcomer wants one.
func (t *trials) givesWay(newcomer *conn) *conn {
	reserved := t.table.that(onSeniority)
	if newcomer.dial.hasOnlyTicket() {
		reserved = append(reserved, newcomer)
	}
	if len(reserved) > t.forSeniors() {
		return slices.MaxFunc(reserved, func(a, b *conn) int { return cmp.Compare(a.dial.ticket.number, b.dial.ticket.number) })
	}
	return slices.MinFunc(t.table.holders(wire.ForFeeler), func(a, b *conn) int {
		// Defence: liars that answer together do not end a bootstrap's trial.
		byCredence := a.dial.credence() - b.dial.credence()
		return cmp.Or(byCredence, t.progress(a)-t.progress(b), cmp.Compare(t.judge.score(a), t.judge.score(b)))
	})
}

// progress is higher for a trial whose end would waste more.
func (t *trials) progress(c *conn) int {
	switch {
	// Defence: liars that answer together do not end the trials of the oldest reservations.
	case onSeniority(c):
		return 2
	case c.hasServed() || t.env.Arrived(c.Peer, wire.Bulk) > 0:
		return 1
	}
	return 0
}

// timeLead follows up a bootstrap or a feeler that was too little ahead to be kept. If the head has not made up that lead
// in lastingLead, the node goes back. It does so once, so a liar gains a trial, or as a bootstrap one slot.
func (t *trials) timeLead(c *conn, m *wire.Hello) {
	again := *c.dial
	if again.leads || m.Weight <= t.tip.weight || (!again.routine && again.purpose != wire.ForFeeler) {
		return
	}
	again.leads, again.askForAddresses, again.reserved = true, false, false
	t.env.After(lastingLead, func() {
		// Defence: peers cannot keep a node two blocks behind one that it dials.
		if t.tip.weight < m.Weight {
			t.dialer.start(t.env.Now(), &again)
		}
	})
}

// review ends the trials that are over. Those that have delivered get near slots.
func (t *trials) review(now time.Time, urgent bool) {
	length := min(max(t.tip.staleFor(now)/4, minTrial), starvedTimeout)
	if t.judge.suppliers(now) > 0 {
		length = minTrial // another slow peer is not what is missing
	}
	if t.unproved() {
		length = max(length, t.proofs.answerTime)
	}
	for _, c := range t.table.holders(wire.ForFeeler) {
		// A first block over a new, long connection takes longer than a trial.
		age, arrived := now.Sub(c.since), t.env.Arrived(c.Peer, wire.Bulk)
		// Defence: a feeler is not dropped in the middle of its first block.
		sending := !c.hasServed() && arrived > 0 && age < starvedTimeout
		if sending || age < length+4*c.RTT {
			continue
		}
		if c.hasServed() && t.near.promote(c, urgent) {
			// What it knows is worth more than all that the node has heard so far.
			t.discovery.ask(c)
			t.near.askForHints(now, c)
			// Defence: a feeler stays while it is the way to the signer.
		} else if !c.Proves {
			t.table.drop(c, wire.ByeDone)
		}
	}
}
