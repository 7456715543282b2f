package serve

import (
	"maps"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/wire"
)

// This file is for a publisher whose uplink is too thin for the relay. It has the only copy of its newest blocks, and room
// for little more than one. So it sends one answer at a time, the oldest block first, and leaves each to its peer to pass on.

const (
	// A block is held back from other askers after each of its first heldCopies, for passOnTime after that has left.
	// Later copies have no precedence either. So peers that swallow blocks delay each by three times that.
	heldCopies = 3
	passOnTime = 15 * time.Second
	// A copy crawls if it has not left crawlTime after it was overdue.
	crawlTime = time.Second
	// Answers fill the uplink if they take fillingShare of it over outflowPeriod, in which a flow gets up to speed.
	fillingShare  = 0.5
	outflowPeriod = 500 * time.Millisecond
	// One peer is sent first copies for tenure, and then another. One flow keeps the link fuller
	// than several that each start anew, but a peer that got them all could not pass them on in time.
	tenure = 2 * time.Second
	// A peer with under carrierShare of this node's uplink is sent first copies only if no wider one has taken any for carrierWait.
	carrierShare = 0.5
	carrierWait  = unaskedTime / 2
	// refusalBytes is about what one takes on the link, with the acknowledgement of its request.
	refusalBytes = 300
	// unaskedTime is above the longest rest of a peer that has been refused.
	unaskedTime = 10 * time.Second
	// maxCopied bounds the memory for blocks that have been sent. It is several answers of the smallest blocks.
	maxCopied = 8 * wire.MaxWants
)

// copies is how often a block that the relay did not deal has been sent.
type copies struct {
	count     int
	leftAt    time.Time // when the last should have left
	overdueAt time.Time // and when it should have on a link that others share
	carrier   *client   // that was sent it
}

// HasServed reports that a recent block which the relay did not deal has left for a peer. It also holds once none
// has been asked for in a while, as when the peers have them from the signer's standbys.
func (s *Server) HasServed(block chain.Ref) bool {
	known, now := s.copies[block], s.env.Now()
	return known.count > 1 || (known.count == 1 && now.After(known.leftAt)) || now.Sub(s.carried.until) > unaskedTime
}

// isUndealt reports that the rules of this file hold for a request.
func (s *Server) isUndealt(j *job) bool {
	since := s.config.Undealt()
	return since > 0 && j.wants > 0 && j.lowest >= min(since, s.chain.Finalized().Height+1)
}

func (s *Server) copiesOf(j *job) copies {
	return s.copies[j.request.(*wire.GetPayloads).Wants[0].Block]
}

// isHeld reports that the last copy of a block is left to its peer to pass on. One whose connection has ended may never
// arrive. One whose flow crawls is repeated too, unless the uplink is far behind with first copies, and has no room for that.
func (s *Server) isHeld(j *job, now time.Time) bool {
	k := s.copiesOf(j)
	if k.carrier == nil || k.carrier.gone || now.Sub(k.overdueAt) >= passOnTime {
		return false
	}
	crawls := now.Sub(k.overdueAt) > crawlTime && k.carrier.unsent > 0 && !k.carrier.answeredAt.After(k.overdueAt)
	return !crawls || s.chain.Head().Height+j.lowest >= 2*s.carried.next
}

// refuseUndealt refuses the requests for blocks that another peer has not yet had time to pass on,
// and those that have waited long behind other peers' answers.
func (s *Server) refuseUndealt(now time.Time) {
	for _, c := range s.clients {
		for len(c.queue) > 0 && s.isUndealt(c.queue[0]) {
			j, busy := c.queue[0], c == s.carried.by || c.unsent > 0 || len(c.reading) > 0
			if !s.isHeld(j, now) && !s.hasBetterCarrier(c, j, now) && (busy || now.Sub(j.at) <= fullWait) {
				break
			}
			s.counters.Busy++
			retry := max(busyAfter/4, s.env.Link().UpkeepTime(len(s.clients)*refusalBytes))
			s.env.Send(c.peer, &wire.Refusal{ID: s.dequeue(c, 0).id, Why: wire.Busy, RetryMs: uint32(retry.Milliseconds()), Fresh: s.carried.next})
		}
	}
}

// carriesSlowly reports that a peer, by its word, would need far longer to pass a block on than to get it.
func (s *Server) carriesSlowly(c *client) bool {
	return s.config.UplinkOf(c.peer) < carrierShare*s.env.Link().Up
}

// hasBetterCarrier reports that a request is for a first copy, which a peer with a wider uplink is about to ask for.
func (s *Server) hasBetterCarrier(c *client, j *job, now time.Time) bool {
	k := s.carried
	return k.by != nil && now.Sub(k.until) < carrierWait && s.goesByAge(j) && s.copiesOf(j).count == 0 && s.carriesSlowly(c) && !s.carriesSlowly(k.by)
}

