package relay_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/peers/reputation"
	"github.com/tessel-network/tessel/internal/relay"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

const (
	ms = time.Millisecond
	// flight is how long every message takes. Links have no queues here: how fast the
	// relay is on real ones is measured by the lab's scenarios.
	flight   = 10 * ms
	interval = 2 * time.Second

	// Sizes of segments.
	tiny, large = 1000, 100_000
)

var (
	keys  = refchain.NewNetwork(1)
	epoch = time.UnixMilli(int64(keys.Genesis.Block0.TimeMs)).Add(24 * time.Hour)
)

// world runs relays in virtual time. The tests see them only as a node does: by their
// exported methods and their messages. Nothing fetches by hash, so what arrives was relayed.
type world struct {
	testing.TB
	now      time.Time
	timers   machine.Timers
	sequence int
	rand     *rand.Rand
	tip      *chain.Header // the last that was signed
	// reencode has messages pass as bytes, so that proofs are followed and segments decoded.
	reencode bool
}

func newWorld(t testing.TB) *world {
	return &world{TB: t, now: epoch, rand: rand.New(rand.NewPCG(1, 1)), tip: keys.Genesis.Block().Header}
}

func (w *world) after(d time.Duration, f func()) machine.Timer {
	w.sequence++
	return w.timers.Set(w.now.Add(max(d, 0)), f)
}

func (w *world) run(d time.Duration) {
	end, first := w.now.Add(d), w.sequence
	for last := w.now; w.timers.RunNext(&w.now, end); last = w.now {
		if w.now.After(last) {
			first = w.sequence
		}
		if w.sequence-first > 1e6 {
			w.Fatal("a timer keeps firing while no time passes")
		}
	}
	w.now = end
}

// await runs until a condition holds, and returns how long that took.
func (w *world) await(what string, limit time.Duration, holds func() bool) time.Duration {
	w.Helper()
	start := w.now
	for !holds() {
		if w.now.Sub(start) > limit {
			w.Fatalf("after %v it is still not so that %s", limit, what)
		}
		w.run(flight)
	}
	return w.now.Sub(start)
}

// block is a signed block with its segments.
type block struct {
	*chain.Block
	segments []*segment.Segment
}

// content is random, so that it does not compress.
func (w *world) content(bytes int) segment.Content {
	filler := make([]byte, bytes)
	rand.NewChaCha8([32]byte{byte(w.rand.Int()), byte(w.rand.Int()), byte(w.rand.Int())}).Read(filler)
	write := chain.Write{Key: fmt.Append(nil, w.rand.Uint64()), Value: []byte{1}}
	return segment.Content{Writes: write.Append(nil), Transactions: filler}
}

func (w *world) signSegment(parent *chain.Header, id segment.ID, content segment.Content) *segment.Segment {
	fields := segment.Fields{ID: id, Parent: parent.Ref(), TimeMs: uint64(w.now.UnixMilli())}
	s, err := segment.Sign(keys.Genesis.Network(), keys.SequencerKey, fields, content)
	if err != nil {
		w.Fatal(err)
	}
	return s
}

// sign makes the next block, with a segment of each size.
func (w *world) sign(sizes ...int) *block {
	attempt := w.rand.Uint64()
	var segments []*segment.Segment
	for i, size := range sizes {
		segments = append(segments, w.signSegment(w.tip, segment.ID{Attempt: attempt, Index: uint16(i)}, w.content(size)))
	}
	return w.seal(segments...)
}

// seal makes the next block of some segments.
func (w *world) seal(segments ...*segment.Segment) *block {
	fields := w.tip.Child()
	var contents []segment.Content
	for _, s := range segments {
		contents = append(contents, s.Content)
		fields.Attempt = s.Attempt
	}
	body, diff := segment.Join(contents)
	fields.Weight, fields.TimeMs, fields.Segments = w.tip.Weight+1, uint64(w.now.UnixMilli()), uint16(len(segments))
	fields.BodyHash, fields.BodyLen = body.Hash(), uint32(len(body.Bytes()))
	fields.DiffHash, fields.DiffLen = diff.Hash(), uint32(len(diff.Bytes()))
	w.tip = fields.Sign(keys.SequencerKey)
	return &block{&chain.Block{Header: w.tip, Body: body, Diff: diff}, segments}
}

