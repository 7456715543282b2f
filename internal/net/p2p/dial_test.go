package p2p

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	libp2ptransport "github.com/libp2p/go-libp2p/core/transport"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	ma "github.com/multiformats/go-multiaddr"
)

// stallingTransport holds a dial worker between its two looks for a transport, as a busy
// machine might. It lets go when the swarm has dropped its transports, or after a while.
type stallingTransport struct {
	libp2ptransport.Transport
	once            sync.Once
	stalled, closed chan struct{}
}

func (*stallingTransport) Protocols() []int { return []int{ma.P_SCTP} }

func (*stallingTransport) CanDial(a ma.Multiaddr) bool { return a[len(a)-1].Code() == ma.P_SCTP }

func (*stallingTransport) Dial(context.Context, ma.Multiaddr, peer.ID) (libp2ptransport.CapableConn, error) {
	return nil, errors.ErrUnsupported
}

func (s *stallingTransport) Close() error { close(s.closed); return nil }

func (s *stallingTransport) Proxy() bool {
	s.once.Do(func() {
		close(s.stalled)
		select {
		case <-s.closed:
		case <-time.After(300 * time.Millisecond):
		}
	})
	return false
}

// B267. The failure is a panic in the library's goroutine, which ends the test binary.
func TestAStopAmidADialDoesNotPanic(t *testing.T) {
	for name, swarmOf := range map[string]func(*host) network.Network{
		"main":      func(h *host) network.Network { return h.host.Network() },
		"dial-back": func(h *host) network.Network { return must(h.newDialBackHost()).Host.Network() },
	} {
		t.Run(name, func(t *testing.T) {
			id := plainHost(t).ID()
			stalling := &stallingTransport{stalled: make(chan struct{}), closed: make(chan struct{})}
			var dialling sync.WaitGroup
			t.Cleanup(dialling.Wait) // after the node's stop
			connections := swarmOf(start(t, Config{})).(*swarm.Swarm)
			if err := connections.AddTransport(stalling); err != nil {
				t.Fatal(err)
			}
			for _, at := range []string{"/ip4/127.0.0.1/sctp/1", "/ip4/127.0.0.1/sctp/2"} {
				connections.Peerstore().AddAddr(id, ma.StringCast(at), peerstore.PermanentAddrTTL)
			}
			dialling.Go(func() { connections.DialPeer(network.WithForceDirectDial(context.Background(), "test"), id) })
			<-stalling.stalled
		})
	}
}

// forbiddenSocket fails as Linux does when the machine's own firewall drops or rejects what it sends.
type forbiddenSocket struct{ net.PacketConn }

func (s forbiddenSocket) WriteTo(_ []byte, to net.Addr) (int, error) {
	return 0, &net.OpError{Op: "write", Net: "udp", Source: s.LocalAddr(), Addr: to, Err: os.NewSyscallError("sendmsg", syscall.EPERM)}
}

func TestADialFallsBackToTCPWhereTheNodesOwnFirewallForbidsUDP(t *testing.T) {
	b := start(t, Config{})
	a := start(t, Config{ListenUDP: func(at netip.AddrPort) (net.PacketConn, error) {
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(at))
		return forbiddenSocket{socket}, err
	}})
	if p, _ := connect(a, b); !p.TCP {
		t.Error("connected over QUIC without sending a packet")
	}
}
