package p2p

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// firewall is a socket whose packets can be made to vanish.
type firewall struct {
	net.PacketConn
	shut atomic.Bool
}

func (f *firewall) WriteTo(b []byte, to net.Addr) (int, error) {
	if f.shut.Load() {
		return len(b), nil
	}
	return f.PacketConn.WriteTo(b, to)
}

func TestAPeerWhoseFlowsAreDroppedAfterTheHandshakeIsDialledOverTCP(t *testing.T) {
	testmark.Slow(t)
	wall := new(firewall)
	b := start(t, Config{})
	a := start(t, Config{ListenUDP: func(at netip.AddrPort) (_ net.PacketConn, err error) {
		wall.PacketConn, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(at))
		return wall, err
	}})
	for range deadFlowsToOne {
		p, _ := connect(a, b)
		if p.TCP {
			t.Fatal("QUIC was given up too soon")
		}
		wall.shut.Store(true)
		a.await("the flow to seem dead", func() bool {
			a.Send(p, &note{})
			return a.conns[p].quicMeter().silence() > deadFlowSilence
		})
		a.Call(func() { a.Close(p) })
		a.await("its end", func() bool { return a.gate.connections.Load() == 0 })
		wall.shut.Store(false)
	}
	if p, _ := connect(a, b); !p.TCP {
		t.Error("it was dialled over QUIC again")
	}
}

func TestAfterDeadFlowsToSeveralPeersSomeDialsOfOthersTryTCPFirst(t *testing.T) {
	const dials = 100
	var flows deadFlows
	now, chance := time.Now(), rand.New(rand.NewPCG(1, 0))
	at := func(port int) netip.AddrPort { return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(port)) }
	overTCP := func() (count int) {
		for port := range dials {
			if flows.avoid(at(port), now, chance) {
				count++
			}
		}
		return count
	}
	for port := range deadFlowsToAny {
		if overTCP() > 0 {
			t.Fatalf("%d peers that have crashed send dials to TCP", port)
		}
		flows.add(at(port), now)
	}
	if count := overTCP(); count < dials/4 || count > 3*dials/4 {
		t.Errorf("%d of %d dials try TCP first", count, dials)
	}
}
