package statedb

import (
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestSwappedFilesGetTheirNamesBackThoughThatIsInterrupted(t *testing.T) {
	sound, head := closedState(t)
	for renames := range 5 {
		fs := sound.CrashClone(vfs.CrashCloneCfg{})
		a, b := slices.Max(filesOf(t, fs, ".extents")), slices.Max(filesOf(t, fs, ".values"))
		swap(t, fs, a, b)
		s, err := open(tinyOptions(withRenames(fs, renames), 1<<20), tiny)
		if err != nil {
			s = openTiny(t, fs, 1<<20)
		}
		if must(t, errors.Join(s.Damage(), s.Scrub(t.Context()), compare(t, s, head))); s.Mended() == nil {
			t.Error("it was not reported")
		}
	}
}

func TestFilesOfEveryKindGetTheirNamesBackFromAFileOfBuckets(t *testing.T) {
	sound, head := closedState(t)
	s := openTiny(t, sound, 1<<20) // so that some pages end in an earlier manifest
	head = head.grow(seeded(3), 1, 2, 0)
	must(t, errors.Join(resume(t, s, head), s.Close()))
	a := slices.Max(filesOf(t, sound, ".extents"))
	for _, b := range slices.Concat(filesOf(t, sound, ".pages"), filesOf(t, sound, ".mirror"), filesOf(t, sound, ".values")[:1], filesOf(t, sound, ".history")[:1]) {
		fs := sound.CrashClone(vfs.CrashCloneCfg{})
		swap(t, fs, a, b)
		s := openTiny(t, fs, 1<<20)
		if err := errors.Join(s.Damage(), s.Scrub(t.Context())); err != nil {
			t.Fatalf("%s: %v", b, err)
		}
		must(t, compare(t, s, head))
	}
}

func TestSwappedFilesGetTheirNamesBackThoughACrashHasLeftATail(t *testing.T) {
	fs, head := closedState(t)
	a, b := slices.Max(filesOf(t, fs, ".extents")), slices.Max(filesOf(t, fs, ".pages"))
	old, err := fs.Open(a)
	must(t, err)
	data, err := io.ReadAll(old)
	must(t, errors.Join(err, old.Close()))
	longer, err := fs.Create(a, "")
	must(t, err)
	_, err = longer.Write(append(data, "written after the last checkpoint"...))
	must(t, errors.Join(err, longer.Close()))
	swap(t, fs, a, b)
	s := openTiny(t, fs, 1<<20)
	must(t, errors.Join(s.Damage(), s.Scrub(t.Context())))
	must(t, compare(t, s, head))
}

// killedState is durable at a block, and has the tails and the unlisted files of some later ones.
func killedState(t *testing.T) (*vfs.MemFS, *modelBlock) {
	fs, head := closedState(t)
	l := tiny
	l.minFileBytes, l.minCheckpointBytes = 4000, 1<<30
	s, err := open(tinyOptions(fs, 1<<20), l)
	must(t, err)
	head = head.grow(seeded(3), 1, 2, 0)
	must(t, errors.Join(resume(t, s, head), s.Flush(), resume(t, s, head.grow(seeded(4), 3, 20, 0))))
	killed := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: seeded(1)})
	if must(t, RemoveUnlisted(fs, "state")); s.Durable() != head.Ref || len(filesOf(t, fs, "")) == len(filesOf(t, killed, "")) {
		t.Fatal("no file was begun after the last checkpoint")
	}
	return killed, head
}

// wantWhole opens a state as a node does.
func wantWhole(t *testing.T, fs vfs.FS, head *modelBlock, after ...any) {
	t.Helper()
	must(t, RemoveUnlisted(fs, "state"))
	s := openTiny(t, fs, 1<<20)
	if err := errors.Join(s.Damage(), s.Scrub(t.Context()), s.CompareCopies(t.Context()), s.Close()); err != nil || s.Head() != head.Ref {
		t.Fatal(after, s.Head(), err)
	}
}

// filesOfEveryKind are a manifest and, of each log, the first file, the last that is listed, and the last.
func filesOfEveryKind(t *testing.T, fs *vfs.MemFS) []string {
	m, err := directory{fs, "state"}.readManifest(manifestNames[0])
	must(t, err)
	files := []string{"state/" + manifestNames[0]}
	for i, suffix := range suffixes {
		all := filesOf(t, fs, suffix)
		files = append(files, all[0], "state/"+fileName(m.Files[i][len(m.Files[i])-1].Start, suffix), all[len(all)-1])
	}
	return slices.Compact(files)
}

func TestAnyTwoFilesThatAreSwappedAfterACrashGetTheirNamesBack(t *testing.T) {
	testmark.Slow(t)
	killed, head := killedState(t)
	swapEachPair(t, killed, func(fs vfs.FS, a, b string) { wantWhole(t, fs, head, a, b) })
}

