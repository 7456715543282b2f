package statedb

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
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

const loneKey = "a key with a large value"

// withALostLoneKey is a salvage at block 2. A key that was alone in its group has lost the bytes of its entry from an offset on.
func withALostLoneKey(t *testing.T, lostFrom int) (s *Store, head *modelBlock, hole proof.Prefix) {
	fs, random := vfs.NewMem(), seeded(1)
	s, err := open(tinyOptions(fs, 64<<20), defaultLimits)
	must(t, err)
	first := []chain.Write{{Key: []byte(loneKey), Value: randomBytes(random, 2*defaultLimits.groupBytes)}}
	for i := range 1000 {
		first = append(first, chain.Write{Key: fmt.Append(nil, i), Value: randomBytes(random, 100)})
	}
	head = genesis.child(random, first).child(random, nil)
	must(t, errors.Join(resume(t, s, head.parent), resume(t, s, head), s.Close()))
	entry := first[0].Append(nil)
	for _, name := range filesOf(t, fs, ".extents") {
		data, _ := fs.UnsafeGetFileDataBuffer(name)
		if at := bytes.Index(data, entry); at >= 0 {
			clear(data[at+lostFrom : at+len(entry)])
		}
	}
	s, err = open(tinyOptions(fs, 64<<20), defaultLimits)
	must(t, err)
	salvage, err := s.Salvage(t.Context(), 2, Each())
	must(t, err)
	if must(t, salvage.Commit()); len(salvage.Missing) != 1 {
		t.Fatal("it lacks", salvage.Missing)
	}
	return s, head, salvage.Missing[0]
}

// keyUnder finds a new key whose path has a prefix.
func keyUnder(at proof.Prefix) []byte {
	for i := 0; ; i++ {
		if key := fmt.Append(nil, "new", i); at.Holds(new(proof.PathOf(key))) {
			return key
		}
	}
}

const loneValueStart = chain.WriteOverheadBytes + len(loneKey)

func TestTheHashOfAGroupOfOneKeyServesUntilABlockReplacesItsValue(t *testing.T) {
	for _, value := range [][]byte{[]byte("later"), nil} {
		s, head, hole := withALostLoneKey(t, loneValueStart)
		later := head.child(seeded(2), []chain.Write{{Key: keyUnder(hole), Value: []byte("a neighbour")}})
		later = later.child(seeded(3), []chain.Write{{Key: []byte(loneKey), Value: value}})
		must(t, s.Import(later.chunk(hole)))
		finished, err := s.FinishImportBelow(t.Context(), later.after(2), later.downTo(2), head.Block, chain.Ref{})
		if must(t, err); !finished || s.Head() != later.Ref {
			t.Fatal(finished, s.Head())
		}
		must(t, errors.Join(s.Damage(), s.Scrub(t.Context()), compare(t, s, later)))
	}
}

func TestARootThatDropsALostKeyForANeighbourIsNotPassedOver(t *testing.T) {
	for _, lostFrom := range []int{0, loneValueStart - 1, loneValueStart} {
		s, head, hole := withALostLoneKey(t, lostFrom)
		put := chain.Write{Key: keyUnder(hole), Value: []byte("a neighbour")}
		wrong := head.child(seeded(2), []chain.Write{put, {Key: []byte(loneKey)}})
		wrong.Diff = chain.NewDiff([]chain.Write{put})
		must(t, s.Import(wrong.chunk(hole)))
		finished, err := s.FinishImportBelow(t.Context(), wrong.after(2), wrong.downTo(2), head.Block, chain.Ref{})
		if must(t, err); finished {
			t.Fatalf("with %d bytes of the entry left, it has finished", lostFrom)
		}
	}
}
