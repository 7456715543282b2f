package segment

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tessel-network/tessel/chain"
)

var (
	key     = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	genesis = newGenesis(1)
)

func newGenesis(timeMs uint64) *chain.Genesis {
	public := chain.Bytes(key.Public().(ed25519.PublicKey))
	return &chain.Genesis{ChainID: 1, Block0: chain.Block0{TimeMs: timeMs}, FinalityKey: public, Sequencers: []chain.Sequencer{{PublicKey: public}}}
}

func noise(n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{byte(n)}).Read(b)
	return b
}

func sign(index int, c Content) *Segment {
	return must(Sign(genesis.Network(), key, Fields{ID: ID{7, uint16(index)}, Parent: genesis.Block().Header.Ref()}, c))
}

// received gives some chunks as another process would have them.
func received(s *Segment, stripes []int) (*Manifest, *[Chunks]*Chunk) {
	held := new([Chunks]*Chunk)
	for _, i := range stripes {
		held[i] = must(DecodeChunk(s.Chunk(i).Encode()))
	}
	return held[stripes[0]].Manifest, held
}

func TestAnyNeededChunksRebuildEveryChunk(t *testing.T) {
	for _, size := range []int{0, 1, 27, 28, 30_000, 80_001, MaxContentBytes} {
		content := Content{noise(size / 3), noise(size - size/3)}
		s := sign(0, content)
		stripes := rand.New(rand.NewPCG(uint64(size), 0)).Perm(Chunks)[:Needed]
		m, held := received(s, stripes)
		if err := m.Verify(genesis); err != nil {
			t.Fatal(err)
		}
		again, err := Rebuild(m, held)
		if err != nil || !bytes.Equal(again.Writes, content.Writes) || !bytes.Equal(again.Transactions, content.Transactions) {
			t.Fatalf("%d bytes were not rebuilt: %v", size, err)
		}
		for i := range Chunks {
			if got := again.Chunk(i).Encode(); !bytes.Equal(got, s.Chunk(i).Encode()) || len(got) > MaxChunkBytes {
				t.Fatalf("chunk %d of %d bytes differs from the sequencer's, or is too long", i, size)
			}
		}
		held[stripes[0]] = nil
		if _, err := Rebuild(m, held); err == nil {
			t.Fatalf("%d bytes were rebuilt from too few chunks", size)
		}
	}
}

func TestChangingAnyByteOfAChunkIsNoticed(t *testing.T) {
	s := sign(0, Content{Transactions: noise(100)})
	for i := range s.ChunkBytes() {
		b := s.Chunk(5).Encode()
		b[i] ^= 1
		c, err := DecodeChunk(b)
		if err == nil && (c.Verify(genesis) == nil || c.Equal(s.Manifest)) {
			t.Errorf("a change to byte %d passed", i)
		}
	}
}

func TestASegmentOfAnotherLaunchIsRefused(t *testing.T) {
	s := sign(0, Content{})
	if s.Verify(genesis) != nil || !errors.Is(s.Verify(newGenesis(2)), chain.ErrMismatch) {
		t.Fatal("the signature is not bound to block 0")
	}
}

func TestChunksThatAreNoCodewordAreInconsistent(t *testing.T) {
	s := sign(0, Content{Transactions: noise(10_000)})
	_, shards := newShards(s.Manifest)
	for i := range shards {
		copy(shards[i], s.Chunk(i).data)
	}
	shards[Chunks-1][0] ^= 1
	s.root = s.commit(shards, new([Chunks]*Chunk))
	if _, err := Rebuild(received(s, rand.Perm(Chunks - 1)[:Needed])); !errors.Is(err, ErrInconsistent) {
		t.Fatalf("got %v", err)
	}
}

// Passed on whole, such a segment would lose its padding, and its receiver would find the signature bad.
func TestASegmentThatIsNotPaddedWithZerosIsInconsistent(t *testing.T) {
	s := sign(0, Content{Transactions: noise(100)})
	for _, at := range []int{s.Bytes(), Needed*s.dataBytes() - 1} {
		buffer, shards := newShards(s.Manifest)
		copy(buffer, s.packed)
		buffer[at] = 1
		if err := code().Encode(shards); err != nil {
			t.Fatal(err)
		}
		s.root = s.commit(shards, new([Chunks]*Chunk))
		if _, err := Rebuild(received(s, rand.Perm(Chunks)[:Needed])); !errors.Is(err, ErrInconsistent) {
			t.Errorf("with a one at %d, after %d bytes of content, got %v", at, s.Bytes(), err)
		}
	}
}

