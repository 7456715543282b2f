package p2p

import (
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
)

// forbiddenSocket fails as Linux does when the machine's own firewall drops or rejects what it sends.
type forbiddenSocket struct{ net.PacketConn }

func (s forbiddenSocket) WriteTo(_ []byte, to net.Addr) (int, error) {
	return 0, &net.OpError{Op: "write", Net: "udp", Source: s.LocalAddr(), Addr: to, Err: os.NewSyscallError("sendmsg", syscall.EPERM)}
}

func TestBugADialFallsBackToTCPWhereTheNodesOwnFirewallForbidsUDP(t *testing.T) {
	b := start(t, Config{})
	a := start(t, Config{ListenUDP: func(at netip.AddrPort) (net.PacketConn, error) {
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(at))
		return forbiddenSocket{socket}, err
	}})
	if p, _ := connect(a, b); !p.TCP {
		t.Error("connected over QUIC without sending a packet")
	}
}
