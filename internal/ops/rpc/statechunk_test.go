package rpc_test

import (
	"strings"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/proof"
)

func TestOnlyASignerIsServedChunksOfTheFinalState(t *testing.T) {
	r := start(t)
	r.step(8)
	r.expect(api.ErrNoMethod, "tessel_getStateChunk", nil)
	r.Client = r.signer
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
