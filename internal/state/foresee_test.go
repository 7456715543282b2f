package state

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
)

// excerptsOf cuts a diff into runs of writes, and returns most of them, in no order.
func excerptsOf(diff *chain.Diff, random *rand.Rand) (excerpts []chain.Excerpt) {
	from, to := 0, 0
	for w := range diff.Writes() {
		if to += w.EncodedBytes(); random.IntN(1+diff.Len()/8) > 0 {
			continue
		}
		if random.IntN(4) > 0 {
			excerpts = append(excerpts, chain.Excerpt{At: from, Bytes: diff.Bytes()[from:to]})
		}
		from = to
	}
	random.Shuffle(len(excerpts), func(i, j int) { excerpts[i], excerpts[j] = excerpts[j], excerpts[i] })
	return excerpts
}

func falsify(e *chain.Excerpt, other chain.Excerpt, random *rand.Rand) {
	switch e.Bytes = bytes.Clone(e.Bytes); random.IntN(6) {
	case 0:
		e.At += random.IntN(2000) - 1000
	case 1:
		e.Bytes = e.Bytes[:random.IntN(len(e.Bytes))]
	case 2:
		e.Bytes[len(e.Bytes)-1]++
	case 3:
		e.Bytes[random.IntN(len(e.Bytes))]++
	case 4:
		e.Bytes = append(e.Bytes, e.Bytes...)
	case 5:
		*e = other
	}
}

func TestAForeseenWriteIsNotAppliedAgain(t *testing.T) {
	tip := modelGenesis.child(rand.New(rand.NewPCG(5, 5)), modelKeys, 0)
	for _, raw := range [][]byte{tip.Diff.Bytes(), nil} {
		s := openTiny(t, vfs.NewMem())
		s.Foresee(tip.Ref, []chain.Excerpt{{Bytes: raw}})
		before := s.tree.end.Load()
		must(t, s.Apply(t.Context(), Each(tip.Block)))
		if wrote := s.tree.end.Load() - before; (wrote == 0) != (raw != nil) {
			t.Fatalf("with %d bytes foreseen, the block wrote %d", len(raw), wrote)
		}
	}
}

// A root vouches for the state, but a block is valid only if its diff leads there.
func TestExcerptsCannotSupplyARootThatTheDiffDoesNotLeadTo(t *testing.T) {
	key, other := []byte("key"), []byte("kex")
	signed := chain.NewDiff([]chain.Write{{Key: key, Value: chain.NewDiff([]chain.Write{{Key: other, Value: other}}).Bytes()}})
	inner := chain.WriteOverheadBytes + len(key)
	for name, e := range map[string]chain.Excerpt{
		"another value":  {Bytes: chain.NewDiff([]chain.Write{{Key: key, Value: bytes.Repeat(key, 4)}}).Bytes()},
		"within a value": {At: inner, Bytes: signed.Bytes()[inner:]},
		"beyond the end": {At: len(signed.Bytes()), Bytes: signed.Bytes()[inner:]},
	} {
		// The header has the root that trusting the excerpt would give.
		twin := openDefault(t, Options{})
		root := produce(t, twin, signed, chain.DiffOf(e.Bytes))
		s, ref := openDefault(t, Options{}), chain.Ref{Height: 1}
		s.Foresee(ref, []chain.Excerpt{e})
		if err := s.Apply(t.Context(), Each(Block{ref, root, signed})); err == nil {
			t.Errorf("%s: the block was accepted", name)
		}
	}
}
