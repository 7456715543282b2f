package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

const (
	// maxLinks bounds the headers that are fetched to link a certificate to an older block. Beyond it, reading again is cheaper.
	maxLinks = 64
	// A node that has yet to apply its certificate's block is asked finalityTries times, finalityPause apart.
	finalityTries = 10
	finalityPause = 100 * time.Millisecond
)

// withFinality reads at a block, and if that is api.Finalized, checks that what was read is final. It reads first and
// asks for the certificate afterwards: a node need keep no state below finality, so in the other order a fast chain would always be ahead.
func withFinality[R any](ctx context.Context, v Verifier, at api.BlockID, read func(context.Context, api.BlockID) (R, error), headerOf func(R) *chain.Header) (none R, _ error) {
	for try := 1; ; try++ {
		result, err := read(ctx, at)
		if err == nil && at.Finalized {
			err = v.checkFinal(ctx, headerOf(result).Ref())
		}
		if err == nil {
			return result, nil
		}
		if !at.Finalized || !errors.Is(err, api.ErrUnknown) || try == finalityTries {
			return none, err
		}
		select {
		case <-ctx.Done():
			return none, ctx.Err()
		case <-time.After(finalityPause):
		}
	}
}

// checkFinal fails unless a block is final by the caller's word, or hashes link it to the node's certificate.
// It fails with api.ErrUnknown if the node may only be behind that certificate.
func (v Verifier) checkFinal(ctx context.Context, block chain.Ref) error {
	if block == v.Checkpoint || block == v.Genesis.First() {
		return nil
	}
	certificate, err := v.Client.Certificate(ctx)
	if err != nil {
		return fmt.Errorf("fetching the certificate that makes block %s final: %w", block, err)
	}
	if certificate == nil {
		return fmt.Errorf("%w: it calls block %s final, and has no certificate", ErrUnverified, block)
	}
	if err := v.Genesis.VerifyCertificate(certificate); err != nil {
		return fmt.Errorf("%w: %w", ErrUnverified, err)
	}
	final := certificate.Block
	if final.Height > block.Height && final.Height-block.Height > maxLinks {
		return api.ErrUnknown.With("the node's finalized block, %s, is far behind its certificate for block %s", block, final)
	}
	for final.Height > block.Height {
		h, err := v.Client.Header(ctx, api.AtHash(final.Hash))
		if err != nil {
			return fmt.Errorf("linking block %s to the certificate for block %s: %w", block, certificate.Block, err)
		}
		if h.Ref() != final {
			return fmt.Errorf("%w: asked for block %s and got %s", ErrUnverified, final, h.Ref())
		}
		final = h.ParentRef()
	}
	if final != block {
		return fmt.Errorf("%w: it calls block %s final, which does not follow from its certificate for block %s", ErrUnverified, block, certificate.Block)
	}
	return nil
}
