package datagram

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/congestion"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// sender is the sending half of a link.
//
// A message is in its class's queue exactly while it has unsent pieces. It is
// finished once it has none of those and none in flight.
type sender struct {
	seq     uint64       // the last that was used
	number  uint16       // the next for control or the tip
	open    numberSet    // of those that have begun and not finished
	flights fifo[flight] // in order of seq
	flying  [Signal]int  // bytes of each class in flights

	bundle   []bundled          // control messages that have not left
	bundled  tokenbucket.Bucket // the bytes of bundles, repeats included
	bundleAt time.Duration      // when those may leave
	control  fifo[*message]     // bundles to repeat

	tip      fifo[*message] // by rank
	tipBytes int            // unsent
	expireAt time.Duration  // when old ones are next looked for
	grant    tokenbucket.Limit
	credit   tokenbucket.Bucket
	path     congestion.Path
	held     bool // the next run of the tip has waited for credit
	parity   bool
	sounded  flight // see Node.soundsFor

	history *historySender // nil until there is some
	plain   plainAnswer

	trail     congestion.Trail
	timedPoll timedPoll
	guesses   bool // the peer has reported a datagram before it was sent

	heard        uint64 // the datagram that brought the newest report
	reported     uint64 // the largest that it named
	reads        tokenbucket.Bucket
	spacing      time.Duration // between the peer's reports
	reportFrom   time.Duration // the earliest that its next one is due
	queue        time.Duration // on the path, as last reported, up to a second; or as found by lateness
	loss         float64       // the share of datagrams that have lately been lost, but for those that the peer blames on its downlink
	claimed      time.Duration // as last reported, without that bound
	passage      passage
	late         lateness
	delayedSince time.Duration // every report has shown a queue; zero if the last did not
	pollAt       time.Duration
	polls        int // since the last report
	lostInARow   int
	silentSince  time.Duration // the first of those polls
	activeAt     time.Duration // when the uplink last counted it as active
	fullSince    time.Duration // since when the tunnel has been full
	refreshAt    time.Duration
	baseAt       time.Duration // when the peer was last shown the empty path
}

func newSender(now time.Duration) sender {
	first := tokenbucket.Limit{Rate: downlinkGuess, Burst: downlinkGuess * downlinkTargetDelay.Seconds()}
	return sender{grant: first.Scale(minShare), reportFrom: now, bundleAt: never, expireAt: never, pollAt: never, fullSince: never, refreshAt: never, activeAt: now - 2*activeFor, baseAt: now - baseInterval}
}

// message is a bundle, a pushed message, or a fragment of history.
type message struct {
	class  Class
	rank   rank
	body   *Body
	offset int
	since  time.Duration // when it begins to age
	Shape
	number uint16

	unsent  Pieces
	flying  uint8 // pieces
	sent    uint8 // pieces, repeats included
	spare   bool  // parity makes up for one more loss
	begun   bool  // it has its number
	dropped bool  // nothing more of it is to be sent
}

func (m *message) unsentBytes() int { return m.unsent.Len() * m.pieceBytes() }

func (m *message) datagramBytes() int { return m.pieceBytes() + pieceOverhead + UDPBytes }

func (m *message) exhausted() bool { return int(m.sent) >= maxCopies*int(m.Count) }

// flight is a run whose fate is not known yet.
type flight struct {
	message   *message
	seq       uint64
	at        time.Duration
	record    uint64 // in the uplink's log
	pieces    Pieces
	tunnelled bool
	buffered  bool // the tunnel's stream may hold it back
	held      bool
}

// Push queues a message of the tip whose encoding has a size.
func (l *Link) Push(now time.Duration, pushed wire.Message, size int, priority uint64) {
	n, s := l.node, &l.out
	l.touch()
	if size > maxTipBytes {
		l.PushOnStream(now, pushed, size)
		return
	}
	if s.tipBytes+size+messageBytes*s.tip.len() > maxBacklogBytes {
		n.counted.Abandoned++
		return
	}
	n.pushes++
	s.expireAt = min(s.expireAt, now+MaxAge)
	m := &message{class: Tip, since: now + grace(priority, n.backlog, n.upRate()), body: &Body{Message: pushed, Size: size}}
	m.rank = rank{priority, n.pushes}
	m.Shape = cut(size, l.route.size())
	pieces := m.data()
	if s.parity && m.Count >= minForParity && l.route.direct() {
		pieces |= m.parity()
		m.spare = true
	}
	l.enqueue(m, pieces)
}

