package peerset

import (
	"errors"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/reputation"
	"github.com/tessel-network/tessel/wire"
)

// maxPinWait is the longest between dials of a pinned peer that is away.
const maxPinWait = 4 * time.Second

type pin struct {
	ID        wire.PeerID
	addresses rotation
	dialAt    time.Time
	wait      time.Duration
}

func newPin(a wire.Address) pin {
	return pin{ID: a.ID, addresses: rotation{list: []wire.Address{a}}}
}

// MovePin says where a pinned peer is now. It does nothing if the peer is not pinned.
func (s *Set) MovePin(id wire.PeerID, addresses []wire.Address) {
	for i := range s.pins {
		if s.pins[i].ID == id {
			s.pins[i].addresses.replace(s.dialable(addresses), s.env.Rand())
		}
	}
}

func (s *Set) pinned(id wire.PeerID) bool {
	return slices.ContainsFunc(s.pins, func(p pin) bool { return p.ID == id })
}

func (s *Set) dialPins(now time.Time) {
	for i := range s.pins {
		p := &s.pins[i]
		if c := s.byID[p.ID]; c != nil && c.phase == joined {
			p.wait = 0
			if c.dial != nil {
				c.purpose, c.Random = wire.ForPin, false
			}
		} else if !now.Before(p.dialAt) && s.start(now, &dial{to: p.addresses.current(), purpose: wire.ForPin, bootstrap: true}) {
			p.addresses.advance()
			p.wait = min(2*p.wait+tickEvery, maxPinWait)
			p.dialAt = now.Add(s.jitter(p.wait))
		}
	}
}

// Add pins a peer until Remove or the next restart, and lifts any ban on it.
func (s *Set) Add(a wire.Address) error {
	if !s.allowed(a) {
		return errors.New("that address is this node's own, cannot be dialled, or is outside --allow-net")
	}
	s.Ban(a.ID, 0)
	s.unpin(a.ID)
	s.pins = append(s.pins, newPin(a))
	return nil
}

// Remove unpins and disconnects a peer, and reports whether it was either.
func (s *Set) Remove(id wire.PeerID) bool {
	known := s.pinned(id)
	s.unpin(id)
	if c := s.byID[id]; c != nil {
		s.drop(c, wire.ByeDone)
		return true
	}
	return known
}

func (s *Set) unpin(id wire.PeerID) {
	s.pins = slices.DeleteFunc(s.pins, func(p pin) bool { return p.ID == id })
}

// Ban disconnects a peer and refuses it for d. A d of 0 lifts a ban.
func (s *Set) Ban(id wire.PeerID, d time.Duration) {
	s.memory.Order(id, reputation.Ban{Reason: reputation.ByOperator, Until: s.env.Now().Add(d)})
	if c := s.byID[id]; c != nil && d > 0 {
		s.drop(c, wire.ByeBanned)
	}
	s.save(nil)
}

// Counters is the cheap part of Status.
func (s *Set) Counters() Counters {
	n := s.counters
	n.Outbound = s.count(func(c *conn) bool { return c.Outbound })
	n.Inbound = len(s.peers) - n.Outbound
	n.NewAddresses, n.TriedAddresses = s.book.Len()
	return n
}

// Status describes the peers and what is known of this node's reachability.
func (s *Set) Status() Status {
	now := s.env.Now()
	status := Status{
		Counters:     s.Counters(),
		Reachability: s.reachability(),
		Observed:     s.reach.self,
		ClockOffset:  s.clockOffset(),
		Searching:    s.tip.searching,
		LastFailure:  s.lastFailure,
		LastDrop:     s.lastDrop,
		Suspects:     len(s.suspects.list),
	}
	for _, c := range s.peers {
		reasons := c.record.Reasons(now)
		if c.Slowed != "" {
			reasons = append(reasons, "has been slowed: "+c.Slowed)
		}
		status.Peers = append(status.Peers, PeerStatus{
			ID: c.ID, Remote: c.Remote, Outbound: c.Outbound, TCP: c.TCP, RTT: c.RTT,
			Slot:        s.slotName(c),
			Group:       s.cfg.Groups.Name(c.Remote.Addr()),
			Age:         now.Sub(c.since),
			Score:       s.score(c),
			ServedBytes: c.record.Total(),
			Reasons:     reasons,
		})
	}
	for id, b := range s.memory.Bans(now) {
		status.Bans = append(status.Bans, Ban{id, b.Reason, b.Until})
	}
	return status
}

func (s *Set) slotName(c *conn) string {
	switch {
	case s.pinned(c.ID):
		return "pinned"
	case c.dial == nil:
		return "inbound"
	}
	return [...]string{"visit", "random", "near", "history", "scout", "pinned", "punched"}[c.purpose]
}
