package monitor

import (
	"math"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

const (
	// A rate forgets with a time constant of this share of the catch-up so far, and
	// of at least leastMemory seconds. So it is quick at first, and steady later.
	memoryShare = 0.25
	leastMemory = 10
	// leastEvidence is how many seconds of work make a rate more than a wild guess.
	leastEvidence = 3
	// After stalledAfter without any progress, no time can honestly be named.
	stalledAfter = 20 * time.Second
	// losingAfter is how long a node must have been catching up before it is said to
	// be slower than the chain.
	losingAfter = time.Minute
	// Within nearBlocks of the tip, a download is only waiting for new blocks.
	nearBlocks = 3
	// If the target gains more blocks than this in a second, the node has only just learned
	// of them. They do not count towards the chain's rate.
	fastestTip = 32
)

// rate is an exponentially weighted mean of an amount a second.
type rate struct{ amount, seconds float64 }

// add counts an amount done in some seconds, and forgets in proportion to those.
func (r *rate) add(amount, seconds, memory float64) {
	keep := math.Exp(-seconds / memory)
	r.amount = keep*r.amount + amount
	r.seconds = keep*r.seconds + seconds
}

// perSecond is zero if it is not known yet.
func (r rate) perSecond() float64 {
	if r.seconds < leastEvidence {
		return 0
	}
	return r.amount / r.seconds
}

// estimate says roughly how long a catch-up has left: what remains of each stage,
// divided by how fast that has lately been gaining on the tip. It knows nothing of how
// the stages plan their work, so it does not foresee that replay slows as the state grows.
type estimate struct {
	last             Sample
	started, movedAt time.Time
	// unordered is the payload that is saved beyond a gap. Pruned peers supply the newest
	// blocks long before an archive has got to them.
	unordered float64

	tip, headers, saved, applied rate // in blocks
	link                         rate // in bytes, while there was something to fetch and room for it
	state                        rate // in bytes, while it was at work
	snapshot                     rate // in shares of the whole
}

func (e *estimate) observe(s Sample) {
	if e.started.IsZero() {
		e.last, e.started, e.movedAt = s, s.At, s.At
		return
	}
	now, before := s.Chain, e.last.Chain
	seconds, working := s.At.Sub(e.last.At).Seconds(), (applying(s) - applying(e.last)).Seconds()
	memory := max(leastMemory, memoryShare*s.At.Sub(e.started).Seconds())
	e.last = s

	if signed := gain(now.Target.Height, before.Target.Height); signed <= fastestTip*seconds {
		e.tip.add(signed, seconds, memory)
	}
	headers, received := gain(linked(now), linked(before)), gain(now.Counters.PayloadBytesSaved, before.Counters.PayloadBytesSaved)
	if before.HeadersMissing > 0 {
		e.headers.add(headers, seconds, memory)
	}
	if received > 0 || working > 0 || now.HeadersMissing < before.HeadersMissing || now.SnapshotShare > before.SnapshotShare {
		e.movedAt = s.At
	}
	if now.Snapshot || before.Snapshot { // the bytes of the chain count from another start afterwards
		if before.SnapshotShare > 0 {
			e.snapshot.add(max(now.SnapshotShare-before.SnapshotShare, 0), seconds, memory)
		}
		return
	}
	inOrder := gain(savedBytes(now), savedBytes(before))
	e.unordered = min(max(e.unordered+received-inOrder, 0), gain(now.Bytes.Target, savedBytes(now)))
	if before.HeadersMissing > nearBlocks && inOrder == 0 {
		return // blocks come only after their headers
	}
	e.saved.add(gain(savedHeight(now), savedHeight(before)), seconds, memory)
	e.applied.add(gain(replayed(now), replayed(before)), seconds, memory)
	e.state.add(gain(now.Bytes.Replayed, before.Bytes.Replayed), max(working, 0), memory)
	if downloading(before) && !now.FarAhead {
		e.link.add(received, seconds, memory)
	}
}

func (e *estimate) stalled() bool { return e.last.At.Sub(e.movedAt) > stalledAfter }

// timeLeft is in seconds. Zero is unknown.
type timeLeft struct{ headers, download, all float64 }

func (e *estimate) left() (t timeLeft) {
	c := e.last.Chain
	if e.started.IsZero() || e.stalled() {
		return t
	}
	t.headers = timeFor(float64(c.HeadersMissing), e.headers.perSecond()-e.tip.perSecond())
	if c.Snapshot {
		t.download = timeFor(1-c.SnapshotShare, e.snapshot.perSecond())
		t.all = t.download
		return t
	}
	if e.losing() != nil {
		return t
	}
	t.download = timeFor(gain(c.Bytes.Target, savedBytes(c))-e.unordered, e.link.perSecond()-e.tipBytes())
	t.all = max(t.download, timeFor(gain(c.Bytes.Target, c.Bytes.Replayed), e.state.perSecond()-e.tipBytes()))
	return t
}

func timeFor(amount, perSecond float64) float64 {
	if perSecond <= 0 {
		return 0
	}
	return amount / perSecond
}

// tipBytes is how fast the chain grows, if new blocks are like those that are still to be applied.
func (e *estimate) tipBytes() float64 {
	c := e.last.Chain
	return e.tip.perSecond() * gain(c.Bytes.Target, c.Bytes.Replayed) / max(gain(c.Target.Height, replayed(c)), 1)
}

// slowness names a stage that is no faster than the chain. Its rates are in bytes a second.
type slowness struct {
	applying   bool // or else downloading
	stage, tip float64
}

// losing says why the node has for a while not been gaining on the tip, or returns nil.
func (e *estimate) losing() *slowness {
	c := e.last.Chain
	if c.Snapshot || e.last.At.Sub(e.started) < losingAfter {
		return nil
	}
	tip := e.tipBytes()
	slow := func(r rate) bool { return r.seconds >= leastMemory && r.amount > 0 && r.perSecond() <= tip }
	switch {
	case downloading(c) && slow(e.link):
		return &slowness{stage: e.link.perSecond(), tip: tip}
	case slow(e.state):
		return &slowness{applying: true, stage: e.state.perSecond(), tip: tip}
	}
	return nil
}

// downloading reports whether there are blocks to fetch, and room for them.
func downloading(c stages.Status) bool {
	return !c.FarAhead && minus(c.Target.Height, savedHeight(c)) > nearBlocks
}

// applying is the time that the state has spent on blocks.
func applying(s Sample) time.Duration {
	if s.Chain.ApplyingSince.IsZero() {
		return s.Chain.Applying
	}
	return s.Chain.Applying + max(s.At.Sub(s.Chain.ApplyingSince), 0)
}

// linked is how many of the headers up to the target are held.
func linked(c stages.Status) uint64 { return minus(c.Target.Height, c.HeadersMissing) }

func savedHeight(c stages.Status) uint64 { return min(c.Saved.Bodies, c.Saved.Diffs) }

func savedBytes(c stages.Status) uint64 { return min(c.Bytes.Bodies, c.Bytes.Diffs) }

func gain(now, before uint64) float64 { return float64(minus(now, before)) }