// node is a relay with the least that it needs around it: it is its own Env, Judge and Chain.
type node struct {
	machine.Env // nil, for the methods that a relay has no business calling
	*relay.Relay
	w    *world
	link machine.Link
	ends map[*machine.Peer]*end

	headers    map[chain.Hash]*chain.Header
	blocks     map[chain.Hash]time.Time // when each was saved
	best       *chain.Header
	final      *chain.Header
	speculated []segment.ID
	unlinked   bool // no header links to its chain, so none becomes the best

	// withholds says which chunks the node keeps to itself.
	withholds func(*segment.Chunk) bool

	certificate *chain.Certificate
	jobs        int           // under way
	stall       time.Duration // by which its timers are late
}

// end is a node's side of a connection.
type end struct {
	peer    *machine.Peer
	deliver func(wire.Message) // to the other side

	record     reputation.Record
	lies       int
	share      float64
	queued     int                     // bytes that it seems to leave waiting
	priorities []uint64                // of what has been pushed
	recalled   func(wire.Message) bool // the last match that was given to Recall
}

func (w *world) newNode() *node {
	n := &node{
		w: w, link: machine.Link{Up: 100e6 / 8, Down: 100e6 / 8}, ends: map[*machine.Peer]*end{},
		headers: map[chain.Hash]*chain.Header{}, blocks: map[chain.Hash]time.Time{}, best: w.tip, final: keys.Genesis.Block().Header,
	}
	config := relay.Config{Genesis: keys.Genesis, Announced: func(*machine.Peer, *chain.Header) {}}
	n.Relay = relay.New(n, n, n, slog.New(slog.DiscardHandler), config)
	return n
}

func (n *node) join(outbound bool, deliver func(wire.Message)) *end {
	n.w.sequence++
	peer := &machine.Peer{Outbound: outbound, Random: outbound, RTT: 2 * flight, Group: uint64(n.w.sequence)}
	copy(peer.ID[:], fmt.Sprint(n.w.sequence))
	e := &end{peer: peer, deliver: deliver, record: new(reputation.Memory).Open(n.w.now, peer.Remote.Addr())}
	n.ends[peer] = e
	n.Joined(peer)
	return e
}

func (n *node) drop(e *end) {
	delete(n.ends, e.peer)
	n.Left(e.peer)
}

func (n *node) hear(from *end, m wire.Message) {
	if n.ends[from.peer] != nil {
		n.Received(from.peer, m)
	}
}

// dial connects two nodes.
func (n *node) dial(other *node) {
	var here, there *end
	here = n.join(true, func(m wire.Message) { other.hear(there, m) })
	there = other.join(false, func(m wire.Message) { n.hear(here, m) })
}

func (n *node) publish(b *block) {
	for _, s := range b.segments {
		n.PublishSegment(s)
	}
	n.publishHeader(b)
}

func (n *node) publishHeader(b *block) {
	n.Publish(b.Block)
	n.save(b.Header)
}

func (n *node) has(b *block) bool { return !n.blocks[b.Header.Hash()].IsZero() }

func (n *node) lies() (count int) {
	for _, e := range n.ends {
		count += e.lies
	}
	return count
}

func (n *node) Now() time.Time                                { return n.w.now }
func (n *node) Rand() *rand.Rand                              { return n.w.rand }
func (n *node) After(d time.Duration, f func()) machine.Timer { return n.w.after(d+n.stall, f) }
func (n *node) Link() machine.Link                            { return n.link }

func (n *node) Send(p *machine.Peer, m wire.Message) {
	e := n.ends[p]
	if e == nil {
		return
	}
	if n.w.reencode {
		decoded, err := wire.Decode(wire.Append(nil, m))
		if err != nil {
			n.w.Fatalf("the relay sent a %T that does not decode: %v", m, err)
		}
		m = decoded
	}
	n.w.after(flight, func() { e.deliver(m) })
}

