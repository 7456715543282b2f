package intruder

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"

	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/quic-go/quic-go"

	"github.com/tessel-network/tessel/internal/net/datagram"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/wire"
)

// connectionIDBytes is the length of a node's connection ids.
const connectionIDBytes = 4

// A narrow window leaves with the node what an intruder does not read.
var quicConfig = &quic.Config{Versions: []quic.Version{quic.Version1}, InitialStreamReceiveWindow: 2 * sipBytes}

// tap is the socket of one QUIC connection. It learns what is needed to write
// that connection's packets by hand, and can then take the socket from quic-go.
type tap struct {
	net.PacketConn
	secretName string // of the line in TLS's key log that has this end's secret
	taken      atomic.Bool
	// datagrams, if set, gets the packets of the node's datagram transport.
	datagrams atomic.Pointer[func([]byte)]

	mu           sync.Mutex
	secret       []byte
	connectionID [connectionIDBytes]byte
}

func newTap(at netip.Addr, secretName string) (*tap, error) {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: at.AsSlice()})
	return &tap{PacketConn: socket, secretName: secretName}, err
}

// These keep quic-go from warning that it cannot size the socket's buffers.
func (t *tap) SetReadBuffer(n int) error  { return t.PacketConn.(*net.UDPConn).SetReadBuffer(n) }
func (t *tap) SetWriteBuffer(n int) error { return t.PacketConn.(*net.UDPConn).SetWriteBuffer(n) }

// Write takes a line of TLS's key log.
func (t *tap) Write(line []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if fields := strings.Fields(string(line)); fields[0] == t.secretName {
		fmt.Sscanf(fields[2], "%x", &t.secret)
	}
	return len(line), nil
}

func (t *tap) WriteTo(packet []byte, to net.Addr) (int, error) {
	if t.taken.Load() {
		return len(packet), nil
	}
	if short := packet[0]&0x80 == 0; short {
		t.mu.Lock()
		copy(t.connectionID[:], packet[1:])
		t.mu.Unlock()
	}
	return t.PacketConn.WriteTo(packet, to)
}

// ReadFrom hides the node's packets from quic-go once the socket is taken, since
// they acknowledge packets that it has not sent.
func (t *tap) ReadFrom(packet []byte) (int, net.Addr, error) {
	for {
		n, from, err := t.PacketConn.ReadFrom(packet)
		if take := t.datagrams.Load(); take != nil && n > 0 && packet[0] == datagram.Mark {
			(*take)(packet[:n])
			continue
		}
		if err != nil || !t.taken.Load() {
			return n, from, err
		}
	}
}

type quicSession struct {
	conn      *quic.Conn
	transport *quic.Transport
	tap       *tap
}

func (s quicSession) open(ctx context.Context) (io.ReadWriter, error) {
	return s.conn.OpenStreamSync(ctx)
}

func (s quicSession) accept(ctx context.Context) (io.ReadWriter, error) {
	return s.conn.AcceptStream(ctx)
}

func (s quicSession) close() {
	if s.conn != nil {
		s.conn.CloseWithError(0, "")
	}
	s.transport.Close()
	s.tap.Close()
}

func newQUICSession(at netip.Addr, secretName string) (quicSession, error) {
	t, err := newTap(at, secretName)
	return quicSession{tap: t, transport: &quic.Transport{Conn: t}}, err
}

// DialQUIC connects from an address, under a new identity.
func DialQUIC(ctx context.Context, from netip.Addr, to wire.Address) (*Conn, error) {
	if err := checkLoopback(from, to.At.Addr()); err != nil {
		return nil, err
	}
	key, _ := newIdentity()
	identity, err := libp2ptls.NewIdentity(key)
	if err != nil {
		return nil, err
	}
	s, err := newQUICSession(from, "CLIENT_TRAFFIC_SECRET_0")
	if err != nil {
		return nil, err
	}
	config, _ := identity.ConfigForPeer(p2p.LibP2PID(to.ID))
	config.KeyLogWriter = s.tap
	s.conn, err = s.transport.Dial(ctx, net.UDPAddrFromAddrPort(to.At), config, quicConfig)
	if err != nil {
		s.close()
		return nil, err
	}
	return newConn(ctx, s)
}

// Trap waits for one node to dial it over QUIC.
type Trap struct {
	wire.Address
	session  quicSession
	listener *quic.Listener
}

// Listen sets a trap at an address. It is taken away when ctx ends.
func Listen(ctx context.Context, at netip.Addr) (*Trap, error) {
	if err := checkLoopback(at); err != nil {
		return nil, err
	}
	key, id := newIdentity()
	identity, err := libp2ptls.NewIdentity(key)
	if err != nil {
		return nil, err
	}
	s, err := newQUICSession(at, "SERVER_TRAFFIC_SECRET_0")
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, s.close)
	listener, err := s.transport.Listen(&tls.Config{
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			config, _ := identity.ConfigForPeer("")
			config.KeyLogWriter = s.tap
			return config, nil
		},
	}, quicConfig)
	return &Trap{wire.Address{ID: id, At: s.tap.LocalAddr().(*net.UDPAddr).AddrPort()}, s, listener}, err
}

// Accept returns the first connection, and takes no more.
func (t *Trap) Accept(ctx context.Context) (c *Conn, err error) {
	defer t.listener.Close()
	t.session.conn, err = t.listener.Accept(ctx)
	if err != nil {
		return nil, err
	}
	return newConn(ctx, t.session)
}

// Migrate moves a connection that was dialled over QUIC to another address.
func (c *Conn) Migrate(to netip.Addr) error {
	if err := checkLoopback(to); err != nil {
		return err
	}
	next, err := newQUICSession(to, "")
	if err != nil {
		return err
	}
	context.AfterFunc(c.ctx, next.close)
	path, err := c.session.(quicSession).conn.AddPath(next.transport)
	if err != nil {
		return err
	}
	if err := path.Probe(c.ctx); err != nil {
		return err
	}
	return path.Switch()
}
