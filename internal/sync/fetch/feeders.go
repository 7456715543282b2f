package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

const (
	// A lean node chooses chosenFeeders, nearFeeders of them for their round trip, or siteFeeders
	// behind a shared link or with only TCP. With those that chose it, it has up to maxFeeders.
	chosenFeeders = 8
	nearFeeders   = 2
	siteFeeders   = 5
	maxFeeders    = 16
	// In the draw, a claimed uplink counts up to believedFactor times the mean behind the bytes that have come, and
	// up to mostBelievedUplink bytes a second. A peer with only TCP has one chance in tcpHandicap.
	believedFactor     = 2
	mostBelievedUplink = 100e6 / 8
	tcpHandicap        = 4
	// A late node changes one feeder in each swapGap. What a feeder has supplied fades by suppliedFade in that time.
	swapGap      = 2 * time.Second
	suppliedFade = 0.8
	// It takes headers from its best announcingFeeders.
	announcingFeeders = 2
	// A feeder's wait starts at firstWait, and grows with each slow answer up to maxWait.
	firstWait = 250 * time.Millisecond
	maxWait   = time.Second
	// A peer that fails is no feeder for firstFeederBar, and eight times as long after each further failure, up to maxHoldOff.
	firstFeederBar = 15 * time.Second
	// A Watch takes about watchBytes on the wire.
	watchBytes = 100
)

// feeders are the peers that a lean node watches. Watching is mutual, so that
// whatever any node has fetched is offered to some others.
type feeders struct {
	list       []*supplier // oldest first
	swapAt     time.Time
	wanted     wire.Wanted
	toldAt     time.Time // when they were last told of a change in that
	wantHeader time.Time // when one was last asked for
	clearAt    time.Time // see linkIsClear
}

// feeder is what is known about a peer as one of those. It is kept when the peer stops being one.
type feeder struct {
	on     bool
	near   bool // it was chosen for its round trip
	back   bool // it is watched because it watches
	earned bool // a place, and has not had it yet
	since  time.Time

	told wire.Wanted // in the last Watch

	invited   bool // and the invitation has not been used
	invitedAt time.Time
	allowed   int // bytes, by that invitation
	// wait is how long a block is left to other feeders before this one is asked.
	wait     time.Duration
	supplied float64 // blocks, lately

	// failures counts the requests in a row that have brought nothing in time.
	failures int
	failedAt time.Time
}

// barred reports that a peer has failed too lately to be a feeder. One that has never supplied the node is allowed no failure.
func (s *supplier) barred(now time.Time) bool {
	f := &s.feeder
	failures := f.failures
	if !s.suppliedAt.IsZero() {
		failures--
	}
	// Defence: a feeder that invites and does not supply is asked ever less.
	return failures > 0 && now.Sub(f.failedAt) < min(firstFeederBar<<min(3*(failures-1), 16), maxHoldOff)
}

// judge adjusts the wait after an answer, or when one is slow. Chance is from 1 to 2.
func (f *feeder) judge(slow bool, chance float64) {
	if slow {
		f.wait = min(seconds(chance*max(f.wait, firstWait).Seconds()), maxWait)
		return
	}
	f.wait = seconds(f.wait.Seconds() / chance)
	if f.wait < firstWait/4 {
		f.wait = 0
	}
}

// noteSupplied takes in an answer that has brought so many blocks.
func (f *Fetcher) noteSupplied(q *request, blocks int) {
	feeder := &q.supplier.feeder
	feeder.failures = 0
	switch {
	case q.lean != nil:
		feeder.supplied += float64(blocks)
		f.judgeFeeder(q, false)
	case f.lean.on && !feeder.on && q.sentAt.After(f.lean.changedAt):
		feeder.earned = true
	}
}

// noteFailed takes in that a request to a feeder has brought nothing in time.
func (f *Fetcher) noteFailed(q *request, now time.Time) {
	if !q.lean.failedAt.IsZero() {
		return
	}
	s := q.supplier
	q.lean.failedAt = now
	s.feeder.failures, s.feeder.failedAt = s.feeder.failures+1, now
	// One that has supplied the node is more likely to be on a full link, and a new peer would cost a handshake.
	if s.suppliedAt.IsZero() {
		f.peers.Failed(s.peer, "invited a request, and did not answer it in time")
	}
}

