package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tessel-network/tessel/client"
)

func TestAProxyNamesItsCallerToTheNode(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if got := r.Header.Get("X-Forwarded-For"); got != "192.0.2.1, 192.0.2.2" {
			t.Errorf("the node was told %q", got)
		}
		io.WriteString(w, `{"result":true}`)
	}))
	defer server.Close()
	if err := client.New(server.URL).SendTransaction(client.OnBehalfOf(t.Context(), "192.0.2.1", "192.0.2.2"), []byte("tx")); err != nil {
		t.Fatal(err)
	}
}
