package peerset

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/addrbook"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// dial is one attempt to connect, from the dial to the listener's hello.
type dial struct {
	to       wire.Address
	purpose  wire.Purpose
	began    time.Time
	affine   bool // drawn for its Affinity
	drawn    bool // for a near slot, from the book and not on a hint
	ask      bool // for addresses, along with the hello
	dialBack bool
	// bootstrap says that the node is the root of its own lineage.
	bootstrap bool
	name      string // by which the operator gave the bootstrap, if any
	// introducer is set for a hole punch. Its address is of use only now, so the
	// book never hears of it.
	introducer *conn
}

// allowed reports whether an address may ever be dialled.
func (s *Set) allowed(a wire.Address) bool {
	ip := a.At.Addr()
	if a.ID == s.cfg.Self || a.At.Port() == 0 || !ip.IsGlobalUnicast() && !ip.IsLoopback() {
		return false
	}
	return len(s.cfg.AllowNets) == 0 ||
		slices.ContainsFunc(s.cfg.AllowNets, func(p netip.Prefix) bool { return p.Contains(ip) })
}

// free reports whether an address may be dialled now.
func (s *Set) free(now time.Time, a wire.Address) bool {
	if s.byID[a.ID] != nil || !s.allowed(a) || s.banned(now, a.ID) {
		return false
	}
	// A shunned host may also be the home of the last honest node.
	if s.memory.Shunned(now, a.At.Addr()) && !s.tip.stale(now) && !s.pinned(a.ID) {
		return false
	}
	return !slices.ContainsFunc(s.dials, func(d *dial) bool { return d.to.ID == a.ID })
}

// start dials, and reports whether it did.
func (s *Set) start(now time.Time, d *dial) bool {
	if !s.running || s.cfg.Hidden && d.purpose != wire.ForPin || !s.free(now, d.to) {
		return false
	}
	if d.to.ID == s.reach.spared && now.Sub(s.reach.sparedAt) < spareFor && !d.dialBack {
		return false
	}
	most := maxDials
	if s.unanswered >= deadStreak {
		most = maxHopelessDials
	}
	perSecond := s.dialRate()
	if !d.bootstrap && (len(s.dials) >= most || !s.dialling.Allow(now, dialLimit.Scale(perSecond/dialsPerSecond))) {
		return false
	}
	d.began = now
	s.dials = append(s.dials, d)
	done := func(p *machine.Peer, err error) { s.dialled(d, connOf(p), err) }
	if d.introducer != nil {
		s.counters.Punches++
		s.env.Punch(d.to, d.introducer.Peer, done)
		return true
	}
	s.counters.Dials++
	s.book.Dialling(d.to, now)
	s.env.Dial(d.to, done)
	return true
}

// dialRate is how many dials a second the link can spare. On thin links a search for
// peers would otherwise delay the blocks, which would make every node search harder.
func (s *Set) dialRate() float64 {
	link := s.env.Link()
	return min(max(min(link.Up, link.Down)*dialShare/handshakeBytes, leastDialsPerSecond), dialsPerSecond)
}

func (s *Set) dialled(d *dial, c *conn, err error) {
	switch {
	case err != nil && s.byID[d.to.ID] == nil:
		if d.introducer == nil {
			s.unanswered++
		} else {
			s.puncher.failed(d.to)
		}
		s.dialFailed(d, err.Error())
	case c == nil || !c.Outbound || c.phase != awaitHello || c.dial != nil:
		// The other side dialled at the same time, and its connection won.
		s.dials = without(s.dials, d)
	default:
		c.dial, c.purpose, s.unanswered = d, d.purpose, 0
		s.sendHello(s.env.Now(), c, 0)
		if d.ask {
			s.askFar(c)
		}
	}
}

func (s *Set) dialFailed(d *dial, why string) {
	if !slices.Contains(s.dials, d) {
		return
	}
	s.dials = without(s.dials, d)
	if d.introducer != nil {
		s.counters.PunchFailures++
		return
	}
	s.counters.DialFailures++
	s.lastFailure = d.to.At.String() + ": " + why
	s.book.Failed(d.to)
}

func (s *Set) recordAnswer(d *dial) {
	if d.introducer == nil {
		s.book.Answered(d.to)
	}
}

// pending counts the dials that still hold a slot.
func (s *Set) pending(now time.Time, p wire.Purpose) (n int) {
	for _, d := range s.dials {
		if d.purpose == p && now.Sub(d.began) < hedgeAfter {
			n++
		}
	}
	return n
}

// claimSlot reports whether c, which has just answered a dial, is to stay.
func (s *Set) claimSlot(now time.Time, c *conn, m *wire.Hello) bool {
	switch c.purpose {
	case wire.ForRandom:
		s.saving.urgent = s.saving.urgent || s.held(wire.ForRandom) < anchorCount
		return s.held(wire.ForRandom) < s.slots.random
	case wire.ForNear:
		return s.claimNearSlot(now, c)
	case wire.ForHistory:
		return s.claimHistorySlot()
	case wire.ForPunch:
		return s.puncher.claimSlot()
	case wire.ForScout:
		return s.claimScoutSlot(now, m)
	}
	return c.purpose == wire.ForPin && s.pinned(c.ID)
}

// fill dials for the slots that are empty.
func (s *Set) fill(now time.Time) {
	if s.cfg.Hidden || s.yields(now) {
		return
	}
	// Half of the slots wait for the book to grow. Otherwise the first nodes of
	// a network would be everyone's peers.
	want := min(s.slots.random/2+int(now.Sub(s.started)/time.Second), s.slots.random)
	for n := s.held(wire.ForRandom) + s.pending(now, wire.ForRandom); n < want && s.dialRandom(now); n++ {
	}
	s.searchNear(now)
}

