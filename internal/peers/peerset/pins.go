package peerset

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// maxPinWait is the longest between dials of a pinned peer that is away.
const maxPinWait = 4 * time.Second

// pins are the peers that the operator wants connected at all times.
type pins struct{ list []pin }

type pin struct {
	id        wire.PeerID
	addresses rotation
	dialAt    time.Time
	wait      time.Duration
}

func (ps *pins) has(id wire.PeerID) bool {
	for i := range ps.list {
		if ps.list[i].id == id {
			return true
		}
	}
	return false
}

func (ps *pins) add(a wire.Address) {
	ps.list = append(ps.list, pin{id: a.ID, addresses: rotation{list: []wire.Address{a}}})
}

func (ps *pins) remove(id wire.PeerID) {
	ps.list = slices.DeleteFunc(ps.list, func(p pin) bool { return p.id == id })
}

func (ps *pins) move(id wire.PeerID, addresses []wire.Address, random *rand.Rand) {
	for i := range ps.list {
		if ps.list[i].id == id {
			ps.list[i].addresses.replace(addresses, random)
		}
	}
}

// connect dials the pins that are away. One that was dialled for another slot frees it.
func (ps *pins) connect(now time.Time, t *table, dl *dialer) {
	for i := range ps.list {
		p := &ps.list[i]
		if c := t.byID[p.id]; c != nil && c.phase == joined {
			p.wait = 0
			if c.dialled() {
				t.reassign(c, wire.ForPin)
			}
			continue
		}
		if now.Before(p.dialAt) {
			continue
		}
		if dl.start(now, &dial{to: p.addresses.current(), purpose: wire.ForPin, configured: true}) {
			p.addresses.advance()
			p.wait = min(2*p.wait+tickEvery, maxPinWait)
			p.dialAt = now.Add(dl.jitter(p.wait))
		}
	}
}

// Pin is a pinned peer that has joined.
type Pin struct {
	Peer    *machine.Peer
	HeardAt time.Time
}

// Pins lists the pinned peers that have joined, and says how many make a majority of all
// that are pinned. That is 0 if none is.
func (s *Set) Pins() (present []Pin, majority int) {
	seen := map[wire.PeerID]bool{} // a peer may be pinned at several addresses
	for _, p := range s.pins.list {
		if seen[p.id] || p.id == s.cfg.Self {
			continue
		}
		seen[p.id] = true
		majority = len(seen)/2 + 1
		if c := s.table.byID[p.id]; c != nil && c.phase == joined {
			present = append(present, Pin{c.Peer, c.activity.heard})
		}
	}
	return present, majority
}
