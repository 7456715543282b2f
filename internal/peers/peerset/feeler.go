package peerset

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/peers/addrbook"
	"github.com/tessel-network/tessel/wire"
)

const (
	// In a search, the gap between feelers is the time spent stale over searchPace, which
	// comes to 160 of them in the first minute and 110 in the next nine.
	searchPace = 48
	// feelEvery is the gap while the tip is fresh. Such feelers test the book.
	// Defence: feelers test the book while the tip is fresh.
	feelEvery = 45 * time.Second
	// minTrial grows with the time spent stale, for the sake of slow peers.
	minTrial = 3 * time.Second
)

// feelers gets a node out of an eclipse. A node cannot tell one from a halted
// sequencer, so it does what is cheap in both: it says hello to random nodes, quickly
// at first, and gives a trial only to one that claims a heavier head. A node
// that gets blocks and no proof of their freshness gives one to anybody.
type feelers struct {
	*base
	table     *table
	judge     *judge
	dialer    *dialer
	own       *ownAddress
	near      *nearSlots
	discovery *discovery
	patrol    *patrol

	searching bool // the tip is stale, comes from too few, or cannot be proved new
	sendAt    time.Time
	leads     []wire.Address // from a peer that supplies, to be tried first
	leadsAt   time.Time
	former    formerSuppliers
}

func (f *feelers) start(now time.Time) { f.sendAt = now.Add(f.jitter(feelEvery)) }

func (f *feelers) tick(now time.Time) {
	// Other peers cannot help a node that its own cores or its own downlink hold back.
	linkFull := f.env.Link().DownBusy && f.judge.suppliers(now) >= enoughSuppliers
	// Defence: a head that waits for replay starts no search.
	replaying := f.cfg.Replaying != nil && f.cfg.Replaying()
	if linkFull || replaying {
		f.tip.excuse(now)
	}
	// Defence: a node that gets blocks and no proof starts a search.
	if f.cfg.Unproved != nil {
		f.proofs.starvedFor, f.proofs.answerTime = f.cfg.Unproved()
	}
	f.endTrials(now)
	// Defence: a stale tip starts a search.
	f.setSearching(now, f.tip.stale(now) || f.fewSuppliersLeft(now) || f.unproved())
	// Defence: a node with one supplier follows that supplier's leads.
	f.askForLeads(now)
	f.tryFormerSuppliers(now)
	// A feeler that does not answer has told the node nothing, and is made up for.
	for _, d := range f.dialer.dials {
		justOverdue := !d.holdsSlot(now) && d.holdsSlot(now.Add(-tickEvery))
		if f.searching && d.purpose == wire.ForFeeler && justOverdue {
			f.send(now)
		}
	}
	for !now.Before(f.sendAt) {
		if !f.send(now) {
			f.sendAt = now
		}
		f.sendAt = f.sendAt.Add(f.gap(now))
	}
}

func (f *feelers) setSearching(now time.Time, searching bool) {
	if searching == f.searching {
		return
	}
	f.searching, f.sendAt = searching, now
	if searching {
		f.log("new blocks come late or from too few: looking for better peers", "height", f.tip.height, "peers", len(f.table.peers))
	} else {
		f.sendAt = now.Add(f.jitter(feelEvery))
	}
}

// fewSuppliersLeft reports that peers have been failing, and that very few supply
// the node. One distant peer can be a little slower than the chain, and then
// the head falls behind too gently to look stale.
func (f *feelers) fewSuppliersLeft(now time.Time) bool {
	if !f.judge.anyFailed(now) || !f.table.canReplace() {
		return false
	}
	n := f.judge.suppliers(now)
	// Defence: a node with one supplier keeps looking.
	return n > 0 && n < enoughSuppliers/2
}

// unsupplied reports that the tip is stale, and that no peer is delivering.
func (f *feelers) unsupplied(now time.Time) bool {
	return f.tip.stale(now) && f.judge.suppliers(now) == 0
}

