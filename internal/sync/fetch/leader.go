package fetch

import (
	"math"
	"time"

	"github.com/tessel-network/tessel/wire"
)

const (
	// A leader sends a Lead in each leadGap, and is forgotten after leadTimeout without one.
	// A node passes on at most one in leadForwardGap.
	leadGap        = time.Second
	leadTimeout    = 3500 * time.Millisecond
	leadForwardGap = 200 * time.Millisecond
	// It waits for a better one for leadSettle before it begins to fetch from afar.
	leadSettle = 800 * time.Millisecond
	// A node's fitness is measured anew in each fitnessGap. It is 1 with an uplink of the chain's
	// rate, one more for each doubling up to maxFitness, and 0 with only TCP.
	fitnessGap = 10 * time.Second
	maxFitness = 8

	// A follower is short while it is shortAge late, and fetches less than ampleCopies of the chain.
	shortAge = 4500 * time.Millisecond
	// It bears that for leastPatience, and on average patiencePerPeer more for each near peer
	// up to patientPeers. So the nodes of a site lose their patience one by one.
	leastPatience   = 2 * time.Second
	patiencePerPeer = 3 * time.Second
	patientPeers    = 16
	// It then fetches from afar for firstImporting, and for twice as long each time, up to maxHoldOff.
	firstImporting = 30 * time.Second
	// A node that has been sent a Lead needs only one far peer in toldFarPart to be at the tip.
	toldFarPart = 5
	// It stops sharing once it has not seemed to be at such a site for siteMemory.
	siteMemory = 30 * time.Second
	// Far peers that lose fullLinkLoss of their datagrams point to a full link.
	fullLinkLoss = 0.06
	// That is remembered for up to overflowTime, and believed after half of it.
	overflowTime = 6 * time.Second
)

// sharing lets the lean nodes behind one full link fetch one copy between them.
//
// A node cannot see that link. It sees that most of its near peers have left the tip and
// that most far ones have not. Such nodes elect a leader, by passing on the best Lead that they
// hear to their near watchers. Only the leader has far feeders.
//
// A Lead is a claim. A follower that is not supplied loses its patience, and fetches from afar as well.
type sharing struct {
	on     bool
	siteAt time.Time // when the node last seemed to be at such a site

	overflow   time.Duration // for which the link has lately seemed to, less that for which it has not
	overflowed bool          // the link has been seen to
	toldAt     time.Time     // when any near peer last sent a Lead

	own       wire.Lead
	fitAt     time.Time
	sentAt    time.Time
	leadSince time.Time // zero while a better Lead is known
	best      wire.Lead // of other nodes
	heardAt   time.Time
	forward   alarm
	passedAt  time.Time

	notedAt        time.Time
	short          time.Duration // for which it has lately been
	patience       time.Duration
	importingUntil time.Time
	importingFor   time.Duration
}

func outranks(a, b wire.Lead) bool {
	return a.Fitness > b.Fitness || (a.Fitness == b.Fitness && a.Leader > b.Leader)
}

// asNearAs reports that a round trip is about as short as the shortest.
func asNearAs(rtt, nearest time.Duration) bool { return rtt <= nearest*3/2+3*time.Millisecond }

func (f *Fetcher) isNear(s *supplier) bool { return asNearAs(s.peer.RTT, f.nearest) }

// behindWithSite reports that most near peers are behind or lean, and that a link between them and the rest seems to be the cause.
func (f *Fetcher) behindWithSite() bool {
	var nearBehind, near, farAtTip, far int
	for _, s := range f.suppliers {
		atTip := 0
		if s.following && !s.lean {
			atTip = 1
		}
		if f.isNear(s) {
			nearBehind, near = nearBehind+1-atTip, near+1
		} else {
			farAtTip, far = farAtTip+atTip, far+1
		}
	}
	if 2*nearBehind <= near {
		return false
	}
	// A full link leaves some nodes with few peers beyond it, and lengthens round trips, so they go by their neighbours' word.
	if f.toldOfLeader() && (farAtTip*toldFarPart > far || f.lean.lateness > shortAge) {
		return true
	}
	return nearBehind > leastMates && (2*farAtTip > far || f.sharedLinkOverflows())
}

