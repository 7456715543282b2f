package peerset

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// The search for near peers needs no map. Two nodes that are close together
// are equally far from any third, so a node asks a peer for those of its peers
// that are as far from it as the asker is, dials them, and measures.
//
// Hints are quick but an attacker's lead only to its allies, who give the next
// hints. So the node also measures addresses drawn from the book, and the near
// ones among those take most of the slots.
const (
	drawnNearSlots = 8
	// maxDraws is enough to find six in a region with 5% of the nodes.
	maxDraws = 128
	maxHints = 8
	// farHints are taken from a distant peer, whose ring is mostly elsewhere.
	farHints = 3
	// nearDials is how many hints are tested at once.
	nearDials = 4
	// giveUpAfter fruitless tests in a row, the search slows to searchEvery.
	giveUpAfter = 16
	searchEvery = 45 * time.Second
	// nearPerGroup stops one subnet from taking the near slots of its region.
	nearPerGroup = 2
	// probation is how long a new peer has to become useful.
	probation = 20 * time.Second
	// enoughSuppliers near peers, in any slots, can carry a whole block quickly.
	enoughSuppliers = 6
	// hungrySwapsPerSecond bounds the churn of a node that has fewer for good.
	hungrySwapsPerSecond = 1.0 / 30
	// idleSwapEvery bounds the replacing of near peers that do no harm, since
	// each may have subscriptions of its own here.
	idleSwapEvery = 3 * time.Minute
)

type nearSearch struct {
	hints  []wire.Address // the most promising last
	tested []uint32       // the latest, by the start of their ids
	misses int
	draws  int // tested since the search last began
	asks   int
	// insist is set once a near peer has failed. Attackers may be keeping the
	// honest ones full, so the node stops saying that nearness is all it wants.
	insist bool
	askAt  time.Time
	swapAt time.Time
	swaps  tokenbucket.Bucket
}

// nearer reports whether a is enough of a gain on b to be worth a reconnection.
func nearer(a, b time.Duration) bool { return a+5*time.Millisecond < b*7/10 }

func byRTT(a, b *conn) int { return cmp.Compare(a.RTT, b.RTT) }

func (s *Set) searchNear(now time.Time) {
	n := &s.near
	if len(s.peers) == 0 {
		return
	}
	s.drawNear(now)
	for len(n.hints) > 0 && s.pending(now, wire.ForNear) < 2*nearDials {
		a := n.hints[len(n.hints)-1]
		n.hints = n.hints[:len(n.hints)-1]
		if s.worthTesting(now, a) {
			s.testNear(now, &dial{to: a})
		}
	}
	if len(n.hints) == 0 && !now.Before(n.askAt) {
		s.askNear(now)
	}
}

// drawNear tests addresses from the book, once the random slots have had theirs.
func (s *Set) drawNear(now time.Time) {
	for s.near.draws < maxDraws && s.pending(now, wire.ForNear) < nearDials &&
		s.held(wire.ForRandom) >= s.slots.random/2 && !(s.near.insist && len(s.near.hints) > 0) && s.count(s.drawnAndNear()) < s.slots.drawnNear {
		a, ok := s.draw(now, s.reach.self.IsValid(), func(a wire.Address) bool { return s.worthTesting(now, a) })
		if s.near.draws++; !ok || !s.testNear(now, &dial{to: a, drawn: true}) {
			return
		}
	}
}

// drawnAndNear matches the drawn peers that are about as near as any.
func (s *Set) drawnAndNear() func(*conn) bool {
	nearest := slices.MinFunc(s.peers, byRTT).RTT
	return func(c *conn) bool { return c.holds(wire.ForNear) && c.dial.drawn && !nearer(2*nearest, c.RTT) }
}

func (s *Set) testNear(now time.Time, d *dial) bool {
	if d.purpose = wire.ForNear; !s.start(now, d) {
		return false
	}
	s.near.tested = append(s.near.tested[max(len(s.near.tested)-2*maxDraws, 0):], fingerprint(d.to.ID))
	return true
}

