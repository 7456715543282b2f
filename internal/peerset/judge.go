package peerset

import (
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// Served implements machine.Judge.
func (s *Set) Served(p *machine.Peer, bytes int) {
	if c := connOf(p); c != nil {
		c.record.Served(s.ticked, bytes)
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
	now := s.env.Now()
	if !s.memory.Banned(now, p.ID) {
		s.memory.Lied(now, p.ID, p.Remote.Addr(), reason)
		s.counters.Banned++
		s.saving.urgent = true
		s.log("banned a peer", "peer", p.ID.Short(), "address", p.Remote, "reason", reason)
		if s.cfg.OnBan != nil {
			s.cfg.OnBan(p.ID, reason)
		}
	}
	if c := s.byID[p.ID]; c != nil {
		s.drop(c, wire.ByeBanned)
	}
}

// Score implements machine.Judge.
func (s *Set) Score(p *machine.Peer) float64 {
	if c := connOf(p); c != nil {
		return s.score(c)
	}
	return 0
}

func (s *Set) score(c *conn) float64 { return c.record.Score(s.ticked) }
