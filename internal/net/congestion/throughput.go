package congestion

import "time"

const (
	// A span is longer than the bunches in which a stream delivers and reports come.
	throughputSpan = 150 * time.Millisecond
	// The link counts as full after fullSpans in a row, which outlast a stream's slow
	// start. Each must have brought minSpanBytes, or idle peers could fake it.
	fullSpans    = 3
	minSpanBytes = 2 * PacketBytes
	// On a link of 16 kbit/s a packet takes most of standingQueue.
	standingQueue = time.Second
	// The best span is remembered for one to two periods, which hold a block.
	peakPeriod = 2 * time.Second
)

// Evidence is what a delay says of a link. The strongest in a span decides.
type Evidence uint8

const (
	Unknown  Evidence = iota
	Standing          // there is a queue of seconds, which outlasts the pauses between the packets of a very thin link
	Delayed           // there is a queue, here or elsewhere
	Clear             // there is none here
)

// EvidenceOf judges a delay. History keeps only a short queue, so for that any at all counts.
func EvidenceOf(queue time.Duration, history bool) Evidence {
	if queue >= standingQueue {
		return Standing
	}
	if queue >= fullQueue || (history && queue >= queueNoise/2) {
		return Delayed
	}
	return Clear
}

// Throughput measures a link that no peer can vote on, because all traffic goes
// through streams or is history. When everything has been delayed for a while, the
// link's rate is taken to be the most that it has lately carried. The zero value is ready.
type Throughput struct {
	start, last time.Duration // of this span
	bytes       int
	evidence    Evidence
	full        int // spans in a row

	// A bunch that comes just after a span has ended makes the next look far too fast, so a peak is of two spans.
	earlierStart time.Duration
	earlierBytes int

	peaks       [2]float64 // of this period and the last
	periodStart time.Duration
}

// Full reports whether everything that came lately had been delayed.
func (t *Throughput) Full(now time.Duration) bool {
	return t.full > 0 && now-t.last < throughputSpan
}

// Add takes in bytes that have crossed the link, and passes what they show to its Bottleneck.
func (t *Throughput) Add(b *Bottleneck, now time.Duration, bytes int, e Evidence) {
	if gap := now - t.last; gap < 0 || gap > 2*standingQueue || (gap > 2*throughputSpan && e != Standing) {
		t.start, t.last, t.bytes, t.evidence, t.full = now, now, 0, Unknown, 0
		t.earlierStart, t.earlierBytes = now, 0
		return
	}
	t.last = now
	t.bytes += bytes
	t.evidence = max(t.evidence, e)
	if now-t.start < throughputSpan || (t.evidence == Standing && t.bytes < minSpanBytes) {
		return
	}
	if age := now - t.periodStart; age < 0 || age >= peakPeriod {
		t.peaks, t.periodStart = [2]float64{0, t.peaks[0]}, now
	}
	rate := float64(t.bytes) / (now - t.start).Seconds()
	t.peaks[0] = max(t.peaks[0], float64(t.bytes+t.earlierBytes)/(now-t.earlierStart).Seconds())
	t.full++
	if t.evidence == Unknown || t.evidence == Clear || t.bytes < minSpanBytes {
		t.full = 0
	}
	if t.full >= fullSpans {
		b.settle(max(t.peaks[0], t.peaks[1]))
	} else {
		b.Raise(rate)
	}
	t.earlierStart, t.earlierBytes = t.start, t.bytes
	t.start, t.bytes, t.evidence = now, 0, Unknown
}
