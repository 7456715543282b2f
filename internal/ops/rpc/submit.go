package rpc

import (
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
)

// maxSubmissionBytes admits any valid block, even spelt out write by write.
const maxSubmissionBytes = 5 << 20

func (s *Server) submitMethods() jsonrpc.Methods {
	return jsonrpc.Methods{
		"tessel_status":            jsonrpc.Typed(s.status),
		"tessel_getStateChunk":     jsonrpc.Typed(s.getStateChunk),
		"tessel_submitBlock":       jsonrpc.Typed(s.submitBlock),
		"tessel_submitSegment":     jsonrpc.Typed(s.submitSegment),
		"tessel_submitCertificate": jsonrpc.Typed(s.submitCertificate),
		"tessel_submitRules":       jsonrpc.Typed(s.submitRules),
		"tessel_checkCertifiable":  jsonrpc.Typed(s.checkCertifiable),
	}
}

type submitParams struct {
	Block jsontext.Value `json:"block"`
}

// submitBlock takes a block packed as hex, or as tessel_getBlock returns it.
func (s *Server) submitBlock(ctx context.Context, p submitParams) (chain.Ref, error) {
	block, err := decodeBlock(p.Block)
	if err != nil {
		return chain.Ref{}, api.ErrInvalidParams.With("block: %.200s", err)
	}
	return block.Header.Ref(), rejection(s.cfg.Backend.SubmitBlock(ctx, block))
}

func decodeBlock(raw jsontext.Value) (*chain.Block, error) {
	if raw.Kind() == '{' {
		var spelt api.Block
		if err := json.Unmarshal(raw, &spelt); err != nil {
			return nil, err
		}
		return spelt.Decode()
	}
	if raw.Kind() == '"' {
		raw = raw[1 : len(raw)-1] // hex needs no escapes, so this spares a pass over 2 MB
	}
	var packed chain.Bytes
	if err := packed.UnmarshalText(raw); err != nil {
		return nil, err
	}
	return api.UnpackBlock(packed)
}

type certificateParams struct {
	Certificate chain.Bytes `json:"certificate"`
	Force       bool        `json:"force"`
}

func (s *Server) submitCertificate(ctx context.Context, p certificateParams) (chain.Ref, error) {
	certificate, err := chain.DecodeCertificate(p.Certificate)
	if err != nil {
		return chain.Ref{}, api.ErrInvalidParams.With("certificate: %v", err)
	}
	if p.Force {
		return certificate.Block, rejection(s.cfg.Backend.ForceCertificate(ctx, certificate))
	}
	return certificate.Block, rejection(s.cfg.Backend.SubmitCertificate(ctx, certificate))
}

type rulesParams struct {
	Record *chain.Record `json:"record"`
	Force  bool          `json:"force"`
}

func (s *Server) submitRules(ctx context.Context, p rulesParams) (chain.RecordID, error) {
	if p.Record == nil {
		return chain.RecordID{}, api.ErrInvalidParams.With("record is missing")
	}
	return p.Record.ID(), rejection(s.cfg.Backend.SubmitRules(ctx, p.Record, p.Force))
}

type certifiableParams struct {
	Block    chain.Ref `json:"block"`
	Previous chain.Ref `json:"previous"`
}

func (s *Server) checkCertifiable(ctx context.Context, p certifiableParams) (bool, error) {
	if p.Block.Hash == (chain.Hash{}) {
		return false, api.ErrInvalidParams.With("block needs a height and a hash")
	}
	return true, rejection(s.cfg.Backend.CheckCertifiable(ctx, p.Block, p.Previous))
}

func rejection(err error) error {
	if err != nil && !errors.Is(err, api.ErrRejected) && !errors.Is(err, api.ErrOutcomeUnknown) {
		rejected := api.ErrRejected.With("%v", err)
		rejected.Data.Invalid = errors.Is(err, chain.ErrInvalid)
		return rejected
	}
	return err
}

// serveUpload is tessel_submitBlock without JSON or hex. Every millisecond
// between signing and publishing is lag for every node in the network.
func (s *Server) serveUpload(w http.ResponseWriter, r *http.Request) {
	err := s.uploadBlock(r)
	if err != nil {
		writeError(w, http.StatusBadRequest, err)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func (s *Server) uploadBlock(r *http.Request) error {
	packed := make([]byte, r.ContentLength)
	if _, err := io.ReadFull(r.Body, packed); err != nil {
		return err
	}
	if len(packed) == chain.HeaderBytes {
		return s.submitHeader(r.Context(), packed)
	}
	block, err := api.UnpackBlock(packed)
	if err != nil {
		return api.ErrInvalidParams.With("%v", err)
	}
	return rejection(s.cfg.Backend.SubmitBlock(r.Context(), block))
}

func refuseUpload(w http.ResponseWriter, _ *http.Request) {
	writeError(w, http.StatusNotFound, api.ErrNoMethod.With("blocks are accepted only on the node's --submit port and its admin socket"))
}

func writeError(w http.ResponseWriter, status int, err error) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.MarshalWrite(w, jsonrpc.ErrorOf(err)) // if the caller has gone, nobody is left to tell
}
