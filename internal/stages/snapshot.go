package stages

import (
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// MissingState lists the parts of a snapshot that are neither imported nor being
// imported, and the lowest height at which a chunk will do.
func (s *Stages) MissingState() (minHeight uint64, prefixes []proof.Prefix) { return 0, nil }

// OfferChunk checks a chunk against a final block and imports it. An error that
// wraps chain.ErrMismatch blames the supplier; any other blames nobody.
func (s *Stages) OfferChunk(at chain.Ref, chunk *proof.Chunk, done func(error)) {}

// ReadChunk passes done the state under a prefix, or its leftmost part, at the
// finalized block or at minHeight if that is higher. It passes nil if it cannot.
func (s *Stages) ReadChunk(minHeight uint64, prefix proof.Prefix, done func(chain.Ref, *proof.Chunk)) {
}
