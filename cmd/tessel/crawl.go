package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	ma "github.com/multiformats/go-multiaddr"
	madns "github.com/multiformats/go-multiaddr-dns"

	"github.com/tessel-network/tessel/internal/cli"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/ops/census"
)

// leastCrawlGap keeps a small network, which is crawled in a moment, from being dialled without pause.
const leastCrawlGap = 5 * time.Second

type crawlCommand struct {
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

func (c *crawlCommand) Run(ctx context.Context, out io.Writer, stderr *cli.LogWriter) error {
	cfg, err := c.config()
	if err != nil {
		return cli.BadSettings(err)
	}
	if c.Metrics != "" {
		return cfg.Serve(ctx, c.Metrics, c.Every, slog.New(slog.NewTextHandler(stderr, nil)))
	}
	found, err := cfg.Take(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(out, census.JSON(found))
	}
	census.Print(out, found, c.List)
	return nil
}

func (c *crawlCommand) config() (cfg census.Config, err error) {
	switch {
	case c.Genesis == "" || len(c.Bootstrap) == 0:
		return cfg, errors.New("give --genesis and --bootstrap")
	case c.Timeout <= 0:
		return cfg, errors.New("--timeout must be above zero")
	case c.Every < leastCrawlGap:
		return cfg, fmt.Errorf("--every must be at least %v", leastCrawlGap)
	}
	for _, text := range c.Bootstrap {
		name, err := ma.NewMultiaddr(text)
		if err == nil && !madns.Matches(name) {
			_, err = p2p.ParseAddress(context.Background(), text)
		}
		if err != nil {
			return cfg, fmt.Errorf("bad --bootstrap %q: write it like /ip4/203.0.113.7/udp/7340/quic-v1/p2p/12D3KooW…", text)
		}
		cfg.Names = append(cfg.Names, name)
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
