package follow

import (
	"math"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/segment"
)

const (
	// A node is behind by backlogTime, or by shortBacklogTime if the stream takes much of its
	// link. That is before it would refuse queries. Once it has left, it is behind by half of that.
	backlogTime      = 5 * time.Second
	shortBacklogTime = backlogTime / 2
	// While the relay is delivering its oldest block, it waits for RelayedBacklogTime. New
	// trees over thin links are that deep, and they only improve if the nodes stay in them.
	RelayedBacklogTime = 15 * time.Second
	// Where all uplinks are thin a whole block takes long at each hop, so it waits for thinBacklogTime.
	thinBacklogTime = time.Minute
	// The chunks of a segment of largeSegmentBytes take about 1.5 times its size.
	largeSegmentBytes = 32 << 10
	// leastBacklogBytes lets the thinnest link have a clump of full blocks on its way.
	leastBacklogBytes = 5 * chain.MaxPayloadBytes
	// longBacklog blocks are more than the relay ever holds.
	longBacklog = 256

	// Fetching alone is judged over trialTime, since the chunks that are under way must drain first, and
	// far peers must get up to speed. It must bring gainingCopies times as much as it is compared with.
	trialTime     = 10 * time.Second
	gainingCopies = 1.25
)

// backlog describes the blocks that hold up the head. Gaps in old history do not count.
type backlog struct {
	old   bool // the node lacks a block that is seconds old
	large bool // or more than its link carries in seconds
	long  bool // or hundreds, or a state
	// stale is the bytes that it lacks of blocks which are seconds old, and which the relay is not bringing.
	stale float64
}

func (p *Policy) backlog(status stages.Status, outlook projection) (b backlog) {
	_, state := p.chain.MissingState()
	b.long = len(state) > 0 || status.Target.Height > status.Head.Height+longBacklog

	maxAge, maxBytes := backlogTime, max(p.downlink.rate*backlogTime.Seconds(), leastBacklogBytes)
	switch {
	case !p.following:
		// Answers yield to chunks, so once the node follows they get only what the stream leaves.
		maxAge, maxBytes = shortBacklogTime/2, outlook.spare*shortBacklogTime.Seconds()
	case outlook.presses():
		maxAge = shortBacklogTime
	}
	// A heavier chain is not the local chain's best until its headers are linked.
	newest := p.chain.Best()
	if h := p.forecast.newest; h != nil && h.TimeMs > newest.TimeMs && h.Ref() == status.Target {
		newest = h
	}
	// A run of large blocks may queue at a downlink that carries their mean rate. Leaving would
	// throw away seconds of chunks, in order to fetch nearly as many bytes over the same link.
	inRun := p.following && outlook.hasRuns()
	patience := RelayedBacklogTime
	if p.network.thin {
		patience = thinBacklogTime
	}
	bytes, count := 0.0, 0
	for need := range p.chain.MissingPayloads() {
		h := need.Header
		if h.Height <= min(status.Head.Height, status.Finalized.Height) || count > longBacklog {
			break
		}
		age := SignedAfter(newest, h)
		relayed := age < patience && p.relaysWell(h)
		if count == 0 && outlook.fits && relayed {
			break
		}
		if count++; inRun && relayed {
			continue
		}
		bytes += float64(h.PayloadBytes())
		if age > backlogTime && !relayed {
			b.stale += float64(h.PayloadBytes())
		}
		if inRun {
			b.old = b.old || age > patience || bytes > outlook.spare*backlogTime.Seconds()
		} else {
			b.old = b.old || age > maxAge
		}
	}
	b.large = bytes > maxBytes
	return b
}

// relaysWell reports that a block is coming through the relay, in segments so large that fetching it would save few bytes.
func (p *Policy) relaysWell(h *chain.Header) bool {
	return p.following && h.PayloadBytes() >= segment.RunOf(h).Count*largeSegmentBytes && p.relay.Deliver(h)
}

// catchUp is a trial of fetching alone, for a backlog that is slow to come although the downlink seems to have room.
//
// Chunks go before answers on every link, so they can starve a backlog on a narrow path, where no estimate shows
// it. With one supplier the relay has no paths to add up. The node stays away for as long as it gains on the chain, or
// gets more than it did while it followed. Each trial that fails doubles the wait for the next, and there is none while following gains.
type catchUp struct {
	on       bool
	since    time.Time // it was last judged, or the node fell behind
	answered int64     // Download.Answered at that time
	saved    uint64    // and the bytes of blocks that had been saved
	followed float64   // bytes a second that were saved while it followed, or infinity if that was too brief to tell
	rest     time.Duration
}

func (p *Policy) catchesUp(now time.Time, b backlog, d Download, saved uint64) bool {
	c := &p.catchUp
	switch since := now.Sub(c.since); {
	case !b.old || c.since.IsZero():
		*c = catchUp{}
	case !c.on && c.rest > 0 && !p.following: // the rest begins once it is back in the relay
	case !c.on && since >= c.rest && b.stale > d.Intake*trialTime.Seconds() && p.mayLeaveFor(d.SoleSupplier()):
		// Just after an outage next to nothing has been saved, and any trickle would beat that.
		c.on, c.followed = true, math.Inf(1)
		if since >= trialTime {
			c.followed = float64(saved-c.saved) / since.Seconds()
			c.on = c.rest == 0 || c.followed < p.ChainRate()
		}
	case c.on && since >= trialTime:
		toBeat := gainingCopies * min(c.followed, p.ChainRate())
		if c.on = float64(d.Answered-c.answered) > toBeat*since.Seconds(); !c.on {
			c.rest = min(2*c.rest+trialTime, thinMemory)
		}
	default:
		return c.on
	}
	if b.old {
		c.since, c.answered, c.saved = now, d.Answered, saved
	}
	return c.on
}

// mayLeaveFor is false of a supplier whose uplink may be thin, if the node has other peers. Those are then probably as late,
// and each that left would be one parent less for the rest.
func (p *Policy) mayLeaveFor(supplier *machine.Peer) bool {
	return supplier != nil && (p.network.peers < leastNetwork || (p.ChainRate() > 0 && !p.HasThinUplink(supplier)))
}

// level is the start of a stretch in which the node has only fetched, and has been late throughout.
type level struct {
	since    time.Time
	answered int64 // Download.Answered at that time
}

// hasLevelledOff reports that fetching brings just the chain's rate over a link with room, and leaves the node late all the same.
// Its lag is then the time that one block takes on one path, and only the relay spreads a block over several.
func (p *Policy) hasLevelledOff(now time.Time, b backlog, d Download) bool {
	start, passed := p.level, now.Sub(p.level.since)
	late := !p.following && b.stale > 0 && !b.long && p.forecast.on(p.downlink.lately).fits && !p.network.late && !p.network.thin && !p.chain.Busy()
	if late && passed < trialTime {
		return false
	}
	p.level = level{now, d.Answered}
	rate := float64(d.Answered-start.answered) / passed.Seconds()
	return late && rate > p.ChainRate()/gainingCopies && rate < min(gainingCopies*p.ChainRate(), fullShare*p.downlink.lately) && d.SoleSupplier() == nil
}
