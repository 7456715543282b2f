package jsonrpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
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

	// mu is held to write a message, and by the owner to change subscriptions.
	mu            sync.Mutex
	mute          bool          // no more messages are written
	unfinished    chan struct{} // while a message is sent in pieces; closed at its end
	subscriptions map[uint64]*subscription
	unstarted     []*subscription // whose ids have yet to be sent
	lastID        uint64

	baton  chan struct{}           // see type baton
	cutOff context.CancelCauseFunc // by a subscription that cannot go on
}

// Source makes a subscription's notifications, one for each call. It waits with
// Wait, and pays as a Method does. An error ends the subscription, and is sent.
type Source func(context.Context) (any, error)

type subscription struct {
	id      uint64
	opening string // of each notification, up to the name of its last member
	source  Source
	bytes   int                // charged to the connection for as long as it lasts
	stop    context.CancelFunc // nil until it has started
	running sync.WaitGroup
}

type socketKey struct{}

var errNotUTF8 = api.ErrParse.With("a text message must be UTF-8")

var errSlow = api.ErrLimit.With("the subscriber is too slow: it left a notification unread for %s", transferTimeout)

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
	*r = http.Request{} // free the request, whose memory is no longer charged for
	ws.SetReadLimit(-1) // readMessage has its own
	c := w.conn
	sock := &socket{conn: c, ws: ws, subscriptions: map[uint64]*subscription{}, baton: make(chan struct{}, 1)}
	c.onDismissal(sock.dismiss)
	ended, cutOff := context.WithCancelCause(c.ctx)
	sock.cutOff = cutOff
	defer cutOff(nil)
	ctx := context.WithValue(c.ctx, socketKey{}, sock)
	defer sock.keepPinging(s.pingEvery)()
	defer func() {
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
	return repeatEvery(every, func() bool { return sock.writeFrame(pingFrame|finalFrame, nil) == nil })
}

// The library's own timeouts are not used, since they would outlive the connection's.
var noTimeout = context.Background()

func (s *Server) serveMessage(ctx context.Context, sock *socket) error {
	c := sock.conn
	c.task.enter() // the next message may have been read already
	c.expectWithin(0)
	kind, message, err := sock.ws.Reader(noTimeout)
	if err != nil {
		return err
	}
	in, out := borrow(), borrow()
	defer giveBack(in)
	defer giveBack(out)
	// Without a grace, any call could have the connection closed for the memory of its subscriptions.
	err = s.readMessage(c, message, -1, stalledAfter, in)
	if err == nil && kind == websocket.MessageText && !utf8.Valid(in.Bytes()) {
		err = errNotUTF8
	}
	if _, refused := refusalStatus[err]; refused || err == errNotUTF8 {
		writeReply(out, nil, nil, err)
		sock.cutOff(err)
		return errors.Join(err, sock.write(ctx, out))
	}
	if err != nil {
		return err
	}
	c.task.beginMessage()
	s.answer(ctx, out, in.Bytes())
	if out.Len() == 0 {
		return nil
	}
	return sock.write(ctx, out)
}

func (sock *socket) write(ctx context.Context, message *bytes.Buffer) error {
	err := sock.lockBetweenMessages(ctx)
	if err != nil {
		return err
	}
	defer sock.mu.Unlock()
	if sock.mute {
		return net.ErrClosed
	}
	return sock.ws.Write(noTimeout, websocket.MessageText, message.Bytes())
}

