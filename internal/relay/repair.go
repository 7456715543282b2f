package relay

import (
	"cmp"
	"slices"

	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// repair is a block's state for noticing late chunks and replacing them.
type repair struct {
	reviewTimer machine.Timer
	newsTimer   machine.Timer
	watchers    int // neighbours that said Short

	jilts      int // neighbours that claimed chunks, and have sent nothing in time
	short      bool
	shortSince millis
	recent     [8]arrival // the last chunks that came as expected
	inflow     []millis   // when each chunk came, duplicates too
}

type arrival struct{ at, lateness millis }

// pulls is an exchange's state for repair.
type pulls struct {
	pulled    coding.Set // asked of it
	pullDue   millis     // when the next of those should be at this node's door
	restUntil millis     // it declined, and is not asked before this
	overdue   bool       // it has let a chunk run late
	watching  bool       // it was told that this node is Short
	wanted    coding.Set // what it has pulled, and will get
}

// supply is one subscription's part in a block.
type supply struct {
	from      *exchange
	stripe    int
	expected  millis // at this node's door, by the parent's offer
	appointed millis // and at the earliest, by this node's own wish
	came      bool
	cameAt    millis
}

func byExpected(a, b supply) int { return cmp.Compare(a.expected, b.expected) }

// expect notes what the subscriptions should bring of a block.
func (r *Relay) expect(b *block) {
	b.supplies = r.timetable(b.chunkBytes)
	for i, s := range b.supplies {
		b.supplies[i].from = b.with(r.parents[s.stripe])
	}
}

// timetable predicts when each subscribed chunk reaches the downlink, earliest first.
func (r *Relay) timetable(chunkBytes int) []supply {
	supplies, schedule := make([]supply, 0, wantedStripes+trialsPerRound), &r.timing.schedule
	for stripe, l := range r.parents {
		if l != nil {
			appointed := l.parent.offset.median() + scaled(schedule.wait[stripe], chunkBytes, schedule.chunkBytes)
			supplies = append(supplies, supply{stripe: stripe, appointed: appointed, expected: max(l.ready(stripe), appointed)})
		}
	}
	slices.SortStableFunc(supplies, byExpected)
	busyUntil := make([]millis, len(r.links))
	for i := range supplies {
		s := &supplies[i]
		l := r.parents[s.stripe]
		each := l.perChunk(chunkBytes)
		start := max(s.expected, busyUntil[l.slot])
		busyUntil[l.slot] = start + each
		s.expected = min(start+each*firstChunkShare+l.parent.queueing(chunkBytes)*expectedQueueShare, r.timing.latest())
	}
	slices.SortStableFunc(supplies, byExpected)
	return supplies
}

// asked reports whether a neighbour was pulled from or subscribed to for a chunk.
func (b *block) asked(x *exchange, i int) bool {
	p := &x.link.parent
	return x.pulled.Has(i) || p.stripes.Has(i) || p.asked.Has(i) ||
		slices.ContainsFunc(b.supplies, func(s supply) bool { return s.stripe == i && s.from == x })
}

func (b *block) noteArrival(x *exchange, stripe int, now millis) {
	lateness := millis(0)
	if x.pulled.Has(stripe) {
		if i := slices.IndexFunc(x.errands, func(e errand) bool { return e.stripe == stripe }); i >= 0 {
			x.errands[i].cameAt = now
		}
		lateness = now - x.pullDue
		x.pullDue = max(x.pullDue, now+x.link.perChunk(b.chunkBytes))
	} else if i := slices.IndexFunc(b.supplies, func(s supply) bool { return s.stripe == stripe && s.from == x }); i >= 0 {
		s := &b.supplies[i]
		s.came, s.cameAt, lateness = true, now, now-s.expected
		x.errands = append(x.errands, errand{stripe: stripe, due: s.expected, cameAt: now})
	}
	b.recent[len(b.inflow)%len(b.recent)] = arrival{now, lateness}
	b.inflow = append(b.inflow, now)
}

// doorTime is the time up to which chunks that reached this node's downlink
// have also come through it. While the downlink is the bottleneck every chunk
// is late, and asking for more would only lengthen the queue.
func (r *Relay) doorTime(b *block, now millis) millis {
	window := flowingWithin + 4*r.timing.perByte*millis(b.chunkBytes)
	queued, flowing := now, 0
	for _, a := range b.recent[:min(len(b.inflow), len(b.recent))] {
		if a.at >= now-window {
			queued = min(queued, max(0, a.lateness))
			flowing++
		}
	}
	if flowing < 3 {
		return now
	}
	return now - queued
}

// coming lists the missing chunks that are still on time, and notes who is not.
func (r *Relay) coming(b *block, now millis) (coming, overdue coding.Set) {
	door := r.doorTime(b, now) - r.grace(b)
	for _, s := range b.supplies {
		x := s.from
		if b.have.Has(s.stripe) || x.link.gone {
			continue
		}
		due := s.expected + min(x.link.parent.lateness, maxExcuse)
		if x.need == wire.Done {
			due = min(due, max(x.doneAt, s.appointed)+millis(x.link.parent.stripes.Len())*x.link.perChunk(b.chunkBytes))
		}
		if door > due+slack {
			if overdue.Add(s.stripe); x.has.Has(s.stripe) {
				x.runLate()
			}
		} else if !x.doubtful() {
			coming.Add(s.stripe)
		}
	}
	for x := range b.others {
		switch waiting := x.waiting(); {
		case waiting.Empty():
		case door > x.pullDue+slack+millisOf(x.link.peer.RTT)/4:
			overdue = overdue.Or(waiting)
			x.runLate()
		case !x.doubtful():
			coming = coming.Or(waiting)
		}
	}
	return coming.Without(b.have), overdue
}

// grace is for chunks that are merely late. Where neighbours are breaking their
// word, what is overdue is more likely never to come.
func (r *Relay) grace(b *block) millis {
	if b.jilts >= impatientJilts && !b.congested() {
		return min(r.timing.grace, jiltedGrace)
	}
	return r.timing.grace
}

// adaptGrace waits longer before calling chunks overdue if the last pulls only
// brought duplicates. Where delays vary, hasty pulls would add to the load that
// makes them vary.
func (r *Relay) adaptGrace(b *block) {
	received, pulled := 0, 0
	for x := range b.others {
		received += x.came.Len()
		pulled += x.pulled.Len()
	}
	t := &r.timing
	if wasted := min(pulled, received-tolerableChunks); wasted > 0 && len(b.supplies) >= coding.Needed {
		t.grace = min(t.grace+millis(wasted)*gracePerWaste, t.grace+maxGrace/4, max(maxGrace, (t.done.median()-maxGrace)/2))
	} else {
		t.grace *= graceMemory
	}
}

// doubtful reports a neighbour that may be asked, but is not counted on. Liars
// are the first to claim a block, and if they were waited for one after another,
// a crowd of them could use up seconds.
func (x *exchange) doubtful() bool {
	jilts := x.block.jilts
	return x.got.Empty() && (x.overdue || x.link.struck() || jilts >= manyJilts || jilts > 0 && x.link.parent.proven == 0)
}

func (x *exchange) runLate() {
	if !x.overdue && x.got.Empty() {
		x.block.jilts++
	}
	x.overdue = true
}

func (x *exchange) waiting() coding.Set { return x.pulled.Without(x.came) }

// review makes sure that enough chunks are on their way.
func (r *Relay) review(b *block) {
	if b.done {
		return
	}
	if body, diff := r.ledger.Needs(b.header); !body && !diff {
		r.finish(b, b.have)
		return
	}
	if !b.coded() {
		return
	}
	now := r.age(b)
	coming, overdue := r.coming(b, now)
	if deficit := coding.Needed - b.have.Len() - coming.Len(); deficit > 0 && !r.merelySlow(b) {
		unfilled := r.pull(b, now, deficit+pullMargin, coming, overdue)
		if unfilled > pullMargin || deficit > largeDeficit || b.jilts >= manyJilts {
			r.askForNews(b, now)
		}
	}
	if !b.offered && now.duration() > lateOffer {
		r.makeOffers(b)
	}
	if b.reviewTimer == nil {
		wait := max(reviewEvery, (now-b.progress)/8)
		b.reviewTimer = r.env.After(wait.duration(), func() {
			b.reviewTimer = nil
			r.review(b)
		})
	}
}

// pull asks for chunks from those who can deliver soonest, and returns how many
// it found nobody to ask for.
func (r *Relay) pull(b *block, now millis, count int, coming, overdue coding.Set) int {
	wanted := coding.Everything().Without(b.have).Without(coming)
	var asks []*wire.Pull
	var asked []*exchange
	for ; count > 0; count-- {
		x := r.bestToPull(b, now, wanted)
		if x == nil {
			break
		}
		// An overdue chunk may yet come, and then a different one is worth more.
		choice := x.has.And(wanted).Without(x.pulled)
		if fresh := choice.Without(overdue); !fresh.Empty() {
			choice = fresh
		}
		i := r.pick(choice)
		wanted.Remove(i)
		x.ask(i, now)
		r.counters.Pulled++
		n := slices.Index(asked, x)
		if n < 0 {
			n, asked, asks = len(asked), append(asked, x), append(asks, &wire.Pull{Block: b.header.Hash()})
		}
		asks[n].Chunks.Add(i)
	}
	for n, x := range asked {
		r.env.Send(x.link.peer, asks[n])
	}
	return count
}

// ask notes that a chunk is being pulled, and when it should come.
func (x *exchange) ask(stripe int, now millis) {
	l, size, ahead := x.link, x.block.chunkBytes, x.waiting().Len()
	due := now + millisOf(l.peer.RTT) + l.parent.queueing(size)*expectedQueueShare + millis(ahead+1)*l.perChunk(size)
	if ahead == 0 {
		x.pullDue = due
	}
	x.pulled.Add(stripe)
	x.errands = append(x.errands, errand{stripe: stripe, pulled: true, due: due, cameAt: never})
}

func (r *Relay) bestToPull(b *block, now millis, wanted coding.Set) (best *exchange) {
	var least millis
	for x := range b.others {
		if x.has.And(wanted).Without(x.pulled).Empty() || now < x.restUntil {
			continue
		}
		// The window opens as a neighbour delivers, so one that only promises
		// holds up few chunks, and one that is all there is fills its path.
		l, waiting := x.link, x.waiting().Len()
		window := min(pullWindow*coding.MaxChunkBytes/b.chunkBytes+x.got.Len(), b.pullLimit())
		if x.doubtful() {
			window = 1
		} else if l.parent.proven == 0 && x.got.Empty() {
			window = strangerPullWindow
		}
		if waiting >= window || waiting > 0 && x.overdue && now > x.pullDue+slack+r.timing.grace {
			continue
		}
		ahead := waiting + x.has.And(l.parent.stripes).Without(x.got).Len()
		cost := millisOf(l.peer.RTT) + millis(ahead+1)*l.perChunk(b.chunkBytes) + l.parent.queueing(b.chunkBytes)*expectedQueueShare + l.penalty()
		if x.doubtful() {
			cost += patience
		} else if x.overdue {
			cost += overduePenalty
		}
		if best == nil || cost < least {
			best, least = x, cost
		}
	}
	return best
}

// pick draws from a set, so that neighbours pull different chunks and can swap.
func (r *Relay) pick(s coding.Set) int {
	n := r.env.Rand().IntN(s.Len())
	for i := range s.All() {
		if n--; n < 0 {
			return i
		}
	}
	panic("unreachable")
}

// askForNews asks neighbours to report the chunks that they get: the near ones
// at first, and the further ones as the wait grows longer than their answers.
func (r *Relay) askForNews(b *block, now millis) {
	if !b.short {
		b.short, b.shortSince = true, now
		r.counters.Short++
	}
	for x := range b.others {
		if !x.watching && x.need != wire.Done && millisOf(x.link.peer.RTT) <= nearRTT+2*(now-b.shortSince) {
			x.watching = true
			r.tell(x, b.have, wire.Short)
		}
	}
}

func (r *Relay) tell(x *exchange, holds coding.Set, need wire.Need) {
	x.told = holds
	r.introduce(x)
	r.env.Send(x.link.peer, &wire.Have{Block: x.block.header.Hash(), Chunks: holds, Need: need})
}

func (r *Relay) introduce(x *exchange) {
	if !x.introduced {
		x.introduced = true
		r.env.Send(x.link.peer, &wire.Announce{Header: x.block.header})
	}
}

// scheduleNews reports new chunks to those who are short, a few at a time.
func (r *Relay) scheduleNews(b *block) {
	if b.watchers == 0 || b.done || b.newsTimer != nil {
		return
	}
	b.newsTimer = r.env.After(newsEvery, func() {
		b.newsTimer = nil
		for x := range b.others {
			r.sendNews(x)
		}
	})
}

func (r *Relay) sendNews(x *exchange) {
	b := x.block
	if x.need != wire.Short || b.done || b.have.Without(x.told).Without(x.has).Without(x.queued).Empty() {
		return
	}
	need := wire.Receiving
	if x.watching {
		need = wire.Short
	}
	r.tell(x, b.have, need)
}

func (r *Relay) onHave(l *link, m *wire.Have) {
	b := r.find(m.Block)
	if b == nil {
		l.earlyHave = m
		return
	}
	x := b.with(l)
	if x.need == wire.Done && m.Need != wire.Done {
		return // it has been overtaken
	}
	x.has = m.Chunks.Or(x.came)
	switch {
	case x.need == wire.Done || x.need == m.Need:
	case m.Need == wire.Done:
		x.need, x.doneAt = wire.Done, r.age(b)
		r.withdraw(x)
		r.config.Announced(l.peer, b.header)
	case m.Need == wire.Short:
		x.need = wire.Short
		b.watchers++
		if r.sendNews(x); b.done && x.told.Empty() {
			r.tell(x, b.have, wire.Done)
		}
	}
	if b.short {
		r.review(b)
	}
}

func (r *Relay) onDecline(l *link, m *wire.Decline) {
	if b := r.find(m.Block); b != nil {
		x := b.with(l)
		if x.waiting().And(m.Chunks).Empty() {
			return
		}
		x.pulled = x.pulled.Without(m.Chunks)
		x.errands = slices.DeleteFunc(x.errands, func(e errand) bool { return e.cameAt == never && m.Chunks.Has(e.stripe) })
		x.restUntil = r.age(b) + restAfterDecline
		r.review(b)
	}
}
