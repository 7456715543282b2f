package peerset

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/peers/addrbook"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

const (
	drawnNearSlots = 8
	// maxDraws is enough to find six in a region with 5% of the nodes.
	maxDraws = 128
	maxHints = 8
	// farHints are taken from a distant peer, whose ring is mostly elsewhere.
	farHints = 3
	// probesAtOnce is how many drawn addresses are probed at a time, and half as many as hints.
	probesAtOnce = 4
	// giveUpAfter fruitless probes in a row, the search slows to searchEvery.
	giveUpAfter = 16
	searchEvery = 45 * time.Second
	// nearPerGroup stops one subnet from taking the near slots of its region.
	nearPerGroup = 2
	// undersuppliedSwapsPerSecond bounds the churn of a node that has too few suppliers for good.
	undersuppliedSwapsPerSecond = 1.0 / 30
	// idleSwapEvery bounds the replacing of near peers that do no harm, since
	// each may have subscriptions of its own here.
	idleSwapEvery = 3 * time.Minute
)

// nearSlots searches for near peers, without a map. Two nodes that are close together
// are equally far from any third, so a node asks a peer for hints: those of its peers
// that are as far from it as the asker is. It probes each, by dialling and measuring.
//
// Hints are quick but an attacker's lead only to its allies, who give the next
// hints. So the node also probes addresses drawn from the book, and the near
// ones among those take most of the slots.
type nearSlots struct {
	*base
	table  *table
	judge  *judge
	dialer *dialer
	own    *ownAddress

	hints  []wire.Address // the most promising last
	probed []uint32       // the latest, by fingerprint
	misses int
	draws  int // probed since the search last began
	asks   int
	// insist is set once a near peer has failed. Attackers may be keeping the
	// honest ones full, so the node stops saying that nearness is all it wants.
	insist bool
	askAt  time.Time
	swapAt time.Time
	swaps  tokenbucket.Bucket
}

// hintState is the asking of one peer for hints.
type hintState struct {
	asked   bool // and not yet answered
	askedAt time.Time
}

// nearer reports whether a is enough of a gain on b to be worth a reconnection.
func nearer(a, b time.Duration) bool { return a+5*time.Millisecond < b*7/10 }

// ringsApart says how unlike two peers' round trips are. Gaps within the noise
// count as equal, so that the same few are not always named.
func ringsApart(asker, c *conn) int {
	step := asker.RTT/8 + 3*time.Millisecond
	return int((c.RTT - asker.RTT).Abs() / step)
}

func (n *nearSlots) start(now time.Time) { n.swapAt = now.Add(n.jitter(idleSwapEvery)) }

func (n *nearSlots) full() bool { return n.table.held(wire.ForNear) >= n.slots.near }

// statedPurpose is what a probe says in its hello. A listener may refuse those who come for nearness.
func (n *nearSlots) statedPurpose(d *dial) wire.Purpose {
	if n.insist || d.drawn {
		return wire.ForRandom
	}
	return wire.ForNear
}

func (n *nearSlots) search(now time.Time) {
	if len(n.table.peers) == 0 {
		return
	}
	// Defence: hints cannot win most near slots.
	n.probeDrawn(now)
	for len(n.hints) > 0 && n.dialer.pending(now, wire.ForNear) < 2*probesAtOnce {
		last := len(n.hints) - 1
		a := n.hints[last]
		n.hints = n.hints[:last]
		if n.worthProbing(now, a) {
			n.probe(now, &dial{to: a})
		}
	}
	if len(n.hints) == 0 && !now.Before(n.askAt) {
		n.askSomePeer(now)
	}
}

// probeDrawn probes addresses from the book.
func (n *nearSlots) probeDrawn(now time.Time) {
	for n.wantsDraw(now) {
		a, ok := n.dialer.draw(now, n.own.ip.IsValid(), func(a wire.Address) bool { return n.worthProbing(now, a) })
		n.draws++
		if !ok || !n.probe(now, &dial{to: a, drawn: true}) {
			return
		}
	}
}

func (n *nearSlots) wantsDraw(now time.Time) bool {
	switch {
	case n.draws >= maxDraws || n.dialer.pending(now, wire.ForNear) >= probesAtOnce:
		return false
	case n.table.held(wire.ForRandom) < n.slots.random/2:
		return false // the random slots draw first
	case n.insist && len(n.hints) > 0:
		return false
	}
	return !n.enoughDrawn()
}

