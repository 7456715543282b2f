package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/backoff"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/segment"
)

// This file is for a publisher whose uplink cannot carry its roots' chunks. Its queue would drop a part of every
// block, and no answer could pass that queue. So it deals no new block, and leaves the uplink to package serve, which
// sends each once and in order. That takes little more than the chain's rate. See journal/overloaded-publisher.md.

// overload is a publisher's account of what dealing asks of its uplink. Only the stream
// and the uplink's rate enter it, so chunks that a peer leaves waiting cannot begin an overload.
type overload struct {
	since   uint64 // the height of the first block that was not dealt, or zero while blocks are
	verdict backoff.Verdict
	beganAt time.Time
	upThen  float64 // the uplink's estimate at that time
	endedAt time.Time

	dealing meter   // the bytes that dealing takes, or would take
	crest   float64 // its rate just after the last segment
	demand  float64 // its rate halfway between the last two blocks

	queueBytes float64 // of those, what would still wait as of queuedAt
	queuedAt   time.Time
	marked     time.Duration // the queue as of markedAt, which is zero while it is short
	markedAt   time.Time
	growths    int       // periods in a row in which it has grown
	lateSince  time.Time // see starvesBacklog

	sequence uint64 // of the newest attempt that has been decided
}

// deals reports whether a segment that is being published goes to the roots now. All those of a block fare alike.
func (w *window) deals(pt *part, s *segment.Segment) bool {
	pb, now, link := &w.uplink.publisher, w.env.Now(), w.env.Link()
	o, a := &pb.overload, pt.attempt
	o.queueBytes = max(o.queueBytes-maxUtilisation*link.Up*now.Sub(o.queuedAt).Seconds(), 0)
	o.queuedAt = now
	if a.sequence > o.sequence {
		o.sequence = a.sequence
		o.demand = (o.crest + o.dealing.rate(now, demandTime)) / 2
		if o.since == 0 {
			pb.reviewOverload(min(seconds(o.queueBytes/link.Up), link.UpBacklog), a.parent.Height+1)
		} else {
			o.since = min(o.since, a.parent.Height+1)
			w.resumeDealing()
		}
		a.undealt = o.since > 0
	}
	o.dealing.add(now, pb.dealtBytes(s.Manifest), demandTime)
	o.crest = o.dealing.rate(now, demandTime)
	if a.undealt {
		pt.undealt = s
	}
	return !a.undealt
}

func (w *window) deal(pt *part, s *segment.Segment) {
	pb := &w.uplink.publisher
	pb.overload.queueBytes += pb.dealtBytes(s.Manifest)
	pb.pushWhole(pt, s)
	w.holdWhole(pt, s)
}

// resumeDealing ends an overload once the chunks would fit, and the peers have fetched all but the last few blocks.
// Those are dealt first, since answers would have to wait behind all later ones.
func (w *window) resumeDealing() {
	o, now := &w.uplink.publisher.overload, w.env.Now()
	if o.verdict.Stands(tokenbucket.At(now)) || o.demand >= resumeShare*o.believedUp(now, w.env.Link().Up) {
		return
	}
	unsent := slices.DeleteFunc(slices.Clone(w.attempts), func(a *attempt) bool {
		if a.header == nil {
			return !a.undealt || now.Sub(a.activeAt) > caughtUpTime // it may never be sealed
		}
		return !a.undealt || w.config.Served(a.header.Ref())
	})
	var undealt []*part
	bytes := 0.0
	for _, a := range unsent {
		for _, pt := range a.parts {
			if pt.undealt != nil {
				undealt, bytes = append(undealt, pt), bytes+w.uplink.publisher.dealtBytes(pt.manifest)
			}
		}
	}
	if seconds(bytes/w.env.Link().Up) > overloadQueue/2 || (len(unsent) > 0 && now.Sub(unsent[0].activeAt) > caughtUpTime) {
		return
	}
	o.verdict.End(tokenbucket.At(now))
	o.endedAt = now
	o.since, o.queueBytes, o.markedAt, o.lateSince = 0, 0, time.Time{}, time.Time{}
	w.log.Info("the uplink of this node, which publishes the blocks, has room for them again")
	for _, pt := range undealt {
		pt.attempt.undealt = false
		w.deal(pt, pt.undealt)
	}
}

// believedUp doubts what the estimate has gained since chunks last measured the uplink. Answers overstate
// it, and a return to dealing that fails stops every node for seconds.
func (o *overload) believedUp(now time.Time, up float64) float64 {
	if now.Sub(o.beganAt) > overloadMemory.Longest {
		return up
	}
	return max(min(up, o.upThen), up/answersOverstate)
}

// dealtBytes is what the roots of a segment are sent.
func (pb *publisher) dealtBytes(m *segment.Manifest) float64 {
	if pb.wholes && m.IsSmall() {
		return wholeRoots * (float64(m.Bytes()+chain.HeaderBytes)*(1+packetOverhead) + emptyChunkBytes)
	}
	return leastRoots * wireBytes(m)
}

// reviewOverload takes in the queue that a new block meets.
func (pb *publisher) reviewOverload(queue time.Duration, height uint64) {
	o, now := &pb.overload, pb.env.Now()
	if o.keepsGrowing(now, queue) || pb.starvesBacklog() {
		o.since, o.beganAt, o.upThen = height, now, pb.env.Link().Up
		o.verdict.Reach(tokenbucket.At(now), overloadMemory)
		pb.log.Warn("the uplink of this node, which publishes the blocks, is too thin to relay them, so every node fetches them and is late",
			"bytes_a_second", int(pb.env.Link().Up), "needed_bytes_a_second", int(o.demand/resumeShare))
	}
}

// keepsGrowing is false of the queue of one large block, a short run or a reorg, which is left to shrink.
func (o *overload) keepsGrowing(now time.Time, queue time.Duration) bool {
	switch {
	case queue < overloadQueue/2:
		o.markedAt, o.growths = time.Time{}, 0
	case o.markedAt.IsZero():
		o.marked, o.markedAt, o.growths = queue, now, 0
	case now.Sub(o.markedAt) >= growthPeriod:
		if o.growths++; queue < o.marked {
			o.growths = 0
		}
		o.marked, o.markedAt = queue, now
	}
	return o.growths >= overloadGrowths && queue > overloadQueue
}

// starvesBacklog reports that the network has missed some blocks, and that new ones leave too little room to fetch those.
// Just after an overload it has missed none: its nodes are late because they are still fetching from each other.
func (pb *publisher) starvesBacklog() bool {
	o, now, link := &pb.overload, pb.env.Now(), pb.env.Link()
	if o.demand < crowdingShare*link.Up || now.Sub(o.endedAt) < swappingTime || !pb.config.PeersAreLate() {
		o.lateSince = time.Time{}
		return false
	}
	o.lateSince = cmp.Or(o.lateSince, now)
	return now.Sub(o.lateSince) >= lateTime && link.BulkBacklog > tickEvery
}

// isIdle reports that a peer has told of an overload, and that the relay indeed brings nothing. The node then fetches each
// block at once, and passes the word on. One chunk ends that, so a liar gains nothing while any parent delivers.
func (m *mesh) isIdle() bool {
	return m.missed && m.env.Now().Sub(m.repair.progressAt) > stallTimeout && slices.ContainsFunc(m.peers, func(p *peer) bool {
		return p.parent.offer != nil && (p.parent.offer.Overloaded || p.parent.offer.Idle)
	})
}
