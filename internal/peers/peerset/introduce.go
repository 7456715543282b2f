package peerset

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/peers/addrbook"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

const (
	// Requests to dial beyond this go unanswered, so that a few peers cannot use up
	// everyone's requests to listen.
	introductionsPerSecond = 0.2
	introductionBurst      = 4
	// rememberedIntroductions keeps a peer from meeting the same few again and again.
	rememberedIntroductions = 32
	// reintroduceAfter is when a pair may meet again if nobody new is waiting. One of
	// them may have been unable to act on the first introduction.
	reintroduceAfter = machine.PunchWindow
	// eagerIntroductions in one probation are twice what an honest node has if its
	// partners are of no use, since it gives each of them that long.
	eagerIntroductions = 4
	// settledAfter keeps a new connection from being a way to shed that record.
	settledAfter = 5 * time.Second
)

// introducer introduces this node's inbound peers to each other, so that they can punch
// holes in their NATs. It carries nothing else between them. It names only peers that
// have asked for it, at the endpoints that their handshakes have proved, so it cannot be
// used to aim packets at anyone else.
type introducer struct {
	*base
	table *table
	judge *judge
}

// applicantState is what a peer has asked of this node as an introducer.
type applicantState struct {
	listens  bool // its request to listen is unused
	requests tokenbucket.Bucket
	met      []meeting // oldest first
}

// meeting is an introduction to one other peer.
type meeting struct {
	other uint32 // its fingerprint
	at    time.Time
}

// mayApply reports whether c's endpoint is one at which a hole could be punched.
func (c *conn) mayApply() bool { return c.phase == joined && !c.Outbound && !c.TCP && !c.Punched }

func (i *introducer) onRequest(now time.Time, c *conn, m *wire.GetIntroduction) {
	if i.cfg.Hidden || !c.mayApply() {
		return
	}
	if m.Listen {
		c.applicant.listens = true
		return
	}
	// Defence: introductions are rate-limited.
	if i.judge.score(c) < 0 || !c.applicant.requests.Allow(now, introductionLimit) {
		return
	}
	listener := i.listenerFor(now, c)
	if listener == nil {
		return
	}
	listener.applicant.listens = false
	listener.applicant.meet(now, c)
	c.applicant.meet(now, listener)
	i.counters.Introductions++
	i.env.Send(listener.Peer, &wire.Introduction{Listen: true, Peer: c.endpoint()})
	i.env.Send(c.Peer, &wire.Introduction{Peer: listener.endpoint()})
}

// listenerFor picks a waiting peer, or nil: one that is new to dialler, of its standing and
// likely to be near it, or else the one that it has not met for longest.
func (i *introducer) listenerFor(now time.Time, dialler *conn) *conn {
	waiting := i.table.that(func(c *conn) bool {
		// Defence: a node is introduced only if it has asked.
		if c == dialler || !c.applicant.listens || i.judge.score(c) < 0 {
			return false
		}
		if now.Sub(lastMet(c, dialler)) < reintroduceAfter {
			return false
		}
		return addrbook.Plausible(c.endpoint(), dialler.Origin()) && addrbook.Plausible(dialler.endpoint(), c.Origin())
	})
	if len(waiting) == 0 {
		return nil
	}
	i.shuffle(waiting)
	own := standingOf(now, dialler)
	unlike := func(c *conn) int {
		other := standingOf(now, c)
		return int(max(own, other) - min(own, other))
	}
	return slices.MinFunc(waiting, func(a, b *conn) int {
		return cmp.Or(
			lastMet(a, dialler).Compare(lastMet(b, dialler)),
			// Defence: peers that ask for many introductions are paired with each other.
			unlike(a)-unlike(b),
			ringsApart(dialler, a)-ringsApart(dialler, b),
		)
	})
}

// standing is what an introducer can tell of a peer that asks. An honest node is seldom
// waiting, and a Sybil always is, so pairing by chance would give nearly every honest node a
// Sybil. Peers of like standing are paired first, and so asking often gains nothing.
type standing int

const (
	eager    standing = iota // it has only just come, or has had many introductions lately
	modest                   // it asks no more often than a node that gives each partner a trial
	supplier                 // it has supplied this node
)

func standingOf(now time.Time, c *conn) standing {
	met := c.applicant.met
	switch {
	case c.hasServed():
		return supplier
	// Defence: a new connection does not pass for one that asks little.
	case now.Sub(c.since) < settledAfter:
		return eager
	case len(met) >= eagerIntroductions && now.Sub(met[len(met)-eagerIntroductions].at) < probation:
		return eager
	}
	return modest
}

func (c *conn) endpoint() wire.Address { return wire.Address{ID: c.ID, At: c.Remote} }

// lastMet is zero if neither remembers an introduction to the other.
func lastMet(a, b *conn) time.Time {
	if at := a.applicant.lastMet(b); !at.IsZero() {
		return at
	}
	return b.applicant.lastMet(a)
}

func (a *applicantState) lastMet(other *conn) time.Time {
	for _, m := range slices.Backward(a.met) {
		if m.other == fingerprint(other.ID) {
			return m.at
		}
	}
	return time.Time{}
}

func (a *applicantState) meet(now time.Time, other *conn) {
	a.met = appendRecent(a.met, meeting{fingerprint(other.ID), now}, rememberedIntroductions)
}
