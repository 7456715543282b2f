package fetch

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/wire"
)

const (
	// chokeTime is longer than the relay is waited for. For half of it a request must have been open.
	chokeTime = relayedBacklogTime + backlogTime
	// chokeSilence outlasts the pauses of a connection that has overfilled a thin link.
	chokeSilence = 30 * time.Second
	// maxChoke holds the largest answer at the slowest pace that a sender bears with.
	maxChoke = 20 * time.Minute
	// A node that it has helped stays away for firstStay, and stayGrowth times as long each time.
	firstStay  = 16 * time.Minute
	stayGrowth = 8
	maxStay    = 2 * time.Hour
	// widthTime evens out the bursts in which a stream delivers after a loss.
	widthTime = 10 * time.Second
)

// choke notices that the relay's chunks may leave no room for what the node needs next.
//
// On a link that is no wider than the stream, no answer becomes whole while the node follows, and the
// transport may never learn how thin it is. So this rule uses no estimate. A node leaves the relay if its
// head has stood still for chokeTime, while chunks came and an answer did not. It waits for that answer
// as long as its peer keeps sending. If the head then moves, it stays away for firstStay, and longer
// each time, unless what it has received shows that the stream fits.
//
// Peers that drip can so keep a node out of the relay, but only if no other supplies its next block
// in time. It fetches all blocks meanwhile.
type choke struct {
	head    chain.Ref
	behind  bool          // its target was higher
	movedAt time.Time     // when it came to be so, or the node left or gave up
	rest    time.Duration // added to chokeTime, since leaving has not moved this head

	waiting bool      // it has left, and the head has not moved yet
	heardAt time.Time // when a peer that owes the next step last sent any data
	stay    time.Duration
	until   time.Time // the end of that stay

	sampledAt time.Time
	pushed    bool    // chunks came in the last sample
	width     float64 // the most bytes a second in any sample since it left
}

// bars reports that the node must keep out of the relay.
func (c *choke) bars(now time.Time) bool { return c.waiting || now.Before(c.until) }

func (c *choke) endStay() { c.stay, c.until = 0, time.Time{} }

func (r *round) reviewChoke() {
	c, head := &r.choke, r.status.Head.Ref()
	r.sampleArrivals()
	behind := r.status.Target.Height > head.Height && !r.chain.Busy()
	if head != c.head || !behind || !c.behind {
		if c.waiting {
			c.stay = min(max(stayGrowth*c.stay, firstStay), maxStay)
			c.until = r.now.Add(c.stay)
		}
		c.head, c.behind, c.movedAt, c.rest, c.waiting = head, behind, r.now, 0, false
	}
	if c.stay > 0 && c.width > 0 && r.scheduler.forecast.on(c.width).share <= fullShare {
		c.endStay()
	}
	waited := r.now.Sub(c.movedAt)
	if !c.waiting && waited <= chokeTime+c.rest {
		return
	}
	owed := r.listenForNext()
	switch {
	case !c.bars(r.now) && c.pushed && owed > chokeTime/2:
		c.waiting, c.movedAt, c.heardAt, c.width = true, r.now, r.now, 0
	// Defence: a block that is withheld or dripped keeps a node out of the relay ever more seldom.
	case c.waiting && (r.now.Sub(c.heardAt) > chokeSilence || waited > maxChoke):
		c.waiting, c.movedAt, c.rest = false, r.now, min(2*c.rest+chokeTime, maxHoldOff)
	}
}

// sampleArrivals measures all the data that comes, whether or not it is of use. The link is at least so wide.
func (r *round) sampleArrivals() {
	c := &r.choke
	took := r.now.Sub(c.sampledAt)
	if took < widthTime {
		return
	}
	var pushed, answered int64
	for _, s := range r.suppliers {
		before := s.sampled
		s.sampled = r.arrivalsFrom(s)
		pushed += s.sampled.pushed - before.pushed
		answered += s.sampled.answered - before.answered
	}
	c.sampledAt, c.pushed = r.now, pushed > 0
	c.width = max(c.width, float64(pushed+answered)/took.Seconds())
}

// arrivals counts a peer's bytes.
type arrivals struct{ pushed, answered int64 }

func (r *round) arrivalsFrom(s *supplier) arrivals {
	return arrivals{r.env.Arrived(s.peer, wire.Live), r.env.Arrived(s.peer, wire.Bulk)}
}

// listenForNext returns how long the head's next step has been asked for. Chunks are a sign of life
// too, since an answer waits behind those that its peer had sent before the node left.
func (r *round) listenForNext() (owed time.Duration) {
	next := r.firstMissing()
	for _, q := range r.requests {
		if q.answered || q.cancelled || (len(q.needs) > 0 && !q.asksFor(next)) {
			continue
		}
		owed = max(owed, r.now.Sub(q.sentAt))
		if r.arrivalsFrom(q.supplier) != q.supplier.sampled {
			r.choke.heardAt = r.now
		}
	}
	return owed
}

func (r *request) asksFor(h *chain.Header) bool {
	return h != nil && slices.ContainsFunc(r.needs, func(need stages.Need) bool { return need.Header.Hash() == h.Hash() })
}
