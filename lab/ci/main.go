//go:build linux

// Command ci runs everything that a change must pass, as many small jobs side by side. Run it from the
// root of a checkout. journal/quick-ci.md and journal/choosing-what-ci-runs.md have the measurements behind it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

const usage = `usage: .ci/run [flags] [REGEXP...]

Runs the jobs whose names match any REGEXP, or all, after the builds that they need.

  lint/...             gofmt, vet and staticcheck in every module, and flake8 and mypy
  plain/go-test        go test ./...
  full/PACKAGE/TEST    every test, marked or not, with all its seeds
  race/PACKAGE/TEST    the unmarked tests under the race detector, and the Slow ones where there are goroutines
  swarm/...            random scenarios in the simulator
  outside/JOB          the jobs of lab/outside/jobs.txt, which need root
  script/NAME          the scripts in .ci

With CI=true the jobs on the real clock get cores of their own, and a whole run takes longer.

For example: .ci/run -changed
             .ci/run -repeat 30 ^outside/failover$
             .ci/run ^lint full/internal/stages/ 'race/node/.*Restart'

`

var (
	skip    = flag.String("skip", "^$", "leave out the jobs whose names match this `regexp`")
	list    = flag.Bool("list", false, "print the jobs and their expected costs, and run nothing")
	verbose = flag.Bool("v", false, "print the output of every job, and not only of those that fail")
	record  = flag.Bool("record", false, "write what the jobs cost into "+costsFile)
	timeout = flag.Duration("timeout", 30*time.Minute, "end a job that takes longer")
	changed = flag.Bool("changed", false, "run only what the changes since -base can affect, the nearest first, and say what is left out")
	base    = flag.String("base", "main", "-changed takes the uncommitted work, and the commits that this `revision` lacks")
	within  = flag.Duration("within", 3*time.Minute, "-changed adds further jobs to those of the changed packages while they should fit in this time; 0 adds all")
	repeat  = flag.Int("repeat", 1, "run each job so many `times`; one failure fails the run")

	usualApart, usualClock = division(runtime.NumCPU(), os.Getenv("CI") == "true")

	apart = flag.Int("apart", usualApart, "how many `cores` CPU-bound jobs leave to those on the real clock")
	clock = flag.Float64("clock", usualClock, "how many `cores` the jobs on the real clock may reserve in all; lower it for a calmer run")
)

func main() {
	log.SetFlags(0)
	flag.Usage = func() {
		fmt.Fprint(os.Stderr, usage)
		flag.PrintDefaults()
	}
	flag.Parse()
	if err := run(); err != nil {
		if !errors.Is(err, errFailed) {
			log.Print(err)
		}
		os.Exit(1)
	}
}

func run() error {
	only, errOnly := regexp.Compile(strings.Join(flag.Args(), "|"))
	except, errExcept := regexp.Compile(*skip)
	host, errHost := thisMachine(*apart, *clock)
	known, errCosts := readCosts(costsFile)
	if err := errors.Join(errOnly, errExcept, errHost, errCosts); err != nil {
		return err
	}
	if slices.ContainsFunc(flag.Args(), func(arg string) bool { return strings.HasPrefix(arg, "-") }) {
		return errors.New("flags must come before the names of jobs")
	}
	if *repeat < 1 {
		return errors.New("-repeat must be at least 1")
	}
	scratch, err := os.MkdirTemp("", "ci")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	all, err := allLanes(scratch)
	if err != nil {
		return err
	}
	jobs := matching(all.jobs, only, except)
	if len(jobs) == 0 {
		return errors.New("no job matches; -list prints their names")
	}
	if *changed {
		files, err := changedFiles(*base)
		if err != nil {
			return err
		}
		if len(files) == 0 {
			return fmt.Errorf("nothing differs from %s, so nothing would be checked; give -base the commit before your change", *base)
		}
		selection := known.nearest(reachOf(files, all.packages), jobs, *within, len(host.cpus))
		defer selection.print(os.Stdout)
		jobs = selection.taken
	}
	jobs = withBuilds(repeated(jobs, *repeat))
	known.plan(jobs)
	if *list {
		printPlan(jobs)
		return nil
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	results := newReport(os.Stdout, len(jobs), *verbose)
	host.schedule(ctx, jobs, func(j *job, cpus []int) result { return j.run(ctx, cpus, scratch, *timeout) }, results.add)
	if *record {
		if err := known.write(costsFile, all.jobs, results.ended); err != nil {
			return err
		}
	}
	return results.close()
}
