package peerset

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// bootstrap is one entry of the operator's list. A DNS name counts as one, however
// many nodes it lists, since they may all be one owner's.
type bootstrap struct {
	name      string // empty for a plain address
	addresses rotation
	sees      netip.Addr // this node's address, at the latest visit
}

// Resolved gives the present addresses of one of Config.BootstrapNames. The list must
// keep its order while the name's records stay the same.
func (s *Set) Resolved(name string, addresses []wire.Address) {
	for _, b := range s.bootstraps {
		if b.name != name {
			continue
		}
		changed := b.addresses.replace(s.dialable(addresses), s.env.Rand())
		if changed && !b.sees.IsValid() {
			s.visit(s.env.Now(), b, wire.ForVisit)
		}
	}
}

// visit asks a bootstrap for addresses.
func (s *Set) visit(now time.Time, b *bootstrap, purpose wire.Purpose) {
	s.start(now, &dial{to: b.addresses.current(), purpose: purpose, ask: true, bootstrap: true, name: b.name, dialBack: !s.reach.called})
	b.addresses.advance()
}

func (s *Set) dialable(addresses []wire.Address) []wire.Address {
	return slices.DeleteFunc(slices.Clone(addresses), func(a wire.Address) bool { return !s.allowed(a) })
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