func fingerprint(id wire.PeerID) uint32 {
	return uint32(id[0])<<24 | uint32(id[1])<<16 | uint32(id[2])<<8 | uint32(id[3])
}

func (s *Set) worthTesting(now time.Time, a wire.Address) bool {
	if slices.Contains(s.near.tested, fingerprint(a.ID)) || s.doubted(now, a) || s.pinned(a.ID) {
		return false
	}
	return s.hasNearRoom(s.cfg.Groups.Of(a.At.Addr()))
}

func (s *Set) hasNearRoom(group uint64) bool {
	return nearPerGroup > s.count(func(c *conn) bool { return c.holds(wire.ForNear) && c.Group == group })
}

// askNear asks, in turn, the nearest peer, which refines, and a random one,
// which finds other regions and which an attacker cannot arrange to be.
func (s *Set) askNear(now time.Time) {
	n := &s.near
	// Once near peers have failed, only those that deliver are believed.
	choosy := n.insist && s.count(s.supplying) > 0
	sources := s.peersThat(func(c *conn) bool {
		if choosy {
			return s.supplying(c) && now.Sub(c.hintedAt).Seconds() > 1/answersPerSecond
		}
		return now.Sub(c.hintedAt) > probation && s.score(c) >= 0
	})
	if len(sources) == 0 {
		return
	}
	c := slices.MinFunc(sources, byRTT)
	if n.asks++; n.asks%2 == 0 {
		random := slices.DeleteFunc(sources, func(c *conn) bool { return !c.Random })
		if len(random) > 0 {
			c = random[s.env.Rand().IntN(len(random))]
		}
	}
	s.askForHints(now, c)
	wait := tickEvery / 2
	// An answer with nothing new in it is a miss too, or a small network would
	// never stop asking.
	if n.misses++; n.misses > giveUpAfter {
		wait = s.jitter(searchEvery)
		if s.held(wire.ForNear) < s.slots.near {
			wait = s.jitter(min(time.Duration(n.misses-giveUpAfter)*tickEvery, searchEvery))
			n.tested = n.tested[min(len(n.tested), 4):]
		}
	}
	n.askAt = now.Add(wait)
}

func (s *Set) askForHints(now time.Time, c *conn) {
	c.askedNear, c.hintedAt = true, now
	s.env.Send(c.Peer, &wire.GetAddresses{Near: true})
}

func (s *Set) hinted(from *conn, list []wire.Address) {
	limit := maxHints
	if nearer(slices.MinFunc(s.peers, byRTT).RTT, from.RTT) || s.near.misses > giveUpAfter && s.held(wire.ForNear) >= s.slots.near {
		limit = farHints
	}
	for _, a := range list {
		if limit > 0 && len(s.near.hints) < 2*maxHints && s.byID[a.ID] == nil && s.allowed(a) && plausible(a, from.Remote.Addr()) {
			s.near.hints = append(s.near.hints, a)
			limit--
		}
	}
}

// ringsApart says how unlike two peers' round trips are. Gaps within the noise
// count as equal, so that the same few are not always named.
func ringsApart(asker, c *conn) int {
	step := asker.RTT/8 + 3*time.Millisecond
	return int((c.RTT - asker.RTT).Abs() / step)
}

// ringmates samples the peers that are about as far away as asker.
func (s *Set) ringmates(asker *conn) []wire.Address {
	ring := s.peersThat(func(c *conn) bool {
		return c != asker && c.port != 0 && c.record.Streak() == 0 && s.score(c) > poorScore/2
	})
	s.env.Rand().Shuffle(len(ring), func(i, j int) { ring[i], ring[j] = ring[j], ring[i] })
	gap := func(c *conn) int {
		rank := 3 * ringsApart(asker, c)
		if c.dial == nil { // anyone can be a caller
			rank++
		}
		if s.near.insist && !s.supplying(c) {
			rank += 8
		}
		return rank
	}
	slices.SortStableFunc(ring, func(a, b *conn) int {
		return cmp.Compare(gap(a), gap(b))
	})
	var list []wire.Address
	for _, c := range ring {
		if len(list) == maxHints || len(list) >= farHints && nearer(min(c.RTT, asker.RTT), max(c.RTT, asker.RTT)) {
			continue
		}
		if a, ok := s.Address(c.Peer); ok && plausible(a, asker.Remote.Addr()) {
			list = append(list, a)
		}
	}
	return list
}

