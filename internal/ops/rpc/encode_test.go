package rpc

import (
	"bytes"
	"context"
	"testing"

	"github.com/go-json-experiment/json"
	"pgregory.net/rapid"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/stages"
)

// expectJSON has each piece made twice, as when the kernel takes none of it.
func expectJSON(t *rapid.T, own jsonrpc.InPieces, plain any) {
	var got []byte
	promised := 0
	for more := 1; more > 0; own.Advance() {
		before := len(got)
		for range 2 {
			piece, err := own.Piece(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			got, more = piece(got[:before])
			promised = max(promised, len(got)+more)
		}
		if size := len(got) - before; size > jsonrpc.PieceBytes+2*chain.MaxValueBytes+1024 {
			t.Fatalf("a piece has %d bytes", size)
		}
	}
	if want, err := json.Marshal(plain); err != nil || string(got) != string(want) || promised > len(got) {
		t.Fatalf("got %.500s, not %.500s (%v)", got, want, err)
	}
}

// someValues are absent, short, or so long that they end a piece.
var someValues = rapid.SliceOfN(rapid.OneOf(
	rapid.Just[[]byte](nil),
	rapid.SliceOfN(rapid.Byte(), 1, 3),
	rapid.Map(rapid.SampledFrom([]int{20_000, jsonrpc.PieceBytes / 2, chain.MaxValueBytes}), func(n int) []byte { return bytes.Repeat([]byte("abc"), n)[:n] }),
), 0, 6)

// Events are drawn by reflection, so a field that is added to package api fails this too.
func TestAnswersAndEventsEncodeThemselvesAsTheLibraryWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, e := rapid.Make[api.Answer]().Draw(t, "answer"), rapid.Make[api.ChangeEvent]().Draw(t, "event")
		e.Type = rapid.SampledFrom([]api.ChangeType{api.Apply, api.Undo}).Draw(t, "type")
		found := stages.Answer{Header: &chain.Header{Fields: chain.Fields{Height: a.Height, StateRoot: a.StateRoot}}, Stale: a.Stale, Values: someValues.Draw(t, "values")}
		a.Hash, a.Values, a.Proofs, e.Changes = found.Header.Hash(), nil, nil, nil
		proved := rapid.Bool().Draw(t, "proved")
		for i, value := range found.Values {
			a.Values, e.Changes = append(a.Values, api.OrNull(value)), append(e.Changes, api.Write{Key: []byte{byte(i)}, Value: api.OrNull(value)})
			if proved {
				a.Proofs, found.Proofs = append(a.Proofs, value), append(found.Proofs, value)
			}
		}
		expectJSON(t, &answer{Answer: found}, a)
		perPage := rapid.IntRange(1, 6).Draw(t, "changes to a page")
		expectJSON(t, &changeEvent{ChangeEvent: &e, from: func(_ context.Context, done int) ([]api.Write, bool, error) {
			end := min(done+perPage, len(e.Changes))
			return e.Changes[done:end], end == len(e.Changes), nil
		}}, e)
	})
}

func TestABlockEncodesItselfAsTheLibraryWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var writes []chain.Write
		for i, value := range someValues.Draw(t, "values") {
			writes = append(writes, chain.Write{Key: []byte{byte(i)}, Value: value})
		}
		diff, header := chain.NewDiff(writes), rapid.Make[chain.Header]().Draw(t, "header")
		block := &chain.Block{Header: &header, Body: chain.NewBody(someValues.Draw(t, "transactions"), diff), Diff: diff}
		expectJSON(t, &blockInPieces{load: func() (*chain.Block, error) { return block, nil }}, api.BlockOf(block))
	})
}
