// Package census runs package crawl on real sockets, and shows the result as a table, as JSON or as metrics.
package census

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"

	ma "github.com/multiformats/go-multiaddr"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/peers/addrbook"
	"github.com/tessel-network/tessel/internal/peers/crawl"
	"github.com/tessel-network/tessel/wire"
)

// Config says what to crawl.
type Config struct {
	crawl.Config
	// Names are bootstraps that are looked up for each crawl.
	Names []ma.Multiaddr
}

// Take makes one crawl, under a new identity. It fails if no node answers.
func (cfg Config) Take(ctx context.Context) (*crawl.Census, error) {
	failure := errors.New("no --bootstrap address can be dialled within --allow-net")
	for _, name := range cfg.Names {
		addresses, err := p2p.Resolve(ctx, net.DefaultResolver, name)
		if err != nil {
			failure = fmt.Errorf("--bootstrap %s: %w", name, err)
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
		return crawl.Start(env, cfg.Config, func(census *crawl.Census) { done <- census })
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
