package seal

import (
	"context"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

// WatcherNode is the watcher's own node: a *client.Client, or a *node.Node. A wrapper should embed that, since
// Certify also uses its Status and its Certificate. The two types declare those differently.
type WatcherNode interface {
	CheckCertifiable(ctx context.Context, block, previous chain.Ref) error
	ForceCertificate(context.Context, *chain.Certificate) error
	Rules(context.Context) (*chain.Record, error)
}

type remoteNode interface {
	Status(context.Context) (api.Status, error)
	Certificate(context.Context) (*chain.Certificate, error)
}

type embeddedNode interface {
	Status() api.Status
	Certificate() *chain.Certificate
}

// statusOf is zero for a node that gives none.
func statusOf(ctx context.Context, node WatcherNode) (api.Status, error) {
	switch node := node.(type) {
	case remoteNode:
		return node.Status(ctx)
	case embeddedNode:
		return node.Status(), nil
	}
	return api.Status{}, nil
}

// certificateOf is the highest that a node has, or nil if it gives none.
func certificateOf(ctx context.Context, node WatcherNode) (c *chain.Certificate) {
	switch node := node.(type) {
	case remoteNode:
		c, _ = node.Certificate(ctx)
	case embeddedNode:
		c = node.Certificate()
	}
	return c
}
