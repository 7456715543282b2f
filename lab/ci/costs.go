//go:build linux

package main

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"
)

const costsFile = "lab/ci/costs.txt"

const costsHeading = `# What the heavier jobs took: seconds, seconds of CPU, and MiB of the largest process.
# It only orders the jobs and sizes their share of the machine. ".ci/run -record" rewrites it.
`

// A cost is what one run of a job took.
type cost struct{ seconds, cpu, mib float64 }

func costOf(process *os.ProcessState, wall time.Duration) cost {
	kib := process.SysUsage().(*syscall.Rusage).Maxrss
	return cost{wall.Seconds(), (process.UserTime() + process.SystemTime()).Seconds(), float64(kib) / 1024}
}

// costs holds earlier runs by the job's name. It never decides whether a job runs.
type costs map[string]cost

func readCosts(file string) (costs, error) {
	known := costs{}
	text, err := os.ReadFile(file)
	for line := range strings.Lines(string(text)) {
		if line[0] == '#' {
			continue
		}
		var name string
		var c cost
		if _, err := fmt.Sscan(line, &c.seconds, &c.cpu, &c.mib, &name); err != nil {
			return nil, fmt.Errorf("%s: %q: %w", file, line, err)
		}
		known[name] = c
	}
	return known, err
}

// write adds the results, but for failures that may have been cut short. It forgets the jobs that are light or no longer exist.
func (known costs) write(file string, all []*job, results []result) error {
	for _, r := range results {
		if r.status != failed || r.cost.cpu > known[r.job.name].cpu {
			known[r.job.name] = r.cost
		}
	}
	text := []byte(costsHeading)
	for _, j := range slices.SortedFunc(slices.Values(all), func(a, b *job) int { return cmp.Compare(a.name, b.name) }) {
		if c, ok := known[j.name]; ok && (j.network || c.cpu >= 5 || c.mib >= 1024 || j.realClock && c.seconds >= 5) {
			text = fmt.Appendf(text, "%4.0f %4.0f %5.0f %s\n", math.Ceil(c.seconds), c.cpu, c.mib, j.name)
		}
	}
	return os.WriteFile(file, text, 0o644)
}

const (
	// unknownSeconds puts a job that may be new and long right after those that are known to be long.
	unknownSeconds = 60
	// headroom is how many times its average use of cores a job on the real clock reserves.
	headroom = 2
	// A network of processes reserves at least networkCores, for its bursts, and more until it is measured.
	networkCores, unknownNetworkCores = 2, 6
	// mibPerCore is reserved at least, since a cost has only the largest of a job's processes.
	mibPerCore = 1024
)

// plan fills in what the jobs do not say themselves, and sorts them: builds, and then the longest first.
func (known costs) plan(jobs []*job) {
	for _, j := range jobs {
		c, measured := known[j.name]
		j.seconds, j.cpu = cmp.Or(c.seconds, j.seconds, unknownSeconds), c.cpu
		if !j.realClock && j.threads() > 0 { // it may have been measured with more
			j.seconds = max(j.seconds, j.cpu/float64(j.threads()))
		}
		j.cores = cmp.Or(j.cores, coresFor(j, c.cpu/max(j.seconds, 1), measured))
		j.mib = max(c.mib, j.cores*mibPerCore)
		if j.lane() == "build" {
			j.seconds = math.Inf(1)
		}
	}
	slices.SortStableFunc(jobs, func(a, b *job) int { return cmp.Compare(b.seconds, a.seconds) })
}

func coresFor(j *job, used float64, measured bool) float64 {
	switch {
	case !j.realClock:
		return max(used, 1)
	case j.network && !measured:
		return unknownNetworkCores
	case j.network:
		return max(headroom*used, networkCores)
	case !measured:
		return 1
	}
	return max(headroom*used, 0.5)
}
