package peerset

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/peers/reputation"
	"github.com/tessel-network/tessel/wire"
)

// handshake takes a connection from the transport to its slot, or closes it. The
// dialler sends a Hello, the listener answers with its own, and the dialler stays by
// answering that with a Pong. No slot changes hands before the Pong.
type handshake struct {
	*base
	table     *table
	judge     *judge
	dialer    *dialer
	reach     *reachability
	inbound   *inboundSlots
	keepalive *keepalive
	rules     *rulesExchange
}

// begin takes a new connection, of either direction.
func (h *handshake) begin(now time.Time, c *conn) {
	if why, refused := h.refuses(now, c); refused {
		h.counters.Refusals++
		h.table.drop(c, why)
	} else if !c.Outbound {
		h.bound(c)
	}
}

// refuses says why a connection is closed before any hello.
func (h *handshake) refuses(now time.Time, c *conn) (wire.Farewell, bool) {
	switch {
	case !h.running:
		return wire.ByeStopping, true
	// Defence: a banned identity is refused.
	case h.judge.banned(now, c.ID):
		return wire.ByeBanned, true
	case h.pins.has(c.ID):
		return 0, false
	// Defence: a hidden node admits only its pins.
	case h.cfg.Hidden || c.ID == h.cfg.Self:
		return wire.ByePrivate, true
	}
	return wire.ByeBanned, !c.Outbound && h.judge.shunned(now, c.ID, c.Remote.Addr())
}

// bound makes room for an inbound handshake at the cost of its own host's oldest, or
// else of the oldest of all.
func (h *handshake) bound(newcomer *conn) {
	var oldest, oldestOfHost *conn
	host, sameHost := reputation.Host(newcomer.Remote.Addr()), 0
	for _, c := range slices.Backward(h.table.opening) {
		if c.Outbound {
			continue
		}
		oldest = c
		if c.Group == newcomer.Group && reputation.Host(c.Remote.Addr()) == host {
			oldestOfHost = c
			sameHost++
		}
	}
	// Defence: one host's unfinished hellos are bounded.
	if sameHost > maxOpeningPerHost {
		h.table.drop(oldestOfHost, wire.ByeFull)
		// Defence: unfinished hellos are bounded.
	} else if len(h.table.opening) > maxOpening {
		h.table.drop(oldest, wire.ByeFull)
	}
}

func (h *handshake) expire(now time.Time) {
	timeout := helloTimeout
	if h.tip.stale(now) {
		timeout = starvedTimeout
	}
	for len(h.table.opening) > 0 && now.Sub(h.table.opening[0].since) > timeout {
		h.table.drop(h.table.opening[0], wire.ByeSilent)
	}
}

func (h *handshake) sendHello(now time.Time, c *conn, purpose wire.Purpose, echo uint64) {
	c.rules.greeted, c.OtherKeys = true, c.OtherKeys || h.helloKeys() != h.cfg.Keys
	h.env.Send(c.Peer, &wire.Hello{
		Network:    h.cfg.Network,
		Keys:       h.helloKeys(),
		Rules:      h.cfg.Record.ID(),
		Nonce:      h.keepalive.newNonce(now, c),
		Echo:       echo,
		Purpose:    purpose,
		ListenPort: h.reach.port(),
		ListenIP:   h.cfg.Advertise.Addr(),
		Observed:   c.Remote,
		TimeMs:     uint64(now.UnixMilli()),
		Weight:     h.tip.weight,
		Height:     h.tip.height,
		HeadTimeMs: uint64(max(h.tip.signed.UnixMilli(), 0)),
		Version:    []byte(h.cfg.Version[:min(len(h.cfg.Version), wire.MaxVersionBytes)]),
		Starved:    c.dialled() && h.dialer.starved(now, c.dial),
	})
}

func (h *handshake) sendPong(c *conn, echo uint64) {
	h.env.Send(c.Peer, &wire.Pong{Echo: echo, ListenPort: h.reach.port()})
}

