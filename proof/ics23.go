package proof

import (
	"errors"
	"fmt"

	ics23 "github.com/cosmos/ics23/go"

	"github.com/tessel-network/tessel/chain"
)

// ErrUnproved means that a proof or a chunk does not follow from the root.
var ErrUnproved = errors.New("not proved by the state root")

// maxProofBytes is above the longest proof: that of an absence between two of the largest keys and values, each 256 levels down.
const maxProofBytes = 160 << 10

// Verify checks an encoded ICS-23 CommitmentProof that key has this value, or
// is absent if value is nil. ICS-23 cannot express absence from an empty
// state; there the zero root says it all, and the proof is empty.
// It takes a single proof, as a node sends, and no batch.
func Verify(root chain.Hash, key, value, encoded []byte) (err error) {
	if root == (chain.Hash{}) && value == nil {
		return nil
	}
	// The library indexes into what it is given, and proofs come from strangers.
	defer func() {
		if recover() != nil {
			err = fmt.Errorf("key %x: malformed proof: %w", key, ErrUnproved)
		}
	}()
	var p ics23.CommitmentProof
	if len(encoded) <= maxProofBytes && p.Unmarshal(encoded) == nil && (p.GetExist() != nil || p.GetNonexist() != nil) {
		if value == nil && ics23.VerifyNonMembership(ics23.SmtSpec, root[:], &p, key) {
			return nil
		}
		if value != nil && ics23.VerifyMembership(ics23.SmtSpec, root[:], &p, key, value) {
			return nil
		}
	}
	return fmt.Errorf("key %x: %w", key, ErrUnproved)
}

// Branch is a key and its value, with the siblings of its path from the root down.
type Branch struct {
	Key, Value []byte
	Siblings   []chain.Hash
}

// Presence encodes the ICS-23 proof of a branch.
func Presence(b *Branch) ([]byte, error) {
	return (&ics23.CommitmentProof{Proof: &ics23.CommitmentProof_Exist{Exist: b.existence()}}).Marshal()
}

// Absence encodes the ICS-23 proof that a key lies between two neighbours in
// path order. A neighbour is nil at an end of the tree.
func Absence(key []byte, left, right *Branch) ([]byte, error) {
	if left == nil && right == nil {
		return []byte{}, nil
	}
	p := &ics23.NonExistenceProof{Key: key, Left: left.existence(), Right: right.existence()}
	return (&ics23.CommitmentProof{Proof: &ics23.CommitmentProof_Nonexist{Nonexist: p}}).Marshal()
}

func (b *Branch) existence() *ics23.ExistenceProof {
	if b == nil {
		return nil
	}
	path := PathOf(b.Key)
	n := len(b.Siblings)
	steps, ops := make([]*ics23.InnerOp, n), make([]ics23.InnerOp, n)
	operands := make([]byte, 0, n*33)
	for depth, sibling := range b.Siblings {
		operands = append(append(operands, InnerDomain), sibling[:]...)
		operand, op := operands[depth*33:], &ops[depth]
		op.Hash, op.Prefix = ics23.HashOp_SHA256, operand
		if Bit(&path, depth) == 0 {
			op.Prefix, op.Suffix = operand[:1], operand[1:]
		}
		steps[n-1-depth] = op
	}
	return &ics23.ExistenceProof{Key: b.Key, Value: b.Value, Leaf: ics23.SmtSpec.LeafSpec, Path: steps}
}
