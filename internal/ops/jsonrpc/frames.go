package jsonrpc

import (
	"bufio"
	"context"
	"encoding/binary"
	"math"
	"net"
)

// This file makes a socket a framer. The library's own writer blocks, and keeps part of a frame in its
// buffer between calls, which the close that tells a subscriber why it is cut off would garble.

// The first byte of a WebSocket frame.
const (
	continuationFrame = 0x00
	textFrame         = 0x01
	binaryFrame       = 0x02
	closeFrame        = 0x08
	pingFrame         = 0x09
	pongFrame         = 0x0a
	finalFrame        = 0x80
)

// The second byte is the length, or says that 16 or 64 bits of it follow.
const length16, length64, lengthMask = 126, 127, 0x7f

// nextMessageBytes waits for a frame. If that is a whole message of at most some size, it returns
// its length, which the library does not tell, so that no more need be reserved. Otherwise it returns -1.
func nextMessageBytes(in *bufio.Reader, most int) (int, error) {
	head, err := in.Peek(4) // a caller's frame has at least a mask after its first two bytes
	if err != nil || (head[0] != finalFrame|textFrame && head[0] != finalFrame|binaryFrame) {
		return -1, err
	}
	length := uint64(head[1] & lengthMask)
	switch length {
	case length16:
		length = uint64(binary.BigEndian.Uint16(head[2:]))
	case length64:
		if head, err = in.Peek(10); err != nil {
			return -1, err
		}
		length = binary.BigEndian.Uint64(head[2:])
	}
	if length > uint64(most) {
		return -1, nil
	}
	return int(length), nil
}

func appendFrameHead(b []byte, kind byte, length int) []byte {
	switch {
	case length < length16:
		return append(b, kind, byte(length))
	case length <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(b, kind, length16), uint16(length))
	}
	return binary.BigEndian.AppendUint64(append(b, kind, length64), uint64(length))
}

func frame(kind byte, payload []byte) []byte {
	return append(appendFrameHead(nil, kind, len(payload)), payload...)
}

func (*socket) openFrame(b []byte, length int, first, last bool) []byte {
	kind := byte(continuationFrame)
	if first {
		kind = textFrame
	}
	if last {
		kind |= finalFrame
	}
	return appendFrameHead(b, kind, length)
}

func (*socket) closeFrame(b []byte, _ int, _ bool) []byte { return b }

// claim has a socket's tasks send their messages in the order in which they ask.
func (sock *socket) claim(ctx context.Context, t *task) error {
	if sock.tryClaim(t) {
		return ctx.Err()
	}
	t.leave()
	defer t.enter()
	defer t.idle()()
	select {
	case sock.sender <- struct{}{}:
		t.sending = true
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (sock *socket) tryClaim(t *task) bool {
	select {
	case sock.sender <- struct{}{}:
		t.sending = true
	default:
	}
	return t.sending
}

// unclaim lets other messages follow, unless the task's was broken off. Then only a close can.
func (sock *socket) unclaim(t *task) {
	if !t.sending {
		return
	}
	sock.mu.Lock()
	sock.mute = sock.mute || sock.unfinished
	sock.mu.Unlock()
	t.sending = false
	<-sock.sender
}

func (sock *socket) offer(p part) (int, error) {
	sock.mu.Lock()
	defer sock.mu.Unlock()
	if sock.mute {
		return 0, net.ErrClosed
	}
	taken, err := sock.conn.offer(p)
	sock.unfinished = !p.last || taken < p.owed
	return taken, err
}
