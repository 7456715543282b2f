package statedb

import (
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
)

func numberedPairs(first, n int) *chain.Diff {
	var writes []chain.Write
	for i := first; i < first+n; i++ {
		writes = append(writes, chain.Write{Key: fmt.Appendf(nil, "key%d", i), Value: fmt.Appendf(nil, "value%d", i)})
	}
	return chain.NewDiff(writes)
}

func TestRootsMatchThePublishedVectors(t *testing.T) {
	s := openReal(t, Options{}, defaultLimits)
	if root := produce(t, s, numberedPairs(0, 2)); root.String() != "0x9f784e75a33c53120319786d25dcabb37338d1fc0ac7bb494704cb5618b69a32" {
		t.Errorf("2 pairs give %s", root)
	}
	if root := produce(t, s, numberedPairs(2, 998)); root.String() != "0x7977fcfa44d7891d503c4f164829836787905340e6b4ee01473f6a10afff0ecc" {
		t.Errorf("1,000 pairs give %s", root)
	}
}

func TestApplyKeepsTheBlocksBeforeAReadError(t *testing.T) {
	head, s := genesis.grow(seeded(1), 2, 10, 0), openTiny(t, vfs.NewMem(), 16<<20)
	s.Finalize(10)
	if err := s.Apply(t.Context(), thenFailing(head.after(0), io.ErrUnexpectedEOF)); !errors.Is(err, io.ErrUnexpectedEOF) || s.Head() != head.Ref {
		t.Fatalf("it stopped at %s with %v", s.Head(), err)
	}
	if s.Apply(t.Context(), Each(head.Block)) == nil {
		t.Fatal("it applied a block twice")
	}
}

func TestAWindowOverAnEmptiedTreeHasTheRootsOfLoneKeys(t *testing.T) {
	random := seeded(9)
	full := genesis.grow(random, 2, modelKeys, 0)
	var deletes []chain.Write
	for _, key := range allKeys() {
		deletes = append(deletes, chain.Write{Key: key})
	}
	head := full.child(random, deletes).grow(random, 200, 8, 0.99)
	for _, memory := range tinyMemories {
		s, _ := openSpilling(t, head, memory, func(vfs.FS) {})
		must(t, errors.Join(resume(t, s, full), resume(t, s, head), compare(t, s, head)))
	}
}

func TestASpillThatIsDeletedWhileItIsOpenCostsNothing(t *testing.T) {
	head, deleted := genesis.grow(seeded(1), 3, modelKeys, 0).grow(seeded(2), 24, 60, 0.2), false
	s, _ := openSpilling(t, head, 1, func(fs vfs.FS) { deleted = fs.Remove("state/"+spillName) == nil || deleted })
	if must(t, errors.Join(resume(t, s, head), compare(t, s, head))); !deleted {
		t.Error("nothing was spilled")
	}
}

func TestASpeculatedWriteIsNotAppliedAgain(t *testing.T) {
	random := seeded(5)
	head := genesis.grow(random, 1, 60, 0)
	stray, all := chain.Write{Key: []byte("stray"), Value: []byte("value")}.Append(nil), head.Diff.Bytes()
	for name, c := range map[string]struct {
		speculate func(*Store)
		done      bool
	}{
		"nothing":                         {func(s *Store) { s.Speculate(1) }, false},
		"everything":                      {func(s *Store) { s.Speculate(1, all) }, true},
		"superseded in one pass":          {func(s *Store) { s.Speculate(1, append(streamOf(head.Diff, random), all)...) }, true},
		"superseded in a later pass":      {func(s *Store) { s.Speculate(1, streamOf(head.Diff, random)...); s.Speculate(1, all) }, true},
		"after an abandoned attempt":      {func(s *Store) { s.Speculate(1, stray); s.Speculate(2, all) }, true},
		"with a key that the block lacks": {func(s *Store) { s.Speculate(1, stray, all) }, false},
	} {
		s := openReal(t, Options{Inline: true}, defaultLimits)
		c.speculate(s)
		err := s.upkeep.sweep(t.Context()) // the sweep does not waste it
		before := s.disk.ends()[valueLog]
		must(t, errors.Join(err, resume(t, s, head), compare(t, s, head), compare(t, s, genesis)))
		if wrote := s.disk.ends()[valueLog] - before; (wrote == 0) != c.done {
			t.Errorf("%s: the block wrote %d bytes of values", name, wrote)
		}
	}
}

// A root vouches for the state, but a block is valid only if its diff leads there.
func TestSpeculationCannotSupplyARootThatTheDiffDoesNotLeadTo(t *testing.T) {
	key := []byte("key")
	signed := chain.NewDiff([]chain.Write{{Key: key, Value: key}})
	for name, write := range map[string]chain.Write{
		"another value": {Key: key, Value: []byte("other")},
		"a deletion":    {Key: key},
		"another key":   {Key: []byte("other"), Value: key},
	} {
		// The header has the root that trusting the stream would give.
		root := produce(t, openTiny(t, vfs.NewMem(), 1), signed, chain.DiffOf(write.Append(nil)))
		s := openTiny(t, vfs.NewMem(), 1)
		s.Speculate(1, signed.Bytes(), write.Append(nil))
		if err := s.Apply(t.Context(), Each(Block{Ref: chain.Ref{Height: 1}, Root: root, Diff: signed})); !errors.Is(err, chain.ErrInvalid) {
			t.Errorf("%s: the block gave %v", name, err)
		}
	}
}

func TestTheHeadIsTheSealedBlockAfterAWindowIsProduced(t *testing.T) {
	s, b := openTiny(t, vfs.NewMem(), 1<<20), genesis.grow(seeded(1), 1, 20, 0)
	s.Finalize(1)
	must(t, s.Produce(t.Context(), []*chain.Diff{b.Diff}, func(int, chain.Hash) (chain.Ref, error) { return b.Ref, nil }))
	must(t, compare(t, s, b))
}
