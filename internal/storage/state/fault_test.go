package state

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// story is a life with every kind of change: replay, a backlog, a reorg, a block
// in parts, finality.
type story struct {
	first, rival *modelBlock
	known        map[chain.Ref]*modelBlock
}

const storyFork = 10

func newStory(random *rand.Rand) *story {
	s := &story{first: modelGenesis.grow(random, 14, 60, 0.2), known: map[chain.Ref]*modelBlock{}}
	s.rival = s.first.at(storyFork).grow(random, 8, 60, 0.2)
	for _, b := range []*modelBlock{s.first, s.rival} {
		for ; b != nil; b = b.parent {
			s.known[b.Ref] = b
		}
	}
	return s
}

// tell stops at the first error.
func (s *story) tell(t *testing.T, store *Store) error {
	store.Finalize(6)
	for _, step := range []func() error{
		func() error { return store.Apply(t.Context(), Each(s.first.after(0)...)) },
		store.Flush,
		func() error { return s.resume(t, store) },
		func() error { store.Finalize(16); return store.Flush() },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// resume does what a node does with whatever state it finds.
func (s *story) resume(t *testing.T, store *Store) error {
	if head := store.Head(); s.rival.at(head.Height).Ref != head {
		if err := store.Unwind(storyFork); err != nil {
			return err
		}
	}
	if err := store.Apply(t.Context(), Each(s.rival.parent.after(store.Head().Height)...)); err != nil {
		return err
	}
	for _, run := range streamOf(s.rival.Diff, rand.New(rand.NewPCG(1, 1))) {
		store.Speculate(1, run)
	}
	return store.Apply(t.Context(), Each(s.rival.after(store.Head().Height)...))
}

// checkRecovery holds a crashed disk to the durable head or a later one, whole.
func (s *story) checkRecovery(t *testing.T, fs vfs.FS, durable chain.Ref, random *rand.Rand) {
	t.Helper()
	store := openTiny(t, fs)
	head := s.known[store.Head()]
	if head == nil || head.Ref.Height < min(durable.Height, storyFork) || (head.Ref.Height < durable.Height && s.rival.at(durable.Height).Ref == durable) {
		t.Fatalf("came back at %s, but %s was durable", store.Head(), durable)
	}
	checkHeight(t, store, head, random, modelKeys)
	checkHeight(t, store, head.at(store.Oldest()), random, modelKeys)
	must(t, s.resume(t, store))
	checkHeight(t, store, s.rival, random, 50)
}

func TestPowerCutAtEveryWriteLeavesAWholeState(t *testing.T) {
	testmark.Slow(t)
	random := rand.New(rand.NewPCG(1, 1))
	story, disk, cuts := newStory(random), vfs.NewCrashableMem(), 0
	var store *Store
	store = openTiny(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if store != nil && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cut := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: cuts % 2 * 50, RNG: random})
			story.checkRecovery(t, cut, store.Durable(), random)
			cuts++
		}
		return nil
	})))
	must(t, story.tell(t, store))
	if cuts < 100 || store.Durable() != story.rival.Ref {
		t.Fatalf("%d cuts, durable at %s", cuts, store.Durable())
	}
}

func TestAFailedWriteOrSyncIsReportedAndLosesNothingDurable(t *testing.T) {
	testmark.Slow(t)
	random := rand.New(rand.NewPCG(2, 2))
	story := newStory(random)
	for failAt := 1; ; failAt += 1 + failAt/40 {
		disk, countdown := vfs.NewCrashableMem(), -1
		store := openTiny(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
				countdown--
				if countdown == 0 {
					return syscall.ENOSPC
				}
			}
			return nil
		})))
		countdown = failAt
		err := story.tell(t, store)
		if countdown > 0 {
			must(t, err)
			return
		}
		if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrCorrupt) {
			t.Fatalf("write %d failed, and the store said: %v", failAt, err)
		}
		checkHeight(t, store, story.known[store.Head()], random, 50)
		story.checkRecovery(t, disk.CrashClone(vfs.CrashCloneCfg{}), store.Durable(), random)
	}
}

// damage changes one random file: a flipped bit, a cut tail, or no file at all.
func damage(t *testing.T, fs vfs.FS, random *rand.Rand) {
	names, err := fs.List("state")
	must(t, err)
	slices.Sort(names)
	path := fs.PathJoin("state", names[random.IntN(len(names))])
	data := readFile(t, fs, path)
	must(t, fs.Remove(path))
	switch at := random.IntN(len(data)); random.IntN(8) {
	case 0:
		return
	case 1:
		data = data[:at]
	default:
		data[at] ^= 1 << random.IntN(8)
	}
	writeFile(t, fs, path, data)
}

func readFile(t *testing.T, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	must(t, err)
	data, err := io.ReadAll(file)
	must(t, errors.Join(err, file.Close()))
	return data
}

