package segment

import (
	"bytes"
	"errors"
	"testing"

	"github.com/tessel-network/tessel/chain"
)

func TestAnEncryptedRunMakesItsBlockAndNoOther(t *testing.T) {
	// The last has few, large writes, and so is cut into fewer parts than its length suggests.
	for _, b := range []*chain.Block{block(0, 0, 0), block(10, 96, 100), block(4000, 96, 510_000), block(8, chain.MaxValueBytes, 0), block(12, chain.MaxValueBytes, 1)} {
		var segments []*Segment
		for _, s := range must(Encrypt(key, b)) {
			segments = append(segments, must(Decode(s.Encode())))
		}
		if run := EncryptedRun(b.Header); len(segments) != run.Count || segments[0].Attempt != run.Attempt {
			t.Errorf("%d segments of attempt %d for the run %+v", len(segments), segments[0].Attempt, run)
		}
		if _, err := Assemble(b.Header.Unsigned(), segments); !errors.Is(err, ErrInconsistent) {
			t.Errorf("a header without its signature opened the segments: %v", err)
		}
		if got, err := Assemble(b.Header, segments); err != nil || got.Diff.Hash() != b.Diff.Hash() {
			t.Errorf("a block of %d bytes: %v", b.Header.PayloadBytes(), err)
		}
	}
}

func TestNoTwoEncryptedSegmentsShareAKeyStream(t *testing.T) {
	b := block(4000, 96, 510_000)
	fields := b.Header.Fields
	fields.TimeMs++
	rival := &chain.Block{Header: fields.Sign(key), Body: b.Body, Diff: b.Diff}
	seen := map[[16]byte]bool{}
	for _, b := range []*chain.Block{b, rival} {
		for _, s := range must(Encrypt(key, b)) {
			plain := pack(must(s.Decrypt(b.Header)).Content)
			if len(s.Writes) > 0 || bytes.Contains(s.Encode(), plain[100:116]) {
				t.Errorf("segment %d shows its content", s.Index)
			}
			for at := 0; at+16 <= len(plain); at += 16 {
				var stream [16]byte
				for i := range stream {
					stream[i] = plain[at+i] ^ s.Transactions[at+i]
				}
				if seen[stream] {
					t.Fatalf("segment %d repeats a key stream at byte %d", s.Index, at)
				}
				seen[stream] = true
			}
		}
	}
}

func TestOnlyItsOwnBlockMakesASegmentAgain(t *testing.T) {
	b, other := block(4000, 96, 510_000), block(4000, 96, 510_001)
	for _, s := range append(segmentsOf(b), must(Encrypt(key, b))...) {
		if again := Recode(s.Manifest, b); again == nil || !bytes.Equal(again.Chunk(Chunks-1).Encode(), s.Chunk(Chunks-1).Encode()) {
			t.Errorf("segment %d of attempt %d was not made again", s.Index, s.Attempt)
		}
	}
	if last := segmentsOf(b)[2]; Recode(last.Manifest, other) != nil {
		t.Error("another block made a segment")
	}
}
