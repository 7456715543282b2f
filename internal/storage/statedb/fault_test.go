package statedb

import (
	"errors"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/faultfs"
	"github.com/tessel-network/tessel/proof"
)

// story is a life with every kind of change: replay, a backlog, a reorg, a block in parts, finality and a repair.
type story struct{ first, rival *modelBlock }

func newStory(random *rand.Rand) *story {
	first := genesis.grow(random, 18, 40, 0.2)
	return &story{first, first.at(12).grow(random, 8, 40, 0.2)}
}

// tell stops at the first error.
func (st *story) tell(t *testing.T, s *Store) error {
	s.Finalize(6)
	for _, step := range []func() error{
		func() error { return resume(t, s, st.first) },
		s.Flush,
		func() error { return resume(t, s, st.rival.parent) },
		func() error {
			s.Speculate(1, streamOf(st.rival.Diff, seeded(1))...)
			return resume(t, s, st.rival)
		},
		func() error { s.Finalize(16); return s.Flush() },
		func() error { _, err := repair(t, s, st.rival, s.Oldest(), false); return err },
		s.Flush,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (st *story) find(t *testing.T, block chain.Ref) *modelBlock {
	t.Helper()
	for _, b := range []*modelBlock{st.first.at(block.Height), st.rival.at(block.Height)} {
		if b.Ref == block {
			return b
		}
	}
	t.Fatalf("%s was never the head", block)
	return nil
}

// checkRecovery holds a crashed disk to a checkpoint that was durable or a later one, whole.
func (st *story) checkRecovery(t *testing.T, o Options, durable uint64, random *rand.Rand) {
	t.Helper()
	s, err := open(o, tiny)
	must(t, err)
	if got := s.checkpointer.last.Load().sequence; got < durable {
		t.Fatalf("came back at checkpoint %d, but %d was durable", got, durable)
	}
	must(t, errors.Join(s.Damage(), s.Scrub(t.Context())))
	if _, ok := s.Importing(); ok {
		must(t, finishImport(t, s, st.rival, false))
	}
	head := st.find(t, s.Head())
	must(t, compare(t, s, head.at(s.Oldest()), someKeys(random, 5)...))
	must(t, errors.Join(resume(t, s, st.rival), compare(t, s, st.rival, someKeys(random, 5)...), s.Close()))
}

func TestAPowerCutAtEveryWriteLeavesAWholeState(t *testing.T) {
	testmark.Long(t)
	for _, memory := range tinyMemories {
		random := seeded(*firstSeed + uint64(memory))
		st, fs, cuts := newStory(random), vfs.NewCrashableMem(), 0
		var s *Store
		s = openTiny(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				durable := uint64(0)
				if s != nil {
					durable = s.checkpointer.last.Load().sequence
				}
				cut := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: cuts % 3 * 50, RNG: random})
				st.checkRecovery(t, tinyOptions(cut, memory), durable, random)
				cuts++
			}
			return nil
		})), memory)
		must(t, st.tell(t, s))
		if cuts < 200 || s.Durable() != st.rival.Ref {
			t.Fatalf("%d cuts, durable at %s", cuts, s.Durable())
		}
	}
}

func TestAPowerCutOfARealDiskLeavesAWholeState(t *testing.T) {
	testmark.Slow(t)
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		random, root := seeded(seed), t.TempDir()
		fs, err := faultfs.New(faultfs.Options{Root: root})
		must(t, err)
		st, o := newStory(random), tinyOptions(fs, tinyMemories[seed%3])
		o.Dir, o.PageCacheBytes = filepath.Join(root, "state"), 1
		s, err := open(o, tiny)
		must(t, err)
		must(t, errors.Join(resume(t, s, st.first), s.Flush(), resume(t, s, st.rival), fs.CutPower(random)))
		o.FS = vfs.Default
		st.checkRecovery(t, o, s.checkpointer.last.Load().sequence, random)
	})
}

func TestAFailedWriteOrSyncIsReportedAndLosesNothingDurable(t *testing.T) {
	testmark.Long(t)
	random := seeded(*firstSeed)
	st := newStory(random)
	for failAt := 1; ; failAt++ {
		fs, countdown := vfs.NewCrashableMem(), -1
		s := openTiny(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
				if countdown--; countdown == 0 {
					return syscall.ENOSPC
				}
			}
			return nil
		})), tinyMemories[1])
		countdown = failAt
		err := st.tell(t, s)
		if countdown > 0 {
			must(t, err)
			return
		}
		if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrCorrupt) || s.Damage() != nil {
			t.Fatalf("write %d failed, and the store said: %v; its damage: %v", failAt, err, s.Damage())
		}
		if _, importing := s.Importing(); !importing {
			must(t, compare(t, s, st.find(t, s.Head()), someKeys(random, 5)...))
		}
		st.checkRecovery(t, tinyOptions(fs.CrashClone(vfs.CrashCloneCfg{}), 1<<20), s.checkpointer.last.Load().sequence, random)
	}
}

