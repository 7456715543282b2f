package finality

import "github.com/tessel-network/tessel/chain"

// Conflict is the certificate that has halted the node by contradicting another, or nil.
func (t *Tracker) Conflict() *chain.Certificate {
	if !t.evidence.Finding.Permanent() {
		return nil
	}
	return t.evidence.Conflict
}
