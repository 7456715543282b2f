package relay

import (
	"math"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
)

// fullBlockStripeBytes is about what one stripe of a full block takes on a link.
const fullBlockStripeBytes = chain.MaxPayloadBytes / segment.Needed * (1 + 2*packetOverhead)

// emptyChunkBytes is what a chunk takes on a link beside its data: its manifest, its
// proof and the headers of one packet.
const emptyChunkBytes = segment.ChunkOverheadBytes + 64

// traffic describes the stream by what one stripe of it asks of a link. Block sizes
// and intervals enter the policy nowhere else.
type traffic struct {
	// burstBytes is the most that has lately been published on a stripe at one time.
	burstBytes float64

	runBytes   float64 // of the burst that began at runStartMs
	runStartMs uint64

	// queueBytes is what would wait for this node's downlink as of queuedAtMs, if every
	// segment came the moment that it was signed. peakBytes is the most that lately has.
	queueBytes, peakBytes float64
	queuedAtMs            uint64

	periods     int        // that have ended
	periodBytes [3]float64 // of the current period, and the two before it
	periodAge   time.Duration

	// blockBytes is the mean that a block takes on a stripe, over the last so many blocks.
	blockBytes float64
	blocks     int

	// saved is the share of recent blocks' bytes that compression has taken off.
	saved float64
}

// add notes a segment when its manifest is first seen.
func (t *traffic) add(m *segment.Manifest, downlink float64) {
	bytes := wireBytes(m)
	passedMs := m.TimeMs - min(t.queuedAtMs, m.TimeMs)
	left := max(t.queueBytes-float64(passedMs)/1000*downlink/slotCount, 0)
	t.queueBytes, t.queuedAtMs = min(left+bytes, maxQueueBlocks*fullBlockStripeBytes), m.TimeMs
	t.peakBytes = max(t.peakBytes, t.queueBytes)

	if max(m.TimeMs, t.runStartMs)-min(m.TimeMs, t.runStartMs) > burstMs {
		t.runBytes, t.runStartMs = 0, m.TimeMs
	}
	t.runBytes += bytes
	t.periodBytes[0] += bytes
	// A longer burst is a backlog, which no choice of routes can shorten.
	t.burstBytes = max(t.burstBytes, min(t.runBytes, fullBlockStripeBytes))
}

// wireBytes is about what one chunk takes on a link.
func wireBytes(m *segment.Manifest) float64 { return float64(m.ChunkBytes()) * (1 + packetOverhead) }

// tick is called only while the node follows the stream, and so sees it.
func (t *traffic) tick() {
	t.periodAge += tickEvery
	if t.periodAge < ratePeriod {
		return
	}
	t.periodAge = 0
	t.periodBytes = [3]float64{0, t.periodBytes[0], t.periodBytes[1]}
	fade := math.Exp2(-ratePeriod.Seconds() / burstHalfLife.Seconds())
	t.burstBytes *= fade
	t.peakBytes *= fade
	t.periods++
}

// rate is a stripe's bytes a second. It is the lower of two periods, so that one
// reorg is not taken for a faster chain. Until two have ended, it is the mean so far.
func (t *traffic) rate() float64 {
	if t.periods < 2 {
		seen := max(time.Duration(t.periods)*ratePeriod+t.periodAge, ratePeriod/3)
		return (t.periodBytes[0] + t.periodBytes[1]) / seen.Seconds()
	}
	return min(t.periodBytes[1], t.periodBytes[2]) / ratePeriod.Seconds()
}

// chunkBytes is about what one chunk of the largest recent segments takes on a link.
func (t *traffic) chunkBytes() float64 { return min(t.burstBytes, segment.CutBytes/segment.Needed) }

// queueTime is the longest that the stream has lately needed to cross a downlink. Unlike
// a burst, that includes a clump of blocks that come faster than the link carries them.
func (t *traffic) queueTime(downlink float64) time.Duration {
	return seconds(slotCount * t.peakBytes / downlink)
}

// burstTime is how long a link takes for one burst on some stripes.
func (t *traffic) burstTime(stripes int, bytesPerSecond float64) time.Duration {
	return seconds(float64(stripes) * t.burstBytes / bytesPerSecond)
}

// assembled notes how large a block was, and how well its segments were compressed.
func (t *traffic) assembled(h *chain.Header, segments []*segment.Segment) {
	saved, bytes := 0, 0.0
	for _, s := range segments {
		saved += s.Len() - s.Bytes()
		bytes += wireBytes(s.Manifest)
	}
	t.blocks = min(t.blocks+1, blockMemory)
	t.blockBytes += (bytes - t.blockBytes) / float64(t.blocks)
	// Each block moves the mean by its part of a full block.
	t.saved += (float64(saved) - t.saved*float64(h.PayloadBytes())) / chain.MaxPayloadBytes
	t.saved = min(max(t.saved, 0), 1)
}

// cost is about what a block takes on a downlink as chunks, and as one answer.
func (t *traffic) cost(h *chain.Header) (pushed, fetched float64) {
	fetched = float64(h.PayloadBytes()) * (1 - t.saved) * (1 + packetOverhead)
	return slotCount * (fetched/segment.Needed + float64(h.Segments)*emptyChunkBytes), fetched
}
