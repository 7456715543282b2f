package peerset

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/peers/addrbook"
	"github.com/tessel-network/tessel/wire"
)

// Votes on this node's address: a random peer has one, and more if it serves. All the
// bootstraps together outweigh all of those.
const (
	servingVotes   = 3
	bootstrapVotes = 6 * RandomSlots
)

// ownAddress works out this node's IP address from what the nodes that it dials say.
// Whoever wins that vote decides which listeners will keep the node, and so the next vote.
type ownAddress struct {
	*base
	table *table
	judge *judge

	ip        netip.Addr // with the most votes; invalid until a dial has been answered
	rival     netip.Addr // with the next most: the truth, if the others are lying
	contested bool       // the vote between the two is close
}

// observation is what a listener said of this node in its hello.
type observation struct{ ip netip.Addr }

// clockReading says that a peer's clock showed theirs when this node's showed at.
type clockReading struct{ at, theirs time.Time }

func readClock(now time.Time, c *conn, m *wire.Hello) clockReading {
	return clockReading{now.Add(-c.RTT / 2), time.UnixMilli(int64(m.TimeMs))}
}

// ahead is how far this node's clock is now ahead of the peer's. Theirs is carried forward by the
// monotonic clock, and has no such reading itself, so a step of this node's wall clock shows at once.
func (r clockReading) ahead(now time.Time) time.Duration { return now.Sub(r.theirs.Add(now.Sub(r.at))) }

func (o *ownAddress) observe(now time.Time, c *conn, m *wire.Hello) {
	c.observation, c.clock = observation{m.Observed.Addr()}, readClock(now, c, m)
	// A listener behind a balancer that rewrites sources sees only the balancer.
	if !addrbook.Plausible(wire.Address{At: m.Observed}, c.Remote.Addr()) {
		c.observation = observation{}
	}
	if !o.ip.IsValid() {
		o.ip, o.rival = c.observation.ip, c.observation.ip
	}
}

// countVotes takes what each bootstrap saw at its latest visit.
func (o *ownAddress) countVotes(byBootstrap []netip.Addr) {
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
	for _, c := range o.table.holders(wire.ForRandom) {
		vote(c.observation.ip, 1)
		if o.judge.score(c) > 0 {
			vote(c.observation.ip, servingVotes)
		}
	}
	for _, ip := range byBootstrap {
		// If no peer agrees after a while, the address has changed since.
		agrees := func(c *conn) bool { return c.observation.ip == ip }
		if o.ticked.Sub(o.started) < launch || o.table.count(agrees) > 0 {
			// Defence: bootstraps outvote peers about a node's own address.
			vote(ip, bootstrapVotes/len(byBootstrap))
		}
	}
	if len(list) == 0 {
		return
	}
	slices.SortStableFunc(list, func(a, b candidate) int { return b.votes - a.votes })
	first, second := list[0], list[min(1, len(list)-1)]
	o.ip, o.rival, o.contested = first.ip, second.ip, 3*second.votes > 2*first.votes
}

// likely is the address that listeners will probably see.
func (o *ownAddress) likely() netip.Addr {
	if o.contested && o.env.Rand().IntN(2) == 0 {
		return o.rival
	}
	return o.ip
}

// affinity is an inbound peer's lottery number, by whichever address serves it better.
func (o *ownAddress) affinity(c *conn) uint64 {
	theirs := c.Remote.Addr()
	if o.cfg.Advertise.IsValid() {
		return addrbook.Affinity(o.cfg.Advertise.Addr(), theirs)
	}
	return max(addrbook.Affinity(o.ip, theirs), addrbook.Affinity(o.rival, theirs))
}

// clockOffset is this node's clock less the median of its outbound peers', or if it has none, of those that anyone could supply.
func (o *ownAddress) clockOffset() time.Duration {
	var offsets []time.Duration
	peers := o.table.that((*conn).dialled)
	if len(peers) == 0 {
		peers = o.table.peers
	}
	for _, c := range peers {
		offsets = append(offsets, c.clock.ahead(o.env.Now()))
	}
	if len(offsets) == 0 {
		return 0
	}
	slices.Sort(offsets)
	return offsets[len(offsets)/2]
}
