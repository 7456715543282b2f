package peerset

import (
	"net/netip"
	"time"

	"github.com/tessel-network/tessel/internal/peers/addrbook"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

const (
	// askEvery keeps a full book fresh, for about 3 KB each time.
	askEvery = time.Minute
	// A node whose slots are not full asks oftener, but leaves seven eighths of its upkeep to dials.
	askBytes = 8 * 3000
	// launch is how long after its start a node shares addresses in turn.
	launch = time.Minute
)

// discovery exchanges samples of the address book with peers.
type discovery struct {
	*base
	table *table
	judge *judge

	askAt time.Time
}

// exchangeState is the exchange of addresses with one peer.
type exchangeState struct {
	asked   bool // and not yet answered
	answers tokenbucket.Bucket
}

func (d *discovery) tick(now time.Time) {
	if now.Before(d.askAt) {
		return
	}
	// Inbound peers chose this node, so they are asked only if the book cannot fill the slots.
	sources, wait := d.table.holders(wire.ForRandom), askEvery
	if len(sources) < d.slots.random {
		sources = d.table.peers
		wait = min(max(now.Sub(d.started)/8, time.Second, d.env.Link().UpkeepTime(askBytes)), askEvery)
	}
	if len(sources) > 0 {
		d.ask(d.pick(sources))
		d.askAt = now.Add(d.jitter(wait))
	}
}

func (d *discovery) ask(c *conn) {
	c.exchange.asked = true
	d.env.Send(c.Peer, &wire.GetAddresses{})
}

// onGetAddresses takes its answer from hintsFor if the request is for near nodes.
func (d *discovery) onGetAddresses(now time.Time, c *conn, m *wire.GetAddresses, hintsFor func(*conn) []wire.Address) {
	// Defence: requests for addresses are rate-limited.
	if c.phase == awaitHello || !c.exchange.answers.Allow(now, answerLimit) {
		return
	}
	answer := &wire.Addresses{Near: m.Near}
	if m.Near {
		answer.List = hintsFor(c)
	} else {
		answer.List = d.sampleFor(now, c)
	}
	d.env.Send(c.Peer, answer)
}

func (d *discovery) sampleFor(now time.Time, asker *conn) []wire.Address {
	ip, inTurn := asker.Remote.Addr(), now.Sub(d.started) < launch
	return d.book.Share(wire.MaxAddresses, ip, inTurn, func(a wire.Address) bool {
		return a.ID != asker.ID && !d.judge.banned(now, a.ID) && addrbook.Plausible(a, asker.Origin())
	})
}

// learn takes the answer to ask.
func (d *discovery) learn(c *conn, list []wire.Address) {
	c.exchange.asked = false
	from := c.Remote.Addr()
	lineage := d.lineageOfAnswer(c)
	// In a large network a bootstrap must not be drawn more than any other node.
	if c.dialled() && c.dial.configured && c.port != 0 && len(list) < wire.MaxAddresses {
		d.book.Heard(c.dial.to, from, lineage)
	}
	for _, a := range list {
		if d.cfg.allowed(a) && addrbook.Plausible(a, c.Origin()) {
			d.book.Heard(a, from, lineage)
		}
	}
}

func (d *discovery) lineageOfAnswer(c *conn) addrbook.Lineage {
	switch {
	case !c.dialled() || !c.dial.configured:
		return d.book.LineageOf(wire.Address{ID: c.ID, At: netip.AddrPortFrom(c.Remote.Addr(), c.port)}).Onward()
	case c.dial.name != "":
		return d.book.LineageFromName(c.dial.name)
	}
	return d.book.LineageFrom(c.dial.to)
}
