package peerset

import (
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// Served implements machine.Judge.
func (s *Set) Served(p *machine.Peer, bytes int) {
	if c := connOf(p); c != nil {
		c.record.Served(s.ticked, bytes)
		c.messages.Refund(excusedPerServed)
	}
}

// Failed implements machine.Judge.
func (s *Set) Failed(p *machine.Peer, reason string) {
	if c := connOf(p); c != nil {
		s.failedAt = s.env.Now()
		c.record.Failed(s.failedAt, reason)
	}
}

// Lied implements machine.Judge. It holds even if p has left, or a liar would
// escape by leaving before its bytes were checked.
func (s *Set) Lied(p *machine.Peer, reason string) {
	liar := suspect{p.ID, p.Remote, reason, s.env.Now()}
	if !p.OtherKeys {
		s.ban(liar)
		return
	}
	s.suspects.add(liar)
	s.counters.OtherKeys++
	if c := s.byID[p.ID]; c != nil {
		s.drop(c, wire.ByeOtherKeys)
	}
}

func (s *Set) ban(liar suspect) {
	now := s.env.Now()
	if !s.memory.Banned(now, liar.id) {
		s.memory.Lied(now, liar.id, liar.remote.Addr(), liar.reason)
		s.counters.Banned++
		s.saving.urgent = true
		s.log("banned a peer", "peer", liar.id.String(), "address", liar.remote, "reason", liar.reason)
		if s.cfg.OnBan != nil {
			s.cfg.OnBan(liar.id, liar.reason)
		}
	}
	if c := s.byID[liar.id]; c != nil {
		s.drop(c, wire.ByeBanned)
	}
}

// overLimit records that c is being dropped for what it costs. An honest peer on
// a bad path can be, so this is a failure and not a lie.
func (s *Set) overLimit(c *conn, reason string) {
	s.Failed(c.Peer, reason)
	s.counters.Dropped++
	s.lastDrop = Drop{c.Remote, reason, s.env.Now()}
	s.log("dropped a peer", "peer", c.ID.String(), "address", c.Remote, "reason", reason)
}

// banned reports whether an identity is refused, for a lie or on suspicion of one.
func (s *Set) banned(now time.Time, id wire.PeerID) bool {
	return s.memory.Banned(now, id) || s.suspects.refuses(now, id)
}

// Score implements machine.Judge.
func (s *Set) Score(p *machine.Peer) float64 {
	if c := connOf(p); c != nil {
		return s.score(c)
	}
	return 0
}

func (s *Set) score(c *conn) float64 { return c.record.Score(s.ticked) }