func writeFile(t *testing.T, fs vfs.FS, path string, data []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.Write(data)
	must(t, errors.Join(err, file.Close()))
}

// The twins differ only in their values' bytes, so every record of one has an
// intact counterpart at the same offset of the other.
func TestRecordsFromAnotherStateAreNotTakenForOurOwn(t *testing.T) {
	twin := func(filler byte) *vfs.MemFS {
		fs := vfs.NewCrashableMem()
		s := openTiny(t, fs)
		for range 3 {
			produce(t, s, puts(0, modelKeys, func(int) []byte { return []byte{filler + byte(s.Head().Height)} }))
		}
		must(t, s.Close())
		return fs
	}
	ours, theirs := twin(10), twin(20)
	names, err := ours.List("state")
	must(t, err)
	noticed := 0
	for _, name := range names {
		path, fs := "state/"+name, ours.CrashClone(vfs.CrashCloneCfg{})
		data := readFile(t, theirs, path)
		if name == checkpointName { // our header, and their pages
			own := readFile(t, ours, path)
			copy(data, own[:recordSize(own)])
		}
		writeFile(t, fs, path, data)
		s, err := open(Options{FS: fs, Dir: "state", Genesis: modelGenesis.Ref, Workers: 1, Inline: true}, tiny)
		for height := uint64(1); err == nil && height <= 3; height++ {
			err = expectEverywhere(s, height, 10+byte(height-1))
		}
		if errors.Is(err, ErrCorrupt) {
			noticed++
		} else if err != nil {
			t.Fatalf("with their %s: %v", name, err)
		}
	}
	if noticed < 3 {
		t.Fatalf("only %d of %d files were noticed", noticed, len(names))
	}
}

func expectEverywhere(s *Store, height uint64, want byte) error {
	v, err := s.View(height)
	if err != nil {
		return err
	}
	defer v.Close()
	for i := range modelKeys {
		value, err := v.Get(modelKey(i))
		if err != nil {
			return err
		}
		if !slices.Equal(value, []byte{want}) {
			return fmt.Errorf("%s at %d is %d, not %d", modelKey(i), height, value, want)
		}
	}
	return nil
}

func TestAnUnreadableSectorIsDamage(t *testing.T) {
	disk := vfs.NewMem()
	s := openTiny(t, disk)
	produce(t, s, puts(0, modelKeys, numbered))
	must(t, s.Close())
	for _, suffix := range []string{checkpointName, treeSuffix} {
		fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			isRead := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt
			if isRead && strings.HasSuffix(op.Path, suffix) {
				return syscall.EIO
			}
			return nil
		}))
		s, err := open(Options{FS: fs, Dir: "state", Genesis: modelGenesis.Ref, Workers: 1, Inline: true}, tiny)
		if err == nil {
			err = s.Scrub(t.Context())
		}
		if !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: %v", suffix, err)
		}
	}
}

func TestDamageIsReportedAsCorruptionAndNeverAsAnAnswerOrABadBlock(t *testing.T) {
	testmark.Slow(t)
	random := rand.New(rand.NewPCG(3, 3))
	story, disk, noticed := newStory(random), vfs.NewCrashableMem(), 0
	store := openTiny(t, disk)
	must(t, errors.Join(store.Apply(t.Context(), Each(story.first.after(0)...)), store.Close()))
	for range 200 {
		fs := disk.CrashClone(vfs.CrashCloneCfg{})
		damage(t, fs, random)
		store, err := open(Options{FS: fs, Dir: "state", Genesis: modelGenesis.Ref, Workers: 1, Inline: true}, tiny)
		for _, back := range []uint64{0, 1, 14} {
			var v *View
			if err == nil && store.Head().Height >= back {
				if v, err = store.View(store.Head().Height - back); err == nil {
					err = checkView(v, story.known[v.Block], random, modelKeys)
				}
			}
		}
		if err == nil {
			err = story.resume(t, store)
		}
		if errors.Is(err, ErrCorrupt) {
			noticed++
			must(t, Reset(fs, "state"))
			err = story.resume(t, openTiny(t, fs))
		}
		must(t, err)
	}
	if noticed < 50 {
		t.Fatalf("only %d of 200 damaged disks were noticed", noticed)
	}
}

func TestAStateOfAnotherLaunchIsRefusedAndLeftAsItIs(t *testing.T) {
	fs := vfs.NewMem()
	s := openTiny(t, fs)
	produce(t, s, puts(0, modelKeys, numbered))
	must(t, s.Close())
	if _, err := open(Options{FS: fs, Dir: "state", Genesis: chain.Ref{Hash: chain.Hash{2}}, Inline: true}, tiny); !errors.Is(err, ErrOtherChain) {
		t.Fatal(err)
	}
	if head := openTiny(t, fs).Head(); head.Height != 1 {
		t.Fatal(head)
	}
}
