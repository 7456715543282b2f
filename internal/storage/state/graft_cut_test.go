package state

import (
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

type withoutLinks struct{ vfs.FS }

func (withoutLinks) Link(string, string) error { return syscall.EPERM }

// repairBySharing goes on from wherever a repair had come to, as the stages would. The
// server's chunks, which are of later blocks, come between those of the remains.
func repairBySharing(t *testing.T, fs vfs.FS, server *Store, at, tip *modelBlock, random *rand.Rand) (salvaged int) {
	damage, err := MendCheckpoint(fs, "state")
	must(t, err)
	if damage != nil {
		t.Errorf("a power cut is reported as damage: %v", damage)
	}
	if c, _ := headerOf(fs, "state"); c.importing == nil && c.base.Height == 0 {
		must(t, SetAside(fs, "state", "aside"))
		must(t, Reset(fs, "state"))
	}
	s := openTiny(t, fs)
	if s.Head() == tip.Ref {
		return 0
	}
	if remains, err := s.OpenRemains("aside"); err == nil {
		header := new(chain.Header)
		header.Height, header.StateRoot = at.Ref.Height, at.Root
		p, importing := s.Importing()
		if !importing {
			p.Missing = []proof.Prefix{{}}
		}
		for untried := p.Missing; len(untried) > 0; {
			prefix := untried[0]
			untried = untried[1:]
			if c := remains.soundChunk(header, prefix); c != nil && prefix.Len > 1 && (salvaged == 0 || random.IntN(3) > 0) {
				must(t, s.Graft(remains, c))
				salvaged++
			} else if prefix.Len < 4 {
				untried = append([]proof.Prefix{prefix.Child(0), prefix.Child(1)}, untried...)
			} else if salvaged > 0 {
				must(t, s.Import(export(t, server, at.Ref.Height+random.Uint64N(4), prefix, 1<<20)))
			}
		}
		must(t, errors.Join(remains.Close(), s.Flush()))
	}
	must(t, fs.RemoveAll("aside"))
	importParts(t, s, server, random, tip.Ref.Height, 1<<20)
	must(t, s.FinishImport(t.Context(), Each(tip.after(at.Ref.Height)...), tip.Ref, tip.Root, tip.Ref))
	return salvaged
}

func TestAPowerCutAtAnyWriteOfARepairThatSharesOrRenamesFilesEndsInASoundState(t *testing.T) {
	testmark.Slow(t)
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 6))
		wrap := func(fs vfs.FS) vfs.FS { return []vfs.FS{fs, withoutLinks{fs}}[seed%2] }
		at, fs := modelGenesis.grow(random, 5, 40, 0.1), vfs.NewCrashableMem()
		tip := at.grow(random, 4, 10, 0.3)
		old, server := openTiny(t, fs), openTiny(t, vfs.NewMem())
		for _, b := range at.grow(random, 2, 10, 0.3).after(0) {
			must(t, old.Apply(t.Context(), Each(b)))
		}
		must(t, errors.Join(old.Close(), server.Apply(t.Context(), Each(tip.after(0)...))))
		names, _ := fs.List("state")
		for _, name := range slices.Sorted(slices.Values(names)) {
			if data := readFile(t, fs, "state/"+name); strings.HasSuffix(name, treeSuffix) && random.IntN(2) == 0 {
				data[random.IntN(2)*random.IntN(len(data))] ^= 1
				writeFile(t, fs, "state/"+name, data)
			}
		}
		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})

		var cuts []*vfs.MemFS
		cutting := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				cuts = append(cuts, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
			}
			return nil
		}))
		if repairBySharing(t, wrap(cutting), server, at, tip, random) == 0 {
			t.Error("nothing was salvaged with seed", seed)
		}
		for _, cut := range cuts {
			repairBySharing(t, wrap(cut), server, at, tip, random)
			s := openTiny(t, cut.CrashClone(vfs.CrashCloneCfg{}))
			checkHeight(t, s, tip, random, 10)
			checkTotals(t, s)
			must(t, s.Scrub(t.Context()))
		}
	}
}
