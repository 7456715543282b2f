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
	// Each ring holds the exchanges that have chunks waiting. The second gets
	// only what the first leaves of the link.
	owed, favours []*exchange
	freeAt        time.Time
	timer         machine.Timer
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
// everything, so a stranger's pulls, and a stranger's interest in older blocks,
// must not delay what others are counting on.
func (r *Relay) wait(x *exchange) {
	ring := &r.uplink.favours
	if x.link.familiar() || !x.push.Empty() && x.queued.Without(x.push).Len() <= pullWindow && r.age(x.block) < patience {
		ring = &r.uplink.owed
	}
	*ring = append(*ring, x)
}

func (r *Relay) enqueueAll(x *exchange, chunks coding.Set) {
	for i := range chunks.And(x.block.have).All() {
		r.enqueue(x, i)
	}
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
		u.freeAt = now
	}
	for len(u.owed)+len(u.favours) > 0 {
		if ahead := u.freeAt.Sub(now); ahead > sendAhead {
			u.timer = r.env.After(ahead-sendAhead/2, func() {
				u.timer = nil
				r.drain()
			})
			return
		}
		ring := &u.owed
		if len(u.owed) == 0 {
			ring = &u.favours
		}
		x := (*ring)[0]
		if *ring = (*ring)[1:]; len(x.queue) == 0 || x.link.gone {
			continue
		}
		b, i := x.block, x.queue[0]
		if x.queue = x.queue[1:]; len(x.queue) > 0 {
			r.wait(x)
		}
		if x.has.Has(int(i)) {
			continue
		}
		r.introduce(x)
		r.env.Send(x.link.peer, &wire.Chunk{Block: b.header.Hash(), Chunk: b.chunks[i]})
		r.counters.Sent++
		b.sends = append(b.sends, send{to: x, stripe: i, at: r.age(b)})
		u.freeAt = u.freeAt.Add(millis(float32(b.chunkBytes) / (u.rate * paceGain)).duration())
	}
}

func (r *Relay) onPull(l *link, m *wire.Pull) {
	b := r.find(m.Block)
	if b == nil {
		r.env.Send(l.peer, (*wire.Decline)(m))
		return
	}
	x := b.with(l)
	x.has = x.has.Without(m.Chunks)
	refused := m.Chunks.Without(b.have)
	if b.rebuilt {
		x.early, refused = x.early.Or(refused), coding.Set{}
	}
	if r.overdrawn(x) {
		refused = m.Chunks.Without(x.queued)
	}
	if !refused.Empty() {
		x.early = x.early.Without(refused)
		r.env.Send(l.peer, &wire.Decline{Block: m.Block, Chunks: refused})
	}
	r.enqueueAll(x, m.Chunks.Without(refused))
	r.drain()
}

// overdrawn reports that a pull would wait so long that another neighbour is
// the better source, or would take the block's source past its allowance.
func (r *Relay) overdrawn(x *exchange) bool {
	b, waiting, uploaded := x.block, 0, 0
	for _, turn := range slices.Concat(r.uplink.owed, r.uplink.favours) {
		waiting += min(len(turn.queue), len(x.queue)+1) * turn.block.chunkBytes
	}
	if millis(float32(waiting)/r.uplink.rate) > maxPullWait && !x.link.familiar() {
		return true
	}
	if !b.own {
		return false
	}
	for other := range b.others {
		uploaded += other.queued.Len()
	}
	// Late in the block, the chosen few are served whatever it costs: they may
	// be the only honest peers, and the allowance may have gone to the others.
	return uploaded >= sourceAllowance && (!x.link.peer.Outbound || r.age(b) < sourceGenerousAfter)
}
