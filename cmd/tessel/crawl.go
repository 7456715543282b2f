package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"

	ma "github.com/multiformats/go-multiaddr"

	"github.com/tessel-network/tessel/internal/cli"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/peers/addrbook"
	"github.com/tessel-network/tessel/internal/peers/crawl"
	"github.com/tessel-network/tessel/wire"
)

// leastCrawlGap keeps a small network, which is crawled in a moment, from being dialled without pause.
const leastCrawlGap = 5 * time.Second

type crawlCommand struct {
	cli.SettingsFile
	Genesis   string        `type:"path" placeholder:"FILE" help:"The chain's genesis file. Required."`
	Bootstrap []string      `placeholder:"MULTIADDR" help:"Nodes to start from, as for a node. Required."`
	AllowNet  []cidr        `placeholder:"CIDR" help:"Dial nothing outside these ranges."`
	Timeout   time.Duration `default:"5m" help:"The longest that a crawl may take. It visits 3,000 nodes a minute."`
	JSON      bool          `name:"json" xor:"output" help:"Print every node, as JSON."`
	List      bool          `xor:"output" help:"Print every node too."`
	Metrics   string        `xor:"output" placeholder:"ADDR" help:"Keep crawling, and serve the last result on /metrics at this host and port."`
	Every     time.Duration `default:"1m" help:"With --metrics, the pause between crawls."`
}

func (*crawlCommand) Help() string {
	return "It visits each node that can be dialled, and takes no slot there. Hidden nodes and those behind NAT are not counted. " +
		"All figures are the nodes' own claims, and one operator can run many."
}

func (c *crawlCommand) Run(ctx context.Context, from *cli.Sources, out io.Writer, stderr *cli.LogWriter) error {
	cfg, err := c.config()
	if err != nil {
		return from.Blame(cli.BadSettings(err), "")
	}
	if c.Metrics != "" {
		return c.keepCrawling(ctx, cfg, slog.New(slog.NewTextHandler(stderr, nil)))
	}
	census, err := c.crawl(ctx, cfg)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(out, censusJSON(census))
	}
	printCensus(out, census, c.List)
	return nil
}

// config leaves out the bootstraps, whose names are looked up for each crawl.
func (c *crawlCommand) config() (cfg crawl.Config, err error) {
	switch {
	case c.Genesis == "" || len(c.Bootstrap) == 0:
		return cfg, errors.New("give --genesis and --bootstrap, or a node's settings with --config")
	case c.Timeout <= 0:
		return cfg, errors.New("--timeout must be above zero")
	case c.Every < leastCrawlGap:
		return cfg, fmt.Errorf("--every must be at least %v", leastCrawlGap)
	}
	for _, text := range c.Bootstrap {
		if _, err := ma.NewMultiaddr(text); err != nil {
			return cfg, fmt.Errorf("bad --bootstrap %q: write it like /ip4/203.0.113.7/udp/7340/quic-v1/p2p/12D3KooW…", text)
		}
	}
	genesis, err := readGenesis(c.Genesis)
	if err != nil {
		return cfg, err
	}
	cfg.Genesis, cfg.Timeout = genesis.Block().Header, c.Timeout
	for _, allowed := range c.AllowNet {
		cfg.AllowNets = append(cfg.AllowNets, allowed.Prefix)
	}
	return cfg, nil
}

// crawl makes one, under a new identity. It fails if no node answers.
func (c *crawlCommand) crawl(ctx context.Context, cfg crawl.Config) (*crawl.Census, error) {
	failure := errors.New("no --bootstrap address can be dialled within --allow-net")
	for _, text := range c.Bootstrap {
		addresses, err := p2p.Resolve(ctx, net.DefaultResolver, ma.StringCast(text))
		if err != nil {
			failure = fmt.Errorf("--bootstrap %s: %w", text, err)
		}
		cfg.Bootstraps = slices.Concat(addresses, cfg.Bootstraps)
	}
	if !slices.ContainsFunc(cfg.Bootstraps, func(a wire.Address) bool { return addrbook.MayDial(a, cfg.AllowNets) }) {
		return nil, failure
	}
	_, key, _ := ed25519.GenerateKey(nil) // it cannot fail
	network, err := p2p.Listen(p2p.Config{Key: key, Listen: netip.AddrPortFrom(netip.IPv4Unspecified(), 0), Allow: cfg.AllowNets, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return nil, err
	}
	defer network.Shutdown()
	cfg.AskVersion = network.AskVersion
	done := make(chan *crawl.Census, 1)
	network.Start(func(env machine.Env) machine.Machine {
		return crawl.Start(env, cfg, func(census *crawl.Census) { done <- census })
	})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case census := <-done:
		if len(census.Nodes) == 0 {
			return nil, errors.New("no node answered: check that a bootstrap is running and is not hidden, and that it has this genesis")
		}
		return census, nil
	}
}
