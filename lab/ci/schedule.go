//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// A machine runs two queues side by side. Jobs on the real clock reserve more cores than they use on
// average, and may run on any. CPU-bound jobs take up the slack at a low priority, but stay off the
// CPUs that are set apart until the last job on the real clock has ended. The builds that the
// first such job waits for have every CPU.
type machine struct {
	cpus  []int
	apart int     // how many of cpus, from the first
	clock float64 // the cores that jobs on the real clock may reserve
	mib   float64 // the memory that each queue may reserve
}

// division says how many of a machine's cores to set apart, and how many the jobs on the real clock may reserve.
// In a calm run they reserve only cores that are set apart, unless those are too few for one network of nodes.
func division(cores int, calm bool) (apart int, clock float64) {
	if !calm {
		return cores * 3 / 8, float64(cores)
	}
	apart = cores * 11 / 16
	return apart, float64(max(apart, min(cores, 2*networkCores)))
}

func thisMachine(apart int, clock float64) (machine, error) {
	var allowed unix.CPUSet
	var system unix.Sysinfo_t
	if err := errors.Join(unix.SchedGetaffinity(0, &allowed), unix.Sysinfo(&system)); err != nil {
		return machine{}, err
	}
	m := machine{apart: apart, clock: clock, mib: float64(system.Totalram) * float64(system.Unit) / (1 << 20) / 3}
	for cpu := 0; len(m.cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			m.cpus = append(m.cpus, cpu)
		}
	}
	if apart < 0 || apart >= len(m.cpus) {
		return m, fmt.Errorf("-apart must be from 0 to %d, to leave a core for the CPU-bound jobs", len(m.cpus)-1)
	}
	return m, nil
}

// A queue starts its jobs in order. A job that waits for a build is passed over. One that waits for
// room is not, or else small jobs would keep a large one waiting to the end.
type queue struct{ waiting, running []*job }

// next starts a job if it fits. One that could never fit runs alone.
func (q *queue) next(cores, mib float64, ready func(*job) bool) *job {
	i := slices.IndexFunc(q.waiting, ready)
	if i < 0 {
		return nil
	}
	j := q.waiting[i]
	for _, other := range q.running {
		cores, mib = cores-other.cores, mib-other.mib
	}
	if len(q.running) > 0 && (j.cores > cores || j.mib > mib) {
		return nil
	}
	q.waiting, q.running = slices.Delete(q.waiting, i, i+1), append(q.running, j)
	return j
}

// schedule calls run for each job, and report with each result, one at a time. A job fails without
// running if one that it needs has failed. Once ctx has ended, no more are started.
func (m machine) schedule(ctx context.Context, jobs []*job, run func(j *job, cpus []int) result, report func(result)) {
	var onClock, cpuBound queue
	queues := map[bool]*queue{true: &onClock, false: &cpuBound}
	for _, j := range jobs {
		queues[j.realClock].waiting = append(queues[j.realClock].waiting, j)
	}
	results, ended := make(chan result), map[*job]status{}
	ready := func(j *job) bool {
		return ctx.Err() == nil && !slices.ContainsFunc(j.needs, func(need *job) bool { _, ok := ended[need]; return !ok })
	}
	fill := func(q *queue, cores float64, cpus []int) {
		for j := q.next(cores, m.mib, ready); j != nil; j = q.next(cores, m.mib, ready) {
			switch {
			case slices.ContainsFunc(j.needs, func(need *job) bool { return ended[need] == failed }):
				go func() { results <- result{job: j, status: failed} }()
			case j.lane() == "build" && len(onClock.running) == 0:
				go func() { results <- run(j, m.cpus) }()
			default:
				go func() { results <- run(j, cpus) }()
			}
		}
	}
	for {
		fill(&onClock, m.clock, m.cpus)
		cpus := m.cpus
		if len(onClock.waiting)+len(onClock.running) > 0 {
			cpus = cpus[m.apart:]
		}
		fill(&cpuBound, float64(len(cpus)), cpus)
		if len(onClock.running)+len(cpuBound.running) == 0 {
			return
		}
		r := <-results
		q := queues[r.job.realClock]
		q.running = slices.DeleteFunc(q.running, func(j *job) bool { return j == r.job })
		ended[r.job] = r.status
		report(r)
	}
}
