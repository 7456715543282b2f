package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tessel-network/tessel/client"
)

func TestCredentialsAreSentButNeverPrinted(t *testing.T) {
	var authorized atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if user, password, _ := r.BasicAuth(); user == "me" && password == "secret" {
			authorized.Add(1)
		}
		w.WriteHeader(http.StatusUnauthorized)
	}))
	defer proxy.Close()
	for _, host := range []string{proxy.Listener.Addr().String(), "127.0.0.1:1"} {
		for _, form := range []string{
			"http://me:secret@%s", "http://secret@%s", "you:secret@%s", "http://%s/v1/secret", "http://%s?key=secret",
			"http://me:secret%%zz@%s", "http://me:secret#1@%s", "http://me:secret/1@%s", "http://me:a secret@%s",
		} {
			node := client.New(fmt.Sprintf(form, host))
			_, calling := node.Status(t.Context())
			_, subscribing := node.Heads(t.Context())
			for _, err := range []error{calling, subscribing, node.SubmitBlock(t.Context(), network.Genesis.Block())} {
				if err == nil || strings.Contains(fmt.Sprint(err, node), "secret") {
					t.Errorf("%s, which prints as %s, gave %v", form, node, err)
				}
			}
			node.Close()
		}
	}
	if authorized.Load() != 3 {
		t.Errorf("%d of 3 requests had the password", authorized.Load())
	}
}
