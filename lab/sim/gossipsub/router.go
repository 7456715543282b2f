// Package gossipsub models whole blocks on GossipSub 1.2, for the simulator.
//
// The library has goroutines and a clock of its own, so it cannot be replayed.
// This keeps what decides its speed and its duplicates: the scored mesh, the
// heartbeat, IHAVE and IWANT, IDONTWANT, and a queue for each peer from which
// nothing is ever withdrawn. The settings are those of the real comparison.
package gossipsub

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

const (
	lazyDegree                 = 6
	gossipShare                = 0.25
	heartbeat                  = 700 * time.Millisecond
	cachedBeats, gossipedBeats = 12, 3
	unwantedBeats              = 3
	seenBeats                  = int(2 * time.Minute / heartbeat)
	backoffBeats               = int(time.Minute / heartbeat)
	opportunityBeats           = 60
	promiseBeats               = 5
	tolerated                  = 6   // broken promises
	ignoredBelow               = -20 // the score under which a peer gets no gossip, and gives none
	resendLimit                = 3
	queueMessages              = 256
	dontWantBytes              = 1024

	// A peer's queue is handed to the transport one message at a time. There is
	// no word of when that has room, so a backlog is looked at again and again.
	transportBytes = 64 << 10
	pollEvery      = 10 * time.Millisecond
)

// Router is a core.Propagation.
type Router struct {
	core    *core.Core
	env     machine.Env
	degree  int // of the mesh, with which its bounds scale
	peers   []*neighbour
	seen    map[chain.Hash]int // at which heartbeat
	cache   []cached
	beat    int
	polling bool
}

type neighbour struct {
	*machine.Peer
	meshed     bool
	meshedAt   int
	backoff    int     // the heartbeat until which it is not grafted
	deliveries float64 // of first copies, decaying
	penalty    float64 // for blocks that it offered and nobody delivered, decaying
	promised   []mention
	unwanted   []mention
	queue      []wire.Message
}

type mention struct {
	id   chain.Hash
	beat int
}

type cached struct {
	mention
	block *block
	sent  map[*neighbour]int // in answer to IWANT
}

// New starts the heartbeat.
func New(c *core.Core, degree int) *Router {
	r := &Router{core: c, env: c.Env, degree: degree, seen: make(map[chain.Hash]int)}
	r.env.After(100*time.Millisecond, r.heartbeat)
	return r
}

// Joined implements machine.Part.
func (r *Router) Joined(p *machine.Peer) { r.peers = append(r.peers, &neighbour{Peer: p}) }

// Left implements machine.Part.
func (r *Router) Left(p *machine.Peer) {
	r.peers = slices.DeleteFunc(r.peers, func(n *neighbour) bool { return n.Peer == p })
}

// Rate is not measured.
func (r *Router) Rate() float64 { return 0 }

// UplinkOf is the same for every peer, since GossipSub does not tell it.
func (r *Router) UplinkOf(*machine.Peer) float64 { return 100e6 / 8 }

// Cost is unknown too.
func (r *Router) Cost(*chain.Header) (pushed, fetched float64) { return 0, 0 }

// Follow does nothing: the router stays subscribed.
func (r *Router) Follow(bool) {}

// Deliver is always false: nothing is known of a block until all of it is here.
func (r *Router) Deliver(*chain.Header) bool { return false }

// Publish sends a block to the mesh.
func (r *Router) Publish(b *chain.Block) {
	r.seen[b.Header.Hash()] = r.beat
	r.forward((*block)(b), nil)
}

// Received implements machine.Part.
func (r *Router) Received(p *machine.Peer, m wire.Message) {
	if m.Kind() != KindBlock && m.Kind() != kindControl {
		return
	}
	from := r.peers[slices.IndexFunc(r.peers, func(n *neighbour) bool { return n.Peer == p })]
	switch m := m.(type) {
	case *block:
		r.validate(from, m)
	case *control:
		r.obey(from, m)
	}
}

