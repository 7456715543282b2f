package e2e

import (
	"crypto/ed25519"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/sync/serve"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/wire"
)

// The real server on the real transport, with the default budget. Ninety honest peers, fewer than
// its inbound slots, each ask for one full block at a time over a downlink of 1 Mbit/s.
//
// The server lets 64 MiB wait, and does not count an answer that is 5 s old. The transport charges
// each answer twice, in full, until its last byte has arrived, and ends those that have waited longest.
func TestAnHonestHerdIsNotDropped(t *testing.T) {
	testmark.Long(t)
	const herd, bytesPerSecond, period = 90, 125_000, 30 * time.Second
	holder := &herdHolder{Network: herdListen(t, 0, nil)}
	holder.Start(func(env machine.Env) machine.Machine {
		holder.server = serve.New(env, holder, holder, serve.Config{})
		return holder
	})
	var blocks atomic.Int32
	for i := range herd {
		member := &herdMember{holder: holder.Self(), blocks: &blocks, Network: herdListen(t, 1+i, func(at netip.AddrPort) (net.PacketConn, error) {
			socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(at))
			return herdDownlink{socket, bytesPerSecond}, err
		})}
		member.Start(func(machine.Env) machine.Machine { return member })
		member.Call(member.dial)
	}
	time.Sleep(period)
	holder.Call(func() {
		t.Logf("%d blocks arrived, of the %d that the downlinks carry", blocks.Load(), herd*int(period.Seconds()*bytesPerSecond/chain.MaxPayloadBytes))
		if len(holder.drops) > 0 {
			t.Errorf("honest peers were dropped %d times: %s", len(holder.drops), holder.drops[0])
		}
	})
}

func herdListen(t *testing.T, subnet int, listen func(netip.AddrPort) (net.PacketConn, error)) *p2p.Network {
	_, key, _ := ed25519.GenerateKey(nil)
	n, err := p2p.Listen(p2p.Config{
		Key: key, Listen: netip.AddrPortFrom(hostIn(100+subnet, 1), 0), Allow: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
		NoTCP: true, MemoryBytes: node.DefaultMemoryBytes / 8, ListenUDP: listen, Log: slog.New(slog.DiscardHandler),
	})
	check(t, err)
	t.Cleanup(n.Shutdown)
	return n
}

// herdDownlink is a socket behind a thin link, whose queue is the socket's buffer.
type herdDownlink struct {
	net.PacketConn
	bytesPerSecond time.Duration
}

func (d herdDownlink) ReadFrom(b []byte) (int, net.Addr, error) {
	n, from, err := d.PacketConn.ReadFrom(b)
	time.Sleep(time.Duration(n) * time.Second / d.bytesPerSecond)
	return n, from, err
}

// herdMember asks for one block after another, and dials again a second after it is dropped.
type herdMember struct {
	*p2p.Network
	holder wire.Address
	blocks *atomic.Int32
}

func (m *herdMember) dial() {
	m.Dial(m.holder, func(_ *machine.Peer, err error) {
		if err != nil {
			m.After(time.Second, m.dial)
		}
	})
}

func (m *herdMember) Connected(p *machine.Peer) {
	m.Send(p, &wire.GetPayloads{ID: 1, Wants: []wire.Want{{Block: chain.Ref{Height: 1, Hash: chain.Hash{1}}, Body: true}}})
}

func (m *herdMember) Received(p *machine.Peer, message wire.Message) {
	if message.Kind() == wire.KindPayloads {
		m.blocks.Add(1)
	}
	m.Connected(p)
}

func (m *herdMember) Garbled(*machine.Peer, error) {}
func (m *herdMember) Disconnected(*machine.Peer)   { m.After(time.Second, m.dial) }

// herdHolder is a machine that only serves, and a final chain of full blocks for it.
type herdHolder struct {
	*p2p.Network
	serve.Chain
	serve.Directory
	server *serve.Server
	drops  []string
}

var (
	herdTip  = &chain.Header{Fields: chain.Fields{Height: 1000}}
	herdBody = chain.BodyOf(make([]byte, chain.MaxPayloadBytes))
)

func (h *herdHolder) Head() *chain.Header             { return herdTip }
func (h *herdHolder) Best() *chain.Header             { return herdTip }
func (h *herdHolder) Finalized() *chain.Header        { return herdTip }
func (h *herdHolder) ShowFinal(*machine.Peer, uint64) {}
func (h *herdHolder) Expects(chain.Ref) bool          { return false }

func (h *herdHolder) ReadPayloads(_ []wire.Want, _ int, done func([]*chain.Body, []*chain.Diff)) {
	h.After(0, func() { done([]*chain.Body{herdBody}, nil) })
}

func (h *herdHolder) Connected(p *machine.Peer)                { p.Group = uint64(p.Remote.Addr().As4()[1]) }
func (h *herdHolder) Received(p *machine.Peer, m wire.Message) { h.server.Received(p, m) }
func (h *herdHolder) Garbled(*machine.Peer, error)             {}

func (h *herdHolder) Disconnected(p *machine.Peer) {
	h.server.Left(p)
	if p.Dropped != "" {
		h.drops = append(h.drops, p.Dropped)
	}
}
