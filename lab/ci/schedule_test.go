//go:build linux

package main

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// play schedules jobs that take as long as expected, and returns when and where each started, and the summary.
func play(t *testing.T, m machine, stopAfter time.Duration, jobs ...*job) (starts []string, summary string, err error) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), stopAfter)
		defer cancel()
		var out strings.Builder
		results := newReport(&out, len(jobs), false)
		m.schedule(ctx, jobs, func(j *job, cpus []int) result {
			r := result{job: j, output: fmt.Sprint(j.name, " ", time.Since(results.start), " ", cpus)}
			time.Sleep(time.Duration(j.seconds) * time.Second)
			if strings.HasSuffix(j.name, "broken") {
				r.status, r.notes = failed, []string{"exit status 1"}
			}
			return r
		}, results.add)
		err, summary = results.close(), out.String()
		for _, r := range results.ended {
			if !r.neverRan() {
				starts = append(starts, r.output)
			}
		}
	})
	return starts, summary, err
}

var threeCores = machine{cpus: []int{4, 5, 6}, apart: 1, clock: 3, mib: 100}

func TestJobsStartInOrderWithinTheMachinesBudget(t *testing.T) {
	onClock := func(name string, cores, seconds float64) *job {
		return &job{name: name, realClock: true, cores: cores, seconds: seconds}
	}
	cpuBound := func(name string, mib, seconds float64, needs ...*job) *job {
		return &job{name: name, cores: 1, mib: mib, seconds: seconds, needs: needs}
	}
	built, first := cpuBound("a", 0, 5), cpuBound("build/a", 0, 5)
	for rule, c := range map[string]struct {
		jobs []*job
		want []string
	}{
		"CPU-bound jobs keep off the cores set apart while those are needed": {
			[]*job{onClock("a", 1, 15), cpuBound("b", 0, 10), cpuBound("c", 0, 30), cpuBound("d", 0, 10), cpuBound("e", 0, 1)},
			[]string{"a 0s [4 5 6]", "b 0s [5 6]", "c 0s [5 6]", "d 10s [5 6]", "e 15s [4 5 6]"},
		},
		"a build has every core only until a job on the real clock runs": {
			[]*job{first, cpuBound("build/b", 0, 1, first), {name: "c", realClock: true, seconds: 9, needs: []*job{first}}},
			[]string{"build/a 0s [4 5 6]", "build/b 5s [5 6]", "c 5s [4 5 6]"},
		},
		"a job that is too large runs alone, and is not overtaken": {
			[]*job{onClock("a", 1, 10), onClock("b", 8, 10), onClock("c", 1, 10)},
			[]string{"a 0s [4 5 6]", "b 10s [4 5 6]", "c 20s [4 5 6]"},
		},
		"memory is a limit too": {
			[]*job{cpuBound("a", 60, 10), cpuBound("b", 60, 10)},
			[]string{"a 0s [4 5 6]", "b 10s [4 5 6]"},
		},
		"a job that waits for its build holds up no other": {
			[]*job{built, cpuBound("b", 0, 1, built), cpuBound("c", 0, 1)},
			[]string{"a 0s [4 5 6]", "b 5s [4 5 6]", "c 0s [4 5 6]"},
		},
	} {
		if got, _, err := play(t, threeCores, time.Hour, c.jobs...); err != nil || !slices.Equal(got, c.want) {
			t.Errorf("%s: they started as %q, with error %v", rule, got, err)
		}
	}
}

func TestAJobThatDidNotRunCountsAsFailed(t *testing.T) {
	broken := &job{name: "build/broken", command: []string{"go", "build"}}
	starts, summary, err := play(t, threeCores, time.Hour, broken, &job{name: "full/a", needs: []*job{broken}}, &job{name: "full/b"})
	if err == nil || len(starts) != 2 || !strings.Contains(summary, "repeat it with: go build") || !strings.HasSuffix(summary, "\n1 passed, 2 failed, 0 skipped\n") {
		t.Errorf("after a failed build: %q ran, with error %v and\n%s", starts, err, summary)
	}
	starts, summary, err = play(t, threeCores, time.Second, &job{name: "a", cores: 3, seconds: 2}, &job{name: "b", cores: 3})
	if err == nil || len(starts) != 1 || !strings.HasSuffix(summary, "\n1 passed, 1 failed, 0 skipped\n") {
		t.Errorf("after an interrupt: %q ran, with error %v and\n%s", starts, err, summary)
	}
}

func TestChosenJobsBringTheirBuildsAndRunLongestFirstWhetherMeasuredOrNot(t *testing.T) {
	needs := []*job{{name: "build/x"}}
	all := []*job{{name: "full/short", needs: needs}, {name: "full/new", needs: needs}, {name: "full/long"}, {name: "full/skipped"}, {name: "race/a", needs: []*job{{name: "build/y"}}}}
	jobs := withBuilds(matching(all, regexp.MustCompile("^full"), regexp.MustCompile("skipped")))
	costs{"full/short": {seconds: 5}, "full/long": {seconds: 500}, "full/gone": {seconds: 900}}.plan(jobs)
	var names []string
	for _, j := range jobs {
		names = append(names, j.name)
	}
	if !slices.Equal(names, []string{"build/x", "full/long", "full/new", "full/short"}) {
		t.Errorf("the plan is %q", names)
	}
}

func TestABuildWaitsForAnotherOnlyIfThatRunsAnyway(t *testing.T) {
	for only, waits := range map[string]bool{"^full": false, "^full|^outside": true} {
		program := &job{name: "build/program"}
		compile := &job{name: "build/compile", after: program}
		jobs := withBuilds(matching([]*job{{name: "full/a", needs: []*job{compile}}, {name: "outside/b", needs: []*job{program}}}, regexp.MustCompile(only), regexp.MustCompile("^$")))
		if slices.Contains(jobs, program) != waits || slices.Contains(compile.needs, program) != waits {
			t.Errorf("for %s there are %d jobs, and the build needs %d", only, len(jobs), len(compile.needs))
		}
	}
}
