package sysres

import (
	"cmp"
	"fmt"
	"io/fs"
	"strings"
	"time"
)

// CPU counts the processor time that this process has had, and has been denied. The counts run from arbitrary starts.
type CPU struct {
	Ran, Queued  time.Duration // by its present threads; queued is waiting for a core
	Busy, Stolen int64         // ticks of the whole machine: those that it used, and those that a hypervisor withheld
	// QuotaCores is the lowest quota of any cgroup, or zero if none has one.
	// Throttled is the length of all periods in which a cgroup has used up its quota.
	QuotaCores float64
	Throttled  time.Duration
}

var cpuHierarchies = []hierarchy{
	{fsType: "cgroup2", limits: []string{"cpu.max"}},
	{fsType: "cgroup", controller: "cpu", limits: []string{"cpu.cfs_quota_us", "cpu.cfs_period_us"}},
}

// ReadCPU takes a reading from the root of the file system. What cannot be read counts as zero.
func ReadCPU(root fs.FS) (c CPU) {
	read := reader(root)
	threads, _ := fs.ReadDir(root, "proc/self/task")
	for _, thread := range threads {
		var ran, queued time.Duration
		fmt.Sscan(read("proc/self/task", thread.Name(), "schedstat"), &ran, &queued)
		c.Ran, c.Queued = c.Ran+ran, c.Queued+queued
	}
	var label string
	var user, nice, system, idle, inIO, irq, softIRQ int64
	fmt.Sscan(read("proc/stat"), &label, &user, &nice, &system, &idle, &inIO, &irq, &softIRQ, &c.Stolen)
	c.Busy = user + nice + system + irq + softIRQ

	groups, mounts := read("proc/self/cgroup"), read("proc/self/mountinfo")
	for _, h := range cpuHierarchies {
		for _, dir := range h.directories(groups, mounts) {
			var limit []string
			for _, name := range h.limits {
				limit = append(limit, strings.TrimSpace(read(dir, name)))
			}
			var quotaUs, periodUs int64
			if fmt.Sscan(strings.Join(limit, " "), &quotaUs, &periodUs); quotaUs > 0 && periodUs > 0 { // not "max" or -1
				cores := float64(quotaUs) / float64(periodUs)
				c.QuotaCores = min(cmp.Or(c.QuotaCores, cores), cores)
				c.Throttled += time.Duration(number(read(dir, "cpu.stat"), "nr_throttled")*periodUs) * time.Microsecond
			}
		}
	}
	return c
}
