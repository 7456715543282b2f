package p2p

import (
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/spray"
	"github.com/tessel-network/tessel/wire"
)

// Chunks and most of the relay's other messages travel in datagrams beside the connection, by the rules of package spray.
// No goroutine stands between those and the machine: the socket's reader opens
// them and takes the turn, and whoever has the turn seals and sends them.

// sprayLabel draws the keys from the connection's TLS, so nothing is negotiated.
const sprayLabel = "EXPORTER-tessel-spray-1"

// sprayShared belongs to the turn.
type sprayShared struct {
	spray.Node
	encoded, sealed []byte
}

// sprayer is a connection as its spray.Link sees it.
type sprayer struct {
	conn    *conn
	quic    *quic.Conn
	in, out spray.Key

	// The rest belongs to the turn.
	link           *spray.Link
	timer          machine.Timer
	received, sent uint64 // at the IP layer
}

func sprayTime() time.Duration { return time.Since(clockZero) }

// startSpray leaves a connection to its streams if its id is taken, which chance
// does to one in millions.
func (c *conn) startSpray() {
	m, ok := c.muxer.(quicMuxer)
	if !ok {
		return
	}
	state := m.conn.ConnectionState().TLS
	secrets, err := state.ExportKeyingMaterial(sprayLabel, nil, 2*spray.SecretBytes)
	if err != nil {
		return
	}
	s := &sprayer{conn: c, quic: m.conn}
	s.in, s.out = spray.NewKey([spray.SecretBytes]byte(secrets)), spray.NewKey([spray.SecretBytes]byte(secrets[spray.SecretBytes:]))
	if c.peer.Outbound {
		s.in, s.out = s.out, s.in
	}
	s.link = c.network.spray.NewLink(s, sprayTime())
	if _, taken := m.transport.sprayers.LoadOrStore(s.in.ID, s); !taken {
		c.spray = s
	}
}

func (s *sprayer) stop() {
	if s == nil {
		return
	}
	s.conn.network.quic.sprayers.Delete(s.in.ID)
	if s.timer != nil {
		s.timer.Stop()
	}
}

// send reports whether the spray has taken a message.
func (s *sprayer) send(m wire.Message, size int) bool {
	return s != nil && spray.Carries(m.Kind()) && s.link.Send(sprayTime(), m, size)
}

func (t *quicTransport) divertSpray(packet []byte) {
	if id, ok := spray.KeyID(packet); ok {
		if s, ok := t.sprayers.Load(id); ok {
			s.(*sprayer).receive(packet)
		}
	}
}

func (s *sprayer) receive(packet []byte) {
	d, ok := s.in.Open(packet)
	if !ok {
		return
	}
	c, n := s.conn, s.conn.network
	var frame []byte
	n.Call(func() {
		if s.received += uint64(len(packet)) + headerBytes(c.remote); !c.closing && !c.peer.Stranger {
			c.lanes[wire.Live].arrived.Add(int64(len(packet)))
			frame = s.link.Receive(sprayTime(), d)
		}
	})
	if len(frame) == 0 {
		return
	}
	m, err := decodeSprayed(frame) // which hashes it, and so is not for a turn
	n.Call(func() {
		switch {
		case c.closing:
		case err != nil:
			n.machine.Garbled(c.peer, err)
			n.Close(c.peer)
		default:
			n.traffic.received[m.Kind()].add(len(frame))
			n.machine.Received(c.peer, m)
		}
	})
}

func decodeSprayed(frame []byte) (wire.Message, error) {
	if kind := wire.Kind(frame[0]); !spray.Carries(kind) || len(frame) > kind.Spec().MaxBytes {
		return nil, fmt.Errorf("%s: %d bytes in datagrams", kind, len(frame))
	}
	return wire.Decode(frame)
}

// write sends to the address that QUIC has validated, from the port that it uses.
func (s *sprayer) write(datagrams []byte, each int) bool {
	c, n := s.conn, s.conn.network
	n.spray.sealed = datagrams[:0]
	socket, to := n.quic.socketFor(c.peer.Outbound), s.quic.RemoteAddr().(*net.UDPAddr)
	if eager, ok := socket.(eagerSocket); !ok {
		for datagram := range slices.Chunk(datagrams, each) {
			socket.WriteTo(datagram, to) // a failure is one more loss
		}
	} else if !eager.offer(datagrams, each, to) {
		return false
	}
	s.sent += uint64(len(datagrams)) + uint64(len(datagrams)/each)*headerBytes(c.remote)
	return true
}

func (s *sprayer) SendPieces(b spray.Batch, m wire.Message) bool {
	n := s.conn.network
	n.spray.encoded = wire.Append(n.spray.encoded[:0], m)
	sent := s.write(s.out.AppendPieces(n.spray.sealed, b, n.spray.encoded), b.DatagramBytes())
	if sent && b.Pieces&1 != 0 {
		n.traffic.sent[m.Kind()].add(int(b.Bytes))
	}
	return sent
}

func (s *sprayer) SendPoll(serial uint32, bytes int) {
	s.write(s.out.AppendPoll(s.conn.network.spray.sealed, serial, bytes), bytes)
}

func (s *sprayer) SendReport(r spray.Report) {
	s.write(s.out.AppendReport(s.conn.network.spray.sealed, r), r.DatagramBytes())
}

func (s *sprayer) Stream(m wire.Message) {
	if !s.conn.closing {
		s.conn.stream(m, wire.Size(m))
	}
}

func (s *sprayer) WakeAt(at time.Duration) {
	if s.timer != nil {
		s.timer.Stop()
	}
	s.timer = s.conn.network.After(at-sprayTime(), func() {
		if !s.conn.closing {
			s.link.Wake(sprayTime())
		}
	})
}

func (s *sprayer) Overflowed(bytes int) { s.conn.peer.Overflowed += int64(bytes) }

func (s *sprayer) RTT() time.Duration { return s.conn.peer.RTT }
