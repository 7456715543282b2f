package state_test

import (
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/state"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// rollBugDisk looks at the size of a directory whenever a file is begun in it. It notes
// the largest, and is full above limitBytes unless that is zero.
type rollBugDisk struct {
	vfs.FS
	dir                   string
	mu                    sync.Mutex
	peakBytes, limitBytes int64
}

func (d *rollBugDisk) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	files, _ := os.ReadDir(d.dir)
	total := int64(0)
	for _, f := range files {
		if info, err := f.Info(); err == nil {
			total += info.Size()
		}
	}
	d.peakBytes = max(d.peakBytes, total)
	if d.limitBytes > 0 && total > d.limitBytes {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name, c)
}

func rollBugOpen(t *testing.T, d *rollBugDisk) *state.Store {
	// This is the state's share of --memory 32MiB.
	s, err := state.Open(state.Options{FS: d, Dir: d.dir, Genesis: genesis.Ref, MemoryBytes: 20 << 20, Workers: 2, Inline: true})
	rollBugMust(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func rollBugMust(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// rollBugExport is the chunks under a prefix at the head.
func rollBugExport(t *testing.T, s *state.Store, under proof.Prefix) (chunks []*proof.Chunk) {
	v, err := s.View(state.Latest)
	rollBugMust(t, err)
	defer v.Close()
	for missing := []proof.Prefix{under}; len(missing) > 0; {
		c, err := v.Export(missing[0], proof.MaxChunkBytes)
		rollBugMust(t, err)
		chunks, missing = append(chunks, c), append(missing[0].Without(c.Prefix), missing[1:]...)
	}
	return chunks
}

// A state of 32 MB stays the same size for 600 full blocks, which is twenty minutes. One node
// replays them. Another has fetched half of the state before them and half after, and
// rolls that forward with the same blocks. It has three times the disk that the first needed.
func TestBugRollingASnapshotForwardGivesBackItsGarbage(t *testing.T) {
	testmark.Long(t)
	const keys, blocks, writesPerBlock, valueBytes = 200_000, 600, 6000, 128
	a, all := author{Rand: rand.New(rand.NewPCG(1, 1))}, plainKeys(0, keys, 32)
	var diffs []*chain.Diff
	for first := 0; first < keys; first += 5000 {
		diffs = append(diffs, chain.NewDiff(a.writes(all[first:first+5000], valueBytes)))
	}
	lowest := len(diffs)
	for range blocks {
		a.Shuffle(keys, func(i, j int) { all[i], all[j] = all[j], all[i] })
		diffs = append(diffs, chain.NewDiff(a.writes(all[:writesPerBlock], valueBytes)))
	}

	replayerDisk := &rollBugDisk{FS: newMeter(), dir: t.TempDir()}
	replayer := rollBugOpen(t, replayerDisk)
	replayer.Finalize(uint64(len(diffs)))
	var made []state.Block
	produce := func(diffs []*chain.Diff) {
		rollBugMust(t, replayer.Produce(t.Context(), diffs, func(i int, root chain.Hash) (chain.Ref, error) {
			ref := chain.Ref{Height: uint64(len(made) + 1), Hash: root}
			made = append(made, state.Block{Ref: ref, Root: root, Diff: diffs[i]})
			return ref, nil
		}))
	}
	produce(diffs[:lowest])
	chunks := rollBugExport(t, replayer, proof.Prefix{}.Child(0))
	produce(diffs[lowest:])
	chunks = append(chunks, rollBugExport(t, replayer, proof.Prefix{}.Child(1))...)

	importerDisk := &rollBugDisk{FS: newMeter(), dir: t.TempDir(), limitBytes: 3 * replayerDisk.peakBytes}
	importer := rollBugOpen(t, importerDisk)
	for _, c := range chunks {
		rollBugMust(t, importer.Import(c))
	}
	end := made[len(made)-1]
	for start := 1; start <= 3; start++ {
		p, _ := importer.Importing()
		err := importer.FinishImport(t.Context(), state.Each(made[p.Lowest:]...), end.Ref, end.Root, end.Ref)
		t.Logf("start %d: %d MB live; replay peaked at %d MB of disk, and the snapshot at %d MB: %v",
			start, replayer.Stats().LiveBytes/1e6, replayerDisk.peakBytes/1e6, importerDisk.peakBytes/1e6, err)
		if err == nil {
			return
		}
		_ = importer.Close()
		importer = rollBugOpen(t, importerDisk)
	}
	t.Error("rolling forward keeps all that it writes until its last block, and each restart begins it again")
}
