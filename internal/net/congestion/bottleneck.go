package congestion

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

const (
	// MinRate is 128 kbit/s. No evidence takes an estimate lower, so that there is
	// always traffic enough to correct it.
	MinRate = 16e3
	// maxRate is 10 Gbit/s.
	maxRate = 1.25e9

	// queueNoise is the delay that timers, interrupts and drift explain.
	queueNoise = 4 * time.Millisecond
	// A round lasts at least minRound, which is ten times the grain of the clock that
	// reads a socket. It is abandoned after a silence of maxGap.
	minRound = 10 * time.Millisecond
	maxGap   = 150 * time.Millisecond
	// Quorum is how many peers must see a delay or a loss for it to be the shared link's.
	Quorum = 3
	// It takes witnessShare of the voters to lower an estimate.
	witnessShare = 0.4
	// A round waits for half of the voters, up to wideQuorum, but only for patientRound.
	wideQuorum   = 8
	patientRound = 40 * time.Millisecond

	// The link is full once its queue has grown by minGrowth, at a slope of at least
	// minSlope and over minEvidence bytes. A Reno flow beside us grows a queue ten
	// times as slowly, and says nothing about the room that is left.
	minGrowth   = 8 * time.Millisecond
	minSlope    = 0.05
	minEvidence = 8 * PacketBytes
	// The queue must also have reached fullQueue. Less than that can be common to all peers
	// by chance, when their own links are thin and fill with the same block.
	fullQueue = 25 * time.Millisecond
	// Parents get a block at the same moment, so the queues of their uplinks grow and overflow
	// together, and pass for the downlink's. So its queue must reach fullTarget of the target delay.
	// And since a link that is really full says so again at once, each verdict leaves leastKept of the estimate.
	fullTarget = 0.7
	leastKept  = 0.5
	// SwampedQueue is longer than one block makes the queue of any parent that keeps up. A link
	// with such a queue carries so little that verdicts are many seconds apart, so each counts in full.
	SwampedQueue = 2 * time.Second

	// Losses are judged lossSample packets at a time. With a queue, a share of
	// overflowLoss is five times what chance takes on a bad path. Without one, as
	// behind a policer, it takes policedLoss, suffered by policedShare of the senders.
	lossSample   = 48
	overflowLoss = 0.1
	policedShare = 0.85
	policedLoss  = 0.3
	// Losses that are learnt of late lower the estimate by maxCorrection at most.
	maxCorrection = 0.25
	// A sample may grow to maxLossSample while too few peers have reported theirs.
	maxLossSample = 8 * lossSample

	// horizon is about how long a change of limit takes to show, on a long path.
	// The limit aims to fill or drain the queue to its target delay in that time.
	horizon = 300 * time.Millisecond
	minGain = 0.8
	// A probe's step grows to a doubling over probeRamp of sending that met no queue.
	probeRamp = 400 * time.Millisecond
	// An uplink hears of its queue a round trip late, when a burst has mostly left. So for
	// cautiousFor after it has built one, it is probed at cautiousProbe times its estimate,
	// and by as much more for each maxUnproved of sending that builds none. A burst that
	// outlasts probeRamp with no queue shows that the link has grown.
	cautiousProbe = 1.05
	cautiousFor   = time.Minute
	// It has built a queue if that has grown by minGrowth within builtWithin of being empty.
	builtWithin = time.Second

	// maxUnproved is longer than a block takes on any link that keeps up.
	maxUnproved = 1500 * time.Millisecond
	// measuredFor spans a few blocks.
	measuredFor = 10 * time.Second

	// After an overflow the target delay is half of the queue that was seen, but at least
	// minTargetDelay. It doubles again in about targetDelayRecovery.
	minTargetDelay      = 2 * time.Millisecond
	targetDelayRecovery = 2 * time.Minute
)

// Sample is a run of one peer's datagrams that has crossed the link, or failed to.
type Sample struct {
	Peer uint32
	// Chosen says that this node dialled the peer, which is then seldom hostile.
	Chosen bool
	// Left is when the last of it left the link's queue.
	Left time.Duration
	// Inferred says that Left was not seen, and so proves no rate.
	Inferred bool
	// Queue is how long it was delayed, here or elsewhere on its path.
	Queue time.Duration
	// Votes is false if Queue is unknown or the peer is not to be believed. Its
	// bytes still count.
	Votes   bool
	Bytes   int  // that got through
	Packets int  // that got through
	Lost    int  // packets
	Held    bool // the limit had kept it waiting
	Delayed bool // it met a queue that may be this link's, whatever Queue says
}

