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
	// maxAppointments has room for every node of a network of the size that Tessel is made for.
	maxAppointments = 4096
	// The oldest seniorAppointments need no luck to stay in a full list.
	seniorAppointments = maxAppointments / 4
	// maxAppointmentWait is longer than the longest queue of a node with InboundSlots.
	maxAppointmentWait = 2 * time.Hour
	// leastSecondWait follows a broken appointment. It still keeps any that is due at once.
	leastSecondWait = bookingGrace / 2
	// A node that dials over punctual after the time may have lost the seat by its own fault.
	punctual = bookingGrace / 2
)

// These also bound the dials in progress. If none is answered, there are about 400.
var (
	appointmentLimit = tokenbucket.Limit{Rate: dialsPerSecond / 3, Burst: dialBurst / 4}
	seniorLimit      = appointmentLimit.Scale(0.5)
)

// appointments are the times at which full listeners have told this node to come back; see guestQueue.
// There is at most one for each id. A liar gains one more dial for each that it has had.
//
// Liars can name an honest listener's time, and more of them than the node can dial. Those that are due are
// then drawn by lot. The backstop is seniority: the oldest have dials and trials of their own, and a listener keeps
// its ticket until the node has come on time, and has not cut its trial short. So whenever
// an honest listener is missed, some of those ahead of it are gone, and no other can get ahead of it.
type appointments struct {
	list       []appointment // the oldest ticket first
	rate       tokenbucket.Bucket
	seniorRate tokenbucket.Bucket
	tickets    uint64 // issued so far
}

// ticket is a listener's standing among the appointments. No peer can see or choose it.
type ticket struct {
	number uint64 // the lower is the senior
	lot    uint64 // the higher stays in a full list
}

type appointment struct {
	wire.Address
	ticket     ticket
	at         time.Time
	configured bool // see dial
	patrols    bool // likewise
	supplier   bool // likewise
	history    bool // it holds what the download has asked for
	needed     bool // the node goes back though its tip is fresh
}

// credence is higher for a listener that is less likely to be a liar. One that
// has only named a time has none, since that costs nothing.
func credence(configured, supplier bool) int {
	switch {
	case configured:
		return 2
	// Defence: liars that have delivered nothing do not keep a node from its main supplier.
	case supplier:
		return 1
	}
	return 0
}

func (a *appointment) credence() int { return credence(a.configured, a.supplier) }
func (d *dial) credence() int        { return credence(d.configured, d.supplier) }

// hasOnlyTicket reports that the dial keeps an appointment with a stranger.
func (d *dial) hasOnlyTicket() bool { return d.appointed && d.credence() == 0 }

func (a *appointment) dial(now time.Time) *dial {
	d := &dial{to: a.Address, purpose: wire.ForFeeler, appointed: true, configured: a.configured, patrols: a.patrols, supplier: a.supplier}
	d.ticket, d.late = a.ticket, now.Sub(a.at) > punctual
	if a.history {
		d.purpose = wire.ForHistory
	}
	return d
}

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
	return dl.tip.stale(now) || d.appointed || d.patrols || d.leads
}

func (as *appointments) find(id wire.PeerID) int {
	for i := range as.list { // which copies no appointment, as IndexFunc would
		if as.list[i].ID == id {
			return i
		}
	}
	return -1
}

// elsewhere reports that the node is expected by this id at another address.
func (as *appointments) elsewhere(to wire.Address) bool {
	i := as.find(to.ID)
	return i >= 0 && as.list[i].Address != to
}

// crowdedOut takes the goodbye of a listener that has no room.
func (dl *dialer) crowdedOut(now time.Time, c *conn, m *wire.Goodbye) {
	supplier := c.phase == joined && dl.judge.mainSupplier(c)
	// Defence: a listener that the node has missed keeps its seniority.
	missed := c.dial.appointed && c.dial.late && c.phase != joined
	broken := c.dial.appointed && !c.hasServed() && !missed
	switch {
	case c.Punched || dl.pins.has(c.ID) || (m.RetryMs == 0 && !supplier):
		return
	// Defence: a listener that breaks an appointment is not given another.
	case broken && !c.dial.configured:
		return
	}
	wait := min(time.Duration(m.RetryMs)*time.Millisecond, maxAppointmentWait)
	// Defence: a bootstrap cannot have itself dialled at every tick.
	if broken {
		wait = max(wait, leastSecondWait)
	}
	a := appointment{Address: c.dial.to, at: now.Add(wait), configured: c.dial.configured, supplier: supplier}
	if missed {
		a.ticket, a.supplier = c.dial.ticket, c.dial.supplier
	}
	// A patrol goes on until the node has come back, and found that the two heads are no longer far apart.
	a.patrols = c.dial.patrols && (!c.dial.appointed || c.phase != joined || c.holds(wire.ForRandom))
	a.history = c.holds(wire.ForHistory) && (c.phase != joined || dl.judge.servedLately(now, c))
	a.needed = a.supplier || a.patrols || a.history || c.dial.leads
	dl.appoint(now, a)
}

