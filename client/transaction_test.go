package client_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tessel-network/tessel/api"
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

func TestAProxysErrorPageLeavesATransactionsFateUnknown(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"error":{"code":504,"message":"Gateway Timeout"}}`, http.StatusGatewayTimeout)
	}))
	defer server.Close()
	if err := client.New(server.URL).SendTransaction(t.Context(), []byte("tx")); !errors.Is(err, api.ErrOutcomeUnknown) {
		t.Fatal(err)
	}
}

func TestOnlyTrueOrAHashSaysThatATransactionWasAccepted(t *testing.T) {
	for result, want := range map[string]error{`true`: nil, `"0x12"`: nil, `false`: api.ErrRejected, `"full"`: api.ErrOutcomeUnknown, `{}`: api.ErrOutcomeUnknown} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = w.Write([]byte(`{"jsonrpc":"2.0","id":1,"result":` + result + `}`))
		}))
		if err := client.New(server.URL).SendTransaction(t.Context(), []byte("tx")); !errors.Is(err, want) {
			t.Errorf("%s gave %v", result, err)
		}
		server.Close()
	}
}