// yields reports that empty slots are left so for now. Where there are not enough
// listeners to fill everyone's, each dial only evicts another node, who dials in
// turn. So the better a node is supplied, the longer it waits after finding one full.
func (s *Set) yields(now time.Time) bool {
	since := now.Sub(s.crowdedOutAt)
	if since > maxYield || s.tip.stale(now) || now.Sub(s.betrayedAt) < grudge {
		return false
	}
	n := s.count(func(c *conn) bool { return c.dial != nil && s.supplying(c) })
	return since < time.Duration(n*n*n)*yieldUnit
}

func (s *Set) dialRandom(now time.Time) bool {
	d := &dial{purpose: wire.ForRandom, ask: s.wantsAddresses()}
	for len(s.anchors) > 0 {
		if d.to, s.anchors = s.anchors[0], s.anchors[1:]; s.start(now, d) {
			return true
		}
	}
	var groups []uint64
	affine := 0
	note := func(other *dial) {
		groups = append(groups, s.cfg.Groups.Of(other.to.At.Addr()))
		if other.affine {
			affine++
		}
	}
	for _, c := range s.holders(wire.ForRandom) {
		note(c.dial)
	}
	for _, other := range s.dials {
		if other.purpose == wire.ForRandom && now.Sub(other.began) < hedgeAfter {
			note(other)
		}
	}
	d.affine = affine*RandomSlots < affineSlots*(len(groups)+1) && s.reach.self.IsValid()
	var ok bool
	d.to, ok = s.draw(now, d.affine, func(a wire.Address) bool {
		// Answers favour lucky addresses, so the plain draws have to avoid them.
		return !slices.Contains(groups, s.cfg.Groups.Of(a.At.Addr())) && !s.doubted(now, a) &&
			(d.affine || !addrbook.Lucky(s.reach.self, a.At.Addr()))
	})
	if !ok {
		// Diversity gives way rather than leave slots empty.
		d.to, ok = s.draw(now, d.affine, func(wire.Address) bool { return true })
	}
	return ok && s.start(now, d)
}

// doubted reports whether an earlier connection with a's host did badly.
func (s *Set) doubted(now time.Time, a wire.Address) bool {
	return -s.memory.Doubt(now, a.At.Addr()) < poorScore/2
}

func (s *Set) draw(now time.Time, affine bool, accept func(wire.Address) bool) (wire.Address, bool) {
	q := addrbook.Query{Now: now, Patience: patience, Self: s.likelySelf(),
		Accept: func(a wire.Address) bool { return s.free(now, a) && !s.pinned(a.ID) && accept(a) }}
	if affine {
		q.BestOf = affineDraws
	}
	if s.tip.stale(now) || len(s.peers) == 0 {
		q.Patience = starvedPatience
	}
	return s.book.Draw(q)
}

// review frees the outbound slots whose holders should not keep them.
func (s *Set) review(now time.Time) {
	if now.Before(s.reviewAt) {
		return
	}
	s.reviewAt = now.Add(time.Second)
	if s.betrayed() {
		s.betrayedAt = now
	}
	s.countSightings()
	s.spareAPeer(now)
	s.reviewHistory(now)
	s.reviewNear(now)
	random := s.holders(wire.ForRandom)
	if len(random) <= s.slots.tenured || !s.spoiltForChoice() {
		return
	}
	if worst := s.worst(random[s.slots.tenured:]); s.failing(worst) {
		s.drop(worst, wire.ByeReplaced)
	} else if now.After(s.rotateAt) && !s.tip.stale(now) {
		s.rotateAt = now.Add(s.jitter(rotateEvery))
		younger := random[min(anchorCount, s.slots.tenured):]
		if c := younger[s.env.Rand().IntN(len(younger))]; !s.mainstay(c) {
			s.drop(c, wire.ByeReplaced)
		}
	}
}

// spoiltForChoice reports whether a peer that is dropped can be replaced. In a
// small network a poor peer is better than none.
func (s *Set) spoiltForChoice() bool {
	untried, tried := s.book.Len()
	return untried+tried > s.unpunched()+s.slots.random
}

// unpunched counts the peers that may be in the book.
func (s *Set) unpunched() int { return s.count(func(c *conn) bool { return !c.Punched }) }

func (s *Set) worst(list []*conn) *conn {
	return slices.MinFunc(list, func(a, b *conn) int { return cmp.Compare(s.score(a), s.score(b)) })
}

// poor reports whether c fails enough to lose an outbound slot.
func (s *Set) poor(c *conn) bool {
	return (s.score(c) < poorScore || c.record.Streak() >= 2) && !s.mainstay(c)
}

// betrayed reports that many peers have just failed while others have served.
// That is no accident, nor the fault of this node's link, so one failure is enough.
func (s *Set) betrayed() bool {
	lately := s.ticked.Add(-s.tip.staleAfter())
	failed := s.count(func(c *conn) bool { return c.record.Streak() > 0 && c.record.LastFailed().After(lately) })
	return failed >= betrayers && s.count(s.supplying) > 0
}

// supplying reports whether c has served the last block or two, and not failed since.
func (s *Set) supplying(c *conn) bool {
	return c.record.Streak() == 0 && s.ticked.Sub(c.record.LastServed()) < s.tip.staleAfter()
}

// mainstay reports whether c has lately supplied a large part of what the node
// needed. It may be the only honest peer, however slow or far it is. Credit takes
// a minute to fade, so one that delivers is compared only with others that still do.
func (s *Set) mainstay(c *conn) bool {
	total, delivers := 0.0, s.supplying(c)
	for _, other := range s.peers {
		if !delivers || s.supplying(other) {
			total += other.record.Recent(s.ticked)
		}
	}
	return c.record.Recent(s.ticked) > total/4
}
