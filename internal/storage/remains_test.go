package storage

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/state"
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
	if err := d.FinishImport(t.Context(), state.Each(), block, proof.Root(all), block); err != nil {
		t.Fatal(err)
	}
	if err := d.Reset(); err != nil || d.Remains() == nil {
		t.Fatal("there are no remains:", err)
	}
}
