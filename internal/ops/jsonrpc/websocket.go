package jsonrpc

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/coder/websocket"

	"github.com/tessel-network/tessel/api"
)

// socket is one WebSocket. Its calls are answered in order, one at a time, by the
// goroutine that owns it. Each subscription has a goroutine of its own.
type socket struct {
	conn *conn
	ws   *websocket.Conn
	in   *bufio.Reader // which ws reads

	// sender is full while a task has claimed the socket for a message.
	sender chan struct{}

	// mu is held to write frames, and by the owner to change subscriptions.
	mu            sync.Mutex
	mute          bool // no more messages are written
	unfinished    bool // the last frame was not the end of its message
	subscriptions map[uint64]*subscription
	unstarted     []*subscription // whose ids have yet to be sent
	lastID        uint64
	freeID        uint64 // of the last subscription that needed no reservation
	pingsAhead    int    // unread ones that have been answered while this call waits

	cutOff context.CancelCauseFunc // by a subscription that cannot go on
}

type socketKey struct{}

var errNotUTF8 = api.ErrParse.With("a text message must be UTF-8")

func (s *Server) serveWebSocket(w *response, r *http.Request) {
	if w.conn.proxied && s.unavailable != nil {
		if err := s.unavailable(); err != nil {
			w.fail(http.StatusServiceUnavailable, err)
			return
		}
	}
	ws, err := websocket.Accept(w, r, &websocket.AcceptOptions{InsecureSkipVerify: true}) // originPolicy has checked
	if err != nil {
		return
	}
	*r = http.Request{} // free its headers
	ws.SetReadLimit(-1) // readMessage has its own
	c := w.conn
	sock := &socket{conn: c, ws: ws, in: w.in, subscriptions: map[uint64]*subscription{}, sender: make(chan struct{}, 1)}
	c.onDismissal(sock.dismiss)
	ended, cutOff := context.WithCancelCause(c.ctx)
	sock.cutOff = cutOff
	defer cutOff(nil)
	ctx := context.WithValue(c.ctx, socketKey{}, sock)
	defer sock.keepPinging(s.pingEvery)()
	defer func() {
		c.task.end()
		if s.accepting.Err() != nil && ended.Err() == nil {
			sock.dismiss(c, errStopping)
		}
		for _, sub := range sock.subscriptions { // stop all first, or the rest would go on working while each is waited for
			if sub.stop != nil {
				sub.stop()
			}
		}
		for id := range sock.subscriptions {
			sock.unsubscribe(id)
		}
		if why := context.Cause(ended); why != nil {
			_ = c.Close() // so that the library does not wait for an answer
			_ = ws.Close(closeStatus(why), closeReason(why))
		}
		_ = ws.CloseNow()
	}()
	for c.task.endMessage(ctx) == nil && s.serveMessage(ctx, sock) == nil {
		sock.startSubscriptions()
	}
}

// keepPinging keeps proxies from closing a quiet connection. It insists on no answer, which
// many clients send only while they read. TCP finds those that have gone.
func (sock *socket) keepPinging(every time.Duration) (stop func()) {
	return repeatEvery(every, every, sock.ping)
}

// The library's own timeouts are not used, since they would outlive the connection's.
var noTimeout = context.Background()

func (s *Server) serveMessage(ctx context.Context, sock *socket) error {
	c := sock.conn
	c.task.enter() // the next message may have been read already
	c.expectWithin(0)
	size, err := nextMessageBytes(sock.in, s.requestBytes)
	if err != nil {
		return err
	}
	kind, frames, err := sock.ws.Reader(noTimeout)
	if err != nil {
		return err
	}
	request, err := s.readMessage(c, frames, size, time.Now())
	if err == nil && kind == websocket.MessageText && !utf8.Valid(request) {
		err = errNotUTF8
	}
	out := message{task: &c.task, to: sock, unsent: borrow()}
	defer giveBack(out.unsent)
	defer sock.unclaim(&c.task)
	if _, refused := refusalStatus[err]; refused || err == errNotUTF8 {
		writeError(out.unsent, nil, err)
		sock.cutOff(err)
		return errors.Join(err, out.flush(ctx, true))
	}
	if err != nil {
		return err
	}
	sock.pingsAhead = 0 // answerPings does not run between calls
	c.task.beginMessage()
	s.answer(ctx, &out, request, new(outcome))
	if out.length() == 0 {
		return nil
	}
	err = out.flush(ctx, true)
	if err != nil {
		sock.cutOff(err)
	}
	return err
}

// dismiss ends each subscription with an error, and closes with the same. In the middle of a message it can only close.
func (sock *socket) dismiss(c *conn, why error) {
	sock.mu.Lock()
	defer sock.mu.Unlock()
	betweenMessages := !sock.mute && !sock.unfinished
	sock.mute = true
	for _, sub := range sock.subscriptions {
		if betweenMessages && sub.stop != nil {
			_, _ = c.Write(frame(textFrame|finalFrame, fmt.Appendf(nil, `%s"error":%s}}`, sub.opening, encodeError(why)))) // the connection ends either way
		}
	}
	// The library's Close would wait for the caller's answer.
	payload := append(binary.BigEndian.AppendUint16(nil, uint16(closeStatus(why))), closeReason(why)...)
	_, _ = c.Write(frame(closeFrame|finalFrame, payload))
}

// closeStatus is the code that RFC 6455 has for a reason to close.
func closeStatus(why error) websocket.StatusCode {
	switch why {
	case errStopping:
		return websocket.StatusGoingAway
	case errNotUTF8:
		return websocket.StatusInvalidFramePayloadData
	case errTooLarge:
		return websocket.StatusMessageTooBig
	}
	return websocket.StatusTryAgainLater
}

// closeReason is as much of an error as a WebSocket's close can carry.
func closeReason(why error) string {
	const maxBytes = 123
	reason := why.Error()
	return strings.ToValidUTF8(reason[:min(len(reason), maxBytes)], "")
}
