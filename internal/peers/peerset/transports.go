package peerset

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

const (
	// A node is behind while it lacks the data of so much of the chain. Its intake is measured for intakeWindow before a trial.
	behindAfter  = 3 * time.Second
	intakeWindow = 8 * time.Second
	briefRespite = 2 * time.Second // does not end the window, since headers are late too
	// Chance seldom takes heavyLoss of a path's datagrams, and jitter seldom passes for a mean queue of longQueue.
	heavyLoss   = 0.1
	policedLoss = 0.04 // senders slow down at a policer. One number that was skipped on purpose shows as 0.03
	longQueue   = 20 * time.Millisecond
	// A trial moves trialPeers to TCP. It succeeds once the node takes in trialGain times what it did, over at least
	// leastTrial. The gap to the next grows with each that fails, so a node that cannot be helped makes about ten a day.
	trialPeers    = 3
	trialGain     = 1.5
	leastTrial    = 4 * time.Second
	longestTrial  = 15 * time.Second
	firstTrialGap = 2 * time.Minute
	maxTrialGap   = 2 * time.Hour
	// UDP is trusted again distrustTime after a peer was last moved off it.
	distrustTime = 3 * maxMoveWait
	// returnGap is the least between two returns to QUIC, so that one that goes badly stops the rest.
	returnGap = 5 * time.Second
	// A peer that has returned goes back to TCP if it stalls for deadTicks within watchTime, as behind a firewall that lets only handshakes through.
	deadTicks = 3
	watchTime = time.Minute
	// scarcityMemory is how long a full listener shows that a slot may not be won again.
	scarcityMemory = 10 * time.Minute
)

// transports judges each connection's transport again. See journal/judging-transports.md.
//
// A node that is behind while its suppliers' datagrams are lost or queued moves a few peers to TCP. If it then takes in much more, it
// distrusts UDP, and moves each peer whose own datagrams fare badly. Peers on TCP go back to QUIC one by one, whenever that answers.
//
// Only a node that is behind begins a trial, and only verified bytes win one. Even then a peer can get no other moved, and a move costs a handshake.
type transports struct {
	*base
	table  *table
	judge  *judge
	random *randomSlots
	mover  *mover

	intake                intake
	behindSince, behindAt time.Time // the first and the last time that it has lately been behind

	trying   []wire.PeerID // in the trial under way
	before   float64       // bytes a second that came before the last trial
	trialAt  time.Time
	trialGap time.Duration

	distrustUntil time.Time
	returnAt      time.Time
	hurryAt       time.Time     // when the peers on TCP next become due, if the node is behind
	returnPause   time.Duration // after a peer that had returned has gone back to TCP
	bounced       bool          // one has, since the last return
}

// intake is what has come since a time, which is zero while nothing is being counted.
type intake struct {
	since            time.Time
	overUDP          float64       // bytes from suppliers, useful or not
	overTCP          float64       // verified bytes
	samples, dropped int           // of suppliers over UDP, at each tick, and those that showed conn.dropped
	queues           time.Duration // the sum of theirs
}

func (in *intake) rate(now time.Time) float64 {
	return (in.overUDP + in.overTCP) / max(now.Sub(in.since), leastTrial).Seconds()
}

// transportState is what has been seen of one connection.
type transportState struct {
	counted          int64 // bytes, as in intake
	stalled          int   // ticks in a row
	samples, dropped int   // as in intake, while it claims to be an overloaded publisher
}

// dropped reports that its datagrams are lost with no queue to explain that, as at a policer, or do not get through at all.
func (c *conn) dropped() bool {
	return (c.Loss > policedLoss && c.Queue < longQueue) || c.Stalled || (c.hasServed() && !c.Direct)
}

func (t *transports) tick(now time.Time) {
	t.mover.advance(now)
	behind := t.cfg.Lacking != nil && t.cfg.Lacking(behindAfter)
	if behind {
		if now.Sub(t.behindAt) > maxMoveWait {
			t.behindSince, t.trialAt, t.hurryAt, t.trialGap = now, now, now, 0
		}
		t.behindAt = now
	}
	if now.Sub(t.behindAt) > briefRespite && len(t.trying) == 0 {
		t.intake = intake{}
	} else if t.count(now); len(t.trying) > 0 {
		t.judgeTrial(now)
	} else if now.Sub(t.intake.since) >= intakeWindow {
		t.judgeIntake(now)
	}
	for _, c := range t.table.peers {
		c.OnTrial = c.TCP && slices.Contains(t.trying, c.ID)
	}
	t.leaveBadPath(now, behind)
	t.returnOne(now, behind)
}

