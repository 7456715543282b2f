package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/cli"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testport"
	"github.com/tessel-network/tessel/internal/util/version"
	"github.com/tessel-network/tessel/node"
)

func TestACrawlShowsTheOpenNodesAndPeersShowsHowEachIsReached(t *testing.T) {
	testmark.Slow(t)
	s, genesis := newShell(t), refchain.NewNetwork(1).Genesis
	text, err := json.Marshal(genesis)
	s.check(err)
	s.write("genesis.json", string(text))
	begin := func(name string, cfg node.Config) *node.Node {
		cfg.Genesis, cfg.DataDir, cfg.AdminSocket, cfg.Listen = genesis, name, name+"/admin.sock", "/ip4/127.0.0.1/udp/0/quic-v1"
		cfg.AllowNet, cfg.Log = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}, slog.New(slog.DiscardHandler)
		n, err := node.Start(cfg)
		s.check(err)
		t.Cleanup(func() { n.Close() })
		return n
	}
	first := begin("first", node.Config{}).Addresses()[:1]
	begin("second", node.Config{Bootstrap: first, NoUDP: true})
	hidden := begin("hidden", node.Config{Pinned: first, Hidden: true}).Addresses()[0]
	s.await("peers --datadir first", "QUIC")
	s.await("peers --datadir first", "TCP")
	s.expect("peers --datadir first", version.String())

	const crawl = "crawl --genesis genesis.json --allow-net 127.0.0.0/8 --bootstrap "
	s.await(crawl+first[0], "2 nodes answered")
	s.expect(crawl+first[0]+" --list", "own claims", version.String(), first[0][strings.LastIndex(first[0], "/")+1:])
	s.expect(crawl+first[0]+" --json", `"version": "`+version.String(), `"height": 0`, `"rules": 0`, `"id": "12D3KooW`, "own claims")
	s.expect(crawl+hidden, "no node answered")
	s.expect("crawl --genesis genesis.json --allow-net 127.99.0.0/16 --bootstrap "+first[0], "within --allow-net")
	s.expect(crawl+"nonsense", "bad --bootstrap")
	s.expect(crawl+first[0]+",/ip4/127.0.0.1/udp/1/quic-v1", "bad --bootstrap") // it lacks an id

	address := fmt.Sprint("127.0.0.1:", testport.Reserve(t))
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() {
		ended <- program.Run(ctx, new(commands), strings.Fields(crawl+first[0]+" --every 5s --metrics "+address), io.Discard, &cli.LogWriter{Out: io.Discard})
	}()
	for metrics, deadline := []byte{}, time.Now().Add(2*time.Minute); !strings.Contains(string(metrics), `claimed_rules_nodes{rules="none"} 2`); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the metrics are:\n%s", metrics)
		}
		if answer, err := http.Get("http://" + address + "/metrics"); err == nil {
			metrics, _ = io.ReadAll(answer.Body)
			answer.Body.Close()
		}
	}
	stop()
	s.check(<-ended)
}
