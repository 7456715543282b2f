package coding

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tessel-network/tessel/chain"
)

func TestExcerptsAreExactlyTheWritesThatLieInOneChunk(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var writes []chain.Write
		for _, n := range rapid.SliceOfN(rapid.OneOf(rapid.IntRange(0, 20), rapid.IntRange(0, 3000)), 0, 300).Draw(t, "values") {
			writes = append(writes, chain.Write{Key: []byte{1}, Value: make([]byte, n)})
		}
		b := randomBlock(rapid.IntRange(0, 1<<16).Draw(t, "body"), 0)
		b.Diff = chain.NewDiff(writes)
		b.Header.DiffLen = uint32(len(b.Diff.Bytes()))

		var want, got []int
		size, at := ChunkBytes(b.Header.PayloadBytes()), 0
		for _, w := range writes {
			if at/size == (at+w.EncodedBytes()-1)/size {
				want = append(want, at)
			}
			at += w.EncodedBytes()
		}
		for _, c := range Encode(b.Body, b.Diff) {
			e := c.Excerpt(b.Header)
			if !bytes.HasPrefix(b.Diff.Bytes()[e.At:], e.Bytes) {
				t.Fatalf("chunk %d misquotes the diff", c.Index())
			}
			for w := range chain.WritesOf(e.Bytes) {
				got, e.At = append(got, e.At), e.At+w.EncodedBytes()
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("writes at %v, not %v", got, want)
		}
	})
}

func TestAFalseStartKeepsAnExcerptWithinItsChunkAndTheDiff(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := randomBlock(rapid.IntRange(0, 2000).Draw(t, "body"), rapid.IntRange(0, 2000).Draw(t, "diff")).Header
		size, index := ChunkBytes(h.PayloadBytes()), rapid.IntRange(0, Total-1).Draw(t, "index")
		data := bytes.Repeat([]byte{0, 1, 0, 0, 0, 0, 9}, size)[:size+rapid.IntRange(0, 1).Draw(t, "excess")]
		proof := make([]byte, ProofBytes)
		proof[1] = rapid.Byte().Draw(t, "start")
		c, _ := NewChunk(index, data, proof)
		if e := c.Excerpt(h); len(e.Bytes) > 0 && (e.At < index*size || e.At+len(e.Bytes) > min((index+1)*size, int(h.DiffLen))) {
			t.Fatalf("%d bytes at %d", len(e.Bytes), e.At)
		}
	})
}

func TestAProofHoldsOnlyForItsOwnStart(t *testing.T) {
	b := randomBlock(100, 100)
	c := Encode(b.Body, b.Diff)[0]
	proof := bytes.Clone(c.Proof())
	proof[1]++
	if moved, _ := NewChunk(0, c.Data(), proof); moved.Root() == c.Root() {
		t.Fatal("a relay can move a chunk's start")
	}
}
