package statedb

import (
	"bytes"
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestRecordsThatAreWrittenPastThePageCacheReadBack(t *testing.T) {
	random, s := seeded(1), openReal(t, Options{Inline: true}, defaultLimits)
	l, records := s.disk.logs[extentLog], map[pointer][]byte{}
	l.uncached.Store(true)
	for i, size := range []int{1, blockBytes, 5, directWriteBytes - 5, 7, 3*directWriteBytes + 1, 5 << 20, 100, directWriteBytes, 9} {
		data := bytes.Repeat(randomBytes(random, 1021), size/1021+1)[:size]
		if records[l.appendRecord(data)] = data; i%4 < 2 {
			must(t, l.flush())
		}
	}
	for p, want := range records {
		if got, err := s.disk.record(extentLog, p); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%+v came back otherwise: %v", p, err)
		}
	}
	if files := *l.segments.Load(); len(files) != 2 || files[0].writer == nil || l.end.Load()%blockBytes != 0 {
		t.Errorf("the log has %d files, and ends at %d", len(files), l.end.Load())
	}
}

// coldOptions call a function before each write or sync of extents.
func coldOptions(fs vfs.FS, before func() error) Options {
	o := tinyOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose && filepath.Ext(op.Path) == suffixes[extentLog] {
			return before()
		}
		return nil
	})), tinyMemories[2])
	o.PageCacheBytes, o.Unbatched = 1, true
	return o
}

func TestAColdStateSurvivesAFailureAndAPowerCutAtEveryWriteOfItsExtents(t *testing.T) {
	testmark.Long(t)
	random, l := seeded(*firstSeed), tiny
	l.minFileBytes = 4 * blockBytes
	st := newStory(random)
	for failAt := 1; ; failAt++ {
		fs, countdown := vfs.NewCrashableMem(), failAt
		s, err := open(coldOptions(fs, func() error {
			if countdown--; countdown == 0 {
				return syscall.ENOSPC
			}
			return nil
		}), l)
		must(t, err)
		if err = st.tell(t, s); countdown > 0 {
			if must(t, err); !s.disk.logs[extentLog].isDirect() {
				t.Fatal("the state was never cold")
			}
			return
		}
		if !errors.Is(err, syscall.ENOSPC) || s.Damage() != nil {
			t.Fatalf("write %d failed, and the store said: %v; its damage: %v", failAt, err, s.Damage())
		}
		cut := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: failAt % 3 * 50, RNG: random})
		st.checkRecovery(t, coldOptions(cut, func() error { return nil }), s.checkpointer.last.Load().sequence, random)
	}
}
