package fetch

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/sync/follow"
	"github.com/tessel-network/tessel/wire"
)

const (
	// A download is gaining while it brings gainingPace times what the chain adds. That is
	// between the chain's own pace and the 1.5 times of it that is promised to be enough.
	gainingPace = 1.25
	// gainingRate, in bytes a second, is that pace for full blocks every two seconds.
	gainingRate = gainingPace * chain.MaxPayloadBytes / 2
	// A download may fall short of that pace by maxSlack before turns begin, and so may a
	// turn before it ends. A new turn has firstSlack, which lets a far peer get up to speed.
	maxSlack   = 10 * time.Second
	firstSlack = 4 * time.Second
	// turnGap separates the beginnings of turns. One peer's are further apart with each
	// that brings nothing, by maxRest each, up to maxTurnGap.
	turnGap    = 500 * time.Millisecond
	maxTurnGap = time.Minute
	// A turn that brought data too slowly may have been in the way on a full link. The next
	// waits pauseFactor times as long as it lasted, up to maxPause.
	pauseFactor = 4
	maxPause    = 30 * time.Second
	// Later blocks are no gain once the very next one has been awaited for maxPassedBy.
	maxPassedBy = 30 * time.Second
	// A turn lapses if the download is not gaining, and there has been nothing to ask its peer for idleTurn.
	// That time is free only until the first request.
	idleTurn = time.Minute
)

// work is a kind of data. Each has a rota of its own, so that a peer which lacks one
// kind, or supplies one and withholds another, decides nothing about the others.
type work uint8

const (
	headerWork work = iota
	blockWork
	stateWork
	kindsOfWork
)

func (q *request) work() work {
	switch {
	case q.prefix != nil:
		return stateWork
	case len(q.needs) > 0:
		return blockWork
	}
	return headerWork
}

func (s *supplier) worksOn(w work) bool {
	return slices.ContainsFunc(s.requests, func(q *request) bool { return q.work() == w })
}

// freeFor reports that s can be asked for one kind of work in its turn. Other kinds do not
// stand in the way, nor does a rest for lacking something, since liars can bring about both.
func (s *supplier) freeFor(w work, now time.Time) bool {
	if s.worksOn(w) {
		return s.ready(now)
	}
	// Defence: a peer that is made to refuse what nobody has still gets its turn.
	return !s.silent(now) && (s.restsForLack || !now.Before(s.restUntil))
}

// rota is the backstop under every rule that ranks or excludes peers. While a download is not
// gaining on the chain, the peers that claim what it needs next take turns. The peer whose
// turn it is gets work before all others, whatever its score, pace, distance or site, and
// whatever the budget or the relay say.
//
// A peer keeps its turn for as long as it delivers at gainingPace, which brings the node to
// the tip whoever it is. Otherwise it goes to the back of the queue, where new connections
// start too. So each peer that is ahead of an honest one can delay it once, and for a bounded time.
//
// Liars can also replay headers whose ancestors or blocks nobody has. So a peer is asked for
// its own chain, and having had to refuse other things does not cost it its turn.
type rota struct {
	slack     time.Duration // of the download; time spends it, and all verified data earns it
	lateSince time.Time     // zero while the download is not late
	seenAt    time.Time
	nextAt    time.Time // the earliest time for another turn
	turns     int

	holder      *supplier // nil between turns
	holderSlack time.Duration
	beganAt     time.Time
	askedAt     time.Time // when the holder last had a request open, or was not needed
	asked       bool      // the holder has been, since its turn began and the download became late
	ownChain    bool      // the holder is asked for what leads to its own best header
}

// place is a peer's in one rota.
type place struct {
	since  time.Time // it joined, or last began a turn
	had    bool      // a turn, on this connection
	futile int       // turns in a row that have brought nothing
}

// waits reports that a peer's last turn is too recent for another.
func (p place) waits(now time.Time) bool {
	return p.had && now.Sub(p.since) < min(time.Duration(1+p.futile)*maxRest, maxTurnGap)
}

// worthOfBytes is the slack that verified data earns.
func worthOfBytes(bytes int) time.Duration { return seconds(float64(bytes) / gainingRate) }

// worthOfBlock goes by the signed times if the chain is slower than gainingRate, and by its rate if it is faster.
func (f *Fetcher) worthOfBlock(need stages.Need) time.Duration {
	h, worth := need.Header, seconds(float64(needBytes(need))/max(gainingRate, gainingPace*f.follow.ChainRate()))
	if parent := f.chain.Header(chain.Ref{Height: h.Height - 1, Hash: h.Parent}); parent != nil {
		worth = max(worth, seconds(follow.SignedAfter(h, parent).Seconds()/gainingPace))
	}
	return worth
}

// earn takes the worth of data from s that the node needed.
func (f *Fetcher) earn(s *supplier, w work, worth time.Duration) {
	t := &f.rotas[w]
	s.places[w].futile = 0
	t.slack = min(t.slack+worth, maxSlack)
	if s == t.holder {
		t.holderSlack = min(t.holderSlack+worth, maxSlack)
	}
}

