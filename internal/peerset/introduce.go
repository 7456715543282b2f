package peerset

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

const (
	// Requests to dial beyond this go unanswered, so that a few peers cannot use up
	// everyone's requests to listen.
	introductionsPerSecond = 0.2
	introductionBurst      = 4
	// rememberedIntroductions keeps a peer from meeting the same few again and again.
	rememberedIntroductions = 32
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
	met      []uint32 // the fingerprints of those that it has been introduced to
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
	if i.judge.score(c) < 0 || !c.applicant.requests.Allow(now, introductionLimit) {
		return
	}
	listener := i.listenerFor(c)
	if listener == nil {
		return
	}
	listener.applicant.listens = false
	listener.applicant.meet(c)
	c.applicant.meet(listener)
	i.counters.Introductions++
	i.env.Send(listener.Peer, &wire.Introduction{Listen: true, Peer: c.endpoint()})
	i.env.Send(c.Peer, &wire.Introduction{Peer: listener.endpoint()})
}

// listenerFor picks a waiting peer that is likely to be near dialler, or nil.
func (i *introducer) listenerFor(dialler *conn) *conn {
	waiting := i.table.that(func(c *conn) bool {
		if c == dialler || !c.applicant.listens || i.judge.score(c) < 0 {
			return false
		}
		if c.applicant.hasMet(dialler) || dialler.applicant.hasMet(c) {
			return false
		}
		return plausible(c.endpoint(), dialler.Remote.Addr()) && plausible(dialler.endpoint(), c.Remote.Addr())
	})
	if len(waiting) == 0 {
		return nil
	}
	i.shuffle(waiting)
	return slices.MinFunc(waiting, func(a, b *conn) int { return ringsApart(dialler, a) - ringsApart(dialler, b) })
}

func (c *conn) endpoint() wire.Address { return wire.Address{ID: c.ID, At: c.Remote} }

func (a *applicantState) hasMet(other *conn) bool {
	return slices.Contains(a.met, fingerprint(other.ID))
}

func (a *applicantState) meet(other *conn) {
	a.met = appendRecent(a.met, fingerprint(other.ID), rememberedIntroductions)
}
