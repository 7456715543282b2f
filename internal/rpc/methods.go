package rpc

import (
	"context"
	"errors"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/jsonrpc"
	"github.com/tessel-network/tessel/internal/monitor"
	"github.com/tessel-network/tessel/internal/stages"
)

const (
	// MaxKeys bounds one query. With the largest values that is 64 MiB, so any
	// query of more than lightKeys counts as heavy.
	MaxKeys   = 1024
	lightKeys = 4
	// maxAnswerBytes bounds an answer's values and proofs, before they double as hex.
	maxAnswerBytes = 8 << 20
)

func (s *Server) publicMethods() jsonrpc.Methods {
	return jsonrpc.Methods{
		"tessel_status":      jsonrpc.Typed(s.status),
		"tessel_report":      s.report(false),
		"tessel_getHeader":   jsonrpc.Typed(s.getHeader),
		"tessel_getBlock":    jsonrpc.Typed(s.getBlock),
		"tessel_getState":    jsonrpc.Typed(s.getState),
		"tessel_subscribe":   jsonrpc.Typed(s.subscribe),
		"tessel_unsubscribe": jsonrpc.Typed(unsubscribe),
	}
}

func (s *Server) status(context.Context, jsonrpc.None) (api.Status, error) {
	return monitor.StatusOf(s.cfg.Chain.Status(), s.cfg.Backend.PeerCounts(), s.cfg.Backend.Addresses()), nil
}

type reportParams struct {
	History bool `json:"history"`
}

func (s *Server) report(private bool) jsonrpc.Method {
	return jsonrpc.Typed(func(_ context.Context, p reportParams) (api.Report, error) {
		return s.cfg.Report(private, p.History), nil
	})
}

type blockParams struct {
	Block api.BlockID `json:"block"`
}

func (s *Server) getHeader(_ context.Context, p blockParams) (api.Header, error) {
	header, err := s.cfg.Chain.Header(stages.Selector(p.Block))
	if err != nil {
		return api.Header{}, Refusal(err)
	}
	return api.HeaderOf(header), nil
}

func (s *Server) getBlock(ctx context.Context, p blockParams) (api.Block, error) {
	if err := jsonrpc.Heavy(ctx); err != nil {
		return api.Block{}, err
	}
	block, err := s.cfg.Chain.Block(stages.Selector(p.Block))
	if err != nil {
		return api.Block{}, Refusal(err)
	}
	return api.BlockOf(block), nil
}

func (s *Server) getState(ctx context.Context, q api.Query) (*api.Answer, error) {
	keys, err := checkedKeys(q.Keys)
	if err != nil {
		return nil, err
	}
	if len(keys) > lightKeys {
		if err := jsonrpc.Heavy(ctx); err != nil {
			return nil, err
		}
	}
	s.blocks.wait()
	found, err := s.cfg.Chain.State(stages.Selector(q.Block), keys, q.Proof)
	if err != nil {
		return nil, Refusal(err)
	}
	if now := uint64(time.Now().UnixMilli()); q.MaxAgeMs != nil && now > found.Header.TimeMs {
		if age := now - found.Header.TimeMs; age > *q.MaxAgeMs {
			return nil, api.ErrTooOld.With("block %s is %d ms old", found.Header.Ref(), age)
		}
	}
	return answerOf(found)
}

func checkedKeys(given []chain.Bytes) ([][]byte, error) {
	if given == nil {
		return nil, api.ErrInvalidParams.With(`"keys" is missing`)
	}
	if len(given) > MaxKeys {
		return nil, api.ErrLimit.With("a query has at most %d keys", MaxKeys)
	}
	keys := make([][]byte, len(given))
	for i, key := range given {
		if len(key) == 0 || len(key) > chain.MaxKeyBytes {
			return nil, api.ErrInvalidParams.With("keys/%d: a key has 1 to %d bytes", i, chain.MaxKeyBytes)
		}
		keys[i] = key
	}
	return keys, nil
}

func answerOf(found stages.Answer) (*api.Answer, error) {
	h, size := found.Header, 0
	answer := &api.Answer{Height: h.Height, Hash: h.Hash(), StateRoot: h.StateRoot, Stale: found.Stale}
	for _, value := range found.Values {
		answer.Values, size = append(answer.Values, api.OrNull(value)), size+len(value)
	}
	for _, proof := range found.Proofs {
		answer.Proofs, size = append(answer.Proofs, proof), size+len(proof)
	}
	if size > maxAnswerBytes {
		return nil, api.ErrLimit.With("the answer would hold over %d bytes; ask for fewer keys", maxAnswerBytes)
	}
	return answer, nil
}

// Refusal gives an error of the stages its code.
func Refusal(err error) error {
	switch {
	case errors.Is(err, stages.ErrNotLive):
		return &api.Error{Code: api.ErrNotLive.Code, Message: err.Error()}
	case errors.Is(err, stages.ErrUnknown):
		return &api.Error{Code: api.ErrUnknown.Code, Message: err.Error()}
	}
	return err
}
