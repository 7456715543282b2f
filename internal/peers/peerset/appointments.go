package peerset

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

const (
	// maxAppointments is what a node can collect in 40 s of dialling as fast as it may.
	maxAppointments = 1024
	// maxAppointmentWait is longer than the longest queue of a node with InboundSlots.
	maxAppointmentWait = 2 * time.Hour
	// leastSecondWait follows a broken appointment. It still keeps any that is due at once.
	leastSecondWait = bookingGrace / 2
)

// appointmentLimit also bounds the dials in progress. If none is answered, there are about 300.
var appointmentLimit = tokenbucket.Limit{Rate: dialsPerSecond / 3, Burst: dialBurst / 4}

// appointments are the times at which full listeners have told this node to come back; see guestQueue.
// There is at most one for each id. A liar gains one more dial for each that it has had.
type appointments struct {
	list []appointment
	rate tokenbucket.Bucket
}

type appointment struct {
	wire.Address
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

func (a *appointment) dial() *dial {
	d := &dial{to: a.Address, purpose: wire.ForFeeler, appointed: true, configured: a.configured, patrols: a.patrols, supplier: a.supplier}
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
	}
	return dl.tip.stale(now) || d.appointed || d.patrols || d.leads
}

func (as *appointments) find(id wire.PeerID) int {
	return slices.IndexFunc(as.list, func(a appointment) bool { return a.ID == id })
}

// elsewhere reports that the node is expected by this id at another address.
func (as *appointments) elsewhere(to wire.Address) bool {
	i := as.find(to.ID)
	return i >= 0 && as.list[i].Address != to
}

// crowdedOut takes the goodbye of a listener that has no room.
func (dl *dialer) crowdedOut(now time.Time, c *conn, m *wire.Goodbye) {
	supplier := c.phase == joined && dl.judge.mainSupplier(c)
	broken := c.dial.appointed && !c.hasServed()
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
	a, as := appointment{Address: c.dial.to, at: now.Add(wait), configured: c.dial.configured, supplier: supplier}, &dl.appointments
	// A patrol goes on until the node has come back, and found that the two heads are no longer far apart.
	a.patrols = c.dial.patrols && (!c.dial.appointed || c.phase != joined || c.holds(wire.ForRandom))
	a.history = c.holds(wire.ForHistory) && (c.phase != joined || dl.judge.servedLately(now, c))
	a.needed = supplier || a.patrols || a.history || c.dial.leads
	if i := as.find(a.ID); i >= 0 {
		old := as.list[i]
		a.configured, a.patrols = a.configured || old.configured, a.patrols || old.patrols
		a.history, a.needed = a.history || old.history, a.needed || old.needed
		a.supplier = a.supplier || old.supplier
		as.list[i] = a
		return
	}
	if len(as.list) < maxAppointments {
		as.list = append(as.list, a)
		return
	}
	// Defence: liars' appointments do not push out a bootstrap's.
	if i := dl.env.Rand().IntN(len(as.list)); a.credence() >= as.list[i].credence() {
		as.list[i] = a
	}
}

// keepAppointments dials the listeners whose time has come, if the node still needs them.
func (dl *dialer) keepAppointments(now time.Time) {
	as, due := &dl.appointments, 0
	for _, a := range as.list {
		if !now.Before(a.at) {
			due++
		}
	}
	// Defence: liars that name the same time as a friend have no better chance than it.
	if float64(due) > as.rate.Available(tokenbucket.At(now), appointmentLimit) {
		dl.env.Rand().Shuffle(len(as.list), func(i, j int) { as.list[i], as.list[j] = as.list[j], as.list[i] })
		slices.SortStableFunc(as.list, func(a, b appointment) int { return b.credence() - a.credence() })
	}
	as.list = slices.DeleteFunc(as.list, func(a appointment) bool {
		if now.Before(a.at) {
			return false
		}
		if now.Sub(a.at) > bookingGrace || dl.table.connected(a.ID) {
			return true
		}
		wanted := a.needed || dl.tip.stale(now) || dl.tip.old(now)
		return wanted && dl.start(now, a.dial())
	})
}
