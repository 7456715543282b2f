package relay

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

func (r *Relay) onAnnounce(l *link, m *wire.Announce) {
	h := m.Header
	if b := r.find(h.Hash()); b != nil {
		b.with(l).introduced = true
		r.config.Announced(l.peer, b.header)
		return
	}
	now := r.env.Now()
	l.headerCredit = min(headerBurst, l.headerCredit+now.Sub(l.creditAt).Seconds()*headersPerSecond)
	// Anyone can replay old headers, and checking them holds up every policy. They
	// cost more, and never the credit that a backlog of new ones needs.
	cost, reserve := 1.0, 0.0
	if !r.isNews(h, now) {
		cost, reserve = oldHeaderCost, headerBurst/2
	}
	if l.creditAt = now; l.headerCredit < cost+reserve {
		return
	}
	l.headerCredit -= cost
	if r.config.Genesis.VerifyHeader(h) != nil {
		r.judge.Lied(l.peer, "announced a header with a bad signature")
		return
	}
	if r.admit(h, now) {
		r.source.active = false
		b := r.begin(h, l)
		r.expect(b)
		for other := range r.neighbours {
			r.judgeRevocations(other)
			if m := other.earlyHave; m != nil && m.Block == h.Hash() {
				other.earlyHave = nil
				r.onHave(other, m)
			}
			r.takeEarlyChunks(other, b)
		}
		r.review(b)
	}
	r.config.Announced(l.peer, h)
}

// admit gives the ledger a header that is news, and reports whether to relay it.
// After a burst the history may have forgotten one that it relayed, and then only
// the ledger can tell. Otherwise a replay of the burst would flood for ever.
func (r *Relay) admit(h *chain.Header, now time.Time) bool {
	return r.isNews(h, now) && (r.ledger.OfferHeaders(h) > 0 || h.Weight > r.past.forgotten)
}

func (r *Relay) isNews(h *chain.Header, now time.Time) bool {
	return h.Height > r.ledger.Finalized().Height && r.past.isNews(h, r.ledger.Best(), now) && !r.source.awaits(h)
}

func (r *Relay) onChunk(l *link, m *wire.Chunk) {
	b := r.find(m.Block)
	if b == nil {
		l.earlyChunks = append(l.earlyChunks[max(0, len(l.earlyChunks)+1-maxEarlyChunks):], m)
		return
	}
	if !b.coded() { // the uplink would be paced by a length that no chunk has
		return
	}
	if m.Chunk.Root() != b.header.ChunkRoot {
		r.judge.Lied(l.peer, "sent a chunk with a bad proof")
		return
	}
	x, i, now := b.with(l), m.Chunk.Index(), r.age(b)
	if x.came.Has(i) {
		r.judge.Failed(l.peer, "sent a chunk twice")
		return
	}
	x.came.Add(i)
	x.lastAt = now
	x.has.Add(i)
	x.receipts = binary.BigEndian.AppendUint16(append(x.receipts, byte(i)), uint16(min(now, 65535)))
	if !b.have.Has(i) || b.asked(x, i) {
		x.got.Add(i)
	}
	b.noteArrival(x, i, now)
	r.readGauge(b)

	if b.done || b.have.Has(i) {
		r.counters.Surplus++
	} else {
		r.counters.Useful++
		r.judge.Served(l.peer, len(m.Chunk.Data()))
	}
	if b.have.Has(i) {
		return
	}
	r.hold(b, m.Chunk, now)
	r.drain()
	switch {
	case b.done:
	case b.have.Len() == coding.Needed:
		r.rebuild(b)
	default:
		if r.foresee(b); x.pulled.Has(i) {
			r.review(b) // the neighbour has room for another pull
		}
	}
}

// takeEarlyChunks handles those that overtook a block's header, and drops the rest.
func (r *Relay) takeEarlyChunks(l *link, b *block) {
	early := l.earlyChunks
	l.earlyChunks = nil
	for _, m := range early {
		if m.Block == b.header.Hash() {
			r.onChunk(l, m)
		}
	}
}