// enoughDrawn counts only the drawn peers that are about as near as any.
func (n *nearSlots) enoughDrawn() bool {
	nearest := slices.MinFunc(n.table.peers, byRTT).RTT
	drawn := n.table.count(func(c *conn) bool {
		return c.holds(wire.ForNear) && c.dial.drawn && !nearer(2*nearest, c.RTT)
	})
	return drawn >= n.slots.drawnNear
}

func (n *nearSlots) probe(now time.Time, d *dial) bool {
	d.purpose = wire.ForNear
	if !n.dialer.start(now, d) {
		return false
	}
	n.probed = appendRecent(n.probed, fingerprint(d.to.ID), 2*maxDraws+1)
	return true
}

func (n *nearSlots) worthProbing(now time.Time, a wire.Address) bool {
	if slices.Contains(n.probed, fingerprint(a.ID)) || n.judge.doubted(now, a) || n.pins.has(a.ID) {
		return false
	}
	return n.hasRoomIn(n.cfg.Groups.Of(a.At.Addr()))
}

func (n *nearSlots) hasRoomIn(group uint64) bool {
	return n.table.count(func(c *conn) bool { return c.holds(wire.ForNear) && c.Group == group }) < nearPerGroup
}

// askSomePeer asks, in turn, the nearest peer, which refines, and a random one,
// which finds other regions and which an attacker cannot arrange to be.
func (n *nearSlots) askSomePeer(now time.Time) {
	// Once near peers have failed, only those that deliver are believed.
	choosy := n.insist && n.table.count(n.judge.supplying) > 0
	candidates := n.table.that(func(c *conn) bool {
		rested := now.Sub(c.hints.askedAt)
		if choosy {
			return n.judge.supplying(c) && rested.Seconds() > 1/answersPerSecond
		}
		return rested > probation && n.judge.score(c) >= 0
	})
	if len(candidates) == 0 {
		return
	}
	c := slices.MinFunc(candidates, byRTT)
	random := slices.DeleteFunc(candidates, func(c *conn) bool { return !c.Random })
	n.asks++
	if n.asks%2 == 0 && len(random) > 0 {
		c = n.pick(random)
	}
	n.askForHints(now, c)
	// An answer with nothing new in it is a miss too, or a small network would
	// never stop asking.
	n.misses++
	wait := tickEvery / 2
	if n.misses > giveUpAfter {
		wait = n.jitter(searchEvery)
		if !n.full() {
			wait = n.jitter(min(time.Duration(n.misses-giveUpAfter)*tickEvery, searchEvery))
			n.probed = n.probed[min(len(n.probed), 4):]
		}
	}
	n.askAt = now.Add(wait)
}

func (n *nearSlots) askForHints(now time.Time, c *conn) {
	c.hints = hintState{asked: true, askedAt: now}
	n.env.Send(c.Peer, &wire.GetAddresses{Near: true})
}

func (n *nearSlots) onHints(from *conn, list []wire.Address) {
	from.hints.asked = false
	limit := maxHints
	distant := nearer(slices.MinFunc(n.table.peers, byRTT).RTT, from.RTT)
	settled := n.misses > giveUpAfter && n.full()
	if distant || settled {
		limit = farHints
	}
	limit = min(len(n.hints)+limit, 2*maxHints)
	for _, a := range list {
		if len(n.hints) < limit && !n.table.connected(a.ID) && n.cfg.allowed(a) && addrbook.Plausible(a, from.Origin()) {
			n.hints = append(n.hints, a)
		}
	}
}

// hintsFor samples the peers that are about as far away as asker.
func (n *nearSlots) hintsFor(asker *conn) []wire.Address {
	ring := n.table.that(func(c *conn) bool {
		return c != asker && c.port != 0 && c.record.Streak() == 0 && !n.judge.doubtful(c)
	})
	n.shuffle(ring)
	rank := func(c *conn) int {
		rank := 3 * ringsApart(asker, c)
		if !c.dialled() { // anyone can be an inbound peer
			rank++
		}
		if n.insist && !n.judge.supplying(c) {
			rank += 8
		}
		return rank
	}
	slices.SortStableFunc(ring, func(a, b *conn) int { return cmp.Compare(rank(a), rank(b)) })
	var list []wire.Address
	for _, c := range ring {
		limit := maxHints
		if nearer(min(c.RTT, asker.RTT), max(c.RTT, asker.RTT)) {
			limit = farHints
		}
		a, ok := n.cfg.addressOf(c)
		if ok && len(list) < limit && addrbook.Plausible(a, asker.Origin()) {
			list = append(list, a)
		}
	}
	return list
}