// askForLeads asks a supplier whom it knows. Its sample is free of whatever has
// poisoned this node's book, and would be lost among the rest if it only went there.
func (f *feelers) askForLeads(now time.Time) {
	if !f.searching || len(f.leads) > 0 || now.Sub(f.leadsAt).Seconds() < 1/answersPerSecond {
		return
	}
	suppliers := f.table.that(func(c *conn) bool { return c.dialled() && f.judge.servedLately(now, c) })
	if len(suppliers) > 0 && len(suppliers) < enoughSuppliers {
		c := f.pick(suppliers)
		c.askedLeads, f.leadsAt = true, now
		f.discovery.ask(c)
	}
}

func (f *feelers) onAddresses(c *conn, list []wire.Address) {
	if c.askedLeads {
		c.askedLeads = false
		f.leads = slices.DeleteFunc(slices.Clone(list), func(a wire.Address) bool { return !addrbook.Plausible(a, c.Remote.Addr()) })
	}
}

// next follows a lead three times in four. No address gets a second try while
// others have had none.
func (f *feelers) next(now time.Time) (wire.Address, bool) {
	untried := func(a wire.Address) bool { return f.book.Dialled(a).Before(now.Add(-maxRetryWait)) }
	follow := f.env.Rand().IntN(4) > 0
	for follow && len(f.leads) > 0 {
		a := f.leads[0]
		f.leads = f.leads[1:]
		if untried(a) && f.dialer.free(now, a) && !f.judge.doubted(now, a) {
			return a, true
		}
	}
	affine := f.env.Rand().IntN(2) == 0 && f.own.ip.IsValid()
	if a, ok := f.dialer.draw(now, affine, untried); ok {
		return a, true
	}
	return f.dialer.draw(now, affine, anyAddress)
}

// gap is the time until the next feeler.
func (f *feelers) gap(now time.Time) time.Duration {
	if !f.searching {
		return f.jitter(feelEvery)
	}
	// Verified bytes prove that the chain has not halted.
	if n := f.judge.suppliers(now); n > 0 && n < enoughSuppliers {
		return tickEvery / 4
	}
	// Defence: a halted chain causes no storm.
	return min(max(f.tip.staleFor(now)/searchPace, f.proofs.starvedFor/searchPace, tickEvery/4), feelEvery)
}

func (f *feelers) send(now time.Time) bool {
	// Appointments that hold more than their share of the trials do not stop the search.
	surplus := max(f.table.count(onSeniority)-f.seniorTrials(), 0)
	if f.dialer.taken(now, wire.ForFeeler)-surplus >= f.slots.feelers {
		return false
	}
	a, ok := f.next(now)
	if !ok || !f.dialer.start(now, &dial{to: a, purpose: wire.ForFeeler}) {
		return false
	}
	if f.searching {
		f.counters.Feelers++
	}
	return true
}

// claim reports whether a node that has answered with m gets a trial.
func (f *feelers) claim(now time.Time, c *conn, m *wire.Hello) bool {
	behind := f.tip.stale(now) || f.tip.old(now) || f.patrol.farAhead(m.Weight) || c.dial.leads
	// Defence: a feeler stays only if it claims more.
	ahead := behind && m.Weight > f.tip.weight
	anotherSupplier := (f.fewSuppliersLeft(now) || c.dial.appointed) && m.Weight >= f.tip.weight
	// Defence: a node that has no proof always gives a bootstrap a trial.
	if !ahead && !anotherSupplier && !(f.unproved() && c.dial.configured) {
		return f.unproved() && f.table.held(wire.ForFeeler) < f.slots.feelers
	}
	if f.table.held(wire.ForFeeler) < f.slots.feelers {
		return true
	}
	loser := f.givesWay(c)
	// Defence: a listener whose trial is cut short keeps its seniority.
	if loser.dial.hasOnlyTicket() && !loser.hasServed() {
		f.dialer.postpone(now, loser.dial)
	}
	if loser == c {
		return false
	}
	f.table.drop(loser, wire.ByeDone)
	return true
}

