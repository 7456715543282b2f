package fetch

import (
	"math"
	"slices"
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

	// A leader names a deputy if a block takes its uplink slowHop, and it has been on time for firstDeputyPause.
	// That grows whenever it falls behind with one.
	slowHop          = 200 * time.Millisecond
	firstDeputyPause = 20 * time.Second

	// Blocks of over slowHopBytes go through a site by the relay, since a whole one would take long at each hop.
	slowHopBytes = 256 << 10

	// A follower is short while it is shortAge late, and fetches less than ampleCopies of the chain.
	shortAge = 4500 * time.Millisecond
	// It bears that for leastPatience, and on average patiencePerPeer more for each near peer
	// up to patientPeers. So the nodes of a site lose their patience one by one.
	leastPatience   = 2 * time.Second
	patiencePerPeer = 3 * time.Second
	patientPeers    = 16
	// While the leader says that it is late too, that time passes fullLinkPatience times as slowly. While the
	// node sees for itself that the link is full, it stands still, and its probation passes as slowly.
	fullLinkPatience = 4
	// Losses can be feigned too. So after longestFullWait of that it believes no leader's word for barMemory.
	// One part in waitForgivenPart of other time is taken off.
	longestFullWait  = 100 * time.Second
	waitForgivenPart = 30
	// Out of patience, it fetches from afar for firstImporting, and for twice as long each time, up to maxHoldOff.
	firstImporting = 30 * time.Second
	// A node that has been sent a Lead needs only one far peer in toldFarPart to be at the tip.
	toldFarPart = 5
	// It stops sharing once it has not seemed to be at such a site for siteMemory.
	siteMemory = 30 * time.Second
	// Far peers that lose fullLinkLoss of their datagrams point to a full link.
	fullLinkLoss = 0.06
	// That is remembered for up to overflowTime, and believed after half of it.
	overflowTime = 6 * time.Second
	// Such a loss bears out a leader's word for lossMemory.
	lossMemory = 15 * time.Second
)

// sharing lets the lean nodes behind one full link fetch one copy between them.
//
// A node cannot see that link. It sees that most of its near peers have left the tip and
// that most far ones have not. Such nodes elect a leader, by passing on the best Lead that they
// hear to their near watchers. Only the leader has far feeders.
//
// A Lead is a claim. A follower that is not supplied loses its patience, and fetches from afar as well.
type sharing struct {
	on        bool
	ownAt     time.Time // when it last had evidence of its own
	convinced bool      // by that
	siteAt    time.Time // when the node last seemed to be at such a site

	overflow   time.Duration // for which the link has lately seemed to, less that for which it has not
	overflowed bool          // the link has been seen to
	lossAt     time.Time     // when far peers were last seen to lose
	fullAt     time.Time     // when the link was last taken to have no room for another copy
	toldAt     time.Time     // when any near peer last sent a Lead

	withheld int // requests that near strangers have left unanswered, since any near peer answered one

	own       wire.Lead
	fitAt     time.Time
	sentAt    time.Time
	leadSince time.Time // zero while a better Lead is known
	best      wire.Lead // of other nodes
	heardAt   time.Time
	forward   alarm
	passedAt  time.Time

	deputy      *supplier     // of this node, while it leads
	deputyPause time.Duration // beyond the first
	crowdedAt   time.Time     // when the link last had no room for one
	deputisedAt time.Time     // when it was last named as another's

	notedAt        time.Time
	short          time.Duration // for which it has lately been
	patience       time.Duration
	importingUntil time.Time
	importingFor   time.Duration
	waited         time.Duration // for a link that seemed full
	doubtsUntil    time.Time
}

func outranks(a, b wire.Lead) bool {
	return a.Fitness > b.Fitness || (a.Fitness == b.Fitness && a.Leader > b.Leader)
}

// nearRadius is the longest round trip that is about as short as the shortest.
func nearRadius(nearest time.Duration) time.Duration { return nearest*3/2 + 3*time.Millisecond }

func (f *Fetcher) isNear(s *supplier) bool { return s.peer.RTT <= f.radius }

// evidence is what speaks for a full link that the node shares with its near peers.
type evidence uint8

const (
	noEvidence evidence = iota
	// hearsay is a near peer's Lead. A full link leaves some nodes with few peers beyond it, and lengthens round trips.
	hearsay
	// ownEvidence is far peers that are at the tip, or whose datagrams are lost.
	ownEvidence
)

