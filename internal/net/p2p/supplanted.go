package p2p

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/quic-go/quic-go"

	"github.com/tessel-network/tessel/wire"
)

// A peer that replaces a connection says so as it closes the old one. Usually nobody hears that, as the
// old one's node has restarted or moved. A node that does hear it has a twin with the same key.
const (
	supplantedMemory = 10 * time.Minute
	maxSupplantings  = 64
)

// Supplanted counts the connections that peers have lately closed for a newer one with this node's id.
type Supplanted struct{ Connections, Peers int }

type supplanting struct {
	by wire.PeerID
	at time.Time
}

// noteSupplanted is called when a connection ends. TCP carries no reason.
func (n *Network) noteSupplanted(c *conn) {
	if c.quic == nil || c.closing {
		return
	}
	if errors.Is(context.Cause(c.quic.Context()), &quic.ApplicationError{Remote: true, ErrorCode: quic.ApplicationErrorCode(network.ConnSupplanted)}) {
		kept := n.supplantings[max(0, len(n.supplantings)-maxSupplantings+1):]
		n.supplantings = append(kept, supplanting{c.id, time.Now()})
	}
}

// Supplanted must be called within a turn.
func (n *Network) Supplanted() Supplanted {
	n.supplantings = slices.DeleteFunc(n.supplantings, func(s supplanting) bool { return time.Since(s.at) > supplantedMemory })
	peers := map[wire.PeerID]bool{}
	for _, s := range n.supplantings {
		peers[s.by] = true
	}
	return Supplanted{len(n.supplantings), len(peers)}
}
