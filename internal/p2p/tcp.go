package p2p

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	"github.com/multiformats/go-multistream"
	"golang.org/x/sys/unix"

	"github.com/tessel-network/tessel/wire"
)

// unsentBytes is how much the kernel may hold back unsent. What it holds can be
// neither recalled nor overtaken by a more urgent lane.
const unsentBytes = 32 << 10

// tcpTransport is libp2p's TCP with Noise, for where UDP is blocked.
type tcpTransport struct {
	listener   *net.TCPListener
	dialer     net.Dialer
	noise      *noise.Transport
	gate       *gate
	handshakes places
	windows    budget
	memory     *memoryBudget
}

// secured is a TCP connection after the Noise handshake.
type secured struct {
	sec.SecureConn
	socket *countedConn
	id     wire.PeerID
}

func listenTCP(at netip.AddrPort, key crypto.PrivKey, g *gate, memory *memoryBudget) (*tcpTransport, error) {
	security, err := noise.New(noise.ID, key, []upgrader.StreamMuxer{{ID: yamuxProtocol}})
	if err != nil {
		return nil, err
	}
	t := &tcpTransport{noise: security, gate: g, memory: memory}
	if t.listener, err = net.ListenTCP("tcp", net.TCPAddrFromAddrPort(at)); err != nil {
		return nil, err
	}
	tune(t.listener)
	if !at.Addr().IsUnspecified() {
		t.dialer.LocalAddr = &net.TCPAddr{IP: at.Addr().AsSlice()}
	}
	return t, nil
}

// tune sets what options the system has, BBR among them.
// Loss-based TCP starts slowly again after each gap between blocks.
func tune(socket syscall.Conn) {
	if raw, err := socket.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
			useBBR(int(fd))
		})
	}
}

func (t *tcpTransport) serve(ctx context.Context, accept func(*session)) {
	var handshakes sync.WaitGroup
	defer handshakes.Wait()
	for {
		c, err := t.listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // out of descriptors, most likely
			time.Sleep(100 * time.Millisecond)
			continue
		}
		leave, ok := t.gate.enter(addrPortOf(c.RemoteAddr()).Addr(), true, &t.handshakes)
		if !ok {
			c.Close()
			continue
		}
		handshakes.Go(func() {
			defer leave()
			if s, err := t.secure(ctx, c, nil); err != nil {
				return
			} else if session, err := t.multiplex(s, false); err == nil {
				accept(session)
			}
		})
	}
}

func (t *tcpTransport) dial(ctx context.Context, to wire.Address) (*session, error) {
	connecting, cancel := context.WithTimeout(ctx, quicPatience)
	defer cancel()
	start := time.Now()
	c, err := t.dialer.DialContext(connecting, "tcp", to.At.String())
	if err != nil {
		return nil, err
	}
	rtt := time.Since(start)
	s, err := t.secure(ctx, c.(*net.TCPConn), &to.ID)
	if err != nil {
		return nil, err
	}
	session, err := t.multiplex(s, true)
	if err == nil {
		session.rtt = rtt
	}
	return session, err
}

// secure shakes hands on c, or closes it. Dialled is nil if c is inbound.
func (t *tcpTransport) secure(ctx context.Context, c *net.TCPConn, dialled *wire.PeerID) (s *secured, err error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	tune(c)
	s = &secured{socket: &countedConn{Conn: c}}
	if err = agree(s.socket, dialled != nil, noise.ID); err != nil {
		return nil, err
	}
	if dialled == nil {
		s.SecureConn, err = t.noise.SecureInbound(ctx, s.socket, "")
	} else {
		s.SecureConn, err = t.noise.SecureOutbound(ctx, s.socket, LibP2PID(*dialled))
	}
	if err == nil && s.ConnState().StreamMultiplexer == "" { // not settled within Noise
		err = agree(s, dialled != nil, yamuxProtocol)
	}
	if err != nil {
		return nil, err
	}
	s.id, err = idOfKey(s.RemotePublicKey())
	return s, err
}

// agree runs multistream-select, proposing a protocol or accepting it.
func agree(c io.ReadWriteCloser, propose bool, protocol string) error {
	if propose {
		return multistream.SelectProtoOrFail(protocol, c)
	}
	offer := multistream.NewMultistreamMuxer[string]()
	offer.AddHandler(protocol, nil)
	_, _, err := offer.Negotiate(brief{c, io.LimitReader(c, maxProposalBytes)})
	return err
}

func (t *tcpTransport) close() {
	if t != nil {
		t.listener.Close()
	}
}

type countedConn struct {
	net.Conn
	in, out atomic.Uint64
}

func (c *countedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.in.Add(uint64(n))
	return n, err
}

func (c *countedConn) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.out.Add(uint64(n))
	return n, err
}
