package statedb_test

import (
	"crypto/sha256"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// The brief's node at about 1:2,000. It has 150 MB of state for 300 GB, and 320 KB for the 640 MiB
// that the default --memory leaves to the state. Its blocks have 400 writes, and each stands for 200 full ones.
const (
	rollStateBlocks = 4200
	rollMemoryBytes = 320 << 10
	rollChunkBits   = 8
)

var rollShape = refchain.Shape{Writes: 400}

type rollChain struct {
	t        *testing.T
	store    *statedb.Store
	workload refchain.Workload
}

func rollOpen(t *testing.T, memoryBytes int) *statedb.Store {
	s, err := statedb.Open(statedb.Options{FS: vfs.Default, Dir: t.TempDir(), Genesis: chain.Ref{Hash: chain.Hash{1}}, MemoryBytes: memoryBytes})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s
}

// grow adds final blocks.
func (c *rollChain) grow(count int) []statedb.Block {
	blocks, diffs := make([]statedb.Block, count), make([]*chain.Diff, count)
	for i := range diffs {
		_, diffs[i] = c.workload.Next(rollShape)
	}
	first := c.store.Head().Height + 1
	c.store.Finalize(first + uint64(count) - 1)
	err := c.store.Produce(c.t.Context(), diffs, func(i int, root chain.Hash) (chain.Ref, error) {
		blocks[i] = statedb.Block{Ref: chain.Ref{Height: first + uint64(i), Hash: sha256.Sum256(root[:])}, Root: root, Diff: diffs[i]}
		return blocks[i].Ref, nil
	})
	if err != nil {
		c.t.Fatal(err)
	}
	return blocks
}

// A node that starts from a checkpoint takes each chunk at whichever block is final then, and
// at the end rolls them all forward through the blocks that came during the download.
// docs/operating.md says that the state takes twice its keys and values while catching up.
func TestRollingASnapshotForwardTakesAtMostTwiceTheStateInDisk(t *testing.T) {
	testmark.Long(t)
	source := &rollChain{t, rollOpen(t, 512<<20), refchain.New(1, refchain.Reference)}
	for range rollStateBlocks / 600 {
		source.grow(600)
	}
	// A full block has a diff of 530 KB every 2 s, which is 2.1 Mbit/s. Of the 10 Mbit/s that
	// docs/operating.md asks for, 4.5 are left for the snapshot. So the diffs come to 47% of the state.
	const blocksMeanwhile = 1280
	node, fetchedBytes := rollOpen(t, rollMemoryBytes), 0
	var meanwhile []statedb.Block
	for i := range uint64(1) << rollChunkBits {
		if i%16 == 15 {
			meanwhile = append(meanwhile, source.grow(blocksMeanwhile/16)...)
		}
		view, err := source.store.View(statedb.Latest)
		if err != nil {
			t.Fatal(err)
		}
		chunk, err := view.Export(proof.Prefix{Bits: i << (64 - rollChunkBits), Len: rollChunkBits}, proof.MaxChunkBytes)
		view.Close()
		if err == nil {
			fetchedBytes += len(chunk.Entries)
			err = node.Import(chunk)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if err := node.Flush(); err != nil {
		t.Fatal(err)
	}
	imported, peak, diffBytes := node.Stats().DiskBytes, int64(0), 0
	watched := func(yield func(statedb.Block, error) bool) {
		for _, b := range meanwhile {
			diffBytes += len(b.Diff.Bytes())
			if !yield(b, nil) {
				return
			}
			peak = max(peak, node.Stats().DiskBytes)
		}
	}
	end := meanwhile[len(meanwhile)-1]
	if err := node.FinishImport(t.Context(), watched, end.Ref, end.Root, end.Ref); err != nil {
		t.Fatal(err)
	}
	live := node.Stats().LiveBytes
	t.Logf("%d MB fetched, %d MB on disk once imported, %d MB of diffs, %d MB live at the end, %d MB on disk at the peak",
		fetchedBytes>>20, imported>>20, diffBytes>>20, live>>20, peak>>20)
	if peak > 2*live+32<<20 {
		t.Fatalf("rolling forward took %.1f times the state in disk, and not at most 2", float64(peak)/float64(live))
	}
}
