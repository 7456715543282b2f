package spray

import (
	"math/bits"
	"slices"
	"time"
)

type receiver struct {
	next    uint32 // as in a Report
	whole   uint64
	parts   []part
	newest  uint32 // batch or poll
	ended   bool   // whether nothing more of that will come
	heardAt time.Duration

	reports    uint32
	reportAt   time.Duration
	reportedAt time.Duration
	loss       lossRate

	begun, reported, votes ration
	spare                  []byte // of a part that was given up
}

// part is a message of which some pieces have come.
type part struct {
	number uint32
	Shape
	held  Pieces
	late  Pieces // those that came after a later one
	since time.Duration
	body  []byte // a place for every piece; nil in the simulator
}

// Arrived takes in pieces without their bytes, and reports whether they complete
// a message. Ends says that the last of the batch is among them.
func (l *Link) Arrived(now time.Duration, b Batch, ends bool) bool {
	_, whole := l.take(now, b, ends, nil)
	return whole
}

// take keeps pieces. If there is content it is that of one piece, and the message
// is returned once it is whole.
func (l *Link) take(now time.Duration, b Batch, ends bool, content []byte) (body []byte, whole bool) {
	r := &l.in
	missed := r.hear(now, b.Serial, ends)
	if i := r.partOf(now, b); i >= 0 {
		p := &r.parts[i]
		if content != nil {
			r.makeRoom(p)
			copy(p.place(b.Pieces), content)
		}
		p.late |= b.Pieces &^ p.held & (1<<bits.Len16(uint16(p.held)) - 1)
		p.held |= b.Pieces
		if whole = p.held.Len() >= int(p.Count); whole {
			body = l.finish(now, i)
		} else if ends && b.Pieces>>(b.Count-1) != 0 {
			missed = true
		}
	}
	l.reportSoon(now, missed, b.Lazy)
	return body, whole
}

// hear notes a datagram, and reports whether it shows that earlier ones are lost.
func (r *receiver) hear(now time.Duration, serial uint32, ends bool) (missed bool) {
	if serial >= r.newest {
		missed = serial-r.newest > 1 || serial > r.newest && r.newest > 0 && !r.ended
		r.newest, r.ended, r.heardAt = serial, ends || r.ended && serial == r.newest, now
	}
	return missed
}

// partOf finds or makes the place of a message, or gives -1 if it is not wanted.
func (r *receiver) partOf(now time.Duration, b Batch) int {
	if b.Number >= r.next {
		r.whole, r.next = r.whole<<(b.Number+1-r.next), b.Number+1
		r.parts = slices.DeleteFunc(r.parts, func(p part) bool {
			stale := r.next-p.number > window || now-p.since > keepPart
			if stale {
				r.spare = p.body
			}
			return stale
		})
	}
	if age := r.next - 1 - b.Number; age >= window || r.whole>>age&1 != 0 {
		return -1
	}
	i := slices.IndexFunc(r.parts, func(p part) bool { return p.number == b.Number })
	if i < 0 {
		if !r.begun.take(now, messagesPerSecond, messageBurst) {
			return -1
		}
		i, r.parts = len(r.parts), append(r.parts, part{number: b.Number, Shape: b.Shape, since: now})
	}
	if r.parts[i].Shape != b.Shape {
		return -1
	}
	return i
}

// makeRoom reuses what it can, or one piece in each message would allocate a
// dozen times what it took to send.
func (r *receiver) makeRoom(p *part) {
	if p.body == nil {
		size := int(p.Count+1) * p.pieceBytes()
		p.body, r.spare = slices.Grow(r.spare[:0], size)[:size], nil
	}
}

func (l *Link) finish(now time.Duration, i int) []byte {
	r := &l.in
	p := r.parts[i]
	r.parts = slices.Delete(r.parts, i, i+1)
	r.whole |= 1 << (r.next - 1 - p.number)
	if p.Count >= leastForParity {
		damaged := (p.late | p.data()&^p.held).Len() == 1
		if r.loss.add(damaged, linkLossMemory); r.votes.take(now, votesPerSecond, 2*votesPerSecond) {
			l.node.loss.add(damaged, nodeLossMemory)
		}
	}
	return p.assemble()
}

// Polled takes in a poll.
func (l *Link) Polled(now time.Duration, serial uint32) {
	if serial > l.in.newest {
		l.in.hear(now, serial, true)
		l.reportSoon(now, true, false)
	}
}

func (l *Link) reportSoon(now time.Duration, urgent, lazy bool) {
	r := &l.in
	switch earliest := r.reportedAt + leastReportGap; {
	case lazy && !urgent:
		r.reportAt = min(r.reportAt, onTick(now+lazyDelay, lazyTick))
	case !urgent:
		r.reportAt = min(r.reportAt, onTick(now+reportDelay, tick))
	case now < earliest:
		r.reportAt = min(r.reportAt, earliest)
	default:
		l.report(now)
	}
	l.arm()
}

func (l *Link) report(now time.Duration) {
	r := &l.in
	if !r.reported.take(now, reportsPerSecond, reportBurst) {
		r.reportAt = onTick(now+time.Second/reportsPerSecond, tick)
		return
	}
	r.reports++
	r.reportAt, r.reportedAt = never, now
	report := Report{Serial: r.reports, Through: r.newest, Next: r.next, Whole: r.whole, Parity: l.wantsParity()}
	if r.ended = r.ended || now >= r.heardAt+quietAfter; !r.ended {
		report.Through--
		r.reportAt = onTick(r.heardAt+quietAfter, tick)
	}
	for _, p := range r.parts {
		report.Parts = append(report.Parts, Part{uint8(r.next - 1 - p.number), p.held})
	}
	l.path.SendReport(report)
}
