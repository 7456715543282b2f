package peerset

import "time"

const (
	// A node's peers are churning while half of them have joined within churnTime.
	churnTime = time.Minute
	// A senior peer has then stayed twice as long as any of that half, and seniorBy more.
	seniorBy = 5 * time.Second
)

// markSeniors keeps machine.Peer.Senior up to date. Each new identity starts with fresh allowances
// and no blocks, so a few hosts that keep changing theirs can fill any uplink. What they cannot
// have is age. An attacker that stays is senior too, but then gains nothing by its other names.
func (t *table) markSeniors(now time.Time) {
	churning, least := t.churning(now), 2*t.medianStay(now)+seniorBy
	for _, c := range t.peers {
		// Defence: peers that outstay a churning crowd are senior.
		c.Senior = churning && now.Sub(c.since) > least
	}
}

func (t *table) churning(now time.Time) bool { return t.medianStay(now) < churnTime }

func (t *table) medianStay(now time.Time) time.Duration {
	if len(t.peers) == 0 {
		return 0
	}
	return now.Sub(t.peers[len(t.peers)/2].since)
}
