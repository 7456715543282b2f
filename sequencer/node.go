package sequencer

import (
	"context"
	"errors"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

// Node is the sequencer's own node: a *client.Client of its --submit port or its admin socket.
// A wrapper should embed that. It is used by several goroutines at once.
type Node interface {
	seal.Node
	Status(context.Context) (api.Status, error)
	Header(context.Context, api.BlockID) (*chain.Header, error)
	Block(context.Context, api.BlockID) (*chain.Block, error)
	StateChunk(context.Context, proof.Prefix) (*chain.Header, *proof.Chunk, error)
	HeldStateChunk(context.Context, api.BlockID, proof.Prefix) (*chain.Header, *proof.Chunk, error)
	Certificate(context.Context) (*chain.Certificate, error)
	ForceCertificate(context.Context, *chain.Certificate) error
	Rules(context.Context) (*chain.Record, error)
	SubmitRules(ctx context.Context, r *chain.Record, force bool) error
}

// gaplessNode is a Node that calls a final block pruned if it lacks it. It may
// never fill such a gap, and its state makes up for that as it does for pruning.
type gaplessNode struct{ Node }

func (n gaplessNode) Header(ctx context.Context, at api.BlockID) (*chain.Header, error) {
	return readPastGap(ctx, n.Node, at, n.Node.Header)
}

func (n gaplessNode) Block(ctx context.Context, at api.BlockID) (*chain.Block, error) {
	return readPastGap(ctx, n.Node, at, n.Node.Block)
}

func readPastGap[T any](ctx context.Context, node Node, at api.BlockID, read func(context.Context, api.BlockID) (*T, error)) (*T, error) {
	found, err := read(ctx, at)
	if !errors.Is(err, api.ErrUnknown) || at.Height == nil {
		return found, err
	}
	if status, silent := node.Status(ctx); silent != nil || status.Finalized.Height < *at.Height {
		return nil, err
	}
	if found, err = read(ctx, at); errors.Is(err, api.ErrUnknown) { // or else it has only just come
		return nil, api.ErrPruned.With("the node lacks final block %d: %v", *at.Height, err)
	}
	return found, err
}

// holdingSource is a stateSource that stays at one block, so that pruning cannot outrun it.
// A node may end or refuse that, as for want of disk. The fetch then moves on with finality.
type holdingSource struct {
	Node
	at api.BlockID
}

func (s *holdingSource) StateChunk(ctx context.Context, prefix proof.Prefix) (*chain.Header, *proof.Chunk, error) {
	if header, chunk, err := s.HeldStateChunk(ctx, s.at, prefix); err == nil {
		s.at = api.AtHash(header.Hash())
		return header, chunk, nil
	}
	s.at = api.Finalized
	return s.Node.StateChunk(ctx, prefix)
}