func (n *node) Push(p *machine.Peer, m wire.Message, priority uint64) {
	if e := n.ends[p]; e != nil {
		e.priorities = append(e.priorities, priority)
	}
	if n.withholds == nil || !n.withholds(m.(*wire.Chunk).Chunk) {
		n.Send(p, m)
	}
}

// Arrived is of use only on paths that lose datagrams, and this world has none.
func (n *node) Arrived(*machine.Peer, wire.Stream) int64 { return 0 }

func (n *node) Queued(p *machine.Peer, _ wire.Stream) int {
	if e := n.ends[p]; e != nil {
		return e.queued
	}
	return 0
}

func (n *node) Allot(p *machine.Peer, share float64) {
	if !(share >= 0 && share <= 1) {
		n.w.Errorf("a peer is allotted %v of the downlink", share)
	}
	if e := n.ends[p]; e != nil {
		e.share = share
	}
}

func (n *node) Recall(p *machine.Peer, _ wire.Stream, match func(wire.Message) bool) {
	if e := n.ends[p]; e != nil {
		e.recalled = match
	}
}

// Do runs a job beside the policy, as a real node does, so that the race detector sees what they share.
func (n *node) Do(job machine.Job, done func()) {
	var running sync.WaitGroup
	running.Go(job.Run)
	n.jobs++
	n.w.after(ms, func() {
		running.Wait()
		n.jobs--
		done()
	})
}

func (n *node) Served(p *machine.Peer, bytes int) { n.ends[p].record.Served(n.w.now, bytes) }
func (n *node) Lied(p *machine.Peer, _ string)    { n.ends[p].lies++ }

func (n *node) BadSignature(p *machine.Peer, reason string) { n.Lied(p, reason) }

func (n *node) Failed(p *machine.Peer, reason string) {
	if e := n.ends[p]; e != nil {
		e.record.Failed(n.w.now, reason)
	}
}

func (n *node) Score(p *machine.Peer) float64 {
	if e := n.ends[p]; e != nil {
		return e.record.Score(n.w.now)
	}
	return 0
}

func (n *node) Best() *chain.Header             { return n.best }
func (n *node) Certificate() *chain.Certificate { return n.certificate }

func (n *node) Finalized() *chain.Header { return n.final }

func (n *node) Header(block chain.Ref) *chain.Header { return n.headers[block.Hash] }

func (n *node) Holds(block chain.Ref) bool { return !n.blocks[block.Hash].IsZero() }

func (n *node) Needs(h *chain.Header) (body, diff bool) {
	lacks := n.blocks[h.Hash()].IsZero()
	return lacks, lacks
}

func (n *node) OfferHeaders(headers ...*chain.Header) (fresh int) {
	for _, h := range headers {
		if keys.Genesis.VerifyHeader(h) != nil {
			n.w.Errorf("the chain was given a forged header for block %s", h.Ref())
		}
		if n.headers[h.Hash()] == nil {
			n.headers[h.Hash()] = h
			fresh++
		}
		if h.Beats(n.best) && !n.unlinked {
			n.best = h
		}
	}
	return fresh
}

func (n *node) OfferBlock(b *chain.Block) (int, error) {
	if b.Body.Hash() != b.Header.BodyHash || b.Diff.Hash() != b.Header.DiffHash {
		n.w.Errorf("the chain was given other bytes than those of block %s", b.Header.Ref())
	}
	n.save(b.Header)
	return b.Header.PayloadBytes(), nil
}

// save is also how a block comes that was fetched by hash.
func (n *node) save(h *chain.Header) {
	n.OfferHeaders(h)
	if n.blocks[h.Hash()].IsZero() {
		n.blocks[h.Hash()] = n.w.now
		n.w.after(ms, func() { n.Saved(h) })
	}
}

// Speculate holds every test to the promise that segments come in order, each once.
func (n *node) Speculate(_ chain.Ref, attempt uint64, index int, _ []byte) {
	next := 0
	for _, id := range n.speculated {
		if id.Attempt == attempt {
			next++
		}
	}
	if index != next {
		n.w.Errorf("the chain was given segment %d of an attempt in place of segment %d", index, next)
	}
	n.speculated = append(n.speculated, segment.ID{Attempt: attempt, Index: uint16(index)})
}
