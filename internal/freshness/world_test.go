package freshness

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

const latency = 10 * time.Millisecond

// world is some Provers on links that only delay. Headers are flooded.
type world struct {
	t      *testing.T
	keys   refchain.Network
	now    time.Time
	timers machine.Timers
	tip    *chain.Header
	nodes  []*node
}

func newWorld(t *testing.T) *world {
	keys := refchain.NewNetwork(1)
	return &world{t: t, keys: keys, now: time.UnixMilli(1e12), tip: keys.Genesis.Block().Header}
}

func (w *world) After(d time.Duration, f func()) machine.Timer { return w.timers.Set(w.now.Add(d), f) }

func (w *world) every(d time.Duration, f func()) {
	w.After(d, func() { f(); w.every(d, f) })
}

func (w *world) run(d time.Duration) { w.timers.Pass(&w.now, d) }

func (w *world) sign(challenge chain.Challenge) *chain.Header {
	f := w.tip.Child()
	f.Weight, f.TimeMs, f.Challenge = w.tip.Weight+1, uint64(w.now.UnixMilli()), challenge
	w.tip = f.Sign(w.keys.SequencerKey)
	return w.tip
}

// produce signs blocks for a publisher, each after an interval, and lets the last one spread.
func (w *world) produce(publisher *node, blocks int, interval time.Duration) {
	for range blocks {
		w.run(interval)
		publisher.submit(w.sign(publisher.Challenge()))
	}
	w.run(min(interval, time.Second))
}

func (w *world) sent() (messages uint64) {
	for _, n := range w.nodes {
		messages += n.counters.DigestsSent + n.counters.PathsSent
	}
	return messages
}

// node is a Prover, with its Env and its Judge.
type node struct {
	*Prover
	machine.Env
	machine.Judge
	w    *world
	rand *rand.Rand
	ends []*end
	best *chain.Header
	rate float64 // of its link, in bytes a second

	final  chain.Ref
	needs  int // proofs
	proofs []proof
	blamed []string
}

type proof struct {
	header    *chain.Header
	final     chain.Ref
	drawn, at time.Time
}

// end is one side of a connection.
type end struct {
	machine.Peer
	node      *node
	far       *end
	delay     time.Duration
	sentBytes int
	// lie, if set, sees what is sent, and passes on what it likes. Headers always pass.
	lie func(m wire.Message, send func(wire.Message))
}

func (w *world) add(needs int) *node {
	n := &node{w: w, rand: rand.New(rand.NewPCG(1, uint64(len(w.nodes)))), needs: needs, best: w.tip, rate: 1e7}
	final := func() chain.Ref { return n.final }
	n.Prover = New(n, n, Config{
		Genesis: w.keys.Genesis, MaxAge: time.Minute, Certified: final, Final: final,
		NeedsProof: func() bool { return !n.proved() },
		Proved: func(h *chain.Header, final chain.Ref, drawn time.Time) {
			if int64(h.TimeMs) < drawn.UnixMilli() {
				w.t.Errorf("block %d was signed before the nonce that it proves", h.Height)
			}
			n.proofs = append(n.proofs, proof{h, final, drawn, w.now})
		},
	})
	w.nodes = append(w.nodes, n)
	return n
}

func (w *world) starting() *node { return w.add(1) }
func (w *world) live() *node     { return w.add(0) }
func (n *node) proved() bool     { return len(n.proofs) >= n.needs }

// connect returns a's end.
func connect(a, b *node, delay time.Duration) *end {
	near, far := &end{node: a, delay: delay}, &end{node: b, delay: delay}
	near.far, far.far = far, near
	a.ends, b.ends = append(a.ends, near), append(b.ends, far)
	a.Joined(&near.Peer)
	b.Joined(&far.Peer)
	return near
}

func line(nodes ...*node) {
	for i := 1; i < len(nodes); i++ {
		connect(nodes[i-1], nodes[i], latency)
	}
}

func (n *node) Now() time.Time                                { return n.w.now }
func (n *node) After(d time.Duration, f func()) machine.Timer { return n.w.After(d, f) }
func (n *node) Rand() *rand.Rand                              { return n.rand }
func (n *node) Link() machine.Link                            { return machine.Link{Up: n.rate, Down: n.rate} }
func (n *node) Lied(_ *machine.Peer, reason string)           { n.blamed = append(n.blamed, reason) }
func (n *node) BadSignature(p *machine.Peer, reason string)   { n.Lied(p, reason) }

func (n *node) Send(p *machine.Peer, m wire.Message) {
	e := n.ends[slices.IndexFunc(n.ends, func(e *end) bool { return &e.Peer == p })]
	if e.lie == nil {
		e.send(m)
	} else {
		e.lie(m, e.send)
	}
}

func (e *end) send(m wire.Message) {
	e.sentBytes += wire.Size(m)
	decoded, err := wire.Decode(wire.Append(nil, m))
	if err != nil {
		e.node.w.t.Fatalf("a node sent what gets it banned: %v", err)
	}
	e.node.w.After(e.delay, func() { e.far.node.Received(&e.far.Peer, decoded) })
}

// lying puts a liar between two ends.
func (e *end) lying(lie func(wire.Message, func(wire.Message))) { e.lie, e.far.lie = lie, lie }

// churn has an end change its digest far faster than an honest node does.
func (e *end) churn(hops uint8) {
	var digest chain.Hash
	e.node.w.every(leastGap/2, func() {
		digest = pair(digest, digest)
		e.send(&wire.Nonces{Digest: digest, Hops: hops})
	})
}

func (n *node) submit(h *chain.Header) {
	n.Submitted(h)
	n.spread(h)
}

func (n *node) spread(h *chain.Header) {
	if !h.Beats(n.best) {
		return
	}
	n.best = h
	for _, e := range n.ends {
		n.w.After(e.delay, func() {
			e.far.node.Announced(&e.far.Peer, h)
			e.far.node.spread(h)
		})
	}
}

func drop(wire.Message, func(wire.Message)) {}

// padTo is a lie: it hangs each digest so deep in a tree that its path is nearly or just of a length.
func padTo(length int) func(wire.Message, func(wire.Message)) {
	padding, original := make([]chain.Hash, length), map[chain.Hash]chain.Hash{}
	return func(m wire.Message, send func(wire.Message)) {
		switch m := m.(type) {
		case *wire.Nonces:
			original[RootOf(m.Digest, padding)] = m.Digest
			send(&wire.Nonces{Digest: RootOf(m.Digest, padding), Hops: m.Hops})
		case *wire.NoncePath:
			if len(m.Path)+length <= wire.MaxNoncePath {
				send(&wire.NoncePath{Digest: original[m.Digest], Header: m.Header, Final: m.Final, Path: slices.Concat(padding, m.Path)})
			}
		}
	}
}