func TestCompressionShortensASegmentAndIsBounded(t *testing.T) {
	content := Content{Transactions: bytes.Repeat([]byte("transfer"), 20_000)}
	s := must(Decode(sign(0, content).Encode()))
	if s.Bytes() > 1000 || !bytes.Equal(s.Transactions, content.Transactions) || s.Verify(genesis) != nil {
		t.Fatalf("a repetitive segment has %d bytes, or did not survive its encoding", s.Bytes())
	}
	if _, err := unpack(pack(Content{Transactions: make([]byte, 8<<20)})); !errors.Is(err, ErrInconsistent) {
		t.Fatalf("8 MiB were decompressed: %v", err)
	}
}

func block(writes, valueBytes, bodyBytes int) *chain.Block {
	list, values := make([]chain.Write, writes), noise(writes*valueBytes)
	for i := range list {
		list[i] = chain.Write{Key: fmt.Appendf(nil, "%032d", i), Value: values[i*valueBytes:][:valueBytes]}
	}
	diff := chain.NewDiff(list)
	body := chain.NewBody([][]byte{noise(bodyBytes)}, diff)
	fields := chain.Fields{BodyHash: body.Hash(), BodyLen: uint32(len(body.Bytes())), DiffHash: diff.Hash(), DiffLen: uint32(len(diff.Bytes()))}
	return &chain.Block{Header: fields.Sign(key), Body: body, Diff: diff}
}

func segmentsOf(b *chain.Block) (segments []*Segment) {
	for i, c := range Cut(ContentOf(b.Body, b.Diff)) {
		segments = append(segments, sign(i, c))
	}
	return segments
}

func TestABlockIsCutAtWholeWritesAndAssembledAgain(t *testing.T) {
	for _, b := range []*chain.Block{block(0, 1, 0), block(4000, 96, 500_000), block(15, chain.MaxValueBytes, 9), block(0, 1, 1_000_000)} {
		segments := segmentsOf(b)
		for _, s := range segments {
			if _, err := chain.CheckWrites(s.Writes); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := Assemble(b.Header, segments); err != nil || len(segments) > 4 {
			t.Fatalf("%d segments: %v", len(segments), err)
		}
		if _, err := Assemble(block(1, 1, 1).Header, segments); !errors.Is(err, ErrInconsistent) {
			t.Fatalf("another block was assembled: %v", err)
		}
	}
}

func TestOnlyTheLastWriteOfAKeyIsInTheDiff(t *testing.T) {
	put := func(key, value string) chain.Write { return chain.Write{Key: []byte(key), Value: []byte(value)} }
	writes := func(list ...chain.Write) Content { return Content{Writes: chain.NewDiff(list).Bytes()} }
	body, diff := Join([]Content{writes(put("a", "1"), put("b", "2")), writes(put("c", "3"), put("a", "4"))})
	want := chain.NewDiff([]chain.Write{put("b", "2"), put("c", "3"), put("a", "4")})
	if diff.Hash() != want.Hash() || body.Hash() != chain.NewBody(nil, want).Hash() {
		t.Fatalf("got %q", slices.Collect(diff.Writes()))
	}
}

func FuzzDecode(f *testing.F) {
	s := sign(0, Content{Transactions: make([]byte, 300)})
	f.Add(s.Encode())
	f.Add(s.Chunk(3).Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if c, err := DecodeChunk(b); err == nil && !bytes.Equal(c.Encode(), b) {
			t.Fatal("a chunk has two encodings")
		}
		if s, err := Decode(b); err == nil && s.Len() > MaxContentBytes {
			t.Fatalf("a segment has %d bytes", s.Len())
		}
	})
}

// BenchmarkFullBlock times each step for all the segments of a full block.
func BenchmarkFullBlock(b *testing.B) {
	full := block(4000, 96, 510_000)
	segments := segmentsOf(full)
	b.Run("sign", func(b *testing.B) {
		for b.Loop() {
			segmentsOf(full)
		}
	})
	b.Run("encrypt and sign", func(b *testing.B) {
		for b.Loop() {
			must(Encrypt(key, full))
		}
	})
	b.Run("decrypt", func(b *testing.B) {
		encrypted := must(Encrypt(key, full))
		for b.Loop() {
			for _, s := range encrypted {
				must(s.Decrypt(full.Header))
			}
		}
	})
	b.Run("rebuild", func(b *testing.B) {
		var held []*[Chunks]*Chunk
		for _, s := range segments {
			_, chunks := received(s, rand.Perm(Chunks)[:Needed])
			held = append(held, chunks)
		}
		for b.Loop() {
			for i, s := range segments {
				must(Rebuild(s.Manifest, held[i]))
			}
		}
	})
	b.Run("assemble", func(b *testing.B) {
		for b.Loop() {
			must(Assemble(full.Header, segments))
		}
	})
}
