package rpc

import (
	"context"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/ops/feed"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/proof"
)

func (s *Server) getStateChunk(ctx context.Context, q api.ChunkQuery) (api.StateChunk, error) {
	var prefix proof.Prefix
	for _, digit := range q.Prefix {
		if prefix.Len == proof.MaxPrefixBits || (digit != '0' && digit != '1') {
			return api.StateChunk{}, api.ErrInvalidParams.With("a prefix is at most %d binary digits", proof.MaxPrefixBits)
		}
		prefix = prefix.Child(int(digit - '0'))
	}
	if err := jsonrpc.Hold(ctx, (1+heldPerByte)*proof.MaxChunkBytes); err != nil { // encoding copies it
		return api.StateChunk{}, err
	}
	header, chunk, err := s.node.Chain.Chunk(prefix)
	if err != nil {
		return api.StateChunk{}, feed.Refusal(err)
	}
	return api.StateChunk{Header: api.HeaderOf(header), Chunk: chunk.Encode()}, nil
}
