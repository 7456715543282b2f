package fetch

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A link is swamped once one in losingPart of the peers that the node dialled, and at least leastLosing,
	// lose swampedLoss of their datagrams, and until they lose half of that. A new connection's first losses weigh much, so less would be chance.
	swampedLoss = 0.3
	losingPart  = 5
	leastLosing = 3
	// A node that is behind backs off once that has lasted swampedTime, unless it has gained meanwhile.
	swampedTime = time.Second
	// It backs off for up to between one and two longestBackoff. It may then not do so again for
	// firstRetry, and retryGrowth times as long each time, up to maxHoldOff. That is forgotten after barMemory.
	longestBackoff = 30 * time.Second
	firstRetry     = 2 * time.Second
	retryGrowth    = 4
)

// backoff takes a node's load off a link that it shares, and that is swamped.
//
// The transport leaves every flow a few packets in each round trip, and a node has dozens of flows. So a handful
// of nodes can keep such a link so full that nothing useful crosses it, and the others cannot even find each other
// to elect a leader. A node that is behind, and loses much from far peers that are at the tip
// and nothing from a near one that is not, therefore leaves the relay. It asks for blocks only those that are on its own side of the loss.
//
// Liars among the peers that it dialled can bring that about. They cannot so keep it from a peer
// that supplies it without loss, and from any other for an ever smaller share of the time. A lean node
// that has waited for longestFullWait does not back off at all for barMemory; see noteWait.
type backoff struct {
	on     bool
	radius time.Duration // peers with a shorter round trip are before the loss
	until  time.Time

	since time.Time // the link has been swamped; zero if it is not
	lag   uint64    // in blocks, at that time

	barredAt  time.Time
	barredFor time.Duration
}

// reviewBackoff leaves a site's leader alone, since the others back off for its sake.
func (r *round) reviewBackoff() {
	b := &r.backoff
	lag := r.status.Target.Height - min(r.status.Saved.Diffs, r.status.Target.Height)
	// Defence: a node that has waited for a full link for too long does not back off either.
	allowed := r.now.Sub(b.barredAt) >= b.barredFor && r.now.After(r.sharing.doubtsUntil)
	swamped := r.fallsBehind(lag) && !r.leadsOthers(r.now) && allowed && r.isSwamped()
	switch {
	case b.on && (!swamped || r.now.After(b.until)):
		if r.now.Sub(b.barredAt) > barMemory {
			b.barredFor = 0
		}
		// Defence: peers that feign loss make a node back off for an ever smaller share of the time.
		*b = backoff{barredAt: r.now, barredFor: min(max(retryGrowth*b.barredFor, firstRetry), maxHoldOff)}
	case b.on:
	case !swamped:
		b.since = time.Time{}
	case b.since.IsZero() || lag < b.lag:
		b.since, b.lag = r.now, lag
	case r.now.Sub(b.since) > swampedTime:
		b.on, b.until = true, r.now.Add(seconds((1+r.env.Rand().Float64())*longestBackoff.Seconds()))
		r.cancelBlocks(r.backsOffFrom)
	}
}

// fallsBehind reports that the node is seconds behind a chain that is growing, and not by its own fault.
func (r *round) fallsBehind(lag uint64) bool {
	newest := r.chain.Best()
	if h := r.scheduler.forecast.newest; h != nil && h.TimeMs > newest.TimeMs {
		newest = h // it may not have been linked yet
	}
	// Answers that outrun the chain fill the node's own link. Until the chain's rate is known, any may.
	_, chainRate := r.scheduler.forecast.rates()
	if r.worksOffBacklog() || (chainRate == 0 && !r.scheduler.following && !r.backoff.on) {
		return false
	}
	growing := r.now.Sub(time.UnixMilli(int64(newest.TimeMs))) < stuckAfter
	return growing && lag > followingSlack && signedAfter(newest, r.status.Head) > shortBacklogTime && !r.chain.Busy()
}

// isSwamped goes by the peers that lose most, since small packets slip into a full queue
// and only those that send much show it. It sets the radius.
func (r *round) isSwamped() bool {
	b, limit := &r.backoff, swampedLoss
	if b.on {
		limit /= 2
	}
	dialled := slices.DeleteFunc(slices.Clone(r.suppliers), func(s *supplier) bool { return !s.peer.Outbound || s.peer.TCP })
	least := max(len(dialled)/losingPart, leastLosing)
	losing := slices.DeleteFunc(dialled, func(s *supplier) bool { return s.peer.Loss <= limit || !s.following || s.lean })
	if len(losing) < least {
		return false
	}
	slices.SortFunc(losing, func(a, b *supplier) int { return cmp.Compare(a.peer.RTT, b.peer.RTT) })
	b.radius = min(losing[len(losing)/2].peer.RTT*2/3, r.radius)
	// Without a mate, the link may well be the node's own.
	return slices.ContainsFunc(r.suppliers, func(s *supplier) bool {
		return s.peer.RTT <= b.radius && s.peer.Loss < fullLinkLoss && (s.lean || !s.following)
	})
}

// backsOffFrom reports that a peer is not to be asked for blocks now.
func (r *round) backsOffFrom(s *supplier) bool {
	// Defence: a node does not back off from a peer that supplies it without loss.
	clean := !s.peer.TCP && s.peer.Loss < fullLinkLoss && r.now.Sub(s.suppliedAt) < inUseTime
	return r.backoff.on && s.peer.RTT > r.backoff.radius && !clean
}

// cancelBlocks gives up the requests for blocks that some peers have open.
func (r *round) cancelBlocks(at func(*supplier) bool) {
	for _, q := range r.requests {
		if len(q.needs) > 0 && at(q.supplier) {
			r.release(q)
			r.cancel(q)
		}
	}
}
