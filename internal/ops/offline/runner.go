package offline

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
)

// timeout is longer than the stages ever wait for more data before they act on
// what they have.
const timeout = stages.GatherTime + time.Second

// runner drives the stages with no network.
type runner struct {
	*stages.Stages
	env    env
	failed error
}

// work does all that is due.
func (r *runner) work(ctx context.Context) error {
	defer context.AfterFunc(ctx, r.Stop)()
	r.env.pass(0)
	return cmp.Or(r.failed, ctx.Err())
}

// settle does all that can be done with the data so far.
func (r *runner) settle(ctx context.Context) error {
	defer context.AfterFunc(ctx, r.Stop)()
	r.env.pass(timeout)
	for r.AwaitsFinalHead() && ctx.Err() == nil { // no certificate will come, and the wait is bounded
		r.env.pass(timeout)
	}
	return cmp.Or(r.failed, ctx.Err())
}

// env runs each job on the caller's goroutine. Its clock moves only when told.
type env struct {
	machine.Env // nil: the stages call only the methods below
	now         time.Time
	due         []*event // in order
}

type event struct {
	at time.Time
	f  func()
}

func (e *event) Stop() { e.f = func() {} }

func (e *env) Now() time.Time { return e.now }

// Rand decides only which of several chains is read first.
func (e *env) Rand() *rand.Rand { return rand.New(rand.NewPCG(0, uint64(e.now.Unix()))) }

func (e *env) After(d time.Duration, f func()) machine.Timer {
	next := &event{e.now.Add(d), f}
	i := len(e.due)
	for i > 0 && e.due[i-1].at.After(next.at) {
		i--
	}
	e.due = slices.Insert(e.due, i, next)
	return next
}

func (e *env) Do(job machine.Job, done func()) {
	e.After(0, func() {
		job.Run()
		if done != nil {
			done()
		}
	})
}

func (e *env) pass(d time.Duration) {
	end := e.now.Add(d)
	for len(e.due) > 0 && !e.due[0].at.After(end) {
		next := e.due[0]
		e.due, e.now = e.due[1:], next.at
		next.f()
	}
	e.now = end
}
