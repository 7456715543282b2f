package jsonrpc

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tessel-network/tessel/api"
)

var (
	errHungUp      = errors.New("the caller has hung up")
	errOverworked  = api.ErrLimit.With("the request has used its share of the node's time; ask for less at once")
	errBusy        = api.ErrLimit.With("the node is busy, and the request has waited too long for its turn; try again later, or ask for less")
	errNoMemory    = api.ErrLimit.With("this address holds or asks for too much memory; try again later, or ask for less")
	errMemoryTaken = api.ErrLimit.With("the node is busy, and other callers hold the memory that this needs; try again later")

	errEvictedForMemory     = api.ErrLimit.With("this connection was closed because others needed the memory that it held")
	errEvictedForConnection = api.ErrLimit.With("this connection was closed to make room for a new one")
	errFull                 = api.ErrLimit.With("the node has no room for another connection; use one that is open, try again later, or ask another node")

	errStopping = api.ErrNotLive.With("the node is stopping")
)

// task is one goroutine's work for a caller: a connection's requests, or one
// subscription. Only that goroutine uses it.
//
// Invariant: it computes and reads the disk only while it has a worker, and never
// waits for the network with one.
type task struct {
	conn *conn
	// A message starts on the light account, and moves to the heavy one once it proves
	// costly. So ordinary queries do not queue behind costly ones from the same
	// address, which behind a proxy is everybody's.
	light, heavy, account *account
	// patient is set for a subscription, whose work may be slowed but is never refused.
	patient bool

	since  time.Time     // when it got its worker; zero without one
	paused time.Duration // the pauseMeter's total at that time
	worked time.Duration // for this message, less the turn in progress
	waited time.Duration // for this message
	slept  time.Duration // for this message, in Wait
	queued time.Duration // for this message, in the queue for memory
	held   int           // bytes, until this message has been sent
	kept   int           // bytes, until the task ends
	// credit is how many more bytes it may take without another turn in the queue. Each turn lets it double.
	credit int
	baton  baton

	readBytes int // since the last message ended
}

type taskKey struct{}

func taskOf(ctx context.Context) *task {
	t, _ := ctx.Value(taskKey{}).(*task)
	return t
}

// openAccounts puts a connection's own task, which has no worker, under the connection's present caller.
func (t *task) openAccounts() {
	wasHeavy := t.account != t.light
	t.light, t.heavy = t.conn.caller.light.newLeaf(), t.conn.caller.heavy.newLeaf()
	t.account = t.light
	if wasHeavy {
		t.account = t.heavy
	}
}

// enter takes a worker, and returns how long that took.
func (t *task) enter() (waited time.Duration) {
	waited, _ = t.enterUnless(nil)
	return waited
}

// enterUnless is enter, but may give up and take no worker once a channel is closed.
func (t *task) enterUnless(abandon <-chan struct{}) (waited time.Duration, entered bool) {
	t.lap()
	queued, entered := t.conn.server.scheduler.acquireUnless(abandon, t.account)
	if queued {
		waited = t.lap()
		t.waited += waited
	}
	if !entered {
		t.since = time.Time{}
	}
	return waited, entered
}

// lap sets since to now, and returns for how long the process has run since the last lap.
func (t *task) lap() time.Duration {
	now, paused := t.conn.server.pauses.read()
	ran := now.Sub(t.since) - (paused - t.paused)
	t.since, t.paused = now, paused
	return ran
}

// leave gives up the worker, if the task has one.
func (t *task) leave() {
	if t.since.IsZero() {
		return
	}
	turn := t.lap()
	t.since = time.Time{}
	t.worked += turn
	t.conn.server.scheduler.release(t.account, turn)
	if turn >= quantum {
		t.account = t.heavy
	}
}

// demote moves the message to the heavy account, and lets others go first.
func (t *task) demote() {
	t.leave()
	t.account = t.heavy
	t.enter()
}

// beginMessage starts the count of what a message costs.
func (t *task) beginMessage() { t.worked, t.waited, t.slept, t.queued, t.credit = 0, 0, 0, 0, 0 }