// dismiss ends each subscription with an error, and closes with the same. In the middle of a message it can only close.
func (sock *socket) dismiss(c *conn, why error) {
	sock.mu.Lock()
	defer sock.mu.Unlock()
	betweenMessages := !sock.mute && sock.unfinished == nil
	sock.mute = true
	for _, sub := range sock.subscriptions {
		var out bytes.Buffer
		if betweenMessages && sub.stop != nil && sub.encode(&out, "error", ErrorOf(why)) == nil {
			_ = sock.ws.Write(noTimeout, websocket.MessageText, out.Bytes()) // the connection ends either way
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

// Subscribe is for a Method to call. It returns the id of a subscription, whose
// notifications name a method. Bytes is the memory that the source holds from the start.
//
// A subscriber gets every notification, in order, or is told why not and is
// disconnected. It never has a gap that it does not know of.
func Subscribe(ctx context.Context, method string, bytes int, source Source) (uint64, error) {
	sock, ok := ctx.Value(socketKey{}).(*socket)
	if !ok {
		return 0, api.ErrInvalidRequest.With("subscriptions need a WebSocket, at this same address")
	}
	if len(sock.subscriptions) == MaxSubscriptions {
		return 0, api.ErrLimit.With("a connection has at most %d subscriptions", MaxSubscriptions)
	}
	bytes += subscriptionBytes
	err := sock.conn.charge(bytes)
	if err != nil {
		return 0, err
	}
	sock.conn.parked.Add(int64(bytes))
	sock.lastID++
	opening := fmt.Sprintf(`{"jsonrpc":"2.0","method":"%s","params":{"subscription":%d,"`, method, sock.lastID)
	sub := &subscription{id: sock.lastID, opening: opening, source: source, bytes: bytes}
	sock.mu.Lock()
	defer sock.mu.Unlock()
	sock.subscriptions[sub.id] = sub
	sock.unstarted = append(sock.unstarted, sub)
	return sub.id, nil
}

// Unsubscribe is for a Method to call. It reports whether the caller had that
// subscription. No notification follows the reply.
func Unsubscribe(ctx context.Context, id uint64) bool {
	sock, ok := ctx.Value(socketKey{}).(*socket)
	if !ok || sock.subscriptions[id] == nil {
		return false
	}
	// Stopped in the middle of a message, it would end the connection.
	if sock.lockBetweenMessages(ctx) != nil {
		return false
	}
	if stop := sock.subscriptions[id].stop; stop != nil {
		stop()
	}
	sock.mu.Unlock()
	sock.unsubscribe(id)
	sock.conn.task.enter()
	return true
}

// unsubscribe gives up the worker, which the subscription may need in order to end.
func (sock *socket) unsubscribe(id uint64) {
	sub := sock.subscriptions[id]
	sock.mu.Lock()
	delete(sock.subscriptions, id)
	sock.mu.Unlock()
	sock.conn.task.leave()
	if sub.stop != nil {
		sub.stop()
		sub.running.Wait()
	}
	sock.conn.parked.Add(-int64(sub.bytes))
	_ = sock.conn.charge(-sub.bytes) // shrinking never fails
}

func (sock *socket) startSubscriptions() {
	sock.mu.Lock()
	defer sock.mu.Unlock()
	for _, sub := range sock.unstarted {
		if sock.subscriptions[sub.id] == nil {
			continue
		}
		light := sock.conn.caller.notifications.newLeaf()
		t := &task{conn: sock.conn, light: light, heavy: sock.conn.caller.heavy.newLeaf(), account: light, patient: true, baton: baton{slot: sock.baton}}
		var ctx context.Context
		ctx, sub.stop = context.WithCancel(sock.conn.ctx)
		sub.running.Go(func() {
			defer t.end()
			defer sock.conn.server.survivePanic(sock.conn)
			sock.notifyAll(context.WithValue(ctx, taskKey{}, t), sub)
		})
	}
	sock.unstarted = nil
}

func (sock *socket) notifyAll(ctx context.Context, sub *subscription) {
	t := taskOf(ctx)
	t.enter()
	var err error
	for err == nil {
		err = sock.notifyNext(ctx, t, sub)
	}
	if ctx.Err() == nil {
		_ = sock.notify(ctx, sub, "error", ErrorOf(err)) // the close repeats the reason
		sock.cutOff(err)
		_ = sock.conn.Close()
	}
}

func (sock *socket) notifyNext(ctx context.Context, t *task, sub *subscription) error {
	err := Yield(ctx)
	if err != nil {
		return err
	}
	t.beginMessage()
	event, err := sub.source(ctx)
	if err != nil {
		return err
	}
	if pieces, ok := event.(InPieces); ok {
		err = sock.notifyInPieces(ctx, t, sub, pieces)
	} else {
		err = sock.notify(ctx, sub, "result", event)
	}
	_ = t.resize(&t.held, 0) // shrinking never fails
	if err != nil {
		return err
	}
	return sock.awaitTaken(ctx, t)
}

// awaitTaken gives up the worker until the kernel has taken all that was written.
func (sock *socket) awaitTaken(ctx context.Context, t *task) error {
	if sock.conn.queuedAt.Load() == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, transferTimeout, errSlow)
	defer cancel()
	defer t.enter()
	if t.endMessage(ctx) != nil {
		return context.Cause(ctx)
	}
	return nil
}

func (sock *socket) notify(ctx context.Context, sub *subscription, member string, value any) error {
	out := borrow()
	defer giveBack(out)
	err := sub.encode(out, member, value)
	if err != nil {
		return err
	}
	return sock.write(ctx, out)
}

func (sub *subscription) encode(out *bytes.Buffer, member string, value any) error {
	out.WriteString(sub.opening)
	out.WriteString(member)
	out.WriteString(`":`)
	err := encode(out, value)
	out.WriteString("}}")
	return err
}
