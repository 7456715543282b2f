package datagram

import (
	"time"

	"github.com/tessel-network/tessel/wire"
)

type bundled struct {
	message wire.Message
	size    int
}

// SendControl queues a message whose encoding has a size. It leaves at the next Flush,
// unless the uplink is full of others.
func (l *Link) SendControl(m wire.Message, size int) {
	l.touch()
	if !l.route.direct() || framedBytes(size) > maxBundleBytes {
		l.carrier.Stream(m)
		return
	}
	l.out.bundle = append(l.out.bundle, bundled{m, size})
}

// framedBytes is the room that a message takes in a bundle, behind its length.
func framedBytes(size int) int { return size + varintBytes(uint64(size)) }

func (l *Link) sendControl(now time.Duration) {
	s := &l.out
	for s.control.len() > 0 {
		m := s.control.pop()
		l.launch(now, m, m.unsent)
	}
	if len(s.bundle) > 0 && s.bundleAt == never {
		s.bundleAt = l.node.up.reserveControl(now, bundleOverhead+UDPBytes+s.bundle[0].size)
	}
	if now < s.bundleAt {
		return
	}
	s.bundleAt = never
	for rest := s.bundle; len(rest) > 0; {
		// Defence: answers that a liar denies take little of the uplink.
		if !l.route.direct() || s.open.has(s.number) || s.bundled.Available(now, bundleRate) < 0 {
			l.carrier.Stream(rest[0].message)
			rest = rest[1:]
			continue
		}
		m, body := newMessage()
		body.Message, body.Size = rest[0].message, framedBytes(rest[0].size)
		for rest = rest[1:]; len(rest) > 0 && body.Size+framedBytes(rest[0].size) <= maxBundleBytes; rest = rest[1:] {
			body.More = append(body.More, rest[0].message)
			body.Size += framedBytes(rest[0].size)
		}
		m.class, m.Shape, m.unsent = Control, Shape{uint16(body.Size), 1}, 1
		l.launch(now, m, m.unsent)
	}
	clear(s.bundle)
	s.bundle = s.bundle[:0]
}

// newMessage makes a message and its body in one allocation.
func newMessage() (*message, *Body) {
	both := new(struct {
		message
		Body
	})
	both.body = &both.Body
	return &both.message, both.body
}
