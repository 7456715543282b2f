package main

import (
	"log/slog"
	"net"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessel-network/tessel/internal/ops/rpc"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestStatusSaysThatANodeIsStartingAndNotThatNoneAnswers(t *testing.T) {
	testmark.Slow(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	starting := rpc.New(rpc.Config{Cores: 2, Metrics: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler)})
	defer starting.ServePublic(listener).Close()
	newShell(t).expect("status --rpc "+listener.Addr().String(), "recovering what it had saved")
}