// postpone keeps the ticket of a listener whose trial has had to give way. It is dialled again when that is the oldest.
func (dl *dialer) postpone(now time.Time, d *dial) {
	dl.appoint(now, appointment{Address: d.to, ticket: d.ticket, at: now.Add(-2 * bookingGrace)})
}

// appoint notes an appointment, and gives it a ticket if it has none.
func (dl *dialer) appoint(now time.Time, a appointment) {
	as := &dl.appointments
	i := as.find(a.ID)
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
	if len(as.list) > maxAppointments {
		as.dropWeakest()
	}
}

// renew takes over from an earlier appointment with the same listener.
func (a *appointment) renew(now time.Time, old appointment) {
	a.configured, a.patrols = a.configured || old.configured, a.patrols || old.patrols
	a.history, a.needed = a.history || old.history, a.needed || old.needed
	a.supplier = a.supplier || old.supplier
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
func (as *appointments) dropWeakest() {
	weakest := seniorAppointments
	for i := weakest + 1; i < len(as.list); i++ {
		a, b := &as.list[i], &as.list[weakest]
		// Defence: liars' appointments do not push out a bootstrap's.
		if cmp.Or(a.credence()-b.credence(), cmp.Compare(a.ticket.lot, b.ticket.lot)) < 0 {
			weakest = i
		}
	}
	as.list = slices.Delete(as.list, weakest, weakest+1)
}

// keepAppointments dials the listeners whose time has come, if the node still needs them.
func (dl *dialer) keepAppointments(now time.Time) {
	as := &dl.appointments
	wanted := func(a appointment) bool { return a.needed || dl.tip.stale(now) || dl.tip.old(now) || dl.unproved() }
	lapsed := func(a appointment) bool { return now.Sub(a.at) > bookingGrace }
	// Another dial may lead to a trial that is cut short, so it does not use up the ticket.
	pending := func(a appointment) bool {
		c := dl.table.byID[a.ID]
		return dl.dialTo(a.ID) != nil || (c != nil && c.holds(wire.ForFeeler))
	}
	as.list = slices.DeleteFunc(as.list, func(a appointment) bool {
		return !now.Before(a.at) && ((dl.table.connected(a.ID) && !pending(a)) || (lapsed(a) && !wanted(a)))
	})
	due := slices.DeleteFunc(slices.Clone(as.list), func(a appointment) bool { return now.Before(a.at) || !wanted(a) })
	// keep dials in the order of due, while a bucket lasts. It gives up on a lapsed one that cannot be dialled.
	keep := func(rate *tokenbucket.Bucket, limit tokenbucket.Limit) {
		due = slices.DeleteFunc(due, func(a appointment) bool {
			if !a.configured && rate.Available(tokenbucket.At(now), limit) < 1 {
				return false
			}
			started := dl.start(now, a.dial(now))
			if started && !a.configured {
				rate.Spend(1)
			}
			if started || (lapsed(a) && !pending(a)) {
				as.remove(a.ID)
			}
			return started
		})
	}

	// Defence: the oldest appointments have dials of their own.
	keep(&as.seniorRate, seniorLimit)

	due = slices.DeleteFunc(due, lapsed)
	// Defence: liars that name the same time as a friend have no better chance than it.
	if float64(len(due)) > as.rate.Available(tokenbucket.At(now), appointmentLimit) {
		dl.env.Rand().Shuffle(len(due), func(i, j int) { due[i], due[j] = due[j], due[i] })
		slices.SortStableFunc(due, func(a, b appointment) int { return b.credence() - a.credence() })
	}
	keep(&as.rate, appointmentLimit)
}

func (as *appointments) remove(id wire.PeerID) {
	if i := as.find(id); i >= 0 {
		as.list = slices.Delete(as.list, i, i+1)
	}
}
