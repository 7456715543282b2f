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
// too, but for what a full queue dropped, and gives a floor on the rate. The best floors come from near peers with
// idle downlinks.
//
// Taking a high floor means that peers who say "late" cannot talk the estimate
// down while a few tell the truth. To talk it up takes several familiar peers.
// Nobody delivers to a source, so it has no better witnesses than any it sends to.
func (r *Relay) measureUplink(b *block) {
	sends, u := b.sends, &r.uplink
	b.sends = nil
	lost := r.noteOverflows(b, sends)
	// Peers can save up what they may make up, and all claim it for one block. A
	// queue that is really too short overflows again.
	flooded := lost > floodShare && !u.coped
	if len(sends) > 0 {
		u.coped = lost <= floodShare
	}
	floors := make([]float32, len(b.exchanges)) // by slot
	var best, offered float32                   // the highest floor, and how fast its run was handed over
	for i, s := range sends {
		l := s.to.link
		if s.left == 0 || r.standing(l) != familiar && !b.own {
			continue
		}
		for run := shortestRun; run <= i+1; run *= 2 {
			bytes, start := float32(run*b.chunkBytes), sends[i+1-run].at
			floor := (1 - lost) * bytes / float32(s.left-start+timingNoise)
			if floors[l.slot] = max(floors[l.slot], floor); floor > best {
				best, offered = floor, bytes/float32(s.at-start+timingNoise)
			}
		}
	}
	floors = slices.DeleteFunc(floors, func(floor float32) bool { return floor == 0 })
	if len(floors) == 0 && flooded {
		u.rate = max(minUplink, u.rate*max(1-lost, 0.5))
		return
	} else if len(floors) == 0 {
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
	case flooded && best < u.rate:
		u.rate = max(minUplink, best, u.rate*(1-lost)/2)
	case lost > floodShare:
	case len(sends) >= leastToFall && best < u.rate && offered > max(best*pressedBy, u.rate) && b.chunkBytes >= coding.MaxChunkBytes/4:
		// The link was pressed and did not keep up, so the floor is near the truth.
		u.rate = max(minUplink, u.rate*float32(math.Pow(float64(best/u.rate), uplinkFall)))
	}
}

// noteOverflows returns the share of a block's uploads that the uplink dropped. The
// word of a few neighbours is not enough, since the full queue may be their own.
func (r *Relay) noteOverflows(b *block, sends []send) float32 {
	if len(sends) == 0 {
		return 0
	}
	sent := make([]int, len(b.exchanges)) // by slot
	for _, s := range sends {
		sent[s.to.link.slot] += b.chunkBytes
	}
	var lost, total, witnesses, heard int
	for x := range b.others {
		l := x.link
		more := int(l.peer.Overflowed - l.child.overflowed)
		if l.child.overflowed = l.peer.Overflowed; sent[l.slot] == 0 || r.standing(l) == struck {
			continue
		}
		lost, total, heard = lost+min(more, sent[l.slot]), total+sent[l.slot], heard+1
		if more > 0 {
			witnesses++
		}
	}
	u := &r.uplink
	if u.wary = max(u.wary-1, 0); witnesses < 2 || witnesses*witnessPart < heard || b.crowded {
		return 0
	}
	share := float32(lost) / float32(total)
	if share > overflowShare {
		u.wary = waryBlocks
	}
	return share
}
