package simnet

import (
	"math/bits"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/governor"
	"github.com/tessel-network/tessel/wire"
)

const (
	// datagramAckBytes is a train's share of the polls and reports.
	datagramAckBytes = 8
	// Datagrams travel in trains of a small part of the window, to spare events.
	datagramTrains = 32
)

// detour is the datagrams in which a node sends more of its bulk lane than Reno
// allows. The governor is the node's own; the polls are only a delay here.
type detour struct {
	governor *governor.Governor
	conn     *conn
	flight   []flight // their packet numbers are negative
	trains   int64
	wakeAt   time.Duration
}

func (c *conn) path() governor.Path {
	return governor.Path{RTT: c.rtt.smoothed, LeastRTT: c.rtt.least, Lost: c.lostBytes, Fair: c.reno.window}
}

// watchBulk opens a detour when a node would, and lets it send.
func (c *conn) watchBulk() {
	now := c.host.now
	if c.detour != nil {
		c.detour.pump()
		return
	}
	if c.heldAt != never {
		c.held += now - c.heldAt
	}
	if c.heldAt = never; c.waiting&(1<<wire.Bulk) == 0 || c.peer.TCP {
		return
	}
	// Proposing it takes a round trip, and the writer then ends what it has begun.
	if c.heldAt = now; c.held >= c.path().Spell()+2*c.rtt.smoothed {
		if c.held = 0; c.path().Spare() {
			c.detour = &detour{governor: governor.New(Epoch.Add(now), c.path()), conn: c, wakeAt: never}
			c.process.detours = true
		}
	}
}

func (d *detour) pump() {
	c := d.conn
	h, now := c.host, Epoch.Add(c.host.now)
	// A loss is reported to the first poll that leaves an eighth of a round trip
	// after it, and there are four of those in each.
	patience := c.rtt.smoothed * 3 / 2
	for len(d.flight) > 0 && (d.flight[0].open == 0 || d.flight[0].at+patience <= h.now && d.flight[0].at < c.heard) {
		for f := &d.flight[0]; f.open != 0; f.open &= f.open - 1 {
			lost := f.slice(bits.TrailingZeros64(f.open), 1)
			c.lostBytes += uint64(lost.size)
			c.queueResend(lost)
		}
		d.flight = d.flight[1:]
	}
	wake := never
	if len(d.flight) > 0 {
		wake = max(d.flight[0].at+patience, h.now+c.rtt.smoothed/4)
	}
	for next, ok := d.pending(); ok; next, ok = d.pending() {
		d.governor.Observe(now, c.path())
		allowed, wait := d.governor.Allowance(now, &c.process.way)
		if allowed == 0 {
			wake = min(wake, h.now+wait)
			break
		}
		d.launch(c.take(next, min(max(allowed/packetBytes, d.governor.Window()/datagramTrains/packetBytes, 1), maxTrain)))
	}
	if wake < d.wakeAt {
		d.wakeAt = wake
		h.schedule(wake, d)
	}
}

func (d *detour) pending() (span, bool) {
	c := d.conn
	if len(c.resend) > 0 {
		return c.resend[0], c.resend[0].lane == wire.Bulk
	}
	l := &c.out[wire.Bulk]
	return span{l.sent, int32(l.queued), wire.Bulk}, l.queued > 0
}

func (d *detour) fire(h *Host) {
	if d.wakeAt <= h.now {
		d.wakeAt = never
		d.conn.pump()
	}
}

func (d *detour) launch(s span) {
	c := d.conn
	d.trains++
	t := c.newTrain(data)
	t.span, t.first, t.mask = s, -d.trains, lowBits(s.packets())
	d.flight = append(d.flight, flight{s, t.first, t.mask, c.host.now})
	d.governor.Spend(int(s.size))
	c.transmit(t, s.weigh(t.mask))
}

func (d *detour) acknowledged(t *train) {
	if i := slices.IndexFunc(d.flight, func(f flight) bool { return f.first == t.first }); i >= 0 {
		d.flight[i].open &^= t.mask
	}
}
