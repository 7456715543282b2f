package rpc_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/proof"
)

func TestOnlyASignerIsServedChunksOfTheFinalState(t *testing.T) {
	r := start(t)
	r.step(8)
	r.expect(api.ErrNoMethod, "tessel_getStateChunk", nil)
	if _, _, err := r.StateChunk(t.Context(), proof.Prefix{}); !errors.Is(err, api.ErrNoMethod) {
		t.Error("the public port answered with", err)
	}
	r.Client = r.signer
	var spelt api.StateChunk
	r.check(r.Call(t.Context(), "tessel_getStateChunk", params{"prefix": "1"}, &spelt))
	header, chunk, err := r.StateChunk(t.Context(), proof.Prefix{}.Child(1))
	if r.check(err); spelt.Header.Hash != header.Hash() || !bytes.Equal(spelt.Chunk, chunk.Encode()) {
		t.Error("the chunk in JSON differs from the one in bytes")
	}
	if _, _, err := r.HeldStateChunk(t.Context(), api.Latest, proof.Prefix{}); !errors.Is(err, api.ErrUnknown) {
		t.Error("a block that is not final got", err)
	}
	for _, prefix := range []proof.Prefix{{}, {Bits: 1 << 62, Len: 3}, {Bits: 5, Len: 64}} {
		header, chunk, err := r.StateChunk(t.Context(), prefix)
		r.check(err)
		r.check(chunk.Verify(header.StateRoot))
		if header.Height != 8-finalityLag || chunk.Height != header.Height || chunk.Prefix != prefix {
			t.Errorf("asked for %s, got %s of height %d with block %s", prefix, chunk.Prefix, chunk.Height, header.Ref())
		}
	}
	for _, bad := range []any{"2", "0x01", strings.Repeat("1", 65), 1} {
		r.expect(api.ErrInvalidParams, "tessel_getStateChunk", params{"prefix": bad})
	}
}
