package blockstore

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
)

// withLostPage is a closed store whose first page is gone.
func withLostPage(t *testing.T) (*vfs.MemFS, []Put) {
	fs := vfs.NewCrashableMem()
	s := open(t, fs)
	puts := fill(t, s, 60, 1, keepAll)
	must(t, s.Close(), fs.Remove("data/blocks/"+pageName(0)))
	return fs, puts
}

func TestCommitsToAPageGoOnWhileItIsRebuiltAndAreInItAfterwards(t *testing.T) {
	fs, puts := withLostPage(t)
	var hold atomic.Bool
	scanning, resume := make(chan struct{}), make(chan struct{})
	s := open(t, rebuildWatch(fs, func(string) {
		if hold.Swap(false) {
			close(scanning)
			<-resume
		}
	}))
	hold.Store(true)
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			if _, err := s.Body(puts[3].Header.Ref()); err != nil {
				t.Error(err)
			}
		})
	}
	<-scanning
	var later []Put
	for height := uint64(61); height < 100; height++ { // into logs that the scan has not listed
		later = append(later, put(height, 0, 2000))
		must(t, s.Commit(&Batch{Puts: later[len(later)-1:]}), s.Compact(Retention{}))
	}
	must(t, s.Commit(&Batch{Discards: []chain.Ref{puts[0].Header.Ref()}}))
	cut := fs.CrashClone(vfs.CrashCloneCfg{})
	close(resume)
	readers.Wait()
	for _, s := range []*Store{s, open(t, cut)} {
		for _, p := range append(later, puts[1:]...) {
			if held(t, s, p) != Whole {
				t.Fatal("it has lost block ", p.Header.Height)
			}
		}
		if held(t, s, puts[0]) != 0 {
			t.Fatal("a discarded block has come back")
		}
	}
}

func TestCommitsGoOnWhilePruningWaitsForAPage(t *testing.T) {
	fs, _ := withLostPage(t)
	var s *Store
	var opened, scanned, heldUp atomic.Bool
	s = open(t, rebuildWatch(fs, func(string) {
		if !opened.Load() || scanned.Swap(true) {
			return
		}
		if !s.writing.TryLock() {
			heldUp.Store(true)
			return
		}
		s.writing.Unlock()
	}))
	opened.Store(true)
	must(t, s.Compact(Retention{From: 60}))
	if !scanned.Load() || heldUp.Load() {
		t.Fatalf("it scanned the logs: %t, and a commit would have waited: %t", scanned.Load(), heldUp.Load())
	}
}

func TestAStopEndsTheRebuildingOfAPage(t *testing.T) {
	fs, puts := withLostPage(t)
	stopping := make(chan struct{})
	s, err := Open(Options{FS: fs, Dir: "data/blocks", Stopping: stopping})
	must(t, err)
	close(stopping)
	if _, err := s.Body(puts[0].Header.Ref()); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	puts = append(puts, put(61, 0, 10))
	must(t, s.Commit(&Batch{Puts: puts[60:]}), s.Close())
	wantAll(t, fs, puts, 0)
}

func TestAPageIsRebuiltFromTheKeptFilesThatHaveItsRecordsAlone(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs)
	puts := fill(t, s, 400, pageHeights/40, func(height uint64) Retention { return Retention{From: height, Slice: Slice{Blocks: 1, Every: 1}} })
	must(t, s.Close(), fs.Remove("data/blocks/"+pageName(2)))
	read := map[string]bool{}
	s = open(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			read[op.Path] = true
		}
		return nil
	})))
	clear(read)
	if held(t, s, puts[100]) != Whole || len(read) > len(s.keptFiles)/3 {
		t.Fatalf("it read %d files, and %d are kept ones", len(read), len(s.keptFiles))
	}
}

func TestAPageThatCouldNotBeReadOnceIsNotBelievedLater(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs)
	puts := fill(t, s, 3, 1, keepAll)
	must(t, s.Close())
	s = open(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileRead && strings.HasSuffix(op.Path, ".page") {
			return syscall.EIO
		}
		return nil
	})))
	puts = append(puts, put(4, 0, 10))
	must(t, s.Commit(&Batch{Puts: puts[3:]}), s.Close())
	wantAll(t, fs, puts, 0)
}
