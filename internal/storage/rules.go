package storage

import "github.com/tessel-network/tessel/chain"

// UnderSavedRules is a genesis under the best of its own rules record and the saved copies that its rules keys have signed.
func UnderSavedRules(g *chain.Genesis, copies [2][]byte) *chain.Genesis {
	for _, encoded := range copies {
		if r, err := chain.DecodeRecord(encoded); err == nil {
			if next, err := g.With(r); err == nil {
				g = next
			}
		}
	}
	return g
}