// claimNearSlot gives c an empty slot, or that of a peer that is clearly farther.
// If c was drawn, it also takes that of a hinted peer that is not clearly nearer.
func (s *Set) claimNearSlot(now time.Time, c *conn) bool {
	if !s.hasNearRoom(c.Group) { // several were tested at once
		return false
	}
	holders := s.holders(wire.ForNear)
	if len(holders) >= s.slots.near {
		// Under attack, a peer that delivers is not given up for a stranger that is merely near.
		holders = slices.DeleteFunc(holders, func(h *conn) bool {
			return s.mainstay(h) || s.near.insist && s.supplying(h) && !nearer(2*c.RTT, h.RTT)
		})
		if len(holders) == 0 {
			s.near.misses++
			return false
		}
		loser := slices.MaxFunc(holders, byRTT)
		if !nearer(c.RTT, loser.RTT) {
			hinted := slices.DeleteFunc(holders, func(h *conn) bool { return h.dial.drawn || nearer(h.RTT, c.RTT) })
			if !c.dial.drawn {
				s.near.misses++
			}
			if !c.dial.drawn || len(hinted) == 0 || s.count(s.drawnAndNear()) >= s.slots.drawnNear {
				return false
			}
			s.drop(s.worst(hinted), wire.ByeReplaced)
			return true
		}
		s.drop(loser, wire.ByeReplaced)
	}
	s.near.misses = 0
	s.near.askAt = now
	return true
}

// reviewNear drops near peers that fail, and now and then one that is of no use.
func (s *Set) reviewNear(now time.Time) {
	holders := s.holders(wire.ForNear)
	if len(holders) < s.slots.near && s.near.askAt.Sub(now) > 2*time.Second && s.near.misses <= 2*giveUpAfter {
		s.near.askAt = now
	}
	if len(holders) == 0 || !s.spoiltForChoice() || s.tip.stale(now) {
		return
	}
	for _, c := range s.peersThat(func(c *conn) bool { return c.holds(wire.ForNear) && s.failing(c) }) {
		s.drop(c, wire.ByeReplaced)
		s.near.insist = true
		s.near.resume()
	}
	if s.held(wire.ForNear) >= s.slots.near {
		s.swapIdle(now, holders)
	}
}

// swapIdle replaces a near peer that supplies nothing: rarely if enough others
// do, and otherwise at once, since silence is the cheapest way to hold a slot.
func (s *Set) swapIdle(now time.Time, holders []*conn) {
	nearest := slices.MinFunc(holders, byRTT).RTT
	supplies := func(c *conn) bool { return now.Sub(c.record.LastServed()) < probation }
	suppliers := s.count(func(c *conn) bool { return supplies(c) && !nearer(2*nearest, c.RTT) })
	// A node that publishes the blocks is supplied by nobody, and learns nothing from that.
	hungry := suppliers < enoughSuppliers && s.count(supplies) > 0
	trial := probation
	if hungry && s.near.insist {
		trial = probation / 3
	}
	i := slices.IndexFunc(holders, func(c *conn) bool { return now.Sub(c.since) > trial && !supplies(c) })
	if i >= 0 && (now.After(s.near.swapAt) || hungry && s.near.swaps.Allow(now, nearSwapLimit)) {
		s.near.swapAt = now.Add(s.jitter(idleSwapEvery))
		s.drop(holders[i], wire.ByeReplaced)
		s.near.resume()
	}
}

// resume restarts a search that had given up, for one more peer.
func (n *nearSearch) resume() {
	n.misses, n.askAt = 0, time.Time{}
	n.draws = max(n.draws-maxDraws/drawnNearSlots, 0)
}
