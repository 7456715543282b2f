package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/cli"
	"github.com/tessel-network/tessel/internal/ops/offline"
	"github.com/tessel-network/tessel/internal/storage/statefile"
	"github.com/tessel-network/tessel/internal/util/units"
	"github.com/tessel-network/tessel/internal/util/unixsock"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/proof"
)

type snapshotCommand struct {
	Build snapshotBuildCommand `cmd:"" help:"Make a state file from a list of keys and values."`
	Save  snapshotSaveCommand  `cmd:"" help:"Write the finalized state of a running or a stopped node to a file."`
}

// leastBuildMemory leaves room for the program and its buffers.
const leastBuildMemory byteSize = 128 << 20

// programMemory is for the program's own pages and threads, which Go's limit does not count.
const programMemory byteSize = 48 << 20

type snapshotBuildCommand struct {
	From   string   `required:"" placeholder:"PAIRS" help:"The file of pairs, or - for standard input."`
	Out    string   `required:"" type:"path" placeholder:"FILE" help:"The file to create."`
	Memory byteSize `default:"${memory}" placeholder:"SIZE" help:"The most memory to use (default ${default})."`
}

func (*snapshotBuildCommand) Help() string {
	return `PAIRS has a line {"key": "0x…", "value": "0x…"} for each key, in any order. ` +
		"The directory of FILE needs room for the keys and values, and about a fifth more, or 12 bytes for each pair if that is more."
}

func (c *snapshotBuildCommand) Run(ctx context.Context, out io.Writer) error {
	if err := checkOutput(c.Out); err != nil {
		return err
	}
	if c.Memory < leastBuildMemory {
		return cli.BadSettings(fmt.Errorf("--memory must be at least %s", leastBuildMemory))
	}
	heapBytes := int64(c.Memory - max(c.Memory/8, programMemory))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(heapBytes))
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
	built, err := statefile.Build(ctx, pairs, c.Out, statefile.BuildOptions{MemoryBytes: heapBytes / 2, Progress: progress})
	if err != nil {
		return fmt.Errorf("no state file was made from %s: %w", nameOfInput(c.From), err)
	}
	return printSummary(out, c.Out, built)
}

func printSummary(out io.Writer, path string, s statefile.Summary) error {
	_, err := fmt.Fprintf(out, "Wrote %s keys to %s (%s).\nThe state root is %s.\n", units.Count(s.Keys), path, units.Bytes(s.Bytes), s.Root)
	return err
}

type snapshotSaveCommand struct {
	cli.SettingsFile
	File        string `arg:"" type:"path" help:"The file to create."`
	Datadir     string `type:"path" default:"${datadir}" placeholder:"DIR" help:"The node's data directory (default ${default})."`
	AdminSocket string `type:"path" placeholder:"PATH" help:"Its admin socket, if that is not DATADIR/admin.sock."`
}

func (c *snapshotSaveCommand) Run(ctx context.Context, out io.Writer) error {
	if err := checkOutput(c.File); err != nil {
		return err
	}
	var height uint64
	save := func(at *chain.Header, read func(proof.Prefix) (*proof.Chunk, error)) error {
		height = at.Height
		report := newReporter()
		saved, err := statefile.Save(ctx, c.File, at, read, func(share float64) { report("saving: %.1f%%", 100*share) })
		if err == nil {
			err = printSummary(out, c.File, saved)
		}
		if err == nil {
			_, err = fmt.Fprintf(out, "It is the state after block %d.\nStart a node from it with: --snapshot %s --checkpoint %d:%s\n", at.Height, c.File, at.Height, at.Hash())
		}
		return err
	}
	socket := adminSocket(c.AdminSocket, c.Datadir)
	conn, err := unixsock.Dial(ctx, socket)
	if err != nil {
		blocks, state := filepath.Join(c.Datadir, node.BlocksDir), filepath.Join(c.Datadir, node.StateDir)
		finalized, err := offline.WithFinalState(offline.Options{FS: vfs.Default, BlocksDir: blocks, StateDir: state}, save)
		if err == nil && finalized > height {
			_, err = fmt.Fprintf(out, "The file lacks the writes of the final blocks %d to %d, since the node was not stopped cleanly. To have those, start the node and save again.\n", height+1, finalized)
		}
		return err
	}
	conn.Close()
	running := client.NewAdmin(socket)
	defer running.Close()
	at, _, err := running.HeldStateChunk(ctx, api.Finalized, proof.Prefix{Len: proof.MaxPrefixBits})
	if err != nil {
		return err
	}
	if at.Height == 0 {
		return offline.ErrNoFinalState
	}
	return save(at, func(p proof.Prefix) (*proof.Chunk, error) {
		_, chunk, err := running.HeldStateChunk(ctx, api.AtHash(at.Hash()), p)
		return chunk, err
	})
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
