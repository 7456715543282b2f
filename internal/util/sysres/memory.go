// Package sysres reads how much memory and processor time Linux allows this process, and how much is in use.
// On another system it finds nothing.
package sysres

import (
	"fmt"
	"io/fs"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
)

// Pool is memory that programs share, in bytes. Used leaves out the page cache.
type Pool struct{ Limit, Used int64 }

// Reading is the memory at one moment.
type Reading struct {
	Own     int64  // of this process, without the page cache
	Machine Pool   // zero if it is unknown
	Groups  []Pool // those of the process's cgroup and its ancestors that have a limit
}

// GroupLimit is the lowest limit of any cgroup, or zero if none has one.
func (r Reading) GroupLimit() (least int64) {
	for _, g := range r.Groups {
		if least == 0 || g.Limit < least {
			least = g.Limit
		}
	}
	return least
}

// hierarchy names the files of one version of cgroups.
type hierarchy struct {
	fsType, controller string
	limits             []string
	usage              string
	reclaimable        []string // in memory.stat
}

var hierarchies = []hierarchy{
	// Above memory.high a process is not killed, but is slowed to a crawl.
	{"cgroup2", "", []string{"memory.max", "memory.high"}, "memory.current", []string{"active_file", "inactive_file", "slab_reclaimable"}},
	{"cgroup", "memory", []string{"memory.limit_in_bytes"}, "memory.usage_in_bytes", []string{"total_active_file", "total_inactive_file"}},
}

// noLimit and more is how version 1 says that there is none.
const noLimit = math.MaxInt64 / 2

// Read takes a reading from the root of the file system.
func Read(root fs.FS) Reading {
	read := reader(root)
	machine := read("proc/meminfo")
	r := Reading{Own: number(read("proc/self/status"), "RssAnon:") << 10}
	r.Machine.Limit = number(machine, "MemTotal:") << 10
	r.Machine.Used = r.Machine.Limit - number(machine, "MemAvailable:")<<10
	groups, mounts := read("proc/self/cgroup"), read("proc/self/mountinfo")
	for _, h := range hierarchies {
		for _, dir := range h.directories(groups, mounts) {
			if pool := h.pool(func(name string) string { return read(dir, name) }); pool.Limit < noLimit {
				r.Groups = append(r.Groups, pool)
			}
		}
	}
	return r
}

func reader(root fs.FS) func(name ...string) string {
	return func(name ...string) string {
		text, _ := fs.ReadFile(root, strings.TrimPrefix(path.Join(name...), "/")) // a missing file sets no limit
		return string(text)
	}
}

func (h hierarchy) pool(read func(name string) string) Pool {
	stat, p := read("memory.stat"), Pool{Limit: noLimit}
	limits := []int64{number(stat, "hierarchical_memory_limit")} // which version 1 takes from ancestors that are out of sight too
	for _, name := range h.limits {
		limit, _ := strconv.ParseInt(strings.TrimSpace(read(name)), 10, 64) // zero for "max"
		limits = append(limits, limit)
	}
	for _, limit := range limits {
		if limit > 0 {
			p.Limit = min(p.Limit, limit)
		}
	}
	p.Used, _ = strconv.ParseInt(strings.TrimSpace(read(h.usage)), 10, 64)
	for _, label := range h.reclaimable {
		p.Used -= number(stat, label)
	}
	return p
}

// directories lists those of the process's cgroup and of its ancestors, as far as they are mounted.
func (h hierarchy) directories(groups, mounts string) (dirs []string) {
	var group string
	for line := range strings.Lines(groups) {
		if f := strings.SplitN(strings.TrimSpace(line), ":", 3); len(f) == 3 && slices.Contains(strings.Split(f[1], ","), h.controller) {
			group = f[2]
		}
	}
	for line := range strings.Lines(mounts) {
		place, kind, _ := strings.Cut(line, " - ")
		if !strings.HasPrefix(kind, h.fsType) { // scanning is slow, and there may be hundreds of mounts
			continue
		}
		var skipped, top, mountPoint, fsType, options string
		_, placeErr := fmt.Sscan(place, &skipped, &skipped, &skipped, &top, &mountPoint)
		_, kindErr := fmt.Sscan(kind, &fsType, &skipped, &options)
		below, within := strings.CutPrefix(group+"/", strings.TrimSuffix(top, "/")+"/")
		if group == "" || placeErr != nil || kindErr != nil || fsType != h.fsType || !within ||
			h.controller != "" && !slices.Contains(strings.Split(options, ","), h.controller) {
			continue
		}
		for dir := path.Clean("/" + below); dir != "/"; dir = path.Dir(dir) {
			dirs = append(dirs, path.Join(mountPoint, dir))
		}
		dirs = append(dirs, mountPoint)
	}
	return dirs
}

// number is the one after the label that begins a line, or zero.
func number(text, label string) (n int64) {
	for line := range strings.Lines(text) {
		if f := strings.Fields(line); len(f) > 1 && f[0] == label {
			n, _ = strconv.ParseInt(f[1], 10, 64)
		}
	}
	return n
}
