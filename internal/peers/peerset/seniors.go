package peerset

import "time"

const (
	// A node's peers are churning while half as many as it has have joined within churnTime.
	churnTime = time.Minute
	// A senior peer has then stayed for churnTime, or twice as long as the median peer and seniorBy more.
	seniorBy = 5 * time.Second
	// rememberedJoins is over half of the most peers that a node has.
	rememberedJoins = 256
)

// markSeniors keeps machine.Peer.Senior up to date. Each new identity starts with fresh allowances
// and no blocks, so a few hosts that keep changing theirs can fill any uplink. What they cannot
// have is age. An attacker that stays is senior too, but then gains nothing by its other names.
func (t *table) markSeniors(now time.Time) {
	churning, least := t.churning(now), min(2*t.medianStay(now)+seniorBy, churnTime)
	for _, c := range t.peers {
		// Defence: peers that outstay a churning crowd are senior.
		c.Senior = churning && now.Sub(c.since) > least
	}
}

// churning counts those that have left again too, since a few hosts can make many joins.
func (t *table) churning(now time.Time) bool {
	i := len(t.joins) - 1 - min(len(t.peers)/2, rememberedJoins-1)
	return i >= 0 && now.Sub(t.joins[i]) < churnTime
}

func (t *table) medianStay(now time.Time) time.Duration {
	if len(t.peers) == 0 {
		return 0
	}
	return now.Sub(t.peers[len(t.peers)/2].since)
}
