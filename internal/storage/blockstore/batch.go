package blockstore

import (
	"errors"

	"github.com/tessel-network/tessel/chain"
)

var (
	// ErrNotFound means that the data was never saved, or has been discarded.
	ErrNotFound = errors.New("not held")
	// ErrDamaged means that saved data has failed its checksum, or is not where it was put.
	ErrDamaged = errors.New("damaged on disk")
)

// Parts is a set of the things that can be saved about a block.
type Parts uint8

const (
	Header Parts = 1 << iota
	Body
	Diff
	Invalid // the mark on a signed block that breaks a rule
	// Final is the mark on a header that is linked to a certificate. That it has
	// no rival on disk would prove nothing, as a file may be lost or stale.
	Final

	Payload = Body | Diff
	Whole   = Header | Payload
)

// Has reports whether all of q are in p.
func (p Parts) Has(q Parts) bool { return p&q == q }

// Entry is a saved header, and what else is saved about its block.
type Entry struct {
	Header *chain.Header
	Parts  Parts
}

// Put saves some parts of one block. Its header is saved in the same Put or an
// earlier one.
type Put struct {
	Header *chain.Header // always set, to name the block
	Parts  Parts
	Body   *chain.Body // set if Parts has it
	Diff   *chain.Diff // set if Parts has it
}

// Batch is the changes that share one fsync. A power cut may keep any of its
// Puts, but keeps Discards, Pardons and Progress only together with everything else.
type Batch struct {
	Puts     []Put
	Discards []chain.Ref // blocks that finality has ruled out, removed after the Puts
	Pardons  []chain.Ref // blocks whose Invalid marks are removed, after the Puts
	Progress *Progress   // replaces the last, unless nil
	// Keep, unless nil, has the batch leave a reserve of the disk free. To that end the store may first prune all that it does not name.
	Keep *Retention
}

// Retention says which bodies and diffs are still needed. Headers always are.
type Retention struct {
	From  uint64 // everything from this height up
	Slice Slice  // and this share of what is below
}

// Keeps reports whether the payload at a height is needed.
func (r Retention) Keeps(height uint64) bool { return height >= r.From || r.Slice.Has(height) }

// Slice is a share of old history: of every Every stretches of Blocks heights,
// the one numbered Index. The zero Slice is empty.
type Slice struct{ Blocks, Every, Index uint64 }

// Has reports whether a height is in the slice.
func (s Slice) Has(height uint64) bool {
	return s.Blocks > 0 && s.Every > 0 && height/s.Blocks%s.Every == s.Index
}