func (f *Fetcher) toldOfLeader() bool { return f.env.Now().Sub(f.sharing.toldAt) < leadTimeout }

// sharedLinkOverflows reports that datagrams from far peers have been lost for seconds, and those from near ones have not.
func (f *Fetcher) sharedLinkOverflows() bool { return f.sharing.overflow > overflowTime/2 }

// watchSite is for lean nodes and others alike.
func (f *Fetcher) watchSite(passed time.Duration) {
	f.nearest = time.Hour
	for _, s := range f.suppliers {
		f.nearest = min(f.nearest, s.peer.RTT)
	}
	if !f.farPeersLose() || f.peersLose(f.isNear) {
		passed = -passed
	}
	f.sharing.overflow = min(max(f.sharing.overflow+passed, 0), overflowTime)
}

// farPeersLose goes by the far peers that the node dialled. Attackers would have to be a third of those.
func (f *Fetcher) farPeersLose() bool {
	return f.peersLose(func(s *supplier) bool { return s.peer.Outbound && !f.isNear(s) })
}

func (f *Fetcher) peersLose(counts func(*supplier) bool) bool {
	excess := 0.0
	for _, s := range f.suppliers {
		if !s.peer.TCP && counts(s) {
			excess += min(s.peer.Loss, 3*fullLinkLoss) - fullLinkLoss
		}
	}
	return excess > 0
}

// mayFeed reports that a lean node may take blocks from a peer.
func (r *round) mayFeed(s *supplier) bool { return !r.followsLeader(r.now) || r.isNear(s) }

// followsLeader reports that the node leaves it to another to fetch from afar.
func (f *Fetcher) followsLeader(now time.Time) bool {
	return f.sharing.on && !f.leads(now) && !now.Before(f.sharing.importingUntil)
}

func (f *Fetcher) leads(now time.Time) bool {
	since := f.sharing.leadSince
	return !since.IsZero() && now.Sub(since) >= leadSettle
}

// importsByRelay reports that a leader should subscribe, since its site gets a large block
// a second or more sooner if that need not first be whole at a far peer.
func (r *round) importsByRelay(p projection) bool {
	limit := lateAge / 2
	if r.scheduler.following {
		limit = shortAge
	}
	return r.leads(r.now) && r.lean.lateness < limit && (p.fits || r.scheduler.following) && !r.hasOnlyTCP() && !r.uplinksAreThin()
}

func (r *round) reviewSharing() {
	t := &r.sharing
	led := r.now.Sub(t.heardAt) < leadTimeout
	if r.behindWithSite() && (t.on || led || r.lean.lateness > lateAge/2) {
		t.siteAt = r.now
		if !t.on {
			r.startSharing()
		}
	}
	t.overflowed = t.on && (t.overflowed || r.sharedLinkOverflows())
	if t.on && r.now.Sub(t.siteAt) > siteMemory {
		r.stopSharing()
	}
	if !t.on {
		return
	}
	if r.now.Sub(t.fitAt) >= fitnessGap {
		t.own.Fitness, t.fitAt = r.fitness(), r.now
	}
	if led && outranks(t.best, t.own) {
		if r.leads(r.now) {
			t.importingUntil = later(t.importingUntil, r.now.Add(2*leadSettle)) // until the other has begun
			t.fitAt = time.Time{}
		}
		t.leadSince = time.Time{}
	} else {
		r.lead()
	}
	r.reviewPatience()
}

func (r *round) startSharing() {
	t := &r.sharing
	r.log.Info("this node and its nearest peers are late, perhaps behind one link; one of them will fetch for all")
	t.on, t.own.Leader, t.notedAt = true, r.env.Rand().Uint32(), r.now
	t.patience = r.drawPatience()
	for _, q := range r.requests {
		if len(q.needs) > 0 && !r.isNear(q.supplier) {
			r.release(q)
			r.cancel(q)
		}
	}
}

