package state

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
)

// flipBit damages the record at an offset of a log, in the file that is open.
func flipBit(t *testing.T, l *log, offset uint64) {
	t.Helper()
	s := l.segmentAt(offset)
	file, err := l.fs.OpenReadWrite(l.path(s.start), vfs.WriteCategoryUnspecified)
	must(t, err)
	b, at := make([]byte, 1), int64(offset-s.start+frameBytes)
	_, err = file.ReadAt(b, at)
	must(t, err)
	_, err = file.WriteAt([]byte{b[0] ^ 1}, at)
	must(t, errors.Join(err, file.Close()))
}

// eachRef visits every ref below one.
func eachRef(t tb, s *Store, r *ref, visit func(*ref)) {
	if !r.isPage {
		return
	}
	refs, err := r.open(s.tree, new(scratch))
	must(t, err)
	for i := range refs {
		visit(&refs[i])
		eachRef(t, s, &refs[i], visit)
	}
}

func TestAScrubInSmallStepsFindsDamageToAnyRecordInUse(t *testing.T) {
	s := openTiny(t, vfs.NewMem())
	must(t, s.Apply(t.Context(), Each(modelGenesis.grow(rand.New(rand.NewPCG(1, 1)), 4, 100, 0).after(0)...)))
	scrub := func() (err error) {
		c := s.newScrubber()
		for done := false; !done && err == nil; {
			done, err = c.step(500)
		}
		return err
	}
	records := 0
	eachRef(t, s, &s.versions.head.root, func(r *ref) {
		for l, offset := range map[*log]uint64{s.tree: r.at.offset(), s.undo: r.undo.offset()} {
			if offset == 0 {
				continue
			}
			flipBit(t, l, offset)
			if err := scrub(); !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), l.suffix) {
				t.Fatalf("damage at offset %x of the %s log: %v", offset, l.suffix, err)
			}
			flipBit(t, l, offset)
			records++
		}
	})
	must(t, scrub())
	if records < 100 {
		t.Fatalf("only %d records were damaged", records)
	}
}

func TestARunningStoreScrubsAtItsRateAndFindsDamageThatNobodyReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, err := Open(Options{FS: vfs.NewMem(), Dir: "state"})
		must(t, err)
		defer s.Close()
		produce(t, s, puts(0, 20_000, numbered))
		const steps = 40 // more than two passes
		time.Sleep(steps * scrubInterval)
		if got := s.Stats().ScrubbedBytes; got < steps*scrubStepBytes/2 || got > steps*scrubStepBytes*11/10 {
			t.Fatalf("scrubbed %d bytes in %d steps", got, steps)
		}
		must(t, s.Flush())
		head, _, _ := s.versions.current()
		bucket, err := firstBucket(s.tree, []ref{head.root}, new(scratch))
		must(t, err)
		flipBit(t, s.tree, bucket.at.offset())
		time.Sleep(steps * scrubInterval)
		empty := Block{Ref: chain.Ref{Height: 2}, Root: head.root.hash, Diff: chain.NewDiff(nil)}
		if err := s.Apply(t.Context(), Each(empty)); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("the next block got %v", err)
		}
	})
}

// A page in memory has no checksum, and the next checkpoint would give it a good one.
func TestAValidBlockIsNotBlamedForAHashThatChangedInMemory(t *testing.T) {
	tip := modelGenesis.child(rand.New(rand.NewPCG(1, 1)), modelKeys, 0)
	for range 3 {
		tip = tip.child(rand.New(rand.NewPCG(tip.Ref.Height, 2)), 2, 0)
	}
	for name, apply := range map[string]func(*Store, Blocks) error{
		"in memory": func(s *Store, blocks Blocks) error { return s.Apply(t.Context(), blocks) },
		"spilled": func(s *Store, blocks Blocks) error {
			s.Finalize(tip.Ref.Height)
			return s.ApplySpilled(t.Context(), blocks, tip.Ref.Height, func(float64) {})
		},
		"after a snapshot": func(s *Store, blocks Blocks) error {
			s.versions.head.importing = &Progress{Lowest: 1, Highest: 1}
			return s.FinishImport(t.Context(), blocks, tip.Ref, tip.Root, tip.Ref)
		},
	} {
		noticed := 0
		for slot := range pageSlots {
			s := openTiny(t, vfs.NewMem())
			must(t, s.Apply(t.Context(), Each(tip.at(1).Block)))
			s.versions.head.root.held()[slot].hash[0]++
			err := apply(s, Each(tip.after(1)...))
			if errors.Is(err, ErrCorrupt) {
				noticed++
			} else if err != nil {
				t.Fatalf("%s, slot %d: %v", name, slot, err)
			}
		}
		if noticed == 0 {
			t.Fatalf("%s: no changed hash was ever used", name)
		}
	}
}
