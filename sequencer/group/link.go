package group

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tessel-network/tessel/internal/util/namedial"
)

// dialTimeout includes the handshake.
const dialTimeout = 2 * time.Second

const protocolPrefix = "tessel-group/%d/"

// links makes and takes a member's connections: TLS 1.3 over TCP, on which each side proves a pinned key.
// The protocol's name includes the genesis hash, so that groups of two chains cannot mix, and the latest format that both sides know.
type links struct {
	ctx         context.Context // ends all connections
	cfg         Config
	listener    *handshakes
	dialer      namedial.Dialer // whose last good address is safe to use, since keys are pinned
	certificate tls.Certificate
	raft, calls *lane
	warned      sync.Once
	format      atomic.Int64 // the one on disk, which a peer must know

	mu            sync.Mutex
	introductions []introduction // of this member, the latest last
}

type introduction struct {
	by          string // an ID
	certificate []byte
}

// lane is the connections of one protocol. It is a raft.StreamLayer.
type lane struct {
	*links
	protocols []string // for each format, the latest first
	accepted  chan net.Conn
	spares    sync.Map // from a member, as text, to a connection that Dial may take
}

func listen(ctx context.Context, cfg Config) (*links, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(nil, template, template, cfg.Key.Public(), cfg.Key)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", cfg.Listen)
	if err != nil {
		return nil, fmt.Errorf("listening for the group's other members: %w", err)
	}
	l := &links{ctx: ctx, cfg: cfg, listener: &handshakes{Listener: listener, proven: map[string]netip.Prefix{}}}
	l.certificate = tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: cfg.Key}
	l.dialer.Lookup = cfg.lookup
	l.dialer.Net.Control = func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(socket uintptr) {
			if err := tune(socket); err != nil {
				l.warned.Do(func() {
					l.cfg.Log.Warn("cannot use BBR, so a lossy link to another member may not carry full blocks; see docs/signers.md", "error", err)
				})
			}
		})
	}
	if from := listener.Addr().(*net.TCPAddr).IP; !from.IsUnspecified() {
		l.dialer.Net.LocalAddr = &net.TCPAddr{IP: from} // which is what the others' firewalls admit
	}
	named := func(name string) *lane {
		named := &lane{links: l, accepted: make(chan net.Conn)}
		for format := cfg.knows; format > 0; format-- {
			named.protocols = append(named.protocols, fmt.Sprintf(protocolPrefix+"%s/%s", format, name, cfg.Genesis.Network().GenesisHash))
		}
		return named
	}
	l.raft, l.calls = named("raft"), named("calls")
	return l, nil
}

// admission judges the holder of a key, who has shown some introductions.
type admission func(id string, introductions []*x509.Certificate) bool

// keepIntroduction replaces the last from that member. Those of former members stay, since a member that was away may know only them.
func (l *links) keepIntroduction(by Member, certificate []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	kept := slices.DeleteFunc(l.introductions, func(i introduction) bool { return i.by == by.ID() })
	l.introductions = append(kept[max(0, len(kept)-2*maxMembers):], introduction{by.ID(), certificate})
}

// introduced is this member's certificate, followed by its introductions.
func (l *links) introduced(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	shown := l.certificate
	for _, i := range l.introductions {
		shown.Certificate = append(slices.Clip(shown.Certificate), i.certificate)
	}
	return &shown, nil
}

func (l *links) secure(admits admission, protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{l.certificate},
		GetClientCertificate:   l.introduced,
		NextProtos:             protocols,
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		InsecureSkipVerify:     true, // no authority vouches for a member: its key is pinned instead
		VerifyConnection: func(state tls.ConnectionState) error {
			if id := peerID(state); !admits(id, state.PeerCertificates[1:]) {
				return fmt.Errorf("it has the key %s, which is not the member's", id)
			}
			return l.checkKnows(sharedFormat(state))
		},
	}
}

