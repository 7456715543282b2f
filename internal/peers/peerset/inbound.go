package peerset

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// What protects an inbound peer from eviction. More than half of InboundSlots
// remain, to be decided by Affinity.
const (
	protectUseful = 16
	protectOldest = 8
	protectNewest = 8
	// A newcomer with no better claim than any peer displaces one at this rate,
	// which gives it protectNewest seconds to prove useful. With fewer slots, both shrink.
	displacementsPerSecond = 1
	displacementBurst      = 32
	// crowdedGroup is how many inbound peers a group has before it pays first.
	crowdedGroup = 4
)

// InboundSlotsFor is how many inbound peers a node keeps if it can relay so many bytes a second.
func InboundSlotsFor(uplink int) int {
	if thin := uplink / uplinkPerThinSlot; thin < InboundSlots {
		// Defence: an uplink that is made to look thin still has inbound slots.
		return max(thin, minInboundSlots)
	}
	return min(max(InboundSlots, uplink/uplinkPerSlot), maxInboundSlots)
}

// inboundSlots decides which of the nodes that dial this one may stay. Pinned peers
// take no slot, and are never refused or evicted. Guests have seats beside the slots; see guestQueue.
type inboundSlots struct {
	*base
	table *table
	judge *judge
	own   *ownAddress

	displacing tokenbucket.Bucket
	queue      guestQueue
}

func (in *inboundSlots) isInbound(c *conn) bool {
	// Defence: a pin is never evicted.
	return !c.dialled() && !in.pins.has(c.ID)
}

func (in *inboundSlots) takesSlot(c *conn) bool { return in.isInbound(c) && !c.guest }

// holders lists the peers in the slots, oldest first, but for those in the slots for TCP.
func (in *inboundSlots) holders() []*conn {
	list, _ := in.seat()
	return list
}

// seat gives the oldest peers over TCP the slots that are kept for them. It returns all
// other peers, and how many of those slots are left.
func (in *inboundSlots) seat() (others []*conn, leftForTCP int) {
	if slots := in.capacity(); in.cfg.MaxPeers == 0 {
		leftForTCP = min(min(slots, InboundSlots)/slotsPerTCPSlot, in.leftByGuests()-slots)
	}
	all := in.table.that(in.takesSlot)
	others = all[:0]
	for _, c := range all {
		if c.TCP && leftForTCP > 0 {
			leftForTCP--
		} else {
			others = append(others, c)
		}
	}
	return others, leftForTCP
}

func (in *inboundSlots) capacity() int { return min(in.slotsWithoutGuests(), in.leftByGuests()) }

func (in *inboundSlots) leftByGuests() int {
	return max(in.mostPeers()-in.table.count(func(c *conn) bool { return c.guest }), 1)
}

func (in *inboundSlots) slotsWithoutGuests() int {
	slots := InboundSlots
	if in.cfg.Uplink != nil {
		slots = InboundSlotsFor(in.cfg.Uplink())
	}
	return min(slots, in.mostPeers())
}

// review sheds the peers that the uplink no longer carries. Its estimate wavers, so a
// quarter too many may stay, and only a quarter of the rest go at a time.
func (in *inboundSlots) review(now time.Time) {
	in.reviewGuests(now)
	slots := in.capacity()
	surplus := len(in.holders()) - slots - slots/4
	for range (surplus + 3) / 4 {
		in.evict(now)
	}
}

// mostPeers bounds inbound peers of all kinds, by what the outbound ones leave of Config.MaxPeers. It is at least 1.
func (in *inboundSlots) mostPeers() int {
	if in.cfg.MaxPeers == 0 {
		return maxInboundSlots
	}
	outbound := in.table.count(func(c *conn) bool { return c.dialled() && !in.pins.has(c.ID) })
	return max(in.cfg.MaxPeers-outbound, 1)
}

// full reports whether a newcomer would have to displace a peer.
func (in *inboundSlots) full(newcomer *conn) bool {
	others, leftForTCP := in.seat()
	return len(others) >= in.capacity() && (!newcomer.TCP || leftForTCP == 0)
}

// refuses reports whether a newcomer is refused a slot: one that only wants a
// near peer can find another, and one whose host has just done badly here must
// not displace a peer that has not. Under siege, a newcomer must have a better
// claim than the peer that it would displace, or wait for its turn, so the
// churn dies down once the best claims are in.
func (in *inboundSlots) refuses(now time.Time, c *conn) bool {
	switch {
	case in.pins.has(c.ID):
		return false
	// Defence: a starved node is admitted when its turn has come.
	case in.expects(now, c):
		return false
	case c.purpose == wire.ForNear && in.enoughNear(now):
		return true
	case !in.full(c):
		return false
	// Defence: a host that has just failed displaces nobody.
	case in.judge.doubtful(c):
		return true
	}
	victim := in.victim(now)
	better := in.judge.failing(victim) || in.crowded(victim.Group) || in.own.affinity(c) > in.own.affinity(victim)
	// Defence: without a better claim, newcomers displace one peer a second.
	if better && !in.crowded(c.Group) {
		return false
	}
	limit := displacementLimit.Scale(float64(min(max(in.capacity(), minInboundSlots), InboundSlots)) / InboundSlots)
	in.displacing.Forgive(limit)
	// Defence: a full node evicts for a newcomer.
	return !in.displacing.Allow(now, limit)
}

