// Package node runs a Tessel full node: it opens the disk, joins the network,
// follows the chain and answers queries.
package node

import (
	"context"
	"errors"

	"github.com/tessel-network/tessel/chain"
)

var errNotWired = errors.New("the node is not wired yet")

// Node is a running full node. Its methods are safe for concurrent use.
type Node struct{ done chan struct{} }

// Start opens the data directory and the ports, and returns once the node listens.
func Start(cfg Config) (*Node, error) {
	if err := cfg.setDefaults(); err != nil {
		return nil, err
	}
	return nil, errNotWired
}

// Addresses are the multiaddrs, QUIC first, at which others can reach the node.
func (n *Node) Addresses() []string { return nil }

// RPCURL is where the node serves JSON-RPC, or empty.
func (n *Node) RPCURL() string { return "" }

// SubmitBlock publishes a block that the caller has signed.
func (n *Node) SubmitBlock(ctx context.Context, b *chain.Block) error { return errNotWired }

// SubmitCertificate publishes a finality certificate.
func (n *Node) SubmitCertificate(ctx context.Context, c *chain.Certificate) error { return errNotWired }

// Done is closed when the node must stop, because of Close or of a failure
// such as a full disk. Close then says why.
func (n *Node) Done() <-chan struct{} { return n.done }

// Close stops the node, waits for it, and returns the failure that stopped it, if any.
func (n *Node) Close() error { return nil }
