package refchain

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	"github.com/tessel-network/tessel/chain"
)

// ChainID is the id of every generated chain. Their keys tell them apart.
const ChainID = 1337

// GenesisTimeMs is the time of block 0 of every generated chain, early enough
// for a full history at one block every 2 seconds to end in the past.
const GenesisTimeMs = 1_700_000_000_000

// Network is a genesis with its secret keys. Anyone who knows the seed has
// them, so it is for tests and development only.
type Network struct {
	Genesis      *chain.Genesis
	SequencerKey ed25519.PrivateKey
	FinalityKey  ed25519.PrivateKey
}

// NewNetwork derives a network from a seed.
func NewNetwork(seed uint64) Network {
	sequencer, finality := derive("sequencer", seed), derive("finality", seed)
	return Network{
		Genesis: &chain.Genesis{
			ChainID:     ChainID,
			Block0:      chain.Block0{TimeMs: GenesisTimeMs},
			Sequencers:  []chain.Sequencer{{FromHeight: 1, PublicKey: Public(sequencer)}},
			FinalityKey: Public(finality),
		},
		SequencerKey: sequencer,
		FinalityKey:  finality,
	}
}

// RulesKey is one of the rules keys that AddRules lists, from 0 to 2.
func RulesKey(seed uint64, i int) ed25519.PrivateKey { return derive(fmt.Sprint("rules", i), seed) }

// AddRules has a genesis that is not in use yet list three rules keys, of which two must sign.
func AddRules(g *chain.Genesis, seed uint64) {
	g.Rules = &chain.Rules{Threshold: 2}
	for i := range 3 {
		g.Rules.Keys = append(g.Rules.Keys, Public(RulesKey(seed, i)))
	}
}

// SignRecord signs a valid record with enough of those keys.
func SignRecord(r *chain.Record, seed uint64) *chain.Record {
	for i := range 2 {
		r, _ = r.Signed(RulesKey(seed, i))
	}
	return r
}

// Public is a key's public half, as a genesis lists it.
func Public(key ed25519.PrivateKey) chain.Bytes { return chain.Bytes(key.Public().(ed25519.PublicKey)) }

func derive(role string, seed uint64) ed25519.PrivateKey {
	secret := sha256.Sum256(fmt.Appendf(nil, "tessel/development/%s/%d", role, seed))
	return ed25519.NewKeyFromSeed(secret[:])
}