// siteEvidence is none unless most near peers are behind or lean.
func (f *Fetcher) siteEvidence() evidence {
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
	switch {
	case 2*nearBehind <= near, f.matesWithhold(), f.lateOnOwnLink():
	case nearBehind > leastMates && (f.sharedLinkOverflows() || f.backoff.on || (2*farAtTip > far && !f.thinUplinksExplain())):
		return ownEvidence
	case f.toldOfLeader() && (farAtTip*toldFarPart > far || f.lean.lateness > shortAge):
		return hearsay
	}
	return noEvidence
}

// matesWithhold reports that the near peers answer nothing, and that the node has seen no sign of a full link.
// A site's own link does not lie between its nodes, so these are no site, and their leader would supply nothing.
func (f *Fetcher) matesWithhold() bool {
	// Defence: near peers that withhold are not taken for the node's site.
	return f.sharing.withheld >= strangersDoubted && f.env.Now().Sub(f.sharing.lossAt) > lossMemory
}

// noteWithheld takes in that a request is overdue.
func (f *Fetcher) noteWithheld(s *supplier) {
	if f.isNear(s) && s.arrived == 0 {
		f.sharing.withheld++
	}
}

// thinUplinksExplain reports that near peers may well be late without any shared link, since the far peers have
// little to spare, or are lean themselves. Sharing would then only narrow the ways by which blocks can come.
func (f *Fetcher) thinUplinksExplain() bool {
	pushed, _ := f.scheduler.forecast.rates()
	var far, lean, wide int
	for _, s := range f.suppliers {
		if f.isNear(s) {
			continue
		}
		far++
		if s.lean {
			lean++
		}
		if f.config.Relay.UplinkOf(s.peer) > wideCopies*pushed {
			wide++
		}
	}
	thin := wide*widePeerShare < far
	return !f.sharedLinkOverflows() && (2*lean > far || (thin && !f.sharing.overflowed))
}

func (f *Fetcher) behindWithSite() bool { return f.siteEvidence() != noEvidence }

func (f *Fetcher) mostNearPeersAreLean() bool {
	excess := 0
	for _, s := range f.suppliers {
		if f.isNear(s) && s.lean {
			excess++
		} else if f.isNear(s) {
			excess--
		}
	}
	return excess >= 0
}

func (f *Fetcher) toldOfLeader() bool { return f.env.Now().Sub(f.sharing.toldAt) < leadTimeout }

// sharedLinkOverflows reports that datagrams from far peers have been lost for seconds, and those from near ones have not.
func (f *Fetcher) sharedLinkOverflows() bool { return f.sharing.overflow > overflowTime/2 }