// endMessage gives back the message's memory and the worker, and waits until the
// caller has taken the reply, so that no more is made for one that does not read.
func (t *task) endMessage(ctx context.Context) error {
	_ = t.resize(&t.held, 0) // shrinking never fails
	t.leave()
	t.account, t.readBytes = t.light, 0
	return t.conn.awaitSent(ctx)
}

func (t *task) end() {
	t.leave()
	_ = t.resize(&t.held, 0) // shrinking never fails
	_ = t.resize(&t.kept, 0)
}

// check says why the work should stop, if it should.
func (t *task) check(ctx context.Context) error {
	switch {
	case t.patient || ctx.Err() != nil:
		return ctx.Err()
	case t.worked+t.waited+t.slept+t.queued >= hangUpCheckAfter && t.conn.hungUp():
		t.conn.abort()
		return errHungUp
	case t.worked > t.conn.server.timeout:
		return errOverworked
	case t.waited > t.conn.server.timeout:
		return errBusy
	}
	return nil
}

// resize sets held or kept, unless there is no memory for it now.
func (t *task) resize(count *int, bytes int) error {
	more := bytes - *count
	ordinary := t == &t.conn.task && t.held+t.kept+more <= freeBytes
	err := t.conn.chargeFor(more, ordinary)
	if err == nil {
		*count = bytes
	}
	if t.held+t.kept <= freeBytes {
		t.baton.pass()
	}
	return err
}

// holdReply sets held to what a reply takes, which may be more than its method has reserved. It cannot wait, as those bytes exist.
func (t *task) holdReply(bytes int) error {
	if bytes > max(t.held, freeBytes) && !t.conn.server.callers.mayPass(bytes-t.held) {
		return errMemoryTaken
	}
	return t.resize(&t.held, bytes)
}

// grow is resize, but takes its turn with others who want memory.
func (t *task) grow(ctx context.Context, count *int, bytes int) error {
	more := bytes - *count
	if more <= 0 {
		return t.resize(count, bytes)
	}
	err := t.awaitBaton(ctx, t.held+t.kept+more)
	if err != nil {
		return err
	}
	if t.conn.chargeFreely(more) {
		*count = bytes
		return nil
	}
	begun := more <= t.credit
	w := &waiter{conn: t.conn, bytes: more, held: t.held + t.kept, begun: begun, patient: t.patient, granted: make(chan struct{})}
	charged, passed := t.conn.server.callers.ask(w)
	if !charged {
		err := t.await(ctx, w)
		if err != nil {
			return cmp.Or(ctx.Err(), err)
		}
	}
	*count = bytes
	if passed && (charged || begun) {
		t.credit = max(0, t.credit-more)
	} else {
		t.credit = t.held + t.kept
	}
	if charged {
		return nil
	}
	return t.check(ctx)
}

// await gives up the worker until a waiter has been charged, or has waited for too long. It counts
// time in steps, so that a pause of the process is one step. After the first, the task's memory
// is parked, or those who each hold a part and wait for the rest would block each other.
func (t *task) await(ctx context.Context, w *waiter) error {
	t.leave()
	defer t.enter()
	limit := max(memoryTimeout, t.conn.server.timeout)
	if t.patient {
		t.queued, limit = 0, transferTimeout
	} else {
		defer t.conn.watchForHangUp()()
	}
	steps := time.NewTicker(parkedAfter)
	defer steps.Stop()
	for parked := false; t.queued < limit && ctx.Err() == nil; {
		began := time.Now()
		select {
		case <-w.granted:
			t.queued += min(time.Since(began), parkedAfter)
			return nil
		case <-ctx.Done():
		case <-steps.C:
			t.queued += parkedAfter
			if !parked {
				parked = true
				defer t.park()()
			}
		}
	}
	return t.conn.server.callers.giveUp(w)
}

// park counts the task's memory as parked, until unpark is called.
func (t *task) park() (unpark func()) {
	bytes := int64(t.held + t.kept)
	t.conn.parked.Add(bytes)
	return func() { t.conn.parked.Add(-bytes) }
}

// The functions below are how a Method pays for what it does. Given a context that
// is not a server's, they charge nobody.

