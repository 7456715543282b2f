package stagetest

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
)

// Start is the time at which an Env begins.
var Start = time.UnixMilli(1_800_000_000_000)

// Env is a machine.Env without a network, whose jobs and timers run only within Pass.
type Env struct {
	machine.Env
	// Stuck holds back the jobs of a queue, as a slow disk would.
	Stuck [machine.Queues]bool

	now    time.Time
	rand   *rand.Rand
	jobs   []job
	timers machine.Timers
}

type job struct {
	machine.Job
	done func()
}

// NewEnv makes an Env whose clock is at Start.
func NewEnv() *Env { return &Env{now: Start, rand: rand.New(rand.NewPCG(1, 2))} }

// Now is the time that Pass has reached.
func (e *Env) Now() time.Time { return e.now }

// Rand has a fixed seed.
func (e *Env) Rand() *rand.Rand { return e.rand }

// After queues a timer.
func (e *Env) After(d time.Duration, f func()) machine.Timer { return e.timers.Set(e.now.Add(d), f) }

// Do queues a job.
func (e *Env) Do(j machine.Job, done func()) { e.jobs = append(e.jobs, job{j, done}) }

// Pass lets time go by. Jobs take none, so Pass(0) finishes all that are not stuck.
func (e *Env) Pass(d time.Duration) {
	end := e.now.Add(d)
	for e.runJob() || e.timers.RunNext(&e.now, end) {
	}
	e.now = end
}

func (e *Env) runJob() bool {
	i := slices.IndexFunc(e.jobs, func(j job) bool { return !e.Stuck[j.Queue] })
	if i < 0 {
		return false
	}
	j := e.jobs[i]
	e.jobs = slices.Delete(e.jobs, i, i+1)
	if j.Run != nil {
		j.Run()
	}
	j.done()
	return true
}
