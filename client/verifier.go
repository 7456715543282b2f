package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// ErrUnverified means that a node's answer does not follow from what the
// chain's keys have signed.
var ErrUnverified = errors.New("the node's answer does not verify")

// Verifier checks a node's answers against the signatures of the chain's keys.
//
// That shows a value to be the one in a block that the sequencer signed. For api.Finalized it also
// shows that the block is final, by a certificate or Checkpoint. It cannot show that a block is the
// newest, final or not, nor that no heavier branch has replaced one that is not final: ask by hash, or lower MaxAge.
//
// Whoever holds a retired key can still sign any root and time at the heights that were
// its own. So no such key is believed, unless a block is asked for by hash.
//
// If the genesis lists rules keys, it follows the node's rules record. It is as safe as the best
// that is in Genesis or has been seen through Client; see Current. Without a record only the last key that the
// genesis lists is believed: until the block that is read has reached a rotation, use the file from before it.
// Header and Block then also take an earlier key for a height, so if one has been stolen, follow the parent hashes.
type Verifier struct {
	Client  *Client
	Genesis *chain.Genesis
	// MaxAge refuses with api.ErrTooOld a block that is older by our clock, or is dated further ahead than that. AnyAge refuses none.
	// Zero is a minute for api.Latest, a day for api.Finalized, and any age for a height or a hash.
	// Header and Block apply it only to api.Latest and api.Finalized.
	MaxAge time.Duration
	// Checkpoint, if set, is a block that the caller knows to be final. A node that started from it may have no certificate yet.
	Checkpoint chain.Ref
}

// AnyAge, as Verifier.MaxAge, lets a node pass off any signed block as its latest.
const AnyAge time.Duration = -1

// maxAge is by default as much as an honest node's block can be expected to lag.
func (v Verifier) maxAge(at api.BlockID) time.Duration {
	switch {
	case v.MaxAge != 0:
		return v.MaxAge
	case at.Height != nil || at.Hash != nil:
		return AnyAge
	case at.Finalized:
		return 24 * time.Hour
	}
	return time.Minute
}

// Proved is values, nil for an absent key, with the header that commits to them.
type Proved struct {
	Header *chain.Header
	Values [][]byte
}

// Header fetches a header, and checks its signature and that it is the one asked for.
func (v Verifier) Header(ctx context.Context, at api.BlockID) (*chain.Header, error) {
	return withFinality(ctx, v, at, Verifier.signedHeader, func(h *chain.Header) *chain.Header { return h })
}

func (v Verifier) signedHeader(ctx context.Context, at api.BlockID) (*chain.Header, error) {
	header, err := v.Client.Header(ctx, at)
	if err != nil {
		return nil, err
	}
	return header, v.checkHeader(ctx, header, at)
}

// Block fetches a block, and checks it against its signed header.
func (v Verifier) Block(ctx context.Context, at api.BlockID) (*chain.Block, error) {
	return withFinality(ctx, v, at, Verifier.signedBlock, func(b *chain.Block) *chain.Header { return b.Header })
}

func (v Verifier) signedBlock(ctx context.Context, at api.BlockID) (*chain.Block, error) {
	block, err := v.Client.Block(ctx, at)
	if err != nil {
		return nil, err
	}
	if err := block.Check(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnverified, err)
	}
	return block, v.checkHeader(ctx, block.Header, at)
}

func (v Verifier) checkHeader(ctx context.Context, h *chain.Header, at api.BlockID) error {
	if (at.Height != nil && *at.Height != h.Height) || (at.Hash != nil && *at.Hash != h.Hash()) {
		return fmt.Errorf("%w: asked for block %s and got %s", ErrUnverified, at, h.Ref())
	}
	if h.Ref() != v.Genesis.First() {
		if err := v.Genesis.VerifyHeader(h); err != nil {
			return fmt.Errorf("%w: %w (is the genesis this node's?)", ErrUnverified, err)
		}
	}
	if at.Height != nil && v.Genesis.Record() != nil {
		return v.checkKeyInUse(ctx, h, at)
	} else if at.Height != nil || at.Hash != nil {
		return nil
	}
	// The node has chosen the block. Anyone can answer for the first, however far the chain has come.
	if h.Ref() == v.Genesis.First() && !(at.Finalized && h.Ref() == v.Checkpoint) {
		return api.ErrUnknown.With("the node answers for block %d, which nobody signed; if the chain has no other yet, ask for that block by its height", h.Height)
	}
	return cmp.Or(v.checkKeyInUse(ctx, h, at), v.checkAge(h, at))
}

// checkAge also refuses a block from a signer whose clock was ahead, which could otherwise be replayed until its date.
func (v Verifier) checkAge(h *chain.Header, at api.BlockID) error {
	switch age, limit := time.Since(time.UnixMilli(int64(h.TimeMs))), v.maxAge(at); {
	case limit < 0 || age.Abs() <= limit:
		return nil
	case age < 0:
		return api.ErrTooOld.With("block %s is dated %s ahead of this machine's clock, so its age is unknown", h.Ref(), age.Abs().Round(time.Millisecond))
	default:
		return api.ErrTooOld.With("block %s is %s old", h.Ref(), age.Round(time.Millisecond))
	}
}

// Get reads keys at a block, and checks the proof of each value and absence.
func (v Verifier) Get(ctx context.Context, at api.BlockID, keys ...[]byte) (Proved, error) {
	read := func(v Verifier, ctx context.Context, at api.BlockID) (Proved, error) {
		return v.signedValues(ctx, at, keys)
	}
	return withFinality(ctx, v, at, read, func(p Proved) *chain.Header { return p.Header })
}

func (v Verifier) signedValues(ctx context.Context, at api.BlockID, keys [][]byte) (Proved, error) {
	query := queryFor(at, keys)
	query.Proof = true
	answer, err := v.Client.State(ctx, query)
	if err != nil {
		return Proved{}, err
	}
	if len(answer.Values) != len(keys) || len(answer.Proofs) != len(keys) {
		return Proved{}, fmt.Errorf("%w: it lacks a value or a proof", ErrUnverified)
	}
	header, err := untilThere(ctx, func() (*chain.Header, error) { return v.signedHeader(ctx, api.AtHash(answer.Hash)) }, api.ErrUnknown)
	if err == nil {
		err = v.checkHeader(ctx, header, at)
	}
	if err == nil && at.Height != nil && v.Genesis.Record() == nil { // a height does not say which branch, and a retired key may have signed any
		err = v.checkKeyInUse(ctx, header, at)
	}
	if err == nil {
		err = v.checkAge(header, at)
	}
	if err != nil {
		return Proved{}, err
	}
	values := valuesOf(answer)
	for i, key := range keys {
		if err := proof.Verify(header.StateRoot, key, values[i], answer.Proofs[i]); err != nil {
			return Proved{}, fmt.Errorf("%w: key %#x: %w", ErrUnverified, key, err)
		}
	}
	return Proved{header, values}, nil
}
