package peerset

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/peers/addrbook"
	"github.com/tessel-network/tessel/wire"
)

const (
	// The book has a turn every feelEvery while the node needs nothing. Such feelers test its addresses.
	// Defence: feelers test the book while the tip is fresh.
	feelEvery = 45 * time.Second
	// The other sources then have one every routineGap. 16,000 nodes cost three bootstraps under 1 Mbit/s each.
	routineGap = 10 * time.Minute
	// In need, the gap between feelers is the time spent so over searchPace, which
	// comes to 160 of them in the first minute and 110 in the next nine.
	searchPace     = 48
	leastFeelerGap = tickEvery / 4
	// The latest maxFormerSuppliers are each dialled at most every formerSupplierGap, which is under one dial a second.
	maxFormerSuppliers = 4
	formerSupplierGap  = 5 * time.Second
)

// search looks for an honest peer, and never stops. It says hello to the addresses of three sources:
// the bootstraps, the peers that used to supply the node, and the book. [trials] decides who stays.
//
// Each source has turns of its own, which come by the clock. A node's need makes them come sooner, ever
// less so as it lasts, since an eclipse looks just like a halted chain. So peers that make the
// node look content only bring it back to its routine, and those that fill one source take no turn from another.
type search struct {
	*base
	table     *table
	judge     *judge
	dialer    *dialer
	own       *ownAddress
	discovery *discovery
	trials    *trials

	sources []*source
	urgent  bool           // the tip is stale, comes from too few, or cannot be proved new
	former  rotation       // the latest peers that left after delivering, and had not failed since
	leads   []wire.Address // from a peer that supplies, to be tried before the book's own
	leadsAt time.Time
}

// source is one kind of address, and its place in the search.
type source struct {
	// gap is the mean time between its turns, as the node's need now stands.
	gap func(now time.Time) time.Duration
	// take uses a turn. If it reports false, the turn stays open.
	take func(now time.Time) bool
	// wait is the time until the next turn, counted in gaps. So when the chain halts, and
	// every node's gap shrinks at once, their turns stay as far out of step as they were.
	wait float64
}

func (s *search) start(bs *bootstraps) {
	// Where dials are scarce, the first have them.
	s.sources = []*source{
		{gap: bs.gap, take: bs.visitNext},
		{gap: s.formerGap, take: s.tryFormerSupplier, wait: s.drawWait()},
		{gap: s.bookGap, take: s.tryBook, wait: s.drawWait()},
	}
}

func (s *search) drawWait() float64 {
	// Defence: peers cannot tell when a node will visit its bootstraps.
	return 0.5 + s.env.Rand().Float64()
}

func (s *search) tick(now time.Time) {
	s.reviewNeed(now)
	s.trials.review(now, s.urgent)
	// Defence: a node with one supplier follows that supplier's leads.
	s.askForLeads(now)
	for _, src := range s.sources {
		src.wait -= float64(tickEvery) / float64(src.gap(now))
		for src.wait <= 0 && src.take(now) {
			src.wait += s.drawWait()
		}
		src.wait = max(src.wait, 0)
	}
	// A feeler that does not answer has told the node nothing, and is made up for.
	for _, d := range s.dialer.dials {
		justOverdue := !d.holdsSlot(now) && d.holdsSlot(now.Add(-tickEvery))
		if s.urgent && d.purpose == wire.ForFeeler && justOverdue {
			s.tryBook(now)
		}
	}
}

func (s *search) reviewNeed(now time.Time) {
	// Other peers cannot help a node that its own cores or its own downlink hold back.
	linkFull := s.env.Link().DownBusy && s.judge.suppliers(now) >= enoughSuppliers
	// Defence: a head that waits for replay starts no search.
	replaying := s.cfg.Replaying != nil && s.cfg.Replaying()
	if linkFull || replaying {
		s.tip.excuse(now)
	}
	// Defence: a node that gets blocks and no proof starts a search.
	if s.cfg.Unproved != nil {
		s.proofs.starvedFor, s.proofs.answerTime = s.cfg.Unproved()
	}
	// Defence: a stale tip starts a search.
	urgent := s.tip.stale(now) || s.judge.fewSuppliersLeft(now) || s.unproved()
	if urgent && !s.urgent {
		s.log("new blocks come late or from too few: looking for better peers", "height", s.tip.height, "peers", len(s.table.peers))
	}
	s.urgent = urgent
}

