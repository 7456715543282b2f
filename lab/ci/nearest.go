//go:build linux

package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"path"
	"slices"
	"time"
)

// A change to a policy can affect nearly every job, since the node imports it. These figures decide which of them are worth a few minutes.
// Costs are in core-seconds. journal/choosing-what-ci-runs.md has the measurements.
const (
	// stepFactor is how much cheaper a job must be to come before one that is a step nearer to the change. The race detector counts as a step.
	stepFactor = 3
	// usableShare is the part of the time that is planned. The rest goes to compiling, and to the last jobs.
	usableShare = 0.65
	// A job that is not in the table of costs took under 5 s, or is new.
	lightCost, lightCostOnTheClock = 0.3, 0.6
	// linkCost is that of a package's tests, and buildCost that of any other build.
	linkCost, buildCost = 4, 30
)

// A selection is the jobs that a change can affect, as those to run and those left to a whole run.
type selection struct {
	taken      []*job
	left       map[string]leftOut // by the jobs' folder
	files      int
	unaffected int
}

type leftOut struct {
	jobs int
	cost float64
}

// nearest takes the linters and the full tests of what has changed, however long they take, and then further jobs while they fit.
func (known costs) nearest(r *reach, jobs []*job, within time.Duration, cores int) selection {
	s := selection{left: map[string]leftOut{}, files: len(r.files)}
	rank := map[*job]float64{}
	for _, j := range jobs {
		steps := r.toJob(j)
		switch {
		case steps >= unaffected:
			s.unaffected++
		case steps == 0 && (j.lane() == "full" || j.lane() == "lint"):
			rank[j] = 0
		case j.lane() == "race":
			rank[j] = known.coreSeconds(j) * math.Pow(stepFactor, float64(steps+1))
		default:
			rank[j] = known.coreSeconds(j) * math.Pow(stepFactor, float64(steps))
		}
	}
	room, built := usableShare*within.Seconds()*float64(cores), map[*job]bool{}
	for _, j := range slices.SortedFunc(maps.Keys(rank), func(a, b *job) int { return cmp.Or(cmp.Compare(rank[a], rank[b]), cmp.Compare(a.name, b.name)) }) {
		cost, builds := known.coreSeconds(j), unbuilt(j, built)
		for _, b := range builds {
			cost += known.coreSeconds(b)
		}
		if rank[j] > 0 && within > 0 && (cost > room || known.alone(j) > usableShare*within.Seconds()) {
			left := s.left[path.Dir(j.name)]
			s.left[path.Dir(j.name)] = leftOut{left.jobs + 1, left.cost + known.coreSeconds(j)}
			continue
		}
		s.taken, room = append(s.taken, j), room-cost
		for _, b := range builds {
			built[b] = true
		}
	}
	return s
}

func unbuilt(j *job, built map[*job]bool) (builds []*job) {
	for _, need := range j.needs {
		for _, b := range append(unbuilt(need, built), need) {
			if !built[b] && !slices.Contains(builds, b) {
				builds = append(builds, b)
			}
		}
	}
	return builds
}

// coreSeconds is what a job takes of the machine, which on the real clock is what it reserves.
func (known costs) coreSeconds(j *job) float64 {
	c, measured := known[j.name]
	switch {
	case j.lane() == "build" && j.target != "":
		return linkCost
	case j.lane() == "build":
		return buildCost
	case j.realClock && (measured || j.network || j.seconds > 0):
		planned := *j
		known.plan([]*job{&planned})
		return planned.cores * planned.seconds
	case j.realClock:
		return lightCostOnTheClock
	}
	return max(c.cpu, lightCost)
}

// alone is how many seconds a job takes at most if it need not wait for a core.
func (known costs) alone(j *job) float64 {
	c := known[j.name]
	if j.realClock {
		return cmp.Or(c.seconds, j.seconds)
	}
	return min(c.seconds, c.cpu)
}

func (s selection) print(out io.Writer) {
	var all leftOut
	folders := slices.SortedFunc(maps.Keys(s.left), func(a, b string) int { return cmp.Or(cmp.Compare(s.left[b].cost, s.left[a].cost), cmp.Compare(a, b)) })
	for i, folder := range folders {
		if i == 0 {
			fmt.Fprintln(out, "\n   jobs core-seconds  left out, though the change can affect them")
		}
		left := s.left[folder]
		fmt.Fprintf(out, "%7d %12.0f  %s/\n", left.jobs, left.cost, folder)
		all = leftOut{all.jobs + left.jobs, all.cost + left.cost}
	}
	fmt.Fprintf(out, "%d changed files: %d jobs were chosen, and %d cannot be affected.\n", s.files, len(s.taken), s.unaffected)
	if all.jobs > 0 {
		fmt.Fprintf(out, "%d were left out, for %.0f core-seconds. -within 0 runs those too.\n", all.jobs, all.cost)
	}
}
