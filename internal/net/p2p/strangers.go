package p2p

import (
	"errors"
	"slices"
	"time"
)

// A stranger is a connection that the machine has yet to admit, or has closed. It costs its maker
// nothing but a handshake. So all of them share one budget of places and one
// of bytes, and when either runs out it is one of them that goes. Refusing the
// next instead would let a few addresses shut everyone out.
const (
	// maxStrangers is above the peer set's own limit, which knows better whom to keep.
	maxStrangers = 576
	// strangersBytes is several times what as many handshakes and hellos take.
	// It keeps them from using up the memory and the time that are meant for peers.
	strangersBytes = 24 << 20
	trimEvery      = 100 * time.Millisecond
)

var (
	errCrowded  = errors.New("too many connections have not been admitted")
	errTooEarly = errors.New("sent too much before it was admitted")
)

// strangers belongs to the turn.
type strangers struct {
	conns    []*conn // oldest first
	trimming bool
}

// watchStranger counts c among the strangers until it is admitted or has ended.
func (n *Network) watchStranger(c *conn) {
	s := &n.strangers
	s.prune()
	if slices.Contains(s.conns, c) {
		return
	}
	s.conns = append(s.conns, c)
	// Defence: strangers give way to newcomers.
	if len(s.conns) > maxStrangers {
		i := slices.IndexFunc(s.conns, func(c *conn) bool { return c.closing })
		if i < 0 {
			i = max(slices.IndexFunc(s.conns, func(c *conn) bool { return !c.peer.Outbound }), 0)
		}
		s.conns[i].cancel(errCrowded)
	}
	n.spareSockets()
	if !s.trimming {
		s.trimming = true
		n.After(trimEvery, n.trimStrangers)
	}
}

// spareSockets ends the oldest stranger that holds an inbound socket, if strangers have more than their part of those.
func (n *Network) spareSockets() {
	holders := slices.DeleteFunc(slices.Clone(n.strangers.conns), func(c *conn) bool { return c.quic != nil || c.peer.Outbound || c.ctx.Err() != nil })
	if limit := n.scaledToSockets(maxStrangers); limit < maxStrangers && len(holders) > limit {
		holders[0].cancel(errCrowded)
	}
}

func (s *strangers) prune() {
	s.conns = slices.DeleteFunc(s.conns, func(c *conn) bool { return (!c.peer.Stranger && !c.closing) || c.ctx.Err() != nil })
}

// trimStrangers ends the connections that have sent the most, until the
// rest are within their budget.
func (n *Network) trimStrangers() {
	s := &n.strangers
	s.prune()
	s.trimming = len(s.conns) > 0
	if s.trimming {
		n.After(trimEvery, n.trimStrangers)
	}
	received, total := make([]uint64, len(s.conns)), uint64(0)
	for i, c := range s.conns {
		if c.peer.Stranger {
			received[i], _ = c.wireBytes()
			total += received[i]
		}
	}
	// Defence: strangers share one budget of bytes.
	for total > strangersBytes {
		i := slices.Index(received, slices.Max(received))
		s.conns[i].cancel(errTooEarly)
		total -= received[i]
		received[i] = 0
	}
}

// mayAnswer reports whether c may use the bulk stream. Nothing has been asked of a stranger.
func (c *conn) mayAnswer() (may bool) {
	c.network.Call(func() { may = !c.peer.Stranger })
	return may
}
