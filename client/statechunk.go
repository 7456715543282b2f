package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/go-json-experiment/json"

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
	query, err := json.Marshal(api.ChunkQuery{Prefix: digits, Block: at})
	if err != nil {
		return nil, nil, err
	}
	status, reply, err := c.post(ctx, "/chunk", "application/json", query)
	if err != nil {
		return nil, nil, err
	}
	if status != http.StatusOK || len(reply) < chain.HeaderBytes {
		err := c.refusal("give a chunk of its state", status, reply)
		if _, refused := errors.AsType[*api.Error](err); !refused && status == http.StatusNotFound {
			err = fmt.Errorf("%w; if it is a node, it is too old for this: upgrade it", err)
		}
		return nil, nil, err
	}
	header, err := chain.DecodeHeader(reply[:chain.HeaderBytes])
	if err != nil {
		return nil, nil, err
	}
	chunk, err := proof.DecodeChunk(reply[chain.HeaderBytes:])
	return header, chunk, err
}
