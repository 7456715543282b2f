package fetch_test

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/sync/fetch"
	"github.com/tessel-network/tessel/internal/sync/serve"
	"github.com/tessel-network/tessel/lab/model"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/simnet"
	"github.com/tessel-network/tessel/wire"
)

// world is a few nodes that only fetch and serve, on the real stages and a
// simulated network, connected as a test says.
type world struct {
	t     testing.TB
	net   *simnet.Network
	keys  refchain.Network
	chain *model.Chain
	nodes []*node
	salt  byte
}

func newWorld(t testing.TB, nodes int) *world { return newSeededWorld(t, nodes, 1) }

func newSeededWorld(t testing.TB, nodes int, seed uint64) *world {
	s, err := scenario.Parse(fmt.Appendf(nil, "warmup: 2s\nnodes: [{count: %d, region: eu, links: [{down: 100Mbit}]}]", nodes))
	if err != nil {
		t.Fatal(err)
	}
	w := &world{t: t, net: simnet.New(s.Plan(seed), simnet.Options{Workers: 1}), keys: refchain.NewNetwork(1)}
	w.chain = model.NewChain(w.keys.Genesis)
	return w
}

// grow signs blocks of about a size on a parent, or on block 0 if that is nil.
func (w *world) grow(parent *chain.Header, count, bytes int) (blocks []*chain.Block) {
	if parent == nil {
		parent = w.keys.Genesis.Block().Header
	}
	w.salt++
	for i := range count {
		diff := chain.NewDiff([]chain.Write{{Key: fmt.Append(nil, w.salt, "/", i), Value: []byte{1}}})
		transaction := make([]byte, bytes)
		_, _ = rand.NewChaCha8(diff.Hash()).Read(transaction) // or answers would be compressed
		body := chain.NewBody([][]byte{transaction}, diff)
		fields := chain.Fields{
			Network: parent.Child().Network, Height: parent.Height + 1, Parent: parent.Hash(), Weight: parent.Weight + 1,
			TimeMs:   uint64(simnet.Epoch.Add(w.net.Now()).UnixMilli()) + 1,
			BodyHash: body.Hash(), BodyLen: uint32(len(body.Bytes())), DiffHash: diff.Hash(), DiffLen: uint32(len(diff.Bytes())),
		}
		parent = fields.Sign(w.keys.SequencerKey)
		blocks = append(blocks, &chain.Block{Header: parent, Body: body, Diff: diff})
		w.chain.Add(blocks[i])
	}
	return blocks
}

func (w *world) certify(b *chain.Block) *chain.Certificate {
	return chain.SignCertificate(b.Header.Child().Network, b.Header.Ref(), w.keys.FinalityKey)
}

func tip(blocks []*chain.Block) *chain.Header { return blocks[len(blocks)-1].Header }

func (w *world) run(d time.Duration) { w.net.RunUntil(w.net.Now() + d) }

// reach runs until the nodes have a head, and says how long that took.
func (w *world) reach(head *chain.Header, limit time.Duration, nodes ...*node) time.Duration {
	w.t.Helper()
	start := w.net.Now()
	for _, n := range nodes {
		for n.stages == nil || n.stages.Head().Hash() != head.Hash() {
			if w.net.Now()-start > limit {
				w.t.Fatalf("after %v the head is %s, not %s; %+v", limit, n.stages.Head().Ref(), head.Ref(), n.fetcher.Status())
			}
			w.run(50 * time.Millisecond)
		}
	}
	return w.net.Now() - start
}

// node is also its own peer set, which admits everyone and bans nobody.
type node struct {
	machine.Env
	w       *world
	host    *simnet.Host
	start   model.Start
	store   *model.Store
	state   *model.State
	stages  *stages.Stages
	fetcher *fetch.Fetcher
	server  *serve.Server
	peers   []*machine.Peer
	sought  []wire.Address

	// tamper, if set, sees what the node sends, and passes on what it likes.
	tamper     func(m wire.Message, send func(wire.Message))
	heard      func(p *machine.Peer, m wire.Message) // if set, sees what it receives
	uplinks    map[wire.PeerID]float64               // that some peers claim
	estimate   *machine.Link                         // if set, in place of the transport's
	stream     float64                               // the rate that following takes
	copies     float64                               // of a block that following takes
	peerUplink float64                               // that every peer claims
	slowDisk   int                                   // unless zero, each commit takes so many times 4 ms
	memory     int                                   // for unsaved blocks, from the next boot; zero is the default
	upload     int                                   // the server's cap, from the next boot
	chunkBytes int64                                 // that have come from each peer
	toll       time.Duration                         // on every peer
	relaying   bool
	pruned     bool       // the fetcher has told the relay not to follow the tip
	replayed   chain.Hash // a block that the relay is receiving in any case

	delivers func(*chain.Header) bool // further blocks that it is receiving, unless nil

	checked       int // signatures
	liars, failed map[wire.PeerID]bool
	served        map[wire.PeerID]float64
	saved         map[chain.Hash]bool
}

// add starts a node. It is an archive if start.History is zero.
func (w *world) add(start model.Start) *node {
	n := &node{w: w, host: w.net.Hosts[len(w.nodes)], start: start, liars: map[wire.PeerID]bool{}, saved: map[chain.Hash]bool{}}
	n.failed, n.served = map[wire.PeerID]bool{}, map[wire.PeerID]float64{}
	n.host.SetLink(scenario.Link{Down: 100e6, Up: 100e6})
	n.store, n.state = w.chain.NewDisk(start)
	w.nodes = append(w.nodes, n)
	n.boot()
	return n
}

// holder starts a node that has a chain and is not an archive.
func (w *world) holder(head *chain.Header) *node { return w.add(model.Start{Head: head, History: 1e6}) }

