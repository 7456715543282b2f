package fetch

import (
	"slices"
	"time"
)

const (
	// Following is judged over backlogTime. Fetching alone gets reliefTime, since the chunks
	// that are under way must drain first, and far peers must get up to speed.
	reliefTime = 2 * backlogTime
	// No more than maxCounted missing blocks are counted, so a long catch-up is left to the estimates.
	maxCounted = 4 * longDownload
	// An uplink is thin unless it could send the stream wideCopies times over.
	wideCopies = 3
)

// drift notices that following keeps a node behind its only supplier, although its downlink seems to have room.
//
// Chunks go before answers on every link, and those of a block that is not completed are
// wasted. With one supplier the relay has no paths to add up, so it can only keep the backlog from being
// fetched. A node that loses ground while it follows therefore leaves, and stays away for as long as it
// then gains. If its few peers claim thin uplinks, it leaves at once.
//
// A supplier can so keep a node that is already behind from following, but only while it supplies the backlog.
type drift struct {
	away    bool
	lacking int       // blocks, as of notedAt
	notedAt time.Time // zero while the node is not behind
}

// reviewDrift reports whether the backlog needs the room that following takes. Old says
// that the node is seconds behind.
func (r *round) reviewDrift(old bool) bool {
	d := &r.drift
	if !old || r.hasSeveralSuppliers() {
		*d = drift{}
		return false
	}
	// Defence: peers that supply nothing cannot make a node leave the relay.
	supplied := r.now.Sub(r.search.progressAt) < backlogTime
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
	return d.away || (supplied && len(r.suppliers) < firstPeers && r.uplinksAreThin())
}

func (r *round) hasSeveralSuppliers() bool {
	most := 0.0
	for _, s := range r.suppliers {
		most = max(most, r.peers.Supplied(s.peer))
	}
	// A header or a chunk does not make a peer a supplier.
	supplies := func(s *supplier) bool { return r.peers.Supplied(s.peer) > most/10 }
	return slices.ContainsFunc(r.suppliers[slices.IndexFunc(r.suppliers, supplies)+1:], supplies)
}

func (r *round) countMissing() (count int) {
	for range r.chain.MissingPayloads() {
		if count++; count == maxCounted {
			break
		}
	}
	return count
}

// hasThinUplink goes by a peer's claim. It is false until the chain's rate is known.
func (f *Fetcher) hasThinUplink(s *supplier) bool {
	pushed, _ := f.scheduler.forecast.rates()
	// The forecast is too low while headers are being missed.
	return pushed > 0 && f.config.Relay.UplinkOf(s.peer) <= wideCopies*max(pushed, f.config.Relay.Rate())
}

// uplinksAreThin goes by the better peers, since a few wide uplinks can carry many thin ones.
func (r *round) uplinksAreThin() bool {
	return r.fewPeers(func(s *supplier) bool { return !r.hasThinUplink(s) })
}

// fewPeers reports that something holds for under a quarter of the peers.
func (r *round) fewPeers(holds func(*supplier) bool) bool {
	count := 0
	for _, s := range r.suppliers {
		if holds(s) {
			count++
		}
	}
	return 4*count < len(r.suppliers)
}

// heldByUplinks reports that answers are slow because of the peers' uplinks. The transport takes
// those queues for a full downlink, and a budget that followed it would keep too few peers at work.
func (r *round) heldByUplinks() bool {
	_, chainRate := r.scheduler.forecast.rates()
	return r.scheduler.downlink > wideCopies*chainRate && r.uplinksAreThin()
}
