package peerset

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

const (
	// maxReservations has room for every node of a network of the size that Tessel is made for.
	maxReservations = 4096
	// The oldest seniorReservations need no luck to stay in a full list.
	seniorReservations = maxReservations / 4
	// maxReservationWait is longer than the longest queue of a node with InboundSlots.
	maxReservationWait = 2 * time.Hour
	// leastSecondWait follows a broken reservation. It still keeps any that is due at once.
	leastSecondWait = bookingGrace / 2
	// A node that dials over punctual after the time may have lost the seat by its own fault.
	punctual = bookingGrace / 2
)

// These also bound the dials in progress. If none is answered, there are about 400.
var (
	reservationLimit = tokenbucket.Limit{Rate: dialsPerSecond / 3, Burst: dialBurst / 4}
	seniorLimit      = reservationLimit.Scale(0.5)
)

// reservations are the times at which full listeners have told this node to come back; see guestQueue.
// There is at most one for each id. A liar gains one more dial for each that it has had.
//
// Liars can name an honest listener's time, and more of them than the node can dial. Those that are due are
// then drawn by lot. The backstop is seniority: the oldest have dials and trials of their own, and a listener keeps
// its ticket until the node has come on time, and has not cut its trial short. So whenever
// an honest listener is missed, some of those ahead of it are gone, and no other can get ahead of it.
type reservations struct {
	list       []reservation // the oldest ticket first
	rate       tokenbucket.Bucket
	seniorRate tokenbucket.Bucket
	tickets    uint64 // issued so far
}

// ticket is a listener's standing among the reservations. No peer can see or choose it.
type ticket struct {
	number uint64 // the lower is the senior
	lot    uint64 // the higher stays in a full list
}

// reservation is a dial that is to be made at a time.
type reservation struct {
	dial
	at time.Time
}

// credence is higher for a listener that is less likely to be a liar. One that
// has only named a time has none, since that costs nothing.
func (d *dial) credence() int {
	switch {
	case d.configured:
		return 2
	// Defence: liars that have delivered nothing do not keep a node from its main supplier.
	case d.supplier:
		return 1
	}
	return 0
}

// hasOnlyTicket reports that the dial keeps a reservation with a stranger.
func (d *dial) hasOnlyTicket() bool { return d.reserved && d.credence() == 0 }

// starved reports whether a dial asks for a guest's seat.
func (dl *dialer) starved(now time.Time, d *dial) bool {
	switch {
	// Defence: a node queues for the holder of its history.
	case d.purpose == wire.ForHistory:
		return true
	// Defence: a node whose head has grown old gently queues too.
	case d.purpose == wire.ForFeeler && dl.tip.old(now):
		return true
	// Defence: a node that has no proof queues too.
	case dl.unproved():
		return true
	}
	return dl.tip.stale(now) || d.reserved || d.routine || d.leads
}

func (as *reservations) find(id wire.PeerID) int {
	for i := range as.list { // which copies no reservation, as IndexFunc would
		if as.list[i].to.ID == id {
			return i
		}
	}
	return -1
}

// elsewhere reports that the node is expected by this id at another address.
func (as *reservations) elsewhere(to wire.Address) bool {
	i := as.find(to.ID)
	return i >= 0 && as.list[i].to != to
}

// crowdedOut takes the goodbye of a listener that has no room.
func (dl *dialer) crowdedOut(now time.Time, c *conn, m *wire.Goodbye) {
	supplier := c.phase == joined && dl.judge.mainSupplier(c)
	// Defence: a listener that the node has missed keeps its seniority.
	missed := c.dial.reserved && c.dial.late && c.phase != joined
	broken := c.dial.reserved && !c.hasServed() && !missed
	switch {
	case c.Punched || dl.pins.has(c.ID) || (m.RetryMs == 0 && !supplier):
		return
	// Defence: a listener that breaks a reservation is not given another.
	case broken && !c.dial.configured:
		return
	}
	wait := min(time.Duration(m.RetryMs)*time.Millisecond, maxReservationWait)
	// Defence: a bootstrap cannot have itself dialled at every tick.
	if broken {
		wait = max(wait, leastSecondWait)
	}
	a := reservation{dial{to: c.dial.to, purpose: wire.ForFeeler, configured: c.dial.configured, supplier: supplier}, now.Add(wait)}
	if missed {
		a.ticket, a.supplier = c.dial.ticket, c.dial.supplier
	}
	// A routine visit goes on until the node has come back, and found that the two heads are no longer far apart.
	a.routine = c.dial.routine && (!c.dial.reserved || c.phase != joined || c.holds(wire.ForRandom))
	a.leads = c.dial.leads && !c.dial.reserved
	if c.holds(wire.ForHistory) && (c.phase != joined || dl.judge.servedLately(now, c)) {
		a.purpose = wire.ForHistory
	}
	dl.reserve(now, a)
}