// PushOnStream leaves a message to its stream, short of the backlog that would disconnect the peer.
// A stream cannot wait for the node's cap, so the message is given up if that is far overdrawn.
func (l *Link) PushOnStream(now time.Duration, m wire.Message, size int) {
	if _, wait := l.node.cap.room(now); wait > capDebt/10 || l.carrier.TunnelBacklog()+size > maxBacklogBytes/4 {
		l.node.counted.Abandoned++
		return
	}
	l.node.cap.spend(now, size, true)
	l.carrier.Stream(m)
}

// enqueue marks pieces of a message as unsent.
func (l *Link) enqueue(m *message, pieces Pieces) {
	s := &l.out
	queued := m.unsent != 0
	m.unsent |= pieces
	if m.class == Tip {
		l.addBacklog(pieces.Len() * m.pieceBytes())
	}
	if queued {
		return
	}
	switch m.class {
	case Control:
		s.control.push(m)
	case History:
		s.history.fragments.push(m)
		sortLast(s.history.fragments.all(), func(other *message) bool { return int16(m.number-other.number) < 0 })
	case Tip:
		s.tip.push(m)
		sortLast(s.tip.all(), func(other *message) bool { return m.rank.before(other.rank) })
	}
}

// sortLast moves the last message forward past those that it goes before.
func sortLast(queue []*message, before func(*message) bool) {
	for i := len(queue) - 1; i > 0 && before(queue[i-1]); i-- {
		queue[i], queue[i-1] = queue[i-1], queue[i]
	}
}

func (l *Link) addBacklog(bytes int) {
	l.out.tipBytes += bytes
	l.node.backlog += bytes
}

// Recall drops the matching messages of a stream. Those of the tip go even if they
// have partly left, and so do their repeats.
func (l *Link) Recall(stream wire.Stream, match func(wire.Message) bool) {
	s := &l.out
	switch stream {
	case wire.Bulk:
		if s.history.recall(match) {
			l.touch()
		}
	case wire.Live:
		for _, f := range s.flights.all() {
			if m := f.message; m.class == Tip && m.unsent == 0 && !m.dropped && match(m.body.Message) {
				m.dropped, m.body = true, nil
			}
		}
		if s.tip.len() == 0 {
			return
		}
		s.tip.deleteFunc(func(m *message) bool {
			if match(m.body.Message) {
				l.drop(m)
			}
			return m.dropped
		})
		l.touch()
	}
}

// grace is how much later a message that is pushed now begins to age. One that does not yield may be the only
// copy in the network, and a thin uplink needs over MaxAge for a full block. Giving up the end of that would waste the rest.
func grace(priority uint64, backlog int, uplink float64) time.Duration {
	if priority >= machine.Yielding || backlog > maxGraceBytes {
		return 0
	}
	return min(max(congestion.Time(float64(backlog), uplink)-MaxAge/2, 0), maxGrace)
}

// expire gives up the pushed messages that have waited MaxAge, to leave or to be
// reported. The peer decides how long either takes, and a chunk keeps its whole
// segment in memory.
func (l *Link) expire(now time.Duration) {
	s := &l.out
	if now < s.expireAt {
		return
	}
	s.tip.deleteFunc(func(m *message) bool {
		// Defence: a peer that takes nothing pins no old chunks.
		if now-m.since >= MaxAge {
			l.node.counted.Abandoned++
			l.drop(m)
		}
		return m.dropped
	})
	young := s.tip.len() > 0
	// The flights themselves stay, since a thin path may yet deliver and report them.
	for _, f := range s.flights.all() {
		switch m := f.message; {
		case m.class != Tip:
		// Defence: a peer that reports nothing pins no old chunks.
		case m.since+MaxAge <= now:
			m.dropped, m.body = true, nil
		default:
			young = true
		}
	}
	s.expireAt = never
	if young {
		s.expireAt = onTick(now + expireEvery)
	}
}

// expireBy is when to wake a link for that alone. One that is in use is served often enough.
func (s *sender) expireBy() time.Duration {
	if s.expireAt == never || (s.tip.len() == 0 && s.flying[Tip] == 0) {
		return never
	}
	return s.expireAt + MaxAge
}

