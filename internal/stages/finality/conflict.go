package finality

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// Conflict is the certificate that has halted the node by contradicting another, or nil.
func (t *Tracker) Conflict() *chain.Certificate {
	if !t.evidence.Finding.Permanent() {
		return nil
	}
	return t.evidence.Conflict
}

// EndsRun reports whether a final block has no final child yet. The chain of a higher certificate may still turn out to pass it by.
func (t *Tracker) EndsRun(block chain.Ref) bool {
	return slices.ContainsFunc(t.allRuns(), func(r blockstore.Run) bool { return r.End() == block })
}

// PassedBy reports whether the node has halted for good because a higher final chain does not have a final block.
func (t *Tracker) PassedBy(block chain.Ref) bool {
	f := t.evidence.Finding
	return f.Permanent() && f.Cause == blockstore.ChainsConflict && f.Block == block
}
