package blockstore

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// A start finds the loss, and the store goes on for a while, before the sound file comes back.
func TestASegmentThatIsPutBackIsUsedAgainThroughAnyPowerCut(t *testing.T) {
	harms := map[string]func(data []byte) []byte{
		"missing":   func([]byte) []byte { return nil },
		"emptied":   func([]byte) []byte { return []byte{} },
		"cut short": func(data []byte) []byte { return data[:len(data)/2] },
		"zeroed":    func(data []byte) []byte { clear(data[len(data)/2:][:sectorBytes]); return data },
	}
	keep := Retention{From: 40, Slice: Slice{Blocks: 1, Every: 2}}
	for _, height := range []uint64{2, 60, 100} { // in a kept file, an old log, and the newest log
		for name, harm := range harms {
			t.Run(fmt.Sprint(name, " at ", height), func(t *testing.T) {
				fs := vfs.NewCrashableMem()
				s := open(t, fs)
				must(t, s.Commit(&Batch{Progress: &Progress{Kept: keep}}))
				puts := fill(t, s, 100, 1, func(uint64) Retention { return keep })
				slot, err := s.index.slot(height, idOf(puts[height-1].Header.Hash()))
				file := slot.places[kindBody].segment.name()
				fs = killed(fs)
				d := dir{fs: fs, path: s.logs.path}
				sound, readErr := d.read(file)
				must(t, err, readErr, fs.Remove(d.join(file)))
				if left := harm(bytes.Clone(sound)); left != nil {
					must(t, d.replace(file, left))
				}

				s = open(t, fs)
				var lost Spans
				for _, p := range puts {
					if height := p.Header.Height; keep.Keeps(height) && held(t, s, p) != Whole {
						lost = lost.With(height, height)
					}
				}
				if len(lost) == 0 {
					t.Fatal("nothing is lost")
				}
				progress, discarded := s.Progress(), puts[98]
				progress.NoteLost(lost)
				must(t, s.Commit(&Batch{Discards: []chain.Ref{discarded.Header.Ref()}, Progress: &progress}), s.Close())
				must(t, d.replace(file, sound), d.sync())

				cuts := []*vfs.MemFS{fs}
				must(t, open(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpRename || op.Kind == errorfs.OpRemove {
						cuts = append(cuts, fs.CrashClone(vfs.CrashCloneCfg{}), killed(fs))
					}
					return nil
				}))).Close())
				for _, fs := range cuts {
					s := open(t, fs)
					for _, p := range puts {
						if parts := held(t, s, p); p == discarded && parts != 0 || p != discarded && keep.Keeps(p.Header.Height) && parts != Whole {
							t.Fatalf("block %d has parts %b", p.Header.Height, parts)
						}
					}
				}
			})
		}
	}
}

func TestAnotherStoresLogIsNeitherUsedNorDeleted(t *testing.T) {
	fs, otherFS := vfs.NewMem(), vfs.NewMem()
	s, other := open(t, fs), open(t, otherFS)
	foreign, name := fill(t, other, 1, 1, keepAll)[0], other.active.segment.name()
	data, err := other.logs.read(name)
	must(t, err, s.Close(), s.logs.replace(name, data)) // the store has deleted its own, which was empty
	s = open(t, fs)
	if _, err := s.logs.read(name); err != nil || held(t, s, foreign) != 0 {
		t.Fatalf("the file gives %v, and its block has parts %b", err, held(t, s, foreign))
	}
}

func TestADiscardedBlockAmongLostHeightsIsNotTakenForOneThatWasPutBack(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs)
	puts, progress := fill(t, s, 40, 1, keepAll), Progress{}
	progress.NoteLost(Spans{{10, 20}})
	must(t, s.Commit(&Batch{Discards: []chain.Ref{puts[14].Header.Ref()}, Progress: &progress}), s.Close())
	if log := wantAll(t, fs, puts, 1); log != "" {
		t.Fatal(log)
	}
}

func TestAPrunedLogThatIsPutBackIsNotDeleted(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs)
	fill(t, s, 100, 1, keepAll)
	file, keep := s.due(Retention{From: 90})[0].name(), Retention{From: 90}
	backup, err := s.logs.read(file)
	must(t, err, s.Commit(&Batch{Progress: &Progress{Kept: keep}}), s.Compact(keep), s.Close(), s.logs.replace(file, backup))
	_, err = open(t, fs).logs.read(file)
	must(t, err)
}

func TestPrunedLogsThatArePutBackAreUsedAgain(t *testing.T) {
	testmark.KnownBug(t, "B5419")
	fs := vfs.NewMem()
	s := open(t, fs)
	puts := fill(t, s, 100, 1, keepAll)
	keep, backups := Retention{From: 90}, map[string][]byte{}
	for _, seg := range s.due(keep) {
		backup, err := s.logs.read(seg.name())
		backups[seg.name()] = backup
		must(t, err)
	}
	must(t, s.Commit(&Batch{Progress: &Progress{Kept: keep}}), s.Compact(keep), s.Close())
	for file, backup := range backups {
		must(t, s.logs.replace(file, backup))
	}
	wantAll(t, fs, puts, 0)
}

