package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"text/tabwriter"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/cli"
	"github.com/tessel-network/tessel/internal/ops/offline"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/durable"
	"github.com/tessel-network/tessel/internal/util/outage"
	"github.com/tessel-network/tessel/internal/util/units"
	"github.com/tessel-network/tessel/node"
)

type dbCommand struct {
	Stats  dbStatsCommand  `cmd:"" help:"Show what the data directory holds, and its size."`
	Check  dbCheckCommand  `cmd:"" help:"Verify every header, block and key on disk."`
	Unwind dbUnwindCommand `cmd:"" help:"Forget the blocks above a height, so that they are fetched and judged afresh."`
	Reset  dbResetCommand  `cmd:"" help:"Give up the state, so that the node builds or fetches it again. Without --yes, only say what that costs."`
	Export dbExportCommand `cmd:"" help:"Write blocks to a file."`
	Import dbImportCommand `cmd:"" help:"Read blocks from a file, checking them as if from a peer."`
}

// dataDir names the data of a node that is stopped.
type dataDir struct {
	cli.SettingsFile
	Genesis string       `type:"path" placeholder:"FILE" help:"The chain's genesis file. Required."`
	Datadir string       `type:"path" default:"${datadir}" placeholder:"DIR" help:"The node's data directory (default ${default})."`
	Memory  memoryBudget `default:"auto" placeholder:"SIZE" help:"Budget for caches and for replaying blocks. It is cut to fit a container, as the node's is."`
}

// access is what a command may do to the data.
type access int

const (
	reads   access = iota // nothing
	changes               // anything but to touch a damaged state
	creates               // the same, and the directory may be new
	repairs               // anything
)

// locate says where the data is, and whether its blocks are there.
func (d *dataDir) locate(may access) (o offline.Options, exists bool, _ error) {
	genesis, err := readGenesis(d.Genesis)
	if err != nil {
		return o, false, cli.BadSettings(err)
	}
	blocks := filepath.Join(d.Datadir, node.BlocksDir)
	_, err = os.Stat(blocks)
	exists = err == nil
	if errors.Is(outage.AsEIO(err), syscall.EIO) {
		return o, false, err
	}
	checksALoss := (may == reads || may == repairs) && slices.ContainsFunc(blockstore.PathsBeside(blocks), func(path string) bool {
		_, err := os.Stat(path)
		return err == nil
	})
	if !exists && may != creates && !checksALoss {
		return o, false, cli.BadSettings(fmt.Errorf("%s holds no node's data; check --datadir", d.Datadir))
	}
	return offline.Options{FS: vfs.Default, BlocksDir: blocks, StateDir: filepath.Join(d.Datadir, node.StateDir), Genesis: genesis, ReadOnly: true}, exists, nil
}

// fitMemory holds the process to its budget as a node's is held, and returns that.
func (d *dataDir) fitMemory() int {
	cfg := node.Config{MemoryBytes: cmp.Or(int(d.Memory), offline.DefaultMemoryBytes)}
	cfg.TuneRuntime()
	return cfg.MemoryBytes
}

// use opens the data for as long as f runs.
func (d *dataDir) use(ctx context.Context, may access, f func(*offline.Data) error) error {
	o, exists, err := d.locate(may)
	if err != nil {
		return err
	}
	o.MemoryBytes = d.fitMemory()
	_, err = os.Stat(o.StateDir)
	if (exists || err == nil) && (may == changes || may == creates) {
		if err := withData(ctx, o, refuseDamagedState); err != nil {
			return err
		}
	}
	if may == repairs { // a genesis with the wrong keys is found out only by opening the blocks
		if err := withData(ctx, o, func(*offline.Data) error { return nil }); errors.Is(err, blockstore.ErrIncompatible) {
			return err
		}
	}
	report := newReporter()
	o.ReadOnly = may == reads
	o.Log = slog.New(slog.NewTextHandler(os.Stderr, nil))
	o.Progress = func(step string, done, total uint64) { report("%s: %.1f%%", step, 100*float64(done)/float64(total)) }
	return withData(ctx, o, f)
}

