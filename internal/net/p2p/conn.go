package p2p

import (
	"bytes"
	"context"
	"errors"
	"net/netip"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// conn is a session that the machine has been told of.
type conn struct {
	*session
	network *Network
	peer    *machine.Peer
	since   time.Time
	streams [wire.Streams]sendQueue

	carrier  *carrier
	arriving *unfinished    // the answer in its bulk stream
	observed netip.AddrPort // this node, as the peer's hello says that it sees it

	// ctx ends when the session is to be closed, which ends its goroutines.
	ctx    context.Context
	cancel context.CancelCauseFunc

	// These belong to the turn.
	closing bool // nothing more is sent or delivered
	wornOut bool // it is about to be ended, as it cannot follow its peer again
	gone    bool // the machine has been told that the connection has ended

	standing standing // as its account has it
	supplied int64    // of peer.Supplied, what the account has been told

	unordered uint32 // see countUnordered
	uploaded  uint64 // see countUpload

	replied int                // bytes of control messages that have been sent, with their packets
	replies tokenbucket.Bucket // see chargeReplies
}

var (
	errReplaced    = errors.New("replaced by a newer connection")
	errSupplanted  = errors.New("replaced by a newer connection from elsewhere")
	errSlow        = errors.New("did not read what it was sent")
	errClosed      = errors.New("closed by this node")
	errGoodbye     = errors.New("closed by the peer")
	errStreamTwice = errors.New("a stream was opened twice")
)

// connected is called by the host, which serves no stream of c until it returns.
func (n *Network) connected(_ network.Network, c network.Conn) {
	s := sessionOf(c)
	if s == nil { // a circuit
		return
	}
	s.hosted = c
	if s.dial != nil {
		s.dial.connected(s)
		return
	}
	defer s.leaveGate()
	n.adoptOrClose(s, func() {
		punched := s.quic != nil && n.quic.partners.expects(s)
		// Defence: the port that dials accepts only a node that has been introduced.
		if punched || s.quic == nil || s.port == n.quic.listening {
			n.adopt(s, punched)
		}
	})
}

// adoptOrClose runs a turn, and closes s unless that turn adopted it.
func (n *Network) adoptOrClose(s *session, turn func()) {
	n.Call(turn)
	if s.adopted.Load() == nil {
		s.forgotten.Store(true)
		s.close()
	}
}

// adopt hands a session to the machine.
func (n *Network) adopt(s *session, punched bool) (*machine.Peer, error) {
	old := n.byID[s.id]
	switch {
	case s.id == n.self.ID:
		return nil, errSelf
	case old != nil && old.outranks(s.dial != nil):
		return nil, machine.ErrConnected
	case old != nil:
		old.cancel(old.whyReplaced(s))
		old.forget()
	}
	c := n.newConn(s, punched)
	if punched {
		n.cfg.Log.Debug("punched a hole", "remote", c.remote, "outbound", c.peer.Outbound)
	}
	n.machine.Connected(c.peer)
	c.updateStanding()
	if c.peer.Stranger {
		n.watchStranger(c)
	}
	return c.peer, nil
}

// outranks decides between c and a new connection to the same peer, in a way
// that both ends agree on. Of two that crossed, the one dialled by the lower id
// stays. Otherwise the peer has lost c, and the new one stays.
func (c *conn) outranks(newIsOutbound bool) bool {
	if c.closing || c.peer.Outbound == newIsOutbound || time.Since(c.since) > crossingWindow {
		return false
	}
	selfIsLower := bytes.Compare(c.network.self.ID[:], c.id[:]) < 0
	return c.peer.Outbound == selfIsLower
}

// whyReplaced tells a connection that may be a twin's from one that has only crossed with c, or follows it from the same port.
func (c *conn) whyReplaced(by *session) error {
	crossed := c.peer.Outbound != (by.dial != nil) && time.Since(c.since) <= crossingWindow
	if crossed || by.remote == c.remote {
		return errReplaced
	}
	return errSupplanted
}

func (n *Network) newConn(s *session, punched bool) *conn {
	c := &conn{
		session: s,
		network: n,
		peer:    &machine.Peer{ID: s.id, Remote: s.remote, Outbound: s.dial != nil, TCP: s.quic == nil, Punched: punched, RTT: s.rtt},
		since:   time.Now(),
	}
	c.ctx, c.cancel = context.WithCancelCause(n.ctx)
	n.conns[c.peer], n.byID[s.id] = c, c
	n.gate.connections.Add(1)
	c.carrier, c.arriving = newCarrier(c), c.account.newUnfinished(nil)
	for id := range wire.Streams {
		l := &c.streams[id]
		l.conn, l.id = c, id
		l.woken = make(chan struct{}, 1)
		n.routines.Go(func() {
			if err := l.write(); err != nil {
				c.fail(err)
			}
		})
	}
	s.adopted.Store(c)
	n.routines.Go(c.awaitEnd)
	return c
}

// fail ends c for an error of one of its parts. If QUIC has ended the connection, its
// reason is the true one: the host then resets every stream.
func (c *conn) fail(err error) {
	if c.quic != nil && c.quic.Context().Err() != nil {
		err = context.Cause(c.quic.Context())
	}
	c.cancel(err)
}

// awaitEnd cleans up once either the node or the transport has ended the connection.
func (c *conn) awaitEnd() {
	select {
	case <-c.ctx.Done():
	case <-c.account.ended.Done():
	}
	if context.Cause(c.ctx) == errSupplanted {
		c.hosted.CloseWithError(network.ConnSupplanted)
	}
	c.close()
	if cause := context.Cause(c.account.ended); cause == errClosed {
		c.fail(cause)
	} else {
		c.cancel(cause)
	}
	n := c.network
	// Defence: a source that has flooded with tiny frames waits for its next handshake.
	if context.Cause(c.account.ended) == errFragmenting {
		n.gate.holdOff(c.remote.Addr())
	}
	n.gate.connections.Add(-1)
	n.Call(c.forget)
}

// forget tells the machine, once, that c has gone.
func (c *conn) forget() {
	if c.gone {
		return
	}
	n := c.network
	n.noteSupplanted(c)
	c.closing, c.gone = true, true
	c.forgotten.Store(true)
	// Defence: connections that end leave nothing behind (CVE-2023-40583).
	delete(n.conns, c.peer)
	delete(n.byID, c.id)
	c.carrier.close()
	n.noteFlow(c)
	in, out := c.wireBytes()
	n.traffic.closedIn += in
	n.traffic.closedOut += out
	n.countUpload(c)
	n.cfg.Log.Debug("connection ended", "peer", c.id.String(), "remote", c.remote, "cause", context.Cause(c.ctx))
	c.peer.Dropped = c.offence()
	n.machine.Disconnected(c.peer)
}

// offence says which limit the connection was ended for, if any.
func (c *conn) offence() string {
	for _, err := range []error{errOverBudget, errFragmenting, errLongFrame, errMoved, errSlow, errTooEarly} {
		if err == context.Cause(c.account.ended) || err == context.Cause(c.ctx) {
			return err.Error()
		}
	}
	return ""
}

// Close implements machine.Env. The end of the control stream tells the peer
// that it has had everything, and it closes the session.
func (n *Network) Close(p *machine.Peer) {
	c := n.conns[p]
	if c == nil || c.closing {
		return
	}
	c.abandon()
	n.watchStranger(c)
	for id := range wire.Streams {
		c.streams[id].finish()
	}
	n.After(lingerTimeout, func() { c.cancel(errClosed) })
}

// abandon stops sending and delivering at once. The machine hears of it as the turn ends.
func (c *conn) abandon() {
	c.closing = true
	c.updateStanding()
	c.network.soon = append(c.network.soon, c.forget)
}

// open finds the connection that p stands for, unless it is closing.
func (n *Network) open(p *machine.Peer) *conn {
	if c := n.conns[p]; c != nil && !c.closing {
		return c
	}
	return nil
}

// received passes a message to the machine.
func (c *conn) received(m wire.Message) {
	if hello, ok := m.(*wire.Hello); ok {
		c.observed = unmapped(hello.Observed)
	}
	c.network.machine.Received(c.peer, m)
	c.updateStanding()
}

// updateStanding tells the account what the machine now thinks of the peer. That changes
// with a message to it or from it.
func (c *conn) updateStanding() {
	s := asked
	switch {
	case c.peer.Stranger || c.closing:
		s = stranger
	case c.peer.Unasked:
		s = unasked
	}
	if s != c.standing {
		c.standing = s
		c.account.setStanding(s)
	}
	if added := c.peer.Supplied - c.supplied; added > 0 {
		c.supplied += added
		c.account.noteSupplied(added)
	}
}
