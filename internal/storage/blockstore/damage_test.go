package blockstore

import (
	"bytes"
	"flag"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/faultfs"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "of TestHarmToFilesCostsOnlyWhatWasInThem")
	seeds     = flag.Uint64("seeds", testmark.Seeds(40), "how many seeds it runs")
)

func TestALostOrGarbledFormatFileLosesNothingAndIsWrittenAgain(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := open(t, fs)
	puts := fill(t, s, 40, 1, keepAll)
	must(t, s.Close())
	sound, err := s.logs.read(identityName)
	must(t, err)
	garbled := slices.Clone(sound)
	for i := range identityCopies {
		garbled[i*len(sound)/identityCopies+20+i/2] ^= 0xff
	}
	another, err := open(t, vfs.NewMem()).logs.read(identityName)
	must(t, err)
	for name, data := range map[string][]byte{"lost": nil, "empty": {}, "garbled in every copy": garbled, "another store's": another} {
		d := dir{fs: fs.CrashClone(vfs.CrashCloneCfg{}), path: s.logs.path}
		must(t, d.fs.Remove(d.join(identityName)))
		if data != nil {
			must(t, d.replace(identityName, slices.Clone(data)))
		}
		s := open(t, d.fs)
		for _, p := range puts {
			if held(t, s, p) != Whole {
				t.Fatalf("%s: block %d is lost", name, p.Header.Height)
			}
		}
		again, err := d.read(identityName)
		if stats, _ := s.Stats(); err != nil || !bytes.Equal(again, sound) || stats.Damaged != 1 {
			t.Errorf("%s: %d reports, and the file is %q: %v", name, stats.Damaged, again, err)
		}
	}
}

func TestALostSegmentIsNamedOnceAndItsHeightsAreLeftToBeFetched(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs)
	puts := fill(t, s, 40, 1, keepAll)
	slot, err := s.index.slot(20, idOf(puts[19].Header.Hash()))
	must(t, err, s.Close())
	name := slot.places[kindBody].segment.name()
	must(t, fs.Remove("data/blocks/"+name))
	var log strings.Builder
	for range 2 {
		s, err := Open(Options{FS: fs, Dir: "data/blocks", Log: slog.New(slog.NewTextHandler(&log, nil))})
		must(t, err)
		for _, p := range puts {
			if parts := held(t, s, p); (parts != Whole) != s.Progress().Gaps.Has(p.Header.Height) {
				t.Fatalf("block %d has parts %b, and the gaps are %v", p.Header.Height, parts, s.Progress().Gaps)
			}
		}
		must(t, s.Close())
	}
	if strings.Count(log.String(), name) != 1 {
		t.Errorf("the log is %q", log.String())
	}
}

// The model is naive: a part must be there unless its bytes were in a harmed segment.
func TestHarmToFilesCostsOnlyWhatWasInThem(t *testing.T) {
	// In these, a retired segment outlives a power cut, is taken back into use when the
	// manifest is lost, and is then called retired by an older manifest.
	list := []uint64{50002004, 50007251}
	for seed := range *seeds {
		list = append(list, *firstSeed+seed)
	}
	for _, seed := range list {
		r, fs := rand.New(rand.NewPCG(seed, 1)), vfs.NewCrashableMem()
		vandal := faultfs.Vandal{Dirs: []string{"data/blocks"}}
		s, keep := open(t, fs), Retention{Slice: Slice{Blocks: 1, Every: 3}}
		owed := map[Put]Parts{}
		var story []string
		for height := uint64(1); height < 20*pageHeights; {
			for range r.IntN(30) {
				height += r.Uint64N(pageHeights / 4)
				p := put(height+1, len(owed), 2000)
				owed[p], keep.From = Whole, max(keep.From, height-min(height, r.Uint64N(40*pageHeights)))
				must(t, s.Commit(&Batch{Puts: []Put{p}}), s.Compact(keep))
			}
			must(t, vandal.Remember(fs))
			if r.IntN(2) == 0 {
				must(t, s.Close())
			}
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			harm, err := vandal.Strike(fs, false, r)
			must(t, err)
			story, s = append(story, harm.What), open(t, fs)
			for p, parts := range owed {
				for _, data := range harm.Before {
					if bytes.Contains(data, p.Header.Encode()) || bytes.Contains(data, p.Body.Bytes()) {
						parts = 0
					}
				}
				if !keep.Keeps(p.Header.Height) {
					parts &^= Payload
				}
				owed[p] = parts
				if got := held(t, s, p); !got.Has(parts) {
					t.Fatalf("seed %d: block %d has parts %b, not %b, after %q", seed, p.Header.Height, got, parts, story)
				}
			}
		}
	}
}

func TestAPardonOutlivesPruningAndALostIndex(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs)
	p := put(1, 1, 10)
	p.Parts |= Invalid
	prune := func(height uint64) Retention { return Retention{From: height} }
	must(t, s.Commit(&Batch{Puts: []Put{p}}))
	fill(t, s, 60, 1, prune)
	must(t, s.Commit(&Batch{Pardons: []chain.Ref{p.Header.Ref()}}))
	fill(t, s, 60, 2, prune)
	must(t, s.Close(), fs.Remove("data/blocks/"+manifestName))
	if parts := held(t, open(t, fs), p); parts != Header {
		t.Fatalf("it has parts %b", parts)
	}
}

