package relay

import (
	"slices"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// This file lets a small segment travel in one message. Every chunk carries a signature and a proof,
// so the chunks of a few KB take many times that. Where links are wide they are worth it, since
// they measure every route and have spares. Where they are not, a node has its parents take turns.

// reviewWholes decides whether the node takes small segments whole.
func (m *mesh) reviewWholes() {
	rate := m.traffic.small.rate(m.env.Now(), ratePeriod)
	link := m.env.Link()
	share, busy := slotCount*rate/min(link.Up, link.Down), 0
	for _, s := range m.slots {
		if s.parent != nil && s.parent.parent.proven() && 2*rate*float64(s.parent.parent.load) > s.parent.parent.uplink() {
			busy++
		}
	}
	// A node that sends little has only a guess at its own uplink, so it also goes by its parents'.
	m.wholes = share > wholeShare || 3*busy > slotCount || (m.wholes && share > wholeShare/8)
	m.spareWholes = m.wholes && !m.site.crowded() && slotCount*rate < spareWholeShare*link.Down
	for _, p := range m.peers {
		load := spareWholeRoom * rate * float64(p.parent.load)
		p.parent.roomy = load < p.parent.uplink() || (p.parent.roomy && load < 2*p.parent.uplink())
	}
}

// turnsOf gives each turn to the parent of the stripe with its number. The turns that are left go to the
// parents of the higher stripes, so that a parent has about one for each of its stripes.
func (m *mesh) turnsOf(p *peer) (turns segment.Set) {
	if !m.wholes || m.parents == [segment.Chunks]*peer{} {
		return 0
	}
	next := segment.Needed
	for turn, parent := range m.parents[:segment.Needed] {
		for ; parent == nil; next++ {
			parent = m.parents[next%segment.Chunks]
		}
		if parent == p {
			turns |= segment.Only(turn)
		}
		if m.spareFor(turn, parent) == p {
			turns |= segment.Only(turn)
		}
	}
	return turns
}

// spareFor is a second parent for a turn, or nil. With only one, each lost packet holds up all the nodes below it.
// A stripe adds at most spareChoices turns, so no parent is asked for more than turnsPerStripe.
func (m *mesh) spareFor(turn int, first *peer) *peer {
	if !m.spareWholes || m.subscribed() < segment.Needed {
		return nil
	}
	for i := range spareChoices {
		if s := m.slots[(turn+i)%len(m.slots)]; s.parent != nil && s.parent != first && s.parent.parent.roomy {
			return s.parent
		}
	}
	return nil
}

// comesWhole reports that the node expects a segment in one message.
func (m *mesh) comesWhole(pt *part) bool {
	if pt.manifest == nil {
		h := pt.attempt.header
		return m.wholes && h != nil && h.PayloadBytes() <= segment.MaxSmallBytes
	}
	return (m.wholes || pt.cameWhole) && pt.manifest.IsSmall()
}

func (c *child) takesWhole(pt *part) bool {
	return c.wholes && pt.manifest != nil && pt.manifest.IsSmall()
}

// takeWhole is takeChunk for a whole segment.
func (w *window) takeWhole(p *peer, pt *part, c *segment.Chunk) {
	owed := false
	for stripe := range p.parent.stripes.Stripes() {
		owed = w.mesh.arrived(p, pt, stripe) || owed
	}
	if pt.complete() {
		w.counters.Surplus++
		w.repair.wasted(p, pt, c, owed)
		return
	}
	w.counters.Useful++
	p.parent.useful(w.env.Now(), false)
	w.judge.Served(p.Peer, c.Len())
	w.repair.progressed(pt, c.Bytes())
	pt.cameWhole = w.mesh.wholes
	pt.done.add(p, segment.All)
	w.rebuild(pt, c.Unpack)
}

// pushWhole sends a small segment to a child whose turn it is, once.
func (u *uplink) pushWhole(p *peer, pt *part) {
	c, turn := &p.child, pt.id.Turn()
	if pt.whole == nil || !c.takesWhole(pt) || !c.turns.Has(turn) || pt.served[p]|pt.done[p] == segment.All {
		return
	}
	place := (c.turns & (segment.Only(turn) - 1)).Len()
	// Defence: a child gets whole segments only in proportion to its stripes.
	if place >= turnsPerStripe*c.stripes.Len() {
		return
	}
	tier := 1 + c.tier(place)
	if c.dealt.Has(turn) {
		tier = 0
	}
	pt.served.add(p, segment.All)
	u.push(p, &wire.Chunk{Chunk: pt.whole.Whole()}, priority(tier, pt, 0))
}

// reviewWholes decides whether the publisher deals small segments whole, which it does
// if they are nearly all of the chain and their chunks would crowd its uplink, or queue there.
func (pb *publisher) reviewWholes() {
	rate := pb.traffic.small.rate(pb.env.Now(), ratePeriod)
	up := pb.env.Link().Up
	// Between two runs of large blocks, the queue is not of the small ones' making.
	queues := 2*rate > pb.traffic.peakRate() && pb.traffic.wait(leastRoots, up) > ampleTime
	if queues || leastRoots*rate > dealtWholeShare*up {
		pb.thinAt = pb.env.Now()
	}
	pb.thin = rate > smallChainShare*pb.traffic.rate() && pb.env.Now().Sub(pb.thinAt) < thinMemory
	pb.wholes = pb.thin && pb.mostReadWhole()
}

// replaceQueuedChunks sends whole the small segments whose chunks still wait at a publisher that has just found its uplink thin.
// The chunks take ten times the bytes, and no answer leaves while any wait, so nobody could fetch a block that only it has.
func (u *uplink) replaceQueuedChunks() {
	recalled := make(map[segment.ID]bool)
	for _, p := range u.peers {
		u.recall(p, func(c *segment.Chunk) bool {
			if c.IsWhole() || !c.IsSmall() || !readsWhole(p) {
				return false
			}
			recalled[c.ID] = true
			return true
		})
	}
	for _, a := range u.mesh.window.attempts {
		for _, pt := range a.parts {
			if recalled[pt.id] && pt.whole != nil {
				u.publisher.pushWhole(pt, pt.whole)
			}
		}
	}
}

// isSwamped reports that a publisher which deals small segments whole has no room for pulls of one, which may be nil.
// A late segment is pulled by all its peers at once, and the chunks, or as many refusals, would make the next one later.
func (pb *publisher) isSwamped(pt *part) bool {
	link := pb.env.Link()
	return pb.active && pb.wholes && link.UpBacklog+link.BulkBacklog > tickEvery && pt != nil && pt.manifest != nil && pt.manifest.IsSmall()
}

// readsWhole is false of a peer that may ban whoever sends it a whole segment.
func readsWhole(p *peer) bool {
	return p.child.wholes || (p.parent.offer != nil && p.parent.offer.ReadsWhole)
}

// mostReadWhole counts the possible roots that the node has chosen, or all if it has chosen none.
// Were a few readers enough, saying so would win them every stripe.
func (pb *publisher) mostReadWhole() bool {
	choosy := slices.ContainsFunc(pb.peers, func(p *peer) bool { return p.Outbound && canBeRoot(p) })
	roots, readers := 0, 0
	for _, p := range pb.peers {
		if canBeRoot(p) && (p.Outbound || !choosy) {
			if roots++; readsWhole(p) {
				readers++
			}
		}
	}
	return 2*readers > roots
}

// hasPlaceFor reports whether a peer may be a root. Each costs a whole segment, so there are then only wholeRoots.
func (pb *publisher) hasPlaceFor(p *peer) bool {
	if !pb.wholes || p.child.dealt != 0 {
		return true
	}
	roots := 0
	for _, other := range pb.peers {
		if other.child.dealt != 0 {
			roots++
		}
	}
	return roots < wholeRoots && readsWhole(p)
}

// dealsWhole reports that a root gets a segment in one message, which is less than its chunks.
func (pb *publisher) dealsWhole(root *peer, pt *part) bool {
	m := pt.manifest
	return (pb.wholes || root.child.wholes) && readsWhole(root) && m.IsSmall() && m.Bytes() < root.child.dealt.Len()*m.ChunkBytes()
}

// pushWhole sends a segment to the roots that are dealt it whole. So few may all be hostile,
// so one more copy goes to a peer that is drawn anew each time.
func (pb *publisher) pushWhole(pt *part, s *segment.Segment) {
	if !s.IsSmall() {
		return
	}
	var to, others []*peer
	for _, p := range pb.peers {
		if pb.dealsWhole(p, pt) {
			to = append(to, p)
		} else if pb.wholes && p.Outbound && canBeRoot(p) && readsWhole(p) {
			others = append(others, p)
		}
	}
	// Defence: the few roots of a thin publisher cannot keep a small segment from the network.
	if len(others) > 0 {
		to = append(to, others[pb.env.Rand().IntN(len(others))])
	}
	// In a backlog one copy of every segment leaves before a second of any, and the others leave room for answers.
	// Who gets that one is drawn too.
	backlog := pb.wholes && pb.env.Link().UpBacklog > tickEvery
	if backlog {
		pb.env.Rand().Shuffle(len(to), func(i, j int) { to[i], to[j] = to[j], to[i] })
	}
	for i, p := range to {
		tier := 0
		if backlog && i > 0 {
			tier = 1
		}
		pt.served.add(p, segment.All)
		pb.host.push(p, &wire.Chunk{Chunk: s.Whole()}, priority(tier, pt, i))
	}
}