func withData(ctx context.Context, o offline.Options, f func(*offline.Data) error) error {
	data, err := offline.OpenContext(ctx, o)
	if !o.ReadOnly && errors.Is(err, syscall.EROFS) {
		return fmt.Errorf("%w; this command writes to the data directory, so if that is a read-only backup, use a writable copy", err)
	}
	if err != nil {
		return err
	}
	return errors.Join(f(data), data.Close())
}

func refuseDamagedState(data *offline.Data) error {
	if err := data.StateDamage(); err != nil {
		return fmt.Errorf("%w; nothing was changed: run `tessel db check --repair` first, or start the node", err)
	}
	return nil
}

type dbStatsCommand struct {
	dataDir
	// JSON is for scripts, and off because people read text. No gain was measured, and it has no
	// journal entry.
	JSON bool `help:"Print JSON."`
}

func (c *dbStatsCommand) Run(ctx context.Context, out io.Writer) error {
	return c.use(ctx, reads, func(data *offline.Data) error {
		s, err := data.Stats()
		if err != nil {
			return err
		} else if c.JSON {
			return printJSON(out, s)
		}
		w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
		fmt.Fprintf(w, "Format\t%d\n", s.Format)
		if data.StateDamage() != nil {
			fmt.Fprintln(w, "State\tdamaged; run `tessel db check`")
		} else {
			fmt.Fprintf(w, "State\tat block %s: %s, with %s of undo\n", s.State, units.Bytes(s.StateBytes), units.Bytes(s.UndoBytes))
		}
		fmt.Fprintf(w, "Final headers\t%d to %d\n", s.FirstHeader, s.LastFinal)
		if s.Base.Height > 0 {
			fmt.Fprintf(w, "Base\tblock %s\n", s.Base)
		}
		fmt.Fprintf(w, "Blocks\tfrom %d: %s\n", s.FirstBlock, units.Bytes(s.BlockBytes))
		fmt.Fprintf(w, "Kept from older history\t%s\n", units.Bytes(s.KeptBytes))
		fmt.Fprintf(w, "Index\t%s\n", units.Bytes(s.IndexBytes))
		return w.Flush()
	})
}

type dbCheckCommand struct {
	dataDir
	// Repair has damage mended without a resync; the gain was not measured. It is off so that a
	// check changes nothing. Turn it on once a check has found damage. See
	// journal/damaged-files.md.
	Repair bool `help:"Have the node fetch or build again whatever is damaged, when it next runs."`
	// JSON is for scripts, and off because people read text. No gain was measured, and it has no
	// journal entry.
	JSON bool `help:"Print JSON."`
}

func (c *dbCheckCommand) Run(ctx context.Context, out io.Writer) error {
	may := reads
	if c.Repair {
		may = repairs
	}
	return c.use(ctx, may, func(data *offline.Data) error {
		r, err := data.Check(ctx)
		if err == nil && c.Repair && (!r.Sound() || r.Invalid > 0) {
			err = data.Repair(ctx, r)
		}
		if err == nil && c.JSON {
			err = printJSON(out, r)
		} else if err == nil {
			c.print(out, r)
		}
		if err == nil && !r.Sound() && !c.Repair {
			return cli.ErrReported
		}
		return err
	})
}

func (c *dbCheckCommand) print(out io.Writer, r offline.Report) {
	const listed = 10
	fmt.Fprintf(out, "Verified %s headers, %s blocks and %s keys.\n", units.Count(r.Headers), units.Count(r.Blocks), units.Count(r.Keys))
	if r.Invalid > 0 {
		fmt.Fprintf(out, "Signed blocks that the node has found invalid: %d. After --repair it judges them again, unless its state is lost or is past them.\n", r.Invalid)
	}
	if r.Skipped > 0 {
		fmt.Fprintf(out, "Old blocks that the node has yet to fetch, as after a skip: %d. The head does not need them.\n", r.Skipped)
	}
	if r.DamagedBlocks > 0 {
		fmt.Fprintf(out, "Damaged or missing blocks: %d, starting with %v.\n", r.DamagedBlocks, r.Heights[:min(len(r.Heights), listed)])
	}
	if r.Unmarked > 0 {
		fmt.Fprintf(out, "Of those, whole blocks that lack only the record that marks them final: %d.\n", r.Unmarked)
	}
	if r.Faults > 0 {
		fmt.Fprintf(out, "Files and records of the blocks that are lost or unreadable: %d.\n", r.Faults)
	}
	if r.DamagedState {
		fmt.Fprintln(out, "The state is damaged.")
	}
	switch {
	case r.Sound():
		fmt.Fprintln(out, "Nothing is damaged.")
	case c.Repair:
		fmt.Fprintln(out, "Start the node, and it will repair this. Check the disk too.")
	default:
		fmt.Fprintln(out, "Run this again with --repair, and then start the node.")
	}
}

