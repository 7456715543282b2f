package state

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

func spillTo(ctx context.Context, s *Store, tip *modelBlock, progress func(float64)) error {
	s.Finalize(tip.Ref.Height)
	return s.ApplySpilled(ctx, Each(tip.after(s.Head().Height)...), tip.Ref.Height, progress)
}

func ignore(float64) {}

// spillStory has a window in memory, two spilled ones, and a block at the tip. It
// tells returned of the head after each.
func spillStory(t *testing.T, s *Store, tip *modelBlock, returned func(chain.Ref)) error {
	s.Finalize(4)
	for _, step := range []func() error{
		func() error { return s.Apply(t.Context(), Each(tip.at(4).after(0)...)) },
		func() error { return spillTo(t.Context(), s, tip.at(10), ignore) },
		func() error { return spillTo(t.Context(), s, tip.parent, ignore) },
		func() error { return s.Apply(t.Context(), Each(tip.Block)) },
	} {
		if err := step(); err != nil {
			return err
		}
		returned(s.Head())
	}
	return nil
}

// checkResumes holds a crashed disk to a whole state, from which replay goes on.
func checkResumes(t *testing.T, fs vfs.FS, tip *modelBlock, durable, returned chain.Ref, random *rand.Rand) (resuming bool) {
	t.Helper()
	s := openTiny(t, fs)
	head, resuming := s.Head().Height, s.Resuming()
	if head < durable.Height || (resuming && head < returned.Height) {
		t.Fatalf("came back at %d (resuming: %v), but %s was durable and %s returned", head, resuming, durable, returned)
	}
	if _, err := fs.Stat("state/" + spillName); err == nil {
		t.Fatal("the spill outlives a restart")
	}
	checkHeight(t, s, tip.at(head), random, 100)
	s.Finalize(tip.Ref.Height)
	must(t, s.Apply(t.Context(), Each(tip.after(head)...)))
	return resuming
}

func TestAPowerCutAtAnyWriteOfASpilledWindowLosesOnlyThatWindow(t *testing.T) {
	testmark.Slow(t)
	random := rand.New(rand.NewPCG(4, 4))
	tip, disk, cuts, resumed := modelGenesis.grow(random, 17, 60, 0.2), vfs.NewCrashableMem(), 0, 0
	var s *Store
	var returned chain.Ref
	cut := func() {
		fs := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: cuts % 3 * 50, RNG: random})
		cuts++
		if checkResumes(t, fs, tip, s.Durable(), returned, random) {
			resumed++
		}
	}
	s = openTiny(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if s != nil && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileSyncTo {
			cut()
		}
		return nil
	})))
	must(t, spillStory(t, s, tip, func(head chain.Ref) { returned = head; cut(); cut(); cut() }))
	if resumed < 50 || s.Resuming() {
		t.Fatalf("%d of %d cuts resumed, and the tip says %v", resumed, cuts, s.Resuming())
	}
}

func TestAFullDiskInASpilledWindowIsReportedAndLosesNothingDurable(t *testing.T) {
	testmark.Slow(t)
	random := rand.New(rand.NewPCG(5, 5))
	tip := modelGenesis.grow(random, 17, 60, 0.2)
	for failAt := 1; ; failAt += 1 + failAt/40 {
		disk, countdown, returned := vfs.NewCrashableMem(), -1, chain.Ref{}
		s := openTiny(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
				countdown--
				if countdown == 0 {
					return syscall.ENOSPC
				}
			}
			return nil
		})))
		countdown = failAt
		err := spillStory(t, s, tip, func(head chain.Ref) { returned = head })
		if err == nil {
			err = s.Flush()
		}
		if countdown > 0 {
			must(t, err)
			return
		}
		if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrCorrupt) {
			t.Fatalf("write %d failed, and the store said: %v", failAt, err)
		}
		checkResumes(t, disk.CrashClone(vfs.CrashCloneCfg{}), tip, s.Durable(), returned, random)
	}
}

// spillReads shows every read of the spill to a function.
type spillReads struct {
	vfs.FS
	see func([]byte)
}

type seenFile struct {
	vfs.File
	see func([]byte)
}

func (fs spillReads) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if strings.HasSuffix(name, spillName) {
		file = seenFile{file, fs.see}
	}
	return file, err
}

func (f seenFile) ReadAt(b []byte, offset int64) (int, error) {
	defer f.see(b)
	return f.File.ReadAt(b, offset)
}

func TestADamagedSpillBlamesNeitherABlockNorTheState(t *testing.T) {
	random := rand.New(rand.NewPCG(6, 6))
	tip := modelGenesis.grow(random, 12, 60, 0.2)
	for damageAt := range 10 {
		countdown := 1 + damageAt
		s := openTiny(t, spillReads{vfs.NewMem(), func(b []byte) {
			countdown--
			if countdown == 0 {
				b[len(b)-1] ^= 1
			}
		}})
		if err := spillTo(t.Context(), s, tip, ignore); err != ErrSpillDamaged || s.Head().Height > 0 {
			t.Fatalf("at %s: %v", s.Head(), err)
		}
		must(t, spillTo(t.Context(), s, tip, ignore))
	}
}

