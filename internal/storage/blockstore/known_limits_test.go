package blockstore

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TAIL is never synced, so it cannot show that half of the newest log has gone, with blocks that were reported as saved.
func TestALossInTheNewestLogAfterAPowerCutIsReported(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := open(t, fs)
	fill(t, s, 12, 1, keepAll)
	name := s.active.segment.name()
	sound, err := s.logs.read(name)
	must(t, err)
	d := dir{fs: fs.CrashClone(vfs.CrashCloneCfg{}), path: s.logs.path}
	must(t, d.replace(name, slices.Clone(sound[:len(sound)/2])))
	if log := wantAll(t, d.fs, nil, 0); !strings.Contains(log, name) {
		t.Fatalf("%s has lost %d saved bytes, and the log is %q", name, len(sound)/2, log)
	}
}

// Logs of blocks of one size can have the same length. If two of them are swapped, every record in both is sound.
func TestSwappedLogsOfOneLengthAreKept(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := open(t, fs)
	var puts []Put
	for height := range uint64(60) {
		puts = append(puts, put(100+height, 0, 2000))
		must(t, s.Commit(&Batch{Puts: puts[height:]}), s.Compact(Retention{}))
	}
	first, second := (*s.sealed.Load())[1], (*s.sealed.Load())[2]
	must(t, s.Close())
	if first.Bytes != second.Bytes {
		t.Fatal("the test needs two logs of one length")
	}
	a, b := s.logs.join(first.Segment.name()), s.logs.join(second.Segment.name())
	must(t, fs.Rename(a, "data/x"), fs.Rename(b, a), fs.Rename("data/x", b))
	wantAll(t, fs, puts, 0)
}
