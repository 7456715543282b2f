package rpc

import (
	"testing"

	"github.com/go-json-experiment/json"
	"pgregory.net/rapid"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
)

// The values are drawn by reflection, so a field that is added to package api fails this too.
func TestAnswersAndEventsEncodeThemselvesAsTheLibraryWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, e := rapid.Make[api.Answer]().Draw(t, "answer"), rapid.Make[api.ChangeEvent]().Draw(t, "event")
		e.Type = rapid.SampledFrom([]api.ChangeType{api.Apply, api.Undo}).Draw(t, "type")
		if rapid.Bool().Draw(t, "no proofs") {
			a.Proofs = nil
		}
		for own, plain := range map[jsonrpc.Appender]any{(*answer)(&a): a, (*changeEvent)(&e): e} {
			want, err := json.Marshal(plain)
			if got := own.AppendJSON(nil); err != nil || string(got) != string(want) {
				t.Fatalf("got %s, not %s (%v)", got, want, err)
			}
		}
	})
}

func TestABlockEncodesItselfAsTheLibraryWouldWithinTheMemoryHeldForIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var writes []chain.Write
		for key, value := range rapid.MapOf(rapid.StringN(1, 3, -1), rapid.SliceOfN(rapid.Byte(), 0, 3)).Draw(t, "writes") {
			writes = append(writes, chain.Write{Key: []byte(key), Value: value})
		}
		diff := chain.NewDiff(writes)
		transactions := rapid.SliceOf(rapid.SliceOfN(rapid.Byte(), 0, 3)).Draw(t, "transactions")
		header := rapid.Make[chain.Header]().Draw(t, "header")
		block := &chain.Block{Header: &header, Body: chain.NewBody(transactions, diff), Diff: diff}
		want, err := json.Marshal(api.BlockOf(block))
		own := (*wholeBlock)(block)
		got := own.AppendJSON(nil)
		if err != nil || string(got) != string(want) {
			t.Fatalf("got %s, not %s (%v)", got, want, err)
		}
		const forTheHeader = 2048
		payload := len(block.Body.Bytes()) + len(diff.Bytes())
		if size := own.JSONBytes(); size < len(got) || payload+size > blockBytesPerByte*payload+forTheHeader {
			t.Fatalf("room for %d bytes was asked for %d of JSON, and %d of payload", size, len(got), payload)
		}
	})
}
