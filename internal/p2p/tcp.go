package p2p

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	"github.com/libp2p/go-yamux/v5"
	"github.com/multiformats/go-multistream"
	"golang.org/x/sys/unix"

	"github.com/tessel-network/tessel/wire"
)

const (
	yamuxProtocol = "/yamux/1.0.0"
	// unsentBytes is how much the kernel may hold back unsent. What it holds
	// can be neither recalled nor overtaken by a more urgent lane.
	unsentBytes = 32 << 10
	// yamuxFrameBytes fits one Noise message, and a chunk.
	yamuxFrameBytes = 32 << 10
)

// tcpTransport is libp2p's TCP with Noise and yamux, for where UDP is blocked.
type tcpTransport struct {
	listener   *net.TCPListener
	dialer     net.Dialer
	noise      *noise.Transport
	gate       *gate
	handshakes int // guarded by the gate
	windows    budget
}

func listenTCP(at netip.AddrPort, key crypto.PrivKey, g *gate) (*tcpTransport, error) {
	security, err := noise.New(noise.ID, key, []upgrader.StreamMuxer{{ID: yamuxProtocol}})
	if err != nil {
		return nil, err
	}
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(at))
	if err != nil {
		return nil, err
	}
	t := &tcpTransport{listener: listener, noise: security, gate: g}
	if !at.Addr().IsUnspecified() {
		t.dialer.LocalAddr = &net.TCPAddr{IP: at.Addr().AsSlice()}
	}
	return t, nil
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
			if s, err := t.upgrade(ctx, c, ""); err == nil {
				accept(s)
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
	s, err := t.upgrade(ctx, c.(*net.TCPConn), LibP2PID(to.ID))
	if err == nil {
		s.rtt = rtt
	}
	return s, err
}

// upgrade secures and multiplexes c, or closes it. Dialled is empty if c is inbound.
func (t *tcpTransport) upgrade(ctx context.Context, c *net.TCPConn, dialled peer.ID) (_ *session, err error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	if raw, err := c.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes) })
	}
	m := &tcpMuxer{socket: &countedConn{Conn: c}}
	secured, err := t.secure(ctx, m.socket, dialled)
	if err != nil {
		return nil, err
	}
	id, err := idOfKey(secured.RemotePublicKey())
	if err != nil {
		return nil, err
	}
	start := yamux.Client
	if dialled == "" {
		start = yamux.Server
	}
	m.session, err = start(secured, yamuxConfig(), func() (yamux.MemoryManager, error) { return &window{budget: &t.windows}, nil })
	return &session{muxer: m, id: id, remote: addrPortOf(c.RemoteAddr()), tcp: true}, err
}

func (t *tcpTransport) secure(ctx context.Context, c net.Conn, dialled peer.ID) (secured sec.SecureConn, err error) {
	if err := agree(c, noise.ID, dialled != ""); err != nil {
		return nil, err
	}
	if dialled == "" {
		secured, err = t.noise.SecureInbound(ctx, c, "")
	} else {
		secured, err = t.noise.SecureOutbound(ctx, c, dialled)
	}
	if err == nil && secured.ConnState().StreamMultiplexer == "" { // not settled within Noise
		err = agree(secured, yamuxProtocol, dialled != "")
	}
	return secured, err
}

// agree runs multistream-select for the one protocol that this side speaks.
func agree(c io.ReadWriteCloser, name protocol.ID, propose bool) error {
	if propose {
		return multistream.SelectProtoOrFail(name, c)
	}
	offer := multistream.NewMultistreamMuxer[protocol.ID]()
	offer.AddHandler(name, nil)
	_, _, err := offer.Negotiate(c)
	return err
}

func yamuxConfig() *yamux.Config {
	c := yamux.DefaultConfig()
	c.AcceptBacklog, c.MaxIncomingStreams = maxStreams, maxStreams
	c.MaxStreamWindowSize = maxWindow
	c.MaxMessageSize = yamuxFrameBytes
	c.KeepAliveInterval = keepAlive
	c.ConnectionWriteTimeout = idleTimeout - keepAlive // also how long a probe may go unanswered
	c.ReadBufSize = 0                                  // Noise buffers already
	c.LogOutput = io.Discard
	return c
}

func (t *tcpTransport) close() {
	if t != nil {
		t.listener.Close()
	}
}

// window charges the growth of one yamux stream's window to the budget.
type window struct {
	budget *budget
	mu     sync.Mutex
	taken  int64
	done   bool
}

func (w *window) ReserveMemory(bytes int, priority uint8) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if priority == 255 { // a stream's first window, which maxStreams bounds
		return nil
	}
	if w.done || !w.budget.take(int64(bytes)) {
		return errors.New("receive windows are at their budget")
	}
	w.taken += int64(bytes)
	return nil
}

func (w *window) ReleaseMemory(int) {} // windows never shrink

func (w *window) Done() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.budget.give(w.taken)
	w.taken, w.done = 0, true
}

type tcpMuxer struct {
	socket  *countedConn
	session *yamux.Session
}

func (m *tcpMuxer) open(ctx context.Context, _ wire.Lane) (Stream, error) {
	return m.session.OpenStream(ctx)
}

func (m *tcpMuxer) accept() (Stream, error)     { return m.session.AcceptStream() }
func (m *tcpMuxer) wireBytes() (in, out uint64) { return m.socket.in.Load(), m.socket.out.Load() }

func (m *tcpMuxer) close() {
	m.socket.Close() // first, or yamux waits for a peer that does not read
	m.session.Close()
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
