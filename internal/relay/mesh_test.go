package relay

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/refchain"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/simnet"
	"github.com/tessel-network/tessel/wire"
)

// mesh is a fully connected network of bare relays in virtual time. Nothing
// fetches by hash, so what arrives was relayed. Node 0 is the source.
type mesh struct {
	*testing.T
	net     *simnet.Network
	keys    refchain.Network
	nodes   []*node
	height  uint64
	diff    *chain.Diff  // of every block
	last    *chain.Block // published
	encoded map[chain.Hash]*coding.Encoding
	blocks  map[chain.Hash]*chain.Block
}

// node is a relay with the least that it needs around it.
type node struct {
	machine.Env
	mesh  *mesh
	host  *simnet.Host
	relay *Relay

	got      map[chain.Hash]time.Time
	foreseen []chain.Excerpt // of blocks that it did not have yet
	sated    bool            // its ledger wants nothing
	score    float64         // of every peer
	banned   map[wire.PeerID]bool
	failures map[wire.PeerID]int
	// tamper rewrites what the node sends; nil drops it.
	tamper func(to *machine.Peer, m wire.Message) wire.Message
	// intercept sees what the node receives, and reports whether to keep it from the relay.
	intercept func(from *machine.Peer, m wire.Message) bool
	headers   map[chain.Hash]bool // in its ledger
	best      *chain.Header
}

func newMesh(t *testing.T, groups string) *mesh {
	s, err := scenario.Parse(fmt.Appendf(nil, "nodes: [%s]", groups))
	if err != nil {
		t.Fatal(err)
	}
	m := &mesh{
		T: t, net: simnet.New(s.Plan(1), simnet.Options{Workers: 1}), keys: refchain.NewNetwork(1), diff: chain.DiffOf(nil),
		encoded: map[chain.Hash]*coding.Encoding{}, blocks: map[chain.Hash]*chain.Block{},
	}
	for i, host := range m.net.Hosts {
		n := &node{mesh: m, host: host, got: map[chain.Hash]time.Time{}, banned: map[wire.PeerID]bool{}, failures: map[wire.PeerID]int{}}
		n.headers, n.best = map[chain.Hash]bool{}, new(chain.Header)
		m.nodes = append(m.nodes, n)
		host.Start(func(env machine.Env) machine.Machine {
			n.Env = env
			config := Config{Genesis: m.keys.Genesis, Announced: func(*machine.Peer, *chain.Header) {}, Codec: m}
			n.relay = New(n, n, n, slog.New(slog.DiscardHandler), config)
			return n
		})
		host.Call(func() {
			for j, other := range m.net.Hosts {
				if i != j && (i < j) == ((i+j)%2 == 0) {
					n.Dial(other.Address(), func(*machine.Peer, error) {})
				}
			}
		})
	}
	m.run(2 * time.Second)
	return m
}

func (m *mesh) run(d time.Duration) { m.net.RunUntil(m.net.Now() + d) }

// sign makes the next block. Change may alter its chunks and its header.
func (m *mesh) sign(size int, change func(*chain.Fields, *[coding.Total][]byte)) *chain.Block {
	m.height++
	size -= len(m.diff.Bytes())
	b := &chain.Block{Body: chain.BodyOf(bytes.Repeat([]byte{byte(1 + len(m.encoded))}, size)), Diff: m.diff}
	honest := coding.Encode(b.Body, b.Diff)
	fields := chain.Fields{
		Network: m.keys.Genesis.Network(), Height: m.height, Weight: m.height, TimeMs: uint64(simnet.Epoch.Add(m.net.Now()).UnixMilli()),
		BodyHash: b.Body.Hash(), BodyLen: uint32(size), DiffHash: b.Diff.Hash(), DiffLen: uint32(len(b.Diff.Bytes())),
		ChunkRoot: honest.Root(),
	}
	signed := honest
	if change != nil {
		var shards [coding.Total][]byte
		for i, c := range honest {
			shards[i] = c.Data()
		}
		change(&fields, &shards)
		signed = coding.Commit(&shards)
		fields.ChunkRoot = signed.Root()
	}
	b.Header = fields.Sign(m.keys.SequencerKey)
	m.encoded[b.Header.Hash()] = signed
	if signed.Root() == honest.Root() {
		m.blocks[b.Header.Hash()] = b
	}
	return b
}

