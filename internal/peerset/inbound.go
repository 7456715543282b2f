package peerset

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/reputation"
	"github.com/tessel-network/tessel/wire"
)

// refuses says why a connection is closed before any hello.
func (s *Set) refuses(now time.Time, c *conn) (wire.Farewell, bool) {
	switch {
	case !s.running:
		return wire.ByeStopping, true
	case s.memory.Banned(now, c.ID):
		return wire.ByeBanned, true
	case s.suspects.refuses(now, c.ID):
		return wire.ByeOtherKeys, true
	case s.pinned(c.ID):
		return 0, false
	case s.cfg.Hidden || c.ID == s.cfg.Self:
		return wire.ByePrivate, true
	}
	return wire.ByeBanned, !c.Outbound && s.memory.Shunned(now, c.Remote.Addr())
}

// boundGreetings makes room for a caller's hello at the cost of its own host's
// oldest, or else of the oldest of all.
func (s *Set) boundGreetings(newcomer *conn) {
	var oldest, oldestOfHost *conn
	host, sameHost := reputation.Host(newcomer.Remote.Addr()), 0
	for _, c := range slices.Backward(s.greeting) {
		if c.Outbound {
			continue
		}
		if oldest = c; c.Group == newcomer.Group && reputation.Host(c.Remote.Addr()) == host {
			oldestOfHost = c
			sameHost++
		}
	}
	if sameHost > maxGreetingPerHost {
		s.drop(oldestOfHost, wire.ByeFull)
	} else if len(s.greeting) > maxGreeting {
		s.drop(oldest, wire.ByeFull)
	}
}

func (s *Set) callers() []*conn {
	return s.peersThat(func(c *conn) bool { return c.dial == nil && !s.pinned(c.ID) })
}

func (s *Set) inboundSlots() int {
	slots := InboundSlots
	if s.cfg.Uplink != nil {
		slots = InboundSlotsFor(s.cfg.Uplink())
	}
	return min(slots, s.roomForInbound())
}

// roomForInbound is what the outbound peers leave of Config.MaxPeers. It is at least 1.
func (s *Set) roomForInbound() int {
	if s.cfg.MaxPeers == 0 {
		return maxInboundSlots
	}
	return max(s.cfg.MaxPeers-s.count(func(c *conn) bool { return c.dial != nil && !s.pinned(c.ID) }), 1)
}

// giveWay evicts an inbound peer if an outbound one would pass Config.MaxPeers.
func (s *Set) giveWay(now time.Time, outbound *conn) {
	if s.cfg.MaxPeers == 0 || s.pinned(outbound.ID) {
		return
	}
	if callers := s.callers(); len(callers) >= s.roomForInbound() {
		s.counters.Evictions++
		s.drop(s.victim(now, callers), wire.ByeFull)
	}
}

func (s *Set) inboundFull() bool { return len(s.callers()) >= s.inboundSlots() }

// InboundSlotsFor is how many callers a node keeps if it can relay so many bytes a second.
func InboundSlotsFor(uplink int) int {
	return min(max(InboundSlots, uplink/uplinkPerSlot), maxInboundSlots)
}

// turnsAway reports whether a caller is refused a slot: one that only wants a
// near peer can find another, and one whose host has just done badly here must
// not displace a peer that has not. Under siege, a caller must have a better
// claim than the peer that it would displace, or wait for its turn, so the
// churn dies down once the best claims are in.
func (s *Set) turnsAway(now time.Time, c *conn) bool {
	switch {
	case s.pinned(c.ID):
		return false
	case c.purpose == wire.ForNear && s.nearInboundFull(now):
		return true
	}
	callers := s.callers()
	slots := s.inboundSlots()
	if len(callers) < slots {
		return false
	}
	if s.score(c) < poorScore/2 {
		return true
	}
	victim := s.victim(now, callers)
	crowded := func(group uint64) bool {
		return s.count(func(c *conn) bool { return c.dial == nil && c.Group == group }) > crowdedGroup
	}
	better := s.failing(victim) || crowded(victim.Group) || s.affinity(c) > s.affinity(victim)
	return (!better || crowded(c.Group)) && !s.displacing.Allow(now, displacementLimit)
}

// nearInboundFull reports whether enough callers have come for nearness. Those
// that have long been useless do not count, or idlers could keep others out.
func (s *Set) nearInboundFull(now time.Time) bool {
	return nearInbound*s.inboundSlots()/InboundSlots <= s.count(func(c *conn) bool {
		return c.dial == nil && c.purpose == wire.ForNear && (now.Sub(c.since) < probation || s.score(c) > 0)
	})
}

// makeRoom evicts an inbound peer if all the slots are taken.
func (s *Set) makeRoom(now time.Time, newcomer *conn) {
	// A second eviction gives back slots that the uplink no longer carries.
	for range 2 {
		if callers := s.callers(); len(callers) >= s.inboundSlots() && !s.pinned(newcomer.ID) {
			s.counters.Evictions++
			s.drop(s.victim(now, callers), wire.ByeFull)
		}
	}
}

// victim picks among inbound peers, given oldest first. To take every slot an
// attacker must be the oldest and the most useful, and also win the lottery.
func (s *Set) victim(now time.Time, callers []*conn) *conn {
	if worst := s.worst(callers); s.failing(worst) {
		return worst
	}
	if crowd := largestGroup(callers); len(crowd) > crowdedGroup {
		// The youngest of the least useful.
		slices.Reverse(crowd)
		return s.worst(crowd)
	}
	// With fewer slots than usual, fewer are protected.
	slots := min(len(callers), InboundSlots)
	oldest, newest := protectOldest*slots/InboundSlots, protectNewest*slots/InboundSlots
	useful := protectUseful * slots / InboundSlots
	callers = callers[oldest : len(callers)-newest]
	byAffinity := func(a, b *conn) int { return cmp.Compare(s.affinity(a), s.affinity(b)) }
	if now.Sub(s.betrayedAt) < grudge {
		// The attackers have shown that they do not deliver, so whoever does is kept.
		idle := slices.DeleteFunc(slices.Clone(callers), func(c *conn) bool { return s.score(c) > 0 })
		if len(idle) > 0 {
			return slices.MinFunc(idle, byAffinity)
		}
	}
	slices.SortStableFunc(callers, func(a, b *conn) int {
		return cmp.Compare(b.record.Recent(now), a.record.Recent(now))
	})
	for n := 0; n < useful && callers[0].record.Recent(now) > 0; n++ {
		callers = callers[1:]
	}
	return slices.MinFunc(callers, byAffinity)
}

func (s *Set) failing(c *conn) bool { return s.poor(c) || c.record.Streak() > 0 && s.betrayed() }

func largestGroup(list []*conn) []*conn {
	sizes := make(map[uint64]int, len(list))
	largest := list[0].Group
	for _, c := range list {
		if sizes[c.Group]++; sizes[c.Group] > sizes[largest] {
			largest = c.Group
		}
	}
	return slices.DeleteFunc(slices.Clone(list), func(c *conn) bool { return c.Group != largest })
}
