package peerset

import (
	"errors"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// Add pins a peer until Remove or the next restart, and lifts any ban on it.
func (s *Set) Add(a wire.Address) error {
	if !s.cfg.allowed(a) {
		return errors.New("that address is this node's own, cannot be dialled, or is outside --allow-net")
	}
	s.saver.knewOthers = true // which Ban saves
	s.Ban(a.ID, 0)
	s.pins.remove(a.ID)
	s.pins.add(a)
	return nil
}

// Remove unpins and disconnects a peer, and reports whether it was either.
func (s *Set) Remove(id wire.PeerID) bool {
	pinned := s.pins.has(id)
	s.pins.remove(id)
	connected := s.table.dropID(id, wire.ByeDone)
	return pinned || connected
}

// Ban disconnects a peer and refuses it for d. A d of 0 lifts a ban.
func (s *Set) Ban(id wire.PeerID, d time.Duration) {
	s.judge.order(id, d)
	s.saver.save(nil)
}

// AfterSaves calls done once the orders that were given in this turn are durable, or could not be saved.
func (s *Set) AfterSaves(done func(error)) { s.saver.afterSaves(done) }

// MovePin says where a pinned peer is now. It does nothing if the peer is not pinned.
func (s *Set) MovePin(id wire.PeerID, addresses []wire.Address) {
	s.pins.move(id, s.cfg.onlyAllowed(addresses), s.env.Rand())
}

// Resolved gives the present addresses of one of Config.BootstrapNames. The list must
// keep its order while the name's records stay the same.
func (s *Set) Resolved(name string, addresses []wire.Address) { s.bootstraps.resolved(name, addresses) }

// Counters is the cheap part of Status.
func (s *Set) Counters() Counters {
	n := s.counters
	n.Outbound = s.table.count(func(c *conn) bool { return c.Outbound })
	n.Inbound = len(s.table.peers) - n.Outbound
	n.NewAddresses, n.TriedAddresses = s.book.Len()
	return n
}

// Status describes the peers and what is known of this node's reachability.
func (s *Set) Status() Status {
	now := s.env.Now()
	status := Status{
		Counters:     s.Counters(),
		Bans:         s.judge.bans(now),
		Reachability: s.reach.verdict(),
		Observed:     s.own.ip,
		ClockOffset:  s.own.clockOffset(),
		Searching:    s.search.urgent,
		DistrustsUDP: s.transports.distrustsUDP(now),
		MovedToTCP:   s.table.count(func(c *conn) bool { return c.move.moved }),
		LastFailure:  s.dialer.lastFailure,
		LastDrop:     s.judge.lastDrop,
	}
	status.Suspects, status.SuspectsDialled, status.LateSuspects = s.judge.suspects.Count()
	s.countDiffering(&status)
	for _, c := range s.table.peers {
		reasons := c.record.Reasons(now)
		if c.Muted {
			reasons = append(reasons, "lists other sequencer keys, so only its certificates are heard")
		}
		if c.Slowed != "" {
			reasons = append(reasons, "has been slowed: "+c.Slowed)
		}
		if c.move.moved {
			reasons = append(reasons, "moved here, as UDP delivered badly")
		}
		var head uint64
		if s.cfg.Holds != nil {
			head = s.cfg.Holds(c.Peer)
		}
		status.Peers = append(status.Peers, PeerStatus{
			ID: c.ID, Remote: c.Remote, Outbound: c.Outbound, TCP: c.TCP, Direct: c.Direct, RTT: c.RTT, Version: c.version, Head: head,
			Slot:        s.table.slotName(c),
			Group:       s.cfg.Groups.Name(c.Remote.Addr()),
			Age:         now.Sub(c.since),
			Score:       s.judge.score(c),
			ServedBytes: c.record.Total(),
			Reasons:     reasons,
		})
	}
	return status
}