// chooseFeeders keeps some near feeders, and some that are drawn from all peers.
func (r *round) chooseFeeders() {
	fs := &r.feeders
	var dropped *supplier
	due := !r.now.Before(fs.swapAt)
	if due {
		fs.swapAt = r.now.Add(swapGap)
		dropped = r.dropWorstFeeder()
	}
	chosen, near := 0, 0
	for _, s := range r.suppliers {
		f, watches := &s.feeder, s.watcher.on && !s.watcher.back
		switch {
		case f.on && !r.mayChoose(s):
			r.dropFeeder(s)
		case f.on && !f.back:
			chosen++
		case f.on && !watches && f.supplied < 1:
			r.dropFeeder(s)
		case !f.on && watches && r.mayChoose(s) && len(fs.list) < maxFeeders:
			r.addFeeder(s, false, true)
		}
		if f.on && (f.near || (r.sharing.on && r.isNear(s))) {
			near++
		}
	}
	candidates := func() []*supplier {
		return slices.DeleteFunc(slices.Clone(r.suppliers), func(s *supplier) bool { return s.feeder.on || s == dropped || !r.mayChoose(s) })
	}
	if r.sharing.on && near < siteFeeders {
		for _, s := range candidates() {
			if near < siteFeeders && r.isNear(s) {
				r.addFeeder(s, true, false)
				chosen, near = chosen+1, near+1
			}
		}
	}
	for ; chosen < chosenFeeders; chosen++ {
		from := candidates()
		if len(from) == 0 {
			break
		}
		forNearness := near < nearFeeders || (near < siteFeeders && r.hasOnlyTCP())
		if forNearness {
			nearest := slices.MinFunc(from, func(a, b *supplier) int { return cmp.Compare(a.peer.RTT, b.peer.RTT) }).peer.RTT
			from = slices.DeleteFunc(from, func(s *supplier) bool { return s.peer.RTT > nearRadius(nearest) })
			near++
		}
		r.addFeeder(r.drawFeeder(from), forNearness, false)
	}
	if due {
		r.chooseAnnouncers()
	}
}

// mayChoose lifts the bar on a former supplier while no other does better, since the fault may be in the node's own link.
func (r *round) mayChoose(s *supplier) bool {
	supplies := func(other *supplier) bool {
		return other.feeder.failures == 0 && r.now.Sub(other.suppliedAt) < backlogTime
	}
	return r.mayFeed(s) && (!s.barred(r.now) || (!s.suppliedAt.IsZero() && !slices.ContainsFunc(r.feeders.list, supplies)))
}

// dropWorstFeeder makes room for another while the node is late, and returns the one that it dropped, or nil.
func (r *round) dropWorstFeeder() *supplier {
	var worst *supplier
	for _, s := range r.feeders.list {
		f := &s.feeder
		f.supplied *= suppliedFade
		tried := !f.back && r.now.Sub(f.since) > 2*swapGap
		if tried && (worst == nil || f.supplied < worst.feeder.supplied) {
			worst = s
		}
	}
	another := slices.ContainsFunc(r.suppliers, func(s *supplier) bool { return !s.feeder.on && r.mayChoose(s) })
	if worst == nil || !another || r.lean.lateness <= lateAge/2 {
		return nil
	}
	r.dropFeeder(worst)
	return worst
}

// drawFeeder favours wide uplinks. Those are claims, so a peer that has supplied the node
// although it is no feeder, as in its turn of the rota, goes before them.
func (r *round) drawFeeder(from []*supplier) *supplier {
	i := slices.IndexFunc(from, func(s *supplier) bool { return s.feeder.earned })
	// Defence: a peer that supplies a lean node in its turn becomes a feeder.
	if i >= 0 {
		return from[i]
	}
	believed := r.believedUplink()
	for _, s := range from {
		s.lot = r.env.Rand().ExpFloat64() / min(max(r.config.Relay.UplinkOf(s.peer), 1), believed)
		if s.peer.TCP {
			s.lot *= tcpHandicap
		}
	}
	return slices.MinFunc(from, func(a, b *supplier) int { return cmp.Compare(a.lot, b.lot) })
}

// believedUplink is the most that a claim counts for in the draw.
func (r *round) believedUplink() float64 {
	var claimed, supplied float64
	for _, s := range r.suppliers {
		bytes := r.peers.Supplied(s.peer)
		claimed += bytes * min(r.config.Relay.UplinkOf(s.peer), mostBelievedUplink)
		supplied += bytes
	}
	// Defence: a claimed uplink counts for little more than those of the peers that supply.
	if supplied == 0 {
		return mostBelievedUplink
	}
	return min(believedFactor*claimed/supplied, mostBelievedUplink)
}

