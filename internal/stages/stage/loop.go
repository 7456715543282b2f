package stage

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
)

// This file is the event loop that all stages share.
//
// An event changes some facts. The loop then calls Hooks.Work, which starts whatever
// those facts now allow, and only after that tells the listeners. So no stage calls a
// later one to say that there is work, and no listener sees a change that is half made.

// Hooks are how the loop reaches the stages as a whole.
type Hooks struct {
	// Work follows every event.
	Work func()
	// Error deals with an error from the store or the state.
	Error func(error)
	// Failed is called once, when the loop has failed.
	Failed func()
}

// Loop runs the stages' jobs and timers.
//
// Invariants: once it has stopped, no job's or timer's callback runs. At most one
// job from DoState is under way.
type Loop struct {
	Log   *slog.Logger
	Start time.Time // when the loop was made

	env   machine.Env
	hooks Hooks
	ctx   context.Context
	stop  context.CancelFunc

	failed    error
	stateBusy bool
	jobs      [machine.Queues]queued

	listeners []Listener
	events    []func(Listener) // not yet delivered
	scheduled bool             // a timer will deliver them
}

// NewLoop makes a loop on an Env.
func NewLoop(env machine.Env, log *slog.Logger, hooks Hooks) *Loop {
	ctx, stop := context.WithCancel(context.Background())
	return &Loop{Log: log, Start: env.Now(), env: env, hooks: hooks, ctx: ctx, stop: stop}
}

// Succeed takes over the listeners and the Start of a loop that has stopped.
func (l *Loop) Succeed(former *Loop) { l.Start, l.listeners = former.Start, former.listeners }

// Now is the Env's clock.
func (l *Loop) Now() time.Time { return l.env.Now() }

// Rand is the Env's source of chance.
func (l *Loop) Rand() *rand.Rand { return l.env.Rand() }

// Context ends when Stop is called. Long jobs watch it.
func (l *Loop) Context() context.Context { return l.ctx }

// Stop ends the loop. Any goroutine may call it.
func (l *Loop) Stop() { l.stop() }

// Stopped reports whether the loop has been stopped, or has failed.
func (l *Loop) Stopped() bool { return l.failed != nil || l.ctx.Err() != nil }

// Err is why the loop has failed, or nil.
func (l *Loop) Err() error { return l.failed }

// Fail stops the stages for good. After a failed write nothing is known about
// what is on disk, so trying again could only report as saved what is not.
func (l *Loop) Fail(err error) {
	if l.failed != nil || errors.Is(err, context.Canceled) {
		return
	}
	l.failed = err
	l.hooks.Failed()
	l.queue(func(to Listener) { call(to.Fatal, err) })
}

// Succeeded reports whether err is nil. If it is not, Hooks.Error has dealt with it.
func (l *Loop) Succeeded(err error) bool {
	if err != nil {
		l.hooks.Error(err)
	}
	return err == nil
}

// React runs Hooks.Work after an event that came as a call from another policy. That
// policy may be a listener, so the listeners are told in a later turn.
func (l *Loop) React() {
	l.hooks.Work()
	if l.scheduled {
		return
	}
	l.scheduled = true
	l.env.After(0, func() {
		l.scheduled = false
		l.deliver()
	})
}

// Handle runs f as an event. It is for callbacks from the Env.
func (l *Loop) Handle(f func()) {
	if l.Stopped() {
		return
	}
	f()
	l.hooks.Work()
	l.deliver()
}

// After runs f as an event once d has passed.
func (l *Loop) After(d time.Duration, f func()) machine.Timer {
	return l.env.After(d, func() { l.Handle(f) })
}

// Later runs f once d has passed, but not as an event. It is for bookkeeping that gives no stage work.
func (l *Loop) Later(d time.Duration, f func()) {
	l.env.After(d, func() {
		if !l.Stopped() {
			f()
		}
	})
}

// Do runs a job, and then done as an event.
func (l *Loop) Do(queue machine.Queue, cost machine.Cost, run, done func()) {
	at := l.Now()
	l.jobs[queue] = append(l.jobs[queue], at)
	l.env.Do(machine.Job{Queue: queue, Cost: cost, Run: run}, func() {
		l.jobs[queue].end(at)
		l.Handle(done)
	})
}

// DoState is Do for a job that must have the state to itself. The caller has checked StateBusy.
func (l *Loop) DoState(cost machine.Cost, run, done func()) {
	l.stateBusy = true
	l.Do(machine.Apply, cost, run, func() {
		l.stateBusy = false
		done()
	})
}

// StateBusy reports whether a job from DoState is under way.
func (l *Loop) StateBusy() bool { return l.stateBusy }
