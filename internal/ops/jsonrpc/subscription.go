package jsonrpc

import (
	"context"
	"fmt"
	"sync"

	"github.com/tessel-network/tessel/api"
)

// Source makes a subscription's notifications, one for each call. It waits with
// Wait, and pays as a Method does. An error ends the subscription, and is sent.
type Source func(context.Context) (any, error)

type subscription struct {
	id      uint64
	opening string // of each notification, up to the name of its last member
	source  Source
	memory  reservation
	unwatch func()             // ends the checks of whether that is in somebody's way
	stop    context.CancelFunc // nil until it has started
	running sync.WaitGroup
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
	sub := &subscription{id: sock.lastID + 1, source: source}
	err := sock.reserveFor(ctx, sub, bytes)
	if err != nil {
		return 0, err
	}
	sock.lastID++
	sub.opening = fmt.Sprintf(`{"jsonrpc":"2.0","method":"%s","params":{"subscription":%d,`, method, sub.id)
	sock.mu.Lock()
	defer sock.mu.Unlock()
	sock.conn.lasting.Add(1)
	sock.subscriptions[sub.id] = sub
	sock.unstarted = append(sock.unstarted, sub)
	return sub.id, nil
}

// reserveFor lets one subscription with a small filter go free. What any other holds makes no progress, ever.
func (sock *socket) reserveFor(ctx context.Context, sub *subscription, bytes int) error {
	c := sock.conn
	sub.memory, sub.unwatch = reservation{pool: c.server.memory.subscriptions, address: c.caller.prefix}, func() {}
	if bytes <= FreeBytes && sock.subscriptions[sock.freeID] == nil {
		sock.freeID = sub.id
		return nil
	}
	err := c.task.reserve(ctx, &sub.memory, subscriptionBytes+bytes)
	if err == nil {
		sub.unwatch = repeatEvery(stalledAfter, stalledAfter, func() bool { return c.mayKeep(&sub.memory) })
	}
	return err
}

// Unsubscribe is for a Method to call. It reports whether the caller had that
// subscription. No notification follows the reply.
func Unsubscribe(ctx context.Context, id uint64) bool {
	sock, ok := ctx.Value(socketKey{}).(*socket)
	if !ok || sock.subscriptions[id] == nil {
		return false
	}
	// Stopped in the middle of a message, it would end the connection.
	if sock.claim(ctx, &sock.conn.task) != nil {
		return false
	}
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
	sock.conn.lasting.Add(-1)
	sub.unwatch()
	sub.memory.resize(0)
}

func (sock *socket) startSubscriptions() {
	sock.mu.Lock()
	defer sock.mu.Unlock()
	for _, sub := range sock.unstarted {
		if sock.subscriptions[sub.id] == nil {
			continue
		}
		light := sock.conn.caller.notifications.newLeaf()
		t := &task{conn: sock.conn, light: light, heavy: sock.conn.caller.heavy.newLeaf(), account: light, patient: true}
		t.openReservations()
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
		_ = sock.notify(ctx, sub, `"error":`, ErrorOf(err)) // the close repeats the reason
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
	return sock.notify(ctx, sub, `"result":`, event)
}

// notify has the socket until the kernel has taken all, so its other subscriptions hold no buffers meanwhile.
func (sock *socket) notify(ctx context.Context, sub *subscription, member string, value any) error {
	t := taskOf(ctx)
	defer sock.unclaim(t)
	err := sock.claim(ctx, t)
	if err != nil {
		return err
	}
	out := message{task: t, to: sock, unsent: borrow()}
	defer giveBack(out.unsent)
	out.unsent.WriteString(sub.opening)
	out.unsent.WriteString(member)
	err = out.writeValue(ctx, value)
	if err != nil {
		if out.sent > 0 && ctx.Err() == nil {
			sock.cutOff(err) // before the others find the socket mute
		}
		return err
	}
	out.unsent.WriteString("}}")
	err = out.flush(ctx, true)
	if err != nil || sock.conn.queuedAt.Load() == 0 {
		return err
	}
	return t.awaitTaken(ctx)
}
