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
	for i := range b.sends {
		if s := &b.sends[i]; s.to == x && left[s.stripe] != 0 {
			s.left = max(left[s.stripe], s.at+0.001)
		}
	}
}

// measureUplink learns from one block's receipts. Each gives a floor on the
// rate. The third best is taken, so that no one odd receipt decides.
func (r *Relay) measureUplink(b *block) {
	sends := b.sends
	b.sends = nil
	var floors []float32
	var offered float32
	for i, s := range sends {
		if i+1 >= shortestRun {
			offered = max(offered, float32(shortestRun*b.chunkBytes)/float32(s.at-sends[i+1-shortestRun].at+timingNoise))
		}
		if chunks := provenRate(sends[:i+1]); chunks > 0 {
			floors = append(floors, chunks*float32(b.chunkBytes))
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
	case len(sends) >= leastToFall && offered > floor*1.3 && b.chunkBytes >= coding.MaxChunkBytes/4:
		// The link was pressed and did not keep up, so the floor is near the truth.
		u.rate = max(minUplink, u.rate*float32(math.Pow(float64(floor/u.rate), uplinkFall)))
	}
}

// provenRate is the chunks a millisecond that the last of sends shows to have
// left. The uplink is one queue, so what was handed over earlier had left too,
// even if a peer's downlink then held it for a while. What came much later than
// that was still waiting in the transport, or was dropped, and does not count.
func provenRate(sends []send) (rate float32) {
	left, count := sends[len(sends)-1].left, 0
	if left == 0 {
		return 0
	}
	for _, s := range slices.Backward(sends[max(0, len(sends)-longestRun):]) {
		if s.left == 0 || s.left > left+downlinkExcuse {
			continue
		}
		if count++; count >= shortestRun {
			rate = max(rate, float32(count)/float32(left-s.at+timingNoise))
		}
	}
	return rate
}
