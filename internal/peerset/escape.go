package peerset

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/wire"
)

// A node cannot tell an eclipse from a halted sequencer, so it does what is
// cheap in both: it says hello to random nodes, quickly at first, and gives a
// trial only to one that claims a heavier head.
const (
	// minStaleAfter and two and a half block intervals must both have passed.
	minStaleAfter = 4 * time.Second
	maxInterval   = 30 * time.Second
	// The gap between scouts is the time spent stale over scoutPace, which
	// comes to 160 of them in the first minute and 110 in the next nine.
	scoutPace = 48
	// feelEvery is the gap while the tip is fresh. Such scouts test the book.
	feelEvery = 45 * time.Second
	// minTrial grows with the time spent stale, for the sake of slow peers.
	minTrial = 3 * time.Second
	// oldHead is an age that no ordinary delay or clock error explains.
	oldHead = 15 * time.Second
	// maxAge keeps sums of ages from overflowing, whatever time is signed.
	maxAge = 100 * 365 * 24 * time.Hour
)

// tipWatch decides whether the head is keeping up. It compares the age of each
// head with that of earlier ones, so a wrong local clock does not matter, and
// an attacker cannot keep a node quiet by releasing blocks ever later.
type tipWatch struct {
	weight, height uint64
	signed         time.Time     // the head
	interval       time.Duration // between blocks, as signed
	usualAge       time.Duration // the least recent age of a head on arrival
	changedAt      time.Time
	freshAt        time.Time
	scoutAt        time.Time
	searching      bool
	leads          []wire.Address // from a peer that supplies, to be scouted first
	leadsAt        time.Time
	everFresh      bool // it has had a head that was signed since the start
}

func (t *tipWatch) staleAfter() time.Duration { return max(minStaleAfter, t.interval*5/2) }

func (t *tipWatch) staleFor(now time.Time) time.Duration {
	return now.Sub(t.freshAt) - t.staleAfter()
}

func (t *tipWatch) stale(now time.Time) bool { return t.staleFor(now) > 0 }

// HeadChanged reports the applied head: once at the start, then at each change.
func (s *Set) HeadChanged(h *chain.Header) {
	t, now := &s.tip, s.env.Now()
	signed := time.UnixMilli(int64(h.TimeMs))
	age := min(max(now.Sub(signed), -maxAge), maxAge)
	// If the signer's clock has gone back, the ages before say nothing of those to come.
	if t.changedAt.IsZero() || signed.Add(t.staleAfter()).Before(t.signed) {
		t.usualAge = age
	} else if h.Height == t.height+1 && t.height > 0 {
		t.interval += (min(max(signed.Sub(t.signed), 0), maxInterval, 2*t.staleAfter()) - t.interval) / 8
	}
	// The usual age creeps up, so that a clock that was stepped is forgiven.
	t.usualAge = min(age, t.usualAge+min(now.Sub(t.changedAt), time.Minute)/16)
	if age < t.usualAge+t.staleAfter() && h.Weight != t.weight {
		t.freshAt, t.everFresh = now, t.everFresh || s.running && signed.After(s.started)
	}
	t.weight, t.height, t.signed, t.changedAt = h.Weight, h.Height, signed, now
	for _, liar := range s.suspects.convict(signed) {
		s.env.After(0, func() { s.ban(liar) })
	}
}

func (s *Set) scout(now time.Time) {
	t := &s.tip
	// Other peers cannot help a node that its own cores or its own downlink hold back.
	linkFull := s.env.Link().DownBusy && s.suppliers(now) >= enoughSuppliers
	if linkFull || s.cfg.Replaying != nil && s.cfg.Replaying() {
		t.freshAt = now
	}
	s.judgeScouts(now)
	if stale := t.stale(now) || s.hangsByAThread(now); stale != t.searching {
		t.searching, t.scoutAt = stale, now
		if stale {
			s.log("new blocks come late or from too few: looking for better peers", "height", t.height, "peers", len(s.peers))
		} else {
			t.scoutAt = now.Add(s.jitter(feelEvery))
		}
	}
	s.askForLeads(now)
	s.tryFormerSuppliers(now)
	// A scout that does not answer has told us nothing, and is made up for.
	for _, d := range s.dials {
		if age := now.Sub(d.began); t.searching && d.purpose == wire.ForScout && age >= hedgeAfter && age < hedgeAfter+tickEvery {
			s.sendScout(now)
		}
	}
	for ; !now.Before(t.scoutAt); t.scoutAt = t.scoutAt.Add(s.scoutGap(now)) {
		if !s.sendScout(now) {
			t.scoutAt = now
		}
	}
}

// hangsByAThread reports that peers have been failing, and that very few supply
// the node. One distant peer can be a little slower than the chain, and then
// the head falls behind too gently to look stale.
func (s *Set) hangsByAThread(now time.Time) bool {
	if now.Sub(s.failedAt) > grudge || !s.spoiltForChoice() {
		return false
	}
	n := s.suppliers(now)
	return n > 0 && n < enoughSuppliers/2
}

// askForLeads asks a supplier whom it knows. Its sample is free of whatever has
// poisoned this node's book, and would be lost among the rest if put there.
func (s *Set) askForLeads(now time.Time) {
	t := &s.tip
	if !t.searching || len(t.leads) > 0 || now.Sub(t.leadsAt).Seconds() < 1/answersPerSecond {
		return
	}
	suppliers := s.peersThat(func(c *conn) bool { return c.dial != nil && now.Sub(c.record.LastServed()) < t.staleAfter() })
	if n := len(suppliers); n > 0 && n < enoughSuppliers {
		c := suppliers[s.env.Rand().IntN(n)]
		c.askedLeads, t.leadsAt = true, now
		s.askFar(c)
	}
}