// finishImport supplies what is missing, from a peer or by replaying from block 0.
func finishImport(t *testing.T, s *Store, chain *modelBlock, byReplay bool) error {
	p, _ := s.Importing()
	end := chain.at(p.Highest)
	for _, prefix := range p.Missing {
		c := &proof.Chunk{Prefix: prefix}
		if !byReplay {
			c = end.chunk(prefix)
		}
		if err := s.Import(c); err != nil {
			return err
		}
	}
	return s.FinishImport(t.Context(), end.after(0), end.Ref, end.Root, end.Ref)
}

// repair salvages at a height, supplies the rest, and goes on to a block. It returns the bytes that were missing.
func repair(t *testing.T, s *Store, to *modelBlock, height uint64, byReplay bool) (missingBytes int, err error) {
	salvage, err := s.Salvage(t.Context(), height, to.after(to.Ref.Height/2))
	if err != nil {
		return 0, err
	}
	for _, prefix := range salvage.Missing {
		missingBytes += len(to.at(height).chunk(prefix).Entries)
	}
	if err := salvage.Commit(); err != nil {
		return 0, err
	}
	if err := finishImport(t, s, to, byReplay); err != nil {
		return 0, err
	}
	return missingBytes, resume(t, s, to)
}

func refusedAsCorrupt(t *testing.T, what string, err error) {
	t.Helper()
	if err != nil && !errors.Is(err, ErrCorrupt) {
		t.Fatalf("after %s: %v", what, err)
	}
}

func TestHarmedFilesNeverGiveAWrongAnswerOrVerdictAndAreRepaired(t *testing.T) {
	eachSeed(t, unraced(12), func(t *testing.T, seed uint64) {
		random, fs, memory := seeded(seed), vfs.NewCrashableMem(), tinyMemories[seed%3]
		vandal, s, head := faultfs.Vandal{Dirs: []string{"state"}}, openTiny(t, fs, memory), genesis
		for range 6 {
			// A life that a power cut ends leaves the vandal files with the names and sizes of later ones.
			must(t, s.Flush())
			cut := fs.CrashClone(vfs.CrashCloneCfg{})
			must(t, errors.Join(resume(t, s, head.grow(random, 2, 100, 0.2)), vandal.Remember(fs)))
			fs, head = cut, head.grow(random, 4+random.IntN(16), 100, 0.2)
			s = openTiny(t, fs, memory)
			s.Finalize(head.Ref.Height - min(head.Ref.Height, 3+random.Uint64N(20)))
			must(t, errors.Join(resume(t, s, head.parent), s.Flush()))

			running := random.IntN(3) == 0
			harm, err := vandal.Strike(fs, random.IntN(2) == 0, random)
			must(t, err)
			if random.IntN(2) == 0 {
				flipBit(t, fs, random, "")
			}
			if !running {
				s = openTiny(t, fs, memory)
			}
			if _, ok := s.Importing(); !ok {
				refusedAsCorrupt(t, harm.What, compare(t, s, head.at(s.Head().Height)))
				refusedAsCorrupt(t, harm.What, compare(t, s, head.at(s.Oldest())))
				refusedAsCorrupt(t, harm.What, s.Unwind((s.Oldest()+s.Head().Height)/2))
				refusedAsCorrupt(t, harm.What, resume(t, s, head))
			}
			if running { // a file may have been replaced behind it
				must(t, s.Close())
				s = openTiny(t, fs, memory)
			}
			if s.Scrub(t.Context()); s.Damage() != nil {
				refusedAsCorrupt(t, harm.What, s.Damage())
				if _, err = repair(t, s, head, s.Oldest(), seed%2 == 0); errors.Is(err, ErrCorrupt) {
					_, err = repair(t, s, head, s.Head().Height, seed%2 == 0)
				}
				must(t, err)
			}
			must(t, errors.Join(resume(t, s, head), s.Close()))
			s = openTiny(t, fs, memory)
			must(t, errors.Join(s.Scrub(t.Context()), s.Damage(), compare(t, s, head)))
		}
	})
}

func filesOf(t testing.TB, fs vfs.FS, suffix string) (paths []string) {
	names, err := fs.List("state")
	must(t, err)
	slices.Sort(names)
	for _, name := range names {
		if suffix == "" || filepath.Ext(name) == suffix {
			paths = append(paths, fs.PathJoin("state", name))
		}
	}
	return paths
}

func flipBit(t *testing.T, fs vfs.FS, random *rand.Rand, suffix string) {
	paths := filesOf(t, fs, suffix)
	f, err := fs.OpenReadWrite(paths[random.IntN(len(paths))], vfs.WriteCategoryUnspecified)
	must(t, err)
	defer f.Close()
	data, err := io.ReadAll(f)
	if must(t, err); len(data) > 0 {
		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
		_, err = f.WriteAt(data, 0)
		must(t, errors.Join(err, f.Sync()))
	}
}
