package statedb

import (
	"errors"
	"testing"

	"github.com/tessel-network/tessel/chain"
)

// withLostValues has lost two values that waited at block 2. Block 4 replaces one, block 6 deletes the other, and its chunks are of block 7.
func withLostValues(t *testing.T) (reopen func() *Store, head, later *modelBlock) {
	fs, s, head := wideState(t, 1000, defaultLimits)
	random := seeded(2)
	put := func(key string) chain.Write { return chain.Write{Key: []byte(key), Value: randomBytes(random, 50)} }
	head = head.child(random, []chain.Write{put("1"), put("2")})
	s.Finalize(2)
	must(t, resume(t, s, head))
	reopen = func() *Store {
		must(t, s.Close())
		var err error
		s, err = open(tinyOptions(fs, 64<<20), defaultLimits)
		must(t, err)
		return s
	}
	end := reopen().disk.logs[valueLog].end.Load()
	flipAt(t, fs, s, valueLog, end-1)
	flipAt(t, fs, s, valueLog, end-70)
	later = head
	for _, w := range []chain.Write{put("3"), put("1"), put("new"), {Key: []byte("2")}, put("4")} {
		later = later.child(random, []chain.Write{w})
	}
	salvage, err := reopen().Salvage(t.Context(), 2, Each())
	must(t, err)
	must(t, salvage.Commit())
	for _, part := range salvage.Missing {
		must(t, s.Import(later.chunk(part)))
	}
	return reopen, head, later
}

func TestTheHashOfALostValueServesUntilABlockReplacesIt(t *testing.T) {
	reopen, head, later := withLostValues(t)
	finished, err := reopen().FinishImportBelow(t.Context(), later.after(2), later.downTo(2), head.Block, chain.Ref{})
	s := reopen()
	if must(t, err); !finished || s.Head() != later.at(6).Ref {
		t.Fatal(finished, s.Head())
	}
	must(t, errors.Join(s.Damage(), s.Scrub(t.Context()), compare(t, s, later.at(6)), resume(t, s, later)))
}

func TestTheHashOfALostValueLetsNoRootBePassedOver(t *testing.T) {
	reopen, head, later := withLostValues(t)
	wrong := later.at(5).Block
	wrong.Root[0] ^= 1
	s := reopen()
	for _, blocks := range []Blocks{Each(later.at(3).Block, later.at(4).Block, wrong, later.at(6).Block), later.at(5).after(2)} {
		finished, err := s.FinishImportBelow(t.Context(), blocks, later.downTo(2), head.Block, chain.Ref{})
		if must(t, errors.Join(err, s.Damage())); finished {
			t.Fatal("it has finished")
		}
	}
	must(t, errors.Join(s.FinishImport(t.Context(), later.after(2), later.Ref, later.Root, later.Ref), s.Scrub(t.Context())))
}
