package peerset

import (
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/tessel-network/tessel/internal/peers/addrbook"
	"github.com/tessel-network/tessel/wire"
)

// allowed reports whether an address may ever be dialled.
func (c *Config) allowed(a wire.Address) bool {
	return a.ID != c.Self && addrbook.MayDial(a, c.AllowNets)
}

func (c *Config) onlyAllowed(addresses []wire.Address) []wire.Address {
	return slices.DeleteFunc(slices.Clone(addresses), func(a wire.Address) bool { return !c.allowed(a) })
}

// addressOf is where others may dial a peer, if they may.
func (c *Config) addressOf(peer *conn) (wire.Address, bool) {
	if peer.port == 0 || peer.Punched || peer.elsewhere || peer.Masked {
		return wire.Address{}, false
	}
	a := wire.Address{ID: peer.ID, At: netip.AddrPortFrom(peer.Remote.Addr(), peer.port)}
	if peer.dialled() {
		a = peer.dial.to
	}
	return a, c.allowed(a)
}

// rotation takes turns among the addresses of one name.
type rotation struct {
	list []wire.Address
	turn int
}

// current is the zero address, which is never dialled, if there is none.
func (r *rotation) current() wire.Address {
	if len(r.list) == 0 {
		return wire.Address{}
	}
	return r.list[r.turn%len(r.list)]
}

func (r *rotation) advance() { r.turn++ }

// replace reports whether the list is new. Nodes then start at different places in it.
func (r *rotation) replace(list []wire.Address, random *rand.Rand) bool {
	if len(list) == 0 || slices.Equal(list, r.list) {
		return false
	}
	r.list, r.turn = list, random.IntN(len(list))
	return true
}
