package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// uplink decides what this node sends to whom, and in what order. It grants
// subscriptions, pushes chunks to the children that hold them, and answers pulls.
//
// Peers that this node chose, or that give back, are served before strangers. So a
// peer that only takes can use up nothing but what is left over.
type uplink struct {
	*host
	publisher publisher
	// children lists the subscribers of each stripe, in the order of sending.
	children [segment.Chunks][]*peer
	pulls    map[segment.ID][]*pull // that wait for chunks
}

// child is a neighbour as a subscriber.
type child struct {
	stripes     segment.Set // granted
	leastNeeded [segment.Chunks]uint8
	favoured    bool // it is served before strangers

	subscribeSerial uint32
	grantSerial     uint32
	pulls           int // that wait
}

type pull struct {
	peer    *peer
	stripes segment.Set
	count   int
	until   time.Time
}

// served is what has been sent of one segment in answer to pulls.
type served struct {
	byClass [2]int
	byPeer  map[*peer]segment.Set
}

// The classes of chunks, in the order of sending.
const (
	favouredClass = iota
	strangerClass
)

func classOf(p *peer) int {
	if p.child.favoured {
		return favouredClass
	}
	return strangerClass
}

// priority orders chunks by class, then oldest segment first, and then so that one
// copy of every stripe leaves before a second copy of any.
func priority(class int, pt *part, copyNumber int) uint64 {
	return uint64(class)<<56 | pt.order()<<8 | uint64(min(copyNumber, 255))
}

func newUplink(h *host) *uplink {
	return &uplink{host: h, publisher: publisher{host: h}, pulls: make(map[segment.ID][]*pull)}
}

func (u *uplink) publishing() bool { return u.publisher.active }

// publish prepares for a segment of this node's own sequencer.
func (u *uplink) publish(m *segment.Manifest) {
	u.publisher.publish(m)
	u.revokeUndealt()
}

// resign ends this node's time as the publisher, if a newer segment has come from another.
func (u *uplink) resign(m *segment.Manifest) { u.publisher.resign(m) }

func (u *uplink) revokeUndealt() {
	for _, p := range u.peers {
		if undealt := p.child.stripes &^ u.publisher.dealt(p); undealt != 0 {
			u.setStripes(p, p.child.stripes&^undealt)
			u.sendGrant(p)
		}
	}
}

func (u *uplink) tick() {
	for _, p := range u.peers {
		p.child.favoured = p.Outbound && u.judge.Score(p.Peer) >= 0 || p.parent.proven() && u.judge.Score(p.Peer) > 0
	}
	if u.publishing() {
		u.publisher.deal()
		u.revokeUndealt()
	}
	// A child with a wide uplink has the most children of its own waiting.
	for _, list := range u.children {
		slices.SortStableFunc(list, func(a, b *peer) int { return cmp.Compare(b.parent.uplink(), a.parent.uplink()) })
	}
	now := u.env.Now()
	for id := range u.pulls {
		u.forgetPulls(id, func(q *pull) bool { return now.After(q.until) })
	}
}

func (u *uplink) left(p *peer) { u.setStripes(p, 0) }

func (u *uplink) granted() (count int) {
	for _, p := range u.peers {
		count += p.child.stripes.Len()
	}
	return count
}

// quota is how much of the uplink is in use, in stripes.
type quota struct {
	capacity  int
	load      [2]int // by class
	greediest *peer  // the stranger with the most
}

func (u *uplink) quota() quota {
	q := quota{capacity: maxGranted}
	if rate := u.traffic.rate(); rate > 0 {
		q.capacity = int(min(maxUtilisation*u.env.Link().Up/rate, maxGranted))
	}
	for _, p := range u.peers {
		q.load[classOf(p)] += u.active(p)
		if !p.child.favoured && (q.greediest == nil || u.active(p) > u.active(q.greediest)) {
			q.greediest = p
		}
	}
	return q
}

// active counts a child's stripes that recent segments have been large enough to use.
func (u *uplink) active(p *peer) (count int) {
	needed := u.traffic.usualNeeded()
	for stripe := range p.child.stripes.Stripes() {
		if int(p.child.leastNeeded[stripe]) <= needed {
			count++
		}
	}
	return count
}

// spare is how many more stripes a peer may have. When the uplink is full, it may
// still have one that is taken from a greedier stranger.
func (u *uplink) spare(p *peer, q *quota) int {
	held := p.child.stripes.Len()
	free := q.capacity - q.load[favouredClass] - q.load[strangerClass]
	if free <= 0 && q.greediest != nil && q.greediest != p && u.active(q.greediest) > 0 {
		if p.child.favoured || u.active(q.greediest) > held+1 {
			free = 1
		}
	}
	limit := slotCount
	if !p.child.favoured {
		limit = min(limit, max(leastStrangerShare, 2*q.capacity/len(u.peers)))
	}
	return max(min(free, limit-held), 0)
}

func (u *uplink) fillOffer(offer *wire.Offer, p *peer, q *quota) {
	if u.publishing() {
		u.publisher.fillOffer(offer, p)
		return
	}
	load := q.load[favouredClass]
	if !p.child.favoured {
		load += q.load[strangerClass]
	}
	offer.Load, offer.Spare = uint16(load), uint8(u.spare(p, q))
}

