package blockstore

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// Terms are what a node judges blocks by, besides the rules of every chain. They can differ from one start to the next.
type Terms struct {
	Checkpoint chain.Ref // zero is none
	// Keys are the sequencer keys under which every saved header was verified, or none if that is not known.
	Keys []chain.Sequencer `json:",omitempty"`
	// Rule names the last embedder's rule that the node was run with.
	Rule string `json:",omitempty"`
}

// ID tells one set of terms from another. It is saved, so it must be the same in every version.
func (t Terms) ID() chain.Hash {
	text := fmt.Appendf(nil, "%d %x %x", t.Checkpoint.Height, t.Checkpoint.Hash[:], t.Rule)
	for _, key := range t.Keys {
		text = fmt.Appendf(text, " %d %x", key.FromHeight, []byte(key.PublicKey))
	}
	return sha256.Sum256(text)
}

// HasKeysOf reports whether Keys are a genesis's.
func (t Terms) HasKeysOf(g *chain.Genesis) bool {
	return slices.EqualFunc(t.Keys, g.Sequencers, func(a, b chain.Sequencer) bool {
		return a.FromHeight == b.FromHeight && bytes.Equal(a.PublicKey, b.PublicKey)
	})
}

// Evidence is what can halt a node. Package finality works out whether it does, under the node's Terms.
type Evidence struct {
	// Conflict is a certificate that has contradicted a final block, or nil.
	Conflict *chain.Certificate
	// Overtaken is former values of Conflict and Progress.Certificate that have yet to reach their files; see uncompared.go.
	Overtaken []*chain.Certificate
	// Verdicts are on blocks up to the base, whatever the checkpoint was. They outlast the blocks.
	Verdicts Verdicts `json:",omitempty"`
	Finding  Finding  `json:",omitzero"`
}

// MaxVerdicts bounds Verdicts. The last of a full list stands for any that found no room.
const MaxVerdicts = 65

// Verdicts lists invalid blocks, highest first. Its methods never change it, so it can be shared.
type Verdicts []chain.Ref

// With is the list with one more block, unless that is zero.
func (v Verdicts) With(block chain.Ref) Verdicts {
	if block.Height == 0 || slices.Contains(v, block) {
		return v
	}
	more := append(slices.Clone(v), block)
	slices.SortStableFunc(more, func(a, b chain.Ref) int { return cmp.Compare(b.Height, a.Height) })
	return more[:min(len(more), MaxVerdicts)]
}

// Highest is zero for an empty list.
func (v Verdicts) Highest() chain.Ref { return cmp.Or(v...) }

// Finding records that finality has been contradicted. The zero value says that it has not.
type Finding struct {
	Cause Cause
	Block chain.Ref
	Rival chain.Hash `json:",omitzero"` // in a conflict, the other block that is final at that height
	// Under is the ID of the terms that it may rest on. It is zero if it holds under any.
	Under chain.Hash `json:",omitzero"`
	// Key is Progress.FinalityKey when it was made. It goes with that key.
	Key chain.Hash `json:",omitzero"`
	// Text stands in for Block and Rival if it is from release d759740e, which saved only a message.
	Text string `json:",omitempty"`
}

// HoldsUnder reports whether there is a finding, and it is known to be true under some terms.
func (f Finding) HoldsUnder(t Terms) bool {
	return f.Permanent() || (f.Cause != "" && f.Under == t.ID())
}

// Permanent reports whether there is a finding that holds under any terms.
func (f Finding) Permanent() bool { return f.Cause != "" && f.Under == chain.Hash{} }

// Cause is the kind of a Finding. Its values are saved.
type Cause string

const (
	CertificateConflicts Cause = "certificate-conflicts" // it names Block
	CheckpointConflicts  Cause = "checkpoint-conflicts"  // it is Block
	ChainsConflict       Cause = "chains-conflict"       // a run ends at Block, and the next does not follow it
	InvalidBlock         Cause = "invalid-block"         // Block is final, but is invalid or follows a block that is ruled out
	InvalidOrExcluded    Cause = "invalid-or-excluded"   // the same, where a checkpoint above the head may be to blame
	EvidenceLost         Cause = "evidence-lost"         // only the head record knows of a halt, which cannot be judged again
)
