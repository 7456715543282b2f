// Package freshness proves to a node that a block is new: at its start, and whenever dates say otherwise.
//
// The node draws a nonce. Each node hashes its own, and the latest digest from each peer, into a
// Merkle tree, and sends the root towards the signer. The signer's node shows its root as a
// challenge, the signer puts that in a header, and the paths come back the way that the digests went.
//
//   - route.go says who is sent a tree, and when;
//   - answer.go checks the paths, and passes them on;
//   - tree.go is the hashing.
//
// A peer can delay a proof but not forge one. None is blamed for not answering, since it may run
// an earlier version, or have no way to the signer itself. Only the node that drew a nonce tries
// again, so once no node needs a proof, nothing is sent. See docs/protocol/freshness.md.
package freshness

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// Config joins a Prover to the rest of its node.
type Config struct {
	Genesis *chain.Genesis
	// MaxAge is how soon after its nonce a proof should come.
	MaxAge time.Duration
	// Certified is the block of the highest saved certificate, which a challenge names. Final may
	// also be the operator's checkpoint, which other nodes have no way to learn.
	Certified, Final func() chain.Ref
	// NeedsProof reports whether to go on drawing nonces. Call Prover.Recheck when it may have turned true.
	NeedsProof func() bool
	// Frugal, if not nil, reports that blocks are coming over links that have little room for anything else.
	Frugal func() bool
	// Proved is told that a header, whose signature has been checked, was signed after the time drawn.
	Proved func(h *chain.Header, final chain.Ref, drawn time.Time)
}

// Counters count since the start.
type Counters struct {
	Drawn, Proofs          uint64 // the node's own nonces, and the proofs of them
	DigestsSent, PathsSent uint64
	PathsDropped           uint64 // for their length, or their peer's rate
}

// Status describes a Prover.
type Status struct {
	Counters
	Waiting int // requests, the node's own included
}

// Prover is the policy. It is a machine.Part.
//
// A tree holds every request that was waiting when it was made, so an answer for one tree
// makes all earlier ones needless. While no request waits there is no tree, and no peer is owed one.
type Prover struct {
	env   machine.Env
	judge machine.Judge
	cfg   Config

	self  *link   // the node's own requests
	links []*link // self, then the peers as they joined

	trees   []*tree // that are unanswered, oldest first
	changed bool    // a request has come since the last was made
	newHops uint8   // the most that any such has left
	madeAt  time.Time

	shown, shownAged []shown // oldest first

	upstream upstream
	others   tokenbucket.Bucket

	started, drawnAt, drawAt, wakeAt time.Time
	timer                            machine.Timer // nil unless it is set, for wakeAt
	counters                         Counters
}

// link is a source of requests and, unless it is the node itself, somewhere to send them.
type link struct {
	peer    *machine.Peer
	waiting *request // its latest, until that is settled
	answers tokenbucket.Bucket

	// owed is the most hops left in any request that has come from elsewhere since askedAt.
	owed    uint8
	askedAt time.Time
}

// request is one digest that is to be covered.
type request struct {
	from     *machine.Peer // nil for the node's own
	digest   chain.Hash
	at       time.Time
	shortest int // of the paths with which it has been answered
}

// New draws the first nonce, so that Challenge covers it at once.
func New(env machine.Env, judge machine.Judge, cfg Config) *Prover {
	self := new(link)
	p := &Prover{env: env, judge: judge, cfg: cfg, self: self, links: []*link{self}, started: env.Now(), drawAt: env.Now()}
	p.work()
	return p
}

func linkOf(peer *machine.Peer) *link { return machine.Note[link](peer, machine.Freshness) }

// Joined implements machine.Part.
func (p *Prover) Joined(peer *machine.Peer) {
	l := &link{peer: peer, owed: p.hops()}
	peer.Notes[machine.Freshness] = l
	p.links = append(p.links, l)
	p.wake()
}

// Left implements machine.Part.
func (p *Prover) Left(peer *machine.Peer) {
	l := linkOf(peer)
	peer.Notes[machine.Freshness] = nil
	p.links = slices.DeleteFunc(p.links, func(other *link) bool { return other == l })
	p.upstream.forget(l)
	p.wake()
}

// Received implements machine.Part.
func (p *Prover) Received(peer *machine.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Nonces:
		if l := linkOf(peer); l != nil {
			// Defence: a digest travels no further than an honest one.
			p.add(l, m.Digest, min(m.Hops, maxHops))
			p.wakeBy(p.nextTreeAt())
		}
	case *wire.NoncePath:
		p.onPath(peer, m)
	}
}

