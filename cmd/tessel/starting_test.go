package main

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessel-network/tessel/internal/ops/rpc"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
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

func TestASignalWaitsForAStartThatIsAboutToEndAndNotForALongOne(t *testing.T) {
	for _, c := range []struct {
		takes, waits time.Duration
		toClose      bool
	}{{0, 0, true}, {100 * time.Millisecond, 100 * time.Millisecond, true}, {time.Hour, startGrace, false}} {
		synctest.Test(t, func(t *testing.T) {
			signalled, cancel := context.WithCancel(t.Context())
			cancel()
			began := time.Now()
			n, err := start(signalled, node.Config{Log: slog.New(slog.DiscardHandler)}, func(node.Config) (*node.Node, error) {
				time.Sleep(c.takes)
				return new(node.Node), nil
			})
			if err != nil || (n != nil) != c.toClose || time.Since(began) != c.waits {
				t.Errorf("a start of %s was awaited for %s; a node to close: %t; error: %v", c.takes, time.Since(began), n != nil, err)
			}
			time.Sleep(c.takes)
		})
	}
}
