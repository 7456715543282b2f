package statedb

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
)

func TestEveryBlockOfARunHasItsOwnRootAndHistory(t *testing.T) {
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		random, fs := seeded(seed), vfs.NewCrashableMem()
		o := tinyOptions(fs, 64<<20)
		o.Workers = 1 + int(seed%3)
		s, err := open(o, tiny)
		must(t, err)
		first := genesis.grow(random, 3, modelKeys, 0.1).grow(random, 1, 0, 0)
		must(t, resume(t, s, first))
		head, moves := first.grow(random, 30, 60, 0.2), 0
		onMove := s.writer.onMove
		s.writer.onMove = func(window bool) error { moves++; return onMove(window) }

		var blocks []Block
		for b := range head.after(first.Ref.Height) {
			blocks = append(blocks, b)
		}
		wrong := 1 + random.IntN(len(blocks)-1)
		blocks[wrong].Root[0]++
		if err := s.Apply(t.Context(), Each(blocks...)); !errors.Is(err, chain.ErrInvalid) || s.Head() != blocks[wrong-1].Ref {
			t.Fatalf("a wrong root at %s left the head at %s: %v", blocks[wrong].Ref, s.Head(), err)
		}
		if must(t, errors.Join(resume(t, s, head), s.Flush())); moves > 10 {
			t.Errorf("the head moved %d times", moves)
		}
		s = openTiny(t, fs.CrashClone(vfs.CrashCloneCfg{}), 64<<20)
		for b := head; b != first; b = b.parent {
			must(t, compare(t, s, b, someKeys(random, 20)...))
		}
		must(t, errors.Join(s.Scrub(t.Context()), s.Unwind(first.Ref.Height), compare(t, s, first)))
	})
}
