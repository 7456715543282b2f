package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// uplink queues chunks here, where they can be reordered and withdrawn, and
// hands them to the transport only a little faster than the link carries them.
type uplink struct {
	rate float32 // bytes a millisecond
	// Each ring holds exchanges that have chunks waiting, and gets only what the
	// ones before it leave of the link.
	rings     [standings][]*exchange
	wary      int  // blocks for which it is probed gently, since it has overflowed
	coped     bool // it lost under floodShare of the last block that it carried
	busySince time.Time
	freeAt    time.Time
	timer     machine.Timer
}

// send is one uploaded chunk.
type send struct {
	to     *exchange
	stripe uint8
	at     millis
	left   millis // by when it had left the uplink; zero without a receipt
}

// sendOrder puts first those who can pass a chunk on to the most others.
func sendOrder(a, b *exchange) int {
	return cmp.Compare(b.link.parent.rate(), a.link.parent.rate())
}

func (r *Relay) enqueue(x *exchange, i int) {
	if x.link.gone || x.need == wire.Done || x.has.Has(i) || x.queued.Has(i) {
		return
	}
	x.queued.Add(i)
	if x.queue = append(x.queue, uint8(i)); len(x.queue) == 1 {
		r.wait(x)
	}
}

// wait puts an exchange at the back of its ring. Anyone can connect and pull
// everything, so beyond a few, pulls must not delay what others are counting on.
func (r *Relay) wait(x *exchange) {
	class := r.standingIn(x)
	switch {
	case !x.block.own || class == struck || !x.wanted.Empty():
	case r.rootsTime(x.block) == 0 || x.roots.Has(int(x.queue[0])): // a thin source's first copy of a chunk goes before any second
		class = familiar
	default:
		class = stranger
	}
	if x.wanted.Len()-len(x.queue) >= x.link.child.pullShare(class) {
		class = min(class+1, struck)
	}
	r.uplink.rings[class] = append(r.uplink.rings[class], x)
}

// withdraw drops what has not left yet, for a neighbour that is done.
func (r *Relay) withdraw(x *exchange) {
	x.queue = nil
	if hash := x.block.header.Hash(); !x.queued.Empty() {
		r.env.Recall(x.link.peer, wire.Live, func(m wire.Message) bool {
			c, ok := m.(*wire.Chunk)
			return ok && c.Block == hash
		})
	}
}

// drain sends one chunk to each waiting neighbour in turn, while there is room.
func (r *Relay) drain() {
	u, now := &r.uplink, r.env.Now()
	if u.timer != nil {
		return
	}
	if u.freeAt.Before(now) {
		u.freeAt, u.busySince = now, now
	}
	for {
		class := slices.IndexFunc(u.rings[:], func(ring []*exchange) bool { return len(ring) > 0 })
		if class < 0 {
			return
		}
		if ahead := u.freeAt.Sub(now); ahead > sendAhead {
			u.timer = r.env.After(ahead-sendAhead/2, func() {
				u.timer = nil
				r.drain()
			})
			return
		}
		x := takeOldest(&u.rings[class])
		if len(x.queue) == 0 || x.link.gone {
			continue
		}
		if standing(class) == struck {
			u.busySince = now
		}
		b, i := x.block, x.queue[0]
		if x.queue = x.queue[1:]; len(x.queue) > 0 {
			r.wait(x)
		}
		if x.has.Has(int(i)) {
			continue
		}
		r.introduce(x)
		r.env.Send(x.link.peer, &wire.Chunk{Block: b.header.Hash(), Chunk: b.chunks[i], Backlog: b.crowded})
		r.counters.Sent++
		b.sends = append(b.sends, send{to: x, stripe: i, at: r.age(b)})
		u.freeAt = u.freeAt.Add(millis(float32(b.chunkBytes) / (u.rate * u.gain(standing(class), now))).duration())
	}
}

func (u *uplink) gain(class standing, now time.Time) float32 {
	switch {
	case class == struck:
		return favourGain
	case now.Sub(u.busySince) > probeFor:
		return 1
	case u.wary > 0:
		return waryGain
	}
	return paceGain
}

func (r *Relay) onPull(l *link, m *wire.Pull) {
	b := r.find(m.Block)
	if b == nil {
		r.env.Send(l.peer, (*wire.Decline)(m))
		return
	}
	x := b.with(l)
	x.has, x.begged = x.has.Without(m.Chunks), true
	var refused coding.Set
	busy := r.busyFor(x)
	for i := range m.Chunks.Without(x.queued).Without(x.wanted).All() {
		if busy || x.wanted.Without(x.queued).Len()+len(x.queue) >= b.pullLimit() || !b.have.Has(i) && !b.rebuilt || !r.afford(x) {
			refused.Add(i)
			continue
		}
		if x.wanted.Add(i); b.have.Has(i) { // or else once the block is encoded again
			r.enqueue(x, i)
		}
	}
	if !refused.Empty() {
		r.env.Send(l.peer, &wire.Decline{Block: m.Block, Chunks: refused})
	}
	r.drain()
}

func (c *child) pullShare(s standing) int { return min(pullShares[s], pullBurst-c.pulled) }

// chargePulls takes what each neighbour pulled of a block from its next shares.
func (b *block) chargePulls() {
	for x := range b.others {
		c := &x.link.child
		c.pulled = max(0, min(pullBurst, c.pulled+x.wanted.Len())-pullsForgiven)
	}
}

// pullLimit is how many chunks may wait for one neighbour, so that nobody can
// book the uplink ahead of the others.
func (b *block) pullLimit() int { return maxPullWindow * coding.MaxChunkBytes / b.chunkBytes }

// busyFor reports that a pull would wait so long that another neighbour is the
// better source. Familiar peers go first, and are never turned away for this.
func (r *Relay) busyFor(x *exchange) bool {
	waiting, standing := 0, r.standingIn(x)
	for _, ring := range r.uplink.rings[:standing+1] {
		for _, turn := range ring {
			waiting += min(len(turn.queue), len(x.queue)+1) * turn.block.chunkBytes
		}
	}
	return standing != familiar && millis(float32(waiting)/r.uplink.rate) > maxPullWait
}

// afford books one pulled chunk to the neighbour's share, or else to the favours
// that all share, and reports whether there was room.
func (r *Relay) afford(x *exchange) bool {
	b, standing := x.block, r.standingIn(x)
	// Late in a block, a source serves the peers that it chose whatever it costs:
	// they may be its only honest ones, and the allowance may have gone to others.
	if b.own && b.pledged-r.source.scatter >= min(r.source.boosted(sourceAllowance), r.budget()+coding.Total+sourcePulls) && (standing != familiar || r.age(b) < sourceGenerousAfter) {
		return false
	}
	if x.wanted.Len() >= x.link.child.pullShare(standing) {
		if standing == struck || b.favours >= max(coding.Total, int(r.uplink.rate*float32(favourWindow))/b.chunkBytes) && (!b.own || standing != familiar) {
			return false
		}
		b.favours++
	}
	b.pledged++
	return true
}
