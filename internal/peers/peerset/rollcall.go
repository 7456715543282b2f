package peerset

import (
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// rollCallLimit is half of the rate of pings that a peer allows, and a small part of its burst.
var rollCallLimit = tokenbucket.Limit{Rate: ownMessagePerSecond / 2.0, Burst: 4}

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

// BeginRollCall returns the number of a roll call, for which only pings that are sent from now on
// count. A caller that exceeds rollCallLimit gets the last one, which began less than a second ago.
func (s *Set) BeginRollCall() uint64 {
	k := s.keepalive
	if k.rollCalls.Allow(s.env.Now(), rollCallLimit) {
		k.rollCall++
	}
	return k.rollCall
}

// CallRoll reports whether a majority of the pins have answered a roll call, or any peer if none
// is pinned. It pings those that have yet to be asked, so it is called until it succeeds.
func (s *Set) CallRoll(number uint64) bool {
	_, majority := s.Pins()
	answers := 0
	for _, c := range s.table.peers {
		switch {
		case majority > 0 && !s.pins.has(c.ID):
		case c.activity.answeredIn >= number:
			answers++
		case c.activity.nonce == 0:
			s.env.Send(c.Peer, &wire.Ping{Nonce: s.keepalive.newNonce(s.env.Now(), c)})
		}
	}
	return answers >= max(majority, 1)
}

// HasKnownOthers reports whether a peer has ever joined or been added, as far as the store tells.
// An inbound peer need not leave an address, and a pin from Add ends with the process.
func (s *Set) HasKnownOthers() bool { return s.saver.hasKnownOthers() }

// SaveKnownOthers saves the book at once if the store has yet to learn of HasKnownOthers.
func (s *Set) SaveKnownOthers() {
	if s.saver.hasKnownOthers() && !s.saver.knewOthers {
		s.saver.save(nil)
	}
}
