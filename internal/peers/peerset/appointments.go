package peerset

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

const (
	// maxAppointments is what a node can collect in 40 s of dialling as fast as it may.
	maxAppointments = 1024
	// maxAppointmentWait is longer than the longest queue of a node with InboundSlots.
	maxAppointmentWait = 2 * time.Hour
)

// appointments are the times at which full listeners have told this node to come back; see guestQueue.
// There is at most one for each id. A liar gains one more dial for each that it has had.
type appointments struct{ list []appointment }

type appointment struct {
	wire.Address
	at         time.Time
	configured bool // see dial
	needed     bool // it was a main supplier, or far from the head, so the node goes back though its tip is not stale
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
	needed := supplier || c.dial.patrols || c.dial.leads
	switch {
	case c.Punched || dl.pins.has(c.ID) || (m.RetryMs == 0 && !supplier):
		return
	// Defence: a listener that breaks an appointment is not given another.
	case c.dial.appointed && !c.dial.configured && !c.hasServed():
		return
	}
	wait := min(time.Duration(m.RetryMs)*time.Millisecond, maxAppointmentWait)
	a, as := appointment{c.dial.to, now.Add(wait), c.dial.configured, needed}, &dl.appointments
	if i := as.find(a.ID); i >= 0 {
		a.configured, a.needed = a.configured || as.list[i].configured, a.needed || as.list[i].needed
		as.list[i] = a
		return
	}
	if len(as.list) < maxAppointments {
		as.list = append(as.list, a)
		return
	}
	// Defence: liars' appointments do not push out a bootstrap's.
	if i := dl.env.Rand().IntN(len(as.list)); a.configured || !as.list[i].configured {
		as.list[i] = a
	}
}

// keepAppointments dials the listeners whose time has come, if the node still needs them.
func (dl *dialer) keepAppointments(now time.Time) {
	dl.appointments.list = slices.DeleteFunc(dl.appointments.list, func(a appointment) bool {
		if now.Before(a.at) {
			return false
		}
		if now.Sub(a.at) > bookingGrace || dl.table.connected(a.ID) {
			return true
		}
		wanted := a.needed || dl.tip.stale(now)
		return wanted && dl.start(now, &dial{to: a.Address, purpose: wire.ForFeeler, appointed: true, configured: a.configured})
	})
}
