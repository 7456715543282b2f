package statedb_test

import (
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// peakDisk looks at the size of a directory whenever a file is begun in it. It notes
// the largest, and is full above limitBytes unless that is zero.
type peakDisk struct {
	vfs.FS
	dir                   string
	mu                    sync.Mutex
	peakBytes, limitBytes int64
}

func (d *peakDisk) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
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

func openOn(t *testing.T, d *peakDisk) *statedb.Store {
	// This is the state's share of --memory 32MiB.
	s, err := statedb.Open(statedb.Options{FS: d, Dir: d.dir, Genesis: genesis.Ref, MemoryBytes: 20 << 20, Workers: 2, Inline: true})
	must(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

// exportUnder is the chunks under a prefix at the head.
func exportUnder(t *testing.T, s *statedb.Store, under proof.Prefix) (chunks []*proof.Chunk) {
	v, err := s.View(statedb.Latest)
	must(t, err)
	defer v.Close()
	for missing := []proof.Prefix{under}; len(missing) > 0; {
		c, err := v.Export(missing[0], proof.MaxChunkBytes)
		must(t, err)
		chunks, missing = append(chunks, c), append(missing[0].Without(c.Prefix), missing[1:]...)
	}
	return chunks
}

// A state of 32 MB stays the same size for 600 full blocks, which is twenty minutes. One node
// replays them. Another has fetched half of the state before them and half after, and
// rolls that forward with the same blocks. It has three times the disk that the first needed.
func TestRollingASnapshotForwardGivesBackItsGarbage(t *testing.T) {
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

	replayerDisk := &peakDisk{FS: newMeter(), dir: t.TempDir()}
	replayer := openOn(t, replayerDisk)
	replayer.Finalize(uint64(len(diffs)))
	var made []statedb.Block
	produce := func(diffs []*chain.Diff) {
		must(t, replayer.Produce(t.Context(), diffs, func(i int, root chain.Hash) (chain.Ref, error) {
			ref := chain.Ref{Height: uint64(len(made) + 1), Hash: root}
			made = append(made, statedb.Block{Ref: ref, Root: root, Diff: diffs[i]})
			return ref, nil
		}))
	}
	produce(diffs[:lowest])
	chunks := exportUnder(t, replayer, proof.Prefix{}.Child(0))
	produce(diffs[lowest:])
	chunks = append(chunks, exportUnder(t, replayer, proof.Prefix{}.Child(1))...)

	importerDisk := &peakDisk{FS: newMeter(), dir: t.TempDir(), limitBytes: 3 * replayerDisk.peakBytes}
	importer := openOn(t, importerDisk)
	for _, c := range chunks {
		must(t, importer.Import(c))
	}
	end := made[len(made)-1]
	for start := 1; start <= 3; start++ {
		p, _ := importer.Importing()
		err := importer.FinishImport(t.Context(), statedb.Each(made[p.Lowest:]...), end.Ref, end.Root, end.Ref)
		t.Logf("start %d: %d MB live; replay peaked at %d MB of disk, and the snapshot at %d MB: %v",
			start, replayer.Stats().LiveBytes/1e6, replayerDisk.peakBytes/1e6, importerDisk.peakBytes/1e6, err)
		if err == nil {
			return
		}
		_ = importer.Close()
		importer = openOn(t, importerDisk)
	}
	t.Error("rolling forward keeps all that it writes until its last block, and each restart begins it again")
}
