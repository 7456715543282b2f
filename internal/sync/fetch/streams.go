package fetch

import (
	"time"

	"github.com/tessel-network/tessel/chain"
)

// This file has what a node does differently because its blocks come over TCP, mostly once it is lean.
//
// A stream's pace goes with its round trip and its losses, and not with either link. At 1.5% loss it
// carries 10 Mbit/s over 10 ms, and 1 over 130. So the node needs near feeders for a large block, and
// many at once for a heavy chain. But each stream adds acknowledgements, so where its own uplink is
// full, more of them only bring less. The time until an answer begins tells the two cases apart.

const (
	// A block of slowOnAStream bytes takes a far stream 2 s.
	slowOnAStream = chain.MaxPayloadBytes / 4
	// While its streams bring too little, a node may have slowStreams times as much open.
	slowStreams = 4
	// Its own link counts as clear for clearMemory after an answer has begun without queueing.
	clearMemory = 2 * time.Second
	// A slow feeder leaves a block to quicker ones for up to maxLeftToQuicker.
	maxLeftToQuicker = 2 * time.Second
)

// onlyAwaitsOldBlocks reports that a node is late although it has most of the blocks above its head, as after a
// start. The relay works then, and where blocks are large the node bears with that for relayedBacklogTime.
func (r *round) onlyAwaitsOldBlocks() bool {
	patient := r.lean.lateness < relayedBacklogTime && r.scheduler.forecast.largestInSpan() >= slowOnAStream
	return patient && r.status.Head.Height+2*uint64(r.countMissing()) <= r.status.Target.Height
}

// noteBegun looks at a request whose answer may have begun.
func (f *Fetcher) noteBegun(q *request, now time.Time) {
	if q.lean.alone && q.flows(now) && now.Sub(q.sentAt) < q.supplier.peer.RTT+answerTime {
		f.feeders.clearAt = now
	}
}

// linkIsClear reports that slow answers are not the fault of the node's own link.
func (f *Fetcher) linkIsClear(now time.Time) bool { return now.Sub(f.feeders.clearAt) < clearMemory }

// streamsFallShort reports that the node needs more than some open bytes to keep up with the chain.
// It cannot tell while the chunks that were under way when it left the relay still take the link.
func (r *round) streamsFallShort(open int) bool {
	short := r.inflow.rate(r.now) < r.leanDownlink() && r.now.Sub(r.lean.changedAt) > budgetTime
	return short && r.hasOnlyTCP() && r.linkIsClear(r.now) && float64(open) < slowStreams*r.leanDownlink()
}

// quickestBut is the least time that another feeder should need for some bytes, after those that it owes.
// One that has stopped inviting is busy.
func (f *Fetcher) quickestBut(s *supplier, bytes int, now time.Time) time.Duration {
	least := silence
	for _, other := range f.feeders.list {
		if other != s && other.proven() && now.Sub(other.suppliedAt) < inUseTime && now.Sub(other.feeder.invitedAt) < inviteNewsGap {
			least = min(least, other.expected(bytes))
		}
	}
	return least
}

// leftToQuicker reports that a block waits for another feeder, for half of the time that this would save.
// A feeder that was quick and then offers nothing so costs less than a slow one does.
func (r *round) leftToQuicker(s *supplier, w wanted) bool {
	if !s.peer.TCP || !s.proven() || w.age >= maxLeftToQuicker {
		return false
	}
	bytes := needBytes(w.Need)
	return 2*w.age < s.expected(bytes)-r.quickestBut(s, bytes, r.now)
}

// isOutrun reports that another feeder should bring the whole of an answer in under half of the time that its rest will take.
func (f *Fetcher) isOutrun(q *request, now time.Time) bool {
	s := q.supplier
	if !s.peer.TCP || now.Sub(q.sentAt) <= hedgeAfter || !f.linkIsClear(now) {
		return false
	}
	return s.remaining(q, now) > 2*f.quickestBut(s, q.bytes, now)+hedgeAfter
}

// takesOldestFirst reports that the node has only TCP, and that most of some feeders are not lean.
// They have every block by the relay, so the newest only seems rare, and they want none from this node.
func (r *round) takesOldestFirst(feeders []*supplier) bool {
	lean := 0
	for _, s := range feeders {
		if s.lean {
			lean++
		}
	}
	return r.hasOnlyTCP() && 2*lean <= len(feeders)
}
