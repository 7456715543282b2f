package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

const (
	// maxLinks bounds the headers that are fetched to link a certificate to an older block. Beyond it, reading again is cheaper.
	maxLinks = 64
	// A node that may only be behind is asked maxTries times, tryPause apart.
	maxTries = 10
	tryPause = 100 * time.Millisecond
)

// withFinality reads at a block, and if that is api.Finalized, checks that what was read is final. It reads first and
// asks for the certificate afterwards: a node need keep no state below finality, so in the other order a fast chain would always be ahead.
func withFinality[R any](ctx context.Context, v Verifier, at api.BlockID, read func(Verifier, context.Context, api.BlockID) (R, error), headerOf func(R) *chain.Header) (R, error) {
	return underRules(ctx, v, func(v Verifier) (R, error) {
		if !at.Finalized { // finality may pass a rotation between the read and the check of its key
			return untilThere(ctx, func() (R, error) { return read(v, ctx, at) }, errRetired)
		}
		return untilThere(ctx, func() (R, error) {
			result, err := read(v, ctx, at)
			if err == nil {
				err = v.checkFinal(ctx, headerOf(result).Ref())
			}
			return result, err
		}, api.ErrUnknown, errRetired)
	})
}

// untilThere repeats a call for about a second, while it fails with one of notYet. A node may be a little
// behind its own certificate, and through a balancer each call of a read may reach another node.
func untilThere[R any](ctx context.Context, ask func() (R, error), notYet ...error) (none R, _ error) {
	for try := 1; ; try++ {
		result, err := ask()
		if err == nil {
			return result, nil
		}
		if !slices.ContainsFunc(notYet, func(target error) bool { return errors.Is(err, target) }) || try == maxTries {
			return none, err
		}
		select {
		case <-ctx.Done():
			return none, ctx.Err()
		case <-time.After(tryPause):
		}
	}
}

var errUncertified = fmt.Errorf("%w: it has no certificate", ErrUnverified)

// certificateFrom fetches the node's certificate, and checks that it is signed, and is not below a block.
func (v Verifier) certificateFrom(ctx context.Context, block chain.Ref) (*chain.Certificate, error) {
	certificate, err := v.Client.Certificate(ctx)
	if err != nil {
		return nil, fmt.Errorf("fetching the certificate that makes block %s final: %w", block, err)
	}
	if certificate == nil || certificate.Block.Height < block.Height {
		return nil, fmt.Errorf("%w for block %s or a later one, and yet calls it final", errUncertified, block)
	}
	if err := v.Genesis.VerifyCertificate(certificate); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnverified, err)
	}
	v.known().noteFinal(v.Genesis, certificate)
	return certificate, nil
}

// checkFinal fails unless a block is final by the caller's word, or hashes link it to the node's certificate.
// It fails with api.ErrUnknown if the node may only be behind that certificate.
func (v Verifier) checkFinal(ctx context.Context, block chain.Ref) error {
	if block == v.Checkpoint {
		return nil
	}
	certificate, err := untilThere(ctx, func() (*chain.Certificate, error) { return v.certificateFrom(ctx, block) }, errUncertified)
	if err != nil {
		return err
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
