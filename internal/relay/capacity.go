package relay

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/wire"
)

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
	var early millis
	for i := range b.sends {
		if s := &b.sends[i]; s.to == x && left[s.stripe] != 0 {
			s.left = left[s.stripe]
			early = max(early, s.at-s.left)
		}
	}
	// A chunk cannot leave before it is sent. The round trip that the peer set
	// knows must include a queue, and these receipts would flatter the uplink.
	for i := range b.sends {
		if s := &b.sends[i]; s.to == x && early > 0 {
			s.left = 0
		}
	}
}

// measureUplink learns from one block's receipts. The uplink is one queue, so a
// chunk that got through shows that the run handed over before it got through
// too, and gives a floor on the rate. The best floors come from near peers with
// idle downlinks.
//
// Taking a high floor means that peers who say "late" cannot talk the estimate
// down while a few tell the truth. To talk it up takes several familiar peers.
// Nobody delivers to a source, so it has no better witnesses than any it sends to.
func (r *Relay) measureUplink(b *block) {
	sends, u := b.sends, &r.uplink
	b.sends = nil
	floors := make([]float32, len(b.exchanges)) // by slot
	var best, offered float32                   // the highest floor, and how fast its run was handed over
	for i, s := range sends {
		l := s.to.link
		if s.left == 0 || r.standing(l) != familiar && !b.own {
			continue
		}
		for run := shortestRun; run <= i+1; run *= 2 {
			bytes, start := float32(run*b.chunkBytes), sends[i+1-run].at
			floor := bytes / float32(s.left-start+timingNoise)
			if floors[l.slot] = max(floors[l.slot], floor); floor > best {
				best, offered = floor, bytes/float32(s.at-start+timingNoise)
			}
		}
	}
	floors = slices.DeleteFunc(floors, func(floor float32) bool { return floor == 0 })
	if len(floors) == 0 {
		// A node that has been given up on must get the chance to be measured again.
		u.rate = max(u.rate, min(u.rate*uplinkRecovery, assumedUplink))
		return
	}
	slices.Sort(floors)
	floor := floors[len(floors)-1-min(uplinkOutliers, len(floors)/4)]
	if b.own { // among so many witnesses, some always flatter
		best, floor = floor, floors[len(floors)-1-len(floors)/sourceOutlierPart]
	}
	switch {
	case floor > u.rate:
		u.rate = min(floor, 3*u.rate, maxUplink)
	case len(sends) >= leastToFall && best < u.rate && offered > max(best*pressedBy, u.rate) && b.chunkBytes >= coding.MaxChunkBytes/4:
		// The link was pressed and did not keep up, so the floor is near the truth.
		u.rate = max(minUplink, u.rate*float32(math.Pow(float64(best/u.rate), uplinkFall)))
	}
}
