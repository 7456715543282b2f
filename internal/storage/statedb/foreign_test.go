package statedb

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// applyAndClose keeps one block above finality, so that old files go.
func applyAndClose(t *testing.T, fs vfs.FS, head *modelBlock) vfs.FS {
	s := openTiny(t, fs, 1<<20)
	must(t, resume(t, s, head))
	s.Finalize(head.Ref.Height - 1)
	must(t, s.Close())
	return fs
}

// withEachManifestOf opens copies of a state, in each of which one manifest is another directory's.
func withEachManifestOf(t *testing.T, ours *vfs.MemFS, theirs vfs.FS, check func(*Store)) {
	for _, name := range manifestNames {
		fs := ours.CrashClone(vfs.CrashCloneCfg{})
		must(t, vfs.CopyAcrossFS(theirs, "state/"+name, fs, "state/"+name))
		check(openTiny(t, fs, 1<<20))
	}
}

func TestAStaleOrForeignManifestNeverReplacesTheSoundOne(t *testing.T) {
	head, rival := genesis.grow(seeded(1), 40, 100, 0.2), genesis.grow(seeded(2), 40, 100, 0.2)
	ours, others := vfs.NewCrashableMem(), map[string]vfs.FS{"another node's": applyAndClose(t, vfs.NewMem(), rival), "empty": vfs.NewMem()}
	must(t, Reset(others["empty"], "state"))
	for _, height := range []uint64{2, 38} {
		applyAndClose(t, ours, head.at(height))
		others[fmt.Sprint("stale at ", height)] = ours.CrashClone(vfs.CrashCloneCfg{})
	}
	for _, b := range []*modelBlock{head.at(39), head, head.grow(seeded(3), 2, 100, 0.2)} {
		others[fmt.Sprint("from the same backup, at ", b.Ref.Height)] = applyAndClose(t, ours.CrashClone(vfs.CrashCloneCfg{}), b)
	}
	applyAndClose(t, ours, head)
	for name, theirs := range others {
		t.Run(name, func(t *testing.T) {
			withEachManifestOf(t, ours, theirs, func(s *Store) {
				if s.Head() != head.Ref {
					t.Fatalf("the head is %s, not %s", s.Head(), head.Ref)
				}
				must(t, errors.Join(s.Damage(), compare(t, s, head), s.Scrub(t.Context())))
			})
		})
	}
}

// The wrong copy lists fewer files that are missing, because it lists so few.
func TestAManifestThatFitsNoFileNeverReplacesThatOfADamagedState(t *testing.T) {
	ours, head := closedState(t)
	removeAll(t, ours, filesOf(t, ours, ".history")...)
	dir, err := ours.OpenDir("state")
	must(t, errors.Join(err, dir.Sync(), dir.Close()))
	empty := vfs.NewMem()
	must(t, Reset(empty, "state"))
	for name, theirs := range map[string]vfs.FS{"empty": empty, "small": applyAndClose(t, vfs.NewMem(), genesis.grow(seeded(3), 1, 1, 0))} {
		withEachManifestOf(t, ours, theirs, func(s *Store) {
			if s.Head() != head.Ref {
				t.Errorf("it has kept the %s state's, at %s", name, s.Head())
			}
		})
	}
}
