//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

var errFailed = errors.New("some jobs failed")

// A report prints each failure at once, and a summary at the end.
type report struct {
	out             io.Writer
	jobs            int
	verbose         bool
	ended           []result
	start, progress time.Time
}

func newReport(out io.Writer, jobs int, verbose bool) *report {
	return &report{out: out, jobs: jobs, verbose: verbose, start: time.Now(), progress: time.Now()}
}

func (p *report) printf(format string, args ...any) { fmt.Fprintf(p.out, format, args...) }

// neverRan reports whether the job failed only because one that it needs did.
func (r result) neverRan() bool { return r.status == failed && r.notes == nil }

func (p *report) add(r result) {
	p.ended = append(p.ended, r)
	if !r.neverRan() && (r.status == failed || p.verbose) {
		word := [...]string{passed: "ok", failed: "FAILED", skipped: "skipped"}[r.status]
		p.printf("==== %s %s, after %.1f s\n%s\n", word, r.job.name, r.cost.seconds, r.output+strings.Join(r.notes, "\n"))
	}
	if time.Since(p.progress) >= 30*time.Second {
		p.progress = time.Now()
		p.printf("%d of %d jobs have ended, after %.0f s; %s\n", len(p.ended), p.jobs, time.Since(p.start).Seconds(), p.failures())
	}
}

// failures names the first few, so that the last line of a run in progress says how it is going.
func (p *report) failures() string {
	var names []string
	for _, r := range p.ended {
		if r.status == failed && !r.neverRan() {
			names = append(names, r.job.name)
		}
	}
	if names == nil {
		return "none has failed"
	}
	return fmt.Sprintf("%d FAILED: %s", len(names), strings.Join(names[:min(len(names), 5)], " "))
}

// close prints the summary. A job that did not end, as after an interrupt, counts as failed.
func (p *report) close() error {
	p.printCosts()
	slices.SortFunc(p.ended, func(a, b result) int { return cmp.Compare(a.job.name, b.job.name) })
	counts := map[status]int{failed: p.jobs - len(p.ended)}
	for _, r := range p.ended {
		counts[r.status]++
		// What the race lane skips is in the full lane too.
		if r.status != failed && r.notes != nil && r.job.lane() != "race" {
			p.printf("%s: %s\n", r.job.name, strings.Join(r.notes, "; "))
		}
	}
	notRun := counts[failed]
	for _, r := range p.ended {
		if r.status == failed && !r.neverRan() {
			notRun--
			p.printf("FAILED %s: %s\n    repeat it with: %s\n", r.job.name, strings.Join(r.notes, "; "), r.job.repeat())
		}
	}
	if notRun > 0 {
		p.printf("%d jobs did not run, as a build failed or the run was stopped\n", notRun)
	}
	p.printf("%d passed, %d failed, %d skipped\n", counts[passed], counts[failed], counts[skipped])
	if counts[failed] > 0 {
		return errFailed
	}
	return nil
}

func (j *job) repeat() string {
	if j.lane() == "build" {
		return strings.Join(j.command, " ")
	}
	return ".ci/run '^" + regexp.QuoteMeta(j.name) + "$'"
}

func (p *report) printCosts() {
	slices.SortFunc(p.ended, func(a, b result) int { return cmp.Compare(b.cost.seconds, a.cost.seconds) })
	p.printf("\nseconds  of CPU  the slowest jobs\n")
	for _, r := range p.ended[:min(15, len(p.ended))] {
		p.printf("%7.0f %7.0f  %s\n", r.cost.seconds, r.cost.cpu, r.job.name)
	}
	cpu, reserved, total := map[string]float64{}, map[string]float64{}, 0.0
	for _, r := range p.ended {
		lane := r.job.lane()
		if r.job.realClock {
			lane += ", on the real clock"
		}
		cpu[lane] += r.cost.cpu
		reserved[lane] += r.cost.seconds * r.job.cores
		total += r.cost.cpu
	}
	p.printf("\n   used reserved  core-seconds of each lane\n")
	for _, lane := range slices.Sorted(maps.Keys(cpu)) {
		p.printf("%7.0f %8.0f  %s\n", cpu[lane], reserved[lane], lane)
	}
	p.printf("%7.0f in all, in %.0f s\n\n", total, time.Since(p.start).Seconds())
}

func printPlan(jobs []*job) {
	fmt.Println("seconds cores   MiB  real clock")
	for _, j := range jobs {
		fmt.Printf("%7.0f %5.1f %5.0f  %-5t %s\n", j.seconds, j.cores, j.mib, j.realClock, j.name)
	}
}