// point is the link at one moment.
type point struct {
	left  time.Duration
	queue time.Duration
	total int64 // bytes delivered by then
}

type vote struct {
	point
	peer   uint32
	chosen bool
}

// Bottleneck measures one direction of a node's access link, and limits its use.
//
// Samples are gathered in rounds. The link's own queue in a round is a low
// quantile, a third of the way up the peers' least delays: a peer can add delay of its
// own, but none escapes the shared queue. So liars must be two thirds of a round to
// invent a queue, and a third to hide one; an overflow shows even then. A peer that the
// node chose is believed alone if it sees less, since most others may have thin uplinks.
// Between blocks liars can have whole rounds to themselves, so the estimate falls only
// if a share of the chosen peers bears that out too.
type Bottleneck struct {
	// ChosenVoters is how many of the voters this node dialled. The owner keeps it up to date.
	ChosenVoters int
	// Vouched says that some peer's runs have lately met no queue. The owner keeps it up to date.
	Vouched bool
	// Uplink says that the link is the way out. The owner sets it before the first sample.
	Uplink bool

	rate      float64       // the estimate
	probe     float64       // what is being tried; never below rate
	former    float64       // the estimate of an uplink before fewer than a Quorum lowered it, or zero
	calm      time.Duration // for which the limit has held traffic back from an empty queue
	unproved  time.Duration // for which it has held traffic back since the link was last full
	settledAt time.Duration
	emptyAt   time.Duration // when an uplink last had no queue
	roomFor   time.Duration // for which this burst has been held back from an empty uplink
	builtAt   time.Duration // when it last built one

	// targetDelay is the queue that a burst may cause, as of overflowedAt.
	targetDelay, maxTargetDelay time.Duration
	overflowedAt                time.Duration
	overflows                   uint64
	correctedAt                 time.Duration // for losses that were learnt of late

	last      point // the latest sample
	lastBytes int   // of that
	queued    point // the latest round's verdict
	// anchor is where the queue began to grow. The link has been busy ever since.
	anchor    point
	anchored  bool
	witnesses Witnesses // that have voted since

	round  round
	losses losses
}

// PeerSet counts distinct peers, a little too low once there are dozens.
type PeerSet uint64

// Add puts a peer in the set.
func (s *PeerSet) Add(peer uint32) { *s |= 1 << (peer % 64) }

// Remove takes a peer out.
func (s *PeerSet) Remove(peer uint32) { *s &^= 1 << (peer % 64) }

// Len counts them.
func (s PeerSet) Len() int { return bits.OnesCount64(uint64(s)) }

// IsShare reports whether the set has enough of the voters to lower an estimate.
func (s PeerSet) IsShare(voters int) bool {
	return s.Len() >= max(int(float64(min(voters, 64))*witnessShare), min(voters, Quorum), 1)
}

// Witnesses are the peers that have seen a delay or a loss.
type Witnesses struct {
	PeerSet
	chosen PeerSet
}

// Add takes in a peer.
func (w *Witnesses) Add(peer uint32, chosen bool) {
	w.PeerSet.Add(peer)
	if chosen {
		w.chosen.Add(peer)
	}
}

// Trusts reports whether enough of some witnesses are peers that this node chose. Anyone
// can make up the numbers of the others, by dialling it.
func (b *Bottleneck) Trusts(w Witnesses) bool {
	// Defence: peers that dialled a node cannot by themselves lower its estimates.
	return w.chosen.Len() >= int(float64(b.ChosenVoters)*witnessShare)
}

// TrustsDelays is Trusts for those that report a queue. With next to no chosen voters any witnesses
// would do, so then nobody must contradict them. One that hides a real queue cannot hide its overflow.
func (b *Bottleneck) TrustsDelays(w Witnesses) bool {
	// Defence: a node that has dialled few of its peers believes no queue that one of them does not meet.
	return b.Trusts(w) && (b.ChosenVoters >= Quorum || !b.Vouched)
}

type round struct {
	start    point
	votes    []vote // one for each peer
	held     bool
	inferred bool
	delayed  bool // its last sample
	idled    bool // the link stood empty at some time
}

type losses struct {
	packets, lost int
	late          int       // of the lost, those whose bytes had been counted as delivered
	peers         Witnesses // that lost any
	senders       PeerSet
	queue         time.Duration
	rate          float64 // of the quickest round
	bytes         float64 // delivered in all of them
	span          time.Duration
}

