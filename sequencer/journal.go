package sequencer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
	"github.com/tessel-network/tessel/seal"
)

const (
	batchName = "%020d-%d.signed"
	draftName = "draft"
)

// journal keeps signed blocks on disk from before anyone sees them until they are final.
// Each file has the blocks that were signed together: for each its header, body and diff.
// A nil journal keeps nothing.
type journal struct {
	fs      vfs.FS
	dir     string
	batches []batch // in the order of signing
}

// batch names a file by its place in that order, and the height of its last block.
type batch struct{ number, height uint64 }

func (j *journal) path(b batch) string {
	return j.fs.PathJoin(j.dir, fmt.Sprintf(batchName, b.number, b.height))
}

func openJournal(fs vfs.FS, dir string) (*journal, error) {
	if dir == "" {
		return nil, nil
	}
	if err := fs.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	names, err := fs.List(dir)
	j := &journal{fs: fs, dir: dir}
	for _, name := range slices.Sorted(slices.Values(names)) {
		var b batch
		if _, err := fmt.Sscanf(name, batchName, &b.number, &b.height); err == nil {
			j.batches = append(j.batches, b)
		}
	}
	return j, errors.Join(err, durable.SyncDir(fs, fs.PathDir(dir)))
}

// save returns once the blocks are durable.
func (j *journal) save(blocks []*seal.Sealed) error {
	if j == nil || len(blocks) == 0 {
		return nil
	}
	next := batch{height: blocks[len(blocks)-1].Header.Height}
	if len(j.batches) > 0 {
		next.number = j.batches[len(j.batches)-1].number + 1
	}
	draft := j.fs.PathJoin(j.dir, draftName)
	file, err := j.fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for i := 0; i < len(blocks) && err == nil; i++ {
		_, err = file.Write(slices.Concat(blocks[i].Header.Encode(), blocks[i].Body.Bytes(), blocks[i].Diff.Bytes()))
	}
	if err := errors.Join(err, file.SyncData(), file.Close()); err != nil {
		return err
	}
	if err := j.fs.Rename(draft, j.path(next)); err != nil {
		return err
	}
	j.batches = append(j.batches, next)
	return durable.SyncDir(j.fs, j.dir)
}

// forget deletes the oldest files that end at or below a height. The newest stays, to
// show a later start how far the chain has come.
func (j *journal) forget(height uint64) {
	for j != nil && len(j.batches) > 1 && j.batches[0].height <= height {
		_ = j.fs.Remove(j.path(j.batches[0])) // a later start will try again
		j.batches = j.batches[1:]
	}
}

func (j *journal) read(b batch, genesis *chain.Genesis) (blocks []*chain.Block, _ error) {
	file, err := j.fs.Open(j.path(b))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	damaged := fmt.Errorf("%s is damaged; once the node is at the tip, remove the journal", j.path(b))
	for len(data) > 0 {
		h, err := chain.DecodeHeader(data[:min(len(data), chain.HeaderBytes)])
		if err != nil || genesis.VerifyHeader(h) != nil || len(data) < chain.HeaderBytes+h.PayloadBytes() {
			return nil, damaged
		}
		payload := data[chain.HeaderBytes:][:h.PayloadBytes()]
		block := &chain.Block{Header: h, Body: chain.BodyOf(payload[:h.BodyLen]), Diff: chain.DiffOf(payload[h.BodyLen:])}
		if block.Check() != nil {
			return nil, damaged
		}
		blocks, data = append(blocks, block), data[chain.HeaderBytes+len(payload):]
	}
	if len(blocks) == 0 || blocks[len(blocks)-1].Header.Height != b.height {
		return nil, damaged
	}
	return blocks, nil
}

// unadopted lists the blocks that lead from the node's chain to the last one signed,
// lowest first. There are none if the node's head is as good, or finality rules them out.
func (j *journal) unadopted(ctx context.Context, cfg *Config, status api.Status) (path []*chain.Block, _ error) {
	if j == nil || len(j.batches) == 0 {
		return nil, nil
	}
	head, err := cfg.Node.Header(ctx, api.AtHeight(status.Head.Height))
	if err != nil {
		return nil, err
	}
	for _, b := range slices.Backward(j.batches) {
		blocks, err := j.read(b, cfg.Genesis)
		if err != nil {
			return nil, err
		}
		for _, block := range slices.Backward(blocks) {
			h := block.Header
			switch {
			case len(path) > 0 && h.Ref() != path[0].Header.ParentRef():
				continue // it is of a branch that was left
			case len(path) == 0 && !h.Beats(head), h.Height <= status.Finalized.Height:
				return nil, nil
			}
			path = slices.Insert(path, 0, block)
			if h.Height-1 > head.Height {
				continue
			}
			own, err := cfg.Node.Header(ctx, api.AtHeight(h.Height-1))
			if err != nil || own.Hash() == h.Parent {
				return path, err
			}
		}
	}
	return nil, fmt.Errorf("block %s was signed, but the node is at block %s and lacks its ancestors; wait until it has caught up",
		path[len(path)-1].Header.Ref(), head.Ref())
}
