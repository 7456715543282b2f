package sequencer_test

import (
	"errors"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
)

func TestASignerKeepsAStateThatItCannotOpenUntilAnotherIsChecked(t *testing.T) {
	testmark.Slow(t)
	r := newTwoSites(t)
	s := r.statelessSigner(node.Config{})
	s.dir = "state"
	s.restart()
	s.node.gap = s.write(5).Height // so that it fetches the state
	s.write(1)
	tip := s.forget()
	r.must(s.Close())
	names, err := s.fs.List(s.dir)
	r.must(err)
	var sound []string
	for _, name := range names {
		if strings.HasSuffix(name, ".values") || strings.HasSuffix(name, ".extents") {
			sound = append(sound, name)
		} else if statedb.IsOwnFile(name) {
			r.must(s.fs.Remove(s.dir + "/" + name))
		}
	}
	chunks := 0
	s.node.onChunk = func() {
		chunks++
		for _, name := range sound {
			if _, err := s.fs.Stat("state/kept/" + name); err != nil {
				t.Error("before the new root was checked:", err)
			}
		}
	}
	s.Sequencer = nil
	if s.restart(); s.Head().Ref() != tip || chunks == 0 || len(sound) == 0 {
		t.Fatalf("it has opened at block %s, after %d chunks", s.Head().Ref(), chunks)
	}
	if _, err := s.fs.Stat("state/kept"); err == nil {
		t.Error("the old state still takes up the disk")
	}
}

func TestASignerTakesBackAStateWhoseReadErrorsHavePassedAtAnyPowerCut(t *testing.T) {
	testmark.Slow(t)
	runRig(t, false, false, func(r *rig) {
		r.check(r.Close())
		disk := vfs.NewCrashableMem()
		r.cfg.FS = disk
		r.open()
		r.node.final = r.sealBlocks(4).Height
		r.Finalize(r.node.final)
		last := r.sealBlocks(1)
		r.check(r.Close())
		r.cfg.Node = prunedNode{r.node} // so that the old state is the only way on
		var mu sync.Mutex
		var cuts []vfs.FS
		random := rand.New(rand.NewPCG(1, 1))
		failing := true
		r.cfg.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			_, notKept := disk.Stat("state/kept")
			failing = failing && notKept != nil
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.HasPrefix(op.Path, "state") {
				for _, percent := range []int{0, 50, 100} {
					cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
				}
			} else if ext := path.Ext(op.Path); failing && op.Kind == errorfs.OpFileReadAt && (ext == ".pages" || ext == ".mirror") {
				return syscall.EIO
			}
			return nil
		}))
		if _, err := r.tryOpen(r.cfg); !errors.Is(err, api.ErrPruned) {
			r.Fatal("it has not gone over to an empty state:", err)
		}
		r.open()
		mu.Lock()
		made := slices.Clone(cuts)
		mu.Unlock()
		for _, r.cfg.FS = range made {
			r.wantToOpenAt(last)
		}
		r.sealBlocks(1)
	})
}

func TestASignerBeginsNoSecondStateOnADiskWithNoRoom(t *testing.T) {
	testmark.KnownBug(t, "B5516")
	s := newTwoSites(t).statelessSigner(node.Config{})
	s.dir = "state"
	s.restart()
	s.node.gap = s.write(5).Height // so that it fetches the state
	s.write(1)
	s.forget()
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	names, _ := s.fs.List(s.dir)
	for _, name := range names {
		if statedb.IsOwnFile(name) && !strings.HasSuffix(name, ".values") && !strings.HasSuffix(name, ".extents") {
			_ = s.fs.Remove(s.dir + "/" + name)
		}
	}
	chunks := 0
	s.node.onChunk = func() { chunks++ }
	s.Sequencer, s.fs = nil, &sizedDisk{FS: s.fs}
	if s.restart(); chunks > 0 {
		t.Errorf("it has fetched %d chunks onto a disk that has no room", chunks)
	}
}
