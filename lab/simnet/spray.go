package simnet

import (
	"math/bits"
	"time"

	"github.com/tessel-network/tessel/internal/spray"
	"github.com/tessel-network/tessel/wire"
)

// udpBytes is what IP and UDP add to a datagram.
const udpBytes = 28

// sprayPath is a connection as the node's own spray sees it. Each batch, poll and
// report is a train, which queues and is lost like any other.
type sprayPath conn

// sprayLink is nil for a connection that has no datagrams.
func (c *conn) sprayLink() *spray.Link {
	if c.spray == nil && !c.tcp {
		c.spray = c.process.spray.NewLink((*sprayPath)(c), c.host.Now())
	}
	return c.spray
}

func (p *sprayPath) send(datagrams, bytes int, fill func(*train)) {
	c := (*conn)(p)
	t := c.newTrain(data)
	t.mask, t.datagrams, t.datagramBytes = lowBits(datagrams), uint8(datagrams), uint16(bytes+udpBytes)
	fill(t)
	c.transmit(t, t.weigh(t.mask))
}

func (p *sprayPath) SendPieces(b spray.Batch, m wire.Message) bool {
	if p.host.net.options.Reencode {
		if again, err := wire.Decode(wire.Append(nil, m)); err == nil {
			m = again
		}
	}
	if b.Pieces&1 != 0 {
		p.host.Traffic.SentByKind[m.Kind()] += int64(b.Bytes)
	}
	p.send(b.Pieces.Len(), b.DatagramBytes(), func(t *train) { t.batch, t.message = b, m })
	return true
}

func (p *sprayPath) SendPoll(serial uint32, bytes int) {
	p.send(1, bytes, func(t *train) { t.batch.Serial = serial })
}

func (p *sprayPath) SendReport(r spray.Report) {
	p.send(1, r.DatagramBytes(), func(t *train) { t.report = &r })
}

func (p *sprayPath) Stream(m wire.Message) { p.process.stream((*conn)(p), m, wire.Size(m)) }

func (p *sprayPath) WakeAt(at time.Duration) { p.host.schedule(at, p) }

func (p *sprayPath) Overflowed(bytes int) { p.peer.Overflowed += int64(bytes) }

func (p *sprayPath) RTT() time.Duration { return p.peer.RTT }

func (p *sprayPath) fire(h *Host) {
	if p.state == open {
		p.spray.Wake(h.now)
		h.settle()
	}
}

// receiveSpray takes in what is left of a train of datagrams.
func (c *conn) receiveSpray(t *train) {
	h := c.host
	switch l, b := c.sprayLink(), t.batch; {
	case c.peer.Stranger:
	case t.report != nil:
		l.Reported(h.now, *t.report)
	case b.Pieces == 0:
		l.Polled(h.now, b.Serial)
	default:
		for rest, i := b.Pieces, 0; rest != 0; rest, i = rest&(rest-1), i+1 {
			if t.mask>>i&1 == 0 {
				b.Pieces &^= rest & -rest
			}
		}
		c.sprayed += int64(b.Pieces.Len() * b.DatagramBytes())
		if l.Arrived(h.now, b, bits.Len64(t.mask) == int(t.datagrams)) {
			h.Traffic.ReceivedByKind[t.message.Kind()] += int64(b.Bytes)
			c.process.machine.Received(&c.peer, t.message)
		}
	}
	h.settle()
}
