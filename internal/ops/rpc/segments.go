package rpc

import (
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
)

type segmentParams struct {
	Segment chain.Bytes `json:"segment"`
}

func (s *Server) submitSegment(ctx context.Context, p segmentParams) (bool, error) {
	decoded, err := segment.Decode(p.Segment)
	if err != nil {
		return false, api.ErrInvalidParams.With("segment: %v", err)
	}
	return true, rejection(s.cfg.Backend.SubmitSegment(ctx, decoded))
}

// serveSegment is tessel_submitSegment without JSON or hex.
func (s *Server) serveSegment(w http.ResponseWriter, r *http.Request) {
	if err := s.uploadSegment(r); err != nil {
		writeError(w, http.StatusBadRequest, err)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func (s *Server) uploadSegment(r *http.Request) error {
	if r.ContentLength < 0 || r.ContentLength > segment.MaxEncodedBytes {
		return api.ErrLimit.With("a segment needs a Content-Length of at most %d", segment.MaxEncodedBytes)
	}
	encoded := make([]byte, r.ContentLength)
	if _, err := io.ReadFull(r.Body, encoded); err != nil {
		return err
	}
	_, err := s.submitSegment(r.Context(), segmentParams{encoded})
	return err
}

// submitHeader takes a block whose payload has come in segments.
func (s *Server) submitHeader(ctx context.Context, encoded []byte) error {
	header, err := chain.DecodeHeader(encoded)
	if err != nil {
		return api.ErrInvalidParams.With("%v", err)
	}
	err = s.cfg.Backend.SubmitHeader(ctx, header)
	if errors.Is(err, api.ErrUnknown) {
		return err
	}
	return rejection(err)
}