// watchSite is for lean nodes and others alike.
func (f *Fetcher) watchSite(passed time.Duration) {
	// A queue on a thin link can double a short round trip, so what is small beside the mean is near too.
	const nearPart, longestPath = 5, 300 * time.Millisecond
	nearest, total := time.Hour, time.Duration(0)
	for _, s := range f.suppliers {
		nearest, total = min(nearest, s.peer.RTT), total+min(s.peer.RTT, longestPath)
	}
	f.radius = max(nearRadius(nearest), total/time.Duration(max(len(f.suppliers), 1))/nearPart)
	if !f.farPeersLose() || f.peersLose(f.isNear) {
		passed = -passed
	}
	if passed > 0 || f.backoff.on {
		f.sharing.lossAt = f.env.Now()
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
func (r *round) mayFeed(s *supplier) bool {
	return (!r.followsLeader(r.now) || r.isNear(s)) && !r.backsOffFrom(s)
}

// followsLeader reports that the node leaves it to another to fetch from afar.
func (f *Fetcher) followsLeader(now time.Time) bool {
	return f.sharing.on && !f.leads(now) && !f.deputises(now) && !now.Before(f.sharing.importingUntil)
}

func (f *Fetcher) leads(now time.Time) bool {
	since := f.sharing.leadSince
	return !since.IsZero() && now.Sub(since) >= leadSettle
}

// leadsOthers reports that the node leads, and that some near peers take blocks from it.
func (f *Fetcher) leadsOthers(now time.Time) bool {
	return f.leads(now) && slices.ContainsFunc(f.inviting.watchers, func(s *supplier) bool { return f.isNear(s) && s.peer.Loss < fullLinkLoss })
}

// catchesUpWithSite reports that the node fetches its backlog as any node would, from all that may feed it. A few
// feeders get a leader too small a share of a crowded link, and a follower that the others have left behind too little.
func (r *round) catchesUpWithSite() bool {
	if r.followsLeader(r.now) {
		return r.lean.lateness > 2*refusedAge && !r.sharing.best.Late
	}
	return r.leadsOthers(r.now) && r.now.Sub(r.sharing.leadSince) > leadTimeout && r.lean.lateness > refusedAge
}

// importsByRelay reports that a leader or its deputy should subscribe, since their site gets a large
// block a second or more sooner if that need not first be whole at a far peer.
func (r *round) importsByRelay(p projection) bool {
	following, limit := r.scheduler.following, lateAge/2
	if following {
		limit = shortAge
	}
	imports := r.leads(r.now) || r.deputises(r.now)
	return imports && r.lean.lateness < limit && (p.fits || following) && !r.hasOnlyTCP() && (r.hopsAreSlow() || !r.uplinksAreThin())
}

func (f *Fetcher) hopsAreSlow() bool { return f.scheduler.forecast.largest > slowHopBytes }

// relaysWithinSite reports that a follower should subscribe to its near peers.
func (r *round) relaysWithinSite(p projection) bool {
	return r.followsLeader(r.now) && r.hopsAreSlow() && r.lean.lateness < refusedAge && (p.fits || r.scheduler.following)
}

func (f *Fetcher) deputises(now time.Time) bool {
	return f.sharing.on && now.Sub(f.sharing.deputisedAt) < leadTimeout
}

// chooseDeputy has a second node import while blocks are so large that each hop within the site
// is slow, and the shared link has room. That saves a hop.
func (r *round) chooseDeputy() {
	t := &r.sharing
	if r.lean.lateness > shortAge {
		t.crowdedAt = r.now
		if t.deputy != nil {
			t.deputyPause = min(2*t.deputyPause+firstDeputyPause, maxHoldOff)
		}
	}
	slow := uplinkTime(r.env.Link(), int(r.scheduler.forecast.largest)) > slowHop
	if !r.leads(r.now) || r.now.Sub(t.crowdedAt) < firstDeputyPause+t.deputyPause || (!slow && t.deputy == nil) {
		t.deputy = nil
		return
	}
	if t.deputy != nil && t.deputy.feeder.on {
		return
	}
	t.deputy = nil
	for _, s := range r.feeders.list {
		wider := t.deputy == nil || r.config.Relay.UplinkOf(s.peer) > r.config.Relay.UplinkOf(t.deputy.peer)
		if r.isNear(s) && s.lean && !s.peer.TCP && wider {
			t.deputy = s
		}
	}
}

func (r *round) reviewSharing() {
	t := &r.sharing
	led := r.now.Sub(t.heardAt) < leadTimeout
	evidence := r.siteEvidence()
	if evidence == ownEvidence {
		t.ownAt = r.now
	}
	if evidence != noEvidence && (t.on || led || r.lean.lateness > lateAge/2) {
		t.siteAt = r.now
		if !t.on {
			r.startSharing()
		}
	}
	// Sharing ends the overflow, so that is remembered for as long as the neighbours share too.
	t.overflowed = t.on && (r.sharedLinkOverflows() || (t.overflowed && r.mostNearPeersAreLean()))
	// Only a node with evidence of its own leads or passes on Leads, or a region could keep itself a site by hearsay.
	t.convinced = r.now.Sub(t.ownAt) < siteMemory && !r.thinUplinksExplain()
	if t.on && (r.now.Sub(t.siteAt) > siteMemory || (!t.convinced && !r.toldOfLeader())) {
		r.stopSharing()
	}
	if !t.on {
		return
	}
	if r.now.Sub(t.fitAt) >= fitnessGap {
		t.own.Fitness, t.fitAt = r.fitness(), r.now
	}
	if !t.convinced || (led && outranks(t.best, t.own)) {
		if r.leads(r.now) {
			t.importingUntil = later(t.importingUntil, r.now.Add(2*leadSettle)) // until the other has begun
			t.fitAt = time.Time{}
			// With a backlog, that would take the room that the other needs.
			if r.lean.lateness > refusedAge {
				t.importingUntil = time.Time{}
				r.cancelBlocks(func(s *supplier) bool { return !r.isNear(s) })
			}
		}
		t.leadSince = time.Time{}
	} else {
		r.lead()
	}
	r.chooseDeputy()
	r.reviewPatience()
}

func (r *round) startSharing() {
	t := &r.sharing
	r.log.Info("this node and its nearest peers are late, perhaps behind one link; one of them will fetch for all")
	t.on, t.own.Leader, t.notedAt = true, r.env.Rand().Uint32(), r.now
	t.patience = r.drawPatience()
	r.cancelBlocks(func(s *supplier) bool { return !r.isNear(s) })
}

func (f *Fetcher) stopSharing() {
	f.sharing.deputy = nil
	f.sharing.on, f.sharing.overflowed, f.sharing.leadSince = false, false, time.Time{}
}

func (r *round) fitness() uint8 {
	_, chainRate := r.scheduler.forecast.rates()
	// A leader that falls behind although the link does not overflow gives way to any other.
	failing := r.leads(r.now) && r.now.Sub(r.sharing.leadSince) > fitnessGap && r.lean.lateness > refusedAge && !r.suppliedWith(1) && !r.farPeersLose()
	// A node that has just begun does not know the chain's rate, nor its own.
	if r.hasOnlyTCP() || failing || chainRate == 0 {
		return 0
	}
	// It can send no more copies than it has near peers, and one behind NAT may have few.
	copies := min(r.env.Link().DeliveredUp()/chainRate, float64(r.nearPeers()))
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
			sent := m
			sent.Deputy = s == f.sharing.deputy
			f.env.Send(s.peer, &sent)
		}
	}
}