func (in *inboundSlots) crowded(group uint64) bool {
	return in.table.count(func(c *conn) bool { return !c.dialled() && c.Group == group }) > crowdedGroup
}

// enoughNear reports whether enough peers have come for nearness. Those that have
// long been useless do not count, or idlers could keep others out.
func (in *inboundSlots) enoughNear(now time.Time) bool {
	near := in.table.count(func(c *conn) bool {
		if c.dialled() || c.purpose != wire.ForNear {
			return false
		}
		// Defence: idlers cannot use up the room for near inbound peers.
		return now.Sub(c.since) < probation || in.judge.score(c) > 0
	})
	return near >= nearInbound*in.capacity()/InboundSlots
}

// makeRoom evicts whom it must for a peer, of either direction, that is about to join.
func (in *inboundSlots) makeRoom(now time.Time, newcomer *conn) {
	if in.pins.has(newcomer.ID) {
		return
	}
	if newcomer.dialled() {
		if in.cfg.MaxPeers > 0 && in.table.count(in.isInbound) >= in.mostPeers() {
			in.evict(now)
		}
		return
	}
	// Even a free slot may be fought over a moment later.
	if in.expects(now, newcomer) {
		in.seatGuest(now, newcomer)
		return
	}
	// A second eviction gives back slots that the uplink no longer carries.
	for range 2 {
		if in.full(newcomer) {
			in.evict(now)
		}
	}
	// Guests that came before the outbound peers may have all that those have left.
	// Defence: guests do not take a node past its limit on peers.
	if in.table.count(in.isInbound) >= in.mostPeers() {
		in.evict(now)
	}
}

func (in *inboundSlots) evict(now time.Time) {
	in.counters.Evictions++
	if len(in.holders()) > 0 {
		in.dismiss(now, in.victim(now))
	} else {
		in.dismiss(now, in.table.that(in.isInbound)[0])
	}
}

// victim picks the peer to evict. To take every slot an attacker must be the oldest
// and the most useful, and also win the lottery.
func (in *inboundSlots) victim(now time.Time) *conn {
	candidates := in.holders()
	if worst := in.judge.worstFailing(candidates); worst != nil {
		return worst
	}
	// Defence: a crowded subnet evicts only itself.
	if crowd := largestGroup(candidates); len(crowd) > crowdedGroup {
		// The youngest of the least useful.
		slices.Reverse(crowd)
		return in.judge.worst(crowd)
	}
	// With fewer slots than usual, fewer are protected, but the most useful always is.
	slots := min(len(candidates), InboundSlots)
	oldest, newest := protectOldest*slots/InboundSlots, protectNewest*slots/InboundSlots
	useful := max(protectUseful*slots/InboundSlots, min(slots-1, 1))
	// Defence: the oldest inbound peers are protected.
	// Defence: the newest inbound peers are protected.
	candidates = candidates[oldest : len(candidates)-newest]
	// Defence: the lottery decides who is evicted.
	byAffinity := func(a, b *conn) int { return cmp.Compare(in.own.affinity(a), in.own.affinity(b)) }
	// Defence: after a betrayal, whoever delivers is kept.
	if in.judge.wary(now) {
		// The attackers have shown that they do not deliver, so whoever does is kept.
		idle := slices.DeleteFunc(slices.Clone(candidates), func(c *conn) bool { return in.judge.score(c) > 0 })
		if len(idle) > 0 {
			return slices.MinFunc(idle, byAffinity)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *conn) int {
		return cmp.Compare(b.record.Recent(now), a.record.Recent(now))
	})
	// Defence: the most useful inbound peers are protected.
	for n := 0; n < useful && candidates[0].record.Recent(now) > 0; n++ {
		candidates = candidates[1:]
	}
	return slices.MinFunc(candidates, byAffinity)
}

func largestGroup(list []*conn) []*conn {
	sizes := make(map[uint64]int, len(list))
	largest := list[0].Group
	for _, c := range list {
		sizes[c.Group]++
		if sizes[c.Group] > sizes[largest] {
			largest = c.Group
		}
	}
	return slices.DeleteFunc(slices.Clone(list), func(c *conn) bool { return c.Group != largest })
}
