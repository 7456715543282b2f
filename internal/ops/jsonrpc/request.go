package jsonrpc

import (
	"bytes"
	"io"
	"math/bits"
	"time"

	"github.com/tessel-network/tessel/api"
)

var errTooLarge = api.ErrLimit.With("the request is too large")

// longAgo is when an unfinished request is taken to have begun, or a crowd of them could keep every
// place. Only a small call on a WebSocket has a grace, so that it does not cost a subscriber its own.
var longAgo = time.Unix(1, 0)

// readMessage reads a message of some size, which is negative if it is unknown. The result is valid until the
// task's endMessage. Until it has come, the connection counts as stalled from stalledAfter after began.
//
// The first smallRequestBytes need no reservation, so a caller that only promises more gets no memory.
// Then it reserves for all that the message and its decoding may take, and gives back the excess at the end.
func (s *Server) readMessage(c *conn, from io.Reader, size int, began time.Time) ([]byte, error) {
	t := &c.task
	c.expectWithin(transferTimeout)
	c.uploadAt.Store(began.UnixNano())
	defer c.uploadAt.Store(0)
	if size < 0 {
		size = s.requestBytes
	}
	// One byte more than the size shows either the end or that there is too much.
	t.message = takeBuffer(min(size, smallRequestBytes) + 1)
	err := fill(&t.message, from, min(size, smallRequestBytes)+1)
	if err == nil && size > smallRequestBytes {
		err = t.readRest(from, size)
	}
	switch {
	case len(t.message) > size:
		return nil, errTooLarge
	case err != io.EOF:
		return nil, err
	}
	if length := len(t.message); length > smallRequestBytes && bufferBytes(length) < cap(t.message) {
		t.moveMessage(length)
	}
	return t.message, t.reserveToDecode(t.message, cap(t.message))
}

func (t *task) reserveToDecode(message []byte, bufferBytes int) error {
	return t.reserve(t.conn.ctx, &t.request, bufferBytes+decodedBytes(len(message), bytes.Count(message, []byte(","))))
}

func (t *task) readRest(from io.Reader, size int) error {
	t.conn.uploadAt.Store(longAgo.UnixNano())
	err := t.reserve(t.conn.ctx, &t.request, bufferBytes(size+1)+decodedBytes(size, size))
	if err != nil {
		return err
	}
	t.conn.expectWithin(transferTimeout)
	t.moveMessage(size + 1)
	return fill(&t.message, from, size+1)
}

func (t *task) moveMessage(room int) {
	old := t.message
	t.message = append(takeBuffer(room), old...)
	returnBuffer(old)
}

// decodedBytes is what a method may keep of a message with so many values.
func decodedBytes(size, values int) int { return size + min(values, keptValues)*decodedValueBytes }

// fill reads until a buffer has some length.
func fill(b *[]byte, from io.Reader, length int) (err error) {
	for len(*b) < length && err == nil {
		var n int
		n, err = from.Read((*b)[len(*b):length])
		*b = (*b)[:len(*b)+n]
	}
	return err
}

// spareBuffers keeps two of each size from 8 KiB to 2 MiB, by its logarithm. One upload hands its buffer to the next, so however
// fast they come, they leave the collector nothing. A sync.Pool would keep one for each thread, outside any budget.
var spareBuffers = func() (spare [bits.UintSize]chan []byte) {
	for log := 13; log <= 21; log++ {
		spare[log] = make(chan []byte, 2)
	}
	return spare
}()

func sizeClass(bytes int) int { return bits.Len(uint(bytes - 1)) }

// bufferBytes is the capacity that takeBuffer gives.
func bufferBytes(room int) int {
	if room <= smallRequestBytes+1 {
		return room
	}
	return 1 << sizeClass(room)
}

func takeBuffer(room int) []byte {
	select {
	case b := <-spareBuffers[sizeClass(room)]:
		return b
	default:
		return make([]byte, 0, bufferBytes(room))
	}
}

func returnBuffer(b []byte) {
	select {
	case spareBuffers[sizeClass(max(cap(b), 1))] <- b[:0]:
	default:
	}
}
