package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestAStepOfTheClockDoesNotEndAStorysWait(t *testing.T) {
	var asked atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked.Add(1)
		fmt.Fprint(w, `{"jsonrpc":"2.0","id":1,"result":{}}`)
	}))
	defer node.Close()
	wall := now
	defer func() { now = wall }()
	now = func() int64 { return wall() + asked.Load()*2*catchUpMs }

	s := &story{run: &run{}}
	s.net.Nodes = []member{{RPC: node.URL}}
	if err := s.await(t.Context(), 0, func(status) bool { return asked.Load() >= 3 }); err != nil {
		t.Fatal(err)
	}
}