func TestSpansNeverLoseAHeightAndStayFew(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for _, heights := range []uint64{100, 10_000} {
		var spans Spans
		model := map[uint64]bool{}
		for range 2000 {
			first, add := r.Uint64N(heights), r.IntN(3) > 0
			last := first + r.Uint64N(4)
			if add {
				spans = spans.With(first, last)
			} else {
				spans = spans.Without(first, last)
			}
			for height := first; height <= last; height++ {
				model[height] = add
			}
		}
		for height, want := range model {
			if got := spans.Has(height); (got != want && (want || heights < maxSpans)) || len(spans) > maxSpans {
				t.Fatalf("height %d: %t among %d spans", height, got, len(spans))
			}
		}
	}
}

// wantAll opens a store, and checks that it has every block but some. It returns its log.
func wantAll(t *testing.T, fs vfs.FS, puts []Put, mayLose int) string {
	t.Helper()
	var log strings.Builder
	s, err := Open(Options{FS: fs, Dir: "data/blocks", Log: slog.New(slog.NewTextHandler(&log, nil))})
	must(t, err)
	for _, p := range puts {
		if held(t, s, p) != Whole {
			mayLose--
		}
	}
	must(t, s.Close())
	if mayLose < 0 {
		t.Fatalf("%d blocks too many are lost: %s", -mayLose, &log)
	}
	return log.String()
}

// killed is the files of a process that has died, while its machine has not.
func killed(fs *vfs.MemFS) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

func TestLosingTheEndOfTheNewestLogIsReportedOnceAndAKillIsNot(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := open(t, fs)
	puts := fill(t, s, 20, 1, keepAll)
	if log := wantAll(t, killed(fs), puts, 0); log != "" {
		t.Fatal(log)
	}
	name := s.active.segment.name()
	sound, err := s.logs.read(name)
	must(t, err)
	zeroed := func(from int) []byte { return slices.Concat(sound[:from], make([]byte, 100), sound[from+100:]) }
	for how, data := range map[string][]byte{
		"cut short":             sound[:len(sound)/2],
		"its last batch zeroed": zeroed(len(sound) - 200),
		"a frame zeroed":        zeroed(int(identityBytes)),
	} {
		d := dir{fs: killed(fs), path: s.logs.path}
		must(t, d.replace(name, slices.Clone(data)))
		if log := wantAll(t, d.fs, nil, 0) + wantAll(t, d.fs, nil, 0); strings.Count(log, name) != 1 {
			t.Errorf("%s, the log is %q", how, log)
		}
	}
}

func TestLogsThatWereSwappedOrRenamedGetTheirNamesBackThroughAnyPowerCut(t *testing.T) {
	sound := vfs.NewCrashableMem()
	s := open(t, sound)
	var puts []Put
	for height := range uint64(60) {
		puts = append(puts, put(height+1, 0, 2000+int(height)))
		must(t, s.Commit(&Batch{Puts: puts[height:]}), s.Compact(Retention{}))
	}
	first, second := (*s.sealed.Load())[1].Segment.name(), (*s.sealed.Load())[2].Segment.name()
	for _, other := range []string{second, s.active.segment.name(), manifestName, pageName(0), "nothing"} {
		fs := killed(sound)
		a, b := s.logs.join(first), s.logs.join(other)
		must(t, fs.Rename(a, "data/x"))
		_ = fs.Rename(b, a) // if there is one
		must(t, fs.Rename("data/x", b), dir{fs: fs, path: s.logs.path}.sync())
		var cuts []*vfs.MemFS
		log := wantAll(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRename {
				cuts = append(cuts, fs.CrashClone(vfs.CrashCloneCfg{}), killed(fs))
			}
			return nil
		})), puts, 0)
		if !strings.Contains(log, first) {
			t.Errorf("swapped with %s, the log is %q", other, log)
		}
		for _, fs := range cuts {
			wantAll(t, fs, puts, 0)
		}
	}
}

// badSector fails the reads of a file from a sector on, as a kernel does: what lies before it is returned.
type badSector struct {
	vfs.FS
	name   string
	offset int64
}

func (b badSector) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := b.FS.Open(name, opts...)
	if err != nil || b.PathBase(name) != b.name {
		return f, err
	}
	return badFile{f, b.offset}, nil
}

type badFile struct {
	vfs.File
	offset int64
}

func (badFile) Read([]byte) (int, error) { return 0, syscall.EIO }

func (f badFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if offset >= f.offset+sectorBytes || offset+int64(n) <= f.offset {
		return n, err
	}
	return int(max(0, f.offset-offset)), syscall.EIO
}

func TestABadSectorInAnyFileCostsOnlyWhatWasInItAndStopsNoPruning(t *testing.T) {
	sound := vfs.NewCrashableMem()
	puts := fill(t, open(t, sound), 100, 1, keepAll)
	names, _ := sound.List("data/blocks")
	for _, name := range names {
		for _, offset := range []int64{0, 5 * sectorBytes} {
			fs := badSector{killed(sound), name, offset}
			wantAll(t, fs, puts, 2)
			s := open(t, fs)
			must(t, s.Compact(Retention{From: 100}), s.Close())
		}
	}
}
