package relay

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/internal/machine"
)

// Where the downlink is the bottleneck, a block's chunks are all at the door long
// before they are through it, and their order is free. The code is systematic, so
// some stripes are the diff itself. A thin node subscribes to those, and asks for
// enough of the others to be held back that the diff is through first. The state
// root is then checked while the body is still on the wire.
//
// The price is that the held chunks cannot stand in for late ones until they are
// due. A node that runs short has them at once.

// order is what a node has learnt about whether that is worth doing.
type order struct {
	perChunk recent // a full chunk's time on the downlink, at best
	diffs recent // how many stripes hold the diff
	thin     bool   // chunks queue for long enough
}

func (o *order) learn(b *block, first bool) {
	if len(b.inflow) > downlinkRun {
		o.perChunk.add(b.quickestChunk()/b.share(), first)
	}
	o.diffs.add(millis(coding.DiffChunks(b.header).Len()), first)
}

// diff is the stripes that the node wants first, if it wants any.
func (o *order) diff() coding.Set {
	return coding.First(int(slices.Max(o.diffs[:])))
}

// share is the part of a full block that b is.
func (b *block) share() millis { return min(1, millis(b.chunkBytes)/coding.MaxChunkBytes) }

// arrange decides which of the chosen stripes are held back, and how long. It
// reports, by slot, the parents that must be told.
func (p *planner) arrange() (changed []bool) {
	size := max(1, int(p.timing.chunkBytes))
	held, until := p.toHold(p.timetable(&p.chosen, size, false), size)
	changed = make([]bool, len(p.links))
	for l := range p.neighbours {
		var want hold
		for stripe := range held.All() {
			if p.chosen[stripe] == l {
				want.stripes.Add(stripe)
			}
		}
		if n := millis(want.stripes.Len()); n > 0 {
			// Its chunks should be at the door by then, and not merely setting out.
			wait := until - l.parent.offset.median() - (n-1+firstChunkShare)*l.perChunk(size)*crowdingToll
			want.wait = min(max(0, wait*coding.MaxChunkBytes/millis(size)), maxHold)
		}
		if old := l.parent.hold; want.stripes != old.stripes || max(want.wait-old.wait, old.wait-want.wait) > holdTolerance {
			l.parent.hold, changed[l.slot] = want, true
		}
	}
	return changed
}

// toHold picks the stripes that should not be at the door before a time.
func (p *planner) toHold(supplies []supply, size int) (held coding.Set, until millis) {
	o := &p.timing.order
	each := o.perChunk.median() * millis(size) / coding.MaxChunkBytes
	if len(supplies) < wantedStripes || each == 0 {
		return held, 0
	}
	var done millis
	for i, s := range supplies[:coding.Needed] {
		done = max(done, s.expected+millis(coding.Needed-i)*each)
	}
	done = min(done, p.timing.done.median())
	idle := done - supplies[coding.Needed-1].expected
	o.thin = idle > thinIdle || o.thin && idle > thinIdle/2
	diff := o.diff()
	lead := min(int(diffLead*millis(size)/coding.MaxChunkBytes/each+1), coding.Needed-diff.Len())
	if !o.thin || lead == 0 {
		return held, 0
	}
	for _, s := range slices.Backward(supplies) {
		if diff.Has(s.stripe) {
			diff.Remove(s.stripe)
		} else if held.Len() < len(supplies)-coding.Needed+lead {
			held.Add(s.stripe)
		}
	}
	if !diff.Empty() {
		return coding.Set{}, 0
	}
	return held, done - millis(lead)*each - holdMargin
}

// hold is a subscriber's wish to have some stripes late.
type hold struct {
	stripes coding.Set
	wait    millis // from the parent's seeing the header of a full block
}

// holdBack keeps some of a child's stripes from being pushed for a while.
func (r *Relay) holdBack(x *exchange) {
	h, b := x.link.child.hold, x.block
	if x.held = x.push.And(h.stripes); x.held.Empty() || b.crowded || b.own {
		x.held = coding.Set{}
		return
	}
	r.env.After((h.wait * b.share()).duration(), func() { r.release(x) })
}

func (r *Relay) release(x *exchange) {
	held := x.held
	x.held = coding.Set{}
	for i := range held.And(x.block.have).All() {
		r.enqueue(x, i)
	}
	r.drain()
}

// offerDiff gives the ledger a diff that is here well before its block.
func (r *Relay) offerDiff(b *block) {
	if b.diffOffered || b.have.Len() > coding.Needed-leastLead || !coding.DiffChunks(b.header).Without(b.have).Empty() {
		return
	}
	b.diffOffered = true
	chunks := b.chunks
	var diff *chain.Diff
	job := machine.Job{Queue: machine.Compute, Cost: machine.Cost{CodedBytes: int(b.header.DiffLen) / 2}}
	job.Run = func() { diff = r.config.Codec.Diff(b.header, &chunks) }
	r.env.Do(job, func() {
		if diff != nil {
			r.counters.EarlyDiffs++
			r.ledger.Foresee(b.header, diff)
		}
	})
}
