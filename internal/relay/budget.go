package relay

import (
	"time"

	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/segment"
)

// fewPeers are too few for trees to find other ways.
const fewPeers = 3

// affords reports whether a budget has anything left. Moves and asks are charged their messages, and repairs are charged the asks
// and the chunks that come twice. So lateness adds only a fixed share to the load that may be its cause.
func (h *host) affords(budget *tokenbucket.Bucket, saved time.Duration) bool {
	rate := h.env.Link().Upkeep()
	limit := tokenbucket.Limit{Rate: rate, Burst: rate * saved.Seconds()}
	left := budget.Available(tokenbucket.At(h.env.Now()), limit)
	budget.Forgive(tokenbucket.Limit{Burst: rate * (saved + maxOverdraft).Seconds()})
	return left > 0
}

// Strained reports that the node is being supplied, over links that have little room for anything else.
// A search for better peers would then only take the room that the blocks need.
func (r *Relay) Strained() bool {
	now, clear := r.env.Now(), 0
	for _, p := range r.peers {
		if congestion(p) < fullDelay {
			clear++
		}
	}
	scarce := (r.mesh.site.crowded() && clear >= enoughMates) || r.mesh.jitter > strainedJitter || r.Rate() > strainedShare*r.env.Link().Up
	if !scarce || len(r.peers) < enoughPeers {
		return false
	}
	// Defence: a node that is kept behind looks for other peers, however thin its links.
	kept := now.Sub(r.repair.progressAt) > keepFor || ((r.repair.oldestLate() != nil || r.mesh.missed) && !r.window.keepsPace(0.5)) || !r.mesh.following
	if !kept || r.suppliedAt.IsZero() {
		r.suppliedAt = now
	}
	// The dials of a large site can fill its link by themselves.
	if r.mesh.site.agreed && r.mesh.site.full() && now.Sub(r.suppliedAt) < sitePatience {
		kept = false
	}
	// Defence: a node whose headers come late looks for other peers, however thin its links.
	delayed := now.Sub(time.UnixMilli(int64(r.tip().TimeMs))) > keepFor
	return !kept && !delayed
}

// Short reports that the relay has failed, and that the node's few peers offer too few stripes to make up a segment.
// Those that it took would only be in the way of the answers. With more peers, offers grow as the trees do.
func (r *Relay) Short() bool {
	if !r.mesh.missed || len(r.peers) == 0 || len(r.peers) > fewPeers || r.uplink.publishing() {
		return false
	}
	offered := r.mesh.subscribed()
	for _, p := range r.peers {
		if p.parent.offer == nil {
			return false
		}
		offered += int(p.parent.offer.Spare)
	}
	return offered < segment.Needed
}

// SiteQueue is the congestion at a link that the node shares with its nearest peers, or zero.
// An overloaded publisher's uplink counts as one, since the whole network waits for what its upkeep takes of that.
func (r *Relay) SiteQueue() time.Duration {
	if r.Undealt() > 0 {
		return overloadedCrowding
	}
	if r.mesh.site.overflows(r.mesh.isLate()) {
		return r.mesh.site.delay - crowdedDelay
	}
	return max(r.mesh.site.queue-crowdedDelay, 0)
}
