package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/bench/diskuse"
	"github.com/tessel-network/tessel/bench/rig"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/node"
)

type openCommand struct {
	Dir      string `arg:"" help:"What make made. It is not changed."`
	MemoryMB int    `name:"memory-mb" default:"3000" help:"For the state."`
	Profile  string `help:"Write a CPU profile to this path."`
}

// Run opens a copy of the state as one that is far larger than the page cache.
func (c *openCommand) Run() error {
	p, err := readPlan(c.Dir)
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp(c.Dir, "open")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	if err := errors.Join(rig.CopyDir(scratch, p.seed()), diskuse.DropCache(scratch)); err != nil {
		return err
	}
	if c.Profile != "" {
		file, err := os.Create(c.Profile)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	start, pid := time.Now(), os.Getpid()
	cpu := rig.CPU(pid)
	s, err := statedb.Open(statedb.Options{FS: vfs.Default, Dir: filepath.Join(scratch, node.StateDir),
		Genesis: p.genesis.Origin().Header.Ref(), MemoryBytes: c.MemoryMB << 20, PageCacheBytes: 1})
	if err != nil {
		return err
	}
	stats := s.Stats()
	fmt.Printf("open s=%.2f cpu_s=%.2f reads=%d %s tree_mb=%d waiting=%d peak_rss_mb=%d\n", time.Since(start).Seconds(), (rig.CPU(pid) - cpu).Seconds(),
		stats.Reads, diskuse.Of(pid), stats.MemoryBytes/1e6, stats.WaitingLeaves, rig.PeakResidentBytes(pid)/1e6)
	return errors.Join(s.Damage(), s.Close())
}