func (f *Fetcher) takeLead(s *supplier, m *wire.Lead) {
	t, now := &f.sharing, f.env.Now()
	// A peer whose datagrams are lost is beyond the link, however near it seems.
	if !f.isNear(s) || s.peer.Loss > swampedLoss {
		return
	}
	t.toldAt = now
	if m.Deputy {
		t.deputisedAt = now
	}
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
	if t := &f.sharing; t.on && t.convinced && t.leadSince.IsZero() {
		t.passedAt = f.env.Now()
		f.sendLead(t.best)
	}
}

// linkIsFull reports that another copy from outside would not help. A node without UDP sees
// no losses, and so never believes that.
func (r *round) linkIsFull() bool {
	// Defence: a leader's word that the link is full is not enough.
	seen := r.now.Sub(r.sharing.lossAt) < lossMemory
	// Defence: a follower waits for a full link only for so long.
	believed := r.sharing.best.Late && seen && r.now.After(r.sharing.doubtsUntil)
	return r.sharing.on && (r.backoff.on || believed)
}

// reviewPatience has a follower fetch from afar once its site has failed to supply it for long.
// While the leader is late too, that may only fill the shared link further. Probation bounds that wait.
func (r *round) reviewPatience() {
	t := &r.sharing
	passed := min(r.now.Sub(t.notedAt), time.Second)
	t.notedAt = r.now
	late := r.lean.lateness > shortAge
	if r.linkIsFull() {
		t.fullAt = r.now
	}
	t.noteWait(r.now, passed, late && r.linkIsFull())
	switch {
	case late && r.linkIsFull() && t.leadSince.IsZero():
		if t.importingFor > 0 {
			t.importingUntil, t.importingFor, t.patience = time.Time{}, 0, r.drawPatience()
		}
	case !r.followsLeader(r.now):
	case !late:
		t.short = max(t.short-passed/2, 0)
	case !r.suppliedWith(ampleCopies):
		if t.best.Late && t.importingFor == 0 {
			passed /= fullLinkPatience
		}
		t.short += passed
	}
	// Defence: a false leader keeps a node from far peers only briefly.
	if t.short > t.patience {
		t.importingFor = min(max(2*t.importingFor, firstImporting), maxHoldOff)
		// If that helps, the next time need not wait for others to try first.
		t.importingUntil, t.short, t.patience = r.now.Add(t.importingFor), 0, leastPatience/2
	}
}

// noteWait counts the time for which the node has been late behind a link that seemed full.
func (t *sharing) noteWait(now time.Time, passed time.Duration, waits bool) {
	if !waits {
		t.waited = max(t.waited-passed/waitForgivenPart, 0)
		return
	}
	t.waited += passed
	if t.waited > longestFullWait {
		t.waited, t.doubtsUntil = 0, now.Add(barMemory)
	}
}

func (r *round) drawPatience() time.Duration {
	return leastPatience + time.Duration(2*r.env.Rand().Float64()*float64(min(r.nearPeers(), patientPeers))*float64(patiencePerPeer))
}

func (f *Fetcher) nearPeers() (count int) {
	for _, s := range f.suppliers {
		if f.isNear(s) {
			count++
		}
	}
	return count
}
