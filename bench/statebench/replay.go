package main

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/storage/statedb"
)

type replayCommand struct {
	storeFlags
	File   string `arg:""`
	Blocks uint64 `required:"" help:"How many of the file's blocks."`
	Lag    uint64 `help:"So many more blocks follow, which are not final."`
	// NoSpill gains nothing: a replay took 359 s with it and 82 without. So it is off, and only
	// for that comparison. See journal/spilled-replay.md.
	NoSpill bool `help:"Keep every window in memory."`
	// Windows is off for a short report. Turn it on to see a replay slow down as the state grows.
	// No gain was measured. See journal/spilled-replay.md.
	Windows bool `help:"Report after each spilled window."`
}

func (c *replayCommand) Run() error {
	s, closeStore, err := c.open()
	if err != nil {
		return err
	}
	s.Finalize(c.Blocks)
	writes := 0
	peakDisk := int64(0)
	start := used()
	summary := func(what string) {
		report(what, slices.Concat([]any{"blocks", s.Head().Height, "writes", writes}, start.since(), sizes(s))...)
	}
	done := make(chan error)
	go func() {
		done <- errors.Join(c.replay(s, readHistory(c.File, c.Blocks+c.Lag, &writes), summary), s.Flush())
	}()
	for {
		select {
		case <-time.After(50 * time.Millisecond):
			peakDisk = max(peakDisk, s.Stats().DiskBytes)
		case err := <-done:
			summary("replay")
			report("replay", "peak_disk_mb", peakDisk/megabyte, "writes_per_s", int(float64(writes)/time.Since(start.at).Seconds()))
			return errors.Join(err, closeStore())
		}
	}
}

// replay sizes windows as a node does whose download is always ahead.
func (c *replayCommand) replay(s *statedb.Store, blocks statedb.Blocks, summary func(string)) (err error) {
	next, stop := iter.Pull2(blocks)
	defer stop()
	readBlocks, readBytes := int64(0), int64(0)
	upTo := func(last uint64, bytes int64) statedb.Blocks {
		return func(yield func(statedb.Block, error) bool) {
			for end := readBytes + bytes; uint64(readBlocks) < last && readBytes < end; {
				b, err, ok := next()
				if !ok {
					err = errors.New("the file has too few blocks")
				} else if err == nil {
					readBlocks, readBytes = readBlocks+1, readBytes+int64(len(b.Diff.Bytes()))
				}
				if !yield(b, err) {
					return
				}
			}
		}
	}
	for head := s.Head().Height; err == nil && head < c.Blocks; head = s.Head().Height {
		plan := s.Plan(c.Blocks)
		if plan.SpillBytes == 0 || c.NoSpill {
			err = s.Apply(context.Background(), upTo(c.Blocks, int64(s.WindowBytes())))
			continue
		}
		last := min(head+plan.SpillBlocks, c.Blocks)
		err = s.Apply(context.Background(), upTo(last, plan.SpillBytes))
		if c.Windows {
			summary("window")
		}
	}
	if err == nil && c.Lag > 0 {
		summary("final")
		err = s.Apply(context.Background(), upTo(c.Blocks+c.Lag, 1<<60))
	}
	return err
}
