package simnet

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

const (
	dialTimeout = 5 * time.Second
	// crossing is how close in time two connections between one pair of nodes
	// must be to count as dialled at once, and not as one replacing the other.
	crossing = 2 * time.Second
	// tcpRoundTrips are those that TCP and Noise need beyond QUIC's one.
	tcpRoundTrips = 2
	// handshakeRetry is what a lost packet costs a handshake. It doubles each time.
	handshakeRetry = 200 * time.Millisecond
)

var (
	errTimeout   = errors.New("no answer")
	errRefused   = errors.New("too many handshakes")
	errWrongPeer = errors.New("another node has that address")
)

func (p *process) Dial(to wire.Address, done func(*machine.Peer, error)) { p.dial(to, false, done) }

func (p *process) DialTCP(to wire.Address, done func(*machine.Peer, error)) { p.dial(to, true, done) }

func (p *process) dial(to wire.Address, tcp bool, done func(*machine.Peer, error)) {
	far := p.host.net.listeners[to.At]
	if far != nil && far.Node.NAT {
		far = nil
	}
	p.connect(far, machine.Peer{ID: to.ID, Remote: to.At, Outbound: true, TCP: tcp}, done)
}

// connect begins a handshake with far, which is nil if nobody will hear it.
func (p *process) connect(far *Host, peer machine.Peer, done func(*machine.Peer, error)) {
	if peer.ID == p.id || p.connectedTo(peer.ID) != nil {
		p.After(0, func() { done(nil, machine.ErrConnected) })
		return
	}
	h := p.host
	h.now = h.Now()
	if far == nil || far == h {
		h.Traffic.Sent += signalBytes[hello]
		p.After(dialTimeout, func() { done(nil, errTimeout) })
		return
	}
	peer.TCP = peer.TCP || h.Node.BlockedUDP || far.Node.BlockedUDP
	c := p.newConn(far, peer)
	c.dialled = done
	p.After(dialTimeout, func() { c.fail(errTimeout) })
	if c.peer.TCP {
		p.After(tcpRoundTrips*2*c.delay, func() { c.signal(hello) })
	} else {
		c.signal(hello)
	}
}

func (p *process) connectedTo(id wire.PeerID) *conn {
	if i := slices.IndexFunc(p.conns, func(c *conn) bool { return c.peer.ID == id }); i >= 0 {
		return p.conns[i]
	}
	return nil
}

// fail ends a dial that is still in progress.
func (c *conn) fail(err error) {
	if done := c.dialled; done != nil {
		c.dialled, c.state = nil, closed
		done(nil, err)
	}
}

// turnedAway drops a step of a handshake if it comes to a full queue. The sender's
// repeats are the same train coming to that queue again, until the dial times out.
func (t *train) turnedAway(l *link, h *Host, again event) bool {
	if t.kind != hello && t.kind != welcome && t.kind != finished {
		return false
	}
	if l.hasRoom(h.now) {
		return false
	}
	h.Traffic.Dropped += int64(t.bytes/packetBytes) + 1
	t.repeat(h, again)
	return true
}

// repeat has a step of a handshake come again, unless the dial has timed out by then.
func (t *train) repeat(h *Host, again event) {
	wait := handshakeRetry << t.retries
	t.retries++
	if 2*wait-handshakeRetry < dialTimeout {
		h.schedule(h.now+wait, again)
	} else {
		h.shard.trains.put(t)
	}
}

type uplinkRetry train

func (e *uplinkRetry) fire(h *Host) {
	if t := (*train)(e); t.from.process.alive() && t.from.state != closed {
		t.from.transmit(t, int(t.bytes))
	}
}

// answer is the listener's reply to a hello. It reports false if its NAT kept the hello out.
func (p *process) answer(dialler *conn) bool {
	from := dialler.process
	remote := from.at
	if dialler.peer.TCP {
		remote = netip.AddrPortFrom(remote.Addr(), uint16(32768+p.host.rand.IntN(28000)))
	} else if from.host.Node.NAT {
		remote = mapped(remote)
	}
	punched := dialler.peer.Punched && p.expects(wire.Address{ID: from.id, At: remote})
	if p.host.Node.NAT && !punched {
		return false
	}
	c := p.newConn(from.host, machine.Peer{ID: from.id, Remote: remote, TCP: dialler.peer.TCP, Punched: punched})
	c.far = dialler
	if limit := p.transport.HandshakeLimit(p.host.now); limit.Rate > 0 && !p.handshakes.Take(p.host.now, limit) {
		c.signal(refusal)
		return true
	}
	c.signal(welcome)
	return true
}

// welcomed is the dialler's last step.
func (c *conn) welcomed(far *conn) {
	c.far = far
	if far.process.id != c.peer.ID {
		c.fail(errWrongPeer)
		return
	}
	c.signal(finished)
	if !c.establish() {
		c.fail(machine.ErrConnected)
	} else if done := c.dialled; c.process.alive() {
		c.dialled = nil
		done(&c.peer, nil)
	}
}

// establish hands a connection to the machine, unless it loses to another with
// the same node. Of two that crossed, both ends keep the lower id's.
func (c *conn) establish() bool {
	p, now := c.process, c.host.now
	if old := p.connectedTo(c.peer.ID); old != nil {
		crossed := old.state == open && old.peer.Outbound != c.peer.Outbound && now-old.since < crossing
		if crossed && old.peer.Outbound == (bytes.Compare(p.id[:], c.peer.ID[:]) < 0) {
			c.signal(goodbye)
			c.state = closed
			return false
		}
		old.signal(goodbye)
		p.forget(old)
	}
	if !p.alive() {
		return false
	}
	c.peer.RTT = now - c.since
	if c.peer.TCP {
		c.peer.RTT = 2 * c.delay
	}
	c.state, c.since, c.heard = open, now, now
	c.rtt.sample(min(c.peer.RTT, 2*c.delay+c.host.up.depth))
	p.conns, c.known = append(p.conns, c), true
	p.machine.Connected(&c.peer)
	return true
}
