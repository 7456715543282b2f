package relay

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// recent holds the last three samples. Their median ignores one lost packet,
// and still follows a real change within two blocks.
type recent [3]millis

func (s *recent) add(sample millis, first bool) {
	if first {
		*s = recent{sample, sample, sample}
	}
	*s = recent{s[1], s[2], sample}
}

func (s *recent) median() millis { return max(min(s[0], s[1]), min(max(s[0], s[1]), s[2])) }

// timing is what a node has learnt about its own part in recent blocks.
type timing struct {
	trained     bool
	fresh       bool                 // the times have been measured since the last plan
	ready       [coding.Total]recent // when each stripe is here
	done        recent               // when all are
	perByte     millis               // at which chunks come in
	queued      millis               // the usual wait at the downlink
	unexplained recent               // lateness that most parents share, and the downlink does not explain
	chunkBytes  float32              // the largest lately
	offeredAt   time.Time
	round       int
	unneeded    int    // blocks in a row that the ledger did not want
	grace       millis // added to the slack before a chunk is overdue
	downlink    recent // bytes a millisecond
	schedule    schedule
	planTimer   machine.Timer
}

// latest is the longest that the node will count on any subscription. Without
// it a parent could stall the node by announcing that it will be very late.
func (t *timing) latest() millis { return t.done.median()*1.25 + 100 }

// parent is a neighbour's standing as a supplier.
type parent struct {
	offer       *wire.Offer
	offset      recent // from this node seeing a header to the neighbour's seeing it, plus the flight here
	lateness    millis // by which its chunks miss its offers
	proven      int    // stripes that it has shown it will deliver
	strikes     float32
	congested   bool // this node's downlink is too thin for a backlog, which takes the stream
	tardyBlocks int  // in a row, of which it sent chunks and none in time

	stripes    coding.Set // subscribed and granted
	asked      coding.Set // subscribed, and awaiting the grant
	askedAt    time.Time
	askedRound int
	serial     uint32
	awaited    uint32 // the serial that asked last for more
	spare      int

	revoked   int // stripes that it has taken back since the last block began
	revokedAt time.Time
}

// rate is the uplink that it claims, in bytes a millisecond.
func (p *parent) rate() float32 {
	if p.offer == nil {
		return assumedUplink
	}
	return min(max(float32(p.offer.UploadKbps)/8, minUplink), maxUplink)
}

// queueing is how long its uplink takes for all the stripes that it pushes.
func (p *parent) queueing(chunkBytes int) millis {
	if p.offer == nil {
		return 0
	}
	return min(millis(float32(int(p.offer.Load)*chunkBytes)/p.rate()), longestUploadWindow)
}

// ready is when, by its offer, a stripe could begin to arrive from it.
func (l *link) ready(stripe int) millis {
	p := &l.parent
	if len(p.offer.Ready) == 0 || p.offer.Ready[stripe] == wire.Never {
		return never
	}
	return p.offset.median() + millis(p.offer.Ready[stripe])*millis(p.offer.UnitMs)
}

// perChunk is the time that each chunk takes on the connection. Its pace or
// congestion window limits it sooner than either end's link.
func (l *link) perChunk(chunkBytes int) millis {
	window := sprayWindowBytes
	if l.peer.TCP || l.parent.congested {
		window = windowBytes
	}
	return millis(chunkBytes) * max(millisOf(l.peer.RTT)/window, millis(1/l.parent.rate()))
}

// penalty is what its record adds to any time that it offers.
func (l *link) penalty() millis {
	return l.parent.lateness + millis(l.parent.strikes)*strikePenalty
}

// settle learns from a block once its stragglers have come, makes offers, and
// plans when the neighbours' offers are in.
func (r *Relay) settle(b *block) {
	t := &r.timing
	if t.unneeded++; b.rebuilt || b.doneAt > 0 {
		t.unneeded = 0
	}
	if !b.crowded && b.coded() {
		// Small blocks meet no queues. Trees fitted to them would lead the next
		// large one through thin uplinks, so they teach only who is withholding.
		t.chunkBytes = max(float32(b.chunkBytes), t.chunkBytes*sizeMemory)
		telling := float32(b.chunkBytes) >= t.chunkBytes/4
		r.judgeParents(b, telling)
		r.adaptGrace(b)
		if telling {
			r.learnTimes(b)
		}
	}
	if r.env.Now().Sub(t.offeredAt) < leastRound || !t.trained {
		return
	}
	t.offeredAt = r.env.Now()
	t.round++
	r.shed()
	if !b.offered {
		r.makeOffers(b)
	}
	stop(&t.planTimer)
	t.planTimer = r.env.After(planAfter, func() {
		t.planTimer = nil
		r.plan()
	})
}