func TestASoundCopyOfALogWhoseReplayMetABadSectorIsUsedAgain(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := open(t, fs)
	puts, file := fill(t, s, 10, 1, keepAll), s.active.segment.name()
	must(t, s.Commit(&Batch{Progress: &Progress{Applied: 7}}))
	fs = killed(fs)
	d := dir{fs: fs, path: s.logs.path}
	sound, err := d.read(file)
	harmed := bytes.Clone(sound)
	clear(harmed[len(harmed)/2:][:4<<10])
	must(t, err, d.replace(file, harmed), open(t, fs).Close(), d.replace(file, sound))
	wantAll(t, fs, puts, 0)
}

func TestStartsThatSaveNoBlockLeaveNoLogsBehind(t *testing.T) {
	fs := vfs.NewCrashableMem()
	for range 50 {
		must(t, open(t, fs).Commit(&Batch{Progress: new(Progress)}))
		fs = killed(fs)
	}
	if logs := len(*open(t, fs).sealed.Load()); logs > 10 {
		t.Fatalf("50 starts have left %d logs", logs)
	}
}

// Logs are pruned by their blocks' heights, so an older one may outlast the log of a pardon.
func TestAPardonOutranksTheMarkInAnOlderLogOnceItsOwnIsPruned(t *testing.T) {
	fs := vfs.NewMem()
	s, pardoned := open(t, fs), put(1000, 0, 40<<10)
	pardoned.Parts |= Invalid
	must(t, s.Commit(&Batch{Puts: []Put{pardoned}}), s.Compact(Retention{}), s.Commit(&Batch{Pardons: []chain.Ref{pardoned.Header.Ref()}}))
	log := s.logs.join(s.active.segment.name())
	fill(t, s, 60, 1, func(height uint64) Retention { return Retention{From: height} })
	must(t, s.Close(), fs.Remove(s.logs.join(pageName(0))))
	if _, err := fs.Stat(log); err == nil {
		t.Fatal("the pardon's log was not pruned")
	}
	if parts := held(t, open(t, fs), pardoned); parts != Whole {
		t.Fatalf("the block has the parts %b", parts)
	}
}

func TestALogWithNoBlockStaysUntilAnotherHasTheProgress(t *testing.T) {
	fs := vfs.NewCrashableMem()
	for start := range uint64(maxBareLogs + 4) {
		var cuts []*vfs.MemFS
		s := open(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if start > 0 && (op.Kind == errorfs.OpRename || op.Kind == errorfs.OpRemove) {
				cuts = append(cuts, fs.CrashClone(vfs.CrashCloneCfg{}), killed(fs))
			}
			return nil
		})))
		for _, cut := range append(cuts, killed(fs)) {
			for _, lost := range []string{lockName, manifestName} {
				left := killed(cut)
				must(t, left.RemoveAll(s.logs.join(lost)))
				again := open(t, left)
				if again.Progress().Scrubbed != start || lost == lockName && again.FoundDamage() {
					t.Fatalf("start %d, without %s, has the progress of %d; damage found: %t", start, lost, again.Progress().Scrubbed, again.FoundDamage())
				}
			}
		}
		must(t, s.Commit(&Batch{Progress: &Progress{Scrubbed: start + 1}}))
		if start%2 == 0 {
			must(t, s.Close())
		}
		fs = killed(fs)
	}
}

// That is what `tessel db unwind` leaves, in a log that is never pruned as it has no payload.
func TestAnOldDiscardDoesNotUndoABlockThatWasSavedAgainAndPruned(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs)
	first := fill(t, s, 1, 1, keepAll)[0]
	must(t, s.Close())
	s = open(t, fs)
	must(t, s.Commit(&Batch{Discards: []chain.Ref{first.Header.Ref()}}), s.Close())
	s = open(t, fs)
	fill(t, s, 60, 1, func(height uint64) Retention { return Retention{From: height} })
	must(t, s.Close())
	for _, lost := range []string{pageName(0), manifestName} {
		must(t, fs.Remove(s.logs.join(lost)))
		s = open(t, fs)
		if parts := held(t, s, first); parts != Header {
			t.Errorf("without %s the block has the parts %b", lost, parts)
		}
		must(t, s.Close())
	}
}

func TestARebuiltPagePrefersALogToACopyThatACrashHasTorn(t *testing.T) {
	w := watchUpkeep(t)
	puts := fill(t, w.Store, 80, 1, keepAll)
	var cut *vfs.MemFS
	must(t, w.compact(Retention{From: 80}, func(op errorfs.Op, _ bool) {
		if cut == nil && op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".kept") {
			cut = killed(w.disk)
			bytesOf(t, cut, op.Path)[int(identityBytes)+frameBytes]++
		}
	}))
	must(t, cut.Remove(w.logs.join(pageName(0))))
	wantAll(t, cut, puts, 0)
}