func (s *search) bookGap(now time.Time) time.Duration {
	if !s.urgent {
		return feelEvery
	}
	// Verified bytes prove that the chain has not halted.
	if n := s.judge.suppliers(now); n > 0 && n < enoughSuppliers {
		return leastFeelerGap
	}
	// Defence: a halted chain causes no storm.
	return min(max(s.tip.staleFor(now)/searchPace, s.proofs.starvedFor/searchPace, leastFeelerGap), feelEvery)
}

func (s *search) tryBook(now time.Time) bool {
	if !s.trials.haveRoom(now) {
		return false
	}
	a, ok := s.draw(now)
	if !ok {
		return true
	}
	started := s.dialer.start(now, &dial{to: a, purpose: wire.ForFeeler})
	if started && s.urgent {
		s.counters.Feelers++
	}
	return started
}

// draw follows a lead three times in four. No address gets a second try while others have had none.
func (s *search) draw(now time.Time) (wire.Address, bool) {
	untried := func(a wire.Address) bool { return s.book.Dialled(a).Before(now.Add(-maxRetryWait)) }
	follow := s.env.Rand().IntN(4) > 0
	for follow && len(s.leads) > 0 {
		a := s.leads[0]
		s.leads = s.leads[1:]
		if untried(a) && s.dialer.free(now, a) && !s.judge.doubted(now, a) {
			return a, true
		}
	}
	affine := s.env.Rand().IntN(2) == 0 && s.own.ip.IsValid()
	if a, ok := s.dialer.draw(now, affine, untried); ok {
		return a, true
	}
	return s.dialer.draw(now, affine, anyAddress)
}

// askForLeads asks a supplier whom it knows. Its sample is free of whatever has
// poisoned this node's book, and would be lost among the rest if it only went there.
func (s *search) askForLeads(now time.Time) {
	if !s.urgent || len(s.leads) > 0 || now.Sub(s.leadsAt).Seconds() < 1/answersPerSecond {
		return
	}
	suppliers := s.table.that(func(c *conn) bool { return c.dialled() && s.judge.servedLately(now, c) })
	if len(suppliers) > 0 && len(suppliers) < enoughSuppliers {
		c := s.pick(suppliers)
		c.askedLeads, s.leadsAt = true, now
		s.discovery.ask(c)
	}
}

func (s *search) onAddresses(c *conn, list []wire.Address) {
	if c.askedLeads {
		c.askedLeads = false
		s.leads = slices.DeleteFunc(slices.Clone(list), func(a wire.Address) bool { return !addrbook.Plausible(a, c.Origin()) })
	}
}

// left remembers a peer that leaves after delivering. An attacker can get among
// those only by delivering, and is taken off by its first failure.
func (s *search) left(c *conn) {
	a, dialable := s.cfg.addressOf(c)
	others := func() []wire.Address {
		return slices.DeleteFunc(s.former.list, func(f wire.Address) bool { return f.ID == c.ID })
	}
	switch {
	case c.record.Streak() > 0:
		s.former.list = others()
	// Defence: a starved node goes back to its former suppliers.
	case c.hasServed() && dialable:
		s.former.list = appendRecent(others(), a, maxFormerSuppliers)
	}
}

// formerGap is short only while nobody delivers. Where listeners are scarce, these are the ones that have just evicted the node.
func (s *search) formerGap(now time.Time) time.Duration {
	if !s.judge.unsupplied(now) {
		return routineGap
	}
	return max(formerSupplierGap, 2*s.bookGap(now)) / time.Duration(max(len(s.former.list), 1))
}

func (s *search) tryFormerSupplier(now time.Time) bool {
	a := s.former.current()
	if s.dialer.free(now, a) && !s.dialer.avoids(now, a) && !s.dialer.start(now, &dial{to: a, purpose: wire.ForFeeler}) {
		return false
	}
	s.former.advance()
	return true
}