// hold keeps an authentic chunk and queues it for its subscribers.
func (r *Relay) hold(b *block, c *coding.Chunk, now millis) {
	i := c.Index()
	b.chunks[i], b.arrived[i], b.progress = c, now, now
	b.have.Add(i)
	for _, x := range b.children {
		if x.push.Has(i) {
			r.push(x, i)
		}
	}
	r.scheduleNews(b)
}

// rebuild decodes a block for the ledger, and then encodes it again for the
// neighbours. The payload's own hashes vouch for it, so the ledger does not
// wait for the second step.
func (r *Relay) rebuild(b *block) {
	b.rebuilt = true
	r.finish(b, coding.Everything())
	chunks := b.chunks
	var whole *chain.Block
	var err error
	decode := func() { whole, err = r.config.Codec.Decode(b.header, &chunks) }
	r.env.Do(codingJob(b.header, decode), func() {
		if err != nil {
			r.inconsistent(b)
			return
		}
		r.counters.Blocks++
		if _, err := r.ledger.OfferBlock(whole); err != nil {
			r.log.Error("a rebuilt block was refused", "block", b.header.Ref(), "err", err)
		}
		r.encode(b, whole)
	})
}

func (r *Relay) encode(b *block, whole *chain.Block) {
	var e *coding.Encoding
	held := b.chunks
	r.env.Do(codingJob(whole.Header, func() { e = r.config.Codec.Encode(whole, &held) }), func() { r.holdAll(b, e) })
}

func codingJob(h *chain.Header, run func()) machine.Job {
	return machine.Job{Queue: machine.Compute, Cost: machine.Cost{CodedBytes: h.PayloadBytes()}, Run: run}
}

// holdAll supplies the chunks that never came, if the encoding is the signed one.
func (r *Relay) holdAll(b *block, e *coding.Encoding) {
	if e.Root() != b.header.ChunkRoot {
		r.inconsistent(b)
		return
	}
	now, missing := r.age(b), coding.Everything().Without(b.have)
	if b.own {
		slices.SortStableFunc(b.children, sendOrder)
	}
	for _, x := range b.children {
		for i := range x.roots.All() {
			r.enqueue(x, i)
		}
	}
	for i := range missing.All() {
		r.hold(b, e[i], now)
	}
	b.chunks = *e
	for x := range b.others {
		for i := range x.wanted.And(missing).All() {
			r.enqueue(x, i)
		}
	}
	r.drain()
}

// inconsistent takes back the promise of all chunks. No relay is to blame.
func (r *Relay) inconsistent(b *block) {
	r.counters.Inconsistent++
	r.log.Warn("the sequencer signed chunks that do not encode its block", "block", b.header.Ref())
	b.rebuilt = false
	for x := range b.others {
		r.tell(x, b.have, wire.Done)
	}
}

// finish tells every neighbour to stop sending, and what it may pull.
func (r *Relay) finish(b *block, holds coding.Set) {
	if b.done {
		return
	}
	b.done, b.doneAt = true, r.age(b)
	stop(&b.reviewTimer)
	stop(&b.newsTimer)
	for x := range b.others {
		// A neighbour that is done and pushes nothing has no use for the news,
		// unless it is the source, which was done from the start.
		if x.need != wire.Done || x.doneAt < sourceDoneWithin || !x.link.parent.stripes.Without(x.got).Empty() || !x.pulled.Without(x.got).Empty() {
			r.tell(x, holds, wire.Done)
		}
	}
	r.env.After(settleAfter, func() { r.settle(b) })
}

// Saved tells the relay that the ledger has a block, by whatever way.
func (r *Relay) Saved(h *chain.Header) {
	if b := r.find(h.Hash()); b != nil {
		r.finish(b, b.have)
	}
}

// Relaying reports whether a block is coming fast enough that fetching it by
// hash would only duplicate it. Dripping chunks prolongs this to a few seconds
// at most.
func (r *Relay) Relaying(hash chain.Hash) bool {
	b := r.find(hash)
	if b == nil || !b.coded() {
		return false
	}
	now := r.age(b)
	if b.done {
		return b.rebuilt && now < b.doneAt+patience
	}
	return r.queued(b) || now < b.progress+patience && (b.crowded || now < patience+millis(b.have.Len())*patiencePerChunk)
}
