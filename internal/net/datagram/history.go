package datagram

import (
	"cmp"
	"time"

	"github.com/tessel-network/tessel/internal/net/congestion"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// historySender cuts the bulk stream's messages into fragments, which are numbered
// in a row and never dropped.
type historySender struct {
	waiting   fifo[*Body]
	offset    int            // of the next fragment in the first of those
	bytes     int            // that are in no fragment yet
	pinned    int            // the bytes of all messages that have not been wholly delivered
	delivered int64          // bytes, ever
	fragments fifo[*message] // with unsent pieces, by number
	next      uint16
	limit     uint16 // the first number that the receiver has no room for
	// turn ranks the message that is being cut. Links share the uplink by self-clocked fair
	// queueing of whole messages, since a peer can pass on nothing of half a block.
	turn uint64

	window congestion.Window
	credit tokenbucket.Bucket
}

// SendHistory queues a message of the bulk stream whose encoding has a size.
func (l *Link) SendHistory(now time.Duration, m wire.Message, size int) {
	s := &l.out
	if s.history == nil {
		s.history = &historySender{limit: maxFragments}
	}
	h := s.history
	if h.bytes == 0 && s.flying[History] == 0 {
		h.window.Resume(now)
	}
	h.waiting.push(&Body{Message: m, Size: size})
	h.bytes += size
	h.pinned += size + messageBytes
	l.touch()
}

// recallMark is the length of a last fragment that voids those before it. No other
// message ends in one so short.
const recallMark = 1

// begun is the message that has partly been cut into fragments, if there is one.
func (h *historySender) begun() *Body {
	if h.offset == 0 {
		return nil
	}
	return *h.waiting.front()
}

// recall drops the matching messages that have not begun to leave, and cuts short one
// that has. On a thin link its rest could take a minute.
func (h *historySender) recall(match func(wire.Message) bool) {
	if h == nil {
		return
	}
	begun := h.begun()
	if begun != nil && begun.recalled == 0 && match(cmp.Or(begun.Message, begun.leaving)) {
		begun.recalled = begun.Size - h.offset - recallMark
		h.bytes -= begun.recalled
	}
	h.waiting.deleteFunc(func(b *Body) bool {
		if b == begun || !match(b.Message) {
			return false
		}
		h.bytes -= b.Size
		h.pinned -= b.Size + messageBytes
		return true
	})
}

func (l *Link) nextHistory(now time.Duration) (*message, time.Duration) {
	s, h := &l.out, l.out.history
	if h.fragments.len() == 0 && !l.cutFragment(now) {
		return nil, never
	}
	limit := h.window.Limit(l.peer.RTT)
	if float64(s.flying[History]) >= 2*h.window.Bytes()+limit.Rate*(reportDelay+tick).Seconds() {
		h.window.Held()
		return nil, never
	}
	m := *h.fragments.front()
	wait := h.credit.Wait(now, limit, runBytes(m, limit))
	if wait > 0 {
		h.window.Held()
		return nil, now + max(wait, paceTick)
	}
	return m, never
}

func (l *Link) cutFragment(now time.Duration) bool {
	s, h := &l.out, l.out.history
	if h.waiting.len() == 0 {
		return false
	}
	if int16(h.limit-h.next) <= 0 {
		// The report that makes room may be lost.
		s.pollAt = min(s.pollAt, onTick(now+l.peer.RTT+heldDelay))
		return false
	}
	body := *h.waiting.front()
	rest := body.end() - h.offset
	bytes := min(rest, maxPieces*(l.route.size()-pieceOverhead))
	if rest-bytes == recallMark {
		bytes--
	}
	if h.offset == 0 {
		h.turn = max(h.turn, l.node.historyTurn) + uint64(body.Size)
	}
	m := &message{class: History, rank: rank{priority: h.turn}, body: body, offset: h.offset, Shape: cut(bytes, l.route.size()), number: h.next, begun: true}
	h.next++
	h.bytes -= bytes
	h.offset += bytes
	if h.offset == body.end() {
		h.waiting.pop()
		h.offset = 0
	}
	l.enqueue(m, m.data())
	return true
}

// finish notes that a fragment has been delivered.
func (h *historySender) finish(m *message) {
	h.delivered += int64(m.Bytes)
	m.body.delivered += int(m.Bytes)
	if m.body.delivered == m.body.end() {
		h.pinned -= m.body.Size + messageBytes
	}
}

func (h *historySender) reported(now time.Duration, r *Report, t *tally, rtt time.Duration) {
	if r.HasFragments && int16(r.Fragments-h.limit) > 0 {
		h.limit = r.Fragments
	}
	if t.delivered+t.lost == 0 {
		return
	}
	f := congestion.Feedback{Delivered: t.delivered, Lost: t.lost, Sent: now - rtt, Queue: r.Queue, RTT: rtt, Yield: r.Yield}
	if t.newest.message != nil {
		f.Sent, f.Stream = t.newest.at, t.newest.tunnelled
	}
	h.window.Add(now, f)
}

// fragmentBytes is the most that a fragment holds.
const fragmentBytes = maxPieces * (largeDatagram - pieceOverhead)

// historyReceiver puts fragments back in order.
type historyReceiver struct {
	next       uint16
	window     fifo[*partial] // from next on; nil where nothing has come
	parts      [][]byte       // of the message that is being put together
	partsBytes int            // what those are charged
	unread     int            // the charge for deliveries that the driver has not handled
}

// limit is the first number for which the peer is promised no room.
func (h *historyReceiver) limit() uint16 {
	return h.next + uint16(max(maxFragments-h.unread/fragmentBytes, 0))
}

// Handled is called once for each delivery of history. Until then it takes room
// from the peer, so a node that is slow to decode slows its sender.
func (l *Link) Handled(d Delivery) { l.in.history.unread -= d.charge }

// takeHistory keeps pieces of a fragment, and reports false if it has no room for them.
func (l *Link) takeHistory(now time.Duration, r *Run, content []byte, out []Delivery) ([]Delivery, bool) {
	if l.in.history == nil {
		l.in.history = new(historyReceiver)
	}
	h := l.in.history
	if int16(r.Number-h.next) < 0 {
		return out, true
	}
	index := int(r.Number - h.next)
	// Defence: history is held no further than its window.
	if index >= 2*maxFragments-h.unread/fragmentBytes || index >= maxFragments {
		return out, false
	}
	for h.window.len() <= index {
		h.window.push(nil)
	}
	place := &h.window.all()[index]
	if *place == nil {
		*place = &partial{Shape: r.Shape, since: now, ends: r.Ends}
	}
	if (*place).Shape != r.Shape {
		return out, false
	}
	l.in.buffered += (*place).add(r, content)
	for h.window.len() > 0 && *h.window.front() != nil && (*h.window.front()).whole() {
		p := h.window.pop()
		l.in.buffered -= len(p.bytes)
		h.next++
		out = h.assemble(p, out)
	}
	return out, true
}

// assemble adds the next fragment to its message. One that is longer than any
// message may be is delivered as it is, so that the driver finds it garbled.
func (h *historyReceiver) assemble(p *partial, out []Delivery) []Delivery {
	if p.ends && p.Bytes == recallMark && h.partsBytes > 0 {
		h.parts, h.partsBytes = nil, 0
		return out
	}
	if p.bytes != nil {
		h.parts = append(h.parts, p.assemble())
	}
	// A short fragment is charged in full, or tiny ones would cost more than they hold.
	h.partsBytes += fragmentBytes
	if !p.ends && h.partsBytes <= maxHistoryBytes {
		return out
	}
	out = append(out, Delivery{Class: History, Body: p.body, Parts: h.parts, charge: h.partsBytes})
	h.unread += h.partsBytes
	h.parts, h.partsBytes = nil, 0
	return out
}

// maxHistoryBytes is above the limit of every kind of message.
const maxHistoryBytes = 5 << 20