// Encode gives the signed chunks only to the source, which has the very block
// that was signed, unless they are the true ones anyway.
func (m *mesh) Encode(b *chain.Block, _ *coding.Encoding) *coding.Encoding {
	if _, consistent := m.blocks[b.Header.Hash()]; consistent || b == m.last {
		return m.encoded[b.Header.Hash()]
	}
	return coding.Encode(b.Body, b.Diff)
}

// Decode skips the arithmetic for honest blocks.
func (m *mesh) Decode(h *chain.Header, chunks *coding.Encoding) (*chain.Block, error) {
	if b := m.blocks[h.Hash()]; b != nil {
		return b, nil
	}
	return coding.Decode(h, chunks)
}

// publish hands blocks to the source, lets one interval pass, and returns the
// longest that any of the watched nodes took, or an hour if one missed a block.
func (m *mesh) publish(watched []*node, blocks ...*chain.Block) (slowest time.Duration) {
	start, source := simnet.Epoch.Add(m.net.Now()), m.nodes[0]
	for _, b := range blocks {
		m.last = b
		source.host.Call(func() { source.relay.Publish(b) })
	}
	m.run(2*time.Second + time.Duration(len(blocks)-1)*400*time.Millisecond)
	for _, n := range watched {
		for _, b := range blocks {
			at, ok := n.got[b.Header.Hash()]
			if !ok {
				return time.Hour
			}
			slowest = max(slowest, at.Sub(start))
		}
	}
	return slowest
}

// follow publishes full blocks that must all reach the watched nodes.
func (m *mesh) follow(watched []*node, count int) (last time.Duration) {
	m.Helper()
	for range count {
		if last = m.publish(watched, m.sign(chain.MaxPayloadBytes, nil)); last > 2*time.Second {
			m.Fatalf("block %d did not reach every node", m.height)
		}
	}
	return last
}

func (m *mesh) bans(among []*node) (banned map[wire.PeerID]bool) {
	banned = map[wire.PeerID]bool{}
	for _, n := range among {
		for id := range n.banned {
			banned[id] = true
		}
	}
	return banned
}

func total(nodes []*node, count func(*node) int) (sum int) {
	for _, n := range nodes {
		sum += count(n)
	}
	return sum
}

// stripesFrom counts the subscriptions that some nodes have with others.
func stripesFrom(parents, children []*node) int {
	return total(children, func(child *node) int {
		return total(parents, func(parent *node) (stripes int) {
			for l := range child.relay.neighbours {
				if l.peer.ID == parent.host.Address().ID {
					stripes += l.parent.stripes.Len()
				}
			}
			return stripes
		})
	})
}

func (n *node) Send(p *machine.Peer, m wire.Message) {
	if n.tamper != nil {
		m = n.tamper(p, m)
	}
	if m != nil {
		n.Env.Send(p, m)
	}
}

func (n *node) Connected(p *machine.Peer) {
	for _, other := range n.mesh.net.Hosts {
		if other.Address().ID == p.ID {
			p.RTT = scenario.Reference().Network.RTT(n.host.Node.Region, other.Node.Region)
		}
	}
	n.relay.Joined(p)
}

func (n *node) Received(p *machine.Peer, m wire.Message) {
	if n.intercept == nil || !n.intercept(p, m) {
		n.relay.Received(p, m)
	}
}

func (n *node) Garbled(*machine.Peer, error) {}
func (n *node) Disconnected(p *machine.Peer) { n.relay.Left(p) }

func (n *node) Served(*machine.Peer, int)        {}
func (n *node) Score(*machine.Peer) float64      { return n.score }
func (n *node) Failed(p *machine.Peer, _ string) { n.failures[p.ID]++ }

func (n *node) Lied(p *machine.Peer, _ string) {
	n.banned[p.ID] = true
	n.Close(p)
}

func (n *node) OfferHeaders(headers ...*chain.Header) int {
	before := len(n.headers)
	for _, h := range headers {
		n.headers[h.Hash()] = true
	}
	return len(n.headers) - before
}

func (n *node) Best() *chain.Header      { return n.best }
func (n *node) Finalized() *chain.Header { return new(chain.Header) }

func (n *node) OfferBlock(b *chain.Block) (int, error) {
	n.got[b.Header.Hash()] = n.Now()
	return 0, nil
}

func (n *node) Foresee(h *chain.Header, parts []chain.Excerpt) {
	if _, has := n.got[h.Hash()]; !has {
		n.foreseen = append(n.foreseen, parts...)
	}
}

func (n *node) Needs(h *chain.Header) (body, diff bool) {
	_, has := n.got[h.Hash()]
	return !has && !n.sated, false
}
