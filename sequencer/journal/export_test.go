package journal_test

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// grow commits some blocks, and returns them by height.
func (r *rig) grow(count int) []*chain.Header {
	blocks := []*chain.Header{block0}
	for range count {
		blocks = append(blocks, r.commit(r.next(blocks[len(blocks)-1], 1)))
	}
	return blocks
}

// reopenWith calls a function before each operation on the journal's disk.
func (r *rig) reopenWith(before func(errorfs.Op)) {
	var err error
	r.Journal, err = journal.Open(errorfs.Wrap(r.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		before(op)
		return nil
	})), "/", network.Genesis)
	r.check(err)
}

func TestAnExportHoldsUpNoForgettingAndGoesOnWithWhatIsLeft(t *testing.T) {
	r, other := newRig(t), newRig(t)
	blocks := r.grow(10)
	export, _ := r.Export(0)
	if r.Forget(5); r.Header(blocks[5].Ref()) != nil {
		t.Fatal("it keeps block 5")
	}
	if err := other.Import(export); !errors.Is(err, journal.ErrForgotten) || other.State().End != r.State().End || other.Header(blocks[6].Ref()) == nil {
		t.Errorf("the copy ends at entry %d: %v", other.State().End.Count, err)
	}
}

func TestAnImportTakesFarLessThanAnFsyncForEachEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count, fsync = 200, 100 * time.Millisecond
		r, slow := newRig(t), newRig(t)
		r.grow(count)
		slow.reopenWith(func(op errorfs.Op) {
			if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
				time.Sleep(fsync)
			}
		})
		began := time.Now()
		export, _ := r.Export(0)
		r.check(slow.Import(export))
		took := time.Since(began)
		if slow.crash(); slow.State().End != r.State().End || took > count*fsync/10 {
			t.Errorf("after %s it ends at entry %d", took, slow.State().End.Count)
		}
	})
}

func TestAPowerCutAmidAnImportLeavesNoGap(t *testing.T) {
	r, other, chance := newRig(t), newRig(t), rand.New(rand.NewPCG(1, 1))
	blocks := r.grow(70)
	var mu sync.Mutex
	var cuts []*vfs.MemFS
	other.reopenWith(func(errorfs.Op) {
		mu.Lock()
		defer mu.Unlock()
		if chance.IntN(4) == 0 {
			cuts = append(cuts, other.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: chance}))
		}
	})
	export, _ := r.Export(0)
	r.check(other.Import(export))
	for _, disk := range cuts {
		j, err := journal.Open(disk, "/", network.Genesis)
		r.check(err)
		for _, h := range blocks[1 : 1+j.State().End.Count] {
			if block, err := j.Block(h.Ref()); block == nil {
				t.Fatalf("it has %d entries, and lacks block %d: %v", j.State().End.Count, h.Height, err)
			}
		}
		if names, _ := disk.List("/"); strings.Contains(strings.Join(names, " "), "imported") {
			t.Fatal("it has left", names)
		}
	}
}
