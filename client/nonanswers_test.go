package client_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/coder/websocket"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
)

func impostor(t *testing.T, answer http.HandlerFunc) *client.Client {
	server := httptest.NewServer(answer)
	t.Cleanup(server.Close)
	node := client.New(server.URL)
	t.Cleanup(node.Close)
	return node
}

func TestWhatNoNodeWouldSayIsNeitherASuccessNorANodesRefusal(t *testing.T) {
	certificate := chain.SignCertificate(network.Genesis.Network(), chain.Ref{Height: 1}, network.FinalityKey)
	for body, status := range map[string]int{
		`{}`:                           http.StatusOK,
		`null`:                         http.StatusOK,
		`{"result":null}`:              http.StatusOK,
		`{"result":{}}`:                http.StatusServiceUnavailable,
		`{"error":{"message":"slow"}}`: http.StatusTooManyRequests,
	} {
		node := impostor(t, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			io.WriteString(w, body)
		})
		_, err := node.Status(t.Context())
		for i, err := range []error{err, node.SubmitCertificate(t.Context(), certificate), node.SubmitBlock(t.Context(), network.Genesis.Block())} {
			if _, refused := errors.AsType[*api.Error](err); err == nil || refused {
				t.Errorf("call %d took HTTP %d with %s for a node's answer: %v", i, status, body, err)
			}
		}
	}
	node := impostor(t, func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, `{"result":{}}`) })
	if node.SubmitCertificate(t.Context(), certificate) == nil {
		t.Error("a result that names another block counts as success")
	}
}

func TestASubscriptionTakesNoOtherMessageForAnEvent(t *testing.T) {
	for _, first := range []string{`{"message":"Forbidden"}`, `{"result":"1"}`} {
		node := impostor(t, func(w http.ResponseWriter, r *http.Request) {
			conn, err := websocket.Accept(w, r, nil)
			if err != nil {
				return
			}
			defer conn.CloseNow()
			conn.Read(r.Context())
			conn.Write(r.Context(), websocket.MessageText, []byte(first))
			conn.Write(r.Context(), websocket.MessageText, []byte(`{"message":"Going away"}`))
			conn.Read(r.Context())
		})
		heads, err := node.Heads(t.Context())
		if (err == nil) != (first == `{"result":"1"}`) {
			t.Errorf("subscribing was answered with %s, and gave %v", first, err)
		}
		if err == nil {
			if event, err := heads.Next(t.Context()); err == nil {
				t.Errorf("it made up the event %+v", event)
			}
			heads.Close()
		}
	}
}

// The documents say to put a proxy in front for authentication. Gateways word their refusals in JSON.
func TestACertificateThatAProxyRefusedDoesNotCountAsSubmitted(t *testing.T) {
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
