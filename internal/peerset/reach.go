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
	self   netip.Addr // as most outbound peers see it
	rival  netip.Addr // as the next most do: the truth, if those are lying
	close  bool       // the vote between the two
	called bool       // another node has dialled this one
	// byBootstrap is what each bootstrap saw at its latest visit.
	byBootstrap []netip.Addr
	spared      wire.PeerID // until sparedAt+spareFor
	sparedAt    time.Time
	spares      int
	asks        int // for a dial back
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
	if i := slices.Index(s.cfg.Bootstraps, c.dial.to); i >= 0 {
		s.reach.byBootstrap[i] = c.sighting.ip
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
	for _, ip := range s.reach.byBootstrap {
		// If no peer agrees after a while, the address has changed since.
		if s.ticked.Sub(s.started) < launch || s.count(func(c *conn) bool { return c.sighting.ip == ip }) > 0 {
			vote(ip, bootstrapVotes/len(s.reach.byBootstrap))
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