func TestASpillThatIsDeletedWhileItIsOpenCostsNothing(t *testing.T) {
	fs, tip := vfs.NewMem(), modelGenesis.grow(rand.New(rand.NewPCG(6, 6)), 12, 60, 0.2)
	s := openTiny(t, spillReads{fs, func([]byte) { _ = fs.RemoveAll("state/" + spillName) }})
	must(t, spillTo(t.Context(), s, tip, ignore))
}

func TestOneKeyThatGetsAllTheWritingIsLoadedALittleAtATime(t *testing.T) {
	const memoryBytes = 8 << 10
	tip, random := modelGenesis, rand.New(rand.NewPCG(7, 7))
	for i := range 200 {
		value := bytes.Repeat([]byte{byte(i)}, 500)
		tip = &modelBlock{parent: tip, state: map[string][]byte{"key0": value}}
		tip.Block = Block{chain.Ref{Height: uint64(i + 1)}, proof.Root(tip.state), chain.NewDiff([]chain.Write{{Key: modelKey(0), Value: value}})}
	}
	most := 0
	s := openTiny(t, spillReads{vfs.NewMem(), func(b []byte) { most = max(most, cap(b)) }})
	must(t, spillTo(t.Context(), s, tip, ignore))
	checkHeight(t, s, tip, random, modelKeys)
	if most > memoryBytes/2 {
		t.Fatalf("%d bytes were loaded at once", most)
	}
}

func TestASpilledWindowReportsItsProgressAndStopsWhenAsked(t *testing.T) {
	random := rand.New(rand.NewPCG(8, 8))
	tip, s := modelGenesis.grow(random, 30, 60, 0.2), openTiny(t, vfs.NewMem())
	must(t, spillTo(t.Context(), s, tip.at(10), ignore))
	ctx, cancel := context.WithCancel(t.Context())
	err := spillTo(ctx, s, tip, func(share float64) {
		if share > 0.5 {
			cancel()
		}
	})
	cancel()
	if !errors.Is(err, context.Canceled) || s.Head().Height != 10 || s.Stats().SpillBytes != 0 {
		t.Fatalf("at %s with %+v: %v", s.Head(), s.Stats(), err)
	}
	var shares []float64
	must(t, spillTo(t.Context(), s, tip, func(share float64) { shares = append(shares, share) }))
	if !slices.IsSorted(shares) || len(shares) < 10 || shares[len(shares)-1] != 1 {
		t.Fatalf("progress went %v", shares)
	}
}

type smallDisk struct {
	vfs.FS
	freeBytes uint64
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.freeBytes}, nil
}

func TestWindowsGrowWithTheStateAndShrinkToFitTheDisk(t *testing.T) {
	const gb, blockBytes, goal = 1e9, 37e3, 9_000_000
	plan := func(height uint64, growthBytes int64, freeBytes uint64) Plan {
		s, err := Open(Options{FS: smallDisk{vfs.NewMem(), freeBytes}, Dir: "state", MemoryBytes: 1 << 30, Inline: true})
		must(t, err)
		s.versions.head.block.Height, s.versions.head.liveBytes = height, int64(height*blockBytes)
		s.checkpointer.savedBytes.Store(int64(settledDisk * float64(s.versions.head.liveBytes) / 2)) // with its spare, it stands for all the files
		s.writer.builder.growthBytes.Store(growthBytes)
		return s.Plan(goal)
	}
	young, middle, last := plan(30_000, blockBytes, 1000*gb), plan(goal/3, blockBytes, 1000*gb), plan(goal-1, blockBytes, 1000*gb)
	if young != (Plan{}) || middle.SpillBytes < 25*gb || last.SpillBytes > 20*gb || middle.CrampedBytes+middle.LackingBytes > 0 {
		t.Fatalf("young %+v, a third of the way %+v, at the end %+v", young, middle, last)
	}
	if stagnant := plan(goal/3, 0, 1000*gb); stagnant.SpillBytes > 7*gb {
		t.Fatalf("a state that has stopped growing gets %+v", stagnant)
	}
	if p := plan(goal-1, blockBytes, 40*gb); p.SpillBytes > 5*gb || p.CrampedBytes < 100*gb || p.LackingBytes > 0 {
		t.Fatalf("with little room for a window: %+v", p)
	}
	if p := plan(goal/3, blockBytes, 100*gb); p.LackingBytes < 150*gb || p.LackingBytes > 250*gb {
		t.Fatalf("with no room for the state: %+v", p)
	}
}

func TestALongWindowOverAnEmptiedTreeHasTheRootsOfLoneKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 9))
	tip, s := modelGenesis.child(random, modelKeys, 0), openTiny(t, vfs.NewMem())
	must(t, spillTo(t.Context(), s, tip, ignore))
	tip = tip.child(random, modelKeys, 1).grow(random, 200, 8, 0.99)
	must(t, spillTo(t.Context(), s, tip, ignore))
}
