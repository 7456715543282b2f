package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

func TestTheToolsDoNotTakeWhateverHasANodesPortForThatNode(t *testing.T) {
	s := newShell(t)
	var asked atomic.Bool
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { asked.Store(true) }))
	defer other.Close()
	s.write("b.toml", "datadir = 'b'\nrpc = '"+strings.TrimPrefix(other.URL, "http://")+"'\n")
	s.run("status -c b.toml")
	if !asked.Swap(false) {
		t.Error("the port was not asked, though the directory may be on another machine")
	}
	s.write("b/peers", "")
	for _, command := range []string{"doctor", "status", "peers"} {
		s.expect(command+" -c b.toml", "error: ")
		if asked.Swap(false) {
			t.Errorf("%s asked the other node", command)
		}
	}
}
