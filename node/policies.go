package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tessel-network/tessel/internal/addrbook"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/p2p"
	"github.com/tessel-network/tessel/internal/peerset"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/wire"
)

const resolveTimeout = 10 * time.Second

// The state gets half of the memory budget, as a larger window makes replay
// faster, and the blocks on their way to it an eighth. Connections may hold
// another, which they reach only under attack. The rest is for garbage that awaits
// collection.
func (c *Config) stateBytes() int   { return c.MemoryBytes / 2 }
func (c *Config) payloadBytes() int { return c.MemoryBytes / 8 }
func (c *Config) peerBytes() int    { return c.MemoryBytes / 8 }

// policies translates the configuration, as far as needs no disk and no port.
func (c *Config) policies() (core.Config, error) {
	p := core.Config{
		Peers: peerset.Config{Hidden: c.Hidden, AllowNets: c.AllowNet},
		Stages: stages.Config{Genesis: c.Genesis, MaxHeadAge: c.MaxHeadAge, AllowStaleStart: c.AllowStaleStart,
			Rule: c.Rule, MemoryBytes: c.payloadBytes(), Readers: 2 * c.Cores, ReaderPatience: readerPatience,
			ScrubBytesPerSecond: stages.ScrubBytesPerSecond},
		UploadBytesPerSecond: c.UploadBytesPerSecond,
		Cores:                c.Cores,
		Log:                  c.Log,
	}
	if c.History != AllHistory {
		p.Stages.History = c.History
	}
	if c.Checkpoint != nil {
		p.Stages.Checkpoint = *c.Checkpoint
	}
	var err error
	if p.Peers.Bootstraps, err = c.resolve(c.Bootstrap); err != nil {
		return p, err
	}
	if p.Peers.Pins, err = c.resolve(c.Pinned); err != nil {
		return p, err
	}
	if c.GroupFile != "" {
		p.Peers.Groups, err = readGroups(c.GroupFile)
	}
	return p, err
}

// resolve passes over names that do not resolve: a node that knows the network
// must be able to start when its bootstrap nodes are long gone.
func (c *Config) resolve(multiaddrs []string) (addresses []wire.Address, err error) {
	for _, text := range multiaddrs {
		ctx, cancel := context.WithTimeout(context.Background(), resolveTimeout)
		a, err := p2p.ParseAddress(ctx, text)
		cancel()
		switch {
		case errors.Is(err, p2p.ErrUnresolved):
			c.Log.Warn("ignoring a peer address", "err", err)
		case err != nil:
			return nil, err
		default:
			addresses = append(addresses, a)
		}
	}
	return addresses, nil
}

func readGroups(path string) (*addrbook.Groups, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the group file: %w", err)
	}
	defer f.Close()
	groups, err := addrbook.ParseGroups(f)
	if err != nil {
		return nil, fmt.Errorf("group file %s: %w", path, err)
	}
	return groups, nil
}

// readerPatience is far longer than the stages take to publish a reorg that the
// state has made, unless the disk is failing.
func readerPatience() <-chan time.Time { return time.After(time.Second) }
