package simnet

import (
	"fmt"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"
	"unsafe"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/datagram"
	"github.com/tessel-network/tessel/wire"
)

// maxQueued is, for each stream, the backlog at which a node disconnects a peer.
var maxQueued = [wire.Streams]int{1 << 20, 8 << 20, 16 << 20}

// process is one life of a node, and the machine.Env of its machine.
type process struct {
	host    *Host
	machine machine.Machine
	id      wire.PeerID
	at      netip.AddrPort
	rand    *rand.Rand

	conns []*conn // the open ones
	holes []hole  // in its NAT

	dialBacks machine.DialBackPolicy // nil if it serves none

	// One message often goes to many peers in a row.
	sized     wire.Message
	sizedSize int

	transport  *datagram.Node
	deliveries []datagram.Delivery
	handshakes tokenbucket.Bucket // that it has answered

	queues  [machine.Queues]jobQueue
	working []*job // jobs in progress, in all queues
}

func (p *process) alive() bool { return p.host.process == p }

// connOf finds the connection that begins with a Peer. Only an Env makes Peers,
// so there always is one, and a map would cost every message two cache misses.
func connOf(peer *machine.Peer) *conn { return (*conn)(unsafe.Pointer(peer)) }

// known returns a peer's connection, or nil if the machine has heard of its end.
func (p *process) known(peer *machine.Peer) *conn {
	if c := connOf(peer); c != nil && c.known && c.process == p {
		return c
	}
	return nil
}

func (p *process) Now() time.Time { return p.host.zero.Add(p.host.Now()) }

func (p *process) Rand() *rand.Rand { return p.rand }

func (p *process) After(d time.Duration, f func()) machine.Timer {
	t := &timer{p, f}
	p.host.schedule(p.host.Now()+min(max(d, 0), never/2), t)
	return t
}

type timer struct {
	process *process
	f       func()
}

func (t *timer) Stop() { t.f = nil }

func (t *timer) fire(h *Host) {
	if t.f != nil && t.process == h.process {
		h.chargePolicies()
		t.f()
		h.settle()
	}
}

// sending returns the connection on which a message can be sent, if there is one,
// and leaves its size in sizedSize.
func (p *process) sending(to *machine.Peer, m wire.Message) *conn {
	c := p.known(to)
	if c == nil || c.state != open {
		return nil
	}
	prefetch(unsafe.Pointer(c.farHost), 1)
	if p.host.Tap != nil {
		p.host.Tap(to, m)
	}
	if m != p.sized {
		p.sized, p.sizedSize = m, wire.Size(m)
	}
	return c
}

func (p *process) Send(to *machine.Peer, m wire.Message) {
	c := p.sending(to, m)
	if c == nil {
		return
	}
	if datagram.IsControl(m.Kind()) && p.sizedSize <= m.Kind().Spec().MaxBytes && !opensCircuit(m) {
		c.datagrams().SendControl(p.reencoded(m), p.sizedSize)
		return
	}
	if m.Kind().Stream() == wire.Bulk && p.sizedSize <= m.Kind().Spec().MaxBytes {
		p.sendHistory(c, m)
		return
	}
	p.stream(c, m, p.sizedSize)
}

func (p *process) stream(c *conn, m wire.Message, size int) {
	h, kind := p.host, m.Kind()
	next := h.shard.parcels.get()
	next.message, next.kind = m, kind
	next.size = int32(size + (bits.Len(uint(size))+6)/7) // behind its length
	if opensCircuit(m) {
		next.size += circuitBytes
	}
	if size > kind.Spec().MaxBytes {
		next.garbled = fmt.Errorf("%s: %d bytes, above the limit", kind, size)
	} else if h.net.options.Reencode && kind != wire.KindTunnel {
		next.message, next.garbled = wire.Decode(wire.Append(nil, m))
	}
	stream := &c.out[kind.Stream()]
	stream.add(next)
	c.relist(kind.Stream())
	if stream.queued > maxQueued[kind.Stream()] {
		p.Close(&c.peer)
	} else if !c.unsent {
		c.unsent, h.unsent = true, append(h.unsent, c)
	}
}

func (p *process) Recall(to *machine.Peer, stream wire.Stream, match func(wire.Message) bool) {
	if c := p.known(to); c != nil {
		c.out[stream].recall(match)
		if c.link != nil {
			c.link.Recall(stream, match)
		}
		c.relist(stream)
	}
}

func (p *process) Queued(to *machine.Peer, stream wire.Stream) int {
	c := p.known(to)
	if c == nil {
		return 0
	}
	bytes := c.out[stream].queued
	if c.link != nil {
		bytes += c.link.Queued(stream)
	}
	return bytes
}

// The simulator has no budget for peers, so it holds every answer whole.
func (p *process) BulkHeld(*machine.Peer) int { return 0 }

func (p *process) SendExcerpt(*machine.Peer, wire.Excerpt) {
	panic("an excerpt was sent though there is no limit on answers")
}

func (p *process) Arrived(from *machine.Peer, stream wire.Stream) int64 {
	c := p.known(from)
	if c == nil {
		return 0
	}
	bytes := c.in[stream].have
	if stream == wire.Live {
		bytes -= c.tunnelled
	}
	if c.link != nil {
		bytes += c.link.Arrived(stream)
	}
	return bytes
}

func (p *process) Close(peer *machine.Peer) {
	if c := p.known(peer); c != nil && c.state == open {
		c.pump()
		c.signal(goodbye)
		c.state = closed
		p.After(0, func() { p.forget(c) })
	}
}

// forget tells the machine, once, that a connection has ended.
func (p *process) forget(c *conn) {
	c.state = closed
	if !c.known || !p.alive() {
		return
	}
	c.known = false
	if c.link != nil {
		c.link.Close()
		c.link = nil
	}
	p.conns = slices.DeleteFunc(p.conns, func(other *conn) bool { return other == c })
	p.machine.Disconnected(&c.peer)
}

// The transport's own timers, about as the node sets them.
const (
	keepAlive   = 15 * time.Second
	idleTimeout = 30 * time.Second
	sweepEvery  = 2 * time.Second
)

// sweep pings quiet connections and ends those whose peer has fallen silent.
func (p *process) sweep() {
	for i := len(p.conns) - 1; i >= 0 && p.alive(); i-- {
		c := p.conns[i]
		switch quiet := p.host.now - c.heard; {
		case quiet >= idleTimeout:
			p.forget(c)
		case quiet >= keepAlive && len(c.flight) == 0 && c.state == open:
			c.launch(span{})
			c.arm()
		}
	}
	p.After(sweepEvery, p.sweep)
}
