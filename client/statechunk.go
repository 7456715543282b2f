package client

import (
	"context"
	"fmt"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// StateChunk fetches the finalized block's header, and its state under a prefix or the largest leftmost
// part of that which fits a chunk. It checks neither. A node serves it only on its --submit port and its admin socket.
func (c *Client) StateChunk(ctx context.Context, prefix proof.Prefix) (*chain.Header, *proof.Chunk, error) {
	return c.stateChunk(ctx, nil, prefix)
}

// HeldStateChunk is StateChunk at one final block. Ask first for api.Finalized, and then by its hash:
// the node keeps that state for two minutes after each call.
func (c *Client) HeldStateChunk(ctx context.Context, at api.BlockID, prefix proof.Prefix) (*chain.Header, *proof.Chunk, error) {
	return c.stateChunk(ctx, &at, prefix)
}

func (c *Client) stateChunk(ctx context.Context, at *api.BlockID, prefix proof.Prefix) (*chain.Header, *proof.Chunk, error) {
	if !prefix.Valid() {
		return nil, nil, api.ErrInvalidParams.With("malformed prefix")
	}
	digits := fmt.Sprintf("%064b", prefix.Bits)[:prefix.Len]
	reply, err := call[api.StateChunk](ctx, c, "tessel_getStateChunk", api.ChunkQuery{Prefix: digits, Block: at})
	if err != nil {
		return nil, nil, err
	}
	header, err := reply.Header.Decode()
	if err != nil {
		return nil, nil, err
	}
	chunk, err := proof.DecodeChunk(reply.Chunk)
	return header, chunk, err
}
