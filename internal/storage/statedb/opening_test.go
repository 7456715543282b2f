package statedb

import (
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// manyPagesLimits give a small state thousands of pages in each of its shards.
func manyPagesLimits() limits {
	l := defaultLimits
	l.residentLevels, l.groupBytes, l.bucketBytes, l.extentBytes = 4, 160, 320, 640
	return l
}

func TestOpeningReadsASubtreeAtATimeAndWritesNoPage(t *testing.T) {
	l, fs, workload := manyPagesLimits(), vfs.NewMem(), refchain.New(1, refchain.Reference)
	s, err := open(tinyOptions(fs, 64<<20), l)
	must(t, err)
	for _, writes := range []int{4000, 4000, 4000, 4000, 4000, 50} { // the last leaves deltas, and most pages unchanged
		_, diff := workload.Next(refchain.Shape{Writes: writes})
		produce(t, s, diff)
		must(t, s.Flush())
	}
	want := s.versions.latest().root.hash
	must(t, s.Close())
	var reads, writes atomic.Int64
	s, err = open(tinyOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if ofPages := filepath.Ext(op.Path) == suffixes[pageLog]; ofPages && op.Kind == errorfs.OpFileReadAt {
			reads.Add(1)
		} else if ofPages && op.Kind == errorfs.OpFileWriteAt {
			writes.Add(1)
		}
		return nil
	})), 64<<20), l)
	must(t, err)
	const readsPerShard = 10
	if head := s.versions.latest(); head.root.hash != want || head.oldest[pageLog] != noAddress || reads.Load() > readsPerShard<<l.residentLevels || writes.Load() > 0 {
		t.Errorf("%d reads and %d writes of pages gave %+v", reads.Load(), writes.Load(), s.Stats())
	}
	must(t, errors.Join(s.Scrub(t.Context()), s.Close()))
}

func TestAfterLongAtTheTipOpeningReadsLessThanTwoTrees(t *testing.T) {
	testmark.Long(t)
	l, fs, workload := defaultLimits, vfs.NewMem(), refchain.New(1, refchain.Reference)
	l.residentLevels, l.minRedoBytes, l.minFileBytes, l.minSweepBytes = 4, 32<<10, 32<<10, 64<<10
	const memory = 4 << 20 // as 14 GB are to the full-size state
	source, err := open(tinyOptions(vfs.NewMem(), 1<<30), defaultLimits)
	must(t, err)
	for range 250 {
		_, diff := workload.Next(refchain.Full)
		produce(t, source, diff)
		source.Finalize(source.Head().Height)
	}
	view, err := source.View(Latest)
	must(t, err)
	s, err := open(tinyOptions(fs, memory), l)
	must(t, err)
	for missing := []proof.Prefix{{}}; len(missing) > 0; { // in path order, as a node that joins
		chunk, err := view.Export(missing[0], proof.MaxChunkBytes)
		must(t, err)
		must(t, s.Import(chunk))
		missing = Without(missing, chunk.Prefix)
	}
	must(t, s.FinishImport(t.Context(), Each(), view.Block, view.Root, view.Block))
	for range 12 {
		for range 100 {
			_, diff := workload.Next(refchain.Shape{Writes: 100})
			produce(t, s, diff)
			s.Finalize(s.Head().Height)
		}
		must(t, s.Flush())
		read, tree := int64(0), s.Stats().MemoryBytes
		for _, shard := range s.versions.latest().redo.saved.shards {
			read += shard.bytes
		}
		if log := s.disk.logs[pageLog].diskBytes(); read > 2*tree || log > maxLogTrees*tree {
			t.Fatalf("with a tree of %d bytes, opening would read %d, and the page log has %d", tree, read, log)
		}
	}
}
