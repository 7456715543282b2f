package relay

import (
	"encoding/binary"
	"slices"

	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/wire"
)

// Twenty parents push at once, and none knows of the others. At a thin downlink
// their chunks would overflow the queue, and what is lost there comes back only
// after the link has stood idle. So a node gives its later chunks appointments,
// spaced as its link can take them. They stay a little ahead of the link, which
// covers a few that fail. A child can delay only its own chunks by this.

// schedule is when a node wants each stripe to leave its parent, at the earliest.
type schedule struct {
	wait       [coding.Total]millis // from the parent's seeing the header
	chunkBytes int                  // of the blocks that it is for
}

// scaled shortens a wait for a block that is smaller than the one it was meant for.
func scaled(wait millis, chunkBytes, meantFor int) millis {
	return wait * min(1, millis(chunkBytes)/millis(max(1, meantFor)))
}

// gauge is how many bytes had come on all connections by a time.
type gauge struct {
	at    millis
	bytes int64
}

// readGauge looks for the downlink's rate, which shows only in the quickest burst.
// Whole chunks are no measure of it, since a few repairs can complete many.
func (r *Relay) readGauge(b *block) {
	if len(b.inflow)%gaugeEvery != 1 {
		return
	}
	now := gauge{at: r.age(b)}
	for l := range r.neighbours {
		now.bytes += r.env.Arrived(l.peer, wire.Live)
	}
	for _, then := range slices.Backward(b.gauges) {
		if bytes := now.bytes - then.bytes; bytes >= int64(gaugeChunks*b.chunkBytes) {
			b.downlink = max(b.downlink, millis(bytes)/(now.at-then.at+gaugeNoise))
			break
		}
	}
	b.gauges = append(b.gauges, now)
}

// stagger draws up the schedule for blocks like the largest of late.
func (r *Relay) stagger() {
	t := &r.timing
	s := &t.schedule
	*s = schedule{chunkBytes: max(1, int(t.chunkBytes))}
	if t.downlink.median() == 0 {
		return
	}
	each := millis(s.chunkBytes) * wireOverhead / t.downlink.median()
	var waiting []supply
	for stripe, l := range r.parents {
		if l != nil {
			waiting = append(waiting, supply{stripe: stripe, expected: l.ready(stripe)})
		}
	}
	slices.SortStableFunc(waiting, byExpected)
	for busyUntil := millis(0); len(waiting) > 0; {
		next, door := 0, busyUntil-staggerChunks*each-staggerAhead
		for i := 1; i < len(waiting) && waiting[i].expected < door; i++ {
			if r.urgency(waiting[i].stripe) > r.urgency(waiting[next].stripe) {
				next = i
			}
		}
		stripe, ready := waiting[next].stripe, waiting[next].expected
		if door-ready > leastWait {
			s.wait[stripe] = min(max(0, door-r.parents[stripe].parent.offset.median()), maxWait)
		}
		busyUntil, waiting = max(busyUntil, ready)+each, slices.Delete(waiting, next, next+1)
	}
}

// urgency orders the stripes that could be here in time. The diff's are the most
// useful. Before them go those of doubtful parents, which among the spare ones at
// the end would never be put to the test.
func (r *Relay) urgency(stripe int) int {
	if r.parents[stripe].parent.strikes > doubtedStrikes {
		return coding.Total - stripe
	}
	return -stripe
}

// appointments encodes the waits of some stripes for an offer.
func (s *schedule) appointments(stripes coding.Set) (list []byte) {
	for i := range stripes.All() {
		if s.wait[i] >= 1 {
			list = binary.BigEndian.AppendUint16(append(list, byte(i)), uint16(s.wait[i]))
		}
	}
	return list
}

// appointment is when a child wants a chunk to be pushed, at the earliest.
func (x *exchange) appointment(stripe int) millis {
	b, offer := x.block, x.link.parent.offer
	if offer == nil || b.crowded || b.own {
		return 0
	}
	for entry := range slices.Chunk(offer.Appointments, wire.ReceiptBytes) {
		if int(entry[0]) == stripe {
			return scaled(min(millis(binary.BigEndian.Uint16(entry[1:])), maxWait), b.chunkBytes, int(offer.ChunkBytes))
		}
	}
	return 0
}

// push queues a chunk for a subscriber, now or at its appointment.
func (r *Relay) push(x *exchange, stripe int) {
	wait := x.appointment(stripe) - r.age(x.block)
	if wait <= 0 {
		r.enqueue(x, stripe)
		return
	}
	r.env.After(wait.duration(), func() {
		r.enqueue(x, stripe)
		r.drain()
	})
}