// onHello reports whether m has answered a dial. The Set then decides whether to stay.
func (h *handshake) onHello(now time.Time, c *conn, m *wire.Hello) (answered bool) {
	if c.phase != awaitHello {
		return false
	}
	c.OtherKeys = c.OtherKeys || (m.Keys != h.cfg.Keys && m.Keys != chain.Hash{})
	c.version = wire.Printable(m.Version)
	c.EarlierKeys = slices.Contains(h.cfg.EarlierKeys, m.Keys)
	if !c.OtherKeys {
		h.judge.suspects.Clear(c.ID)
	}
	switch {
	case m.Network != h.cfg.Network:
		h.otherNetwork(c)
		h.table.drop(c, wire.ByeOtherNetwork)
	case !c.dialled():
		h.answer(now, c, m)
	case h.keepalive.echoed(now, c, m.Echo):
		h.dialer.succeed(c.dial)
		c.phase, c.port, answered = visiting, m.ListenPort, true
	}
	if c.phase != awaitHello {
		h.rules.onHello(now, c, m)
	}
	// A hidden node speaks only with pins, which may have its address from before it was hidden.
	if m.ListenPort == 0 && (m.Purpose == wire.ForPin || (c.dialled() && c.dial.configured)) {
		h.book.Forget(c.ID)
	}
	return answered
}

// stay takes an outbound connection into the slot that it has claimed.
func (h *handshake) stay(now time.Time, c *conn, m *wire.Hello) {
	h.sendPong(c, m.Nonce)
	h.join(now, c)
}

// answer replies to a dialler, which takes no slot until it stays.
func (h *handshake) answer(now time.Time, c *conn, m *wire.Hello) {
	c.purpose, c.port, c.clock = m.Purpose, m.ListenPort, readClock(now, c, m)
	c.starved, c.apart = m.Starved, m.Weight != h.tip.weight
	c.elsewhere = m.ListenIP.IsValid() && m.ListenIP != c.Remote.Addr()
	c.Masked = h.masked(c, m)
	h.reach.onInbound(c, m)
	if c.purpose != wire.ForVisit && !h.admit(now, c) {
		return
	}
	c.phase = awaitPong
	h.sendHello(now, c, c.purpose, m.Nonce)
}

// masked reports that a dialler at a private address has dialled a public one. It may lie about
// that, so at a node with a public address it is enough that others have come from the same.
func (h *handshake) masked(c *conn, m *wire.Hello) bool {
	from := c.Remote.Addr()
	public := func(at netip.AddrPort) bool { return at.Addr().IsGlobalUnicast() && !at.Addr().IsPrivate() }
	shares := func(other *conn) bool { return !other.Outbound && other.Remote.Addr() == from }
	return from.IsPrivate() && !c.Punched && (public(m.Observed) || (public(h.cfg.Advertise) && h.table.count(shares) > 0))
}

// admit decides whether an inbound connection may have a slot, and closes it if not.
func (h *handshake) admit(now time.Time, c *conn) bool {
	if h.inbound.refuses(now, c) {
		h.counters.Refusals++
		h.inbound.dismiss(now, c)
		return false
	}
	// Defence: a guest whose booking has lapsed displaces nobody.
	c.mayDisplace = h.inbound.full(c) && !h.inbound.expects(now, c)
	return true
}

func (h *handshake) onPong(now time.Time, c *conn, m *wire.Pong) {
	if c.phase == awaitHello || !h.keepalive.echoed(now, c, m.Echo) {
		return
	}
	c.port = m.ListenPort
	if c.phase != awaitPong {
		return
	}
	// A visitor has not been judged, and the slot that another was promised may have gone.
	// Defence: an inbound peer is judged when it takes a slot.
	if !c.mayDisplace && h.inbound.full(c) && !h.admit(now, c) {
		return
	}
	h.join(now, c)
}

func (h *handshake) join(now time.Time, c *conn) {
	h.inbound.makeRoom(now, c)
	h.keepalive.joining(now, c)
	h.table.join(now, c)
}

func (h *handshake) onGoodbye(c *conn, m *wire.Goodbye) {
	h.table.trace("closed by the peer", c, m.Reason)
	if c.dialled() && m.Reason == wire.ByeOtherNetwork {
		h.otherNetwork(c)
	}
	if c.dialled() && c.phase == awaitHello {
		h.dialer.fail(c.dial, "refused: "+m.Reason.String())
		// Defence: being full does not count against an address.
		if m.Reason == wire.ByeFull {
			// Only honest nodes are ever full, so this must not count against its address.
			h.dialer.succeed(c.dial)
		}
	}
	h.table.hangUp(c)
}

func (h *handshake) otherNetwork(c *conn) {
	h.counters.OtherNetwork++
	if c.dialled() {
		h.log("a node that was dialled has a different genesis", "address", c.Remote)
		h.dialer.fail(c.dial, wire.ByeOtherNetwork.String())
	}
}