// onSeniority reports that a peer is on trial by appointment, and that nothing else speaks for it yet.
func onSeniority(c *conn) bool {
	return c.holds(wire.ForFeeler) && c.dial.hasOnlyTicket() && !c.hasServed()
}

// seniorTrials is how many of the trials go to the oldest appointments, if those want them.
func (f *feelers) seniorTrials() int { return (f.slots.feelers + 1) / 2 }

// givesWay chooses who goes without, when all trials are taken and a newcomer wants one.
func (f *feelers) givesWay(newcomer *conn) *conn {
	appointed := f.table.that(onSeniority)
	if newcomer.dial.hasOnlyTicket() {
		appointed = append(appointed, newcomer)
	}
	if len(appointed) > f.seniorTrials() {
		return slices.MaxFunc(appointed, func(a, b *conn) int { return cmp.Compare(a.dial.ticket.number, b.dial.ticket.number) })
	}
	holders := f.table.holders(wire.ForFeeler)
	least := slices.MinFunc(holders, func(a, b *conn) int { return a.dial.credence() - b.dial.credence() }).dial.credence()
	// Defence: liars that answer together do not end a bootstrap's trial.
	holders = slices.DeleteFunc(slices.Clone(holders), func(c *conn) bool { return c.dial.credence() > least })
	// Defence: liars that answer together do not end the trials of the oldest appointments.
	if others := slices.DeleteFunc(slices.Clone(holders), onSeniority); len(others) > 0 {
		holders = others
	}
	return f.judge.worst(holders)
}

// adopt gives a trial to a peer that claims to be ahead, and for which there is no
// slot of the kind that it was dialled for. If it were closed, its next turn would
// come only after every other address has had one.
func (f *feelers) adopt(now time.Time, c *conn, m *wire.Hello) bool {
	if c.Punched || !(f.unsupplied(now) || f.unproved()) || !f.claim(now, c, m) {
		return false
	}
	f.table.reassign(c, wire.ForFeeler)
	return true
}

// endTrials promotes the feelers that have delivered to near slots, and drops the rest.
func (f *feelers) endTrials(now time.Time) {
	trial := min(max(f.tip.staleFor(now)/4, minTrial), starvedTimeout)
	if f.judge.suppliers(now) > 0 {
		trial = minTrial // another slow peer is not what is missing
	}
	if f.unproved() {
		trial = max(trial, f.proofs.answerTime)
	}
	for _, c := range f.table.holders(wire.ForFeeler) {
		// A first block over a new, long connection takes longer than a trial.
		age, arrived := now.Sub(c.since), f.env.Arrived(c.Peer, wire.Bulk)
		// Defence: a feeler is not dropped in the middle of its first block.
		sending := !c.hasServed() && arrived > 0 && age < starvedTimeout
		if sending || age < trial+4*c.RTT {
			continue
		}
		if c.hasServed() && f.near.promote(c, f.searching) {
			// What it knows is worth more than all that the node has heard so far.
			f.discovery.ask(c)
			f.near.askForHints(now, c)
			// Defence: a feeler stays while it is the way to the signer.
		} else if !c.Proves {
			f.table.drop(c, wire.ByeDone)
		}
	}
}

// left remembers a peer that leaves after delivering.
func (f *feelers) left(c *conn) {
	a, dialable := f.cfg.addressOf(c)
	switch {
	case c.record.Streak() > 0:
		f.former.remove(c.ID)
	// Defence: a starved node goes back to its former suppliers.
	case c.hasServed() && dialable:
		f.former.add(a, f.ticked)
	}
}

func (f *feelers) tryFormerSuppliers(now time.Time) {
	if !f.unsupplied(now) {
		return
	}
	// When the chain halts every node does this, so it slows as the other feelers do.
	gap := max(formerSupplierGap, maxFormerSuppliers*f.gap(now)/2)
	for _, a := range f.former.due(now, gap) {
		f.dialer.start(now, &dial{to: a, purpose: wire.ForFeeler})
	}
}
