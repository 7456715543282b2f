package peerset

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// A node that can be dialled introduces its inbound peers to each other, so that
// they can punch holes in their NATs. It carries nothing else between them. It names
// only peers that have asked for it, at the endpoints that their handshakes have
// proved, so it cannot be used to aim packets at anyone else.
const (
	// Requests to dial beyond this go unanswered, so that a few peers cannot use up
	// everyone's requests to listen.
	introductionsPerSecond = 0.2
	introductionBurst      = 4
	// rememberedIntroductions keeps a peer from meeting the same few again and again.
	rememberedIntroductions = 32
)

// applicantState is what a peer has asked of this node as an introducer.
type applicantState struct {
	listens  bool // its request to listen is unused
	requests tokenbucket.Bucket
	met      recentIDs
}

// mayApply reports whether c's endpoint is one at which a hole could be punched.
func (c *conn) mayApply() bool { return c.phase == joined && !c.Outbound && !c.TCP && !c.Punched }

func (s *Set) onGetIntroduction(now time.Time, c *conn, m *wire.GetIntroduction) {
	if s.cfg.Hidden || !c.mayApply() {
		return
	}
	if m.Listen {
		c.asApplicant.listens = true
		return
	}
	if s.score(c) < 0 || !c.asApplicant.requests.Allow(now, introductionLimit) {
		return
	}
	listener := s.listenerFor(c)
	if listener == nil {
		return
	}
	listener.asApplicant.listens = false
	listener.asApplicant.met.add(c.ID)
	c.asApplicant.met.add(listener.ID)
	s.counters.Introductions++
	s.env.Send(listener.Peer, &wire.Introduction{Listen: true, Peer: c.observed()})
	s.env.Send(c.Peer, &wire.Introduction{Peer: listener.observed()})
}

// listenerFor picks a waiting peer that is likely to be near dialler, or nil.
func (s *Set) listenerFor(dialler *conn) *conn {
	waiting := s.peersThat(func(c *conn) bool {
		if c == dialler || !c.asApplicant.listens || s.score(c) < 0 {
			return false
		}
		if c.asApplicant.met.has(dialler.ID) || dialler.asApplicant.met.has(c.ID) {
			return false
		}
		return plausible(c.observed(), dialler.Remote.Addr()) && plausible(dialler.observed(), c.Remote.Addr())
	})
	if len(waiting) == 0 {
		return nil
	}
	s.env.Rand().Shuffle(len(waiting), func(i, j int) { waiting[i], waiting[j] = waiting[j], waiting[i] })
	return slices.MinFunc(waiting, func(a, b *conn) int { return ringsApart(dialler, a) - ringsApart(dialler, b) })
}

func (c *conn) observed() wire.Address { return wire.Address{ID: c.ID, At: c.Remote} }

// recentIDs holds the fingerprints of the nodes that a peer has been introduced to, oldest first.
type recentIDs []uint32

func (r recentIDs) has(id wire.PeerID) bool { return slices.Contains(r, fingerprint(id)) }

func (r *recentIDs) add(id wire.PeerID) {
	*r = append((*r)[max(len(*r)+1-rememberedIntroductions, 0):], fingerprint(id))
}