// sharedFormat is zero if the peer has named no protocol.
func sharedFormat(state tls.ConnectionState) (format int) {
	_, _ = fmt.Sscanf(state.NegotiatedProtocol, protocolPrefix, &format)
	return format
}

// established is a connection whose handshake has ended.
func (l *links) established(conn *tls.Conn) net.Conn {
	if knows := sharedFormat(conn.ConnectionState()); knows < l.cfg.knows {
		return olderConn{conn, l, knows}
	}
	return conn
}

func peerID(state tls.ConnectionState) string {
	key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	return Member{Key: key}.ID()
}

// accept returns once the listener is closed.
func (l *links) accept(admits admission) {
	serve(l.listener, func(raw net.Conn) {
		in, secure := raw.(*inbound), l.secure(admits, slices.Concat(l.raft.protocols, l.calls.protocols)...)
		secure.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
			l.listener.greet(in)
			return nil, nil
		}
		conn := tls.Server(l.own(raw), secure)
		ctx, cancel := context.WithTimeout(l.ctx, dialTimeout)
		defer cancel()
		if err := conn.HandshakeContext(ctx); err != nil {
			l.cfg.Log.Debug("refused a connection to the group's port", "from", raw.RemoteAddr(), "error", err)
			conn.Close()
			l.listener.end(in, "")
			return
		}
		l.listener.end(in, peerID(conn.ConnectionState()))
		to := l.calls
		if slices.Contains(l.raft.protocols, conn.ConnectionState().NegotiatedProtocol) {
			to = l.raft
		}
		select {
		case to.accepted <- l.established(conn):
		case <-ctx.Done():
			conn.Close()
		}
	})
}

// serve handles each connection in a goroutine, until the listener is closed.
func serve(listener net.Listener, handle func(net.Conn)) {
	var handling sync.WaitGroup
	defer handling.Wait()
	for {
		switch conn, err := listener.Accept(); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(retryPause) // as for want of descriptors
		default:
			handling.Go(func() { handle(conn) })
		}
	}
}

// ownedConn is closed when the member stops, if not before.
type ownedConn struct {
	net.Conn
	disown func() bool
}

func (l *links) own(conn net.Conn) net.Conn {
	return ownedConn{conn, context.AfterFunc(l.ctx, func() { conn.Close() })}
}

func (c ownedConn) Close() error {
	c.disown()
	return c.Conn.Close()
}

func (l *lane) dial(ctx context.Context, to Member) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	raw, err := l.dialer.DialContext(ctx, "tcp", to.Address)
	if err != nil {
		return nil, err
	}
	if l.cfg.wrap != nil {
		raw = l.cfg.wrap(to, raw)
	}
	conn := tls.Client(l.own(raw), l.secure(func(id string, _ []*x509.Certificate) bool { return id == to.ID() }, l.protocols...))
	if err := conn.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, err
	}
	return l.established(conn), nil
}

// keepSpare dials ahead, for a vote or a handover that finds the usual connection busy. A handshake takes two round trips.
func (l *lane) keepSpare(to Member, life time.Duration) {
	conn, err := l.dial(l.ctx, to)
	if err != nil {
		return
	}
	if old, ok := l.spares.Swap(to.String(), conn); ok {
		old.(net.Conn).Close()
	}
	time.AfterFunc(life, func() {
		if l.spares.CompareAndDelete(to.String(), conn) {
			conn.Close()
		}
	})
}

func (l *lane) Dial(address raft.ServerAddress, _ time.Duration) (net.Conn, error) {
	if spare, ok := l.spares.LoadAndDelete(string(address)); ok {
		return spare.(net.Conn), nil
	}
	var to Member
	if err := to.UnmarshalText([]byte(address)); err != nil {
		return nil, err
	}
	return l.dial(l.ctx, to)
}

func (l *lane) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *lane) Addr() net.Addr { return l.listener.Addr() }
func (l *lane) Close() error   { return nil }
