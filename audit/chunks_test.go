package main

import "testing"

func TestChunksHaveThePublishedRoot(t *testing.T) {
	var vectors struct {
		Block1 struct{ Body, Diff, ChunkRoot blob }
	}
	if err := readJSON("../docs/protocol/vectors.json", &vectors); err != nil {
		t.Fatal(err)
	}
	if b := vectors.Block1; cut(b.Diff, b.Body).seal() != b.ChunkRoot {
		t.Errorf("the root is not %v", b.ChunkRoot)
	}
}
