package state

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// savedAt returns a closed state at a block, and the checkpoint that it had at a height on the way.
func savedAt(t *testing.T, tip *modelBlock, height uint64) (fs vfs.FS, older []byte) {
	fs = vfs.NewMem()
	s := openTiny(t, fs)
	for _, b := range tip.after(0) {
		s.Finalize(b.Ref.Height - 1)
		must(t, s.Apply(t.Context(), Each(b)))
		if b.Ref.Height == height {
			must(t, s.Flush())
			older = readFile(t, fs, "state/"+checkpointName)
		}
	}
	must(t, s.Close())
	return fs, older
}

func TestAStaleOrForeignCopyOfTheCheckpointNeverReplacesTheSoundOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 4))
	tip := modelGenesis.grow(random, 60, 100, 0.2)
	_, foreign := savedAt(t, tip, 60)
	for name, c := range map[string]struct {
		height   uint64
		reported bool
	}{"the one before": {59, false}, "one whose files are gone": {2, true}, "another node's": {0, true}} {
		for _, file := range []string{checkpointName, spareName} {
			t.Run(name+"/"+file, func(t *testing.T) {
				fs, wrong := savedAt(t, tip, c.height)
				if wrong == nil {
					wrong = foreign
				}
				writeFile(t, fs, "state/"+file, wrong)
				damage, err := MendCheckpoint(fs, "state")
				must(t, err)
				if c.reported && (damage == nil || !strings.Contains(damage.Error(), "state/"+file+" ")) {
					t.Errorf("the damage is %v", damage)
				}
				s := openTiny(t, fs)
				if s.Head() != tip.Ref {
					t.Fatalf("the head is %s, not %s", s.Head(), tip.Ref)
				}
				checkHeight(t, s, tip, random, 20)
			})
		}
	}
}

// The wrong copy lists fewer files that are missing, because it lists so few.
func TestACopyOfTheCheckpointThatFitsNoFileNeverReplacesThatOfADamagedState(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 5))
	tip := modelGenesis.grow(random, 8, 10, 0)
	small, _ := savedAt(t, modelGenesis.grow(random, 1, 1, 0), 0)
	empty := vfs.NewMem()
	must(t, Reset(empty, "state"))
	for name, other := range map[string]vfs.FS{"empty": empty, "small": small} {
		for _, file := range []string{checkpointName, spareName} {
			t.Run(name+"/"+file, func(t *testing.T) {
				fs := vfs.NewMem()
				for _, b := range tip.after(0) { // each start begins a file
					s, err := Open(Options{FS: fs, Dir: "state", Genesis: modelGenesis.Ref, Workers: 1, Inline: true})
					must(t, err)
					must(t, errors.Join(s.Apply(t.Context(), Each(b)), s.Close()))
				}
				c, _ := headerOf(fs, "state")
				for _, r := range c.undo[2:6] {
					must(t, fs.Remove("state/"+segmentName(r.start, undoSuffix)))
				}
				writeFile(t, fs, "state/"+file, readFile(t, other, "state/"+checkpointName))
				_, err := MendCheckpoint(fs, "state")
				must(t, err)
				if kept, _ := headerOf(fs, "state"); kept.block != tip.Ref {
					t.Errorf("it has kept the checkpoint of block %s", kept.block)
				}
			})
		}
	}
}

// Both nodes began with one backup. Their later files have the same names and sizes, but other salts.
func TestTheCheckpointOfANodeFromTheSameBackupNeverReplacesTheSoundOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 6))
	tip := modelGenesis.grow(random, 4, 10, 0)
	apply := func(fs vfs.FS, blocks []Block) {
		s, err := Open(Options{FS: fs, Dir: "state", Genesis: modelGenesis.Ref, Workers: 1, Inline: true})
		must(t, err)
		must(t, errors.Join(s.Apply(t.Context(), Each(blocks...)), s.Close()))
	}
	backup := vfs.NewCrashableMem()
	apply(backup, tip.after(0)[:2])
	for _, file := range []string{checkpointName, spareName} {
		ours, theirs := backup.CrashClone(vfs.CrashCloneCfg{}), backup.CrashClone(vfs.CrashCloneCfg{})
		apply(ours, tip.after(2))
		apply(theirs, tip.after(2))
		_, sound := headerOf(ours, "state")
		writeFile(t, ours, "state/"+file, readFile(t, theirs, "state/"+checkpointName))
		damage, err := MendCheckpoint(ours, "state")
		must(t, err)
		if _, kept := headerOf(ours, "state"); kept != sound || damage == nil {
			t.Errorf("%s: it has kept the sound one: %t; the damage is %v", file, kept == sound, damage)
		}
	}
}

// The other node has applied fewer or more blocks since the backup.
func TestTheCheckpointOfANodeFromTheSameBackupLosesAtAnyHeight(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 7))
	blocks := modelGenesis.grow(random, 6, 10, 0).after(0)
	apply := func(fs vfs.FS, blocks []Block) {
		s, err := Open(Options{FS: fs, Dir: "state", Genesis: modelGenesis.Ref, Workers: 1, Inline: true})
		must(t, err)
		must(t, errors.Join(s.Apply(t.Context(), Each(blocks...)), s.Close()))
	}
	backup := vfs.NewCrashableMem()
	apply(backup, blocks[:2])
	for height := 3; height <= len(blocks); height++ {
		for _, file := range []string{checkpointName, spareName} {
			ours, theirs := backup.CrashClone(vfs.CrashCloneCfg{}), backup.CrashClone(vfs.CrashCloneCfg{})
			apply(ours, blocks[2:4])
			apply(theirs, blocks[2:height])
			_, sound := headerOf(ours, "state")
			writeFile(t, ours, "state/"+file, readFile(t, theirs, "state/"+checkpointName))
			damage, err := MendCheckpoint(ours, "state")
			must(t, err)
			if _, kept := headerOf(ours, "state"); kept != sound || damage == nil {
				t.Errorf("%s of block %d: it has kept the sound one: %t; the damage is %v", file, height, kept == sound, damage)
			}
		}
	}
}

func headerOf(fs vfs.FS, dir string) (*checkpoint, salt) {
	c, pages, _ := readHeader(fs, dir)
	return c, pages
}
