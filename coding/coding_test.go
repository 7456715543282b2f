package coding

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tessel-network/tessel/chain"
)

func randomBlock(bodyBytes, diffBytes int) *chain.Block {
	payload := make([]byte, bodyBytes+diffBytes)
	rand.NewChaCha8([32]byte{}).Read(payload)
	body, diff := chain.BodyOf(payload[:bodyBytes]), chain.DiffOf(payload[bodyBytes:])
	return &chain.Block{Body: body, Diff: diff, Header: &chain.Header{Fields: chain.Fields{
		BodyHash: body.Hash(), BodyLen: uint32(bodyBytes), DiffHash: diff.Hash(), DiffLen: uint32(diffBytes),
	}}}
}

func keep(e *Encoding, indexes []int) *Encoding {
	some := new(Encoding)
	for _, i := range indexes {
		some[i] = e[i]
	}
	return some
}

func TestAnyHalfOfTheChunksRebuildsTheBlock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := randomBlock(rapid.IntRange(0, 1<<19).Draw(t, "body"), rapid.IntRange(0, 1<<19).Draw(t, "diff"))
		order := rapid.Permutation(slices.Collect(Everything().All())).Draw(t, "order")
		e := Encode(b.Body, b.Diff)
		got, err := Decode(b.Header, keep(e, order[:Needed]))
		if err != nil || !bytes.Equal(got.Body.Bytes(), b.Body.Bytes()) || !bytes.Equal(got.Diff.Bytes(), b.Diff.Bytes()) {
			t.Fatalf("not rebuilt: %v", err)
		}
		held := keep(e, order[:rapid.IntRange(0, Total).Draw(t, "held")])
		if again := Complete(b.Body, b.Diff, held); !reflect.DeepEqual(again, e) {
			t.Fatal("completing some chunks does not give them all")
		}
		if _, err := Decode(b.Header, keep(e, order[:Needed-1])); err == nil {
			t.Fatal("rebuilt from too few chunks")
		}
	})
}

func TestAProofHoldsOnlyForItsOwnIndexAndData(t *testing.T) {
	b := randomBlock(0, 0) // all chunks are equal, so only the index tells them apart
	e := Encode(b.Body, b.Diff)
	for i, c := range e {
		leadsToRoot := func(index int, data []byte) bool {
			got, err := NewChunk(index, data, c.Proof())
			return err == nil && got.Root() == e.Root()
		}
		if !leadsToRoot(i, c.Data()) || leadsToRoot(i^1, c.Data()) || leadsToRoot(i, []byte{1}) || leadsToRoot(i+Total, c.Data()) {
			t.Fatalf("chunk %d", i)
		}
	}
}

func TestAnInconsistentEncodingNeverGivesAWrongBlock(t *testing.T) {
	b := randomBlock(3000, 3000)
	for name, spoil := range map[string]func([]byte) []byte{
		"flipped": func(data []byte) []byte { return append([]byte{^data[0]}, data[1:]...) },
		"short":   func(data []byte) []byte { return data[1:] },
	} {
		var shards [Total][]byte
		for i, c := range Encode(b.Body, b.Diff) {
			shards[i] = c.Data()
		}
		shards[Needed] = spoil(shards[Needed])
		some := keep(Commit(&shards), slices.Collect(Everything().All())[1:Needed+1])
		if _, err := Decode(b.Header, some); !errors.Is(err, ErrInconsistent) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func BenchmarkEncodeFullBlock(b *testing.B) {
	block := randomBlock(1<<19, 1<<19)
	for b.Loop() {
		Encode(block.Body, block.Diff)
	}
}

func BenchmarkCompleteFullBlock(b *testing.B) {
	block := randomBlock(1<<19, 1<<19)
	some := keep(Encode(block.Body, block.Diff), rand.Perm(Total)[:Needed])
	for b.Loop() {
		Complete(block.Body, block.Diff, some)
	}
}

func BenchmarkDecodeFullBlock(b *testing.B) {
	block := randomBlock(1<<19, 1<<19)
	some := keep(Encode(block.Body, block.Diff), rand.Perm(Total)[:Needed])
	for b.Loop() {
		if _, err := Decode(block.Header, some); err != nil {
			b.Fatal(err)
		}
	}
}

// The arithmetic here is that of docs/protocol/relay.md, and shares nothing
// with the library.
func TestParityIsAsSpecified(t *testing.T) {
	multiply := func(a, b byte) (product byte) {
		for ; b != 0; a, b = a<<1^a>>7*0x1d, b>>1 {
			product ^= a * (b & 1)
		}
		return product
	}
	var inverse [256]byte
	for n := range 256 * 256 {
		if multiply(byte(n>>8), byte(n)) == 1 {
			inverse[n>>8] = byte(n)
		}
	}
	b := randomBlock(100, 90)
	e := Encode(b.Body, b.Diff)
	for r := Needed; r < Total; r++ {
		want := make([]byte, ChunkBytes(190))
		for c := range Needed {
			for i, x := range e[c].Data() {
				want[i] ^= multiply(x, inverse[r^c])
			}
		}
		if !bytes.Equal(e[r].Data(), want) {
			t.Fatalf("chunk %d is %x, not %x", r, e[r].Data(), want)
		}
	}
}
