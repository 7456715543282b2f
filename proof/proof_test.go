package proof

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tessel-network/tessel/chain"
)

// naive is a state that derives everything from the definition.
type naive struct {
	values map[string][]byte
	keys   [][]byte // by path
}

func pairs(n int) naive {
	s := naive{values: map[string][]byte{}}
	for i := range n {
		s.keys = append(s.keys, fmt.Appendf(nil, "key%d", i))
		s.values[string(s.keys[i])] = fmt.Appendf(nil, "value%d", i)
	}
	slices.SortFunc(s.keys, func(a, b []byte) int {
		p, q := PathOf(a), PathOf(b)
		return bytes.Compare(p[:], q[:])
	})
	return s
}

func (s naive) under(p Prefix) (leaves []Leaf, entries []byte) {
	for _, key := range s.keys {
		if leaf := LeafOf(key, s.values[string(key)]); p.Holds(&leaf.Path) {
			leaves, entries = append(leaves, leaf), AppendEntry(entries, key, s.values[string(key)])
		}
	}
	return leaves, entries
}

// descend follows a path for so many bits, or until the tree ends.
func (s naive) descend(path chain.Hash, bits uint8) (p Prefix, siblings []chain.Hash) {
	for leaves, _ := s.under(p); p.Len < bits && len(leaves) > 1; leaves, _ = s.under(p) {
		side := Bit(&path, int(p.Len))
		other, _ := s.under(p.Child(1 - side))
		p, siblings = p.Child(side), append(siblings, SubtreeHash(other, int(p.Len)+1))
	}
	return p, siblings
}

func (s naive) branch(i int) *Branch {
	_, siblings := s.descend(PathOf(s.keys[i]), MaxPrefixBits)
	return &Branch{s.keys[i], s.values[string(s.keys[i])], siblings}
}

func (s naive) chunk(p Prefix) *Chunk {
	end, siblings := s.descend(p.First(), p.Len)
	_, entries := s.under(end)
	return &Chunk{Height: 7, Prefix: p, Siblings: siblings, Entries: entries}
}

func TestRootsMatchThePublishedVectors(t *testing.T) {
	for n, want := range map[int]string{
		0:    chain.Hash{}.String(),
		2:    "0x9f784e75a33c53120319786d25dcabb37338d1fc0ac7bb494704cb5618b69a32",
		1000: "0x7977fcfa44d7891d503c4f164829836787905340e6b4ee01473f6a10afff0ecc",
	} {
		if got := Root(pairs(n).values); got.String() != want {
			t.Errorf("%d pairs give %s, want %s", n, got, want)
		}
	}
}

