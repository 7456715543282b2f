package peerset_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/peers/peerset"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/simnet"
	"github.com/tessel-network/tessel/wire"
)

// world is a simulated network of peer sets that flood bare headers.
type world struct {
	*simnet.Network
	plan   *scenario.Plan
	nodes  []*node
	height uint64
}

type node struct {
	*peerset.Set
	host  *simnet.Host
	env   machine.Env
	peers []*machine.Peer
	head  *chain.Header
	disk  disk
	mute  bool // it passes no header on
}

type disk struct{ data []byte }

func (d *disk) Load() ([]byte, error)  { return d.data, nil }
func (d *disk) Save(data []byte) error { d.data = data; return nil }

var signer = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func header(height uint64, at time.Time) *chain.Header {
	fields := chain.Fields{Height: height, Weight: height, TimeMs: uint64(at.UnixMilli())}
	return fields.Sign(signer)
}

func (n *node) Joined(p *machine.Peer) {
	n.peers = append(n.peers, p)
	if !n.mute {
		n.env.Send(p, &wire.Announce{Header: n.head})
	}
}

func (n *node) Left(p *machine.Peer) {
	n.peers = slices.DeleteFunc(n.peers, func(other *machine.Peer) bool { return other == p })
}

func (n *node) Received(p *machine.Peer, m wire.Message) {
	h := m.(*wire.Announce).Header
	if h.Height >= n.head.Height {
		n.Served(p, 16<<10) // as though each peer at the tip supplied a chunk
	}
	if h.Height > n.head.Height {
		n.adopt(h)
	}
}

func (n *node) adopt(h *chain.Header) {
	n.head = h
	n.HeadChanged(h)
	m := &wire.Announce{Header: h}
	for _, p := range n.peers {
		if !n.mute {
			n.env.Send(p, m)
		}
	}
}

// newWorld starts every node that is not offline, within two seconds. Hostile
// ones are ordinary but for being mute. Adjust may be nil.
func newWorld(t testing.TB, text string, adjust func(*world, int, *peerset.Config)) *world {
	t.Helper()
	s, err := scenario.Parse([]byte("warmup: 20s\n" + text))
	if err != nil {
		t.Fatal(err)
	}
	w := &world{plan: s.Plan(1)}
	w.Network = simnet.New(w.plan, simnet.Options{Workers: 2, Reencode: len(w.plan.Nodes) < 100})
	for _, h := range w.Hosts {
		w.nodes = append(w.nodes, &node{host: h, mute: !h.Node.Honest()})
	}
	order := slices.Clone(w.plan.Nodes)
	slices.SortStableFunc(order, func(a, b scenario.Node) int { return int(a.StartAt - b.StartAt) })
	for _, n := range order {
		w.RunUntil(n.StartAt)
		if !n.Group.Offline {
			w.start(n.Index, adjust)
		}
	}
	return w
}

func (w *world) start(i int, adjust func(*world, int, *peerset.Config)) {
	n := w.nodes[i]
	self := n.host.Address()
	cfg := peerset.Config{Self: self.ID, Network: chain.Hash{1}, ListenPort: self.At.Port(), Store: &n.disk}
	for _, b := range n.host.Node.Bootstraps {
		cfg.Bootstraps = append(cfg.Bootstraps, w.Hosts[b].Address())
	}
	if adjust != nil {
		adjust(w, i, &cfg)
	}
	n.host.Start(func(env machine.Env) machine.Machine {
		n.env, n.peers, n.Set = env, nil, peerset.New(env, cfg)
		n.head = header(0, simnet.Epoch.Add(-time.Hour))
		n.HeadChanged(n.head)
		n.Start(n)
		return n.Set
	})
}

// run signs a header every two seconds, and ends two seconds after the last.
func (w *world) run(d time.Duration) {
	for end := w.Now() + d; w.Now() < end; w.RunUntil(w.Now() + 2*time.Second) {
		w.height++
		h, source := header(w.height, simnet.Epoch.Add(w.Now())), w.nodes[w.plan.Sequencer]
		source.host.Call(func() { source.adopt(h) })
	}
}

func (w *world) group(name string) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.host.Node.Group.Name != name })
}

func (w *world) running() []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !n.host.Running() })
}

func (w *world) requireAtTip(t *testing.T) {
	t.Helper()
	for _, n := range w.running() {
		if !n.mute && n.head.Height != w.height {
			t.Fatalf("node %d is at %d, not %d, with %d peers", n.host.Node.Index, n.head.Height, w.height, len(n.peers))
		}
	}
}

func (w *world) total(of func(peerset.Counters) uint64) (sum uint64) {
	for _, n := range w.running() {
		sum += of(n.Counters())
	}
	return sum
}

func (n *node) inSlot(slot string) []peerset.PeerStatus {
	return slices.DeleteFunc(n.Status().Peers, func(p peerset.PeerStatus) bool { return p.Slot != slot })
}

// neighbours counts the peers in the node's own region.
func (n *node) neighbours() (count int) {
	for _, p := range n.peers {
		if p.RTT < 40*time.Millisecond {
			count++
		}
	}
	return count
}
