package intruder

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"

	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	"github.com/libp2p/go-yamux/v5"
	"github.com/multiformats/go-multistream"

	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/wire"
)

// yamuxWindow is the credit that every yamux stream starts with.
const yamuxWindow = 256 << 10

// DialTCP connects over TCP, Noise and yamux, from an address and under a new identity.
func DialTCP(ctx context.Context, from netip.Addr, to wire.Address) (*Conn, error) {
	if err := checkLoopback(from, to.At.Addr()); err != nil {
		return nil, err
	}
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from.AsSlice()}}
	socket, err := dialer.DialContext(ctx, "tcp", to.At.String())
	if err != nil {
		return nil, err
	}
	s, err := upgrade(ctx, socket, to.ID)
	if err != nil {
		socket.Close()
		return nil, err
	}
	return newConn(ctx, s)
}

func upgrade(ctx context.Context, socket net.Conn, id wire.PeerID) (*tcpSession, error) {
	key, _ := newIdentity()
	security, err := noise.New(noise.ID, key, []upgrader.StreamMuxer{{ID: "/yamux/1.0.0"}})
	if err != nil {
		return nil, err
	}
	if err := multistream.SelectProtoOrFail(noise.ID, socket); err != nil {
		return nil, err
	}
	secured, err := security.SecureOutbound(ctx, socket, p2p.LibP2PID(id))
	if err != nil {
		return nil, err
	}
	config := yamux.DefaultConfig()
	config.LogOutput = io.Discard
	muxed, err := yamux.Client(secured, config, nil)
	return &tcpSession{socket, secured, muxed}, err
}

type tcpSession struct {
	socket  net.Conn
	secured net.Conn // below yamux
	muxed   *yamux.Session
}

func (s tcpSession) open(ctx context.Context) (io.ReadWriter, error) { return s.muxed.OpenStream(ctx) }

func (s tcpSession) accept(context.Context) (io.ReadWriter, error) { return s.muxed.AcceptStream() }

func (s tcpSession) close() {
	s.socket.Close()
	s.muxed.Close()
}

// fragmentYamux fills the windows of the streams that the node has opened, and
// which it never reads. It writes the frames itself, many at a time. Through yamux each takes a
// system call, and on a busy machine the attack would be too slow to be one.
func (c *Conn) fragmentYamux(f Fragments) error {
	const framesAtOnce = 64
	secured := c.session.(*tcpSession).secured
	for range wire.Streams {
		var stream io.Writer
		select {
		case stream = <-c.theirs:
		case <-c.Done():
			return context.Cause(c.ctx)
		}
		frame := make([]byte, 4) // of version 0 and of data, with no flags
		frame = binary.BigEndian.AppendUint32(frame, stream.(*yamux.Stream).StreamID())
		frame = binary.BigEndian.AppendUint32(frame, uint32(f.Bytes))
		frame = append(frame, make([]byte, f.Bytes)...)
		for left := yamuxWindow / f.Bytes; left > 0; left -= framesAtOnce {
			if _, err := secured.Write(bytes.Repeat(frame, min(left, framesAtOnce))); err != nil {
				return err
			}
		}
	}
	return nil
}
