package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// The documents say to put a proxy in front for authentication. Gateways word their refusals in JSON.
func TestBugACertificateThatAProxyRefusedCountsAsSubmitted(t *testing.T) {
	testmark.KnownBug(t, "B13")
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusUnauthorized)
		io.WriteString(w, `{"message":"Unauthorized"}`)
	}))
	defer proxy.Close()
	node := client.New(proxy.URL)
	defer node.Close()
	keys := refchain.NewNetwork(1)
	certificate := chain.SignCertificate(keys.Genesis.Network(), chain.Ref{Height: 1}, keys.FinalityKey)
	if node.SubmitCertificate(t.Context(), certificate) == nil {
		t.Error("the answer was HTTP 401 with no result, and SubmitCertificate reports success")
	}
}
