package statedb

import (
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/internal/dev/refchain"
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
