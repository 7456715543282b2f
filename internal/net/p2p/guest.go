package p2p

import (
	"bufio"
	"errors"
	"io"
	"strings"

	"github.com/libp2p/go-libp2p/p2p/protocol/identify"
	"github.com/libp2p/go-libp2p/p2p/protocol/identify/pb"
	"google.golang.org/protobuf/encoding/protodelim"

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

// AskVersion asks libp2p's identify which build a peer is, as release 28fb20fa says that nowhere
// else. It is for use within a turn, and calls done in a later one, with nothing if it has failed.
func (n *Network) AskVersion(p *machine.Peer, done func(version string)) {
	n.routines.Go(func() {
		var answer pb.Identify
		if s, err := n.OpenStream(p, identify.ID); err == nil {
			_ = protodelim.UnmarshalOptions{MaxSize: maxIdentifyBytes}.UnmarshalFrom(bufio.NewReader(s), &answer)
			s.Reset()
		}
		n.Call(func() { done(strings.TrimPrefix(answer.GetAgentVersion(), agentPrefix)) })
	})
}

const maxIdentifyBytes = 8 << 10
