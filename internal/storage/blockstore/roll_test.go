package blockstore

import (
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// upkeepWatch is a store that calls step before each write, and each read of a log, that Compact makes.
type upkeepWatch struct {
	*Store
	disk *vfs.MemFS
	step func(op errorfs.Op, commitsWait bool) // nil outside of Compact
}

func watchUpkeep(t *testing.T) *upkeepWatch {
	w := &upkeepWatch{disk: vfs.NewCrashableMem()}
	w.Store = open(t, errorfs.Wrap(w.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		readsLog := op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".log")
		if step := w.step; step != nil && (readsLog || op.Kind.ReadOrWrite() == errorfs.OpIsWrite) {
			free := w.writing.TryLock()
			if free {
				w.writing.Unlock()
			}
			w.step = nil
			step(op, !free)
			w.step = step
		}
		return nil
	})))
	return w
}

func (w *upkeepWatch) compact(keep Retention, step func(op errorfs.Op, commitsWait bool)) error {
	w.step = step
	defer func() { w.step = nil }()
	return w.Compact(keep)
}

func TestCommitsWaitForNoPruningAndNoCheckpoint(t *testing.T) {
	w := watchUpkeep(t)
	deleted := 0
	for height := uint64(1); height < 100; height++ {
		must(t, w.Commit(tipBatch(height)))
		active := w.logs.join(w.active.segment.name())
		must(t, w.compact(Retention{From: height}, func(op errorfs.Op, commitsWait bool) {
			if op.Kind == errorfs.OpRemove {
				deleted++
			}
			if commitsWait && op.Path != active && !strings.Contains(op.Path, ".record") {
				t.Fatalf("a commit would have waited for %s", op.Path)
			}
		}))
	}
	if deleted == 0 {
		t.Fatal("nothing was pruned")
	}
}

// upkeepModel is what a store must hold after commits that change blocks which are being moved.
type upkeepModel struct {
	rng    *rand.Rand
	height uint64
	rivals []Put // kept by every retention, and so moved whenever their segment is pruned
	parts  []Parts
}

func (m *upkeepModel) nextBatch() *Batch {
	m.height++
	b := tipBatch(m.height)
	b.Progress.Kept.From = math.MaxUint64 // so that no start takes a pruned log for one that was put back
	if len(m.rivals) > 0 {
		switch i := m.rng.IntN(len(m.rivals)); {
		case m.parts[i] == 0:
		case m.rng.IntN(3) == 0:
			b.Discards, m.parts[i] = []chain.Ref{m.rivals[i].Header.Ref()}, 0
		case m.parts[i].Has(Invalid):
			b.Pardons, m.parts[i] = []chain.Ref{m.rivals[i].Header.Ref()}, m.parts[i]&^Invalid
		default:
			b.Puts, m.parts[i] = append(b.Puts, Put{Header: m.rivals[i].Header, Parts: Invalid}), m.parts[i]|Invalid
		}
	}
	if len(m.rivals) < 40 {
		rival := put(2*strayHeights+m.height, 1, 10)
		rival.Parts |= Invalid
		b.Puts, m.rivals, m.parts = append(b.Puts, rival), append(m.rivals, rival), append(m.parts, rival.Parts)
	}
	return b
}

func (m *upkeepModel) check(t *testing.T, s *Store, keep Retention) {
	t.Helper()
	wantMarked(t, s, m.height, false)
	entries, err := s.Entries(1, m.height)
	if must(t, err); uint64(len(entries)) != m.height {
		t.Fatalf("it has %d of %d headers", len(entries), m.height)
	}
	for _, e := range entries {
		if _, err := s.Diff(e.Header.Ref()); err != nil && keep.Keeps(e.Header.Height) {
			t.Fatalf("block %d: %v", e.Header.Height, err)
		}
	}
	for i, rival := range m.rivals {
		slot, err := s.index.slot(rival.Header.Height, idOf(rival.Header.Hash()))
		if must(t, err); held(t, s, rival) != m.parts[i] || slot.parts() != m.parts[i] {
			t.Fatalf("rival %d has the parts %b, and not %b", i, slot.parts(), m.parts[i])
		}
	}
}

