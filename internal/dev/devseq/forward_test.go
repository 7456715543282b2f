package devseq

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/client"
)

func TestAPutAtALeaderThatHasFrozenEndsOnceAnotherLeads(t *testing.T) {
	var frozen atomic.Bool
	member := func(first bool) *client.Client {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), "dev_put") {
				frozen.Store(true)
			}
			if first && frozen.Load() {
				<-r.Context().Done()
				return
			}
			fmt.Fprintf(w, `{"jsonrpc": "2.0", "id": 1, "result": %t}`, first || frozen.Load())
		}))
		t.Cleanup(server.Close)
		return client.New(server.URL)
	}
	var members atomic.Pointer[[]*client.Client]
	members.Store(&[]*client.Client{member(true), member(false)})
	_, err := Forwarded(&members)["dev_put"](t.Context(), []byte("{}"))
	if !errors.Is(err, api.ErrOutcomeUnknown) || !strings.Contains(err.Error(), "another leads") {
		t.Errorf("it got %v", err)
	}
}
