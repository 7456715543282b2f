package state

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// mendFrom mends the remains at a block, with the diffs above a height.
func mendFrom(remains *Remains, at *modelBlock, above uint64) {
	m := remains.NewMender(at.Ref.Height)
	for part := range uint64(16) {
		m.Survey(proof.Prefix{Bits: part << 60, Len: 4})
	}
	for m.Scan() > 0 {
	}
	for b := at; b.Ref.Height > above; b = b.parent {
		m.Overlay(b.Diff)
	}
	m.Prove()
}

// The keys are written and deleted again and again, and the blocks above the one that is read write to them too.
func TestWhatWasWrittenAfterAHeightIsMendedFromOlderRecordsAndTheDiffsSince(t *testing.T) {
	testmark.Slow(t)
	whole, lostBefore := 0, 0
	const seeds, deletes = 40, 0.3
	for seed := range uint64(seeds) {
		random := rand.New(rand.NewPCG(seed, 2))
		older := modelGenesis.grow(random, 12, 100, deletes)
		at := older.grow(random, 3, 20, deletes)
		tip, fs := at.grow(random, 3, 20, deletes), vfs.NewMem()
		l := tiny
		l.bucketEntries, l.bucketBytes = 3<<random.IntN(4), 300<<random.IntN(6)
		l.spareBytes = 1 << 30   // what cleaning moves to the lost files is in no diff
		l.segmentBytes = 1 << 20 // and a file that has been trimmed has no older records to give
		var before []string
		for _, last := range []*modelBlock{older, tip} {
			before, _ = fs.List("state")
			s, err := open(Options{FS: fs, Dir: "state", Genesis: modelGenesis.Ref, Workers: 1, Inline: true, MemoryBytes: 4 << 10 << random.IntN(12)}, l)
			must(t, err)
			for _, b := range last.after(s.Head().Height) {
				must(t, s.Apply(t.Context(), Each(b)))
			}
			must(t, s.Close())
		}
		names, _ := fs.List("state")
		for _, name := range names {
			if strings.HasSuffix(name, treeSuffix) && !slices.Contains(before, name) && random.IntN(4) > 0 {
				data := readFile(t, fs, "state/"+name)
				for range 20 {
					data[random.IntN(len(data))] = byte(random.Uint32())
				}
				writeFile(t, fs, "state/"+name, data[:random.IntN(len(data))])
			}
		}
		remains, err := OpenRemains(fs, "state")
		must(t, err)
		lostBefore += exportAll(t, remains, at)
		mendFrom(remains, at, at.Ref.Height) // so that most guesses are wrong
		exportAll(t, remains, at)
		mendFrom(remains, at, older.Ref.Height)
		if exportAll(t, remains, at) == 0 {
			whole++
		}
		must(t, remains.Close())
	}
	t.Log(whole, "are whole, and", lostBefore, "parts were lost")
	if whole < seeds || lostBefore < seeds {
		t.Fail()
	}
}

// The state claims to be far larger than it is, and all its buckets are lost.
func TestAMenderTakesOnAsMuchAsTheBudgetAllows(t *testing.T) {
	fs := vfs.NewMem()
	old, err := Open(Options{FS: fs, Dir: "aside", Workers: 1, Inline: true})
	must(t, err)
	produce(t, old, puts(0, 50000, numbered))
	must(t, old.Close())
	names, _ := fs.List("aside")
	for _, name := range names {
		if strings.HasSuffix(name, treeSuffix) {
			must(t, fs.Remove("aside/"+name))
		}
	}
	for budget, want := range map[int]int64{20 << 20: 8 << 20, 640 << 20: 80 << 20, 1600 << 20: 200 << 20} {
		s, err := Open(Options{FS: fs, Dir: "state", MemoryBytes: budget, Workers: 1, Inline: true})
		must(t, err)
		remains, err := s.OpenRemains("aside")
		must(t, err)
		remains.versions.head.liveBytes = 512 << 20
		m := remains.NewMender(1)
		for part := uint64(0); part < 1024 && !m.Full(); part++ {
			m.Survey(proof.Prefix{Bits: part << 54, Len: 10})
		}
		if _, got := m.Holes(); got < want || got > want+2<<20 {
			t.Errorf("with a budget of %d it takes on %d bytes, not %d", budget, got, want)
		}
	}
}
