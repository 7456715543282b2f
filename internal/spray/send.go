package spray

import (
	"math"
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

type sender struct {
	datagram int        // the size that the path carries; zero if it is not known to carry any
	messages []outgoing // notices and then chunks, each in order
	serial   uint32
	next     uint32 // the next message's number
	heard    uint32 // the newest report
	read     ration // of reports
	parity   bool
	repairs  float32 // pieces that may still be repeated
	pace     pace
	paceAt   time.Duration
	pollAt   time.Duration
	polls    int // since the last report

	probe      uint32 // the poll that is trying the path
	probeBytes int
	probes     int           // large ones in a row
	probeAt    time.Duration // when it may be tried again
	rest       time.Duration // for how long it was last left alone
}

type outgoing struct {
	message wire.Message // nil once it is recalled
	Batch                // the latest; its Pieces are those that are still to leave
	since   time.Duration
	repairs uint8
	held    bool // by the pace
}

func (o *outgoing) begun() bool { return o.Serial != 0 }

// Carries reports whether a kind of message may be sprayed.
func Carries(kind wire.Kind) bool {
	return kind == wire.KindChunk || kind == wire.KindAnnounce || kind == wire.KindDone || kind == wire.KindOffer
}

// Send takes a message of a size, or reports that it must go by the stream.
func (l *Link) Send(now time.Duration, m wire.Message, bytes int) bool {
	s := &l.out
	if s.datagram == 0 {
		l.probe(now)
		return false
	}
	room := s.datagram - pieceOverhead
	count := (bytes + room - 1) / room
	if count > maxCount || len(s.messages) == maxWaiting || s.polls >= doubtPolls {
		return false
	}
	o := outgoing{message: m, since: now, Batch: Batch{Shape: Shape{uint16(bytes), uint8(count)}}}
	if o.Pieces = o.data(); m.Kind() != wire.KindChunk {
		return l.sendNotice(now, o)
	} else if bytes < leastBytes {
		return false
	}
	if s.parity && count >= leastForParity {
		o.Pieces |= o.parity()
	}
	s.messages = append(s.messages, o)
	l.pump(now)
	return true
}

// sendNotice sends, ahead of any chunks, one of the small messages that go to
// nearly every peer for every block. Another peer's copy or the next block makes
// up for one that is late, so its report can wait and cover several.
func (l *Link) sendNotice(now time.Duration, o outgoing) bool {
	s := &l.out
	if o.Lazy = true; s.pace.wary(now) || s.windowFull() || !l.launch(now, &o, o.Pieces) {
		return false
	}
	chunks := 0
	for chunks < len(s.messages) && s.messages[chunks].Lazy {
		chunks++
	}
	s.messages = slices.Insert(s.messages, chunks, o)
	l.arm()
	return true
}

func (s *sender) windowFull() bool {
	return slices.ContainsFunc(s.messages, func(o outgoing) bool { return o.begun() && s.next-o.Number >= window })
}

// Recall drops the matching chunks, even those that have partly left.
func (l *Link) Recall(match func(wire.Message) bool) {
	s := &l.out
	for i := range s.messages {
		if o := &s.messages[i]; o.message != nil && !o.Lazy && match(o.message) {
			if o.message = nil; o.Pieces != 0 {
				o.Serial = 0 // what is missing of it would be no news
			}
		}
	}
	s.messages = slices.DeleteFunc(s.messages, func(o outgoing) bool { return o.message == nil && !o.begun() })
}

// Queued counts the bytes that have yet to leave.
func (l *Link) Queued() (bytes int) {
	for _, o := range l.out.messages {
		bytes += o.Pieces.Len() * o.pieceBytes()
	}
	return bytes
}

// probe tries the path with the two sizes in turn, ever more rarely.
func (l *Link) probe(now time.Duration) {
	s := &l.out
	if now < s.probeAt || s.exhausted() {
		return
	}
	if s.probes = (s.probes + 1) % (largeProbes + 1); s.probes == 0 {
		s.probeBytes, s.rest = smallDatagram, min(8*s.rest, longestRest)
	} else {
		s.probeBytes, s.rest = largeDatagram, max(s.rest, firstRest)
	}
	s.serial++
	s.probe, s.probeAt = s.serial, now+s.rest
	l.path.SendPoll(s.probe, s.probeBytes)
}

// exhausted reports that serials, which are nonces, are about to run out.
func (s *sender) exhausted() bool { return s.serial > math.MaxUint32-1<<20 }

// pump sends what the pace allows, oldest first.
func (l *Link) pump(now time.Duration) {
	s := &l.out
	s.paceAt = never
	for i := 0; i < len(s.messages); {
		o := &s.messages[i]
		if o.Pieces == 0 {
			i++
			continue
		}
		if !o.begun() && s.windowFull() {
			break
		}
		count, wait := s.pace.allow(now, o.Pieces.Len(), o.DatagramBytes())
		if count == 0 {
			o.held, s.paceAt = true, now+wait
			break
		}
		if !l.launch(now, o, o.Pieces.first(count)) {
			s.paceAt = now + hostRetry
			break
		}
	}
	l.arm()
}

func (l *Link) launch(now time.Duration, o *outgoing, pieces Pieces) bool {
	s := &l.out
	batch := Batch{s.serial + 1, o.Number, o.Shape, pieces, o.Lazy}
	if !o.begun() {
		batch.Number = s.next
	}
	if !l.path.SendPieces(batch, o.message) {
		return false
	}
	s.serial, s.next = batch.Serial, max(s.next, batch.Number+1)
	o.Serial, o.Number, o.Pieces = batch.Serial, batch.Number, o.Pieces&^pieces
	s.pace.spend(pieces.Len() * o.DatagramBytes())
	if o.repairs == 0 {
		l.node.Sent += uint64(pieces.Len())
		s.repairs = min(s.repairs+repairShare*float32(pieces.Len()), maxRepairCredit)
	} else {
		l.node.Repeated += uint64(pieces.Len())
	}
	if s.polls == 0 && s.pace.wary(now) {
		s.pollAt = now + trailDelay
	} else if s.polls == 0 {
		l.expectReport(now, o.Lazy)
	}
	return true
}

func (l *Link) expectReport(now time.Duration, lazy bool) {
	s, wait := &l.out, l.path.RTT()+reportDelay+pollSlack
	if lazy {
		s.pollAt = min(s.pollAt, onTick(now+wait+lazyDelay+lazyTick, lazyTick))
	} else {
		s.pollAt = min(s.pollAt, onTick(now+wait<<s.polls, tick))
	}
}

func (l *Link) poll(now time.Duration) {
	s := &l.out
	if s.polls == maxPolls {
		l.giveUp(now)
		return
	}
	s.polls++
	s.serial++
	l.path.SendPoll(s.serial, leastPollBytes)
	s.pollAt = never
	l.expectReport(now, false)
}

// giveUp retreats from a dead path. A chunk that is under way may have come, and
// is too old to risk sending twice.
func (l *Link) giveUp(now time.Duration) {
	s := &l.out
	for _, o := range s.messages {
		if o.message != nil && (o.Lazy || !o.begun()) {
			l.path.Stream(o.message)
		}
	}
	s.messages, s.polls, s.pollAt = nil, 0, never
	l.retreat(now, firstRest)
}

// retreat leaves the path to the stream for a while.
func (l *Link) retreat(now, leastRest time.Duration) {
	s := &l.out
	l.node.Retreats++
	if now > s.probeAt+longestRest {
		s.rest = 0
	}
	s.rest = min(max(2*s.rest, leastRest), longestRest)
	s.datagram, s.probe, s.probes, s.probeAt = 0, 0, 0, now+s.rest
}

// shed moves to the stream whatever is known to lack pieces. The rest is under way,
// and waits for its report.
func (l *Link) shed() {
	l.out.messages = slices.DeleteFunc(l.out.messages, func(o outgoing) bool {
		if o.Pieces&o.data() != 0 {
			l.path.Stream(o.message)
		}
		return o.Pieces&o.data() != 0
	})
}

// Reported takes in a report.
func (l *Link) Reported(now time.Duration, r Report) {
	s := &l.out
	if r.Serial <= s.heard || r.Through > s.serial || !s.read.take(now, 2*reportsPerSecond, 2*reportBurst) {
		return
	}
	s.heard, s.parity = r.Serial, r.Parity
	if s.datagram == 0 && s.probe != 0 && r.Through == s.probe {
		s.datagram, s.repairs = s.probeBytes, maxRepairCredit
	}
	hopeless, stale, kept := s.exhausted(), false, s.messages[:0]
	for _, o := range s.messages {
		if !o.begun() || !l.settle(now, &o, &r) {
			hopeless, stale = hopeless || o.repairs > maxRepairs, stale || now-o.since > keepMessage
			kept = append(kept, o)
		}
	}
	clear(s.messages[len(kept):])
	if s.messages = kept; stale {
		l.giveUp(now)
	} else if s.datagram != 0 && (hopeless || s.repairs < 0) {
		l.retreat(now, retreatRest)
	}
	if s.datagram == 0 {
		l.shed()
	}
	s.polls, s.pollAt = 0, never
	for _, o := range s.messages {
		if o.Serial > r.Through {
			l.expectReport(now, o.Lazy)
		}
	}
	l.pump(now)
}

// settle learns a message's fate, and reports whether that is the end of it.
func (l *Link) settle(now time.Duration, o *outgoing, r *Report) bool {
	s := &l.out
	held, whole := r.holds(o.Number)
	if whole {
		if o.held && o.repairs == 0 {
			s.pace.passed(now, o.Serial)
		}
		return true
	}
	if o.Serial > r.Through || o.Pieces != 0 {
		return false
	}
	lost := o.data() &^ held
	if lost.Len() >= overflowPieces && o.repairs == 0 {
		l.path.Overflowed(lost.Len() * o.pieceBytes())
	}
	if (lost.Len() >= overflowPieces || lost == 0) && s.pace.overflowed(now, o.Serial, s.serial) {
		l.node.Overflows++
	}
	if held&o.parity() != 0 && lost.Len() > 1 {
		lost &= lost - 1
	}
	// Even a loss that needs no repair is paid for, as it lowers the node's estimates.
	if s.repairs -= float32(lost.Len()); o.message == nil || lost == 0 {
		return true
	}
	o.Pieces = lost
	o.repairs++
	return false
}

func (r *Report) holds(number uint32) (held Pieces, whole bool) {
	if number >= r.Next {
		return 0, false
	}
	age := r.Next - 1 - number
	for _, p := range r.Parts {
		if uint32(p.Age) == age {
			held = p.Held
		}
	}
	return held, age >= window || r.Whole>>age&1 != 0
}
