package main

import (
	"context"
	"errors"
	"slices"
	"time"
)

type replayCommand struct {
	storeFlags
	File   string `arg:""`
	Blocks uint64 `default:"1000000000" help:"Stop after so many."`
}

func (c *replayCommand) Run() error {
	s, closeStore, err := c.open()
	if err != nil {
		return err
	}
	s.Finalize(1 << 62)
	writes, peakDisk, start := 0, int64(0), used()
	done := make(chan error)
	go func() {
		done <- errors.Join(s.Apply(context.Background(), readHistory(c.File, c.Blocks, &writes)), s.Flush())
	}()
	for {
		select {
		case <-time.After(100 * time.Millisecond):
			peakDisk = max(peakDisk, s.Stats().DiskBytes)
		case err := <-done:
			report("replay", slices.Concat([]any{"blocks", s.Head().Height, "writes", writes}, start.since(), sizes(s),
				[]any{"peak_disk_mb", peakDisk / megabyte, "writes_per_s", int(float64(writes) / time.Since(start.at).Seconds())})...)
			return errors.Join(err, closeStore())
		}
	}
}