// swapEachPair also interrupts most of the starts that undo a swap.
func swapEachPair(t *testing.T, killed *vfs.MemFS, check func(fs vfs.FS, a, b string)) {
	files := filesOfEveryKind(t, killed)
	for i, a := range files {
		for j, b := range files[:i] {
			fs := killed.CrashClone(vfs.CrashCloneCfg{})
			swap(t, fs, a, b)
			if s, err := open(tinyOptions(withRenames(fs, (i+j)%5), 1<<20), tiny); err == nil {
				must(t, s.disk.close())
			}
			check(fs, a, b)
		}
	}
}

func TestAFileUnderANameThatIsNotListedIsNotDeleted(t *testing.T) {
	fs, head := killedState(t)
	must(t, fs.Rename(filesOf(t, fs, ".extents")[0], slices.Max(filesOf(t, fs, ".history"))))
	wantWhole(t, fs, head)
}

func TestSwappedFilesOfOneLengthGetTheirNamesBack(t *testing.T) {
	fs, head := closedState(t)
	ofLength := map[int64]string{}
	for _, path := range slices.Concat(filesOf(t, fs, ".extents"), filesOf(t, fs, ".values"), filesOf(t, fs, ".history")) {
		info, err := fs.Stat(path)
		must(t, err)
		if other := ofLength[info.Size()]; other != "" {
			swap(t, fs, path, other)
			wantWhole(t, fs, head)
			return
		}
		ofLength[info.Size()] = path
	}
	t.Fatal("no two files have one length")
}

func TestAFileThatIsSwappedWithGarbageOfItsLengthIsNotDeleted(t *testing.T) {
	sound, head := closedState(t)
	for _, path := range filesOf(t, sound, ".extents") {
		fs, garbage := sound.CrashClone(vfs.CrashCloneCfg{}), "state/"+fileName(1<<40, ".extents")
		info, err := fs.Stat(path)
		must(t, err)
		file, err := fs.Create(garbage, "")
		must(t, err)
		_, err = file.Write(randomBytes(seeded(1), int(info.Size())))
		must(t, errors.Join(err, file.Close()))
		swap(t, fs, path, garbage)
		wantWhole(t, fs, head, path)
	}
}

// dropSamples makes a state's manifest one of an earlier release.
func dropSamples(t *testing.T, fs vfs.FS) *manifest {
	d := directory{fs, "state"}
	m, err := d.readManifest(manifestNames[0])
	must(t, err)
	for _, spans := range m.Files {
		for i := range spans {
			spans[i].Sample = nil
		}
	}
	must(t, errors.Join(m.encode(), d.writeManifests(m, false)))
	return m
}

// A file that nothing points to any more may stay unknown. That counts as damage, but its repair needs no diff and no peer.
func TestASwapOfAnyTwoFilesOfAnEarlierReleaseCostsNothing(t *testing.T) {
	testmark.Slow(t)
	killed, head := killedState(t)
	dropSamples(t, killed)
	swapEachPair(t, killed, func(fs vfs.FS, a, b string) {
		must(t, RemoveUnlisted(fs, "state"))
		s := openTiny(t, fs, 1<<20)
		salvage, err := s.Salvage(t.Context(), s.Oldest(), Each())
		if must(t, err); len(salvage.Missing) > 0 || s.Head() != head.Ref {
			t.Fatal(a, b, s.Head(), salvage.Missing)
		}
		salvage.Discard()
		must(t, s.Scrub(t.Context()))
	})
}

func TestTheFilesOfAnEarlierReleaseAreKnownByTheirLengthsAndThenGetSamples(t *testing.T) {
	fs, head := closedState(t)
	dropSamples(t, fs)
	swap(t, fs, slices.Max(filesOf(t, fs, ".extents")), slices.Max(filesOf(t, fs, ".pages")))
	wantWhole(t, fs, head)

	s := openTiny(t, fs, 1<<20)
	must(t, errors.Join(resume(t, s, head.grow(seeded(3), 1, 2, 0)), s.Close()))
	m, err := directory{fs, "state"}.readManifest(manifestNames[0])
	if must(t, err); slices.ContainsFunc(slices.Concat(m.Files[:]...), func(s span) bool { return s.Sample == nil }) {
		t.Error("a file has no sample")
	}
}

func swap(t *testing.T, fs vfs.FS, a, b string) {
	must(t, errors.Join(fs.Rename(a, "other"), fs.Rename(b, a), fs.Rename("other", b)))
}

// withRenames fails all but so many.
func withRenames(fs vfs.FS, left int) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename {
			if left--; left < 0 {
				return errorfs.ErrInjected
			}
		}
		return nil
	}))
}
