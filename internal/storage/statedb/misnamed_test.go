package statedb

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestSwappedFilesGetTheirNamesBackThoughThatIsInterrupted(t *testing.T) {
	sound, head := closedState(t)
	for renames := range 5 {
		fs := sound.CrashClone(vfs.CrashCloneCfg{})
		a, b := slices.Max(filesOf(t, fs, ".extents")), slices.Max(filesOf(t, fs, ".values"))
		must(t, errors.Join(fs.Rename(a, "other"), fs.Rename(b, a), fs.Rename("other", b)))
		left := renames
		s, err := open(tinyOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRename {
				if left--; left < 0 {
					return errorfs.ErrInjected
				}
			}
			return nil
		})), 1<<20), tiny)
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
		must(t, errors.Join(fs.Rename(a, "other"), fs.Rename(b, a), fs.Rename("other", b)))
		s := openTiny(t, fs, 1<<20)
		if err := errors.Join(s.Damage(), s.Scrub(t.Context())); err != nil {
			t.Fatalf("%s: %v", b, err)
		}
		must(t, compare(t, s, head))
	}
}
