package relay

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// uplink queues chunks here, where they can be reordered and withdrawn, and
// hands them to the transport only a little faster than the link carries them.
type uplink struct {
	rate   float32 // bytes a millisecond
	turns  []*exchange
	freeAt time.Time
	timer  machine.Timer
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
		r.uplink.turns = append(r.uplink.turns, x)
	}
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
	for len(u.turns) > 0 {
		if ahead := u.freeAt.Sub(now); ahead > sendAhead {
			u.timer = r.env.After(ahead-sendAhead/2, func() {
				u.timer = nil
				r.drain()
			})
			return
		}
		x := u.turns[0]
		if u.turns = u.turns[1:]; len(x.queue) == 0 || x.link.gone {
			continue
		}
		b, i := x.block, x.queue[0]
		if x.queue = x.queue[1:]; len(x.queue) > 0 {
			u.turns = append(u.turns, x)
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
	for _, turn := range r.uplink.turns {
		waiting += min(len(turn.queue), len(x.queue)+1) * turn.block.chunkBytes
	}
	if millis(float32(waiting)/r.uplink.rate) > maxPullWait && !x.link.peer.Outbound {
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

// noteReceipts records when a neighbour says that this node's chunks came. Its
// clock is tied to this one by the offer's own flight, and since any delay of
// that flight makes the chunks look later, the uplink is never flattered.
func (r *Relay) noteReceipts(x *exchange, m *wire.Offer) {
	b := x.block
	if len(m.Receipts) == 0 {
		return
	}
	var left [coding.Total]millis
	shift := r.age(b) - millis(m.ElapsedMs) - millisOf(x.link.peer.RTT)
	for receipt := range slices.Chunk(m.Receipts, wire.ReceiptBytes) {
		left[int(receipt[0])%coding.Total] = shift + millis(binary.BigEndian.Uint16(receipt[1:]))
	}
	for i := range b.sends {
		if s := &b.sends[i]; s.to == x && left[s.stripe] != 0 {
			s.left = max(left[s.stripe], s.at+0.001)
		}
	}
}

// measureUplink learns from one block. A chunk that got through proves that the
// run of chunks handed over before it got through too, so each receipt gives a
// floor on the rate, and the best ones come from peers with idle downlinks.
func (r *Relay) measureUplink(b *block) {
	var floors []float32
	var offered float32
	for i, s := range b.sends {
		var floor float32
		for run := shortestRun; run <= i+1; run *= 2 {
			bytes, start := float32(run*b.chunkBytes), b.sends[i+1-run].at
			if offered = max(offered, bytes/float32(s.at-start+timingNoise)); s.left != 0 {
				floor = max(floor, bytes/float32(s.left-start+timingNoise))
			}
		}
		if floor > 0 {
			floors = append(floors, floor)
		}
	}
	if len(floors) < 3 {
		return
	}
	slices.Sort(floors)
	floor, u := floors[len(floors)-3], &r.uplink
	switch {
	case floor > u.rate:
		u.rate = min(floor, 3*u.rate, maxUplink)
	case len(b.sends) >= leastToFall && offered > floor*1.3 && b.chunkBytes >= coding.MaxChunkBytes/4:
		// The link was pressed and did not keep up, so the floor is near the truth.
		u.rate = max(minUplink, u.rate*float32(math.Pow(float64(floor/u.rate), uplinkFall)))
	}
}
