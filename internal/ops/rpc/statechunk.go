package rpc

import (
	"context"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/feed"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/stages"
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
	if err := jsonrpc.Reserve(ctx, 4*proof.MaxChunkBytes); err != nil { // as it is, encoded, and twice that as hex
		return api.StateChunk{}, err
	}
	header, chunk, err := s.chunk(q.Block, prefix)
	if err != nil {
		return api.StateChunk{}, feed.Refusal(err)
	}
	return api.StateChunk{Header: api.HeaderOf(header), Chunk: chunk.Encode()}, nil
}

func (s *Server) chunk(at *api.BlockID, prefix proof.Prefix) (*chain.Header, *proof.Chunk, error) {
	if at == nil {
		return s.node.Chain.Chunk(prefix)
	}
	header, chunk, err := s.node.Chain.Held(stages.Selector(*at), prefix, proof.MaxChunkBytes)
	if err == nil && header.Height > s.node.Chain.Status().Finalized.Height {
		err = api.ErrUnknown.With("block %s is not final", header.Ref())
	}
	return header, chunk, err
}
