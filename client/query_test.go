package client_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tessel-network/tessel/client"
)

func TestAKeyInTheQueryOfAURLIsSentAsItWasGiven(t *testing.T) {
	asked := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { asked <- r.RequestURI }))
	defer server.Close()
	for given, want := range map[string]string{"/?key=abc": "/?key=abc", "?key=a/": "/?key=a/", "/node/?key=abc": "/node/?key=abc", "/node": "/node/", "": "/"} {
		_, _ = client.New(server.URL + given).Status(t.Context()) // the server is no node
		if got := <-asked; got != want {
			t.Errorf("for %q it asked for %q", given, got)
		}
	}
}
