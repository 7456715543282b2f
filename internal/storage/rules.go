package storage

import (
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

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

// MendRules reports each copy of the rules record that is lost or damaged, and writes it again if the other is sound.
// One that holds another sound record may be from a power cut, and is no damage.
func MendRules(store *blockstore.Store, g *chain.Genesis) error {
	if mark := store.Progress().Rules; g == nil || g.Rules == nil || mark.Keys != g.Rules.ID() {
		return nil // no record has been saved under these keys
	}
	bare := &chain.Genesis{ // with no record, so that any sound one is better
		ChainID: g.ChainID, Block0: g.Block0, Sequencers: g.Sequencers, FinalityKey: g.FinalityKey, MaxFinalAge: g.MaxFinalAge,
		Rules: &chain.Rules{Keys: g.Rules.Keys, Threshold: g.Rules.Threshold},
	}
	var sound [][]byte
	for i, encoded := range store.Rules() {
		if UnderSavedRules(bare, [2][]byte{encoded}).Record() != nil {
			sound = append(sound, encoded)
		} else {
			store.ReportRules(i)
		}
	}
	if len(sound) == 1 {
		return store.SaveRules(sound[0])
	}
	return nil
}
