package labnode

import (
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/tessel-network/tessel/lab/netem"
	"github.com/tessel-network/tessel/lab/scenario"
)

// World is how the network differs from the plan's.
type World struct {
	Rules []Rule
	Moves map[int]int // how often a node has changed its address
}

// Rule changes the paths from some nodes to others, in that direction.
type Rule struct {
	From, To []bool // by index
	Block    bool
	Delay    time.Duration
	Loss     float64
	Rate     scenario.Rate // of each pair's path, if not zero
}

// Blocks reports whether nothing gets from one node to another.
func (w *World) Blocks(from, to int) bool {
	for _, r := range w.Rules {
		if r.Block && r.From[from] && r.To[to] {
			return true
		}
	}
	return false
}

// network is one node's netem.Network.
type network struct {
	plan   *scenario.Plan
	self   *scenario.Node
	layout Layout
	site   *netem.Site // nil if its region has no bottleneck
	view   atomic.Pointer[view]
}

type view struct {
	World
	link  netem.Link
	nodes map[netip.AddrPort]int32
}

func (n *network) set(w World, link scenario.Link) {
	v := &view{World: w, nodes: make(map[netip.AddrPort]int32, len(n.plan.Nodes)), link: netem.Link{
		UpMbit: link.Up.Mbit(), DownMbit: link.Down.Mbit(), Queue: link.Queue,
		NAT: n.self.NAT || n.self.BlockedUDP, // TCP cannot be emulated, so such a node dials out over QUIC
	}}
	for i := range n.plan.Nodes {
		v.nodes[n.layout.address(&n.plan.Nodes[i], w.Moves[i])] = int32(i)
	}
	n.view.Store(v)
}

func (n *network) Link() netem.Link { return n.view.Load().link }

func (n *network) Path(to netip.AddrPort) (netem.Path, bool) {
	v := n.view.Load()
	i, ok := v.nodes[to]
	if !ok {
		return netem.Path{}, false
	}
	a, b, net := n.self, &n.plan.Nodes[i], &n.plan.Network
	p := netem.Path{
		Carrier: n.layout.carrier(b.Index), SameClock: n.layout.HostOf(a.Index) == n.layout.HostOf(b.Index),
		Delay: net.RTT(a.Region, b.Region) / 2, Jitter: net.Jitter + a.Link.Jitter + b.Link.Jitter,
		Loss: net.Loss + a.Link.Loss + b.Link.Loss, Reorder: net.Reorder, ReorderDelay: scenario.ReorderDelay,
	}
	if a.Region != b.Region {
		p.Site = n.site
	}
	for _, r := range v.Rules {
		if !r.From[a.Index] || !r.To[b.Index] {
			continue
		}
		if r.Block {
			return p, false
		}
		p.Delay, p.Loss = p.Delay+r.Delay, p.Loss+r.Loss
		if mbit := float64(r.Rate) / float64(scenario.Mbit); mbit > 0 && (p.Mbit == 0 || mbit < p.Mbit) {
			p.Mbit = mbit
		}
	}
	if net.LossBurst > 1 {
		p.Loss, p.BurstLoss, p.BurstLength = 0, p.Loss, net.LossBurst
	}
	return p, true
}