func (t *transports) distrustsUDP(now time.Time) bool { return now.Before(t.distrustUntil) }

// count brings the intake up to date. Peers that supply nothing are heard only if none does.
func (t *transports) count(now time.Time) {
	in, anyone := &t.intake, t.judge.suppliers(now) == 0
	for _, c := range t.table.peers {
		before := c.transport.counted
		if c.TCP {
			c.transport.counted = int64(c.record.Total())
			in.overTCP += float64(c.transport.counted - before)
			continue
		}
		c.transport.counted = t.env.Arrived(c.Peer, wire.Live) + t.env.Arrived(c.Peer, wire.Bulk)
		if anyone || t.judge.servedLately(now, c) {
			in.overUDP += float64(c.transport.counted - before)
			in.samples, in.queues = in.samples+1, in.queues+c.Queue
			if c.dropped() {
				in.dropped++
			}
			if c.Overloaded {
				if c.transport.samples++; c.dropped() {
					c.transport.dropped++
				}
			}
		}
	}
	if in.since.IsZero() {
		*in = intake{since: now}
	}
}

// judgeIntake follows each intakeWindow in which the node was behind.
func (t *transports) judgeIntake(now time.Time) {
	in := t.intake
	t.intake = intake{since: now}
	queue, dropped := in.queues/time.Duration(max(in.samples, 1)), 3*in.dropped > in.samples
	t.cfg.Log.Debug("behind", "bytesPerSecond", int(in.rate(now)), "queue", queue, "dropped", in.dropped, "of", in.samples)
	// All that other suppliers have has crossed an overloaded publisher's uplink, so its path counts by itself.
	sources := t.table.that(func(c *conn) bool { return 3*c.transport.dropped > c.transport.samples })
	for _, c := range t.table.peers {
		c.transport.samples, c.transport.dropped = 0, 0
	}
	if t.distrustsUDP(now) && in.rate(now) <= t.before { // TCP is no better any more
		t.distrustUntil, t.returnAt, t.returnPause = now, now, 0
	}
	if t.distrustsUDP(now) {
		return
	}
	// Probes are cheap, but a node may be behind for hours.
	next := now.Add(min(now.Sub(t.behindSince)/2, maxMoveWait))
	if !now.Before(t.hurryAt) { // it may be TCP that delivers badly
		t.hurryAt = next
		for _, c := range t.table.that(func(c *conn) bool { return c.TCP }) {
			c.move.dueAt = time.Time{}
		}
	}
	mostAreBad := dropped || queue >= longQueue
	if now.Before(t.trialAt) || (!mostAreBad && len(sources) == 0) {
		return
	}
	lead := queue / 3
	if dropped || !mostAreBad {
		lead = 0
	}
	candidates := t.table.that(func(c *conn) bool {
		return !c.TCP && t.mayMove(now, c) && (mostAreBad || slices.Contains(sources, c))
	})
	t.shuffle(candidates)
	slices.SortStableFunc(candidates, func(a, b *conn) int { return cmp.Compare(t.promise(now, b), t.promise(now, a)) })
	t.before, t.trialAt = in.rate(now), next
	for _, c := range candidates[:min(len(candidates), trialPeers)] {
		t.trying = append(t.trying, c.ID)
		t.toTCP(now, c, lead, func() { t.trying = without(t.trying, c.ID) })
	}
}

// promise is higher for a peer that is likelier to deliver, and then for one that this node has chosen.
func (t *transports) promise(now time.Time, c *conn) (rank int) {
	if !c.dialled() && c.version == "" { // release 28fb20fa skips the request to move
		return -1
	}
	if t.judge.servedLately(now, c) || t.pins.has(c.ID) {
		rank += 2
	}
	if c.dialled() || t.pins.has(c.ID) {
		rank++
	}
	return rank
}

func (t *transports) judgeTrial(now time.Time) {
	in := t.intake
	elapsed := max(now.Sub(in.since), leastTrial)
	switch {
	case in.rate(now) > trialGain*t.before && in.overTCP > (trialGain-1)*t.before*elapsed.Seconds():
		t.log("UDP delivers badly here, and TCP well: moving peers to TCP")
		t.distrustUntil, t.trialAt, t.trialGap = now.Add(distrustTime), time.Time{}, 0
	case elapsed >= longestTrial:
		t.trialGap = min(max(4*t.trialGap, firstTrialGap), maxTrialGap)
		t.trialAt = now.Add(t.trialGap)
	default:
		return
	}
	t.trying, t.intake = nil, intake{}
}

