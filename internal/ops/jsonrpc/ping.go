package jsonrpc

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// ping reports whether the socket is still open. One that has something to send needs no ping.
func (sock *socket) ping() bool {
	sock.mu.Lock()
	defer sock.mu.Unlock()
	if !sock.mute && !sock.unfinished && sock.conn.queuedAt.Load() == 0 {
		_, _ = sock.conn.Write(frame(pingFrame|finalFrame, nil)) // the reader will fail too
	}
	return !sock.mute
}

// A caller's ping or pong has two bytes, a mask of four, and a short payload.
const maskedBit, controlHeadBytes, maxControlBytes = 0x80, 6, 125

// pingsAtOnce and lookAheadBytes bound the work of answerPings, for which nobody is charged.
const pingsAtOnce, lookAheadBytes = 8, 16 << 10

// answerPings takes the pings and pongs that are next in the input, and reports whether to go on. The library does
// so only on its way to the next message. It may be called only while the socket's owner waits amid a call.
func (sock *socket) answerPings() bool {
	sock.mu.Lock()
	defer sock.mu.Unlock()
	for i := 0; i < pingsAtOnce && !sock.mute && sock.conn.queuedAt.Load() == 0; i++ {
		kind, payload, ok := sock.takePingOrPong()
		if !ok {
			sock.answerPingBehindCalls()
			break
		}
		if kind == pingFrame|finalFrame {
			_, _ = sock.conn.Write(frame(pongFrame|finalFrame, payload)) // the reader will fail too
		}
	}
	return !sock.mute
}

// takePingOrPong reads the next frame if it is a sound ping or pong, and all of it has come. It never waits.
func (sock *socket) takePingOrPong() (kind byte, payload []byte, ok bool) {
	b, buffered := sock.peek(controlHeadBytes+maxControlBytes), sock.in.Buffered()
	size := wholeFrameBytes(b)
	if size == 0 || (b[0] != pingFrame|finalFrame && b[0] != pongFrame|finalFrame) {
		return 0, nil, false
	}
	_, _ = sock.in.Discard(min(size, buffered)) // which cannot fail
	if size > buffered {
		sock.conn.receiveNow(b[buffered:size], 0)
	}
	return b[0], unmask(b[:size]), true
}

// answerPingBehindCalls answers the last ping within lookAheadBytes, once for each call that waits ahead of it. It must stay in
// the input, so the library answers it again. RFC 6455 allows both a pong for the last ping alone, and one too many (section 5.5.3).
func (sock *socket) answerPingBehindCalls() {
	if len(sock.peek(1)) == 0 { // as is usual, and then needs no large buffer
		return
	}
	var last []byte
	pings := 0
	for b := sock.peek(lookAheadBytes); wholeFrameBytes(b) > 0; b = b[wholeFrameBytes(b):] {
		if b[0] == pingFrame|finalFrame {
			last, pings = b[:wholeFrameBytes(b)], pings+1
		}
	}
	if pings > sock.pingsAhead {
		_, _ = sock.conn.Write(frame(pongFrame|finalFrame, unmask(last))) // the reader will fail too
	}
	sock.pingsAhead = pings
}

// peek copies up to so much of the input as has come, and leaves it there.
func (sock *socket) peek(most int) []byte {
	b := make([]byte, most)
	early, _ := sock.in.Peek(sock.in.Buffered()) // which cannot fail
	buffered := copy(b, early)
	return b[:buffered+max(sock.conn.receiveNow(b[buffered:], unix.MSG_PEEK), 0)]
}

// wholeFrameBytes is the size of the frame with which some input begins. It is zero unless that is whole, sound and under 64 KiB.
func wholeFrameBytes(b []byte) int {
	if len(b) < controlHeadBytes || b[1]&maskedBit == 0 {
		return 0
	}
	size := controlHeadBytes + int(b[1]&lengthMask)
	switch length, isControl := b[1]&lengthMask, b[0]&closeFrame != 0; {
	case length == length64, length == length16 && isControl:
		return 0
	case length == length16:
		size = controlHeadBytes + 2 + int(binary.BigEndian.Uint16(b[2:]))
	}
	if size > len(b) {
		return 0
	}
	return size
}

// unmask returns the payload of a control frame, which it overwrites.
func unmask(control []byte) []byte {
	mask, payload := control[2:controlHeadBytes], control[controlHeadBytes:]
	for i := range payload {
		payload[i] ^= mask[i%len(mask)]
	}
	return payload
}
