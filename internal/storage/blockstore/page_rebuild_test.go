package blockstore

import (
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
)

const rebuildPages = 64

// rebuildArchive saves blocks as a node does that catches up from genesis: history from the
// bottom up, with a new header from the tip among every few. So each log's heights reach to the tip.
func rebuildArchive(t *testing.T) (fs *vfs.MemFS, puts []Put, logBytes int64) {
	fs = vfs.NewMem()
	s := open(t, fs)
	const stride, tip = pageHeights / 16, rebuildPages * pageHeights
	for i := range uint64(rebuildPages * 16) {
		p, fresh := put(1+i*stride, 0, 8000), put(tip+i, 0, 1)
		fresh.Parts = Header
		puts = append(puts, p)
		must(t, s.Commit(&Batch{Puts: []Put{p, fresh}}), s.Compact(Retention{}))
	}
	stats, err := s.Stats()
	must(t, err, s.Close())
	return fs, puts, stats.LogBytes
}

// rebuildWatch calls read before each read of a log.
func rebuildWatch(fs vfs.FS, read func(path string)) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".log") {
			read(op.Path)
		}
		return nil
	}))
}

// Rebuilding a page may read half of an archive, which is 340 GB for the brief's chain.
func TestBlocksAreSavedWhileADamagedPageIsRebuilt(t *testing.T) {
	fs, puts, _ := rebuildArchive(t)
	must(t, fs.Remove("data/blocks/"+pageName(rebuildPages-2)))
	var slow atomic.Bool
	var reads atomic.Int64
	s := open(t, rebuildWatch(fs, func(string) {
		if slow.Load() {
			reads.Add(1)
			time.Sleep(10 * time.Millisecond) // for a log of 32 KB; a real one is 2,000 times as long
		}
	}))
	defer s.Close()
	slow.Store(true)
	old, read := puts[(rebuildPages-2)*16], make(chan struct{})
	go func() {
		defer close(read)
		_, _ = s.Entries(old.Header.Height, old.Header.Height) // as for a peer, a caller or the scrub
	}()
	for reads.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	began := time.Now()
	must(t, s.Commit(&Batch{Puts: []Put{put(rebuildPages*pageHeights+2000, 0, 1)}}))
	waited, before := time.Since(began), reads.Load()
	<-read
	if waited > time.Second {
		t.Fatalf("a block at the tip waited %s to be saved, for %d reads of old logs", waited.Round(time.Millisecond), before)
	}
}

// One search for an unknown hash needs every page, and must not cost their number times the size of the store.
func TestLostPagesAreRebuiltWithoutAScanEach(t *testing.T) {
	fs, puts, _ := rebuildArchive(t)
	names, err := fs.List("data/blocks")
	must(t, err)
	logs := 0
	for _, name := range names {
		if strings.HasSuffix(name, ".page") {
			must(t, fs.Remove("data/blocks/"+name))
		} else if strings.HasSuffix(name, ".log") {
			logs++
		}
	}
	var reads atomic.Int64
	s := open(t, rebuildWatch(fs, func(string) { reads.Add(1) }))
	defer s.Close()
	_, _ = s.Find(chain.Hash{1}, nil)
	spent := reads.Load()
	if entries, err := s.Entries(0, math.MaxUint64); err != nil || len(entries) != 2*len(puts) {
		t.Fatal(len(entries), err)
	}
	const readsPerScan = 3 // of one log
	if scans := spent / int64(logs*readsPerScan); scans > 4 {
		t.Fatalf("rebuilding %d pages read the whole store about %d times", rebuildPages+1, scans)
	}
}
