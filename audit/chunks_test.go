package main

import (
	"crypto/ed25519"
	"testing"
)

func TestChunksAreThePublishedOnes(t *testing.T) {
	var vectors struct {
		SequencerSeed blob
		Block0        struct{ Hash blob }
		Segments      []struct {
			Attempt, Index, Time int64
			Writes, Transactions blob
			Chunks               map[int]blob
		}
	}
	if err := readJSON("../docs/protocol/vectors.json", &vectors); err != nil || len(vectors.Segments) == 0 {
		t.Fatalf("no segments: %v", err)
	}
	key, parent := ed25519.NewKeyFromSeed([]byte(vectors.SequencerSeed)), vectors.Block0.Hash
	for i, v := range vectors.Segments {
		s := cut(v.Writes, v.Transactions)
		s.seal(key, be(7, 8)+parent, be(v.Attempt, 8)+be(v.Index, 2)+be(0, 8)+parent+be(v.Time, 8))
		for stripe, want := range v.Chunks {
			if s.chunk(stripe) != want {
				t.Errorf("chunk %d of segment %d is not the published one", stripe, i)
			}
		}
	}
}
