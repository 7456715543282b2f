package adversary

import (
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// The behaviours in this file are aimed at the relay's own rules. Each does what it
// can to keep a victim's trust while it does harm.

const (
	// sharedStripes are those that same-stripes withholds: too many for the rest to
	// rebuild a segment.
	sharedStripes = segment.Set(1<<(segment.Needed+8) - 1)
	// largeBytes is where withhold-large begins.
	largeBytes = 128 << 10
	// ambushEvery leaves revoke and stall blocks in which to earn trust again. They
	// strike at the heights that are multiples of it, and so all together.
	ambushEvery = 3
	// Stall offers to be late by stallBy, and lets that stand for stallFor.
	stallBy, stallFor = 4 * time.Second, 1500 * time.Millisecond
	// defaultBackdate is how much earlier than the truth backdate offers its stripes.
	defaultBackdate = time.Hour
)

// dealings are what has passed between the relays at the two ends of a connection.
type dealings struct {
	subscribes, grants, offers numbering

	offer     *wire.Offer // the latest that the honest core has made
	granted   segment.Set // the stripes that the core has granted
	taken     segment.Set // the stripes that are taken from the peer, or asked of it
	spare     int         // how many more it has offered
	subscribe uint32      // the serial of the victim's latest Subscribe
	ambushed  uint64      // the latest attempt that was ambushed
	revoked   bool        // the victim knows less than the core has granted
	tokens    []segment.ID
	tokenAt   time.Time // when it was last sent a block as a token
}

// numbering fits made-up messages in between the core's, so that a victim heeds both.
type numbering struct{ core, madeUp uint32 }

func (n *numbering) pass(serial uint32) uint32 {
	n.core = serial
	return n.core + n.madeUp
}

func (n *numbering) makeUp() uint32 {
	n.madeUp++
	return n.core + n.madeUp
}

// renumber returns a message of the core's with the serial that the peer must see.
func (d *dealings) renumber(m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Subscribe:
		sent := *m
		sent.Serial = d.subscribes.pass(m.Serial)
		return &sent
	case *wire.Grant:
		sent := *m
		sent.Serial, d.granted = d.grants.pass(m.Serial), m.Stripes
		return &sent
	case *wire.Offer:
		sent := *m
		sent.Serial, d.offer = d.offers.pass(m.Serial), m
		return &sent
	}
	return m
}

// restore returns a message of the peer's as the core must see it.
func (d *dealings) restore(m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Subscribe:
		d.subscribe = max(d.subscribe, m.Serial)
		d.granted &= m.Stripes
	case *wire.Grant:
		heard := *m
		heard.Subscribe -= min(m.Subscribe, d.subscribes.madeUp)
		return &heard
	}
	return m
}

// picksOn reports whether a behaviour that chooses its chunks withholds this one.
func (a *Adversary) picksOn(c *contact, chunk *segment.Chunk) bool {
	ambush := isAmbushed(chunk) && (a.does(scenario.Revoke) || a.does(scenario.Stall))
	switch {
	case a.does(scenario.SameStripes) && sharedStripes.Has(chunk.Stripe()):
		return true
	case a.does(scenario.WithholdLarge) && chunk.Bytes() >= largeBytes:
		return true
	case a.does(scenario.Token) || (ambush && a.does(scenario.Stall)):
		return !c.spendToken(chunk.ID)
	}
	return ambush
}

func isAmbushed(chunk *segment.Chunk) bool { return (chunk.Parent.Height+1)%ambushEvery == 0 }

// spendToken is true once for each segment.
func (d *dealings) spendToken(id segment.ID) bool { return remember(&d.tokens, id) }

// ambush strikes as soon as a block is known to be on its way, which is too late for
// a victim to find another parent.
func (a *Adversary) ambush(chunk *segment.Chunk) {
	if !isAmbushed(chunk) {
		return
	}
	for _, c := range a.joined {
		if !c.victim || c.granted == 0 || c.ambushed == chunk.Attempt {
			continue
		}
		c.ambushed = chunk.Attempt
		if a.does(scenario.Revoke) {
			c.revoked = true
			a.grant(c, 0)
		}
		if a.does(scenario.Stall) && c.offer != nil {
			late := *c.offer
			late.BaseMs += stallBy.Milliseconds()
			a.offer(c, late)
			a.env.After(stallFor, func() { a.offer(c, *c.offer) })
		}
	}
}

// regrant answers a victim that asks again for what was revoked behind the core's back.
func (a *Adversary) regrant(c *contact) {
	if c.revoked && c.granted != 0 {
		a.grant(c, c.granted)
	}
	c.revoked = false
}

func (a *Adversary) grant(c *contact, stripes segment.Set) {
	a.env.Send(c.Peer, &wire.Grant{Serial: c.grants.makeUp(), Subscribe: c.subscribe, Stripes: stripes})
}

func (a *Adversary) offer(c *contact, m wire.Offer) {
	m.Serial = c.offers.makeUp()
	a.env.Send(c.Peer, &m)
}

// starve asks the victims for a new block by hash, as if no chunk of it had come.
func (a *Adversary) starve(h *chain.Header) {
	want := []wire.Want{{Block: h.Ref(), Body: true, Diff: true}}
	for _, c := range a.joined {
		if c.victim {
			a.env.Send(c.Peer, &wire.GetPayloads{ID: madeUpRequest + h.Height, Wants: want, Insist: true})
		}
	}
}

// holdBack announces to a victim that has just joined the blocks that it may have
// missed, so that it waits for chunks that are no longer anywhere.
func (a *Adversary) holdBack(c *contact) {
	for _, h := range a.memory.headers {
		a.env.Send(c.Peer, &wire.Announce{Header: h})
	}
}

// feignQueue would have victims believe in a full link on their way out. Between blocks,
// those who ask for something are the only ones that report.
func (a *Adversary) feignQueue() {
	transport, ok := a.env.(interface{ FeignQueue(*machine.Peer, bool) })
	if !ok {
		return
	}
	for _, c := range a.joined {
		on := c.victim && a.does(scenario.FeignQueue)
		transport.FeignQueue(c.Peer, on)
		if on {
			a.env.Send(c.Peer, &wire.GetHeaders{ID: a.env.Rand().Uint64(), Tip: a.core.Stages.Head().Ref(), First: 1, Count: 1})
		}
	}
}