// gaining reports that the download is well within its slack. The holder then keeps its turn without being favoured.
func (t *rota) gaining() bool { return t.slack > maxSlack/2 }

func (t *rota) isLate() bool { return !t.lateSince.IsZero() }

// noteRequest starts the holder's clock, however soon it answers.
func (t *rota) noteRequest(s *supplier, now time.Time) {
	if s == t.holder {
		t.asked, t.askedAt = true, now
	}
}

// fail ends the turn of s, if it has it.
func (t *rota) fail(s *supplier) {
	if s == t.holder {
		t.holderSlack = 0
	}
}

// demand is what one kind of work needs next.
type demand struct {
	late   bool
	stuck  bool // the very next piece has not come for seconds, whatever else has
	claims func(*supplier) bool
}

// giveTurns comes before all other planning.
func (r *round) giveTurns() {
	gaps := r.chain.MissingHeaders()
	if turn := r.turn(headerWork, demand{late: len(gaps) > 0, claims: func(s *supplier) bool {
		return slices.ContainsFunc(gaps, func(g stages.Gap) bool { return s.claimsHeader(urgentIn(g)) && !s.missed(g.Tip, r.now) })
	}}); turn != nil {
		turn.askNextHeaders(gaps)
	}
	blocks := r.demandForBlocks()
	if turn := r.turn(blockWork, blocks); turn != nil {
		turn.askNextBlocks(blocks.stuck)
	}
	_, state := r.chain.MissingState()
	if turn := r.turn(stateWork, demand{late: len(state) > 0, claims: func(*supplier) bool { return true }}); turn != nil {
		turn.planState()
	}
}

func urgentIn(g stages.Gap) uint64 {
	if g.Rising {
		return g.First
	}
	return g.Last
}

// frontier times the wait for the lowest block that is not saved.
type frontier struct {
	saved  uint64
	seenAt time.Time // it was first missed
	since  time.Time // it was first asked for, or left to the relay; zero until then
}

func (r *round) demandForBlocks() demand {
	for next := range r.chain.MissingPayloads() {
		height := next.Header.Height
		claims := func(s *supplier) bool { return s.nextBlock(height) == height }
		if saved := r.status.Saved.Diffs; saved != r.frontier.saved || r.frontier.seenAt.IsZero() {
			r.frontier = frontier{saved: saved, seenAt: r.now}
		}
		_, asked := r.asked[next.Header.Hash()]
		if r.frontier.since.IsZero() && (asked || r.config.Relay.Deliver(next.Header)) {
			r.frontier.since = r.now
		}
		// Peers can make the link look thin, so it excuses only so much.
		excuse := min(overdueFactor*r.inflow.drain(r.flowing(r.now)), maxExcuse)
		stuck := !r.frontier.since.IsZero() && r.now.Sub(r.frontier.since) > backlogTime+excuse
		// Defence: later blocks do not hide that the next is withheld.
		if stuck && r.now.Sub(r.frontier.since) > maxPassedBy {
			r.rotas[blockWork].slack = 0
		}
		// Defence: a rival at the tip does not hide that the download is late.
		old := follow.SignedAfter(r.chain.Best(), next.Header) > backlogTime || r.bestChainIsLate()
		// Defence: a block that no peer is free to be asked for is late.
		neglected := r.frontier.since.IsZero() && r.now.Sub(r.frontier.seenAt) > backlogTime
		return demand{late: stuck || old || neglected, stuck: stuck, claims: claims}
	}
	r.frontier = frontier{}
	return demand{}
}

// bestChainIsLate leaves out the rivals, which come before the best chain at random.
func (r *round) bestChainIsLate() bool {
	best := r.chain.Best()
	for next := range r.chain.MissingPayloadsOf(best.Ref()) {
		return follow.SignedAfter(best, next.Header) > backlogTime
	}
	return false
}

// turn moves a rota on. If a peer has the turn and room for more, it returns a round
// in which only that peer is asked.
func (r *round) turn(w work, d demand) *round {
	t := &r.rotas[w]
	passed := min(r.now.Sub(t.seenAt), planTick) // a longer gap was the node's own doing
	t.seenAt = r.now
	t.spendSlack(r.now, passed, d.late)
	needed := d.late && !t.gaining()
	t.chargeHolder(w, r.now, passed, needed)
	if s := t.holder; s != nil && (s.gone || t.holderSlack <= 0 || r.now.Sub(t.askedAt) > idleTurn || (d.late && !d.claims(s))) {
		t.end(r.now)
	}
	// Defence: while a download is not gaining, every peer gets a turn.
	if t.holder == nil && d.late && t.slack <= 0 && !r.now.Before(t.nextAt) {
		t.begin(r.nextInTurn(w, d), w, r.now)
	}
	if t.holder == nil || !needed || !t.holder.freeFor(w, r.now) || r.awaitsBudget(w) {
		return nil
	}
	return &round{Fetcher: r.Fetcher, now: r.now, status: r.status, ready: []*supplier{t.holder}, listed: true, inTurn: true}
}

