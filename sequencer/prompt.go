package sequencer

import (
	"context"
	"crypto"
	"io"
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

func (n promptNode) Rules(ctx context.Context) (*chain.Record, error) {
	return promptly(ctx, n.Node.Rules)
}

func (n promptNode) SubmitRules(ctx context.Context, r *chain.Record, force bool) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return n.Node.SubmitRules(ctx, r, force)
}

// segmentTimeout is how long a key has to sign a segment that the block can do without. It leaves most of callTimeout for the whole block.
const segmentTimeout = time.Second

// promptKey is a key that is not waited for beyond segmentTimeout, or the end of a context. Its call may go on.
type promptKey struct {
	crypto.Signer
	ctx context.Context
}

func (k promptKey) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	ctx, cancel := context.WithTimeout(k.ctx, segmentTimeout)
	defer cancel()
	var signature []byte
	failure := make(chan error, 1)
	go func() {
		var err error
		signature, err = k.Signer.Sign(random, digest, options)
		failure <- err
	}()
	select {
	case err := <-failure:
		return signature, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
