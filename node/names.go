package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	ma "github.com/multiformats/go-multiaddr"
	madns "github.com/multiformats/go-multiaddr-dns"

	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/peers/peerset"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/wire"
)

const (
	// A name that fails is looked up again after firstResolveRetry, and the wait doubles up
	// to resolveEvery. One that works is looked up once in resolveEvery, since nodes move.
	firstResolveRetry = time.Second
	resolveEvery      = time.Minute
)

// contact is a bootstrap or a pinned peer, as the operator wrote it.
type contact struct {
	// Address has no endpoint if there is a name, and no id if a /dnsaddr leaves it out.
	wire.Address
	name   ma.Multiaddr // nil for an IP address
	pinned bool
}

// contacts puts the bootstraps and the pinned peers into the peer set's configuration,
// and returns those that have names. It looks nothing up: a node that knows the network
// must start at once, even if DNS is down or its bootstraps are long gone.
func (c *Config) contacts(peers *peerset.Config) (named []contact, err error) {
	for i, text := range slices.Concat(c.Bootstrap, c.Pinned) {
		next, err := parseContact(text)
		next.pinned = i >= len(c.Bootstrap)
		switch {
		case err != nil && next.pinned:
			return nil, settingError{"pin", err}
		case err != nil:
			return nil, settingError{"bootstrap", err}
		case next.pinned && next.ID == wire.PeerID{}:
			return nil, settingError{"pin", fmt.Errorf("cannot pin %q: add /p2p/ and the peer's id", text)}
		case next.pinned:
			peers.Pins = append(peers.Pins, next.Address)
		case next.name != nil:
			peers.BootstrapNames = append(peers.BootstrapNames, next.name.String())
		default:
			peers.Bootstraps = append(peers.Bootstraps, next.Address)
		}
		if next.name != nil {
			named = append(named, next)
		}
	}
	return named, nil
}

func parseContact(text string) (contact, error) {
	m, err := ma.NewMultiaddr(text)
	if err != nil || !madns.Matches(m) {
		address, err := p2p.ParseAddress(context.Background(), text)
		return contact{Address: address}, err
	}
	named := contact{name: m}
	switch isList := m[0].Code() == ma.P_DNSADDR; {
	case isList && len(m) == 1:
	case isList && len(m) == 2 && m[1].Code() == ma.P_P2P:
		named.ID, err = p2p.ParseID(m[1].Value())
	case isList || madns.Matches(m[1:]) || !madns.Matches(m[:1]):
		err = errors.New("misplaced name")
	default:
		// The rest must be what would follow an IP address.
		var example wire.Address
		example, err = p2p.ParseAddress(context.Background(), "/ip4/127.0.0.1"+m[1:].String())
		named.ID = example.ID
	}
	if err != nil {
		return contact{}, fmt.Errorf("bad peer address %q: write it like /dns/example.org/udp/7340/quic-v1/p2p/12D3KooW… or /dnsaddr/example.org", text)
	}
	return named, nil
}

// nameFollowers keep the peer set told where the named contacts are.
type nameFollowers struct {
	running sync.WaitGroup
	ofPins  map[wire.PeerID][]context.CancelFunc // touched only within network.Call
}

// followNames follows those of the settings.
func (n *Node) followNames(named []contact) {
	n.onClose(func() {
		n.network.Call(func() {}) // after this turn, none is started
		n.names.running.Wait()
	})
	n.network.Call(func() {
		n.names.ofPins = map[wire.PeerID][]context.CancelFunc{}
		for _, c := range named {
			n.follow(c)
		}
	})
}

// repinned hears that the operator has given a peer a new address, or none. That replaces any name that it had.
func (n *Node) repinned(id wire.PeerID, multiaddr string) {
	for _, stop := range n.names.ofPins[id] {
		stop()
	}
	delete(n.names.ofPins, id)
	if c, err := parseContact(multiaddr); err == nil && c.name != nil {
		c.pinned = true
		n.follow(c)
	}
}

// follow goes on until the node stops, or the contact is repinned. Both are called within network.Call.
func (n *Node) follow(c contact) {
	if n.ctx.Err() != nil {
		return
	}
	ctx := n.ctx
	if c.pinned {
		var stop context.CancelFunc
		ctx, stop = context.WithCancel(ctx)
		n.names.ofPins[c.ID] = append(n.names.ofPins[c.ID], stop)
	}
	tell := func(addresses []wire.Address) {
		n.network.Call(func() {
			switch {
			case ctx.Err() != nil:
			case c.pinned:
				n.core.Peers.MovePin(c.ID, addresses)
			default:
				n.core.Peers.Resolved(c.name.String(), addresses)
			}
		})
	}
	n.names.running.Go(func() { followName(ctx, seams.Of(&n.cfg).Resolver, c.name, n.cfg.Log, tell) })
}

// followName calls found with each answer, until ctx ends. It logs only a change
// between working and failing.
func followName(ctx context.Context, resolver seams.Resolver, name ma.Multiaddr, log *slog.Logger, found func([]wire.Address)) {
	var retry time.Duration // zero while the name works
	for {
		addresses, err := p2p.Resolve(ctx, resolver, name)
		switch {
		case ctx.Err() != nil:
			return
		case err == nil:
			if retry > 0 {
				log.Info("a peer's name now resolves", "address", name.String())
			}
			retry = 0
			found(addresses)
		case retry == 0:
			log.Warn("a peer's name does not resolve: the node will keep trying", "address", name.String(), "err", err)
			retry = firstResolveRetry
		default:
			retry = min(2*retry, resolveEvery)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(cmp.Or(retry, resolveEvery)):
		}
	}
}