// drop gives up a pushed message, which the caller takes out of the queue.
func (l *Link) drop(m *message) {
	l.addBacklog(-m.unsentBytes())
	m.unsent, m.dropped = 0, true
	l.finishIfDone(m)
}

func (l *Link) finishIfDone(m *message) {
	switch {
	case !m.begun || m.unsent != 0 || m.flying > 0:
	case m.class == History:
		l.out.history.finish(m)
	default:
		l.out.open.remove(m.number)
	}
}

// Queued counts the bytes of a stream that have yet to leave.
func (l *Link) Queued(stream wire.Stream) int {
	switch {
	case stream == wire.Live:
		return l.out.tipBytes
	case stream == wire.Bulk && l.out.history != nil:
		return l.out.history.bytes
	default:
		return 0
	}
}

// next returns the message of a class that only the uplink holds back. If there is none,
// it says when credit will let one out.
func (l *Link) next(now time.Duration, class Class) (m *message, creditAt time.Duration) {
	s := &l.out
	if class == Tip && s.tip.len() == 0 {
		s.held = false
		return nil, never
	}
	if class == History && s.history == nil {
		return nil, never
	}
	if !l.route.direct() && l.carrier.TunnelBacklog() > s.tunnelRoom() {
		// A slow stream is asked ever less often. A quick one need not wait for that; see TunnelDrained.
		s.fullSince = min(s.fullSince, now)
		return nil, now + min(paceTick+(now-s.fullSince)/2, heldDelay)
	}
	s.fullSince = never
	if class == History {
		return l.nextHistory(now)
	}
	return l.nextTip(now)
}

// TunnelDrained says that the tunnel's stream has taken all that waited. Without it
// a tunnel carries at most maxTunnelBacklog in each paceTick, which is half a gigabit.
func (l *Link) TunnelDrained() {
	if l.out.fullSince != never && l.out.tunnelRoom() > 0 {
		l.touch()
	}
}

// tunnelRoom is how many bytes may wait in the tunnel's stream, where they cannot be recalled.
// A slow one is given a run at a time. Otherwise the streams into a jammed site would keep
// it jammed for half a minute, with chunks that nobody wants any more.
func (s *sender) tunnelRoom() int {
	if s.polls > 0 || s.queue > clearQueue {
		return 0
	}
	return maxTunnelBacklog
}

// tipLimit always has room for one datagram, and for a timer that fires a little late.
func (s *sender) tipLimit() tokenbucket.Limit {
	limit := s.path.Limit(s.grant)
	limit.Burst = max(limit.Burst, congestion.PacketBytes+limit.Rate*paceTick.Seconds())
	return limit
}

func (l *Link) nextTip(now time.Duration) (*message, time.Duration) {
	s := &l.out
	limit := s.tipLimit()
	// Credit is renewed by time alone, so a peer that has fallen silent needs this bound.
	mayFly := limit.Burst + maxTipBytes + 2*limit.Rate*(l.peer.RTT+max(heldDelay, s.spacing)).Seconds()
	if float64(s.flying[Tip]) >= mayFly {
		return nil, never
	}
	m := s.firstTip()
	if m == nil {
		return nil, never
	}
	wait := s.credit.Wait(now, limit, runBytes(m, limit))
	if wait > 0 {
		s.held = limit.Rate >= s.grant.Rate // or the receiver would take a narrow path for its own limit
		s.promoteOldest()
		return nil, now + wait
	}
	return m, never
}

// promoteOldest has the oldest yielding message trade tiers with the first in the queue. Tiers share the uplink
// among peers. Where the peer's own credit is the limit, they would only keep what it needs first behind all that
// it needs later. Each tier keeps its number of messages, so the peer gains nothing at the cost of others.
func (s *sender) promoteOldest() {
	queue := s.tip.all()
	first := queue[0]
	if first.rank.priority < machine.Yielding {
		return
	}
	oldest := slices.MinFunc(queue, func(a, b *message) int { return cmp.Compare(a.rank.inTier(), b.rank.inTier()) })
	if oldest == first {
		return
	}
	tiers := oldest.rank.tier() - first.rank.tier()
	oldest.rank.priority -= tiers
	first.rank.priority += tiers
	i := slices.Index(queue, oldest)
	queue[0], queue[i] = oldest, first
	for ; i+1 < len(queue) && queue[i+1].rank.before(first.rank); i++ {
		queue[i], queue[i+1] = queue[i+1], first
	}
}