func (f *Fetcher) stopSharing() {
	f.sharing.on, f.sharing.overflowed, f.sharing.leadSince = false, false, time.Time{}
}

func (r *round) fitness() uint8 {
	_, chainRate := r.scheduler.forecast.rates()
	// A leader that falls behind although the link does not overflow gives way to any other.
	failing := r.leads(r.now) && r.now.Sub(r.sharing.leadSince) > fitnessGap && r.lean.lateness > refusedAge && !r.suppliedWith(1) && !r.farPeersLose()
	if r.hasOnlyTCP() || failing {
		return 0
	}
	copies := r.env.Link().SureUp() / max(chainRate, 1)
	fitness := uint8(min(max(1+math.Log2(copies), 1), maxFitness))
	if r.leads(r.now) {
		fitness++ // each change of leader delays some blocks
	}
	return fitness
}

func (r *round) lead() {
	t := &r.sharing
	if t.leadSince.IsZero() {
		t.leadSince = r.now
	}
	if r.now.Sub(t.sentAt) >= leadGap {
		t.sentAt = r.now
		t.own.Serial, t.own.Late = t.own.Serial+1, r.lean.lateness > lateAge/2 || r.farPeersLose()
		r.sendLead(t.own)
	}
}

// sendLead sends to the near peers that may share the link.
func (f *Fetcher) sendLead(m wire.Lead) {
	for _, s := range f.suppliers {
		if f.isNear(s) && (s.lean || !s.following) {
			f.env.Send(s.peer, &m)
		}
	}
}

func (f *Fetcher) takeLead(s *supplier, m *wire.Lead) {
	t, now := &f.sharing, f.env.Now()
	if !f.isNear(s) {
		return
	}
	t.toldAt = now
	// Only a leader whose blocks can come the same way counts.
	if !s.feeder.on || (t.on && m.Leader == t.own.Leader) {
		return
	}
	news := m.Serial > t.best.Serial
	if m.Leader != t.best.Leader {
		news = outranks(*m, t.best) || now.Sub(t.heardAt) >= leadTimeout
	}
	if !news {
		return
	}
	t.best, t.heardAt = *m, now
	// Defence: Leads are passed on at a bounded rate.
	t.forward.within(max(0, leadForwardGap-now.Sub(t.passedAt)))
	f.wake()
}

func (f *Fetcher) forwardLead() {
	if t := &f.sharing; t.on && outranks(t.best, t.own) {
		t.passedAt = f.env.Now()
		f.sendLead(t.best)
	}
}

// reviewPatience has a follower fetch from afar once its site has failed to supply it for long.
// While the leader is late too, that would only fill the shared link further. Probation bounds that wait.
func (r *round) reviewPatience() {
	t := &r.sharing
	passed := min(r.now.Sub(t.notedAt), time.Second)
	t.notedAt = r.now
	late := r.lean.lateness > shortAge
	switch {
	case late && t.best.Late && t.leadSince.IsZero():
		if t.importingFor > 0 {
			t.importingUntil, t.importingFor, t.patience = time.Time{}, 0, r.drawPatience()
		}
	case !r.followsLeader(r.now):
	case !late:
		t.short = max(t.short-passed/2, 0)
	case !r.suppliedWith(ampleCopies):
		t.short += passed
	}
	// Defence: a false leader keeps a node from far peers only briefly.
	if t.short > t.patience {
		t.importingFor = min(max(2*t.importingFor, firstImporting), maxHoldOff)
		// If that helps, the next time need not wait for others to try first.
		t.importingUntil, t.short, t.patience = r.now.Add(t.importingFor), 0, leastPatience/2
	}
}

func (r *round) drawPatience() time.Duration {
	near := 0
	for _, s := range r.suppliers {
		if r.isNear(s) {
			near++
		}
	}
	return leastPatience + time.Duration(2*r.env.Rand().Float64()*float64(min(near, patientPeers))*float64(patiencePerPeer))
}
