package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
)

// echo answers each call with its id, plus skew.
func echo(skew int64) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		text, _ := io.ReadAll(r.Body)
		var one reply
		var many []reply
		if json.Unmarshal(text, &one) == nil {
			one.ID, one.Result = one.ID+skew, encode(true)
			_, _ = w.Write(encode(one))
			return
		}
		_ = json.Unmarshal(text, &many)
		for i := range many {
			many[i].ID, many[i].Result = many[i].ID+skew, encode(true)
		}
		slices.Reverse(many) // a batch may be answered in any order
		_, _ = w.Write(encode(many))
	}
}

func TestEveryCarrierNoticesRepliesToOtherCalls(t *testing.T) {
	for name, carry := range map[string]carrier{"batched": batched, "pipelined": pipelined, "one by one": oneByOne} {
		for skew := range int64(2) {
			server, calls := httptest.NewServer(echo(skew)), make([]call, 5)
			burst(server.URL, calls, carry)
			server.Close()
			if c := calls[4]; garbled(c.Failure) != (skew > 0) || c.ok() != (skew == 0) {
				t.Errorf("%s, with ids off by %d: %+v", name, skew, c)
			}
		}
	}
}