// NewBottleneck starts from a guess at the rate. A burst may queue for up to
// targetDelay, unless the link turns out to hold less.
func NewBottleneck(now time.Duration, guess float64, targetDelay time.Duration) Bottleneck {
	long := point{left: now - time.Hour}
	return Bottleneck{
		rate: guess, probe: guess, calm: probeRamp, settledAt: long.left, emptyAt: long.left, builtAt: long.left,
		targetDelay: targetDelay, maxTargetDelay: targetDelay, overflowedAt: long.left, correctedAt: long.left,
		last: long, queued: long,
	}
}

// Rate is the estimate of what the link has available.
func (b *Bottleneck) Rate() float64 { return b.rate }

// Overflows counts the times that the link's queue was found to be dropping packets.
func (b *Bottleneck) Overflows() uint64 { return b.overflows }

// Overflowing reports whether recent losses are explained by this link.
func (b *Bottleneck) Overflowing(now time.Duration) bool { return now-b.overflowedAt < horizon }

// Queue is the delay in the link's queue. One that has not been seen for a while
// is taken to have drained.
func (b *Bottleneck) Queue(now time.Duration) time.Duration {
	unseen := max(now-b.last.left, 0)
	return max(b.queued.queue-unseen, 0)
}

// Busy reports whether the link is full.
func (b *Bottleneck) Busy(now time.Duration) bool {
	return b.Queue(now) > queueNoise || b.Overflowing(now)
}

// Limit is what all peers together may put on the link.
func (b *Bottleneck) Limit(now time.Duration) tokenbucket.Limit {
	targetDelay := b.targetDelayAt(now)
	gain := max(1+float64(targetDelay-b.Queue(now))/float64(horizon), minGain)
	return tokenbucket.Limit{Rate: b.probe * gain, Burst: b.rate * targetDelay.Seconds()}
}

func (b *Bottleneck) targetDelayAt(now time.Duration) time.Duration {
	growth := 1 + float64(now-b.overflowedAt)/float64(targetDelayRecovery)
	return min(time.Duration(float64(b.targetDelay)*growth), b.maxTargetDelay)
}

// Raise takes in proof that the link has carried a rate.
func (b *Bottleneck) Raise(rate float64) {
	b.rate = max(b.rate, min(rate, maxRate))
	b.probe = max(b.probe, b.rate)
}

// Lower takes in proof that the link carries no more than a rate.
func (b *Bottleneck) Lower(rate float64) {
	rate = max(rate, MinRate)
	if rate < b.rate {
		b.rate, b.probe = rate, rate
	}
}

// Measured reports whether the estimate is the rate that the link lately had when full.
func (b *Bottleneck) Measured(now time.Duration) bool { return now-b.settledAt < measuredFor }

// NearlyFull reports whether an uplink has lately been measured, or has built a queue. Sending
// much above its estimate would then overflow it before any report could say so.
func (b *Bottleneck) NearlyFull(now time.Duration) bool {
	return b.Uplink && (b.Measured(now) || now-b.builtAt < cautiousFor)
}

// Add takes in samples in the order in which they crossed the link. Voters is how
// many peers could vote at present. It reports whether the limit may have changed.
func (b *Bottleneck) Add(s Sample, voters int) bool {
	r := &b.round
	now := point{left: max(s.Left, b.last.left), queue: s.Queue, total: b.last.total + int64(s.Bytes)}
	// One peer alone cannot make the link seem to have stood idle.
	entered := s.Left - max(s.Queue, b.queued.queue)
	if entered-b.last.left > b.longestGap(s) {
		*r = round{start: now, votes: r.votes[:0]}
		b.anchored, b.roomFor = false, 0
		b.queued.queue = 0
	} else if entered-b.last.left > queueNoise {
		r.idled = true
	}
	b.last, b.lastBytes = now, s.Bytes
	r.held = r.held || s.Held
	r.delayed = s.Delayed
	r.inferred = r.inferred || s.Inferred
	if s.Votes {
		r.vote(vote{now, s.Peer, s.Chosen})
		b.witnesses.Add(s.Peer, s.Chosen && s.Queue >= fullQueue) // or liars could add to a short queue that is real
	}
	b.losses.add(s)
	if !r.complete(now, voters) {
		return false
	}
	b.endRound(voters)
	*r = round{start: now, votes: r.votes[:0]}
	return true
}

// longestGap is the silence before a sample that ends a round. Under a very low estimate the limit itself
// makes longer pauses than maxGap, and without rounds nothing would ever raise it.
func (b *Bottleneck) longestGap(s Sample) time.Duration {
	if b.Uplink && s.Held {
		return max(maxGap, 2*Time(float64(b.lastBytes), b.rate))
	}
	return maxGap
}

