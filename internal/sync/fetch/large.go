package fetch

import "time"

const (
	// Blocks are large if their chunks take no more than cheapCopies times their size.
	cheapCopies = 1.25
	// A node with such blocks stays in the relay until it has been late for largePatience without a break.
	largePatience = time.Minute
	// The network is not late as a whole if one peer in atTipPart is at the tip.
	atTipPart = 4
)

// chunksAreCheap reports that blocks are so large that the relay adds little to them.
func (r *round) chunksAreCheap() bool {
	pushed, fetched := r.scheduler.forecast.rates()
	return pushed > 0 && pushed <= cheapCopies*fetched
}

// hasLargeBlocks reports that blocks have lately been large and uplinks thin, so that a whole block takes long at
// each hop. Any region is then late now and then, so only a link that overflows is taken for a site's.
func (r *round) hasLargeBlocks() bool {
	// A stream cannot drop a chunk that is late, so for a late node the relay costs half as much again.
	if r.hasOnlyTCP() {
		return false
	}
	atSite := r.sharing.overflowed || (r.sharedLinkOverflows() && r.behindWithSite())
	return r.now.Sub(r.lean.largeAt) < forecastSpan && !atSite
}

// relayIsBest reports that a node should subscribe although it is late. Fetching large blocks would
// save hardly a byte and be later still, and each node that left would take a parent from the others.
func (r *round) relayIsBest(p projection) bool {
	if p.share > fullShare {
		return false // its own downlink is too thin
	}
	if len(r.suppliers) < firstPeers {
		return false // the relay has no paths to add up, and its chunks would only starve the answers
	}
	// Defence: claims of thin uplinks do not keep a late node in the relay for long.
	return r.hasLargeBlocks() && r.now.Sub(r.lean.onTimeAt) < largePatience && !r.heldByOwnLink(p)
}

// heldByOwnLink reports that peers could supply the blocks that the node has to fetch, and that its downlink has no room for those.
func (r *round) heldByOwnLink(p projection) bool {
	atTip := 0
	for _, s := range r.suppliers {
		if s.following {
			atTip++
		}
	}
	return atTip*atTipPart > len(r.suppliers) && r.lean.lateness > lateAge/2 && r.fetchingWaits(p)
}

// fetchingWaits reports that the blocks which the relay is not delivering would wait for seconds at the
// downlink. Chunks go first there, so beside the stream a backlog gets only what that leaves.
func (r *round) fetchingWaits(p projection) bool {
	room, count := p.spare*shortBacklogTime.Seconds(), 0
	if r.scheduler.following {
		room = p.spare * backlogTime.Seconds()
	}
	for need := range r.chain.MissingPayloads() {
		if count++; room < 0 || count > longDownload || !r.isRecent(need.Header) {
			break
		}
		// Defence: claims to be at the tip take no node out of a relay that is delivering.
		if !r.config.Relay.Deliver(need.Header) {
			room -= float64(needBytes(need))
		}
	}
	return room < 0
}

// waitsOutRun reports that a run of large blocks queues at a downlink that carries their mean rate, and that the relay is
// delivering all but a few. Leaving would throw away seconds of chunks, in order to fetch nearly as many bytes over the same link.
func (r *round) waitsOutRun(p projection) bool {
	s, late := &r.scheduler, r.lean.lateness
	queued := s.following && late > lateAge/2 && late < relayedBacklogTime && r.now.Sub(s.fullAt) < lateAge
	return queued && !p.smooth && p.spare > 0 && r.chunksAreCheap() && !r.hasOnlyTCP() && !r.fetchingWaits(p)
}

// worksOffRun reports that the node is late because large blocks, which the relay is delivering, queue at a
// downlink that carries their mean rate with room to spare.
func (r *round) worksOffRun(p projection) bool {
	queued := r.lean.lateness > lateAge/2 && r.now.Sub(r.scheduler.fullAt) < movingTime
	return queued && p.fits && r.chunksAreCheap() && r.relayedWell(r.firstMissing())
}

// lateOnOwnLink reports that runs of blocks explain the node's lateness, and that it has seen no sign of a full link
// beyond its own. Neighbours on such links are late together, and share none. A node without UDP would see no sign.
func (f *Fetcher) lateOnOwnLink() bool {
	now := f.env.Now()
	shared := now.Sub(f.sharing.lossAt) < lossMemory || f.sharing.overflowed || (f.lean.on && f.lean.sawFull)
	return now.Sub(f.lean.runAt) < siteMemory && !shared && !f.hasOnlyTCP()
}
