package p2p

import (
	"errors"
	"io"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// Host lets an ordinary libp2p protocol, such as GossipSub, share the
// connections that the machine keeps. Handle runs on a goroutine of the
// network's, outside any turn, and must return once the stream fails.
func (n *Network) Host(protocol string, handle func(*machine.Peer, Stream)) {
	n.handle(protocol, func(c *conn, s Stream) { handle(c.peer, meteredStream{s, &n.traffic}) })
}

// OpenStream starts a hosted protocol with p. It blocks, so it is not for use
// within a turn.
func (n *Network) OpenStream(p *machine.Peer, protocol string) (Stream, error) {
	var c *conn
	n.Call(func() { c = n.open(p) })
	if c == nil {
		return nil, errors.New("the peer has gone")
	}
	s, err := c.openStream(wire.Live, protocol)
	if err != nil {
		return nil, err
	}
	accepted := make([]byte, len(proposal(protocol)))
	if _, err := io.ReadFull(s, accepted); err != nil || string(accepted) != string(proposal(protocol)) {
		s.Reset()
		return nil, errors.New("the peer does not speak " + protocol)
	}
	return meteredStream{s, &n.traffic}, nil
}

type meteredStream struct {
	Stream
	meter *meter
}

func (s meteredStream) Read(b []byte) (int, error) {
	n, err := s.Stream.Read(b)
	s.meter.received[otherKind].bytes.Add(uint64(n))
	return n, err
}

func (s meteredStream) Write(b []byte) (int, error) {
	n, err := s.Stream.Write(b)
	s.meter.sent[otherKind].bytes.Add(uint64(n))
	return n, err
}
