package rpc

import (
	"context"
	"net/http"

	"github.com/go-json-experiment/json"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/feed"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/proof"
)

func (s *Server) getStateChunk(ctx context.Context, q api.ChunkQuery) (api.StateChunk, error) {
	header, chunk, err := s.encodedChunk(ctx, q)
	if err != nil {
		return api.StateChunk{}, err
	}
	return api.StateChunk{Header: api.HeaderOf(header), Chunk: chunk}, nil
}

// serveChunk is tessel_getStateChunk with a reply in bytes. Hex in JSON would double the cost of copying a state.
func (s *Server) serveChunk(w http.ResponseWriter, r *http.Request) {
	var q api.ChunkQuery
	if err := json.UnmarshalRead(r.Body, &q, json.RejectUnknownMembers(true)); err != nil {
		writeError(w, http.StatusBadRequest, api.ErrInvalidParams.With("%.200s", err))
		return
	}
	header, chunk, err := s.encodedChunk(r.Context(), q)
	if err != nil {
		writeError(w, http.StatusBadRequest, err)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = w.Write(header.Encode()) // if the caller has gone, nobody is left to tell
	_, _ = w.Write(chunk)
}

func refuseChunk(w http.ResponseWriter, _ *http.Request) {
	writeError(w, http.StatusNotFound, api.ErrNoMethod.With("the state is served only on the node's --submit port and its admin socket"))
}

func (s *Server) encodedChunk(ctx context.Context, q api.ChunkQuery) (*chain.Header, []byte, error) {
	var prefix proof.Prefix
	for _, digit := range q.Prefix {
		if prefix.Len == proof.MaxPrefixBits || (digit != '0' && digit != '1') {
			return nil, nil, api.ErrInvalidParams.With("a prefix is at most %d binary digits", proof.MaxPrefixBits)
		}
		prefix = prefix.Child(int(digit - '0'))
	}
	if err := jsonrpc.Reserve(ctx, 4*proof.MaxChunkBytes); err != nil { // as it is, encoded, and twice that as hex
		return nil, nil, err
	}
	header, chunk, err := s.chunk(ctx, q.Block, prefix)
	if err != nil {
		return nil, nil, feed.Refusal(err)
	}
	return header, chunk.Encode(), nil
}

func (s *Server) chunk(ctx context.Context, at *api.BlockID, prefix proof.Prefix) (*chain.Header, *proof.Chunk, error) {
	if at == nil {
		return s.node.Chain.Chunk(prefix, jsonrpc.Idle(ctx))
	}
	header, chunk, err := s.node.Chain.Held(feed.Select(ctx, *at), prefix, proof.MaxChunkBytes)
	if err == nil && header.Height > s.node.Chain.Status().Finalized.Height {
		err = api.ErrUnknown.With("block %s is not final", header.Ref())
	}
	return header, chunk, err
}