// firstTip is the most urgent pushed message. When numbers have run out it is the
// most urgent repeat, as only those can free one.
func (s *sender) firstTip() *message {
	if !s.open.has(s.number) {
		return *s.tip.front()
	}
	for _, m := range s.tip.all() {
		if m.begun {
			return m
		}
	}
	return nil
}

// runBytes is the credit to wait for. Each run costs a wake-up and a system call,
// so it is as much of the message as a burst allows.
func runBytes(m *message, limit tokenbucket.Limit) float64 {
	each := float64(m.datagramBytes())
	fit := math.Floor((limit.Burst - limit.Rate*paceTick.Seconds()) / each)
	return each * min(float64(m.unsent.Len()), max(fit, 1))
}

// sendPieces sends one run of about room bytes at most. It reports false if the
// host could not take it.
func (l *Link) sendPieces(now time.Duration, class Class, room float64, asSenior bool) bool {
	n, s := l.node, &l.out
	m, _ := l.next(now, class)
	if m == nil {
		return true
	}
	queue, credit, limit := &s.tip, &s.credit, s.tipLimit()
	if m.class == History {
		queue, credit, limit = &s.history.fragments, &s.history.credit, s.history.window.Limit(l.peer.RTT)
	}
	count := int(min(room, credit.Available(now, limit))) / m.datagramBytes()
	pieces := m.unsent.first(max(count, 1))
	if !l.launch(now, m, pieces) {
		return false
	}
	bytes := float64(pieces.Len() * m.datagramBytes())
	credit.Spend(bytes)
	switch {
	case asSenior:
		n.seniorCredit.Spend(bytes)
	case class == History:
		n.historyTurn = max(n.historyTurn, m.rank.priority)
		if n.tip.len() > 0 {
			n.historyCredit.Spend(bytes)
		}
	}
	switch {
	case m.unsent != 0:
	case m == *queue.front():
		queue.pop()
	default:
		queue.deleteFunc(func(other *message) bool { return other == m })
	}
	return true
}

// launch sends some of a message's unsent pieces.
func (l *Link) launch(now time.Duration, m *message, pieces Pieces) bool {
	n, s := l.node, &l.out
	if !m.begun {
		m.number = s.number
	}
	r := Run{
		Last: true, Class: m.class, Number: m.number, Shape: m.Shape, Pieces: pieces, Body: m.body, Offset: m.offset,
		Held: m.class == Tip && s.held,
		Ends: m.class == History && m.offset+int(m.Bytes) == m.body.end() && !m.body.continues,
	}
	// Defence: false reports get a peer five copies at most.
	r.Tunnelled = !l.route.direct() || m.exhausted()
	if m.class != Control && r.DatagramBytes() > l.route.size() {
		r.Tunnelled = true // it was cut before the path shrank
	}
	if m.class == Control && !r.Tunnelled && l.in.owesReport() {
		r.Report = l.report(now)
	}
	if m.class != Control && !r.Tunnelled {
		l.skip()
	}
	seq, sent := l.transmit(now, r)
	if !sent {
		return false
	}
	if !m.begun {
		m.begun = true
		s.open.add(m.number)
		s.number++
	}
	count := pieces.Len()
	if m.sent < m.Count {
		n.counted.Sent += uint64(count)
	} else {
		n.counted.Repeated += uint64(count)
	}
	m.unsent &^= pieces
	m.flying += uint8(count)
	m.sent += uint8(count)
	s.flying[m.class] += count * m.datagramBytes()
	f := flight{message: m, seq: seq, at: now, pieces: pieces, tunnelled: r.Tunnelled, held: r.Held}
	if m.class == Tip {
		l.addBacklog(-count * m.pieceBytes())
		s.held = false
	}
	if m.class == Control {
		s.bundled.Spend(float64(r.wireBytes()))
	} else {
		f.buffered = r.Tunnelled && s.flying[Tip]+s.flying[History] > streamWindow
		f.record = n.up.log(now, l, &r, f.buffered)
	}
	if r.inPieces() && !r.Tunnelled {
		n.bystanders.sent(now, l, r.wireBytes())
	}
	s.flights.push(f)
	if s.polls == 0 {
		s.pollAt = min(s.pollAt, l.overdueAt(f))
	}
	return true
}
