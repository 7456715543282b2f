package p2p

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// natBox stands between one host and the one that it dials.
type natBox struct {
	t        *testing.T
	to       wire.Address
	maxBytes int // of a packet that gets through
	inner    *net.UDPConn
	outer    atomic.Pointer[net.UDPConn]
	behind   atomic.Pointer[netip.AddrPort]
	running  sync.WaitGroup
}

func newNAT(t *testing.T, to wire.Address, maxBytes int) *natBox {
	n := &natBox{t: t, to: to, maxBytes: maxBytes}
	t.Cleanup(n.running.Wait)
	n.inner = n.listen("127.24.0.1")
	n.rebind("127.24.1.1")
	n.forward(n.inner, func(packet []byte, from netip.AddrPort) {
		n.behind.Store(&from)
		n.outer.Load().WriteToUDPAddrPort(packet, to.At)
	})
	return n
}

func (n *natBox) address() wire.Address {
	return wire.Address{ID: n.to.ID, At: addrPortOf(n.inner.LocalAddr())}
}

func (n *natBox) listen(ip string) *net.UDPConn {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(ip)})
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() { socket.Close() })
	return socket
}

func (n *natBox) forward(socket *net.UDPConn, pass func([]byte, netip.AddrPort)) {
	n.running.Go(func() {
		packet := make([]byte, 1<<16)
		for {
			size, from, err := socket.ReadFromUDPAddrPort(packet)
			if err != nil {
				return
			}
			if size <= n.maxBytes {
				pass(packet[:size], from)
			}
		}
	})
}

// rebind takes a new outer port, and drops whatever comes to the old ones.
func (n *natBox) rebind(ip string) {
	outer := n.listen(ip)
	n.outer.Store(outer)
	n.forward(outer, func(packet []byte, _ netip.AddrPort) {
		if n.outer.Load() == outer {
			n.inner.WriteToUDPAddrPort(packet, *n.behind.Load())
		}
	})
}

// echoThrough sends notes until one comes back. Like the peer set, it dials whenever it has no connection.
func echoThrough(n *natBox, from *host, number uint64) {
	n.t.Helper()
	dialling := false
	from.await("an echo", func() bool {
		if p := from.peers[n.to.ID]; p != nil {
			from.Send(p, &note{Number: number, Data: make([]byte, 50)})
			if silence := from.conns[p].quicMeter().silence(); silence > idleTimeout*2/3 {
				n.t.Fatalf("after change %d the connection has been dead for %s, and neither end has noticed", number, silence)
			}
		} else if !dialling {
			dialling = true
			from.Dial(n.address(), func(*machine.Peer, error) { dialling = false })
		}
		return slices.ContainsFunc(from.notes, func(m *note) bool { return m.Number == number })
	})
}

func startEcho(t *testing.T) *host {
	h := start(t, Config{NoTCP: true})
	h.Call(func() { h.received = func(p *machine.Peer, m *note) { h.Send(p, m) } })
	return h
}

func TestANATMayChangeItsPortAnyNumberOfTimes(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	behind, peer := start(t, Config{NoTCP: true}), startEcho(t)
	n := newNAT(t, peer.Self(), 1472)
	for change := range uint64(7) {
		echoThrough(n, behind, change)
		peer.Call(func() {
			if peer.dropped != "" || (change == 1 && peer.left > 0) {
				t.Errorf("after %d changes %d connections have ended, the last for %q", change, peer.left, peer.dropped)
			}
		})
		n.rebind("127.24.1.1")
	}
}

func TestANodeWhoseAddressChangesIsSoonKnownByTheNewOne(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	behind, peer := start(t, Config{NoTCP: true}), startEcho(t)
	n, sent := newNAT(t, peer.Self(), 1472), uint64(0)
	for _, ip := range []string{"127.24.2.1", "127.24.3.1", "127.24.4.1", "127.24.5.1"} {
		n.rebind(ip)
		for known := false; !known; sent++ {
			echoThrough(n, behind, sent)
			peer.Call(func() {
				p := peer.peers[behind.Self().ID]
				known = p != nil && p.Remote.Addr().String() == ip
			})
		}
	}
}

func TestQUICAndDatagramsCrossTheSmallestMTUOfIPv6(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	a, b := start(t, Config{NoTCP: true}), start(t, Config{NoTCP: true})
	toB, err := a.dial(newNAT(t, b.Self(), 1280-40-8).address())
	if err != nil {
		t.Fatal(err)
	}
	b.await("the connection", func() bool { return len(b.peers) == 1 })
	b.Call(func() {
		c := b.byID[a.Self().ID]
		c.carrier.offerUpgrade()
		b.Allot(c.peer, 1)
	})
	goDirect(a, b, toB)
	sendEverything(a, b, toB)
}
