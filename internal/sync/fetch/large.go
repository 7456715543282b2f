package fetch

import "time"

const (
	// Blocks are large if their chunks take no more than cheapCopies times their size.
	cheapCopies = 1.25
	// A node with such blocks stays in the relay until it has been late for largePatience without a break.
	largePatience = time.Minute
)

// chunksAreCheap reports that blocks are so large that the relay adds little to them.
func (r *round) chunksAreCheap() bool {
	pushed, fetched := r.scheduler.forecast.rates()
	return pushed > 0 && pushed <= cheapCopies*fetched
}

// hasLargeBlocks reports that blocks have lately been large and uplinks thin, so that a whole block takes long at
// each hop. Any region is then late now and then, so only a link that overflows is taken for a site's.
func (r *round) hasLargeBlocks() bool {
	told := r.hasOnlyTCP() && r.toldOfLeader() && r.mostNearPeersAreLean() // it sees no losses
	atSite := r.sharing.overflowed || told || (r.sharedLinkOverflows() && r.behindWithSite())
	return r.now.Sub(r.lean.largeAt) < forecastSpan && !atSite
}

// relayIsBest reports that a node should subscribe although it is late. Fetching large blocks would
// save hardly a byte and be later still, and each node that left would take a parent from the others.
func (r *round) relayIsBest(p projection) bool {
	if !r.scheduler.following && p.share > fullShare {
		return false // it has left because its own downlink is too thin
	}
	if len(r.suppliers) < firstPeers {
		return false // the relay has no paths to add up, and its chunks would only starve the answers
	}
	// Defence: claims of thin uplinks do not keep a late node in the relay for long.
	return r.hasLargeBlocks() && r.now.Sub(r.lean.onTimeAt) < largePatience
}
