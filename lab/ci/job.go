//go:build linux

package main

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// A job is one command, and what it needs of the machine.
type job struct {
	name    string // its first element is the lane
	command []string
	dir     string
	env     []string
	needs   []*job // they must pass first
	after   *job   // becomes a need if it runs anyway, since it compiles what this would or writes the same files
	target  string // the packages that its first need is to compile for it, if any
	test    string // if set, the command prints this test's events, as `go test -json` does

	file string   // the source of its test or check
	uses []string // the files, and folders with their packages, that it depends on besides a test's own package

	realClock bool // it may fail if it has to wait for a core
	network   bool // it starts several nodes as processes

	cores, mib   float64 // what it reserves
	seconds, cpu float64 // what it is expected to take, by the clock and of CPU
}

func (j *job) lane() string {
	lane, _, _ := strings.Cut(j.name, "/")
	return lane
}

type status int

const (
	passed status = iota
	failed
	skipped
)

// A result is how a job ended.
type result struct {
	job    *job
	status status
	notes  []string // why it failed or was skipped, and which open bugs it showed
	output string
	cost   cost
}

// longSeconds is where the jobs begin that could decide when a whole run ends, and longestSeconds where they do.
const longSeconds, longestSeconds = 100, 300

// threads is a CPU-bound job's GOMAXPROCS, or zero for a build. Each further one costs CPU, above all
// under the race detector, so only the heaviest jobs get more than two, to end in time.
func (j *job) threads() int {
	switch {
	case j.lane() == "build":
		return 0
	case interleaved.MatchString(j.name):
		return 4
	}
	return 2 + int(j.cpu/longestSeconds)
}

// grace is how long a test that has timed out gets to print its stacks, and a stopped job to clean up.
const grace = 30 * time.Second

// run confines a CPU-bound job to the given CPUs, at a low priority. It leaves no process behind.
func (j *job) run(ctx context.Context, cpus []int, scratch string, limit time.Duration) result {
	// A file and not a pipe, which a child that outlives the job would hold open.
	out, err := os.CreateTemp(scratch, "output")
	if err != nil {
		return result{job: j, status: failed, notes: []string{err.Error()}}
	}
	defer os.Remove(out.Name())
	defer out.Close()
	ctx, cancel := context.WithTimeout(ctx, limit+grace)
	defer cancel()

	words, env := j.confined(cpus)
	raceLog := out.Name() + ".race"
	if j.test != "" {
		// The test's children report there too, so a race counts even in a node that is then killed.
		env = append(env, "GORACE=atexit_sleep_ms=0 log_path="+raceLog)
	}
	command := exec.CommandContext(ctx, words[0], words[1:]...)
	command.Dir, command.Stdout, command.Stderr = j.dir, out, out
	command.Env = append(append(command.Environ(), testmark.Variable+"="), env...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGTERM) }
	command.WaitDelay = grace

	start := time.Now()
	exit := command.Run()
	if command.ProcessState == nil {
		return result{job: j, status: failed, notes: []string{exit.Error()}}
	}
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // usually the group is empty
	text, err := os.ReadFile(out.Name())
	if err != nil {
		return result{job: j, status: failed, notes: []string{err.Error()}}
	}
	r := j.judge(text, exit)
	r.cost = costOf(command.ProcessState, time.Since(start))
	races, _ := filepath.Glob(raceLog + ".*") // a valid pattern
	for _, file := range races {
		report, _ := os.ReadFile(file) // the job fails with or without it
		r.status, r.notes, r.output = failed, append(r.notes, "the race detector made a report"), r.output+string(report)
	}
	return r
}

func (j *job) confined(cpus []int) (command, env []string) {
	if j.realClock {
		// If it compiles, that must not take every core. GOMAXPROCS would change how a node behaves.
		return j.command, append([]string{"GOFLAGS=" + os.Getenv("GOFLAGS") + " -p=4"}, j.env...)
	}
	var list []string
	for _, cpu := range cpus {
		list = append(list, strconv.Itoa(cpu))
	}
	if j.threads() > 0 {
		env = []string{"GOMAXPROCS=" + strconv.Itoa(j.threads())}
	}
	niceness := "19" // each step down gives two or three times the share of a busy core
	if j.seconds >= longestSeconds {
		niceness = "10"
	} else if j.seconds >= longSeconds {
		niceness = "14"
	}
	return append([]string{"nice", "-n", niceness, "taskset", "-c", strings.Join(list, ",")}, j.command...), append(env, j.env...)
}

// A script that cannot run on this machine says so, and exits with 0.
var skippedScript = regexp.MustCompile(`(?m)^SKIPPED: .*`)

func (j *job) judge(output []byte, exit error) result {
	r := result{job: j, output: string(output)}
	switch {
	case j.test != "":
		var outcomes map[string]*outcome
		outcomes, r.output = parse(output)
		r.status, r.notes = judge(outcomes, j.test, exit)
	case exit != nil:
		r.status, r.notes = failed, []string{exit.Error()}
	case skippedScript.Match(output):
		r.status, r.notes = skipped, skippedScript.FindAllString(r.output, -1)
	}
	return r
}
