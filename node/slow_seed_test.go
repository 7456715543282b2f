package node

import (
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestASlowSnapshotServerDoesNotHoldANodeBesideAQuickPeer(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	c, first := movedChainOf(t, 100, 10_000)
	file, err := os.ReadFile(first.Snapshot)
	must(t, err)
	for name, quick := range map[string]int{"from its first byte": 0, "from its start": 1000, "half-way": len(file) / 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pause := 200 * time.Millisecond
			if quick == 0 { // the head has only a few dozen bytes
				pause = 2 * time.Second
			}
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				_, _ = w.Write(file[:quick])
				for at := quick; at < len(file) && r.Context().Err() == nil; at++ { // for weeks
					_, _ = w.Write(file[at : at+1])
					w.(http.Flusher).Flush()
					time.Sleep(pause)
				}
			}))
			t.Cleanup(server.Close)
			cfg := outsideConfig(t, c.source)
			cfg.Genesis, cfg.Snapshot = first.Genesis, server.URL
			n := run(t, cfg)
			if quick == 0 && !n.seedIsLate {
				t.Error("its start has waited for the head")
			}
			if !outsideWithin(2*time.Minute, func() bool { return n.head().Hash() == c.source.head().Hash() }) {
				t.Fatal("it is", n.Status().Reason)
			}
			must(t, n.Close())
		})
	}
}

func TestAnArchiveChecksEveryBlockFromItsStateFileHoweverSlowlyThatComes(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	c, first := movedChainOf(t, 100, 10_000)
	file, err := os.ReadFile(first.Snapshot)
	must(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = w.Write(file[:len(file)/2])
		w.(http.Flusher).Flush()
		time.Sleep(slowSeed + 5*time.Second)
		_, _ = w.Write(file[len(file)/2:])
	}))
	t.Cleanup(server.Close)
	cfg := outsideConfig(t, c.source)
	cfg.Genesis, cfg.Snapshot, cfg.History = first.Genesis, server.URL, AllHistory
	n := run(t, cfg)
	if !outsideWithin(2*time.Minute, func() bool { return n.head().Hash() == c.source.head().Hash() }) {
		t.Fatal("it is", n.Status().Reason)
	}
	if base := n.core.Stages.Status().Base; base.Height != 100 {
		t.Errorf("its base is %s, so it lacks the blocks up to there", base)
	}
}
