package relay

import (
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/coding"
)

// foresee gives the ledger the writes that have come in clear, so that most of a
// diff is applied while the rest of its block is on the way. Each pass has a fixed
// cost, so there are only two: one in time for the bulk, and one for stragglers.
func (r *Relay) foresee(b *block) {
	if n := b.have.Len(); b.crowded || n != firstForesight && n != lastForesight {
		return
	}
	var parts []chain.Excerpt
	fresh, bytes := b.have.And(coding.First(coding.Needed)).Without(b.foreseen), 0
	for i := range fresh.All() {
		if e := b.chunks[i].Excerpt(b.header); len(e.Bytes) > 0 {
			parts, bytes = append(parts, e), bytes+len(e.Bytes)
		}
	}
	if bytes >= leastForesight {
		b.foreseen = b.foreseen.Or(fresh)
		r.ledger.Foresee(b.header, parts)
	}
}
