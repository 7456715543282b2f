package state

import (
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
				damage, err := MendCheckpoint(fs, "state", func() error { return nil })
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