// AddLate takes in the loss of packets that a sample had counted as delivered.
func (b *Bottleneck) AddLate(peer uint32, chosen bool, lost int) {
	before := b.losses.lost
	b.losses.add(Sample{Peer: peer, Chosen: chosen, Lost: lost})
	b.losses.late += b.losses.lost - before
}

func (r *round) complete(now point, voters int) bool {
	switch span := now.left - r.start.left; {
	case span < minRound:
		return false
	case span < patientRound:
		return r.hasQuorum(voters) && len(r.votes) >= min(voters/2, wideQuorum)
	default:
		return r.hasQuorum(voters) || now.total-r.start.total >= lossSample*PacketBytes
	}
}

func (r *round) hasQuorum(voters int) bool { return len(r.votes) >= min(voters, Quorum) }

func (r *round) vote(v vote) {
	for i := range r.votes {
		if old := &r.votes[i]; old.peer == v.peer {
			if v.queue <= old.queue {
				*old = v
			}
			return
		}
	}
	r.votes = append(r.votes, v)
}

func (b *Bottleneck) endRound(voters int) {
	r := &b.round
	b.queued = point{left: b.last.left, total: b.last.total}
	if len(r.votes) > 0 {
		slices.SortFunc(r.votes, func(x, y vote) int { return cmp.Compare(x.queue, y.queue) })
		decisive := (len(r.votes) - 1) / 3
		if chosen := slices.IndexFunc(r.votes[:decisive], func(v vote) bool { return v.chosen }); chosen >= 0 {
			decisive = chosen
		}
		b.queued = r.votes[decisive].point
	}
	span := b.last.left - r.start.left
	bytes := float64(b.last.total - r.start.total)
	// A reader that has stalled finds packets closer together than the link brought
	// them. They cannot have come faster than they were sent.
	delivered := bytes / (span + max(r.start.queue-b.last.queue, 0)).Seconds()
	if !r.inferred {
		b.Raise(delivered)
	}
	b.steerProbe(delivered, span, r.hasQuorum(voters))
	if !r.hasQuorum(voters) {
		b.queued.queue = 0 // one peer can show that there is no queue, but not that there is one
	}
	b.retract(voters)
	b.watchGrowth(voters)
	b.watchLosses(bytes, span, voters)
}

// steerProbe tries a higher rate while the limit holds traffic back from an empty queue.
// Jitter or another program may never let the queue look empty, so it also does after
// the limit has held for long without the link being found full.
func (b *Bottleneck) steerProbe(delivered float64, span time.Duration, hasQuorum bool) {
	r := &b.round
	if r.held {
		b.unproved += span
	}
	empty := queueNoise + Time(PacketBytes, b.rate) // a datagram's delay includes its own time
	if b.Uplink {
		b.watchOwnQueue(span, empty, hasQuorum)
	}
	doubted := b.unproved > maxUnproved && hasQuorum
	switch {
	case r.held && (doubted || (b.queued.queue <= empty && !r.delayed)):
		b.calm = min(b.calm+span, probeRamp)
		ramp := float64(b.calm) / float64(probeRamp)
		step := 1 + ramp*ramp
		most := maxRate
		if b.NearlyFull(b.last.left) && b.roomFor < probeRamp {
			most = min(b.rate*math.Pow(cautiousProbe, 1+float64(b.unproved)/float64(maxUnproved)), maxRate)
		}
		b.probe = max(b.probe, min(min(delivered, b.probe)*step, most))
	case !doubted && b.queued.queue > empty+queueNoise:
		b.calm = 0
		b.probe = max(min(b.probe, delivered), b.rate)
	}
}

// watchOwnQueue ends an uplink's probe once that has built a queue. A shallow queue overflows
// before it is long enough to measure the link by. One that never empties is another program's.
func (b *Bottleneck) watchOwnQueue(span, empty time.Duration, hasQuorum bool) {
	now := b.last.left
	b.roomFor += span
	if !b.round.held || b.queued.queue > empty {
		b.roomFor = 0
	}
	if b.queued.queue <= empty {
		b.emptyAt = now
	} else if hasQuorum && b.queued.queue > empty+minGrowth && now-b.emptyAt < builtWithin {
		b.builtAt, b.unproved, b.probe = now, 0, b.rate
	}
}

// retract undoes the verdict of a node's first one or two peers, once it has more and sends to them at the former rate with
// no queue. Those few measured their own downlinks. A node takes on only the work that its estimate allows, and so would not prove more.
func (b *Bottleneck) retract(voters int) {
	if voters >= Quorum && b.former > 0 && b.probe >= b.former {
		b.Raise(b.former)
		b.former = 0
	}
}

