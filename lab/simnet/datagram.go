package simnet

import (
	"math/bits"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/datagram"
	"github.com/tessel-network/tessel/wire"
)

// carrier is a connection as the node's own datagram transport sees it. Each run is
// a train, which queues and is lost like any other.
type carrier conn

// tunnelled is a run on the live stream. It stands for a wire.Tunnel.
type tunnelled struct{ datagram.Run }

func (*tunnelled) Kind() wire.Kind { return wire.KindTunnel }

func (*tunnelled) Fields(*wire.Codec) {}

// transportAlarm is the one timer of a process's datagram transport.
type transportAlarm process

func (a *transportAlarm) fire(h *Host) {
	if (*process)(a) == h.process {
		h.settle()
	}
}

func (p *process) startTransport() {
	h := p.host
	p.transport = datagram.NewNode(h.now, p.rand, func(at time.Duration) { h.schedule(max(at, h.Now()), (*transportAlarm)(p)) })
	if g := h.Node.Group; g != nil {
		p.transport.Cap(h.now, int(g.UploadLimit/8), func() uint64 { return uint64(h.Traffic.Sent) })
	}
}

// datagrams makes the link when it is first needed, which for many connections is never.
func (c *conn) datagrams() *datagram.Link {
	if c.link == nil {
		udp := !c.tcp && !c.host.net.options.NoDatagrams
		c.link = c.process.transport.NewLink(c.host.Now(), (*carrier)(c), &c.peer, udp)
	}
	return c.link
}

func (p *process) Push(to *machine.Peer, m wire.Message, priority uint64) {
	if c := p.sending(to, m); c != nil {
		c.datagrams().Push(p.host.Now(), p.reencoded(m), p.sizedSize, priority)
	}
}

func (p *process) sendHistory(c *conn, m wire.Message) {
	link := c.datagrams()
	if link.Queued(wire.Bulk)+p.sizedSize > maxQueued[wire.Bulk] {
		p.Close(&c.peer)
		return
	}
	link.SendHistory(p.host.Now(), p.reencoded(m), p.sizedSize)
}

func (p *process) Allot(to *machine.Peer, share float64) {
	if c := p.known(to); c != nil && c.state == open {
		c.datagrams().Allot(share)
	}
}

// FeignQueue has every report to a peer add a second to its queue. It is for adversaries, and no part of an Env.
func (p *process) FeignQueue(to *machine.Peer, on bool) {
	if c := p.known(to); c != nil {
		c.feigns = on
	}
}

func (p *process) Link() machine.Link {
	return p.transport.Measured(p.host.Now())
}

// Transport returns the host's datagram transport, to be read only, or nil if nothing runs on it.
func (h *Host) Transport() *datagram.Node {
	if h.process == nil {
		return nil
	}
	return h.process.transport
}

func (p *process) reencoded(m wire.Message) wire.Message {
	if !p.host.net.options.Reencode {
		return m
	}
	again, err := wire.Decode(wire.Append(nil, m))
	if err != nil {
		return m
	}
	return again
}

func (k *carrier) Transmit(r *datagram.Run) bool {
	c := (*conn)(k)
	if c.state != open {
		return true
	}
	if c.feigns && r.Report != nil {
		run, report := *r, *r.Report
		report.Queue += time.Second
		run.Report, r = &report, &run
	}
	if r.Pieces&1 != 0 && r.Offset == 0 {
		countBody(&c.host.Traffic.SentByKind, r.Body)
	}
	if r.Tunnelled {
		c.process.stream(c, &tunnelled{*r}, r.TunnelBytes())
		return true
	}
	t := c.newTrain(data)
	t.run, t.message = *r, nil
	t.datagrams, t.datagramBytes = uint8(r.Datagrams()), uint16(r.DatagramBytes()+datagram.UDPBytes)
	t.mask = lowBits(r.Datagrams())
	c.transmit(t, t.weigh(t.mask))
	return true
}

func countBody(byKind *[256]int64, b *datagram.Body) {
	rest := b.Size
	for _, m := range b.More {
		size := wire.Size(m)
		byKind[m.Kind()] += int64(size)
		rest -= size
	}
	byKind[b.Message.Kind()] += int64(rest)
}

func (k *carrier) Stream(m wire.Message) {
	if c := (*conn)(k); c.state == open {
		c.process.stream(c, m, wire.Size(m))
	}
}

func (k *carrier) TunnelBacklog() int { return k.out[wire.Live].queued }

// receiveDatagrams takes in what is left of a train.
func (c *conn) receiveDatagrams(t *train) {
	if t.mask == lowBits(int(t.datagrams)) {
		c.receiveRun(&t.run)
		return
	}
	for mask := t.mask; mask != 0 && c.state == open; {
		first := bits.TrailingZeros64(mask)
		count := bits.TrailingZeros64(^(mask >> first))
		part := t.run.Slice(first, count)
		c.receiveRun(&part)
		mask &^= lowBits(first + count)
	}
}

func (c *conn) receiveRun(r *datagram.Run) {
	if c.peer.Stranger {
		return
	}
	h, p, link := c.host, c.process, c.datagrams()
	p.deliveries = link.Receive(h.now, h.now, r, nil, p.deliveries[:0])
	for _, d := range p.deliveries {
		if d.Class == datagram.History && c.state == open {
			link.Handled(d)
		}
		countBody(&h.Traffic.ReceivedByKind, d.Body)
		c.hand(d.Body.Message)
		for _, m := range d.Body.More {
			c.hand(m)
		}
	}
	clear(p.deliveries)
}

func (c *conn) hand(m wire.Message) {
	if c.state == open {
		c.process.machine.Received(&c.peer, m)
	}
}
