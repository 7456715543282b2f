package serve

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// A node of release d759740e leaves the relay on a thin link. It then watches some peers, and is slow
// to ask any that has not invited it. An invitation reserves nothing here: its request takes its turn like any other.

const (
	// inviteGap is the least time between two invitations to a peer.
	inviteGap = 100 * time.Millisecond
	// An invitation is for what the uplink sends in invitedTime.
	invitedTime = 150 * time.Millisecond
)

// watching is what a peer has asked to be told.
type watching struct {
	on      bool
	ticking bool // invite is scheduled
	owed    bool // it has asked for an invitation, or used its last
	told    []wire.Span
}

func (s *Server) watch(c *client, m *wire.Watch) {
	w := &c.watching
	w.on, w.owed = !m.Off, true
	if w.on && !w.ticking {
		s.invite(c)
	}
}

func (s *Server) invite(c *client) {
	w := &c.watching
	if w.ticking = w.on && !c.gone; !w.ticking {
		return
	}
	s.env.After(inviteGap, func() { s.invite(c) })
	_, held := s.chain.Held()
	held = held[max(0, len(held)-wire.MaxSpans):]
	if len(held) > 0 && c.head() == nil && (w.owed || !slices.Equal(held, w.told)) {
		w.owed, w.told = false, slices.Clone(held)
		s.env.Send(c.peer, &wire.Have{Blocks: w.told, Bytes: uint32(min(s.env.Link().Up*invitedTime.Seconds(), wire.MaxAnswerBytes))})
	}
}
