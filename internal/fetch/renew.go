package fetch

import "time"

// renewal reconnects to archives whose connections have gone slack.
//
// QUIC's Reno regains one packet of window in each round trip. On a long, fast
// path a single hiccup therefore costs minutes, and a node that depends on a few
// archives sinks to a fraction of its link. Only a new connection probes the
// path afresh. The node cannot see whether the path is simply full, so it tries,
// and tries ever more rarely while that gains nothing.
type renewal struct {
	nextAt time.Time
	gap    time.Duration
	before float64 // the node's inflow at the last try
}

// renew is for a download that has work to give out and room for more.
func (r *round) renew() {
	n := &r.renewal
	if r.now.Before(n.nextAt) || !r.search.sharedSince.IsZero() {
		return
	}
	var slowest *source
	archives := 0
	for _, s := range r.sources {
		if s.archive && s.proven() && len(s.requests) > 0 {
			if archives++; slowest == nil || s.inflow.rate(r.now) < slowest.inflow.rate(r.now) {
				slowest = s
			}
		}
	}
	// The only source is never let go, and with many no single one matters.
	if archives < 2 || r.holdersOf(r.waiting) >= enoughHolders || slowest.peer.RTT < renewRTT || r.now.Sub(slowest.joinedAt) < renewGap {
		return
	}
	address, ok := r.peers.Address(slowest.peer)
	if !ok {
		return
	}
	inflow := r.inflow.rate(r.now)
	if inflow > n.before*renewGain || inflow < r.peak/renewLoss {
		n.gap = renewGap
	} else {
		n.gap = min(max(2*n.gap, renewGap), maxRenewGap)
	}
	n.before, n.nextAt = inflow, r.now.Add(n.gap)
	r.peak = max(inflow, r.peak*0.95) // a link that has become thinner is not chased for ever
	r.counters.Renewals++
	slowest.restUntil = r.now.Add(silence)
	r.env.Close(slowest.peer)
	r.env.After(2*slowest.peer.RTT, func() { r.peers.Seek(address) }) // once it has heard
}