// add makes a digest the one that waits for a link.
func (p *Prover) add(from *link, digest chain.Hash, hops uint8) {
	from.waiting = &request{from: from.peer, digest: digest, at: p.env.Now(), shortest: noPath}
	p.changed, p.newHops = true, max(p.newHops, hops)
	for _, l := range p.links {
		if l != from {
			l.owed = max(l.owed, hops)
		}
	}
}

// hops is the most hops left in any request that is not settled.
func (p *Prover) hops() uint8 {
	most := p.newHops
	for _, t := range p.trees {
		most = max(most, t.hops)
	}
	return most
}

// draw replaces the node's nonce. A real node's Env has a cryptographic generator, with a new seed in each run.
func (p *Prover) draw(now time.Time) {
	// A node that has a proof lacks only blocks, which further nonces would hold up.
	if p.counters.Proofs > 0 && now.Sub(p.drawnAt) < p.cfg.MaxAge/2 && p.frugal() {
		p.drawAt = now.Add(leastRedraw)
		return
	}
	p.drawnAt = now
	var nonce chain.Hash
	for word := range slices.Chunk(nonce[:], 8) {
		binary.BigEndian.PutUint64(word, p.env.Rand().Uint64())
	}
	p.add(p.self, nonce, maxHops)
	p.counters.Drawn++
	gap := min(leastRedraw+now.Sub(p.started)/4, maxRedraw, p.cfg.MaxAge/4)
	p.drawAt = now.Add(max(gap, leastGap))
}

// work does whatever is due, and sets the timer for the rest.
func (p *Prover) work() {
	now := p.env.Now()
	if p.cfg.NeedsProof() {
		if !now.Before(p.drawAt) {
			p.draw(now)
		}
		p.wakeBy(p.drawAt)
	} else {
		p.self.waiting = nil
	}
	if p.waiting() > 0 {
		p.route(now)
		return
	}
	p.trees, p.shown, p.shownAged, p.changed, p.newHops = nil, nil, nil, false, 0
	for _, l := range p.links {
		l.owed = 0
	}
}

// Recheck has the node draw nonces again if it needs another proof.
func (p *Prover) Recheck() {
	if p.cfg.NeedsProof() {
		p.wakeBy(p.drawAt)
	}
}

// Rekey goes over to the keys of a rules record. If that has cost the node its proof, it draws nonces as at a start.
func (p *Prover) Rekey(next *chain.Genesis) {
	p.cfg.Genesis = next
	p.started, p.drawAt, p.drawnAt = p.env.Now(), p.env.Now(), time.Time{}
}

// wake has work called soon, unless the Prover is idle.
func (p *Prover) wake() {
	if p.changed || len(p.trees) > 0 {
		p.wakeBy(p.env.Now())
	}
}

func (p *Prover) wakeBy(at time.Time) {
	if p.timer != nil {
		if !at.Before(p.wakeAt) {
			return
		}
		p.timer.Stop()
	}
	p.wakeAt = at
	p.timer = p.env.After(max(at.Sub(p.env.Now()), 0), func() {
		p.timer = nil
		p.work()
	})
}

func (p *Prover) waiting() (n int) {
	for _, l := range p.links {
		if l.waiting != nil {
			n++
		}
	}
	return n
}

// Starved says for how long the node should have been looking for other peers, because blocks come
// and proofs do not, and how long an honest one may take to answer. The search may be for
// the sake of a peer that has no other way out.
func (p *Prover) Starved() (length, answerTime time.Duration) {
	now, u := p.env.Now(), &p.upstream
	first, last := p.awaited()
	asking := first != nil && now.Sub(last.madeAt) < 3*maxRedraw
	flowing := u.flowing(now) // a stale tip has a search of its own
	if asking && flowing && u.headers-first.headers >= starvedHeaders {
		length = max(now.Sub(first.madeAt)-p.patience()-starvedAfter, 0)
	}
	return length, u.answerTime() + p.gap()
}

// awaited is the first and last of the unanswered trees that should reach the signer, or nil if there is none.
func (p *Prover) awaited() (first, last *tree) {
	for _, t := range p.trees {
		// Defence: a digest with too few hops to reach the signer starts no search.
		if t.hops > maxHops/2 {
			first, last = cmp.Or(first, t), t
		}
	}
	return first, last
}

// Status describes the Prover.
func (p *Prover) Status() Status { return Status{p.counters, p.waiting()} }
