package peerset

import (
	"net/netip"
	"time"

	"github.com/tessel-network/tessel/internal/peers/addrbook"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

const (
	// dialBackDelay lets the visit end first: there is one connection a peer.
	dialBackDelay = 3 * time.Second
	// A node is unreachable once this many nodes have been asked to dial it
	// back, this long has passed, and nobody at all has dialled it.
	unreachableAsks  = 2
	unreachableAfter = 20 * time.Second
	// releaseFor is how long a peer is left unconnected so that it can dial back.
	releaseFor = 2*dialBackDelay + time.Second
)

// reachability finds out whether this node can be dialled, by asking to be dialled
// back, and does the same favour for others.
type reachability struct {
	*base
	table  *table
	judge  *judge
	dialer *dialer
	own    *ownAddress

	proved bool // another node has dialled this one
	// provedOutside says that one did so from beyond this node's private network, if it is in one.
	provedOutside bool
	asks          int // for a dial back
	releases      int // see review
	releasedAt    time.Time
	dialBacks     tokenbucket.Bucket
}

func (r *reachability) verdict() Reachability {
	switch {
	case r.proved:
		return Reachable
	case r.cfg.ListenPort == 0:
		return Unreachable
	// In a small network nobody dials back, because everybody is connected already.
	case r.asks >= unreachableAsks && r.ticked.Sub(r.started) > unreachableAfter && r.table.canReplace(),
		r.releases >= unreachableAsks && r.ticked.Sub(r.releasedAt) > releaseFor:
		return Unreachable
	}
	return ReachUnknown
}

func (r *reachability) answered(d *dial) {
	if d.dialBack {
		r.asks++
	}
}

// review lets a node in a small network learn whether it is reachable: it releases
// one peer for a moment, and asks that peer to dial back.
func (r *reachability) review(now time.Time) {
	due := now.Sub(r.started) >= unreachableAfter && now.Sub(r.releasedAt) >= 2*releaseFor
	if !due || r.verdict() != ReachUnknown || r.table.canReplace() {
		return
	}
	random := r.table.holders(wire.ForRandom)
	if len(random) < 3 {
		return
	}
	c := r.judge.worst(random)
	if r.tip.stale(now) || r.judge.mainSupplier(c) {
		return
	}
	r.table.drop(c, wire.ByeDone)
	r.releases++
	r.releasedAt = now
	r.dialer.avoid(wire.Address{ID: c.ID}, releaseFor)
	r.dialer.startAfter(time.Second, &dial{to: c.dial.to, dialBack: true})
}

// port is 0 for a node that cannot be reached, which spares others from dialling it.
func (r *reachability) port() uint16 {
	// Defence: a hidden node's port is not passed on.
	if r.cfg.Hidden || r.verdict() == Unreachable {
		return 0
	}
	return r.publicPort()
}

// portFor still names the port when asking to be dialled back, so that a node
// notices when it is opened.
func (r *reachability) portFor(c *conn) uint16 {
	if c.dialled() && c.dial.dialBack {
		return r.publicPort()
	}
	return r.port()
}

func (r *reachability) publicPort() uint16 {
	if r.cfg.Advertise.IsValid() {
		return r.cfg.Advertise.Port()
	}
	return r.cfg.ListenPort
}

// onInbound takes the hello of a node that has dialled this one, and records where it
// listens. Only the IP address that it dialled from is proved. Any other is hearsay.
func (r *reachability) onInbound(now time.Time, c *conn, m *wire.Hello) {
	if c.Punched {
		return
	}
	r.proved = true
	from := c.Remote.Addr()
	if !from.IsPrivate() || r.own.ip.IsPrivate() {
		r.provedOutside = true
	}
	a, ok := r.cfg.addressOf(c)
	if c.elsewhere {
		a = wire.Address{ID: c.ID, At: netip.AddrPortFrom(m.ListenIP, c.port)}
		// Defence: an inbound peer cannot advertise a private or forbidden address.
		ok = r.cfg.allowed(a) && addrbook.Plausible(a, from)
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
	// If the address is a third party's, the peer has paid a whole handshake for the start of one.
	// Defence: dial-backs are rate-limited.
	if m.DialBack && r.dialBacks.Allow(now, dialBackLimit) {
		r.dialer.startAfter(dialBackDelay, &dial{to: a})
	}
}
