package storage

import (
	"errors"
	"fmt"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// ErrUnfit marks the fault of a state that shows no damage, but cannot go on. Another is built beside it.
var ErrUnfit = errors.New("the state cannot go on")

// RuledOut is the ErrUnfit of a state that cannot undo a block which finality excludes, or which is invalid.
func RuledOut(block chain.Ref) error {
	return fmt.Errorf("%w: it cannot leave the chain of block %s, which is invalid or ruled out by finality", ErrUnfit, block)
}

// LostHeaders is the error for final headers that should be on disk and are not.
type LostHeaders struct {
	Tip         chain.Ref // the block at Last
	First, Last uint64
}

func (e *LostHeaders) Error() string {
	return fmt.Sprintf("headers %d to %d are missing or damaged on disk", e.First, e.Last)
}

// LostPayload is the same for the body or diff of one block.
type LostPayload struct {
	Header *chain.Header
	Parts  blockstore.Parts
}

func (e *LostPayload) Error() string {
	return fmt.Sprintf("the payload of block %s is missing or damaged on disk", e.Header.Ref())
}

// ReadBlock reads parts of a block, or fails with a *LostPayload. It checks them
// against the header, so no fault of the disk's can pass for the sequencer's.
func ReadBlock(store Store, h *chain.Header, parts blockstore.Parts) (*chain.Block, error) {
	b := &chain.Block{Header: h}
	var lost blockstore.Parts
	var bodyErr, diffErr error
	if parts.Has(blockstore.Body) {
		b.Body, bodyErr = store.Body(h.Ref())
		if IsGone(bodyErr) || (bodyErr == nil && b.Body.Hash() != h.BodyHash) {
			lost |= blockstore.Body
		}
	}
	if parts.Has(blockstore.Diff) {
		b.Diff, diffErr = store.Diff(h.Ref())
		if IsGone(diffErr) || (diffErr == nil && b.Diff.Hash() != h.DiffHash) {
			lost |= blockstore.Diff
		}
	}
	if lost != 0 {
		return nil, &LostPayload{h, lost}
	}
	return b, errors.Join(bodyErr, diffErr)
}

// IsGone reports whether a Store has failed because it does not have a record intact.
func IsGone(err error) bool {
	return errors.Is(err, blockstore.ErrNotFound) || errors.Is(err, blockstore.ErrDamaged)
}

// IsDamage reports whether an error names data that can be fetched or built again.
func IsDamage(err error) bool {
	if err == nil {
		return false
	}
	var headers *LostHeaders
	var payload *LostPayload
	return errors.As(err, &headers) || errors.As(err, &payload) || errors.Is(err, statedb.ErrCorrupt)
}