// watchGrowth measures the link while its queue grows.
func (b *Bottleneck) watchGrowth(voters int) {
	p := b.queued
	span := p.left - b.anchor.left
	growth := p.queue - b.anchor.queue
	bytes := float64(p.total - b.anchor.total)
	full := max(fullQueue, time.Duration(fullTarget*float64(b.targetDelayAt(p.left))))
	if b.anchored && !b.round.idled && float64(growth) > minSlope*float64(span) {
		if growth < minGrowth || p.queue < full || span < 2*minRound || bytes < minEvidence {
			return
		}
		// The end of a burst may be left to a few peers, whose own paths are narrow.
		if !b.witnesses.IsShare(voters) || !b.TrustsDelays(b.witnesses) {
			return
		}
		former := max(b.former, b.rate)
		if b.settle(b.damped(bytes / span.Seconds())); b.Uplink && voters < Quorum {
			b.former = former
		}
	}
	b.anchor, b.anchored = p, p.queue > queueNoise
	b.witnesses = Witnesses{}
}

func (l *losses) add(s Sample) {
	l.packets += s.Packets
	if s.Votes || s.Lost > 0 {
		l.senders.Add(s.Peer)
	}
	if s.Lost == 0 {
		return
	}
	// One peer's claim fills no more than a third of a sample.
	lost := min(s.Lost, lossSample/Quorum)
	l.packets += lost
	l.lost += lost
	l.peers.Add(s.Peer, s.Chosen)
}

// watchLosses finds out whether the queue has overflowed, and then how much it holds.
func (b *Bottleneck) watchLosses(bytes float64, span time.Duration, voters int) {
	l := &b.losses
	l.queue = max(l.queue, b.queued.queue)
	l.rate = max(l.rate, bytes/span.Seconds())
	l.bytes += bytes
	l.span += span
	if l.packets < lossSample {
		return
	}
	queued := l.queue > queueNoise/2
	tolerated := policedLoss
	if queued {
		tolerated = overflowLoss
	}
	if float64(l.lost) > tolerated*float64(l.packets) {
		// Without a queue, only losses that spare hardly anyone point to this link.
		widespread := queued || float64(l.peers.Len()) >= policedShare*float64(l.senders.Len())
		if widespread && l.peers.IsShare(voters) && b.Trusts(l.peers) {
			b.overflowed(queued)
		} else if l.packets < maxLossSample {
			return
		}
	}
	*l = losses{}
}

// overflowed lowers the limit. Losses without a queue may be a brief outage, so they
// only halve it, once in each horizon.
func (b *Bottleneck) overflowed(queued bool) {
	l, now := &b.losses, b.last.left
	rate := min(l.rate, max(b.rate, l.bytes/l.span.Seconds()))
	targetDelay := l.queue / 2
	if !queued && b.Overflowing(now) {
		return
	}
	rate = b.correct(rate)
	if !queued {
		rate, targetDelay = max(rate, b.rate/2), b.targetDelayAt(now)/2
	}
	if !b.Overflowing(now) {
		b.overflows++
		b.targetDelay = minTargetDelay
	}
	b.targetDelay = min(max(targetDelay, b.targetDelay), b.maxTargetDelay)
	b.overflowedAt = now
	b.settle(b.damped(rate))
}

// correct lowers a rate by the losses that it leaves out. A peer whose whole run was
// dropped reports nothing until it is polled, so an uplink that overflows seems to
// deliver all that it is given. Such news lags, so one cut must show before the next.
func (b *Bottleneck) correct(rate float64) float64 {
	now := b.last.left
	switch {
	case now-b.overflowedAt > 2*horizon, min(rate, b.rate) < minGain*b.probe:
		// The overflow is new, or the limit falls anyway, and that may be enough.
		b.correctedAt = now
	case b.losses.late > 0 && now-b.correctedAt >= 2*horizon:
		b.correctedAt = now
		rate = min(rate, b.rate) * (1 - min(float64(b.losses.late)/float64(b.losses.packets), maxCorrection))
	}
	if b.losses.late > 0 {
		return min(rate, b.rate)
	}
	return rate
}

// damped bounds what one verdict takes from the estimate of a downlink.
func (b *Bottleneck) damped(rate float64) float64 {
	if b.Uplink || max(b.queued.queue, b.losses.queue) >= SwampedQueue {
		return rate
	}
	return max(rate, leastKept*b.rate)
}

// settle takes in the rate of the link when it was full.
func (b *Bottleneck) settle(rate float64) {
	b.rate = min(max(rate, MinRate), maxRate)
	b.probe, b.former = b.rate, 0
	b.calm, b.unproved = 0, 0
	b.settledAt = b.last.left
}