func TestAProofShowsOneValueOfOneKeyUnderOneRoot(t *testing.T) {
	s := pairs(20)
	root, b := Root(s.values), s.branch(5)
	encoded, err := Presence(b)
	if err := errors.Join(err, Verify(root, b.Key, b.Value, encoded)); err != nil {
		t.Fatal(err)
	}
	for name, err := range map[string]error{
		"another value": Verify(root, b.Key, []byte("x"), encoded),
		"absence":       Verify(root, b.Key, nil, encoded),
		"another key":   Verify(root, s.keys[6], b.Value, encoded),
		"another root":  Verify(Root(pairs(21).values), b.Key, b.Value, encoded),
		"an empty tree": Verify(chain.Hash{}, b.Key, b.Value, encoded),
		"no proof":      Verify(root, b.Key, nil, nil),
	} {
		if !errors.Is(err, ErrUnproved) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAbsenceNeedsAdjacentNeighbours(t *testing.T) {
	s := pairs(20)
	key := s.keys[5]
	skipping, _ := Absence(key, s.branch(4), s.branch(6))
	if Verify(Root(s.values), key, nil, skipping) == nil {
		t.Fatal("proved the absence of a key that is there")
	}
	delete(s.values, string(key))
	s.keys = slices.Delete(s.keys, 5, 6)
	encoded, err := Absence(key, s.branch(4), s.branch(5))
	if err := errors.Join(err, Verify(Root(s.values), key, nil, encoded)); err != nil {
		t.Fatal(err)
	}
}

func TestAChunkWithAKeyLeftOutAddedOrMovedFails(t *testing.T) {
	s, p := pairs(60), Prefix{Bits: 1 << 62, Len: 2}
	root, writes := Root(s.values), slices.Collect(s.chunk(p).Writes())
	if err := s.chunk(p).Verify(root); err != nil {
		t.Fatal(err)
	}
	with := func(parts ...[]chain.Write) func(*Chunk) {
		return func(c *Chunk) { c.Entries = chain.NewDiff(slices.Concat(parts...)).Bytes() }
	}
	for name, spoil := range map[string]func(*Chunk){
		"left out":       with(writes[1:]),
		"all left out":   with(),
		"twice":          with(writes[:1], writes),
		"out of order":   with(writes[1:], writes[:1]),
		"a stranger":     with([]chain.Write{{Key: s.keys[0], Value: s.values[string(s.keys[0])]}}, writes),
		"trailing bytes": func(c *Chunk) { c.Entries = append(c.Entries, 0) },
		"wider prefix":   func(c *Chunk) { c.Prefix = p.Truncate(1) },
		"deeper prefix":  func(c *Chunk) { c.Prefix = p.Child(0) },
		"other prefix":   func(c *Chunk) { c.Prefix.Bits = 0 },
		"stray bits":     func(c *Chunk) { c.Prefix.Bits++ },
		"short path":     func(c *Chunk) { c.Siblings = c.Siblings[:1] },
	} {
		c := s.chunk(p)
		spoil(c)
		if !errors.Is(c.Verify(root), ErrUnproved) {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestWithoutTilesTheRestOfAPrefix(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		draw := func() Prefix {
			return Prefix{Bits: rapid.Uint64Range(0, 63).Draw(t, "bits") << 58}.Truncate(rapid.Uint8Range(0, 6).Draw(t, "len"))
		}
		p, q := draw(), draw()
		for i := range uint64(64) {
			point, covered := Prefix{i << 58, 6}, 0
			for _, part := range p.Without(q) {
				if part.Covers(point) {
					covered++
				}
			}
			if covered > 1 || (covered == 1) != (p.Covers(point) && !q.Covers(point)) {
				t.Fatalf("%s without %s covers %s %d times", p, q, point, covered)
			}
		}
	})
}

func FuzzOnlyTrueChunksVerify(f *testing.F) {
	s := pairs(12)
	root := Root(s.values)
	for _, p := range []Prefix{{}, {0, 1}, {1 << 63, 3}, {5 << 58, 9}} {
		f.Add(s.chunk(p).Encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := DecodeChunk(data)
		if err != nil {
			return
		}
		if !bytes.Equal(c.Encode(), data) {
			t.Fatal("decoded a second encoding")
		}
		if c.Verify(root) == nil && !bytes.Equal(c.Entries, s.chunk(c.Prefix).Entries) {
			t.Fatalf("accepted false entries under %s", c.Prefix)
		}
	})
}

func FuzzOnlyTrueValuesVerify(f *testing.F) {
	s := pairs(12)
	root := Root(s.values)
	present, _ := Presence(s.branch(3))
	absent, _ := Absence(s.keys[4], s.branch(3), s.branch(5))
	f.Add(s.keys[3], s.branch(3).Value, present)
	f.Add(s.keys[4], []byte{}, absent)
	f.Fuzz(func(t *testing.T, key, value, encoded []byte) {
		if len(value) == 0 {
			value = nil
		}
		if Verify(root, key, value, encoded) == nil && !bytes.Equal(value, s.values[string(key)]) {
			t.Fatalf("proved %q = %q", key, value)
		}
	})
}
