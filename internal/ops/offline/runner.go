package offline

import (
	"cmp"
	"context"
	"math/rand/v2"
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
	timers      machine.Timers
}

func (e *env) Now() time.Time { return e.now }

// Rand decides only which of several chains is read first.
func (e *env) Rand() *rand.Rand { return rand.New(rand.NewPCG(0, uint64(e.now.Unix()))) }

func (e *env) After(d time.Duration, f func()) machine.Timer { return e.timers.Set(e.now.Add(d), f) }

func (e *env) Do(job machine.Job, done func()) {
	e.After(0, func() {
		job.Run()
		if done != nil {
			done()
		}
	})
}

func (e *env) pass(d time.Duration) { e.timers.Pass(&e.now, d) }
