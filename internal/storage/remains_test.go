package storage

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/state"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

type smallDisk struct {
	vfs.FS
	freeBytes uint64
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.freeBytes}, nil
}

func TestRemainsAreReadWithLessFreeThanTheirSize(t *testing.T) {
	testmark.Slow(t)
	d, err := OpenState(state.Options{FS: smallDisk{vfs.NewMem(), 65 << 20}, Dir: "state", Inline: true})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	value, all := bytes.Repeat([]byte{1}, 64<<10), map[string][]byte{}
	chunk := &proof.Chunk{Height: 1}
	for i := range 1100 {
		key := fmt.Append(nil, i)
		all[string(key)], chunk.Entries = value, proof.AppendEntry(chunk.Entries, key, value)
	}
	block := chain.Ref{Height: 1, Hash: chain.Hash{1}}
	if err := d.Import(chunk); err != nil {
		t.Fatal(err)
	}
	if err := d.FinishImport(t.Context(), statedb.Each(), block, proof.Root(all), block); err != nil {
		t.Fatal(err)
	}
	if err := d.Reset(); err != nil || d.Remains() == nil {
		t.Fatal("there are no remains:", err)
	}
}

func TestRemainsGiveWayWhenTheDiskRunsShortAmidARollForward(t *testing.T) {
	disk := &smallDisk{vfs.NewMem(), 1 << 30}
	d, err := OpenState(state.Options{FS: disk, Dir: "state", Inline: true})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	chunk := &proof.Chunk{Height: 1, Entries: proof.AppendEntry(nil, []byte("key"), []byte("value"))}
	root := proof.Root(map[string][]byte{"key": []byte("value")})
	at := func(height uint64) chain.Ref { return chain.Ref{Height: height, Hash: chain.Hash{byte(height)}} }
	if err := errors.Join(d.Import(chunk), d.FinishImport(t.Context(), statedb.Each(), at(1), root, at(1)), d.Reset()); err != nil || d.Remains() == nil {
		t.Fatal("there are no remains:", err)
	}
	const shortFrom = 4
	blocks := func(yield func(statedb.Block, error) bool) {
		for height := uint64(2); height <= 6; height++ {
			if height == shortFrom {
				disk.freeBytes = 1
			}
			if !yield(statedb.Block{Ref: at(height), Diff: chain.NewDiff(nil)}, nil) {
				return
			}
			if _, err := disk.Stat("state/damaged"); (err == nil) != (height < shortFrom) {
				t.Errorf("after block %d, looking for the remains gives %v", height, err)
			}
		}
	}
	if err := errors.Join(d.Import(chunk), d.FinishImport(t.Context(), blocks, at(6), root, at(6))); err != nil {
		t.Fatal(err)
	}
}