// takeSubscribe reports false for a message that a later one has overtaken.
func (u *uplink) takeSubscribe(p *peer, m *wire.Subscribe) bool {
	if m.Serial <= p.child.subscribeSerial {
		return false
	}
	p.child.subscribeSerial = m.Serial
	i := 0
	for stripe := range m.Stripes.Stripes() {
		p.child.leastNeeded[stripe] = m.LeastNeeded[i]
		i++
	}
	asked := m.Stripes &^ p.child.stripes
	u.setStripes(p, p.child.stripes&m.Stripes)
	if asked == 0 {
		return true
	}
	u.setStripes(p, p.child.stripes|u.admit(p, asked))
	u.sendGrant(p)
	return true
}

// admit chooses which of some stripes to grant, and makes room for them.
func (u *uplink) admit(p *peer, asked segment.Set) (granted segment.Set) {
	if u.publishing() {
		return asked & u.publisher.dealt(p)
	}
	q := u.quota()
	spare := u.spare(p, &q)
	for stripe := range asked.Stripes() {
		if granted.Len() < spare {
			granted |= segment.Only(stripe)
		}
	}
	if granted != 0 && q.load[favouredClass]+q.load[strangerClass] >= q.capacity {
		stripes := q.greediest.child.stripes
		u.setStripes(q.greediest, stripes&(stripes-1))
		u.sendGrant(q.greediest)
	}
	return granted
}

func (u *uplink) setStripes(p *peer, stripes segment.Set) {
	for stripe := range (p.child.stripes &^ stripes).Stripes() {
		u.children[stripe] = slices.DeleteFunc(u.children[stripe], func(other *peer) bool { return other == p })
	}
	for stripe := range (stripes &^ p.child.stripes).Stripes() {
		u.children[stripe] = append(u.children[stripe], p)
	}
	p.child.stripes = stripes
}

func (u *uplink) sendGrant(p *peer) {
	p.child.grantSerial++
	u.env.Send(p.Peer, &wire.Grant{Serial: p.child.grantSerial, Subscribe: p.child.subscribeSerial, Stripes: p.child.stripes})
}

// forward pushes a chunk that is new here. From is nil if it did not come from a peer.
func (u *uplink) forward(pt *part, m *wire.Chunk, from *peer) {
	stripe := m.Chunk.Stripe()
	if u.publishing() {
		u.publisher.push(pt, m)
	} else {
		for i, p := range u.children[stripe] {
			if p != from && !p.Stalled && int(p.child.leastNeeded[stripe]) <= pt.needed() {
				u.push(p, m, priority(classOf(p), pt, i))
			}
		}
	}
	if len(u.pulls) == 0 {
		return
	}
	for _, q := range u.pulls[pt.id] {
		if q.peer != from {
			u.serve(q, pt, stripe)
		}
	}
	u.forgetPulls(pt.id, func(q *pull) bool { return q.count == 0 })
}

func (h *host) push(p *peer, m *wire.Chunk, priority uint64) {
	h.counters.Sent++
	h.env.Push(p.Peer, m, priority)
}

// takePull sends what is here of a segment, which may be nil, and keeps the rest of
// the request for when more comes.
func (u *uplink) takePull(p *peer, m *wire.Pull, pt *part) {
	if p.child.pulls >= maxWaitingPulls || u.env.Link().UpBacklog > maxPullBacklog && !p.child.favoured {
		u.env.Send(p.Peer, &wire.Decline{Segment: m.Segment})
		return
	}
	q := &pull{peer: p, stripes: m.Stripes, count: int(m.Count), until: u.env.Now().Add(keepPull)}
	if pt != nil {
		// A random start keeps several peers from all sending the same chunks.
		start := u.env.Rand().IntN(segment.Chunks)
		for i := range segment.Chunks {
			if stripe := (start + i) % segment.Chunks; pt.held.Has(stripe) {
				u.serve(q, pt, stripe)
			}
		}
		if pt.whole != nil {
			return
		}
	}
	if q.count > 0 {
		p.child.pulls++
		u.pulls[m.Segment] = append(u.pulls[m.Segment], q)
	}
}

// serve sends one chunk if a pull wants it. Every peer gets a few chunks of a segment,
// and beyond that each class shares a few copies. So pretending to starve gains little.
func (u *uplink) serve(q *pull, pt *part, stripe int) {
	p, s := q.peer, &pt.served
	sent := s.byPeer[p]
	if q.count == 0 || !q.stripes.Has(stripe) || sent.Has(stripe) || p.gone {
		return
	}
	class := classOf(p)
	if sent.Len() >= pullsPerPeer[class] {
		if s.byClass[class] >= pullCopies[class]*wanted(pt.needed()) {
			q.count = 0
			u.env.Send(p.Peer, &wire.Decline{Segment: pt.id})
			return
		}
		s.byClass[class]++
	}
	if s.byPeer == nil {
		s.byPeer = make(map[*peer]segment.Set)
	}
	s.byPeer[p] = sent | segment.Only(stripe)
	q.count--
	u.push(p, &wire.Chunk{Chunk: pt.chunks[stripe]}, priority(class, pt, sent.Len()))
}

func (u *uplink) takeDone(p *peer, id segment.ID) {
	u.forgetPulls(id, func(q *pull) bool { return q.peer == p })
	u.env.Recall(p.Peer, wire.Live, func(m wire.Message) bool {
		c, ok := m.(*wire.Chunk)
		return ok && c.Chunk.ID == id
	})
}

func (u *uplink) forgetPulls(id segment.ID, match func(*pull) bool) {
	rest := slices.DeleteFunc(u.pulls[id], func(q *pull) bool {
		if !match(q) {
			return false
		}
		q.peer.child.pulls--
		return true
	})
	if len(rest) == 0 {
		delete(u.pulls, id)
	} else {
		u.pulls[id] = rest
	}
}