func TestCommitsAndPowerCutsAmidUpkeepLoseNothingAndBringNothingBack(t *testing.T) {
	testmark.Slow(t)
	for seed := range uint64(2) {
		w, m := watchUpkeep(t), upkeepModel{rng: rand.New(rand.NewPCG(seed, 1))}
		for m.height < 150 {
			must(t, w.Commit(m.nextBatch()))
			keep := Retention{From: m.height}
			must(t, w.compact(keep, func(op errorfs.Op, commitsWait bool) {
				writes := op.Kind != errorfs.OpFileReadAt
				if !commitsWait && (m.rng.IntN(20) == 0 || writes && m.rng.IntN(2) == 0) {
					must(t, w.Commit(m.nextBatch()))
				}
				if writes {
					m.check(t, open(t, w.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * m.rng.IntN(3), RNG: m.rng})), keep)
				}
			}))
			m.check(t, w.Store, keep)
		}
	}
}

func TestALogThatIsCutShortBeforeAnyManifestListsItIsReported(t *testing.T) {
	w, height, cuts := watchUpkeep(t), uint64(0), 0
	for cuts == 0 {
		height++
		must(t, w.Commit(tipBatch(height)))
		log, beforeSeal := w.logs.join(w.active.segment.name()), w.active.size
		must(t, w.compact(Retention{}, func(op errorfs.Op, commitsWait bool) {
			if commitsWait || cuts > 0 || !strings.Contains(op.Path, ".page") {
				return
			}
			must(t, w.Commit(tipBatch(height+1)))
			wantMarked(t, open(t, without(t, w.disk)), height+1, false)
			whole := bytesOf(t, w.disk, log)
			for _, size := range []int{0, len(whole) / 2, int(beforeSeal), len(whole) - 1} {
				left := without(t, w.disk)
				overwrite(t, left, log, whole[:size])
				wantMarked(t, open(t, left), height+1, true)
				cuts++
			}
		}))
		if height == 100 {
			t.Fatal("no commit came before a checkpoint")
		}
	}
}

func TestCommitsReadsAndUpkeepOnTheirOwnGoroutinesLoseNothing(t *testing.T) {
	disk, m := vfs.NewCrashableMem(), upkeepModel{rng: rand.New(rand.NewPCG(1, 1))}
	s, saved := open(t, disk), make(chan uint64, 1)
	var keep Retention
	var upkeep sync.WaitGroup
	upkeep.Go(func() {
		for keep.From = range saved {
			_, err := s.Entries(1, keep.From)
			if err := errors.Join(err, s.Compact(keep)); err != nil {
				t.Error(err)
			}
		}
	})
	for m.height < 300 && !t.Failed() {
		if err := s.Commit(m.nextBatch()); err != nil {
			t.Error(err)
		}
		saved <- m.height
	}
	close(saved)
	upkeep.Wait()
	m.check(t, s, keep)
	m.check(t, open(t, without(t, disk)), keep)
}

func TestAPageStaysInMemoryUntilItsCheckpointIsWritten(t *testing.T) {
	w := watchUpkeep(t)
	var puts []Put
	for number := range uint64(2 * maxCleanPages) {
		puts = append(puts, put(1+number*pageHeights, 0, 100))
	}
	must(t, w.Commit(&Batch{Puts: puts}))
	reads := 0
	must(t, w.compact(Retention{}, func(op errorfs.Op, _ bool) {
		if reads > 0 || !strings.Contains(op.Path, ".page") {
			return
		}
		must(t, w.Commit(&Batch{Puts: []Put{put(1<<40, 0, 10)}})) // whose new page needs room
		for _, p := range puts {
			if reads++; held(t, w.Store, p) != Whole || w.FoundDamage() {
				t.Fatalf("block %d was looked for in a page that is not on disk", p.Header.Height)
			}
		}
	}))
	if reads == 0 {
		t.Fatal("no page was written")
	}
}