// nextScout follows a lead three times in four. No address gets a second try
// while others have had none.
func (s *Set) nextScout(now time.Time) (wire.Address, bool) {
	untried := func(a wire.Address) bool { return s.book.Dialled(a).Before(now.Add(-patience)) }
	for t, follow := &s.tip, s.env.Rand().IntN(4) > 0; follow && len(t.leads) > 0; {
		a := t.leads[0]
		if t.leads = t.leads[1:]; untried(a) && s.free(now, a) && !s.doubted(now, a) {
			return a, true
		}
	}
	affine := s.env.Rand().IntN(2) == 0 && s.reach.self.IsValid()
	if a, ok := s.draw(now, affine, untried); ok {
		return a, true
	}
	return s.draw(now, affine, func(wire.Address) bool { return true })
}

// Starved reports that the node is looking for peers and has next to no suppliers.
func (s *Set) Starved() bool { return s.tip.searching && s.suppliers(s.ticked) < enoughSuppliers/2 }

func (s *Set) suppliers(now time.Time) int {
	return s.count(func(c *conn) bool { return now.Sub(c.record.LastServed()) < s.tip.staleAfter() })
}

func (s *Set) scoutGap(now time.Time) time.Duration {
	if !s.tip.searching {
		return s.jitter(feelEvery)
	}
	// Verified bytes prove that the chain has not halted.
	if n := s.suppliers(now); n > 0 && n < enoughSuppliers {
		return tickEvery / 4
	}
	return min(max(s.tip.staleFor(now)/scoutPace, tickEvery/4), feelEvery)
}

func (s *Set) sendScout(now time.Time) bool {
	if s.held(wire.ForScout)+s.pending(now, wire.ForScout) >= s.slots.scouts {
		return false
	}
	a, ok := s.nextScout(now)
	d := &dial{to: a, purpose: wire.ForScout, dialBack: !s.reach.called && !s.tip.searching}
	if !ok || !s.start(now, d) {
		return false
	}
	if s.tip.searching {
		s.counters.Scouts++
	}
	return true
}

func (s *Set) claimScoutSlot(now time.Time, m *wire.Hello) bool {
	behind := s.tip.stale(now) || now.Sub(s.tip.signed) > oldHead
	if !(behind && m.Weight > s.tip.weight || s.hangsByAThread(now) && m.Weight >= s.tip.weight) {
		return false
	}
	if holders := s.holders(wire.ForScout); len(holders) >= s.slots.scouts {
		s.drop(s.worst(holders), wire.ByeDone)
	}
	return true
}

// unsupplied reports that the tip is stale, and that no peer is delivering.
func (s *Set) unsupplied(now time.Time) bool { return s.tip.stale(now) && s.suppliers(now) == 0 }

// triesAsScout gives a trial to a peer that claims to be ahead, and for which
// there is no slot of the kind that it was dialled for. If it were closed, its next
// turn would come only after every other address has had one.
func (s *Set) triesAsScout(now time.Time, c *conn, m *wire.Hello) bool {
	if c.Punched || !s.unsupplied(now) || !s.claimScoutSlot(now, m) {
		return false
	}
	c.purpose = wire.ForScout
	return true
}

func (s *Set) noteFormerSupplier(c *conn) {
	a, dialable := s.Address(c.Peer)
	switch {
	case c.record.Streak() > 0:
		s.former.remove(c.ID)
	case c.record.Total() > 0 && dialable:
		s.former.add(a, s.ticked)
	}
}

func (s *Set) tryFormerSuppliers(now time.Time) {
	if !s.unsupplied(now) {
		return
	}
	// When the chain halts every node does this, so it slows as the scouts do.
	for _, a := range s.former.due(now, max(formerSupplierGap, maxFormerSuppliers*s.scoutGap(now)/2)) {
		s.start(now, &dial{to: a, purpose: wire.ForScout})
	}
}

// judgeScouts ends trials. A scout that has delivered takes the near slot of a
// peer that has delivered less.
func (s *Set) judgeScouts(now time.Time) {
	trial := min(max(s.tip.staleFor(now)/4, minTrial), starvedTimeout)
	if s.suppliers(now) > 0 {
		trial = minTrial // another slow peer is not what is missing
	}
	for _, c := range s.holders(wire.ForScout) {
		// A first block over a new, long connection takes longer than a trial.
		age, arrived := now.Sub(c.since), s.env.Arrived(c.Peer, wire.Bulk)
		sending := c.record.Total() == 0 && arrived > 0 && age < starvedTimeout
		if sending || age < trial+4*c.RTT {
			continue
		}
		if c.record.Total() > 0 && s.vacateNearSlot(c) {
			// What it knows is worth more than all that the node has heard so far.
			c.purpose = wire.ForNear
			s.askFar(c)
			s.askForHints(now, c)
		} else {
			s.drop(c, wire.ByeDone)
		}
	}
}

func (s *Set) vacateNearSlot(scout *conn) bool {
	holders := s.holders(wire.ForNear)
	if len(holders) < s.slots.near {
		return true
	}
	// Credit takes a minute to fade, so in a search it counts only while a peer still delivers.
	worth := func(c *conn) float64 {
		if s.tip.searching && c != scout && !s.supplying(c) {
			return 0
		}
		return c.record.Recent(s.ticked)
	}
	least := slices.MinFunc(holders, func(a, b *conn) int { return cmp.Compare(worth(a), worth(b)) })
	if worth(least) >= worth(scout) {
		return false
	}
	s.drop(least, wire.ByeReplaced)
	return true
}
