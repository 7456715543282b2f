// Package vet judges a rules record that an operator submits, before anybody else sees it. A published record cannot be
// taken back, and a mistaken one can halt or silence every node. So a node and the signers both ask Record, each with what it knows.
package vet

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// maxNumberStep keeps a slip of the hand from using up the numbers of rules records.
const maxNumberStep = 1000

// Known is what the judge of a record knows about the chain.
type Known struct {
	Doubt     error  // why the rest may be out of date, or nil
	Confirmed uint64 // the highest block that may be confirmed
	Final     uint64 // the highest that is settled, or final on the judge's chain
	Certified uint64 // the highest that a certificate names
	Number    uint64 // the highest of any record, if that is above the one in force
	// Retired lists the finality keys that are known to have been replaced.
	Retired []chain.Bytes
	// OffChain is why the block of NewCertificate is not on the judge's chain, or nil.
	OffChain error
}

// NewCertificate is the certificate of the next genesis's record, unless the record in force has it too. A running node takes
// it only with a new finality key. But to a node with an older genesis file any key may be new, so each one must be true.
func NewCertificate(current, next *chain.Genesis) *chain.Certificate {
	if bytes.Equal(next.Record().Certificate, current.NextRecord().Certificate) {
		return nil
	}
	return next.Record().FinalityCertificate()
}

// Number fails if a record's is far above the last.
func Number(r *chain.Record, last uint64) error {
	if r.Number > last+maxNumberStep {
		return fmt.Errorf("its number is far above the last, which is %d; destroy every copy of it, or else force it at a node", last)
	}
	return nil
}

// Record says what is wrong with the record of a genesis that With has made from the current one, or returns nil.
// Force lifts the refusals that a revocation or a wrong certificate calls for.
func Record(current, next *chain.Genesis, k Known, force bool) error {
	r, fresh := next.Record(), NewCertificate(current, next)
	own := r.FinalityCertificate()
	from, rotates := current.FirstChange(next)
	rekeys := !bytes.Equal(r.FinalityKey, current.CurrentFinalityKey())
	final := max(k.Final, current.FinalHeight)
	if fresh != nil && (rekeys || k.OffChain == nil) {
		final = max(final, fresh.Block.Height)
	}

	if err := Number(r, max(k.Number, current.Record().ID().Number)); err != nil {
		return err
	} else if err := next.CheckNewKeys(current); err != nil {
		return err
	}
	switch {
	case force:
	case k.Doubt != nil:
		return k.Doubt
	case rotates && from <= k.Confirmed:
		return fmt.Errorf("it changes the key of block %d, and block %d may be confirmed; name a later height, or use force to void those blocks", from, k.Confirmed)
	case rekeys && own == nil:
		return errors.New("it goes back to the founding finality key, and has no certificate of it")
	case fresh != nil && k.OffChain != nil:
		return fmt.Errorf("its certificate is for block %s: %w; use force only to leave a wrong certificate", fresh.Block, k.OffChain)
	case rekeys && own.Block.Height < k.Certified:
		return fmt.Errorf("its certificate is for block %s, and block %d is certified already; stop the watcher, and attach a later one", own.Block, k.Certified)
	case r.FinalHeight < current.FinalHeight:
		return fmt.Errorf("its finalHeight is below the last, which is %d, so a retired key would count again", current.FinalHeight)
	}
	switch {
	case rotates && own != nil && from <= own.Block.Height:
		return fmt.Errorf("it changes the key of block %d, and its own certificate makes block %s final", from, own.Block)
	case rekeys && slices.ContainsFunc(append(slices.Clip(k.Retired), current.FinalityKey), func(key chain.Bytes) bool { return bytes.Equal(key, r.FinalityKey) }):
		return errors.New("its finality key has been used before, so that key's old certificates would count again")
	case r.FinalHeight > final:
		return fmt.Errorf("its finalHeight is above %d, the highest that is settled or final, so it could retire the key in use", final)
	}
	return nil
}
