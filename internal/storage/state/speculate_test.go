package state

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
)

func encoded(writes ...chain.Write) []byte { return chain.NewDiff(writes).Bytes() }

// streamOf returns runs with most of a diff's writes. Some keys have other values
// before their last, and some never get their last.
func streamOf(diff *chain.Diff, random *rand.Rand) (runs [][]byte) {
	var early, late []chain.Write
	for w := range diff.Writes() {
		for random.IntN(3) == 0 {
			early = append(early, chain.Write{Key: w.Key, Value: make([]byte, random.IntN(3)*40)})
		}
		if random.IntN(4) > 0 {
			late = append(late, w)
		}
	}
	random.Shuffle(len(early), func(i, j int) { early[i], early[j] = early[j], early[i] })
	for run := range slices.Chunk(append(early, late...), 1+diff.Len()/4) {
		runs = append(runs, encoded(run...))
	}
	return runs
}

// falsified is a run of writes with a byte changed or its end cut off.
func falsified(run []byte, random *rand.Rand) []byte {
	at := random.IntN(len(run))
	if random.IntN(3) == 0 {
		return run[:at]
	}
	run = slices.Clone(run)
	run[at]++
	return run
}

func TestASpeculatedWriteIsNotAppliedAgain(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 5))
	tip := modelGenesis.child(random, modelKeys, 0)
	stray := encoded(chain.Write{Key: []byte("stray"), Value: []byte("value")})
	for name, c := range map[string]struct {
		speculate func(*Store)
		done      bool
	}{
		"nothing":    {func(s *Store) { s.Speculate(1) }, false},
		"everything": {func(s *Store) { s.Speculate(1, tip.Diff.Bytes()) }, true},
		"superseded in one pass": {func(s *Store) {
			s.Speculate(1, append(streamOf(tip.Diff, random), tip.Diff.Bytes())...)
		}, true},
		"superseded in a later pass": {func(s *Store) {
			s.Speculate(1, streamOf(tip.Diff, random)...)
			s.Speculate(1, tip.Diff.Bytes())
		}, true},
		"after an abandoned attempt": {func(s *Store) {
			s.Speculate(1, stray)
			s.Speculate(2, tip.Diff.Bytes())
		}, true},
		"with a key that the block lacks": {func(s *Store) { s.Speculate(1, stray, tip.Diff.Bytes()) }, false},
	} {
		s := openTiny(t, vfs.NewMem())
		c.speculate(s)
		before := s.tree.end.Load()
		must(t, s.Apply(t.Context(), Each(tip.Block)))
		if wrote := s.tree.end.Load() - before; (wrote == 0) != c.done {
			t.Errorf("%s: the block wrote %d bytes", name, wrote)
		}
		checkHeight(t, s, tip, random, modelKeys)
		checkHeight(t, s, modelGenesis, random, modelKeys)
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
		root := produce(t, openDefault(t, Options{}), signed, chain.DiffOf(encoded(write)))
		s := openDefault(t, Options{})
		s.Speculate(1, signed.Bytes(), encoded(write))
		if err := s.Apply(t.Context(), Each(Block{chain.Ref{Height: 1}, root, signed})); err == nil {
			t.Errorf("%s: the block was accepted", name)
		}
	}
}

// On a streamed chain there is hardly a moment without a speculation.
func TestTheLogIsCleanedUnderASpeculationWithoutWastingIt(t *testing.T) {
	s := openDefault(t, Options{Inline: true})
	twin := openDefault(t, Options{Inline: true})
	old := puts(0, 1000, func(int) []byte { return []byte("old") })
	produce(t, s, old)
	write := chain.Write{Key: []byte("key"), Value: make([]byte, chain.MaxValueBytes)}
	for s.Stats().WrittenBytes < 4*(s.limits.spareBytes+cleanStepBytes) {
		write.Value[0]++
		s.Speculate(1, encoded(write)) // garbage, as the head never gets these values
	}
	write.Value[1]++
	diff := chain.NewDiff([]chain.Write{write})
	s.Speculate(1, diff.Bytes())
	must(t, s.upkeep.clean())
	if s.writer.speculator.current.next.treeFloor() == s.versions.head.treeFloor() {
		t.Fatal("the oldest record is still needed")
	}
	before := s.tree.end.Load()
	must(t, s.Apply(t.Context(), Each(Block{chain.Ref{Height: 2}, produce(t, twin, old, diff), diff})))
	if wrote := s.tree.end.Load() - before; wrote > 0 {
		t.Fatalf("the block wrote %d bytes again", wrote)
	}
}