func (r *Router) validate(from *neighbour, b *block) {
	id, size := b.Header.Hash(), b.Header.PayloadBytes()
	if _, seen := r.seen[id]; seen {
		return
	}
	r.seen[id] = r.beat
	for _, n := range r.peers {
		if n.meshed && n != from && size >= dontWantBytes {
			r.env.Send(n.Peer, &control{iDontWant, []chain.Hash{id}}) // ahead of the queue
		}
	}
	// Hashing and checking a block cost about as much as coding it.
	r.env.Do(machine.Job{Queue: machine.Compute, Cost: machine.Cost{Signatures: 1, CodedBytes: size}, Run: func() {}}, func() {
		whole := (*chain.Block)(b)
		if r.core.Genesis.VerifyHeader(b.Header) != nil {
			return
		}
		kept, _ := r.core.OfferBlock(whole)
		if slices.Contains(r.peers, from) {
			from.deliveries = min(from.deliveries+1, 20)
			r.core.Peers.Served(from.Peer, kept)
			r.core.Announced(from.Peer, b.Header)
		}
		if whole.Check() == nil {
			r.forward(b, from)
		}
	})
}

func (r *Router) forward(b *block, from *neighbour) {
	id := b.Header.Hash()
	r.cache = append(r.cache, cached{mention{id, r.beat}, b, make(map[*neighbour]int)})
	for _, n := range r.peers {
		if n.meshed && n != from && !n.refuses(id) {
			r.send(n, b)
		}
	}
}

func (n *neighbour) refuses(id chain.Hash) bool {
	return slices.ContainsFunc(n.unwanted, func(m mention) bool { return m.id == id })
}

func (r *Router) obey(from *neighbour, m *control) {
	switch m.verb {
	case graft:
		full := len(r.mesh()) >= r.highDegree() && !from.Outbound
		if !from.meshed && (full || r.beat < from.backoff || r.score(from) < 0) {
			r.prune(from)
		} else if !from.meshed {
			from.meshed, from.meshedAt = true, r.beat
		}
	case prune:
		from.meshed, from.backoff = false, r.beat+backoffBeats
	case iDontWant:
		for _, id := range m.ids {
			from.unwanted = append(from.unwanted, mention{id, r.beat})
		}
	case iHave:
		// Everyone who offers a block is asked for it, until one has delivered.
		wanted := slices.DeleteFunc(slices.Clone(m.ids), func(id chain.Hash) bool { _, seen := r.seen[id]; return seen })
		if len(wanted) > 0 && r.score(from) >= ignoredBelow {
			from.promised = append(from.promised, mention{wanted[0], r.beat})
			r.send(from, &control{iWant, wanted})
		}
	case iWant:
		for _, c := range r.cache {
			if slices.Contains(m.ids, c.id) && !from.refuses(c.id) && c.sent[from] < resendLimit {
				c.sent[from]++
				r.send(from, c.block)
			}
		}
	}
}

func (r *Router) send(to *neighbour, m wire.Message) {
	if len(to.queue) < queueMessages {
		to.queue = append(to.queue, m)
		r.drain(to)
	}
}

func (r *Router) drain(n *neighbour) {
	for len(n.queue) > 0 && r.env.Queued(n.Peer, wire.Live) < transportBytes {
		r.env.Send(n.Peer, n.queue[0])
		n.queue = n.queue[1:]
	}
	if len(n.queue) > 0 && !r.polling {
		r.polling = true
		r.env.After(pollEvery, func() {
			r.polling = false
			for _, n := range r.peers {
				r.drain(n)
			}
		})
	}
}

func (r *Router) score(n *neighbour) float64 {
	score := n.deliveries + 10*r.core.Peers.Score(n.Peer)
	if excess := n.penalty - tolerated; excess > 0 {
		score -= excess * excess
	}
	if n.meshed {
		score += min(3, 0.01*float64(r.beat-n.meshedAt)*heartbeat.Seconds()/2)
	}
	return score
}