// Yield is for a Method to call between steps, each of about a millisecond at most.
// It lets other callers have their turn, and fails if this one has hung up or is
// over its budget.
func Yield(ctx context.Context) error {
	t := taskOf(ctx)
	if t == nil {
		return ctx.Err()
	}
	if time.Since(t.since) >= quantum {
		t.demote()
	}
	return t.check(ctx)
}

// Heavy is Yield for a Method whose very first step may be long.
func Heavy(ctx context.Context) error {
	if t := taskOf(ctx); t != nil && t.account != t.heavy {
		t.demote()
	}
	return Yield(ctx)
}

// Hold charges memory to the caller until the result has been encoded. It may wait.
func Hold(ctx context.Context, bytes int) error {
	if t := taskOf(ctx); t != nil {
		return t.grow(ctx, &t.held, t.held+bytes)
	}
	return nil
}

// TryHold is Hold for one that holds memory already, and so must not wait for more.
func TryHold(ctx context.Context, bytes int) bool {
	t := taskOf(ctx)
	if t == nil || bytes == 0 {
		return true
	}
	w := &waiter{conn: t.conn, bytes: bytes, patient: t.patient}
	if !t.baton.tryTake(t.held+bytes+t.kept) || !(t.conn.chargeFreely(bytes) || t.conn.server.callers.askOnce(w)) {
		return false
	}
	t.held += bytes
	return true
}

// Release gives back some of what Hold has charged.
func Release(ctx context.Context, bytes int) {
	if t := taskOf(ctx); t != nil {
		_ = t.grow(ctx, &t.held, t.held-bytes) // shrinking never fails
	}
}

// Keep sets the memory that a subscription keeps between notifications. It may wait.
func Keep(ctx context.Context, bytes int) error {
	if t := taskOf(ctx); t != nil {
		return t.grow(ctx, &t.kept, bytes)
	}
	return nil
}

// TryKeep is Keep for one that holds memory already, and so must not wait for more.
// It takes nothing while others wait.
func TryKeep(ctx context.Context, bytes int) bool {
	t := taskOf(ctx)
	if t == nil {
		return true
	}
	if bytes > max(t.kept, freeBytes) && t.conn.server.callers.isContended() {
		return false
	}
	return t.baton.tryTake(t.held+bytes) && t.resize(&t.kept, bytes) == nil
}

// GiveWay is for a subscription to call between the pieces of a message. If other connections wait for memory, it lets
// go of all but some bytes of what it keeps, and takes its turn to have that again. It does not do so for
// its own connection, whose reply would hold the memory while it waits for the end of this message.
func GiveWay(ctx context.Context, bytes int) error {
	t := taskOf(ctx)
	if t == nil || !t.conn.server.callers.othersWait(t.conn) {
		return nil
	}
	before := t.kept
	_ = t.resize(&t.kept, min(bytes, before)) // shrinking never fails
	t.credit = 0
	return t.grow(ctx, &t.kept, before)
}

// Wait gives up the worker until a channel is closed or ctx ends, or the caller hangs up.
// A message is heavy from then on, since thousands may be woken together. A subscription
// starts afresh. Meanwhile the task's memory is parked.
func Wait(ctx context.Context, done <-chan struct{}) error {
	t := taskOf(ctx)
	if t == nil {
		select {
		case <-done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	t.leave()
	t.baton.pass()
	defer t.park()()
	t.account = t.light
	if !t.patient { // a subscription's connection has a reader, which notices a hang-up
		t.account = t.heavy
		defer t.conn.watchForHangUp()()
	}
	began := time.Now()
	err := t.conn.server.scheduler.acquireAfter(ctx, done, t.account)
	t.lap()
	t.slept += t.since.Sub(began)
	return err
}

// Slept is how long the message has spent in Wait so far. A Method takes that off its own
// wait, so that a batch waits no longer than one call may.
func Slept(ctx context.Context) time.Duration {
	if t := taskOf(ctx); t != nil {
		return t.slept
	}
	return 0
}

// Unmetered runs a method without a worker, for one that blocks and that the
// operator trusts callers with.
func Unmetered(method Method) Method {
	return func(ctx context.Context, params jsontext.Value) (any, error) {
		if t := taskOf(ctx); t != nil {
			t.leave()
			defer t.enter()
		}
		return method(context.WithValue(ctx, taskKey{}, nil), params)
	}
}
