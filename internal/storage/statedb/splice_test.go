package statedb

import (
	"errors"
	"testing"

	"github.com/tessel-network/tessel/proof"
)

func TestARecordWhoseCopiesAreBadInDifferentPlacesCostsNothing(t *testing.T) {
	fs, head := closedState(t)
	s := openTiny(t, fs, 1<<20)
	record := s.versions.latest().redo.saved.shards[proof.Prefix{Len: tiny.residentLevels}]
	for i, kind := range []int{pageLog, mirrorLog, mirrorLog, pageLog} {
		flipAt(t, fs, s, kind, record.At+uint64(i)*uint64(record.Size)/4)
	}
	s = openTiny(t, fs, 1<<20)
	if must(t, errors.Join(s.Damage(), compare(t, s, head), s.Close())); s.Mended() == nil {
		t.Error("it was not reported")
	}
	s = openTiny(t, fs, 1<<20)
	must(t, errors.Join(s.Scrub(t.Context()), s.CompareCopies(t.Context()), s.Mended()))
}
