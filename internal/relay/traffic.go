package relay

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
)

// fullBlockStripeBytes is about what one stripe of a full block takes on a link.
const fullBlockStripeBytes = chain.MaxPayloadBytes / segment.Needed * (1 + 2*packetOverhead)

// emptyChunkBytes is what a chunk takes on a link beside its data: its manifest, its
// proof and the headers of one packet.
const emptyChunkBytes = segment.ChunkOverheadBytes + packetHeaderBytes

// traffic describes the stream by what one stripe of it asks of a link. Block sizes
// and intervals enter the policy nowhere else.
type traffic struct {
	// burstBytes is the most that has lately been published on a stripe at one time.
	burstBytes float64

	bursts []burst // of the longest span, oldest first
	// spanBytes is the stream's arrival curve: the most that has lately been published on a stripe in each of spans.
	spanBytes [len(spans)]float64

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

	small meter // of a stripe's chunks of small segments

	// saved is the share of recent blocks' bytes that compression has taken off.
	saved float64
}

// burst is what was published on a stripe at one time.
type burst struct {
	timeMs uint64
	bytes  float64
}

// spans are in seconds. The longest holds a run of large blocks.
var spans = [...]float64{0.125, 0.25, 0.5, 1, 2, 4, 8, 16}

// add notes a segment when its manifest is first seen.
func (t *traffic) add(m *segment.Manifest, downlink float64) {
	bytes := wireBytes(m)
	passedMs := m.TimeMs - min(t.queuedAtMs, m.TimeMs)
	left := max(t.queueBytes-float64(passedMs)/1000*downlink/slotCount, 0)
	t.queueBytes, t.queuedAtMs = min(left+bytes, maxQueueBlocks*fullBlockStripeBytes), m.TimeMs
	t.peakBytes = max(t.peakBytes, t.queueBytes)

	t.periodBytes[0] += bytes
	t.addToBurst(m.TimeMs, bytes)
}

// addToBurst goes by the times of signing, so the stream looks the same however late it comes.
func (t *traffic) addToBurst(timeMs uint64, bytes float64) {
	apart := func(b burst) float64 { return float64(max(timeMs, b.timeMs)-min(timeMs, b.timeMs)) / 1000 }
	t.bursts = slices.DeleteFunc(t.bursts, func(b burst) bool { return apart(b) > spans[len(spans)-1] })
	i := slices.IndexFunc(t.bursts, func(b burst) bool { return apart(b) <= burstMs/1000.0 })
	if i < 0 {
		i, _ = slices.BinarySearchFunc(t.bursts, timeMs, func(b burst, ms uint64) int { return cmp.Compare(b.timeMs, ms) })
		t.bursts = slices.Insert(t.bursts, i, burst{timeMs: timeMs})
	}
	// A longer burst is a backlog, which no choice of routes can shorten.
	t.bursts[i].bytes = min(t.bursts[i].bytes+bytes, fullBlockStripeBytes)
	t.burstBytes = max(t.burstBytes, t.bursts[i].bytes)

	sum := 0.0
	for j, span := range spans {
		for ; i >= 0 && apart(t.bursts[i]) <= span; i-- {
			sum += t.bursts[i].bytes
		}
		t.spanBytes[j] = max(t.spanBytes[j], sum)
	}
}

// wait is the longest queue that the recent stream would have made, with some stripes on a link.
// That covers bursts, runs and overload without telling them apart.
func (t *traffic) wait(stripes int, bytesPerSecond float64) time.Duration {
	longest := t.burstTime(stripes, bytesPerSecond)
	for i, span := range spans {
		longest = max(longest, seconds(float64(stripes)*t.spanBytes[i]/(maxUtilisation*bytesPerSecond)-span))
	}
	return longest
}

// stripesWithin is the inverse of wait.
func (t *traffic) stripesWithin(wait time.Duration, bytesPerSecond float64) float64 {
	most := bytesPerSecond * wait.Seconds() / max(t.burstBytes, 1)
	for i, span := range spans {
		most = min(most, maxUtilisation*bytesPerSecond*(wait.Seconds()+span)/max(t.spanBytes[i], 1))
	}
	return most
}

// wireBytes is about what one chunk takes on a link.
func wireBytes(m *segment.Manifest) float64 {
	bytes := float64(m.ChunkBytes())
	return bytes + max(bytes*packetOverhead, packetHeaderBytes)
}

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
	for i := range t.spanBytes {
		t.spanBytes[i] *= fade
	}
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

// peakRate is the most bytes a second that a stripe has lately had, over four seconds.
func (t *traffic) peakRate() float64 {
	i := slices.Index(spans[:], 4)
	return t.spanBytes[i] / spans[i]
}

// chunkBytes is about what one chunk of the largest recent segments takes on a link.
func (t *traffic) chunkBytes() float64 {
	return min(max(t.burstBytes, 1), segment.CutBytes/segment.Needed)
}

// segmentsPerRoundTrip is the most segments that have lately been published in a long round trip.
func (t *traffic) segmentsPerRoundTrip() int { return int(t.spanBytes[1] / t.chunkBytes()) }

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
	return slotCount * (fetched/segment.Needed + float64(segment.RunOf(h).Count)*emptyChunkBytes), fetched
}

// meter is a rate, as a mean that forgets in some time.
type meter struct {
	bytes     float64
	since, at time.Time
}

func (m *meter) add(now time.Time, bytes float64, memory time.Duration) {
	m.bytes = m.bytes*math.Exp(-now.Sub(m.at).Seconds()/memory.Seconds()) + bytes
	m.since, m.at = cmp.Or(m.since, now), now
}

func (m *meter) rate(now time.Time, memory time.Duration) float64 {
	m.add(now, 0, memory)
	return m.bytes / max(memory.Seconds()*-math.Expm1(-now.Sub(m.since).Seconds()/memory.Seconds()), 1)
}
