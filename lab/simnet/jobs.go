package simnet

import (
	"math"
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

	Packet   time.Duration // of QUIC, in the network stack, which is serial each way
	Datagram time.Duration // likewise
	Wakeup   time.Duration // from a writer's call to the socket, and from a socket to the policies
	Policy   time.Duration // for each message, timer or finished job; serial too
	Query    time.Duration // of a core, which jobs then lack

	// The times of jobs are log-normal about the figures above, with these
	// standard deviations of the logarithm.
	CPUSpread, DiskSpread float64
}

// Measured are the medians of a real node, from its profiles and from the steps that bench/onenode times.
// StateWrite is of the store alone, warm. Packet and Wakeup are fitted to real QUIC, Policy is from a profile of the
// simulator, and Signature is an ordinary figure for Ed25519. A commit is charged three fsyncs, though a node runs two at once.
// The spreads fit runs in which the worst of 40 to 60 blocks took 1.5 times the median to apply, and 3.5 times to save.
var Measured = Costs{
	Job:        100 * time.Microsecond,
	Signature:  60 * time.Microsecond,
	CodedMiB:   3 * time.Millisecond,
	ReadMiB:    time.Millisecond,
	SavedMiB:   2 * time.Millisecond,
	Fsync:      time.Millisecond,
	StateWrite: 6 * time.Microsecond,
	Packet:     20 * time.Microsecond,
	Datagram:   8 * time.Microsecond,
	Wakeup:     700 * time.Microsecond,
	Policy:     5 * time.Microsecond,
	Query:      120 * time.Microsecond,
	CPUSpread:  0.18,
	DiskSpread: 0.5,
}

const (
	parallelReads = 4
	stateThreads  = 4 // on which StateWrite was measured
	undosPerWrite = 5 // are undone in the time that one is applied
)

type jobQueue struct {
	waiting []*job
	running int
}

type job struct {
	machine.Job
	process *process
	done    func()

	cpu, disk time.Duration // still to come, on shared cores
	threads   int           // that it keeps busy
}

func (p *process) Do(work machine.Job, done func()) {
	q := &p.queues[work.Queue]
	q.waiting = append(q.waiting, &job{Job: work, process: p, done: done})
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
		next.begin()
	}
}

// begin charges a job for the node's cores, which it shares with those in progress.
func (j *job) begin() {
	h, c := j.process.host, j.Cost
	costs, group := &h.net.options.Costs, h.Node.Group
	perMiB := func(d time.Duration, bytes int) time.Duration { return d * time.Duration(bytes) >> 20 }
	cores := time.Duration(group.Cores)
	writes := c.StateWrites + c.UndoneWrites/undosPerWrite
	cpu := costs.Signature*time.Duration(c.Signatures) + perMiB(costs.CodedMiB, c.CodedBytes) +
		costs.StateWrite*time.Duration(writes)*stateThreads/min(cores, stateThreads)
	j.cpu = costs.Job + cpu*max(time.Duration(len(j.process.working)), cores)/cores
	copying := perMiB(costs.ReadMiB, c.ReadBytes) + perMiB(costs.SavedMiB, c.SavedBytes)
	j.cpu, j.disk = j.cpu+copying, (costs.Fsync+group.Fsync)*time.Duration(c.Fsyncs)
	j.cpu = time.Duration(float64(j.cpu) * h.vary(costs.CPUSpread) / h.spareCores())
	j.disk = time.Duration(float64(j.disk) * h.vary(costs.DiskSpread))
	if h.computer == nil {
		h.schedule(h.Now()+j.cpu+j.disk, j)
		return
	}
	j.threads = 1
	if writes > 0 {
		j.threads = min(group.Cores, stateThreads)
	}
	j.advance()
}

// vary draws a factor whose median is 1.
func (h *Host) vary(spread float64) float64 { return math.Exp(spread * h.rand.NormFloat64()) }

// leastSpareCores is the share that jobs keep under any load of queries, since
// the scheduler starves no goroutine.
const leastSpareCores = 0.1

// spareCores is the share of the node's cores that queries leave.
func (h *Host) spareCores() float64 {
	busy := h.net.queriesPerSecond * h.net.options.Costs.Query.Seconds()
	return max(1-busy/float64(h.Node.Group.Cores), leastSpareCores)
}

// advance gives a job on shared cores its next slice of them, or else the disk.
func (j *job) advance() {
	h, slice := j.process.host, min(j.cpu, timeSlice)
	j.cpu -= slice
	if slice > 0 {
		h.schedule(h.Now()+h.slowed(slice), j)
	} else {
		j.threads = 0
		h.schedule(h.Now()+j.disk, j)
	}
}

// fire runs a job at the instant when it ends, so that its effects never show
// sooner than they could.
func (j *job) fire(h *Host) {
	p := j.process
	if !p.alive() {
		return
	}
	if j.threads > 0 {
		j.advance()
		return
	}
	p.working = slices.DeleteFunc(p.working, func(other *job) bool { return other == j })
	if j.Run != nil {
		j.Run()
	}
	p.queues[j.Queue].running--
	p.dispatch(j.Queue)
	if j.done != nil && p.alive() {
		h.chargePolicies()
		j.done()
	}
	h.settle()
}