type dbUnwindCommand struct {
	dataDir
	To uint64 `required:"" placeholder:"HEIGHT" help:"The last block to keep. It cannot be below a block that is known to be final."`
}

func (c *dbUnwindCommand) Run(ctx context.Context, out io.Writer) error {
	return c.use(ctx, changes, func(data *offline.Data) error {
		removed, err := data.Unwind(ctx, c.To)
		if err == nil {
			fmt.Fprintf(out, "Removed %s blocks above height %d.\n", units.Count(removed), c.To)
		}
		return err
	})
}

type dbResetCommand struct {
	dataDir
	// Yes is off so that a mistaken command loses nothing. Turn it on after reading what the command
	// says without it. See journal/replacing-a-state.md.
	Yes bool `help:"Delete the state."`
}

func (c *dbResetCommand) Run(out io.Writer) error {
	o, _, err := c.locate(repairs)
	if err != nil {
		return err
	}
	err = offline.Reset(o, func(cost string) error {
		if fmt.Fprintln(out, cost); !c.Yes {
			return errors.New("nothing was changed; to give up the state, run this again with --yes")
		}
		return nil
	})
	if err == nil {
		fmt.Fprintln(out, "The state is deleted. Start the node.")
	}
	return err
}

type dbExportCommand struct {
	dataDir
	File string `arg:"" type:"path" help:"The file to create."`
	From uint64 `placeholder:"HEIGHT" help:"The first block (default: the oldest that is kept, above any that were skipped)."`
	To   uint64 `placeholder:"HEIGHT" help:"The last block (default: the head)."`
}

func (c *dbExportCommand) Run(ctx context.Context, out io.Writer) error {
	if err := checkOutput(c.File); err != nil {
		return err
	}
	return c.use(ctx, changes, func(data *offline.Data) error {
		f, err := durable.NewDraft(c.File)
		if err != nil {
			return err
		}
		defer f.Discard()
		first, last, err := data.Export(ctx, f, c.From, c.To)
		if err == nil {
			err = f.Commit()
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(out, "Wrote blocks %d to %d to %s.\n", first, last, c.File)
		if c.From == 0 {
			for _, span := range data.BelowSkipped(first) {
				fmt.Fprintf(out, "It lacks blocks %s, which lie below some that the node skipped. Export those too, with --from %d --to %d.\n", span, span.First, span.Last)
			}
		}
		return nil
	})
}

type dbImportCommand struct {
	dataDir
	File string `arg:"" type:"path" help:"A file written by 'tessel db export', or - for standard input. A pipe is first copied to the data directory's disk."`
}

func (c *dbImportCommand) Run(ctx context.Context, out io.Writer) error {
	genesis, err := readGenesis(c.Genesis)
	if err != nil {
		return cli.BadSettings(err)
	}
	// First, or a mistaken --genesis would leave a new directory that belongs to the wrong chain.
	f, err := openForSeeking(ctx, c.File, c.Datadir, func(start io.ReaderAt) error { return offline.CheckExport(start, genesis) })
	if err != nil {
		return fmt.Errorf("importing %s: %w", nameOfInput(c.File), err)
	}
	defer f.Close()
	return c.use(ctx, creates, func(data *offline.Data) error {
		done, err := data.Import(ctx, f)
		if err != nil {
			return fmt.Errorf("importing %s stopped at block %d: %w", nameOfInput(c.File), done.Height, err)
		}
		fmt.Fprintf(out, "The head is block %s.\n", done.Ref)
		for _, span := range done.LeftOut {
			fmt.Fprintf(out, "Blocks %s were left out, since they are older than those that this node keeps. Keep the file if you need them.\n", span)
		}
		return nil
	})
}
