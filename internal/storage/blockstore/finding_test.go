package blockstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestALossThatOnlyTheIndexShowsIsFoundOnce(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := open(t, fs)
	must(t, s.Commit(&Batch{Puts: []Put{put(1, 0, 10)}}), s.Close())
	older := fs.CrashClone(vfs.CrashCloneCfg{})
	for range 10 { // each start begins a new log
		s = open(t, fs)
		must(t, s.Commit(&Batch{Puts: []Put{put(pageHeights, 0, 10)}}), s.Close())
	}
	page := "data/blocks/" + pageName(1)
	_, err := vfs.Clone(fs, older, page, page, vfs.CloneSync)
	must(t, err)
	for _, first := range []bool{true, false} {
		s = open(t, older)
		if lost := s.Progress().HighWater.Unknown; lost != first {
			t.Fatalf("first start: %t, the former head is lost: %t", first, lost)
		}
		must(t, s.Commit(&Batch{Progress: &Progress{}}), s.Close()) // as when the node has answered again
	}
}
