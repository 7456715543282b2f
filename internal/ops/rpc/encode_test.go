package rpc

import (
	"testing"

	"github.com/go-json-experiment/json"
	"pgregory.net/rapid"

	"github.com/tessel-network/tessel/api"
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
