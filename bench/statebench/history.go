package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"sync"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// A history file has, for each block, its state root, the length of its diff
// in 4 bytes, and the diff.

type historyCommand struct {
	storeFlags
	File   string `arg:""`
	Blocks int    `default:"90000"`
	Seed   uint64 `default:"1"`
	// NearEmpty is another workload and no gain. It is off because the reference history has 400
	// writes a block. Turn it on to measure the cost of a block itself. See
	// journal/state-storage.md.
	NearEmpty bool `help:"One write a block, in place of 400."`
}

func (c *historyCommand) Run() (err error) {
	s, closeStore, err := c.open()
	if err != nil {
		return err
	}
	file, err := os.OpenFile(c.File, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644) // it may be a pipe
	if err != nil {
		return err
	}
	out := bufio.NewWriter(file)
	workload := refchain.New(c.Seed, refchain.Reference)
	shape := refchain.History
	batch := 5000
	if c.NearEmpty {
		shape, batch = refchain.NearEmpty, 1<<15
	}
	s.Finalize(uint64(c.Blocks))
	for done := 0; done < c.Blocks && err == nil; done += batch {
		diffs := generate(&workload, shape, min(batch, c.Blocks-done))
		err = s.Produce(context.Background(), diffs, func(i int, root chain.Hash) (chain.Ref, error) {
			out.Write(binary.BigEndian.AppendUint32(root[:], uint32(len(diffs[i].Bytes()))))
			_, err := out.Write(diffs[i].Bytes())
			return chain.Ref{Height: uint64(done + i + 1)}, err
		})
	}
	return errors.Join(err, out.Flush(), file.Close(), closeStore())
}

func generate(w *refchain.Workload, shape refchain.Shape, n int) []*chain.Diff {
	const each = 250
	diffs := make([]*chain.Diff, n)
	var wg sync.WaitGroup
	for first := 0; first < n; first += each {
		part, from := diffs[first:min(first+each, n)], *w
		wg.Go(func() {
			for i := range part {
				_, part[i] = from.Next(shape)
			}
		})
		for range part {
			w.Skip(shape)
		}
	}
	wg.Wait()
	return diffs
}

// readHistory yields a file's first blocks, hashed and checked as a node would, and
// adds up their writes.
func readHistory(path string, blocks uint64, writes *int) statedb.Blocks {
	return func(yield func(statedb.Block, error) bool) {
		file, err := os.Open(path)
		if err != nil {
			yield(statedb.Block{}, err)
			return
		}
		defer file.Close()
		in := bufio.NewReaderSize(file, 16<<10)
		for height := uint64(1); height <= blocks; height++ {
			var head [36]byte
			_, err = io.ReadFull(in, head[:])
			if err == io.EOF {
				return
			}
			raw := make([]byte, binary.BigEndian.Uint32(head[32:]))
			if err == nil {
				_, err = io.ReadFull(in, raw)
			}
			b := statedb.Block{Ref: chain.Ref{Height: height}, Root: chain.Hash(head[:]), Diff: chain.DiffOf(raw)}
			*writes += b.Diff.Len()
			if !yield(b, err) || err != nil {
				return
			}
		}
	}
}
