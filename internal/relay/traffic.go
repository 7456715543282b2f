package relay

import (
	"math"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
)

// fullBlockStripeBytes is about what one stripe of a full block takes on a link.
const fullBlockStripeBytes = chain.MaxPayloadBytes / segment.Needed * (1 + 2*packetOverhead)

// traffic describes the stream by what one stripe of it asks of a link. Block sizes
// and intervals enter the policy nowhere else.
type traffic struct {
	// burstBytes is the most that has lately been published on a stripe at one time.
	burstBytes float64

	runBytes   float64 // of the burst that began at runStartMs
	runStartMs uint64

	periodBytes [3]float64 // of the current period, and the two before it
	periodAge   time.Duration
}

// add notes a segment when its manifest is first seen.
func (t *traffic) add(m *segment.Manifest) {
	bytes := wireBytes(m)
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
}

// rate is a stripe's bytes a second. It is the lower of two periods, so that one
// reorg is not taken for a faster chain.
func (t *traffic) rate() float64 {
	return min(t.periodBytes[1], t.periodBytes[2]) / ratePeriod.Seconds()
}

// chunkBytes is about what one chunk of the largest recent segments takes on a link.
func (t *traffic) chunkBytes() float64 { return min(t.burstBytes, segment.CutBytes/segment.Needed) }

// burstTime is how long a link takes for one burst on some stripes.
func (t *traffic) burstTime(stripes int, bytesPerSecond float64) time.Duration {
	return seconds(float64(stripes) * t.burstBytes / bytesPerSecond)
}