// awaitsBudget reports that answers are arriving, and that the holder's first request would be
// one too many. On a full link it should take the place of another, but slow peers can pass for one.
func (r *round) awaitsBudget(w work) bool {
	t := &r.rotas[w]
	if t.askedAt.After(t.beganAt) || r.now.Sub(t.beganAt) > maxOverdue || r.flowing(r.now) == 0 {
		return false
	}
	usual := r.newBudget(r.now)
	return !usual.hasRoom(usual.all)
}

// spendSlack charges the download for the time in which it is late.
func (t *rota) spendSlack(now time.Time, passed time.Duration, late bool) {
	switch {
	case !late:
		t.lateSince, t.asked = time.Time{}, false
	case t.lateSince.IsZero():
		t.slack, t.lateSince = maxSlack, now
	default:
		t.slack = max(t.slack-passed, 0)
	}
}

// chargeHolder takes the time in which the holder is at work, and that in which it is needed.
// It could otherwise keep its turn for ever, by being hard to ask and quick to answer.
func (t *rota) chargeHolder(w work, now time.Time, passed time.Duration, needed bool) {
	switch s := t.holder; {
	case s == nil:
	case s.worksOn(w):
		t.holderSlack, t.askedAt = t.holderSlack-passed, now
	case !needed:
		t.askedAt = now // it keeps its turn until it is
	// Defence: a peer cannot sit on its turn.
	case t.asked || !s.freeFor(w, now):
		t.holderSlack -= passed
	}
}

func (t *rota) begin(s *supplier, w work, now time.Time) {
	if s == nil {
		return
	}
	// Its best header may itself be one whose block nobody has, so after a futile turn it is asked for anything.
	t.ownChain, t.asked = s.places[w].futile%2 == 0, false
	s.places[w] = place{since: now, had: true, futile: s.places[w].futile + 1}
	t.holder, t.holderSlack = s, firstSlack+2*s.peer.RTT
	t.beganAt, t.askedAt, t.nextAt = now, now, now.Add(turnGap)
	t.turns++
}

func (t *rota) end(now time.Time) {
	if t.holder.heardAt.After(t.beganAt) {
		pause := min(pauseFactor*now.Sub(t.beganAt), maxPause)
		t.nextAt = later(t.nextAt, now.Add(pause))
	}
	t.holder = nil
}

// nextInTurn is the peer that has waited longest. A connection may not last as long as the
// queue takes, so every other turn is drawn among those that this node dialled and that have had none.
func (r *round) nextInTurn(w work, d demand) *supplier {
	var longest, drawn *supplier
	fresh := 0
	for _, s := range r.suppliers {
		// One that is at work, or rests after a failure of its own, is not being passed over.
		passedOver := s.freeFor(w, r.now) && (d.stuck || !s.worksOn(w))
		if !passedOver || !d.claims(s) || s.places[w].waits(r.now) || r.sparesTurn(s, w) {
			continue
		}
		if longest == nil || s.places[w].since.Before(longest.places[w].since) {
			longest = s
		}
		// Defence: every other turn goes to a peer that the node has just dialled.
		if r.rotas[w].turns%2 == 0 && s.peer.Outbound && !s.places[w].had {
			fresh++
			if r.env.Rand().IntN(fresh) == 0 {
				drawn = s
			}
		}
	}
	if drawn != nil {
		return drawn
	}
	return longest
}

// askNextHeaders asks the peer whose turn it is for the most urgent headers.
func (r *round) askNextHeaders(gaps []stages.Gap) {
	// Defence: a turn is not spent on headers that nobody has.
	if s := r.ready[0]; r.rotas[headerWork].ownChain && s.best != nil {
		if own := r.chain.MissingHeadersOf(s.best.Ref()); len(own) > 0 {
			gaps = own
		}
	}
	for _, gap := range gaps {
		r.shareOut(gap)
	}
}

// askNextBlocks asks the peer whose turn it is for the most urgent blocks that are not on
// their way. If the download is stuck, it asks for the very next block in any case.
func (r *round) askNextBlocks(stuck bool) {
	s, best := r.ready[0], r.chain.Best()
	needs := r.chain.MissingPayloads()
	// Defence: a turn is not spent on blocks that nobody has.
	if r.rotas[blockWork].ownChain && s.best != nil {
		needs = r.chain.MissingPayloadsOf(s.best.Ref())
	}
	if !stuck {
		needs = r.spread(needs)
	}
	q, forced := &request{supplier: s}, stuck
	for need := range needs {
		h, bytes := need.Header, q.bytes+needBytes(need)
		_, asked := r.asked[h.Hash()]
		onItsWay := asked || (follow.SignedAfter(best, h) < follow.RelayedBacklogTime && r.config.Relay.Deliver(h))
		suits := s.nextBlock(h.Height) == h.Height && (forced || !onItsWay) && !s.asked(need) && !s.justLacked(h, r.now)
		forced = false
		if len(q.needs) > 0 && (!suits || bytes > r.mostBlockBytes(s) || len(q.needs) == wire.MaxWants) {
			break
		}
		if suits {
			q.needs, q.bytes = append(q.needs, need), bytes
		}
	}
	if len(q.needs) > 0 {
		r.askPayloads(q)
	}
}
