package simnet

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
)

// Costs are the times that work takes on a host with four idle cores.
type Costs struct {
	Job        time.Duration // handing any job to a worker and back
	Signature  time.Duration
	CodedMiB   time.Duration
	ReadMiB    time.Duration
	SavedMiB   time.Duration
	Fsync      time.Duration
	StateWrite time.Duration // spread over the cores

	Packet time.Duration // in the network stack, which is serial each way
	Wakeup time.Duration // from a writer's call to the socket, and from a socket to the policies
}

// Measured are the costs of the real node; docs/simulator.md says how each was found.
var Measured = Costs{
	Job:        100 * time.Microsecond,
	Signature:  60 * time.Microsecond,
	CodedMiB:   8 * time.Millisecond,
	ReadMiB:    time.Millisecond,
	SavedMiB:   2 * time.Millisecond,
	Fsync:      2 * time.Millisecond,
	StateWrite: 7 * time.Microsecond,
	Packet:     20 * time.Microsecond,
	Wakeup:     700 * time.Microsecond,
}

const parallelReads = 4

type jobQueue struct {
	waiting []*job
	running int
}

type job struct {
	machine.Job
	process *process
	done    func()
}

func (p *process) Do(work machine.Job, done func()) {
	q := &p.queues[work.Queue]
	q.waiting = append(q.waiting, &job{work, p, done})
	p.dispatch(work.Queue)
}

func (p *process) dispatch(queue machine.Queue) {
	width := 1
	switch queue {
	case machine.Compute:
		width = p.host.Node.Group.Cores
	case machine.Read:
		width = parallelReads
	}
	for q := &p.queues[queue]; q.running < width && len(q.waiting) > 0; {
		next := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		q.running++
		p.working = append(p.working, next)
		p.host.schedule(p.host.Now()+p.duration(next.Cost), next)
	}
}

// duration charges a job for the cores that it shares with those in progress.
func (p *process) duration(c machine.Cost) time.Duration {
	costs, group := &p.host.net.options.Costs, p.host.Node.Group
	perMiB := func(d time.Duration, bytes int) time.Duration { return d * time.Duration(bytes) >> 20 }
	cores := time.Duration(group.Cores)
	cpu := costs.Signature*time.Duration(c.Signatures) + perMiB(costs.CodedMiB, c.CodedBytes) +
		costs.StateWrite*time.Duration(c.StateWrites)*4/min(cores, 4)
	disk := perMiB(costs.ReadMiB, c.ReadBytes) + perMiB(costs.SavedMiB, c.SavedBytes) +
		(costs.Fsync+group.Fsync)*time.Duration(c.Fsyncs)
	return costs.Job + cpu*max(time.Duration(len(p.working)), cores)/cores + disk
}

// fire runs a job at the instant when it ends, so that its effects never show
// sooner than they could.
func (j *job) fire(h *Host) {
	p := j.process
	if !p.alive() {
		return
	}
	p.working = slices.DeleteFunc(p.working, func(other *job) bool { return other == j })
	if j.Run != nil {
		j.Run()
	}
	p.queues[j.Queue].running--
	p.dispatch(j.Queue)
	if j.done != nil && p.alive() {
		j.done()
	}
	h.settle()
}