func (r *Router) mesh() []*neighbour { return r.draw(func(n *neighbour) bool { return n.meshed }) }

// draw returns the peers that match, in random order.
func (r *Router) draw(match func(*neighbour) bool) []*neighbour {
	drawn := slices.DeleteFunc(slices.Clone(r.peers), func(n *neighbour) bool { return !match(n) })
	r.env.Rand().Shuffle(len(drawn), func(i, j int) { drawn[i], drawn[j] = drawn[j], drawn[i] })
	return drawn
}

func (r *Router) prune(n *neighbour) {
	n.meshed, n.backoff = false, r.beat+backoffBeats
	r.send(n, &control{verb: prune})
}

func (r *Router) graft(count int, leastScore float64) {
	willing := r.draw(func(n *neighbour) bool { return !n.meshed && r.beat >= n.backoff && r.score(n) >= leastScore })
	for _, n := range willing[:min(count, len(willing))] {
		n.meshed, n.meshedAt = true, r.beat
		r.send(n, &control{verb: graft})
	}
}

func (r *Router) heartbeat() {
	r.tendMesh()
	var recent []chain.Hash
	for _, c := range r.cache {
		if r.beat-c.beat < gossipedBeats {
			recent = append(recent, c.id)
		}
	}
	if len(recent) > 0 {
		lazy := r.draw(func(n *neighbour) bool { return !n.meshed && r.score(n) >= ignoredBelow })
		for _, n := range lazy[:min(len(lazy), max(lazyDegree, int(gossipShare*float64(len(lazy)))))] {
			r.send(n, &control{iHave, recent})
		}
	}
	r.beat++
	r.cache = slices.DeleteFunc(r.cache, func(c cached) bool { return r.beat-c.beat >= cachedBeats })
	for id, beat := range r.seen {
		if r.beat-beat > seenBeats {
			delete(r.seen, id)
		}
	}
	for _, n := range r.peers {
		r.age(n)
	}
	r.env.After(heartbeat, r.heartbeat)
}

func (r *Router) age(n *neighbour) {
	n.deliveries *= 0.989 // to a hundredth in five minutes
	n.penalty *= 0.973    // and in two
	n.unwanted = slices.DeleteFunc(n.unwanted, func(m mention) bool { return r.beat-m.beat >= unwantedBeats })
	for ; len(n.promised) > 0 && r.beat-n.promised[0].beat >= promiseBeats; n.promised = n.promised[1:] {
		if _, kept := r.seen[n.promised[0].id]; !kept {
			n.penalty++
		}
	}
}

func (r *Router) lowDegree() int  { return r.degree * 3 / 4 }
func (r *Router) highDegree() int { return r.degree * 3 / 2 }

func (r *Router) tendMesh() {
	for _, n := range r.peers {
		if n.meshed && r.score(n) < 0 {
			r.prune(n)
		}
	}
	mesh := r.mesh()
	slices.SortStableFunc(mesh, func(a, b *neighbour) int { return cmp.Compare(r.score(b), r.score(a)) })
	switch {
	case len(mesh) < r.lowDegree():
		r.graft(r.degree-len(mesh), 0)
	case len(mesh) >= r.highDegree():
		rest := mesh[r.degree/2:] // the others are kept for their scores
		r.env.Rand().Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
		for _, n := range mesh[r.degree:] {
			r.prune(n)
		}
	case r.beat%opportunityBeats == opportunityBeats-1:
		if median := r.score(mesh[len(mesh)/2]); median < 1 {
			r.graft(2, median+1e-9)
		}
	}
}

// PublishSegment does nothing, as GossipSub carries only whole blocks.
func (r *Router) PublishSegment(*segment.Segment) {}

// Toll is always zero.
func (r *Router) Toll(*machine.Peer, bool) time.Duration { return 0 }
