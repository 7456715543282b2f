package datagram

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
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
	between   wire.Message   // the stub of a message of which an excerpt has been cut, and the next has not begun to be
	bytes     int            // that are in no fragment yet
	pinned    int            // the bytes of all messages that have not been wholly delivered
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
	l.sendBody(now, &Body{Message: m, Size: size})
}

// SendExcerpt queues the next bytes of such a message.
func (l *Link) SendExcerpt(now time.Duration, e wire.Excerpt) {
	l.sendBody(now, &Body{Size: len(e.Bytes), encoded: e.Bytes, leaving: e.Answer, continues: !e.Last()})
}

func (l *Link) sendBody(now time.Duration, b *Body) {
	s := &l.out
	if s.history == nil {
		s.history = &historySender{limit: maxFragments}
	}
	h := s.history
	if h.bytes == 0 && s.flying[History] == 0 {
		h.window.Resume(now)
	}
	h.waiting.push(b)
	h.count(1, b)
	l.touch()
}

// count adds a body to what waits, or with a sign of -1 takes it off.
func (h *historySender) count(sign int, b *Body) {
	h.bytes += sign * b.Size
	h.pinned += sign * (b.Size + messageBytes)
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
// that has. On a thin link its rest could take a minute. It reports whether it has queued a fragment.
func (h *historySender) recall(match func(wire.Message) bool) bool {
	if h == nil {
		return false
	}
	begun := h.begun()
	matches := func(b *Body) bool {
		m := cmp.Or(b.Message, b.leaving) // nil for the mark that ends a recalled message
		return m != nil && match(m)
	}
	if begun != nil && begun.recalled == 0 && matches(begun) {
		begun.recalled, begun.continues = begun.Size-h.offset-recallMark, false
		h.bytes -= begun.recalled
	}
	h.waiting.deleteFunc(func(b *Body) bool {
		if b == begun || !matches(b) {
			return false
		}
		h.count(-1, b)
		return true
	})
	if h.between == nil || !match(h.between) {
		return false
	}
	mark := &Body{Size: recallMark, encoded: make([]byte, recallMark)}
	h.between = nil
	h.waiting.pushFront(mark)
	h.count(1, mark)
	return true
}

func (l *Link) nextHistory(now time.Duration) (*message, time.Duration) {
	s, h := &l.out, l.out.history
	if h.fragments.len() == 0 && !l.cutFragment(now) {
		return nil, never
	}
	limit := h.window.Limit(l.peer.RTT)
	if float64(s.flying[History]) >= 2*h.window.Bytes()+limit.Rate*(max(reportDelay, s.spacing)+tick).Seconds() {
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
	h.between = nil
	if h.offset == body.end() {
		h.waiting.pop()
		h.offset = 0
		if body.continues {
			h.between = body.leaving
		}
	}
	l.enqueue(m, m.data())
	return true
}

// finish notes that a fragment has been delivered.
func (h *historySender) finish(m *message) {
	m.body.delivered += int(m.Bytes)
	if m.body.delivered == m.body.end() {
		h.pinned -= m.body.Size + messageBytes
	}
}

func (h *historySender) reported(now time.Duration, r *Report, t *tally, rtt time.Duration, yield bool, portions uint8) {
	if r.HasFragments && int16(r.Fragments-h.limit) > 0 {
		h.limit = r.Fragments
	}
	if t.delivered+t.lost == 0 {
		return
	}
	f := congestion.Feedback{Delivered: t.delivered, Lost: t.lost, Sent: now - rtt, Queue: r.Queue, RTT: rtt, Yield: yield, Portions: int(portions)}
	if t.newest.message != nil {
		f.Sent, f.Stream = t.newest.at, t.newest.tunnelled
	}
	h.window.Add(now, f)
}

// fragmentBytes is the most that a fragment holds.
const fragmentBytes = maxPieces * (largeDatagram - pieceOverhead)

// fragmentRoom holds a full fragment and its parity. An answer is copied out of such rooms, which are then used again.
type fragmentRoom [fragmentBytes + fragmentBytes/maxPieces]byte

var spareRooms = sync.Pool{New: func() any { return new(fragmentRoom) }}

// newRoom returns bytes with anything in them.
func newRoom(class Class, size int) []byte {
	if class == History && size >= fragmentBytes*7/8 && size <= len(fragmentRoom{}) {
		return spareRooms.Get().(*fragmentRoom)[:size]
	}
	return make([]byte, size)
}

// joined gives up the parts of a message.
func joined(parts [][]byte) []byte {
	if len(parts) == 1 {
		return slices.Clip(parts[0])
	}
	whole := bytes.Join(parts, nil)
	for _, part := range parts {
		if cap(part) == len(fragmentRoom{}) {
			spareRooms.Put((*fragmentRoom)(part[:cap(part)]))
		}
	}
	return whole
}

// historyReceiver puts fragments back in order.
type historyReceiver struct {
	next       uint16
	window     fifo[*partial] // from next on; nil where nothing has come
	parts      [][]byte       // of the message that is being put together
	partsBytes int            // what those are charged
	unread     int            // the charge for deliveries that the driver has not handled
	lost       uint64         // unless zero, the ID of the answer whose remaining fragments are thrown away
}

// unfinishedID is that of the answer that is being put together, or zero.
func (h *historyReceiver) unfinishedID() uint64 {
	if h == nil || len(h.parts) == 0 {
		return 0
	}
	return wire.BegunAnswerID(h.parts[0])
}

// Unfinished counts the bytes of Buffered that GiveUp would free.
func (l *Link) Unfinished() int {
	if l.in.history.unfinishedID() == 0 {
		return 0
	}
	return l.in.history.partsBytes
}

// GiveUp throws away the answer that is arriving, if one is. Its end brings a Delivery that is Lost.
func (l *Link) GiveUp() {
	h := l.in.history
	if id := h.unfinishedID(); id != 0 {
		h.lost, h.parts, h.partsBytes = id, nil, 0
	}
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
	if h.lost != 0 {
		return h.skip(p, out)
	}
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

// skip passes over a fragment of an answer that has been given up.
func (h *historyReceiver) skip(p *partial, out []Delivery) []Delivery {
	if !p.ends {
		return out
	}
	// A sender that withdraws its answer refuses the request itself.
	if p.Bytes != recallMark {
		out = append(out, Delivery{Class: History, Lost: h.lost})
	}
	h.lost = 0
	return out
}

// maxHistoryBytes is above the limit of every kind of message.
const maxHistoryBytes = 5 << 20
