package peerset

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/addrbook"
	"github.com/tessel-network/tessel/wire"
)

const (
	// dialBackDelay lets the visit end first: there is one connection a peer.
	dialBackDelay = 3 * time.Second
	// A node is unreachable once this many nodes have been asked to dial it
	// back, this long has passed, and nobody at all has called.
	unreachableAsks  = 2
	unreachableAfter = 20 * time.Second
	// Votes on our address: a random peer has one, and more if it serves. All the
	// bootstraps together outweigh all of those.
	servingVotes   = 3
	bootstrapVotes = 6 * RandomSlots
	// spareFor is how long a peer is left unconnected so that it can call.
	spareFor = 2*dialBackDelay + time.Second
)

// reach is what a node has learned about its own address.
type reach struct {
	self     netip.Addr  // as most outbound peers see it
	rival    netip.Addr  // as the next most do: the truth, if those are lying
	close    bool        // the vote between the two
	called   bool        // another node has dialled this one
	spared   wire.PeerID // until sparedAt+spareFor
	sparedAt time.Time
	spares   int
	asks     int // for a dial back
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
	for _, b := range s.bootstraps {
		if slices.Contains(b.addresses.list, c.dial.to) {
			b.sees = c.sighting.ip
		}
	}
	if ip := c.sighting.ip; !s.reach.self.IsValid() {
		s.reach.self, s.reach.rival = ip, ip
	}
}

// countSightings finds the two addresses that random peers most often report.
// A peer that serves has more of a say, and a bootstrap far more: whoever wins
// this vote decides which listeners will keep the node, and so the next vote.
func (s *Set) countSightings() {
	type candidate struct {
		ip    netip.Addr
		votes int
	}
	var list []candidate
	vote := func(ip netip.Addr, votes int) {
		if i := slices.IndexFunc(list, func(x candidate) bool { return x.ip == ip }); i >= 0 {
			list[i].votes += votes
		} else if ip.IsValid() {
			list = append(list, candidate{ip, votes})
		}
	}
	for _, c := range s.holders(wire.ForRandom) {
		if vote(c.sighting.ip, 1); s.score(c) > 0 {
			vote(c.sighting.ip, servingVotes)
		}
	}
	for _, b := range s.bootstraps {
		ip := b.sees
		// If no peer agrees after a while, the address has changed since.
		if s.ticked.Sub(s.started) < launch || s.count(func(c *conn) bool { return c.sighting.ip == ip }) > 0 {
			vote(ip, bootstrapVotes/len(s.bootstraps))
		}
	}
	if len(list) == 0 {
		return
	}
	slices.SortStableFunc(list, func(a, b candidate) int { return b.votes - a.votes })
	first, second := list[0], list[min(1, len(list)-1)]
	s.reach.self, s.reach.rival, s.reach.close = first.ip, second.ip, 3*second.votes > 2*first.votes
}

// likelySelf is the address that listeners will probably see.
func (s *Set) likelySelf() netip.Addr {
	if s.reach.close && s.env.Rand().IntN(2) == 0 {
		return s.reach.rival
	}
	return s.reach.self
}

// affinity is a caller's lottery number, by whichever address serves it better.
func (s *Set) affinity(c *conn) uint64 {
	if s.cfg.Advertise.IsValid() {
		return addrbook.Affinity(s.cfg.Advertise.Addr(), c.Remote.Addr())
	}
	return max(addrbook.Affinity(s.reach.self, c.Remote.Addr()), addrbook.Affinity(s.reach.rival, c.Remote.Addr()))
}

func (s *Set) reachability() Reachability {
	switch {
	case s.reach.called:
		return Reachable
	case s.cfg.ListenPort == 0:
		return Unreachable
	// In a small network nobody calls because everybody is connected already.
	case s.reach.asks >= unreachableAsks && s.ticked.Sub(s.started) > unreachableAfter && s.spoiltForChoice(),
		s.reach.spares >= unreachableAsks && s.ticked.Sub(s.reach.sparedAt) > spareFor:
		return Unreachable
	}
	return ReachUnknown
}

// spareAPeer lets a node in a small network learn whether it is reachable: it
// gives up one connection for a moment, and asks that peer to call.
func (s *Set) spareAPeer(now time.Time) {
	r, random := &s.reach, s.holders(wire.ForRandom)
	if s.reachability() != ReachUnknown || now.Sub(s.started) < unreachableAfter || now.Sub(r.sparedAt) < 2*spareFor ||
		len(random) < 3 || s.spoiltForChoice() {
		return
	}
	c := s.worst(random)
	if s.tip.stale(now) || s.mainstay(c) {
		return
	}
	s.drop(c, wire.ByeDone)
	r.spared, r.sparedAt = c.ID, now
	r.spares++
	s.env.After(time.Second, func() { s.start(s.env.Now(), &dial{to: c.dial.to, dialBack: true}) })
}

// advertisedPort spares other nodes from dialling one that cannot be reached.
func (s *Set) advertisedPort() uint16 {
	if s.cfg.Hidden || s.reachability() == Unreachable {
		return 0
	}
	return s.publicPort()
}

func (s *Set) publicPort() uint16 {
	if s.cfg.Advertise.IsValid() {
		return s.cfg.Advertise.Port()
	}
	return s.cfg.ListenPort
}

// portFor still names the port when asking to be dialled back, so that a node
// notices when it is opened.
func (s *Set) portFor(c *conn) uint16 {
	if c.dial != nil && c.dial.dialBack {
		return s.publicPort()
	}
	return s.advertisedPort()
}

// noteListener records where a caller says that it listens. Only the IP address that
// it called from is proved. Any other is hearsay, until it has been dialled.
func (s *Set) noteListener(now time.Time, c *conn, m *wire.Hello) {
	from := c.Remote.Addr()
	c.elsewhere = m.ListenIP.IsValid() && m.ListenIP != from
	a, ok := s.Address(c.Peer)
	if ok {
		s.book.Met(a)
	} else if c.elsewhere && !c.Punched {
		a = wire.Address{ID: c.ID, At: netip.AddrPortFrom(m.ListenIP, c.port)}
		if ok = s.allowed(a) && plausible(a, from); ok {
			s.book.Heard(a, from, addrbook.Callers)
		}
	}
	if ok && m.DialBack {
		s.dialBack(now, a)
	}
}

// dialBack visits a caller where it says that it listens. If that is a third party's
// address, the caller has paid a whole handshake for the start of one.
func (s *Set) dialBack(now time.Time, a wire.Address) {
	if s.dialBacks.Allow(now, dialBackLimit) {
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
