package jsonrpc

import (
	"context"
	"encoding/binary"
	"math"
	"net"
)

// InPieces is a notification that is too large to hold. It is sent as one WebSocket message of
// many frames, each made only once the subscriber has taken the last. The Source has paid for
// a piece with Keep. The message may last long, so it must GiveWay before each further one.
type InPieces interface {
	// AppendPiece appends the next part of the JSON. An error closes the connection.
	AppendPiece(ctx context.Context, b []byte) (_ []byte, more bool, err error)
}

// The first byte of a WebSocket frame. The library's own writer keeps part of a frame in its
// buffer between calls, and the close that tells an evicted subscriber why would garble that.
const (
	continuationFrame = 0x00
	textFrame         = 0x01
	closeFrame        = 0x08
	pingFrame         = 0x09
	finalFrame        = 0x80
)

func frame(kind byte, payload []byte) []byte {
	const length16, length64, maxHeadBytes = 126, 127, 10
	b := append(make([]byte, 0, maxHeadBytes+len(payload)), kind)
	switch size := len(payload); {
	case size < length16:
		b = append(b, byte(size))
	case size <= math.MaxUint16:
		b = binary.BigEndian.AppendUint16(append(b, length16), uint16(size))
	default:
		b = binary.BigEndian.AppendUint64(append(b, length64), uint64(size))
	}
	return append(b, payload...)
}

// lockBetweenMessages takes sock.mu, unless it fails, at a moment when no message is unfinished.
func (sock *socket) lockBetweenMessages(ctx context.Context) error {
	for {
		sock.mu.Lock()
		unfinished := sock.unfinished
		if unfinished == nil {
			return nil
		}
		sock.mu.Unlock()
		err := Wait(ctx, unfinished)
		if err != nil {
			return err
		}
	}
}

func (sock *socket) notifyInPieces(ctx context.Context, t *task, sub *subscription, event InPieces) error {
	err := sock.beginPieces(ctx)
	if err != nil {
		return err
	}
	t.baton.sending = true
	defer func() { t.baton.sending = false }()
	kind, brokenOff := byte(textFrame), true
	defer func() { sock.endPieces(brokenOff) }()
	piece := []byte(sub.opening + `result":`)
	for {
		var more bool
		piece, more, err = event.AppendPiece(ctx, piece)
		if err != nil {
			return err
		}
		if !more {
			brokenOff = false
			return sock.writeFrame(kind|finalFrame, append(piece, "}}"...))
		}
		err = sock.writeFrame(kind, piece)
		if err != nil {
			return err
		}
		kind, piece = continuationFrame, nil
		err = sock.awaitTaken(ctx, t)
		if err != nil {
			return err
		}
	}
}

func (sock *socket) beginPieces(ctx context.Context) error {
	err := sock.lockBetweenMessages(ctx)
	if err != nil {
		return err
	}
	defer sock.mu.Unlock()
	if ctx.Err() == nil {
		sock.unfinished = make(chan struct{})
	}
	return ctx.Err()
}

// endPieces lets other messages follow, unless this one was broken off. Then only a close can.
func (sock *socket) endPieces(brokenOff bool) {
	sock.mu.Lock()
	defer sock.mu.Unlock()
	sock.mute = sock.mute || brokenOff
	close(sock.unfinished)
	sock.unfinished = nil
}

func (sock *socket) writeFrame(kind byte, payload []byte) error {
	sock.mu.Lock()
	defer sock.mu.Unlock()
	if sock.mute {
		return net.ErrClosed
	}
	_, err := sock.conn.Write(frame(kind, payload))
	return err
}
