package jsonrpc

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/coder/websocket"
	"github.com/go-json-experiment/json"

	"github.com/tessel-network/tessel/api"
)

// socket is one WebSocket. Its calls are answered in order, one at a time.
type socket struct {
	conn   *websocket.Conn
	cancel context.CancelFunc
	queue  chan notification

	// writing is held from a call's start to its reply, so that no
	// notification overtakes the reply that names its subscription.
	writing sync.Mutex
	topics  map[uint64]*Topic // by subscription; guarded by writing
	lastID  uint64
}

type notification struct {
	subscription uint64
	result       []byte
}

type socketKey struct{}

func (s *Server) serveWebSocket(w http.ResponseWriter, r *http.Request) {
	if !s.sockets.TryAcquire(1) {
		http.Error(w, "too many WebSockets are open", http.StatusServiceUnavailable)
		return
	}
	defer s.sockets.Release(1)
	conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{InsecureSkipVerify: true}) // originPolicy has checked
	if err != nil {
		return
	}
	defer conn.CloseNow()
	conn.SetReadLimit(MaxRequestBytes + 1)

	ctx, cancel := context.WithCancel(r.Context())
	sock := &socket{conn: conn, cancel: cancel, queue: make(chan notification, notificationQueue), topics: map[uint64]*Topic{}}
	ctx = context.WithValue(ctx, socketKey{}, sock)
	var notifier sync.WaitGroup
	notifier.Go(func() { sock.notify(ctx) })
	for s.serveMessage(ctx, sock) == nil {
	}
	cancel()
	notifier.Wait()
	for id, topic := range sock.topics {
		topic.remove(subscriber{sock, id})
	}
}

func (s *Server) serveMessage(ctx context.Context, sock *socket) error {
	_, message, err := sock.conn.Reader(ctx)
	if err != nil {
		return err
	}
	sock.writing.Lock()
	defer sock.writing.Unlock()
	defer time.AfterFunc(2*transferTimeout, sock.cancel).Stop()
	return s.exchange(ctx, message, -1, func(reply []byte) error {
		return sock.conn.Write(ctx, websocket.MessageText, reply)
	})
}

func (sock *socket) notify(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case n := <-sock.queue:
			if sock.send(ctx, n) != nil {
				sock.cancel()
			}
		}
	}
}

func (sock *socket) send(ctx context.Context, n notification) error {
	sock.writing.Lock()
	defer sock.writing.Unlock()
	topic := sock.topics[n.subscription]
	if topic == nil {
		return nil
	}
	defer time.AfterFunc(transferTimeout, sock.cancel).Stop()
	const format = `{"jsonrpc":"2.0","method":%q,"params":{"subscription":%d,"result":%s}}`
	return sock.conn.Write(ctx, websocket.MessageText, fmt.Appendf(nil, format, topic.Method, n.subscription, n.result))
}

// Topic is a stream of notifications. A subscriber gets every one, in order,
// or is disconnected: it never has a gap that it does not know of.
type Topic struct {
	Method string // of the notifications

	mu          sync.Mutex
	subscribers map[subscriber]struct{}
}

type subscriber struct {
	socket *socket
	id     uint64
}

// Subscribe is for a Method to call. It returns the subscription's id.
func (t *Topic) Subscribe(ctx context.Context) (uint64, error) {
	sock, ok := ctx.Value(socketKey{}).(*socket)
	if !ok {
		return 0, api.ErrInvalidRequest.With("subscriptions need a WebSocket, at this same address")
	}
	if len(sock.topics) == MaxSubscriptions {
		return 0, api.ErrLimit.With("a connection has at most %d subscriptions", MaxSubscriptions)
	}
	sock.lastID++
	sock.topics[sock.lastID] = t
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.subscribers == nil {
		t.subscribers = map[subscriber]struct{}{}
	}
	t.subscribers[subscriber{sock, sock.lastID}] = struct{}{}
	return sock.lastID, nil
}

// Unsubscribe is for a Method to call. It reports whether the caller had that
// subscription.
func Unsubscribe(ctx context.Context, id uint64) bool {
	sock, ok := ctx.Value(socketKey{}).(*socket)
	if !ok || sock.topics[id] == nil {
		return false
	}
	sock.topics[id].remove(subscriber{sock, id})
	delete(sock.topics, id)
	return true
}

func (t *Topic) remove(s subscriber) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.subscribers, s)
}

// Publish never waits for a subscriber.
func (t *Topic) Publish(event any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.subscribers) == 0 {
		return
	}
	result, err := json.Marshal(event)
	if err != nil {
		panic(err) // events are our own types
	}
	for s := range t.subscribers {
		select {
		case s.socket.queue <- notification{s.id, result}:
		default:
			s.socket.cancel()
		}
	}
}
