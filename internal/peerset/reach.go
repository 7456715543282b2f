package peerset

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

const (
	// dialBackDelay lets the visit end first: there is one connection a peer.
	dialBackDelay = 3 * time.Second
	// A node is unreachable once this many nodes have been asked to dial it
	// back, this long has passed, and nobody at all has called.
	unreachableAsks  = 2
	unreachableAfter = 20 * time.Second
)

// reach is what a node has learned about its own address.
type reach struct {
	self   netip.Addr // as most outbound peers see it
	called bool       // another node has dialled this one
	asks   int        // for a dial back
}

// sighting is what a listener said of us in its hello.
type sighting struct {
	ip    netip.Addr
	ahead time.Duration // our clock, of its
}

func (s *Set) sighted(now time.Time, c *conn, m *wire.Hello) {
	c.sighting = sighting{m.Observed.Addr(), now.Add(-c.RTT / 2).Sub(time.UnixMilli(int64(m.TimeMs)))}
	if c.dial.dialBack {
		s.reach.asks++
	}
	votes := func(ip netip.Addr) int {
		return s.count(func(c *conn) bool { return c.Random && c.sighting.ip == ip })
	}
	if ip := c.sighting.ip; ip.IsValid() && ip != s.reach.self && votes(ip) >= votes(s.reach.self) {
		s.reach.self = ip
	}
}

func (s *Set) reachability() Reachability {
	switch {
	case s.reach.called:
		return Reachable
	case s.cfg.ListenPort == 0:
		return Unreachable
	// In a small network nobody calls because everybody is connected already.
	case s.reach.asks >= unreachableAsks && s.ticked.Sub(s.started) > unreachableAfter && s.spoiltForChoice():
		return Unreachable
	}
	return ReachUnknown
}

// advertisedPort spares other nodes from dialling one that cannot be reached.
func (s *Set) advertisedPort() uint16 {
	if s.cfg.Hidden || s.reachability() == Unreachable {
		return 0
	}
	return s.cfg.ListenPort
}

// portFor still names the port when asking to be dialled back, so that a node
// notices when it is opened.
func (s *Set) portFor(c *conn) uint16 {
	if c.dial != nil && c.dial.dialBack {
		return s.cfg.ListenPort
	}
	return s.advertisedPort()
}

// dialBack visits a caller at the IP address that it called from, so it cannot
// be used to aim dials at anyone else.
func (s *Set) dialBack(now time.Time, a wire.Address) {
	if s.dialBacks.take(now, dialBacksPerSecond, dialBackBurst) {
		s.env.After(dialBackDelay, func() { s.start(s.env.Now(), &dial{to: a}) })
	}
}

func (s *Set) clockOffset() time.Duration {
	var offsets []time.Duration
	for _, c := range s.peers {
		if c.dial != nil {
			offsets = append(offsets, c.sighting.ahead)
		}
	}
	if len(offsets) == 0 {
		return 0
	}
	slices.Sort(offsets)
	return offsets[len(offsets)/2]
}
