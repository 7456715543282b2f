package statedb

import (
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestSwappedFilesGetTheirNamesBackThoughACrashHasLeftATail(t *testing.T) {
	testmark.KnownBug(t, "B1432")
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
	must(t, errors.Join(fs.Rename(a, "other"), fs.Rename(b, a), fs.Rename("other", b)))
	s := openTiny(t, fs, 1<<20)
	must(t, errors.Join(s.Damage(), s.Scrub(t.Context())))
	must(t, compare(t, s, head))
}
