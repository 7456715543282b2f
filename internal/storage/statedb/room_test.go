package statedb

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestABranchGivesBackWhatItHasWrittenOverAndNothingElse(t *testing.T) {
	testmark.Long(t)
	for _, memory := range tinyMemories {
		random, fs, l := seeded(uint64(memory)), vfs.NewCrashableMem(), tiny
		l.minCheckpointBytes = 16 << 10
		s, err := open(tinyOptions(fs, memory), l)
		must(t, err)
		head := genesis.grow(random, 8, modelKeys, 0)
		must(t, errors.Join(resume(t, s, head), s.Flush()))
		viewed := head
		view, err := s.View(Latest)
		must(t, err)
		rival := head.at(6)
		branch, err := s.Fork(6)
		must(t, err)
		for i := range 60 {
			rival = rival.grow(random, 1, modelKeys>>(i%3*2), 0.1)
			must(t, branch.Apply(t.Context(), Each(rival.Block)))
			if i == 20 { // the store may move on meanwhile
				head = head.grow(random, 1, modelKeys, 0)
				must(t, errors.Join(resume(t, s, head), s.Flush()))
			}
			if used, live := s.disk.logs[extentLog].diskBytes(), s.Stats().LiveBytes; used > 9*live {
				t.Fatalf("after %d blocks of a branch, a state of %d bytes has %d of extents", i+1, live, used)
			}
		}
		wantAfterPowerCut(t, fs, random, head)
		must(t, errors.Join(compareView(t, view, viewed), compare(t, s, head), branch.Commit(), s.Flush()))
		wantAfterPowerCut(t, fs, random, rival)
		view.Close()
		must(t, errors.Join(compare(t, s, rival.at(7)), s.Damage()))
	}
}

func wantAfterPowerCut(t *testing.T, fs *vfs.MemFS, random *rand.Rand, head *modelBlock) {
	t.Helper()
	s := openTiny(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}), 1<<20)
	must(t, errors.Join(s.Damage(), s.Scrub(t.Context()), compare(t, s, head)))
}

func TestAWindowInMemoryIsSizedByTheFreeDiskToo(t *testing.T) {
	free := int64(1500e6)
	s, err := Open(Options{FS: diskWithRoom{vfs.NewMem(), &free}, Dir: "state", Genesis: genesis.Ref, MemoryBytes: 2 << 30, Inline: true})
	must(t, err)
	// A node downloads three windows ahead, and the state needs as much again.
	if window := int64(s.WindowBytes()); window > free/6 || window < free/64 {
		t.Errorf("with %d bytes free, a window has %d", free, window)
	}
}
