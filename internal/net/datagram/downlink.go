package datagram

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/net/congestion"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

// downlink shares the node's downlink among the peers that push to it.
type downlink struct {
	congestion.Bottleneck
	throughput congestion.Throughput // while there are no voters
	order      congestion.Order
	parents    []*Link // those with a share, which alone vote on the link's state
	voters     int     // as of the last review

	mostlyAllotted bool

	announced tokenbucket.Limit // the whole link's, when grants were last compared with it
	heldAt    time.Duration     // when a parent last said that credit held it back
	heardAt   time.Duration     // when any datagram last came
	tipAt     time.Duration     // when a parent's piece last came
	loss      lossRate
	answerers answerers
	room      room

	sparedUntil time.Duration // the parents leave room for an urgent answer
}

// answerers are the peers whose history has come in this period of answerersPeriod, and in the last.
type answerers struct {
	current, previous congestion.PeerSet
	since             time.Duration
}

func (a *answerers) add(now time.Duration, peer uint32) {
	if now-a.since >= answerersPeriod {
		*a = answerers{previous: a.current, since: now}
	}
	a.current.Add(peer)
}

func (a *answerers) count() int { return (a.current | a.previous).Len() }

// portions divides the downlink's queue among them, so that one alone holds its own as well as several do.
func (a *answerers) portions() uint8 {
	return uint8(max(congestion.QueuePortions/max(a.count(), 1), 1) - 1)
}

func newDownlink(now time.Duration) downlink {
	return downlink{
		Bottleneck: congestion.NewBottleneck(now, downlinkGuess, downlinkTargetDelay),
		heldAt:     now - heldDelay, tipAt: now - heldDelay, sparedUntil: now, heardAt: now, answerers: answerers{since: now},
	}
}

func (d *downlink) busy(now time.Duration) bool {
	return d.Busy(now) || d.throughput.Full(now) || d.held(now)
}

// held reports that credit holds back the parents that have most of the link. A few of
// them, with a backlog or a lie, say nothing of why the others are late.
func (d *downlink) held(now time.Duration) bool {
	if now-d.heldAt >= reportDelay {
		return false
	}
	shares := 0.0
	for _, l := range d.parents {
		if now-l.in.heldAt < heldDelay {
			shares += l.in.share
		}
	}
	// Defence: one parent cannot make a downlink look full.
	return shares >= mostOfLink
}

func (d *downlink) allot(l *Link, share float64) {
	share = min(max(share, 0), 1)
	was := l.in.share
	if share == was {
		return
	}
	l.in.share = share
	if was == 0 {
		d.parents = append(d.parents, l)
	} else if share == 0 {
		d.parents = slices.DeleteFunc(d.parents, func(other *Link) bool { return other == l })
	}
	d.countVoters()
	// A smaller share can wait for the next report, as a peer that is asked for less sends less.
	if share > max(was, minShare) {
		l.in.reportBy(l.in.reportedAt)
		l.touch()
	}
}

// countVoters lets fewer than a quorum of parents speak for the link only if most of
// it is theirs. Otherwise their own narrow paths would pass for it.
func (d *downlink) countVoters() {
	d.voters, d.ChosenVoters = 0, 0
	shares, all := 0.0, 0.0
	for _, l := range d.parents {
		all += l.in.share
		if l.in.votes() {
			d.voters++
			shares += l.in.share
		}
		if l.in.votes() && l.peer.Outbound {
			d.ChosenVoters++
		}
	}
	d.mostlyAllotted = all >= mostOfLink
	if d.voters > 0 && shares < mostOfLink {
		d.voters = max(d.voters, congestion.Quorum)
	}
}

// votes leaves out tunnels, whose delays are mostly those of their own congestion control.
func (in *receiver) votes() bool { return in.share > 0 && !in.tunnelled }

func (d *downlink) grant(now time.Duration, share float64) tokenbucket.Limit {
	share = max(share, minShare)
	if now < d.sparedUntil {
		share *= besideUrgent
	}
	return d.Limit(now).Scale(share)
}

// add measures the link by a run that has arrived.
func (d *downlink) add(l *Link, r *Run, arrival, queue time.Duration, lost int) {
	if r.Class != Signal {
		l.in.arrived[r.Class] += int64(r.Datagrams() * r.pieceBytes())
	}
	s := congestion.Sample{Peer: l.id, Left: arrival, Queue: queue, Bytes: r.wireBytes(), Packets: r.Datagrams(), Chosen: l.peer.Outbound}
	if l.in.share > 0 {
		s.Votes, s.Lost, s.Held = l.in.votes(), lost, r.Held
	}
	evidence := congestion.EvidenceOf(queue, r.Class == History && !r.Tunnelled)
	// A peer that has only ever met a full downlink takes that queue for a part of its path.
	if !r.inPieces() && arrival-d.heardAt > idleGap+congestion.Time(float64(s.Bytes), d.Rate()) {
		l.in.witnessUntil = arrival + congestion.BaseEpoch
	}
	d.heardAt = arrival
	passage := congestion.Passage{Entered: arrival - queue, Queue: queue}
	if !r.Tunnelled && !d.order.Follow(&l.in.trail, passage) {
		// Nor does it raise the limit, so a false witness can only keep that as it is.
		s.Votes, s.Lost, s.Held, evidence = false, 0, false, congestion.Unknown
	} else if l.peer.Outbound && arrival < l.in.witnessUntil {
		d.order.Witness(passage)
	}
	if l.in.share > 0 && r.Class == Tip {
		d.tipAt = arrival
	}
	if r.Held && l.in.share > 0 {
		d.heldAt = arrival
	}
	s.Inferred = r.Tunnelled // a stream delivers in bunches
	// Defence: history that nobody asked for says nothing of the downlink.
	answer := r.Class == History && !l.peer.Unasked
	if answer {
		d.answerers.add(arrival, l.id)
	}
	// History backs off at a far shorter queue than the parents keep, so beside them it would get almost nothing.
	if answer && l.peer.Urgent && !r.Tunnelled && d.busy(arrival) {
		d.sparedUntil = arrival + urgentPause
	}
	s.Held = s.Held && arrival >= d.sparedUntil // or the estimate would rise until they filled the link again
	if d.voters == 0 && (answer || (r.Class == Tip && l.in.share > 0 && d.mostlyAllotted)) {
		d.throughput.Add(&d.Bottleneck, arrival, s.Bytes, evidence)
		s.Held = s.Held && !d.throughput.Full(arrival)
	}
	if d.Add(s, d.voters) && differ(d.announced, d.Limit(arrival)) {
		d.review(arrival)
	}
}

// review tells the parents of a limit that has changed much. A rise matters only to
// those that the old one held back.
func (d *downlink) review(now time.Duration) {
	d.announced = d.Limit(now)
	d.countVoters()
	for _, l := range d.parents {
		in := &l.in
		grant := d.grant(now, in.share)
		fell := grant.Rate < in.granted.Rate
		if differ(grant, in.granted) && (fell || now-in.heldAt < activeFor) {
			in.reportBy(max(now, in.reportedAt+reportDelay))
			l.touch()
		}
	}
}

func differ(a, b tokenbucket.Limit) bool {
	far := func(x, y float64) bool { return max(x, y) > grantChange*min(x, y) }
	return far(a.Rate, b.Rate) || far(a.Burst, b.Burst)
}