func (n *node) boot() {
	n.peers, n.pruned = nil, false
	n.state.PowerCut()
	n.host.Start(func(env machine.Env) machine.Machine {
		var err error
		log, genesis, archive := slog.New(slog.DiscardHandler), n.w.keys.Genesis, n.start.History == 0
		n.Env = env
		n.stages, err = stages.New(diskEnv{env, n}, n.store, n.state, log, stages.Config{Genesis: genesis, History: n.start.History, AllowStaleStart: true, MemoryBytes: n.memory})
		if err != nil {
			panic(err)
		}
		n.fetcher = fetch.New(n, n.stages, n, log, fetch.Config{Genesis: genesis, Archive: archive, Relay: n, MemoryBytes: n.memory})
		n.server = serve.New(n, n.stages, n.fetcher, serve.Config{Archive: archive, UploadBytesPerSec: n.upload})
		n.stages.Listen(stages.Listener{Changed: n.fetcher.Changed, Saved: func(h *chain.Header) { n.saved[h.Hash()] = true }})
		return n
	})
	n.w.run(time.Millisecond)
}

// Rate, Cost, Follow and Deliver make the node its own fetch.Relay.
func (n *node) Rate() float64 { return n.stream }

func (n *node) UplinkOf(p *machine.Peer) float64 {
	return cmp.Or(n.uplinks[p.ID], n.peerUplink, 100e6/8)
}

func (n *node) Cost(h *chain.Header) (pushed, fetched float64) {
	return n.copies * float64(h.PayloadBytes()), float64(h.PayloadBytes())
}

func (n *node) Follow(on bool) { n.pruned = !on }

func (n *node) Deliver(h *chain.Header) bool {
	return n.relaying || h.Hash() == n.replayed || (n.delivers != nil && n.delivers(h))
}

func (n *node) dial(others ...*node) {
	for _, other := range others {
		n.host.Call(func() { n.Seek(other.host.Address()) })
	}
}

// publish hands blocks to the node, and announces the last as the relay would.
func (n *node) publish(blocks []*chain.Block, to ...*node) {
	n.host.Call(func() {
		for _, b := range blocks {
			n.stages.OfferBlock(b)
		}
	})
	n.w.run(100 * time.Millisecond)
	for _, other := range to {
		other.host.Call(func() {
			for _, p := range other.peers {
				if p.ID == n.host.Address().ID {
					other.fetcher.Announced(p, tip(blocks))
				}
			}
		})
	}
}

// Send holds every test to the promise that nothing saved is asked for again.
func (n *node) Send(p *machine.Peer, m wire.Message) {
	if m, ok := m.(*wire.GetPayloads); ok {
		for _, want := range m.Wants {
			if n.saved[want.Block.Hash] {
				n.w.t.Errorf("block %s was requested after it was saved", want.Block)
			}
		}
	}
	if n.tamper == nil {
		n.Env.Send(p, m)
		return
	}
	n.tamper(m, func(m wire.Message) { n.Env.Send(p, m) })
}

func (n *node) Link() machine.Link {
	measured := n.Env.Link()
	if n.estimate != nil {
		return *n.estimate
	}
	return measured
}

func (n *node) Do(job machine.Job, done func()) {
	n.checked += job.Cost.Signatures
	n.Env.Do(job, done)
}

// diskEnv is the Env of a node's stages.
type diskEnv struct {
	machine.Env
	n *node
}

func (e diskEnv) Do(job machine.Job, done func()) {
	if job.Cost.Fsyncs > 0 && e.n.slowDisk > 0 {
		job.Cost.Fsyncs = e.n.slowDisk * int(4*time.Millisecond/simnet.Measured.Fsync)
	}
	e.Env.Do(job, done)
}

func (n *node) sent(kind wire.Kind) int64     { return n.host.Traffic.SentByKind[kind] }
func (n *node) received(kind wire.Kind) int64 { return n.host.Traffic.ReceivedByKind[kind] }
func (n *node) blames(other *node) bool       { return n.liars[other.host.Address().ID] }

func (n *node) Connected(p *machine.Peer) {
	p.Group = uint64(p.ID[0])<<8 | uint64(p.ID[1])
	n.peers = append(n.peers, p)
	n.fetcher.Joined(p)
	n.server.Joined(p)
}

func (n *node) Received(p *machine.Peer, m wire.Message) {
	if n.heard != nil {
		n.heard(p, m)
	}
	n.fetcher.Received(p, m)
	n.server.Received(p, m)
}

func (n *node) Disconnected(p *machine.Peer) {
	n.fetcher.Left(p)
	n.server.Left(p)
}

func (n *node) Garbled(*machine.Peer, error)      {}
func (n *node) Served(p *machine.Peer, bytes int) { n.served[p.ID] += float64(bytes) }
func (n *node) Supplied(p *machine.Peer) float64  { return n.served[p.ID] }
func (n *node) Failed(p *machine.Peer, _ string)  { n.failed[p.ID] = true }
func (n *node) Lied(p *machine.Peer, _ string)    { n.liars[p.ID] = true }
func (n *node) Score(*machine.Peer) float64       { return 0 }

func (n *node) BadSignature(p *machine.Peer, reason string) { n.Lied(p, reason) }

func (n *node) Seek(a wire.Address) {
	n.sought = append(n.sought, a)
	n.Dial(a, func(*machine.Peer, error) {})
}

func (n *node) Address(p *machine.Peer) (wire.Address, bool) {
	return wire.Address{ID: p.ID, At: p.Remote}, true
}

func (n *node) Toll(*machine.Peer, bool) time.Duration { return n.toll }