func (r *round) addFeeder(s *supplier, near, back bool) {
	f := &s.feeder
	*f = feeder{on: true, near: near, back: back, since: r.now, wait: f.wait, failures: f.failures, failedAt: f.failedAt}
	r.feeders.list = append(r.feeders.list, s)
	r.watch(s)
}

func (f *Fetcher) watch(s *supplier) {
	s.feeder.told = f.feeders.wanted
	f.env.Send(s.peer, &wire.Watch{Back: s.feeder.back, Wanted: f.feeders.wanted})
}

// noteWanted works out the heights that the node would ask for.
func (r *round) noteWanted(open []wanted) {
	next := r.chain.Best().Height + 1
	w := wire.Wanted{First: next}
	for _, block := range open {
		w.First = min(w.First, block.Header.Height)
	}
	w.Except = 1<<(next-w.First) - 1
	for _, block := range open {
		w.Except &^= 1 << (block.Header.Height - w.First)
	}
	r.feeders.wanted = w
}

// tellWanted keeps the feeders from holding their uplinks for invitations that would lapse.
func (r *round) tellWanted() {
	fs := &r.feeders
	stale := func(s *supplier) bool { return s.feeder.told != fs.wanted }
	if !slices.ContainsFunc(fs.list, stale) {
		return
	}
	gap := r.env.Link().UpkeepTime(len(fs.list) * watchBytes)
	if wait := gap - r.now.Sub(fs.toldAt); wait > 0 {
		r.planning.within(max(wait, planGap))
		return
	}
	fs.toldAt = r.now
	for _, s := range fs.list {
		if stale(s) {
			r.watch(s)
		}
	}
}

func (f *Fetcher) dropFeeder(s *supplier) {
	if !s.feeder.on {
		return
	}
	f.feeders.list = slices.DeleteFunc(f.feeders.list, func(other *supplier) bool { return other == s })
	s.feeder.on = false
	if !s.gone {
		f.env.Send(s.peer, &wire.Watch{Off: true})
	}
}

func (r *round) dropFeeders() {
	for len(r.feeders.list) > 0 {
		r.dropFeeder(r.feeders.list[0])
	}
	r.feeders.swapAt = time.Time{}
	r.config.Relay.TakeHeadersFrom(nil)
}

// chooseAnnouncers has headers come the way that blocks do, and from one peer that no attacker
// can arrange to be. Any other peer still reveals a better header by the weight in its offers.
func (r *round) chooseAnnouncers() {
	order := slices.Clone(r.feeders.list)
	slices.SortStableFunc(order, func(a, b *supplier) int { return cmp.Compare(b.feeder.supplied, a.feeder.supplied) })
	var peers []*machine.Peer
	for _, s := range order[:min(len(order), announcingFeeders)] {
		peers = append(peers, s.peer)
	}
	i := slices.IndexFunc(r.suppliers, func(s *supplier) bool { return s.peer.Random && !s.peer.Stalled && r.mayFeed(s) })
	if i >= 0 {
		peers = append(peers, r.suppliers[i].peer)
	}
	r.config.Relay.TakeHeadersFrom(peers)
}

func (f *Fetcher) takeHave(s *supplier, m *wire.Have) {
	if !risingSpans(m.Blocks) {
		f.lied(s, "sent a malformed list of its blocks")
		return
	}
	if !s.feeder.on || len(m.Blocks) == 0 {
		return // the Watch that ends them may be on its way
	}
	now := f.env.Now()
	s.blocks = m.Blocks
	if m.Bytes > 0 {
		s.feeder.invited, s.feeder.invitedAt, s.feeder.allowed = true, now, int(min(m.Bytes, wire.MaxAnswerBytes))
	}
	ahead := m.Blocks[len(m.Blocks)-1].Last > f.chain.Status().Target.Height
	if ahead && now.Sub(f.feeders.wantHeader) > invitationTime {
		f.feeders.wantHeader = now
		f.env.Send(s.peer, &wire.WantHeader{})
	}
	f.wake()
}

func risingSpans(spans []wire.Span) bool {
	last := uint64(0)
	for _, span := range spans {
		if span.First <= last || span.Last < span.First {
			return false
		}
		last = span.Last
	}
	return true
}

// hasOrAwaits also goes by what a watcher does not want, which is newer than its last Have.
func (s *supplier) hasOrAwaits(height uint64) bool {
	return s.claims(height) || (s.watcher.on && !s.watcher.wanted.Has(height))
}

// claims reports that s has listed a block. That it follows the tip does not count.
func (s *supplier) claims(height uint64) bool {
	return slices.ContainsFunc(s.blocks, func(span wire.Span) bool { return span.Has(height) })
}
