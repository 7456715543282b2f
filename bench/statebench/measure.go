package main

import (
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/tessel-network/tessel/internal/storage/state"
)

const megabyte = 1e6

// storeFlags say how to open a state.
type storeFlags struct {
	Dir      string `required:"" help:"The state's directory."`
	MemoryMB int    `default:"192" help:"The state's memory budget."`
	// Cold is no gain, and is off because a small state fits in memory. Turn it on to estimate a
	// large one. See journal/cold-state.md.
	Cold bool `help:"Keep dropping the state's files from the page cache, as if it were far larger than memory."`
}

// open returns the store and a function that closes it.
func (f *storeFlags) open() (*state.Store, func() error, error) {
	// A node sets such a limit too. Without one the heap grows to twice its use.
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(f.MemoryMB+64) << 20 * 3 / 2)
	}
	s, err := state.Open(state.Options{FS: vfs.Default, Dir: f.Dir, MemoryBytes: f.MemoryMB << 20})
	stop := make(chan struct{})
	if f.Cold && err == nil {
		dropCache(f.Dir)
		go func() {
			for {
				select {
				case <-time.After(250 * time.Millisecond):
					dropCache(f.Dir)
				case <-stop:
					return
				}
			}
		}()
	}
	return s, func() error { close(stop); return s.Close() }, err
}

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

func sizes(s *state.Store) []any {
	stats := s.Stats()
	return []any{
		"live_mb", stats.LiveBytes / megabyte, "disk_mb", stats.DiskBytes / megabyte,
		"undo_mb", stats.UndoBytes / megabyte, "pages_mb", stats.MemoryBytes / megabyte,
	}
}
