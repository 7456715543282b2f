package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/state"
	"github.com/tessel-network/tessel/proof"
)

type snapshotCommand struct {
	storeFlags
	To string `arg:"" help:"The new state's directory."`
}

// Run copies the state at the oldest height, one chunk at a time.
func (c *snapshotCommand) Run() error {
	from, closeFrom, err := c.open()
	if err != nil {
		return err
	}
	to, err := state.Open(state.Options{FS: vfs.Default, Dir: c.To, MemoryBytes: c.MemoryMB << 20})
	if err != nil {
		return errors.Join(err, closeFrom())
	}
	v, err := from.View(from.Oldest())
	if err == nil {
		err = copyState(v, to)
		v.Close()
	}
	return errors.Join(err, to.Close(), closeFrom())
}

func copyState(v *state.View, to *state.Store) (err error) {
	var spent [3]time.Duration
	start, bytes, chunks := used(), 0, 0
	for missing := []proof.Prefix{{}}; len(missing) > 0; chunks++ {
		var chunk *proof.Chunk
		for i, step := range []func(){
			func() { chunk, err = v.Export(missing[0], proof.MaxChunkBytes) },
			func() { err = chunk.Verify(v.Root) },
			func() { err = to.Import(chunk) },
		} {
			before := time.Now()
			if step(); err != nil {
				return err
			}
			spent[i] += time.Since(before)
		}
		progress, _ := to.Importing()
		missing, bytes = progress.Missing, bytes+len(chunk.Encode())
	}
	err = to.FinishImport(context.Background(), state.Each(), v.Block, v.Root)
	report("snapshot", slices.Concat([]any{
		"chunks", chunks, "chunk_mb", bytes / megabyte, "export_s", spent[0].Seconds(), "verify_s", spent[1].Seconds(), "import_s", spent[2].Seconds(),
	}, start.since(), sizes(to))...)
	return err
}
