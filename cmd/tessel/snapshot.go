package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"time"

	"github.com/tessel-network/tessel/internal/storage/statefile"
	"github.com/tessel-network/tessel/internal/util/units"
)

type snapshotCommand struct {
	Build snapshotBuildCommand `cmd:"" help:"Make a state file from a list of keys and values."`
}

// leastBuildMemory leaves room for the program and its buffers.
const leastBuildMemory byteSize = 128 << 20

type snapshotBuildCommand struct {
	From   string   `required:"" placeholder:"PAIRS" help:"The file of pairs, or - for standard input."`
	Out    string   `required:"" type:"path" placeholder:"FILE" help:"The file to create."`
	Memory byteSize `default:"${memory}" placeholder:"SIZE" help:"The most memory to use (default ${default})."`
}

func (*snapshotBuildCommand) Help() string {
	return `PAIRS has a line {"key": "0x…", "value": "0x…"} for each key, in any order. ` +
		"The directory of FILE needs room for the keys and values, and about a fifth more."
}

func (c *snapshotBuildCommand) Run(ctx context.Context, out io.Writer) error {
	if c.Memory < leastBuildMemory {
		return settingsError{fmt.Errorf("--memory must be at least %s", leastBuildMemory)}
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(c.Memory) / 8 * 7))
	pairs, err := openInput(ctx, c.From)
	if err != nil {
		return err
	}
	defer pairs.Close()
	report := newReporter()
	progress := func(read, written uint64) {
		if written == 0 {
			report("reading: %s keys", units.Count(read))
		} else {
			report("sorting and writing: %.1f%% of %s keys", 100*float64(written)/float64(read), units.Count(read))
		}
	}
	built, err := statefile.Build(ctx, pairs, c.Out, statefile.BuildOptions{MemoryBytes: int64(c.Memory) / 2, Progress: progress})
	if err != nil {
		return fmt.Errorf("no state file was made from %s: %w", nameOfInput(c.From), err)
	}
	_, err = fmt.Fprintf(out, "Wrote %s keys to %s (%s).\nThe state root is %s.\n", units.Count(built.Keys), c.Out, units.Bytes(built.Bytes), built.Root)
	return err
}

// newReporter returns a Printf for progress, which passes on a line every few seconds.
func newReporter() func(format string, args ...any) {
	const reportEvery = 5 * time.Second
	reported := time.Now()
	return func(format string, args ...any) {
		if time.Since(reported) >= reportEvery {
			reported = time.Now()
			fmt.Fprintf(os.Stderr, format+"\n", args...)
		}
	}
}
