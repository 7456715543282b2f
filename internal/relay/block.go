package relay

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// block is the state of one block on its way through this node.
type block struct {
	header     *chain.Header
	seen       time.Time
	chunkBytes int
	own        bool // published here
	crowded    bool // another block shared the links, so its times teach nothing

	chunks   coding.Encoding
	have     coding.Set
	arrived  [coding.Total]millis // for those in have
	foreseen coding.Set           // those whose writes the ledger has been given
	progress millis               // when the last new chunk came

	done    bool // no more chunks are needed
	doneAt  millis
	rebuilt bool // doneAt is when the last needed chunk came

	pledged, favours int // chunks that it has agreed to upload, and those beyond anyone's share
	offered          bool
	exchanges        []*exchange // by the link's slot
	children         []*exchange // those that are pushed to, in order of sending
	supplies         []supply    // the subscriptions, earliest first
	sends            []send      // what was uploaded, in order

	gauges   []gauge
	downlink millis // bytes a millisecond, at best

	repair
}

// exchange is what has passed between this node and one neighbour for a block.
type exchange struct {
	link  *link
	block *block

	introduced bool       // one has announced the header to the other
	has        coding.Set // what it is known to hold
	need       wire.Need
	doneAt     millis // when it said Done
	begged     bool   // it has pulled

	push   coding.Set // its subscriptions when the block began
	roots  coding.Set // of those, the ones that a source sends to it before anyone
	queued coding.Set // chunks ever queued for it
	queue  []uint8    // of those, the ones still waiting
	told   coding.Set // what it was last told that this node holds

	came coding.Set
	// got leaves out duplicates that were not asked for: anyone can send a node's
	// own chunks back, so those earn nothing.
	got      coding.Set
	lastAt   millis // when the last of those came
	errands  []errand
	receipts []byte
	offered  bool

	pulls
}

func (r *Relay) find(hash chain.Hash) *block {
	for _, b := range slices.Backward(r.blocks) {
		if b.header.Hash() == hash {
			return b
		}
	}
	return nil
}

func (r *Relay) age(b *block) millis { return millisOf(r.env.Now().Sub(b.seen)) }

// with returns the exchange with a neighbour, which may have joined in mid-block.
func (b *block) with(l *link) *exchange {
	for len(b.exchanges) <= l.slot {
		b.exchanges = append(b.exchanges, nil)
	}
	if x := b.exchanges[l.slot]; x == nil || x.link != l {
		b.exchanges[l.slot] = &exchange{link: l, block: b}
	}
	return b.exchanges[l.slot]
}

// others yields the exchanges with those who are still connected.
func (b *block) others(yield func(*exchange) bool) {
	for _, x := range b.exchanges {
		if x != nil && !x.link.gone && !yield(x) {
			return
		}
	}
}

// coded reports whether the header promises chunks that can exist.
func (b *block) coded() bool {
	return b.header.ChunkRoot != chain.Hash{} && b.chunkBytes <= coding.MaxChunkBytes
}

// begin takes up a verified header and floods it. From is nil for a block that
// is published here. Subscriptions are fixed for the block at this moment.
func (r *Relay) begin(h *chain.Header, from *link) *block {
	b := &block{header: h, seen: r.env.Now(), chunkBytes: coding.ChunkBytes(h.PayloadBytes()), own: from == nil}
	if n := len(r.blocks); n > 0 {
		last := r.blocks[n-1]
		// On a thin link, earlier blocks are still coming when the last has yet to begin.
		if slices.ContainsFunc(r.blocks, r.crowds) {
			b.crowded, last.crowded = true, true
		} else {
			last.chargePulls()
		}
		r.measureUplink(last) // its receipts are in by now
		if last.own && !last.crowded {
			famine := r.famine(last)
			r.source.adapt(famine || r.starving(last))
			r.adaptScatter(famine)
		}
	}
	r.makeRoom()
	r.blocks = append(r.blocks, b)
	r.past.add(h)
	r.env.After(keepBlock, func() { r.expire(b) })

	announce := &wire.Announce{Header: h}
	for l := range r.neighbours {
		x := b.with(l)
		if x.introduced = true; l != from {
			r.env.Send(l.peer, announce)
		}
		if x.push = l.child.stripes; !x.push.Empty() {
			b.children = append(b.children, x)
		}
	}
	slices.SortStableFunc(b.children, sendOrder)
	return b
}

// arriving reports that a block still lacks chunks, and has lately got one. On a
// link that is thinner than a backlog's pace, what parents have pushed comes in
// any case, and to forget its block would be to fetch it all a second time.
func (r *Relay) arriving(b *block) bool {
	age := r.age(b)
	return !b.done && !b.have.Empty() && (age-b.progress).duration() < keepBlock && age.duration() < keepArriving
}

// makeRoom retires the oldest block that can be spared, once there are many.
func (r *Relay) makeRoom() {
	for len(r.blocks) >= maxBlocks {
		older := r.blocks[:len(r.blocks)-maxBlocks+1]
		i := slices.IndexFunc(older, func(b *block) bool { return !r.arriving(b) })
		if i < 0 && len(older) <= maxArriving {
			return
		}
		r.retire(older[max(i, 0)])
	}
}

func (r *Relay) expire(b *block) {
	if r.arriving(b) {
		r.env.After(keepBlock, func() { r.expire(b) })
	} else {
		r.retire(b)
	}
}

// retire forgets a block.
func (r *Relay) retire(b *block) {
	if i := slices.Index(r.blocks, b); i >= 0 {
		r.finish(b, b.have)
		r.measureUplink(b)
		r.blocks = slices.Delete(r.blocks, i, i+1)
		for x := range b.others {
			x.queue = nil
		}
	}
}

func stop(t *machine.Timer) {
	if *t != nil {
		(*t).Stop()
		*t = nil
	}
}

// history remembers which headers were relayed, so that none is flooded twice.
type history struct {
	hashes  [rememberedHeaders]chain.Hash
	weights [rememberedHeaders]uint64
	next    int
	best    *chain.Header
	// forgotten is the greatest weight among those that have been pushed out.
	forgotten uint64
}

func (p *history) add(h *chain.Header) {
	p.forgotten, p.weights[p.next] = max(p.forgotten, p.weights[p.next]), h.Weight
	p.hashes[p.next], p.next = h.Hash(), (p.next+1)%len(p.hashes)
	if p.best == nil || h.Beats(p.best) {
		p.best = h
	}
}

func (p *history) has(h *chain.Header) bool { return slices.Contains(p.hashes[:], h.Hash()) }

// isNews reports whether a header is worth relaying: anyone can replay nine
// million old ones. Age is reckoned from the time of the best header known or the
// local clock, whichever is earlier, so that neither alone can make news look old.
func (p *history) isNews(h, best *chain.Header, now time.Time) bool {
	// The ledger may have heard of the end of a backlog that is still to be relayed.
	reference := best.TimeMs - min(best.TimeMs, backlogLeadMs)
	switch {
	case p.best == nil:
	case p.best.Beats(best):
		best, reference = p.best, p.best.TimeMs
	default:
		reference = max(reference, min(p.best.TimeMs, best.TimeMs))
	}
	reference = min(reference, uint64(max(0, now.UnixMilli())))
	recent := h.TimeMs >= reference || reference-h.TimeMs <= newsWithinMs
	// If it follows the best and is yet older, the signer's clock has stepped back.
	return (recent || h.Parent == best.Hash()) && !p.has(h)
}
