package simnet

import (
	"cmp"
	"slices"

	"github.com/tessel-network/tessel/wire"
)

// parcel is a message in a stream.
//
// Parcels that have begun to leave form a list that both ends walk. The
// receiver follows a link only once it has bytes from beyond it, which left in
// an earlier window than the current one, so the two never race.
type parcel struct {
	message wire.Message
	garbled error
	next    *parcel
	end     int64 // offset in the stream, once it has begun to leave
	size    int32
	kind    wire.Kind
}

// span is a run of bytes of a stream.
type span struct {
	offset int64
	size   int32
	stream wire.Stream
}

func (s span) end() int64 { return s.offset + int64(s.size) }

// packets is how many the span needs. An empty one is a ping.
func (s span) packets() int { return max(1, (int(s.size)+packetPayload-1)/packetPayload) }

// slice is the part of the span in count packets from the first.
func (s span) slice(first, count int) span {
	skip := int32(first * packetPayload)
	return span{s.offset + int64(skip), min(s.size-skip, int32(count*packetPayload)), s.stream}
}

// outStream is the sending end of a stream.
type outStream struct {
	head, tail  *parcel      // not begun: these can be recalled
	first, last *parcel      // begun
	lastMessage wire.Message // for prefetch
	begun       int64        // offset of the end of last
	sent        int64
	queued      int
}

func (l *outStream) add(p *parcel) {
	if l.head == nil {
		l.head = p
	} else {
		l.tail.next = p
	}
	l.tail = p
	l.queued += int(p.size)
}

func (l *outStream) recall(match func(wire.Message) bool) {
	rest := l.head
	l.head, l.tail = nil, nil
	for p := rest; p != nil; p = rest {
		rest, p.next = p.next, nil
		l.queued -= int(p.size)
		if p.garbled != nil || p.kind == wire.KindTunnel || !match(p.message) {
			l.add(p)
		}
	}
}

// begin commits messages to the stream until it has the bytes up to an offset.
func (l *outStream) begin(upTo int64, t *Traffic) {
	for l.begun < upTo && l.head != nil {
		p := l.head
		l.head, p.next = p.next, nil
		l.begun += int64(p.size)
		p.end = l.begun
		if p.kind != wire.KindTunnel {
			t.SentByKind[p.kind] += int64(p.size)
		}
		if l.last == nil {
			l.first = p
		} else {
			l.last.next = p
		}
		l.last, l.lastMessage = p, p.message
	}
}

// inStream is the receiving end of a stream.
type inStream struct {
	have      int64   // bytes without a gap
	ahead     []span  // those beyond a gap, in order
	delivered *parcel // the last one
}

func (l *inStream) add(s span) {
	if s.offset > l.have {
		i, _ := slices.BinarySearchFunc(l.ahead, s.offset, func(a span, offset int64) int { return cmp.Compare(a.offset, offset) })
		if i > 0 && l.ahead[i-1].end() == s.offset {
			l.ahead[i-1].size += s.size
		} else {
			l.ahead = slices.Insert(l.ahead, i, s)
		}
		return
	}
	l.have = max(l.have, s.end())
	for len(l.ahead) > 0 && l.ahead[0].offset <= l.have {
		l.have, l.ahead = max(l.have, l.ahead[0].end()), l.ahead[1:]
	}
}

// deliver hands the machine the messages of a stream that are now whole.
func (c *conn) deliver(stream wire.Stream) {
	l, h := &c.in[stream], c.host
	for c.state == open {
		var p *parcel
		switch {
		case l.delivered == nil && l.have > 0:
			p = c.far.out[stream].first
		case l.delivered != nil && l.have > l.delivered.end:
			p = l.delivered.next
		}
		if p == nil || p.end > l.have {
			return
		}
		if l.delivered != nil {
			h.shard.parcels.put(l.delivered)
		}
		m := p.message
		l.delivered, p.message = p, nil
		if t, ok := m.(*tunnelled); ok {
			c.tunnelled += int64(p.size)
			c.receiveRun(&t.Run)
			continue
		}
		h.Traffic.ReceivedByKind[p.kind] += int64(p.size)
		if p.garbled != nil {
			c.process.machine.Garbled(&c.peer, p.garbled)
			c.process.Close(&c.peer)
		} else {
			c.process.machine.Received(&c.peer, m)
		}
	}
}
