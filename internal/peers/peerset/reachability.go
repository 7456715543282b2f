package peerset

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/peers/addrbook"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

const (
	// A node is unreachable once this many dial-backs have failed, this long has
	// passed, and nobody at all has dialled it.
	unreachableFailures = 2
	unreachableAfter    = 20 * time.Second
	// askAfter is how long a peer has been joined before it is asked, so that the request
	// cannot overtake the end of the hello.
	askAfter = time.Second
	// The gap between requests grows with the time for which the node has not known. Once it
	// does, it asks only to notice that its port has been opened, or that peers have lied.
	minAskGap = time.Second
	maxAskGap = 45 * time.Second
	// A node that nobody has dialled for askAgainAfter asks again, since a router's mapping may have lapsed.
	// Several peers have been asked by the time that its proof does.
	askAgainAfter = 10 * time.Minute
	proofLasts    = askAgainAfter + 6*maxAskGap
)

// reachability finds out whether this node can be dialled, by asking its peers to dial it
// back, and decides for whom it does the same. The Env runs the protocol, libp2p's AutoNAT.
type reachability struct {
	*base
	table *table
	own   *ownAddress

	provedAt time.Time // when another node last dialled this one
	// provedOutsideAt is when one last did so from beyond this node's private network, if it is in one.
	provedOutsideAt time.Time
	failures        int // of dial-backs to this node
	asking          bool
	askAt           time.Time
	dialBacks       tokenbucket.Bucket
}

func (r *reachability) verdict() Reachability {
	switch {
	case r.ticked.Sub(r.provedAt) < proofLasts:
		return Reachable
	// Peers that deny its dial-backs must not make a node withdraw a port that has worked.
	case !r.provedAt.IsZero():
		return ReachUnknown
	case r.cfg.ListenPort == 0, r.failures >= unreachableFailures && r.ticked.Sub(r.started) > unreachableAfter:
		return Unreachable
	}
	return ReachUnknown
}

func (r *reachability) provedOutside(now time.Time) bool {
	return now.Sub(r.provedOutsideAt) < proofLasts
}

// tick asks the peers that this node has dialled in turn, unless it has lately been reached from as far as it ever was.
func (r *reachability) tick(now time.Time) {
	if now.Sub(cmp.Or(r.provedOutsideAt, r.provedAt)) < askAgainAfter || r.cfg.ListenPort == 0 || r.asking || now.Before(r.askAt) {
		return
	}
	servers := r.table.that(func(c *conn) bool {
		return c.dialled() && !c.Punched && c.observation.ip.IsValid() && now.Sub(c.since) >= askAfter
	})
	if len(servers) == 0 {
		return
	}
	// Defence: peers that deny a dial-back do not keep the others from being asked.
	c := slices.MinFunc(servers, func(a, b *conn) int { return a.askedToDialBack.Compare(b.askedToDialBack) })
	at := r.cfg.Advertise
	if !at.IsValid() {
		at = netip.AddrPortFrom(c.observation.ip, r.cfg.ListenPort)
	}
	r.asking, c.askedToDialBack = true, now
	r.env.AskDialBack(c.Peer, at, func(outcome machine.DialBack) { r.answered(c, outcome) })
}

func (r *reachability) answered(server *conn, outcome machine.DialBack) {
	switch outcome {
	case machine.DialBackArrived:
		r.dialledFrom(server.Remote.Addr())
	case machine.DialBackFailed:
		r.failures++
	}
	now, gap := r.env.Now(), maxAskGap
	if r.failures < unreachableFailures {
		gap = min(max(now.Sub(r.started)/4, minAskGap), maxAskGap)
	}
	r.asking, r.askAt = false, now.Add(r.jitter(gap))
}

func (r *reachability) dialledFrom(ip netip.Addr) {
	r.provedAt = r.env.Now()
	if !ip.IsPrivate() || r.own.ip.IsPrivate() {
		r.provedOutsideAt = r.provedAt
	}
}

// port is 0 for a node that cannot be reached, which spares others from dialling it.
func (r *reachability) port() uint16 {
	// Defence: a hidden node's port is not passed on.
	if r.cfg.Hidden || r.verdict() == Unreachable {
		return 0
	}
	if r.cfg.Advertise.IsValid() {
		return r.cfg.Advertise.Port()
	}
	return r.cfg.ListenPort
}

// onInbound takes the hello of a node that has dialled this one, and records where it
// listens. Only the IP address that it dialled from is proved. Any other is hearsay.
func (r *reachability) onInbound(c *conn, m *wire.Hello) {
	if c.Punched {
		return
	}
	from := c.Remote.Addr()
	r.dialledFrom(from)
	a, ok := r.cfg.addressOf(c)
	if c.elsewhere {
		a = wire.Address{ID: c.ID, At: netip.AddrPortFrom(m.ListenIP, c.port)}
		// Defence: an inbound peer cannot advertise a private or forbidden address.
		ok = r.cfg.allowed(a) && addrbook.Plausible(a, c.Origin())
	}
	if !ok {
		return
	}
	if c.elsewhere {
		// Defence: an advertised address is hearsay until it answers.
		r.book.Heard(a, from, addrbook.Inbound)
	} else {
		r.book.Met(a)
	}
}

// MayDialBack implements machine.DialBackPolicy.
func (r *reachability) MayDialBack(p *machine.Peer, at netip.AddrPort) bool {
	c, a := connOf(p), wire.Address{ID: p.ID, At: at}
	switch {
	// Defence: only an admitted peer that has dialled a node is dialled back.
	case c == nil || c.phase != joined || c.Outbound || c.Punched || r.cfg.Hidden:
		return false
	// Defence: no private or forbidden address is dialled back.
	case !r.cfg.allowed(a) || !addrbook.Plausible(a, c.Origin()):
		return false
	}
	// Defence: dial-backs are rate-limited.
	return r.dialBacks.Allow(r.env.Now(), dialBackLimit)
}

// DialledBack implements machine.DialBackPolicy. A dial-back tests an address as any dial does.
func (r *reachability) DialledBack(to wire.Address, reached bool) {
	if !reached {
		r.book.Failed(to)
		return
	}
	r.book.Met(to)
	r.book.Answered(to)
}