func (r *Relay) learnTimes(b *block) {
	t := &r.timing
	all, first := max(b.doneAt, b.progress), b.doneAt
	if b.rebuilt {
		all = min(all, b.doneAt+slack)
	}
	wait := r.rootsTime(b)
	all += wait
	for i := range t.ready {
		at := never
		if b.have.Has(i) || b.rebuilt {
			at = all
		}
		if b.have.Has(i) {
			at = min(at, b.arrived[i]+wait)
		}
		// A stripe that broke is withdrawn at once. Were it offered for one more
		// round, neighbours would take it up and offer it in their turn, and the
		// rumour of a tree that has no root could go round for ever.
		broken := at >= b.doneAt && t.ready[i].median()+brokenAfter < b.doneAt
		t.ready[i].add(at, !t.trained || broken)
		first = min(first, at)
	}
	t.done.add(all, !t.trained)
	if middle := len(b.supplies) / 2; middle > 0 {
		t.queued = b.sharedLateness(middle)
	}
	t.perByte = (b.doneAt - first) / millis(coding.Needed*b.chunkBytes)
	t.downlink.add(b.downlink, !t.trained)
	t.trained, t.fresh = true, true
}

// judgeParents compares what came with what was offered. Chunks expected at
// about the same time meet the same queue at this node's own downlink, so only
// lateness beyond that of their quicker fellows counts against a parent.
func (r *Relay) judgeParents(b *block, telling bool) {
	type tally struct {
		excess          millis
		count, withheld int
	}
	if telling {
		r.timing.unexplained.add(b.unexplainedLateness(), false)
	}
	tallies, unexplained := make([]tally, len(b.exchanges)), r.timing.unexplained.median()
	for i, s := range b.supplies {
		if s.from.link.gone {
			continue
		}
		t := &tallies[s.from.link.slot]
		if s.came {
			excuse := max(0, b.sharedLateness(i)-unexplained)
			t.excess += min(max(s.cameAt-s.expected-excuse, -maxExcuse), maxExcess)
			t.count++
		} else if missedBy := b.doneAt - s.expected; missedBy > 0 {
			t.excess += min(missedBy+slack, maxExcess)
			t.count++
			// A parent that was done by the appointment had only to keep it.
			if missedBy > withheldAfter || s.from.need == wire.Done && s.from.doneAt < s.appointed {
				t.withheld++
			}
		}
	}
	for x := range b.others {
		p, t := &x.link.parent, tallies[x.link.slot]
		if t.count == 0 {
			p.lateness *= forgiveness
		} else if telling {
			p.lateness += (max(0, t.excess/millis(t.count)) - p.lateness) * latenessGain
		}
		r.judgeDelivery(x, t.withheld)
	}
}

// sharedLateness is the lower quartile of lateness around the i-th supply.
func (b *block) sharedLateness(i int) millis {
	const around = 6
	late := make([]millis, 0, 2*around+1)
	for _, s := range b.supplies[max(0, i-around):min(len(b.supplies), i+around+1)] {
		if s.came {
			late = append(late, s.cameAt-s.expected)
		}
	}
	if len(late) == 0 {
		return 0
	}
	slices.Sort(late)
	return max(0, late[len(late)/4])
}

func (r *Relay) makeOffers(b *block) {
	t := &r.timing
	b.offered = true
	unit := min(max(1, int(t.done.median())/(wire.Never-1)+1), 255)
	ready := make([]byte, coding.Total)
	for i := range ready {
		if ready[i] = wire.Never; t.trained && t.ready[i].median() < never {
			ready[i] = byte(min(min(t.ready[i].median(), t.done.median())/millis(unit)+0.5, wire.Never-1))
		}
	}
	r.stagger()
	g := r.countGrants()
	for l := range r.neighbours {
		x, standing := b.with(l), r.standing(l)
		l.child.credit = max(grantsPerRound, l.child.stripes.Len(), x.queued.Len())
		// Most neighbours neither give nor take, and need only an occasional word.
		if x.came.Or(l.child.stripes).Or(l.parent.stripes).Empty() && l.child.offers >= eagerOffers && (t.round+l.slot)%idleOfferEvery != 0 {
			continue
		}
		l.child.offers++
		r.env.Send(l.peer, &wire.Offer{
			Block:        b.header.Hash(),
			ElapsedMs:    uint32(r.age(b)),
			UnitMs:       uint8(unit),
			Ready:        ready,
			UploadKbps:   uint32(r.uplink.rate * 8),
			Load:         uint16(g.load[standing]),
			Spare:        uint16(min(g.spare(l, standing), l.child.credit)),
			Receipts:     x.receipts,
			Appointments: t.schedule.appointments(l.parent.stripes),
			ChunkBytes:   uint16(t.schedule.chunkBytes),
		})
	}
}

func (r *Relay) onOffer(l *link, m *wire.Offer) {
	b := r.find(m.Block)
	if b == nil {
		return
	}
	x := b.with(l)
	if x.offered {
		return
	}
	x.offered = true
	p := &l.parent
	// This node would have seen the header sooner had the neighbour's copy been
	// sooner, so the offset is never negative, whatever is claimed.
	p.offset.add(max(0, r.age(b)-millis(m.ElapsedMs)), p.offer == nil)
	p.offer, p.spare = m, int(m.Spare)
	r.noteReceipts(x, m)
}
