package calibrate

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/lab/netem"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

var loopback = netip.MustParsePrefix("127.0.0.0/8")

// Measure runs the pattern on real QUIC connections, in real time. Its sockets
// are on one loopback address, which the seed chooses.
func (p Pattern) Measure(ctx context.Context, seed uint64, rounds int) (Result, error) {
	plan, err := p.plan(seed)
	if err != nil {
		return Result{}, err
	}
	r := plan.Rand("carrier/" + p.Name)
	ip := netip.AddrFrom4([4]byte{127, byte(1 + r.IntN(254)), byte(r.IntN(256)), byte(1 + r.IntN(254))})
	w := &emulated{ctx: ctx}
	for i := range plan.Nodes {
		at := netip.AddrPortFrom(ip, uint16(7400+i))
		conn, err := netem.Listen(netem.Config{
			Addr: at, Carrier: at, CarrierMTU: netem.MaxCarrierMTU, Network: view{plan, i}, Seed: r.Uint64(),
		})
		if err != nil {
			return Result{}, err
		}
		defer conn.Close()
		network, err := p2p.Listen(p2p.Config{
			Key: plan.Nodes[i].Key, Listen: at, Allow: []netip.Prefix{loopback}, NoTCP: true, Log: slog.New(slog.DiscardHandler),
			ListenUDP: func(netip.AddrPort) (net.PacketConn, error) { return conn, nil },
		})
		if err != nil {
			return Result{}, err
		}
		defer network.Shutdown()
		w.conns, w.networks = append(w.conns, conn), append(w.networks, network)
	}
	return p.run(w, rounds), ctx.Err()
}

// view is a netem.Network.
type view struct {
	*scenario.Plan
	node int
}

func (v view) Link() netem.Link {
	l := v.Nodes[v.node].Link
	return netem.Link{UpMbit: float64(l.Up) / 1e6, DownMbit: float64(l.Down) / 1e6, Queue: v.Network.Queue}
}

func (v view) Path(to netip.AddrPort) (netem.Path, bool) {
	return netem.Path{Carrier: to, SameClock: true, Delay: v.Network.RTT(0, 0) / 2, Loss: v.Network.Loss}, loopback.Contains(to.Addr())
}

type emulated struct {
	ctx      context.Context
	conns    []*netem.Conn
	networks []*p2p.Network
}

func (e *emulated) start(i int, build func(machine.Env) machine.Machine) wire.Address {
	e.networks[i].Start(build)
	return e.networks[i].Self()
}

func (e *emulated) call(i int, f func()) { e.networks[i].Call(f) }

func (e *emulated) wait(d time.Duration) {
	select {
	case <-time.After(d):
	case <-e.ctx.Done():
	}
}

func (e *emulated) received(i int) int64 {
	in, _ := e.conns[i].Bytes()
	return in
}