// postpone keeps the ticket of a listener whose trial has had to give way. It is dialled again when that is the oldest.
func (dl *dialer) postpone(now time.Time, d *dial) {
	dl.reserve(now, reservation{dial{to: d.to, purpose: wire.ForFeeler, ticket: d.ticket}, now.Add(-2 * bookingGrace)})
}

// reserve notes a reservation, and gives it a ticket if it has none.
func (dl *dialer) reserve(now time.Time, a reservation) {
	as := &dl.reservations
	i := as.find(a.to.ID)
	if i >= 0 {
		a.renew(now, as.list[i])
	}
	if a.ticket.number == 0 {
		as.tickets++
		a.ticket = ticket{as.tickets, dl.env.Rand().Uint64()}
	}
	if i >= 0 {
		as.list = slices.Delete(as.list, i, i+1)
	}
	i = sort.Search(len(as.list), func(i int) bool { return as.list[i].ticket.number > a.ticket.number })
	as.list = slices.Insert(as.list, i, a)
	if len(as.list) > maxReservations {
		as.dropWeakest()
	}
}

// renew takes over from an earlier reservation with the same listener.
func (a *reservation) renew(now time.Time, old reservation) {
	a.configured, a.routine = a.configured || old.configured, a.routine || old.routine
	a.supplier, a.leads = a.supplier || old.supplier, a.leads || old.leads
	if old.purpose == wire.ForHistory {
		a.purpose = wire.ForHistory
	}
	// One that puts the time off begins anew, or liars could keep the best lots for good.
	switch {
	case now.Sub(old.at) > punctual:
		a.ticket = old.ticket
	case a.at.Sub(old.at) < tickEvery:
		a.ticket = old.ticket
		if old.at.Before(a.at) {
			a.at = old.at
		}
	}
}

// dropWeakest spares the oldest. Each of the others has one lot for as long as
// it waits. If each newcomer had a draw against it, none with a long wait would last.
func (as *reservations) dropWeakest() {
	weakest := seniorReservations
	for i := weakest + 1; i < len(as.list); i++ {
		a, b := &as.list[i], &as.list[weakest]
		// Defence: liars' reservations do not push out a bootstrap's.
		if cmp.Or(a.credence()-b.credence(), cmp.Compare(a.ticket.lot, b.ticket.lot)) < 0 {
			weakest = i
		}
	}
	as.list = slices.Delete(as.list, weakest, weakest+1)
}

// keepReservations dials the listeners whose time has come, if the node still needs them.
func (dl *dialer) keepReservations(now time.Time) {
	as := &dl.reservations
	inNeed := dl.tip.stale(now) || dl.tip.old(now) || dl.unproved()
	wanted := func(a reservation) bool {
		return inNeed || a.supplier || a.routine || a.leads || a.purpose == wire.ForHistory
	}
	lapsed := func(a reservation) bool { return now.Sub(a.at) > bookingGrace }
	// Another dial may lead to a trial that is cut short, so it does not use up the ticket.
	pending := func(a reservation) bool {
		c := dl.table.byID[a.to.ID]
		return dl.dialTo(a.to.ID) != nil || (c != nil && c.holds(wire.ForFeeler))
	}
	as.list = slices.DeleteFunc(as.list, func(a reservation) bool {
		return !now.Before(a.at) && ((dl.table.connected(a.to.ID) && !pending(a)) || (lapsed(a) && !wanted(a)))
	})
	due := slices.DeleteFunc(slices.Clone(as.list), func(a reservation) bool { return now.Before(a.at) || !wanted(a) })
	// keep dials in the order of due, while a bucket lasts. It gives up on a lapsed one that cannot be dialled.
	keep := func(rate *tokenbucket.Bucket, limit tokenbucket.Limit) {
		due = slices.DeleteFunc(due, func(a reservation) bool {
			if !a.configured && rate.Available(tokenbucket.At(now), limit) < 1 {
				return false
			}
			d := a.dial
			d.reserved, d.late = true, now.Sub(a.at) > punctual
			started := dl.start(now, &d)
			if started && !a.configured {
				rate.Spend(1)
			}
			if started || (lapsed(a) && !pending(a)) {
				as.remove(a.to.ID)
			}
			return started
		})
	}

	// Defence: the oldest reservations have dials of their own.
	keep(&as.seniorRate, seniorLimit)

	due = slices.DeleteFunc(due, lapsed)
	// Defence: liars that name the same time as a friend have no better chance than it.
	if float64(len(due)) > as.rate.Available(tokenbucket.At(now), reservationLimit) {
		dl.env.Rand().Shuffle(len(due), func(i, j int) { due[i], due[j] = due[j], due[i] })
		slices.SortStableFunc(due, func(a, b reservation) int { return b.credence() - a.credence() })
	}
	keep(&as.rate, reservationLimit)
}

func (as *reservations) remove(id wire.PeerID) {
	if i := as.find(id); i >= 0 {
		as.list = slices.Delete(as.list, i, i+1)
	}
}