// claim gives c an empty slot, or that of a peer that is clearly farther.
func (n *nearSlots) claim(now time.Time, c *conn) bool {
	// Defence: one subnet gets two near slots.
	if !n.hasRoomIn(c.Group) { // several were probed at once
		return false
	}
	if n.full() {
		rivals := n.displaceableBy(c)
		if len(rivals) == 0 {
			n.misses++
			return false
		}
		farthest := slices.MaxFunc(rivals, byRTT)
		if !nearer(c.RTT, farthest.RTT) {
			return n.displaceHinted(c, rivals)
		}
		n.table.drop(farthest, wire.ByeReplaced)
	}
	n.misses, n.askAt = 0, now
	return true
}

func (n *nearSlots) displaceableBy(c *conn) []*conn {
	return slices.DeleteFunc(n.table.holders(wire.ForNear), func(h *conn) bool {
		if n.judge.mainSupplier(h) {
			return true
		}
		// Under attack, a peer that delivers is not given up for a stranger that is merely near.
		return n.insist && (n.judge.supplying(h) || n.judge.amongBestSuppliers(h)) && !nearer(2*c.RTT, h.RTT)
	})
}

// displaceHinted gives c, if it was drawn, the slot of a hinted peer that is not clearly nearer.
func (n *nearSlots) displaceHinted(c *conn, rivals []*conn) bool {
	if !c.dial.drawn {
		n.misses++
		return false
	}
	hinted := slices.DeleteFunc(rivals, func(h *conn) bool { return h.dial.drawn || nearer(h.RTT, c.RTT) })
	if len(hinted) == 0 || n.enoughDrawn() {
		return false
	}
	n.table.drop(n.judge.worst(hinted), wire.ByeReplaced)
	return true
}

// promote gives a feeler that has delivered an empty slot, or that of a peer that has
// delivered less. It reports whether it did.
func (n *nearSlots) promote(feeler *conn, searching bool) bool {
	if n.full() {
		// Credit takes a minute to fade, so in a search it counts only while a peer still delivers.
		worth := func(c *conn) float64 {
			// Defence: a feeler that delivers outranks peers that only used to.
			if searching && c != feeler && !n.judge.supplying(c) {
				return 0
			}
			return c.record.Recent(n.ticked)
		}
		least := slices.MinFunc(n.table.holders(wire.ForNear), func(a, b *conn) int { return cmp.Compare(worth(a), worth(b)) })
		if worth(least) >= worth(feeler) {
			return false
		}
		n.table.drop(least, wire.ByeReplaced)
	}
	n.table.reassign(feeler, wire.ForNear)
	return true
}

// review drops near peers that fail, and now and then one that is of no use.
func (n *nearSlots) review(now time.Time) {
	if !n.full() && n.askAt.Sub(now) > 2*time.Second && n.misses <= 2*giveUpAfter {
		n.askAt = now
	}
	if !n.table.canReplace() || n.tip.stale(now) {
		return
	}
	// Defence: near peers that fail together go at once.
	for _, c := range n.table.that(func(c *conn) bool { return c.holds(wire.ForNear) && n.judge.failing(c) }) {
		n.table.drop(c, wire.ByeReplaced)
		n.insist = true
		n.resume()
	}
	if n.full() {
		n.swapIdle(now)
	}
}

// swapIdle replaces a near peer that supplies nothing: rarely if enough others
// do, and otherwise at once, since silence is the cheapest way to hold a slot.
func (n *nearSlots) swapIdle(now time.Time) {
	holders := n.table.holders(wire.ForNear)
	nearest := slices.MinFunc(holders, byRTT).RTT
	supplies := func(c *conn) bool { return now.Sub(c.record.LastServed()) < probation }
	suppliers := n.table.count(func(c *conn) bool { return supplies(c) && !nearer(2*nearest, c.RTT) })
	// A node that publishes the blocks is supplied by nobody, and learns nothing from that.
	// Defence: silent near peers go quickly while suppliers are few.
	undersupplied := suppliers < enoughSuppliers && n.table.count(supplies) > 0
	trial := probation
	if undersupplied && n.insist {
		trial = probation / 3
	}
	i := slices.IndexFunc(holders, func(c *conn) bool { return now.Sub(c.since) > trial && !supplies(c) })
	if i < 0 {
		return
	}
	if now.After(n.swapAt) || (undersupplied && n.swaps.Allow(now, nearSwapLimit)) {
		n.swapAt = now.Add(n.jitter(idleSwapEvery))
		n.table.drop(holders[i], wire.ByeReplaced)
		n.resume()
	}
}

// resume restarts a search that had given up, for one more peer.
func (n *nearSlots) resume() {
	n.misses, n.askAt = 0, time.Time{}
	n.draws = max(n.draws-maxDraws/drawnNearSlots, 0)
}
