package main

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const megabyte = 1e6

// dropCache evicts the clean pages of a directory's files, and starts writing
// the dirty ones. Files come and go meanwhile, so errors mean nothing.
func dropCache(dir string) {
	names, _ := filepath.Glob(filepath.Join(dir, "*"))
	for _, name := range names {
		if file, err := os.Open(name); err == nil {
			_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
			file.Close()
		}
	}
}

// usage is what the process has used so far.
type usage struct {
	at                        time.Time
	cpu                       time.Duration
	readMB, writtenMB, peakMB float64
}

func used() usage {
	var r unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &r) // cannot fail with these arguments
	return usage{
		at: time.Now(), cpu: time.Duration(r.Utime.Nano() + r.Stime.Nano()),
		readMB: float64(r.Inblock) * 512 / megabyte, writtenMB: float64(r.Oublock) * 512 / megabyte, peakMB: float64(r.Maxrss) * 1024 / megabyte,
	}
}

// since lists, for report, what was used from then to now.
func (u usage) since() []any {
	now := used()
	return []any{
		"wall_s", now.at.Sub(u.at).Seconds(), "cpu_s", (now.cpu - u.cpu).Seconds(),
		"read_mb", int(now.readMB - u.readMB), "written_mb", int(now.writtenMB - u.writtenMB), "peak_rss_mb", int(now.peakMB),
	}
}

// quantiles lists, for report, the median, p99 and worst in a unit.
func quantiles(times []time.Duration, unit time.Duration, name string) []any {
	slices.Sort(times)
	at := func(q float64) float64 { return float64(times[int(q*float64(len(times)-1)+0.5)]) / float64(unit) }
	return []any{"p50_" + name, at(0.5), "p99_" + name, at(0.99), "max_" + name, at(1)}
}

// threadTime is the CPU time that a function takes on its own thread.
func threadTime(f func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before) // cannot fail with these arguments
	f()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
	return time.Duration(after.Nano() - before.Nano())
}
