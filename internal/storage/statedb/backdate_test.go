package statedb

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// withLaterChunks is a salvage at block 30 that had lost a file of buckets, and has been given them as they are at a later block.
func withLaterChunks(t *testing.T) (s *Store, head, later *modelBlock) {
	fs, head := closedState(t)
	extents := filesOf(t, fs, ".extents")
	removeAll(t, fs, extents[len(extents)-5])
	s, later = openTiny(t, fs, 1<<20), head.grow(seeded(3), 10, 100, 0.3)
	salvage, err := s.Salvage(t.Context(), 30, Each())
	must(t, err)
	must(t, salvage.Commit())
	for i, part := range salvage.Missing {
		must(t, s.Import(later.at(later.Ref.Height-uint64(i%4)).chunk(part)))
	}
	must(t, s.Close())
	return openTiny(t, fs, 1<<20), head, later
}

// downTo yields a block and its ancestors above a height.
func (b *modelBlock) downTo(height uint64) Blocks {
	return func(yield func(Block, error) bool) {
		for b := b; b.Ref.Height > height && yield(b.Block, nil); b = b.parent {
		}
	}
}

func TestLaterChunksAreTakenBackWithTheSavedDiffs(t *testing.T) {
	s, head, later := withLaterChunks(t)
	finished, err := s.FinishImportBelow(t.Context(), head.after(30), later.downTo(0), head.Block, chain.Ref{})
	if must(t, err); !finished {
		t.Fatal("it has not finished")
	}
	must(t, errors.Join(s.Scrub(t.Context()), compare(t, s, head), resume(t, s, later)))
}

func TestLaterChunksThatCannotBeTakenBackStillFinishAtTheirOwnBlock(t *testing.T) {
	s, head, later := withLaterChunks(t)
	finished, err := s.FinishImportBelow(t.Context(), head.after(30), later.downTo(30), head.Block, chain.Ref{})
	if must(t, err); finished {
		t.Fatal("it has finished without the values that were overwritten")
	}
	must(t, s.FinishImport(t.Context(), later.after(30), later.Ref, later.Root, later.Ref))
	must(t, compare(t, s, later))
}

func TestARefillThatIsUndoneLacksJustWhatWasLost(t *testing.T) {
	for _, reached := range []uint64{0, 5, 20} {
		fs, head := closedState(t)
		extents := filesOf(t, fs, ".extents")
		removeAll(t, fs, extents[len(extents)-8:][:4]...)
		s := openTiny(t, fs, 1<<20)
		salvage, err := s.Salvage(t.Context(), 30, Each())
		must(t, err)
		must(t, errors.Join(salvage.Commit(), s.Refill(), s.RollImport(t.Context(), head.at(reached).after(0), reached), s.UndoRefill(t.Context())))
		if p, _ := s.Importing(); !reflect.DeepEqual(p, salvage.Progress) {
			t.Fatalf("it had %+v, and now has %+v", salvage.Progress, p)
		}
		for _, part := range salvage.Missing {
			must(t, s.Import(head.chunk(part)))
		}
		must(t, s.FinishImport(t.Context(), head.after(30), head.Ref, head.Root, chain.Ref{}))
		must(t, compare(t, s, head))
	}
}

func TestSoundValuesThatALaterChunkReplacesAreTakenBackWithoutTheirDiffs(t *testing.T) {
	fs, head := closedState(t)
	s, later := openTiny(t, fs, 1<<20), head.grow(seeded(3), 10, 100, 0.3)
	salvage, err := s.Salvage(t.Context(), 30, Each())
	must(t, err)
	must(t, salvage.Commit())
	part := proof.Prefix{Len: 2}
	must(t, errors.Join(s.Import(later.parent.chunk(part.Child(0))), s.Import(later.chunk(part)), s.Close()))
	s = openTiny(t, fs, 1<<20)
	finished, err := s.FinishImportBelow(t.Context(), head.after(30), later.downTo(30), head.Block, chain.Ref{})
	if must(t, err); !finished {
		t.Fatal("it has not finished")
	}
	must(t, errors.Join(s.Scrub(t.Context()), compare(t, s, head), resume(t, s, later)))
}

// takenBackWithoutDiffs gives a sound state some parts as the next block has them, which has replaced, deleted and added keys all over it.
func takenBackWithoutDiffs(t *testing.T, keys int, parts []proof.Prefix) {
	_, s, head := wideState(t, keys, defaultLimits)
	var writes []chain.Write
	for i := 0; i < keys+100; i += 20 {
		writes = append(writes, chain.Write{Key: fmt.Append(nil, i), Value: []byte("later")}, chain.Write{Key: fmt.Append(nil, i+1)})
	}
	later := head.child(seeded(3), writes)
	must(t, resume(t, s, later))
	v, err := s.View(later.Ref.Height)
	must(t, err)
	chunks := make([]*proof.Chunk, len(parts))
	for i, part := range parts {
		chunks[i], err = v.Export(part, proof.MaxChunkBytes)
		must(t, err)
	}
	v.Close()
	salvage, err := s.Salvage(t.Context(), head.Ref.Height, Each())
	must(t, err)
	must(t, salvage.Commit())
	for some := range slices.Chunk(chunks, 1000) {
		must(t, s.Import(some...))
	}
	finished, err := s.FinishImportBelow(t.Context(), Each(), later.downTo(head.Ref.Height), head.Block, chain.Ref{})
	if must(t, err); !finished {
		t.Fatal("it has not finished")
	}
	must(t, errors.Join(s.Scrub(t.Context()), resume(t, s, later), s.Close()))
}

func TestMoreLaterChunksThanAreListedAreTakenBack(t *testing.T) {
	testmark.Slow(t)
	parts := make([]proof.Prefix, maxSupplied*3/2)
	for i := range parts {
		parts[i] = proof.Prefix{Bits: uint64(i) << (64 - 13), Len: 13}
	}
	takenBackWithoutDiffs(t, 1000, parts)
}

func TestSoundValuesThatLaterChunksAgreeWithDoNotCrowdOutThoseThatTheyReplace(t *testing.T) {
	takenBackWithoutDiffs(t, 12000, []proof.Prefix{proof.Prefix{}.Child(0), proof.Prefix{}.Child(1)})
}