// carried is where the first copies have been going.
type carried struct {
	by    *client
	since time.Time
	next  uint64    // the height after the last
	until time.Time // when that should have left
}

// roomInOverload reports whether an answer of undealt blocks would not slow those that have begun, and the same of old data.
// That has only what undealt blocks leave, so it never holds one up for longer than they share the link.
func (s *Server) roomInOverload(now time.Time) (undealt, old bool) {
	if s.config.Undealt() == 0 {
		return true, true
	}
	link, waiting := s.env.Link(), 0
	undealt, old = !s.outflow.fills(now, link.Up, s.clients), link.BulkBacklog <= fullBacklog
	for _, c := range s.clients {
		undealt = undealt && !slices.ContainsFunc(c.reading, s.isUndealt)
		old = old && !slices.ContainsFunc(c.reading, s.isOld) && (len(c.queue) == 0 || !s.goesByAge(c.queue[0]))
		if !c.carries {
			waiting += c.unsent
		}
	}
	// BulkBacklog does not say whose answers wait.
	sendsOld := float64(waiting) > link.Up*fullBacklog.Seconds()
	return undealt && (sendsOld || link.BulkBacklog <= fullBacklog), undealt && old && (!sendsOld || s.outflow.slow)
}

// isOld reports that a request is for state, or for blocks that are not undealt.
func (s *Server) isOld(j *job) bool {
	return j.request.Kind() != wire.KindGetHeaders && !s.isUndealt(j)
}

// goesByAge reports that a request is for all of a block that is scarce. Of those, only the one for the oldest takes a turn.
func (s *Server) goesByAge(j *job) bool {
	if !s.isUndealt(j) || j.lowest < s.config.Undealt() || s.copiesOf(j).count >= heldCopies {
		return false
	}
	first := j.request.(*wire.GetPayloads).Wants[0]
	return first.Block.Height == j.lowest && first.Body && first.Diff && s.chain.Header(first.Block) != nil
}

// precedes decides between two peers whose next requests go by age.
func (s *Server) precedes(c, other *client, now time.Time) bool {
	if own, others := c.queue[0].lowest, other.queue[0].lowest; own != others {
		return own < others
	}
	if slow := s.carriesSlowly(c); slow != s.carriesSlowly(other) {
		return !slow
	}
	if k := s.carried; now.Sub(k.since) < tenure && (c == k.by || other == k.by) {
		return c == k.by
	}
	return c.served < other.served
}

// outflow is the pace at which answers leave. Link.BulkBacklog leaves out an answer
// whose window holds it back, which on a full link it mostly does.
type outflow struct {
	since time.Time // the present period
	bytes int       // that have left in it
	slow  bool      // in the last period, and no answer has begun since
}

// fills reports that the answers of undealt blocks keep the uplink full for a while. Those of slow peers do not.
func (o *outflow) fills(now time.Time, uplink float64, clients []*client) bool {
	waiting := 0
	for _, c := range clients {
		if o.bytes, c.metered = o.bytes+c.metered-c.unsent, c.unsent; c.carries {
			waiting += c.unsent
		}
	}
	if took := now.Sub(o.since); took >= outflowPeriod {
		*o = outflow{since: now, slow: float64(o.bytes) < fillingShare*uplink*took.Seconds()}
	}
	return !o.slow && float64(waiting) > uplink*fullBacklog.Seconds()
}

// noteCopies takes in an answer that has just been handed to a peer's stream.
func (s *Server) noteCopies(c *client, j *job, answer wire.Message) {
	if j.request.Kind() == wire.KindGetHeaders {
		return
	}
	s.outflow = outflow{since: s.env.Now()}
	if c.carries = s.isUndealt(j); !c.carries {
		return
	}
	now, link := s.env.Now(), s.env.Link()
	if len(s.copies) >= maxCopied {
		maps.DeleteFunc(s.copies, func(_ chain.Ref, old copies) bool { return now.Sub(old.leftAt) > rationTime })
	}
	if s.copies == nil {
		s.copies = make(map[chain.Ref]copies)
	}
	takes := func(bytes int) time.Duration { return time.Duration(float64(bytes) / link.Up * float64(time.Second)) }
	leftAt := now.Add(takes(c.unsent + wire.Size(answer)))
	overdueAt := now.Add(fullBacklog + 2*takes(wire.Size(answer)))
	asked := j.request.(*wire.GetPayloads)
	for _, want := range asked.Wants[:wantsMet(asked, answer.(*wire.Payloads))] {
		known := s.copies[want.Block]
		if !want.Body || !want.Diff || known.count >= heldCopies || len(s.copies) >= 2*maxCopied {
			continue
		}
		s.copies[want.Block] = copies{known.count + 1, leftAt, overdueAt, c}
		if known.count == 0 {
			if s.carried.by != c {
				s.carried.by, s.carried.since = c, now
			}
			s.carried.next, s.carried.until = want.Block.Height+1, leftAt
		}
	}
}
