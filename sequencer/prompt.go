package sequencer

import (
	"context"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

// callTimeout is how long a member's node, or an engine that is asked for its head, has to answer.
// One that hangs must not hold up a chain that another member could build.
const callTimeout = 3 * time.Second

func promptly[T any](ctx context.Context, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return call(ctx)
}

// promptNode is a Node whose reads end within callTimeout.
type promptNode struct{ Node }

func (n promptNode) Status(ctx context.Context) (api.Status, error) {
	return promptly(ctx, n.Node.Status)
}

func (n promptNode) Header(ctx context.Context, at api.BlockID) (*chain.Header, error) {
	return promptly(ctx, func(ctx context.Context) (*chain.Header, error) { return n.Node.Header(ctx, at) })
}

func (n promptNode) Block(ctx context.Context, at api.BlockID) (*chain.Block, error) {
	return promptly(ctx, func(ctx context.Context) (*chain.Block, error) { return n.Node.Block(ctx, at) })
}