// mayMove reports whether c can be moved, or asked to move, and is due.
func (t *transports) mayMove(now time.Time, c *conn) bool {
	switch {
	case c.move.probing || now.Before(c.move.dueAt):
		return false
	case !c.dialled():
		return !c.TCP && !c.guest && !c.Punched && !c.Muted
	case !c.movable():
		return false
	case t.pins.has(c.ID):
		return true
	}
	turnedOver := t.counters.Leaves > t.counters.Moves+uint64(len(t.table.peers)) // a start or a few moves look like churn too
	scarce := now.Sub(t.random.crowdedOutAt) < scarcityMemory || (turnedOver && t.table.churning(now))
	// Defence: where slots are fought over, a supplier is not moved to another transport.
	return !c.dial.reserved && !(scarce && t.judge.amongBestSuppliers(c))
}

// toTCP moves c, or asks it to move. The arguments are those of mover.begin.
func (t *transports) toTCP(now time.Time, c *conn, lead time.Duration, declined func()) {
	if c.dialled() {
		t.mover.begin(c, lead, declined)
		return
	}
	c.move.postpone(now)
	t.env.Send(c.Peer, &wire.TryTCP{LeadMs: uint32(lead.Milliseconds())})
}

// onTryTCP takes the word of a listener, which can move only its own connection by it.
func (t *transports) onTryTCP(now time.Time, c *conn, m *wire.TryTCP) {
	if c.phase == joined && c.movable() && !c.TCP && !c.move.probing && !now.Before(c.move.dueAt) {
		t.mover.begin(c, min(time.Duration(m.LeadMs)*time.Millisecond, time.Second), nil)
	}
}

// leaveBadPath moves at most one peer, which has shown by its own datagrams that it should be.
func (t *transports) leaveBadPath(now time.Time, behind bool) {
	var bad []*conn
	distrusts := t.distrustsUDP(now)
	for _, c := range t.table.peers {
		if c.transport.stalled++; !c.Stalled {
			c.transport.stalled = 0
		}
		dead := c.transport.stalled >= deadTicks && now.Sub(c.move.returnedAt) < watchTime
		// Defence: a peer is moved to TCP only for what its own datagrams show.
		lossy := distrusts && (c.Loss > heavyLoss || (behind && (c.dropped() || c.Queue > longQueue)))
		if !c.TCP && (dead || lossy) && t.mayMove(now, c) {
			bad = append(bad, c)
		}
	}
	if len(bad) == 0 || len(t.table.moves) >= trialPeers {
		return
	}
	c := t.pick(bad)
	if distrusts {
		t.distrustUntil = now.Add(distrustTime)
	}
	if !c.move.returnedAt.IsZero() && !t.bounced {
		t.bounced, t.returnPause = true, min(2*max(t.returnPause, firstMoveWait), maxMoveWait)
		t.returnAt = now.Add(t.returnPause)
	}
	t.toTCP(now, c, 0, nil)
}

// returnOne tries QUIC for the peer on TCP that has been due for longest.
func (t *transports) returnOne(now time.Time, behind bool) {
	if len(t.trying) > 0 || now.Before(t.returnAt) || len(t.table.moves) > 0 {
		return
	}
	var first *conn
	for _, c := range t.table.peers {
		if c.TCP && now.Sub(c.since) >= firstMoveWait && (first == nil || c.move.dueAt.Before(first.move.dueAt)) && t.mayMove(now, c) {
			first = c
		}
	}
	if first == nil || (!behind && t.mostLoseHeavily(now)) {
		return
	}
	if !t.bounced {
		t.returnPause /= 4
	}
	t.bounced, t.returnAt = false, now.Add(max(t.returnPause/4, returnGap))
	t.mover.begin(first, 0, nil)
}

// mostLoseHeavily reports that of the suppliers over UDP. The peers on TCP may then be what keeps the node at the tip.
func (t *transports) mostLoseHeavily(now time.Time) bool {
	suppliers := t.table.that(func(c *conn) bool { return !c.TCP && t.judge.servedLately(now, c) })
	all := len(suppliers)
	return 2*len(slices.DeleteFunc(suppliers, func(c *conn) bool { return c.Loss <= heavyLoss })) > all
}
