package peerset

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/wire"
)

func (s *Set) sendHello(now time.Time, c *conn, echo uint64) {
	purpose := c.purpose
	if purpose == wire.ForNear && c.dial != nil && (s.near.insist || c.dial.drawn) {
		purpose = wire.ForRandom
	}
	s.env.Send(c.Peer, &wire.Hello{
		Network:    s.cfg.Network,
		Keys:       s.cfg.Keys,
		Nonce:      s.newNonce(now, c),
		Echo:       echo,
		Purpose:    purpose,
		ListenPort: s.portFor(c),
		ListenIP:   s.cfg.Advertise.Addr(),
		Observed:   c.Remote,
		TimeMs:     uint64(now.UnixMilli()),
		Weight:     s.tip.weight,
		DialBack:   c.dial != nil && c.dial.dialBack,
	})
}

func (s *Set) onHello(now time.Time, c *conn, m *wire.Hello) {
	if c.phase != awaitHello {
		return
	}
	c.OtherKeys = m.Keys != s.cfg.Keys && m.Keys != chain.Hash{}
	switch {
	case m.Network != s.cfg.Network:
		s.otherNetwork(c)
		s.drop(c, wire.ByeOtherNetwork)
	case c.dial == nil:
		s.greetCaller(now, c, m)
	case m.Echo == c.nonce:
		s.greeted(now, c, m)
	}
}

// greetCaller answers a dialler. It takes no slot until the dialler stays.
func (s *Set) greetCaller(now time.Time, c *conn, m *wire.Hello) {
	c.purpose, c.port = m.Purpose, m.ListenPort
	s.reach.called = s.reach.called || !c.Punched
	s.noteListener(now, c, m)
	if c.purpose != wire.ForVisit && !s.admits(now, c) {
		return
	}
	c.phase = awaitPong
	s.sendHello(now, c, m.Nonce)
}

// admits decides whether a caller may have a slot, and closes it if not.
func (s *Set) admits(now time.Time, c *conn) bool {
	if s.turnsAway(now, c) {
		s.counters.Refusals++
		s.drop(c, wire.ByeFull)
		return false
	}
	c.mayDisplace = s.inboundFull()
	return true
}

// greeted decides whether to stay with a node that has answered a dial.
func (s *Set) greeted(now time.Time, c *conn, m *wire.Hello) {
	s.measured(now, c)
	s.dials = without(s.dials, c.dial)
	s.recordAnswer(c.dial)
	c.phase, c.port = visiting, m.ListenPort
	s.sighted(now, c, m)
	if s.claimSlot(now, c, m) || s.triesAsScout(now, c, m) {
		s.env.Send(c.Peer, &wire.Pong{Echo: m.Nonce, ListenPort: s.advertisedPort()})
		s.giveWay(now, c)
		s.join(now, c)
	} else if !c.askedFar {
		s.drop(c, wire.ByeDone)
	}
	s.fill(now)
}

func (s *Set) onPong(now time.Time, c *conn, m *wire.Pong) {
	if c.nonce == 0 || m.Echo != c.nonce || c.phase == awaitHello {
		return
	}
	s.measured(now, c)
	c.port = m.ListenPort
	if c.phase != awaitPong {
		return
	}
	// A visitor has not been judged, and the slot that another was promised may have gone.
	if !c.mayDisplace && s.inboundFull() && !s.admits(now, c) {
		return
	}
	s.makeRoom(now, c)
	s.join(now, c)
}

func (s *Set) join(now time.Time, c *conn) {
	s.greeting, s.peers = without(s.greeting, c), append(s.peers, c)
	c.phase, c.since, c.announced = joined, now, true
	// The first round trip may have waited behind other handshakes.
	c.measureAt = now.Add(s.jitter(4 * time.Second))
	c.Random, c.Stranger = c.holds(wire.ForRandom), false
	s.counters.Joins++
	early := c.early
	c.early = nil
	s.part.Joined(c.Peer)
	for _, m := range early {
		if c.phase == joined {
			s.part.Received(c.Peer, m)
		}
	}
}

func (s *Set) onGoodbye(c *conn, m *wire.Goodbye) {
	s.trace("closed by the peer", c, m.Reason.String())
	if m.Reason == wire.ByeOtherNetwork && c.dial != nil {
		s.otherNetwork(c)
	}
	if m.Reason == wire.ByeFull && c.dial != nil && c.purpose == wire.ForRandom {
		s.crowdedOutAt = s.env.Now()
	}
	if c.dial != nil && c.phase == awaitHello {
		s.dialFailed(c.dial, "refused: "+m.Reason.String())
		if m.Reason == wire.ByeFull {
			// Only honest nodes are ever full, so this must not count against it.
			s.recordAnswer(c.dial)
		}
	}
	s.hangUp(c)
}

func (s *Set) otherNetwork(c *conn) {
	s.counters.OtherNetwork++
	if c.dial != nil {
		s.log("a node that was dialled has a different genesis", "address", c.Remote)
		s.dialFailed(c.dial, wire.ByeOtherNetwork.String())
	}
}

func (s *Set) expireGreetings(now time.Time) {
	timeout := helloTimeout
	if s.tip.stale(now) {
		timeout = starvedTimeout
	}
	for len(s.greeting) > 0 && now.Sub(s.greeting[0].since) > timeout {
		s.drop(s.greeting[0], wire.ByeSilent)
	}
}

// checkPulses pings the peers that have let two blocks pass in silence, and
// drops those that do not answer. A node that was itself paused forgives them.
func (s *Set) checkPulses(now time.Time, paused bool) {
	quiet, timeout := s.tip.staleAfter(), pongTimeout
	if s.tip.stale(now) {
		quiet, timeout = starvedTimeout/3, starvedTimeout/2
	}
	for i := len(s.peers) - 1; i >= 0; i-- {
		c := s.peers[i]
		if paused {
			c.heard = now
		}
		silent, waited := now.Sub(c.heard), now.Sub(c.pinged)
		switch {
		case c.nonce == 0 && (silent > quiet || now.After(c.measureAt)):
			s.env.Send(c.Peer, &wire.Ping{Nonce: s.newNonce(now, c)})
			// The first round trips may all have met a queue, so a young connection
			// is measured more often.
			c.measureAt = now.Add(s.jitter(min(measureEvery, now.Sub(c.since)/2+2*time.Second)))
		case c.nonce != 0 && silent > quiet && waited > timeout+4*slices.Max(c.trips[:]):
			s.drop(c, wire.ByeSilent)
		}
	}
}

func (s *Set) newNonce(now time.Time, c *conn) uint64 {
	c.nonce, c.pinged = s.env.Rand().Uint64()|1, now
	return c.nonce
}

// measured takes the round trip of an echoed nonce.
func (s *Set) measured(now time.Time, c *conn) {
	if c.trips[0] == 0 {
		c.trips[0] = c.RTT // the transport's estimate, if it has one
	}
	copy(c.trips[1:], c.trips[:])
	c.trips[0] = max(now.Sub(c.pinged), time.Microsecond)
	c.nonce, c.RTT = 0, c.trips[0]
	for _, trip := range c.trips {
		if trip > 0 {
			c.RTT = min(c.RTT, trip)
		}
	}
}
