package relay_test

import (
	"time"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// puppet is a neighbour that does only what a test tells it to.
type puppet struct {
	*end
	n     *node
	heard []wire.Message

	serial       uint32
	subscription wire.Subscribe // the node's latest
	granted      segment.Set    // to the node
	holds        map[segment.ID]*segment.Segment
	waiting      []*wire.Pull

	// ready is how long a block really takes to reach it.
	ready time.Duration
	// skew is how far its clock is ahead.
	skew         time.Duration
	ignoresPulls bool
	// offer, if not nil, is repeated every second. The puppet then grants all that is asked.
	offer *wire.Offer
	// passes says which chunks it really sends, pushed or pulled. Nil is all.
	passes func(*segment.Chunk) bool
}

// stranger joins a puppet that has dialled the node, and chosen one that the node has dialled.
func (n *node) stranger() *puppet { return n.puppet(false) }
func (n *node) chosen() *puppet   { return n.puppet(true) }

func (n *node) puppet(outbound bool) *puppet {
	p := &puppet{n: n, holds: map[segment.ID]*segment.Segment{}}
	p.end = n.join(outbound, p.receive)
	return p
}

// suppliers joins puppets that have every stripe at some time after its publishing, and say so.
func (n *node) suppliers(count int, ready time.Duration) (puppets []*puppet) {
	for range count {
		p := n.chosen()
		p.ready = ready
		p.offerAll(ready)
		p.heartbeat()
		puppets = append(puppets, p)
	}
	return puppets
}

func (p *puppet) offerAll(ready time.Duration) {
	p.offer = &wire.Offer{BaseMs: ready.Milliseconds(), UploadKbps: 100_000, Spare: segment.Chunks, Following: true, ReadsWhole: true}
	p.sendOffer()
}

func (p *puppet) sendOffer() {
	offer := *p.offer
	offer.Serial, offer.ClockMs = p.nextSerial(), p.n.w.now.Add(p.skew).UnixMilli()
	offer.BaseMs += p.skew.Milliseconds()
	p.say(&offer)
}

func (p *puppet) heartbeat() {
	p.n.w.after(time.Second, func() {
		p.sendOffer()
		p.heartbeat()
	})
}

func (p *puppet) nextSerial() uint32 {
	p.serial++
	return p.serial
}

func (p *puppet) say(m wire.Message) { p.n.w.after(flight, func() { p.n.hear(p.end, m) }) }

func (p *puppet) receive(m wire.Message) {
	p.heard = append(p.heard, m)
	switch m := m.(type) {
	case *wire.Subscribe:
		p.subscription = *m
		if p.offer != nil {
			p.grant(m.Stripes)
		}
	case *wire.Pull:
		p.answer(m)
	}
}

func (p *puppet) answer(m *wire.Pull) {
	s, left := p.holds[m.Segment], m.Count
	if s == nil {
		p.waiting = append(p.waiting, m)
		return
	}
	for stripe := range m.Stripes.Stripes() {
		if left > 0 && !p.ignoresPulls {
			p.pass(s.Chunk(stripe))
			left--
		}
	}
}

func (p *puppet) grant(stripes segment.Set) {
	p.granted = stripes
	p.say(&wire.Grant{Serial: p.nextSerial(), Subscribe: p.subscription.Serial, Stripes: stripes})
}

func (p *puppet) pass(c *segment.Chunk) {
	if p.passes == nil || p.passes(c) {
		p.say(&wire.Chunk{Chunk: c})
	}
}

func nothing(*segment.Chunk) bool { return false }

// relay does for a block what an honest neighbour would, as far as passes lets it.
func (p *puppet) relay(b *block) {
	p.n.w.after(p.ready, func() {
		p.announce(b)
		for _, s := range b.segments {
			p.holds[s.ID] = s
			for stripe := range p.granted.Stripes() {
				p.pass(s.Chunk(stripe))
			}
		}
		for _, m := range p.waiting {
			p.answer(m)
		}
		p.waiting = nil
	})
}

func (p *puppet) announce(b *block) { p.say(&wire.Announce{Header: b.Header}) }

// supply sends, unasked, the chunks of a segment from one stripe up to another.
func (p *puppet) supply(s *segment.Segment, first, end int) {
	for stripe := first; stripe < end; stripe++ {
		p.say(&wire.Chunk{Chunk: s.Chunk(stripe)})
	}
}

// hand sends, unasked, a header and just enough chunks, and gives them time to pass through the node.
func (p *puppet) hand(b *block) {
	p.announce(b)
	for _, s := range b.segments {
		p.supply(s, 0, segment.Needed)
	}
	p.n.w.run(5 * flight)
}

// subscribe asks for some stripes, and returns what the node says that it has granted.
func (p *puppet) subscribe(stripes segment.Set) segment.Set {
	p.say(&wire.Subscribe{Serial: p.nextSerial(), Stripes: stripes})
	p.n.w.run(3 * flight)
	return p.grantedByNode() & stripes
}

func (p *puppet) grantedByNode() segment.Set {
	grants := heardOf[*wire.Grant](p)
	if len(grants) == 0 {
		return 0
	}
	return grants[len(grants)-1].Stripes
}

func (p *puppet) pull(id segment.ID, count uint8) {
	p.say(&wire.Pull{Segment: id, Stripes: segment.All, Count: count})
}

// heardOf lists the messages of one type that some puppets have been sent.
func heardOf[M wire.Message](puppets ...*puppet) (list []M) {
	for _, p := range puppets {
		for _, m := range p.heard {
			if m, ok := m.(M); ok {
				list = append(list, m)
			}
		}
	}
	return list
}

func forget(puppets ...*puppet) {
	for _, p := range puppets {
		p.heard = nil
	}
}

func stripesOf(puppets ...*puppet) (count int) {
	for _, p := range puppets {
		count += p.granted.Len()
	}
	return count
}

// serve signs a block and has some puppets relay it. It returns, an interval later,
// how long the node took to get the block, or the interval if it has not.
func (n *node) serve(size int, puppets ...*puppet) time.Duration {
	b, start := n.w.sign(size), n.w.now
	for _, p := range puppets {
		p.relay(b)
	}
	n.w.run(interval)
	if !n.has(b) {
		return interval
	}
	return n.blocks[b.Header.Hash()].Sub(start)
}

// settle serves blocks until the node has learnt to rely on its suppliers.
func (n *node) settle(puppets ...*puppet) {
	n.w.run(interval)
	for range 15 {
		n.serve(large, puppets...)
	}
	forget(puppets...)
}
