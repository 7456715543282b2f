package group

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/hashicorp/raft"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/sequencer/journal"
)

func TestAPowerCutAtAnyStepOfTheLogKeepsEverySavedEntryAndBringsNoReplacedOneBack(t *testing.T) {
	type cut struct {
		disk     vfs.FS
		terms    []uint64 // of each entry that it may have, by index
		saved    int      // how many of those it must have
		snapshot uint64   // the least that it may have
	}
	var mu sync.Mutex
	var cuts []cut
	now, files, chance := cut{terms: []uint64{0}, saved: 1}, vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	expect := func(edit func()) {
		mu.Lock()
		defer mu.Unlock()
		now.terms = slices.Clone(now.terms)
		edit()
	}
	disk := errorfs.Wrap(files, errorfs.InjectorFunc(func(errorfs.Op) error {
		expect(func() {
			now.disk = files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * chance.IntN(3), RNG: chance})
			cuts = append(cuts, now)
		})
		return nil
	}))
	open := func(disk vfs.FS) *store {
		s, err := openStore(disk, "/", "owner", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
		if err != nil {
			t.Fatal(err)
		}
		s.saved, s.journal = func(time.Time) {}, new(journal.Journal)
		return s
	}
	dataOf := func(index, term uint64) []byte { return bytes.Repeat([]byte{byte(index), byte(term)}, 5000) }

	s := open(disk)
	for term := uint64(1); term <= 8; term++ {
		for range 2 {
			var batch []*raft.Log
			for index := s.last().Index + 1; len(batch) < batchEntries; index++ {
				batch = append(batch, &raft.Log{Index: index, Term: term, Data: dataOf(index, term)})
			}
			expect(func() { now.terms = append(now.terms, slices.Repeat([]uint64{term}, batchEntries)...) })
			_ = s.StoreLogs(batch)
			expect(func() { now.saved = len(now.terms) })
		}
		last := s.last().Index
		_ = (&sink{store: s, meta: raft.SnapshotMeta{Index: last - 5, Term: term}}).Close()
		expect(func() { now.snapshot, now.saved = last-5, now.saved-3 })
		_ = s.DeleteRange(1, last-7)
		_ = s.DeleteRange(last-2, last) // as the next leader does
		expect(func() { now.terms = now.terms[:now.saved] })
	}
	s.close()

	for _, c := range cuts {
		s := open(c.disk)
		first, last := s.span()
		held := s.state.Snapshot.Index
		if end := int(s.last().Index); end+1 < c.saved || end >= len(c.terms) || held < c.snapshot || first > held+1 {
			t.Fatalf("it has a snapshot at %d and entries %d to %d, and had saved %d of %d", held, first, last, c.saved-1, len(c.terms)-1)
		}
		for index := max(first, 1); index <= last; index++ {
			var e raft.Log
			if err := s.GetLog(index, &e); err != nil || e.Term != c.terms[index] || !bytes.Equal(e.Data, dataOf(index, e.Term)) {
				t.Fatalf("entry %d has term %d, and not %d: %v", index, e.Term, c.terms[index], err)
			}
		}
	}
}

func TestAnEntryThatFindsItsBlankWaitsForOneSyncAndABlankIsNoDamage(t *testing.T) {
	testmark.OnFakeClock(t, func(t *testing.T) {
		files, synced := vfs.NewCrashableMem(), make(chan string, 100)
		var warnings bytes.Buffer
		open := func(disk vfs.FS) *store {
			s, err := openStore(disk, "/", "owner", slog.New(slog.NewTextHandler(&warnings, nil)), func(err error) { t.Error(err) })
			if err != nil {
				t.Fatal(err)
			}
			s.saved = func(time.Time) {}
			return s
		}
		s := open(errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
				time.Sleep(time.Second)
				synced <- op.Path
			}
			return nil
		})))
		defer s.close()
		for index := range uint64(3) {
			before := len(synced)
			_ = s.StoreLog(&raft.Log{Index: 1 + index, Term: 1})
			if syncs := len(synced) - before; index > 0 && syncs != 1 {
				t.Errorf("it has waited for %d syncs", syncs)
			}
			for range 2 { // before the next blank has its name, and after
				if last := open(files.CrashClone(vfs.CrashCloneCfg{})).last(); last.Index != 1+index || warnings.Len() > 0 {
					t.Errorf("after a power cut the log ends at %v, and the warnings are %q", last, &warnings)
				}
				time.Sleep(2 * time.Second)
			}
		}
	})
}
