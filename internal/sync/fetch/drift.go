package fetch

import "time"

const (
	// Following is judged over backlogTime. Fetching alone gets reliefTime, since the chunks
	// that are under way must drain first, and far peers must get up to speed.
	reliefTime = 2 * backlogTime
	// No more than maxCounted missing blocks are counted, so a long catch-up is left to the estimates.
	maxCounted = 4 * longDownload
	// Uplinks are thin unless one peer in widePeerShare could send the stream wideCopies times over.
	widePeerShare = 4
	wideCopies    = 3
)

// drift notices that following is what keeps a node behind, although its downlink seems to have room.
//
// Chunks go before answers on every link, and those of a block that is not completed are
// wasted. So a relay that is failing can also keep the backlog from being fetched. A node that
// loses ground while it follows therefore leaves, and stays away for as long as it then gains.
// Where the peers' uplinks are thin, they are what the two compete for, and it leaves at once.
//
// Peers that withhold chunks, or claim thin uplinks, can so keep a node that is already
// behind from following, but only for as long as its backlog is being supplied.
type drift struct {
	away        bool
	thinUplinks bool
	lacking     int       // blocks, as of notedAt
	notedAt     time.Time // zero while the node is not behind
}

// reviewDrift reports whether the backlog needs the room that following takes. Old says
// that the node is seconds behind.
func (r *round) reviewDrift(old bool) bool {
	d := &r.drift
	if !old {
		*d = drift{}
		return false
	}
	// Defence: peers that supply nothing cannot make a node leave the relay.
	supplied := r.now.Sub(r.search.progressAt) < backlogTime
	d.thinUplinks = r.uplinksAreThin()
	switch since := r.now.Sub(d.notedAt); {
	case r.scheduler.following && since >= backlogTime:
		lacking := r.countMissing()
		d.away = supplied && !d.notedAt.IsZero() && lacking > d.lacking
		d.lacking, d.notedAt = lacking, r.now
	case r.scheduler.following:
	case !d.away:
		d.notedAt = time.Time{} // it has left for another reason
	case since >= reliefTime:
		lacking := r.countMissing()
		d.away = lacking < d.lacking
		d.lacking, d.notedAt = lacking, r.now
	}
	return d.away || (d.thinUplinks && supplied)
}

func (r *round) countMissing() (count int) {
	for range r.chain.MissingPayloads() {
		if count++; count == maxCounted {
			break
		}
	}
	return count
}

// uplinksAreThin goes by the better peers, since a few wide uplinks can carry many thin ones.
// Their width is a claim or a first guess, so they must also have supplied as much as the others.
func (r *round) uplinksAreThin() bool {
	pushed, _ := r.scheduler.forecast.rates()
	if pushed == 0 {
		return false // in a node's first seconds, the relay takes its backlog for the chain's rate
	}
	// The forecast is too low while headers are being missed.
	stream, wide := max(pushed, r.config.Relay.Rate()), 0
	var byWide, byThin float64
	for _, s := range r.suppliers {
		if supplied := r.peers.Supplied(s.peer); r.config.Relay.UplinkOf(s.peer) > wideCopies*stream {
			wide, byWide = wide+1, byWide+supplied
		} else {
			byThin += supplied
		}
	}
	// Defence: claims of wide uplinks count only if those peers also do the work.
	return wide*widePeerShare < len(r.suppliers) || byWide < byThin
}

// heldByUplinks reports that answers are slow because of the peers' uplinks. The transport takes
// those queues for a full downlink, and a budget that followed it would keep too few peers at work.
func (r *round) heldByUplinks() bool {
	if !r.drift.thinUplinks {
		return false
	}
	_, chainRate := r.scheduler.forecast.rates()
	return r.scheduler.downlink > wideCopies*chainRate
}
