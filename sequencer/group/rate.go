package group

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
)

const (
	// Below leastMbit a burst would hold up the next block's. Above mostMbit one core could not send it.
	leastMbit, mostMbit = 250, 2000
	// maxQueueing is the longest queue that a probe may leave on its path, where heartbeats wait too.
	maxQueueing = 20 * time.Millisecond
	// After more than cleanBursts entries, a repair shows an outage of the path, and not a rate that is too high.
	cleanBursts = 4
	// longestBackoff is how seldom a path is probed that will take no more.
	longestBackoff = time.Minute
)

// rateSteps are fine enough to leave a member that catches up some room on any link.
var rateSteps = []int{leastMbit, 350, 500, 700, 1000, 1400, mostMbit}

// rate is the congestion control of the bursts to one member.
//
// A repair that soon follows another halves it, and a parcel that is beyond repair ends the bursts. Only a probe raises it,
// by a step: a burst as large as a full block, which must leave no long queue, and above leastMbit must need no repair.
// So no block is put at risk to find the limit, and a standby knows its rates before it leads.
type rate struct {
	mbit     int // zero while blocks are to go in Raft's messages
	clean    int // entries since the last repair
	failedAt time.Time
	backoff  time.Duration // from then until the next probe
}

// toProbe is the rate to try now, or zero.
func (r *rate) toProbe(now time.Time) int {
	if r.mbit == mostMbit || now.Sub(r.failedAt) < r.backoff {
		return 0
	}
	return rateSteps[slices.Index(rateSteps, r.mbit)+1]
}

// probed takes a probe's outcome. A loss since it began counts for more than its success.
func (r *rate) probed(now time.Time, mbit int, passed bool) {
	if !passed {
		r.backOff(now)
	} else if mbit == r.toProbe(now) {
		r.mbit = mbit
	}
}

// lost is for a parcel that needs a repair. A rate that is too high spoils most of them, and a path's short outages only a few.
func (r *rate) lost(now time.Time) {
	isolated := r.clean > cleanBursts
	if r.clean = 0; !isolated {
		r.mbit = max(r.mbit/2, min(r.mbit, leastMbit))
		r.backOff(now)
	}
}

// failed is for one that repairs have not completed. The path is probed again soon, however often higher rates have failed.
func (r *rate) failed(now time.Time) {
	*r = rate{}
	r.backOff(now)
}

func (r *rate) backOff(now time.Time) {
	if now.Sub(r.failedAt) > 2*longestBackoff {
		r.backoff = 0
	}
	r.failedAt, r.backoff = now, min(max(2*r.backoff, surveyPeriod), longestBackoff)
}

// raiseRate probes the path to a member for as long as that raises its rate.
func (b *bursts) raiseRate(to Member) {
	if !b.group.pause(rand.N(surveyPeriod)) { // or all would probe its downlink at once
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	r := b.receivers[to.ID()]
	if !r.listens() || r.probing {
		return
	}
	r.probing = true
	for mbit := r.toProbe(time.Now()); mbit > 0 && r.listens(); mbit = r.toProbe(time.Now()) {
		probe, roundTrip := b.newBurst(r, make([]byte, chain.MaxPayloadBytes), mbit, forProbe), r.distance/callRoundTrips
		if mbit == leastMbit {
			// The blocks go by TCP meanwhile, and may themselves be the queue. So this one need only spare the heartbeats.
			r.kept, roundTrip = appendLast(maxParcels, r.kept, probe), roundTrip+b.group.cfg.Timeout/5
		}
		b.mu.Unlock()
		passed := b.passes(to, probe, roundTrip)
		b.mu.Lock()
		r.probed(time.Now(), mbit, passed)
	}
	r.probing = false
	givenUp := r.mbit == 0 && r.backoff == longestBackoff
	if givenUp && !r.warned {
		b.group.cfg.Log.Warn("datagrams do not reach a member fast enough, so its blocks go by TCP, which adds lag; check its UDP port and net.core.rmem_max", "address", r.at)
	}
	r.warned = givenUp
}

// passes sends a probe, and right behind it the question whether it has come.
func (b *bursts) passes(to Member, probe *burst, roundTrip time.Duration) bool {
	g := b.group
	conn, err := g.links.calls.dial(g.ctx, to)
	if err != nil {
		return false
	}
	defer conn.Close()
	if !b.send(probe) {
		return false
	}
	b.awaitSent(probe)
	asked := time.Now()
	got, err := exchange(g.ctx, conn, request{Op: opProbe, Member: g.self.ID(), Parcel: probe.id})
	return err == nil && time.Since(asked)-got.Waited < roundTrip+maxQueueing
}
